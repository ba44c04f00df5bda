//! A commit as a pack keeps it. What can be worked out again or is shared is left out, and the id proves the rest.

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use larch_records::encoding::{decode, digest, encode};
use larch_store::{Record, Session, packed_data, packed_entries};
use larch_tree::{Edit, Hash};
use larch_trust::{Certificate, Signature};
use serde::{Deserialize, Serialize};

use crate::{Change, Commit, CommitId, Error, HeldCommit, Ledger, Result, Saves, Version};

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
    let Some(header) = header.filter(|_| !commit.bulk && !held.lacks_its_ledger()) else { return Ok(None) };
    let mut trees = [&change.before.trees()[..], &change.after.trees(), &[held.marks]].concat();
    trees.extend(held.saves.trees().into_iter().filter(|_| !held.saves.is_empty()));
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
    let wrong = || malformed(id);
    let Record { trees, data } = session.unpack(&id.to_bytes(), bytes).ok_or_else(wrong)?;
    let (&[a, b, c, d, e, f, marks], saves) = trees.split_first_chunk().ok_or_else(wrong)?;
    let saves = if let &[keys, log] = saves { Saves { keys, log } } else { Saves::default() };
    let change = Change { before: Version::from_trees([a, b, c]), after: Version::from_trees([d, e, f]) };
    let digest = Change::digest(&change.roots());
    let (commit, signature) =
        signed(id, &data, digest, |signer| Ok(certificate(signer)?.map(|it| encode(&it))))?;
    if commit.id() != id
        || commit.change != digest
        || commit.marks != Commit::root_of_marks(marks)
        || commit.saves_rule().digest != saves.digest(session)?
    {
        return Err(wrong());
    }
    let (arrived, ledger) = (commit.summary.sealed(), Ledger::default());
    Ok(HeldCommit { id, commit, signature, arrived, change, ledger, marks, saves })
}

/// The commit, with no digest of its change, and any encoded `certificate`. Nothing checks it.
pub fn outline((id, bytes): (CommitId, &[u8]), certificate: Option<Bytes>) -> Result<Commit> {
    let data = packed_data(bytes).ok_or_else(|| malformed(id))?;
    signed(id, data, Hash([0; 32]), |_| Ok(certificate)).map(|(commit, _)| commit)
}

pub fn signer_in(id: CommitId, bytes: &[u8]) -> Result<Signer> {
    Ok(decode::<Header>(packed_data(bytes).ok_or_else(|| malformed(id))?)?.signer)
}

/// The keys that it changes, unless it has conflicts or marks.
pub fn plain_keys(bytes: &[u8]) -> Option<Vec<Bytes>> {
    let [before, a, b, after, c, d, marks]: [Vec<Edit>; 7] =
        packed_entries(bytes)?.1.into_iter().next_array()?;
    let pairs = before.into_iter().merge_join_by(after, |old, new| old.key.cmp(&new.key));
    let changed =
        pairs.filter(|pair| !matches!(pair, EitherOrBoth::Both(old, new) if old.value == new.value));
    [a, b, c, d, marks].iter().all(Vec::is_empty).then(|| changed.map(|pair| pair.into_left().key).collect())
}

fn signed(
    id: CommitId,
    header: &[u8],
    change: Hash,
    certificate: impl FnOnce(Signer) -> Result<Option<Bytes>>,
) -> Result<(Commit, Signature)> {
    let Header { around: [first, second, third], signer, signature } = decode(header)?;
    let certificate = certificate(signer)?.ok_or_else(|| malformed(id))?;
    Ok((decode(&[&first[..], &change.0, &second, &certificate, &third].concat())?, signature))
}

fn malformed(id: CommitId) -> Error {
    Error::Malformed(format!("packed commit {}", id.short()))
}
