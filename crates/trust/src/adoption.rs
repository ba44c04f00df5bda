//! A new key's word that some commits of its member's earlier keys are the member's own work.
//!
//! A [voucher](crate::Identity::vouch) has the same form, so that earlier builds pass it on. It lists no commit.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::certificate::Mark;
use crate::keys::{Digest, digest};
use crate::{Certificate, FleetId, Identity, Refusal, Signature};

pub(crate) const COMMITS_PER_ADOPTION: usize = 4096;
/// Earlier builds listed all of a member's commits in one adoption, so longer ones than that are taken, up to 4 MiB.
const MOST_COMMITS: usize = 1 << 17;
const VOUCHER: Digest = *b"vouches for a key under its name";

/// Lets the listed commits merge although the key that signed them is revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    pub(crate) by: Box<Certificate>,
    pub(crate) commits: BTreeSet<Digest>,
    signature: Signature,
}

impl Adoption {
    pub(crate) fn sign(member: &Identity, commits: BTreeSet<Digest>) -> Adoption {
        let signature = member.key.sign(&signed(&member.certificate, &commits));
        Adoption { by: Box::new(member.certificate.clone()), commits, signature }
    }

    /// `signer`'s word that it knew of the `revocations` when `member` was admitted.
    pub(crate) fn voucher(signer: &Identity, revocations: &[Mark], member: Mark) -> Adoption {
        Adoption::sign(signer, revocations.iter().map(|it| pair(*it, member)).chain([VOUCHER]).collect())
    }

    pub(crate) fn is_voucher(&self) -> bool {
        self.commits.contains(&VOUCHER)
    }

    pub(crate) fn vouches(&self, revocation: Mark, member: Mark) -> bool {
        self.commits.contains(&pair(revocation, member))
    }

    /// Whether it lists any of the commits with these hashes.
    pub fn lists_any(&self, commits: &BTreeSet<[u8; 32]>) -> bool {
        !self.commits.is_disjoint(commits)
    }

    pub(crate) fn is_too_long(&self) -> bool {
        self.commits.len() > MOST_COMMITS
    }

    pub(crate) fn check(&self, fleet: FleetId) -> Result<(), Refusal> {
        self.by.check(fleet)?;
        self.by.key().verify(&self.id(), &self.signature)
    }

    pub(crate) fn id(&self) -> Digest {
        signed(&self.by, &self.commits)
    }
}

fn pair(revocation: Mark, member: Mark) -> Digest {
    digest("larch 2 voucher", &[&revocation, &member])
}

fn signed(by: &Certificate, commits: &BTreeSet<Digest>) -> Digest {
    digest("larch 2 adoption", &[&by.id(), &crate::keys::joined(commits)])
}
