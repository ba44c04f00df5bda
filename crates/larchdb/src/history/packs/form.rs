//! A commit as a pack keeps it. What can be worked out again or is shared is left out, and the id proves the rest.

use bytes::Bytes;
use larch_store::{Record, Session};
use larch_tree::Tree;
use larch_trust::{Certificate, Signature};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode, digest, encode};
use crate::history::{Change, Commit, CommitId, HeldCommit, Ledger, Version};
use crate::{Error, Result};

/// A short name for a certificate.
pub type Signer = u64;

pub fn signer_of(certificate: &Certificate) -> Signer {
    u64::from_be_bytes(digest("larch signer", certificate).0.first_chunk().copied().unwrap_or_default())
}

#[derive(Serialize, Deserialize)]
struct Header {
    /// The commit's signed bytes, before, between and after the digest of its change and its certificate.
    around: [Bytes; 3],
    signer: Signer,
    signature: Signature,
}

/// The same on every depot. `None` for a large commit, which has little to gain.
pub fn pack(session: &Session, held: &HeldCommit) -> Result<Option<Vec<u8>>> {
    let HeldCommit { commit, change, .. } = held;
    let header = split(&encode(commit), &commit.change.0).and_then(|(first, rest)| {
        let (second, third) = split(&rest, &encode(&commit.certificate))?;
        let (signer, signature) = (signer_of(&commit.certificate), held.signature);
        Some(Header { around: [first, second, third], signer, signature })
    });
    let Some(header) = header.filter(|_| !commit.bulk) else { return Ok(None) };
    let trees = [&change.before.trees()[..], &change.after.trees(), &[held.marks]].concat();
    Ok(session.pack(&Record { trees, data: encode(&header) })?)
}

fn split(bytes: &Bytes, part: &[u8]) -> Option<(Bytes, Bytes)> {
    let at = bytes.windows(part.len()).position(|window| window == part)?;
    Some((bytes.slice(..at), bytes.slice(at + part.len()..)))
}

/// Makes commit `id` again, but for its ledger.
pub fn unpack(
    session: &Session,
    (id, bytes): (CommitId, &[u8]),
    certificate: impl FnOnce(Signer) -> Result<Option<Certificate>>,
) -> Result<HeldCommit> {
    let wrong = || Error::Malformed(format!("packed commit {}", id.short()));
    let Record { trees, data } = session.unpack(&id.to_bytes(), bytes).ok_or_else(wrong)?;
    let [a, b, c, d, e, f, marks]: [Tree; 7] = trees.try_into().map_err(|_| wrong())?;
    let change = Change { before: Version::from_trees([a, b, c]), after: Version::from_trees([d, e, f]) };
    let Header { around: [first, second, third], signer, signature } = decode(&data)?;
    let (digest, certificate) = (Change::digest(&change.roots()), certificate(signer)?.ok_or_else(wrong)?);
    let commit: Commit = decode(&[&first[..], &digest.0, &second, &encode(&certificate), &third].concat())?;
    if commit.id() != id || commit.change != digest || commit.marks != Commit::root_of_marks(marks) {
        return Err(wrong());
    }
    let (arrived, ledger) = (commit.summary.sealed(), Ledger::default());
    Ok(HeldCommit { id, commit, signature, arrived, change, ledger, marks })
}
