//! The recovery key's word on which revocations count.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::certificate::Mark;
use crate::keys::{Digest, digest, joined, shorten};
use crate::{Certificate, FleetId, PublicKey, RecoveryKey, Refusal, Role, Signature};

/// Settles a dispute between depots. Only the latest counts, so each repeats what still holds of the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruling {
    pub(crate) key: PublicKey,
    pub(crate) decision: Settlement,
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Settlement {
    pub fleet: FleetId,
    pub number: u64,
    /// The keys that are out, even where their revocations have yet to come. What they sign is void unless it is kept.
    pub revoked: BTreeSet<PublicKey>,
    /// The grants that stay good, the revocations that are final, and the [shields](Settlement::shields).
    pub kept: BTreeSet<Mark>,
    /// The revocations that do not count, and the earlier rulings that its depot had heard of.
    pub quashed: BTreeSet<Mark>,
}

impl Settlement {
    pub fn new(fleet: FleetId) -> Settlement {
        Settlement {
            fleet,
            number: 0,
            revoked: BTreeSet::new(),
            kept: BTreeSet::new(),
            quashed: BTreeSet::new(),
        }
    }

    pub fn sign(self, recovery: &RecoveryKey) -> Ruling {
        Ruling { key: recovery.public(), signature: recovery.key.sign(&self.signed()), decision: self }
    }

    fn signed(&self) -> Digest {
        let revoked: Vec<u8> = self.revoked.iter().flat_map(|key| key.0).collect();
        let (kept, quashed) = (joined(&self.kept), joined(&self.quashed));
        digest("larch 2 ruling", &[&self.fleet.0, &self.number.to_le_bytes(), &revoked, &kept, &quashed])
    }

    /// Whether it revokes the certificate's key, or a depot in its chain without keeping any grant from there on.
    pub fn shuts_out(&self, certificate: &Certificate) -> bool {
        self.revoked.contains(&certificate.key())
            || certificate.rests_on(|depot| self.revoked.contains(&depot), |mark| self.kept.contains(mark))
    }

    /// Keeps the members' grants, and shields them.
    pub fn favour(&mut self, members: &[&Certificate]) {
        self.kept.insert(self.shield(None));
        for member in members {
            self.kept.extend([member.mark(), self.shield(Some(member.key()))]);
        }
    }

    /// Whether it favours `member` over `revoker`, so that no revocation between them counts, known or not.
    pub fn shields(&self, member: &Certificate, revoker: &Certificate) -> bool {
        let is_favoured = if self.names_the_favoured() {
            self.kept.contains(&self.shield(Some(member.key())))
        } else {
            member.role() == Role::Depot
        };
        is_favoured && self.shuts_out(revoker)
    }

    /// A ruling of 0.2's first builds does not say whom it favours, though that is a depot, nor what it had heard of.
    fn names_the_favoured(&self) -> bool {
        self.kept.contains(&self.shield(None))
    }

    /// It covers the number, so a shield lasts only until the next ruling, which may find its member stolen.
    fn shield(&self, key: Option<PublicKey>) -> Mark {
        let key = key.as_ref().map_or(&[][..], |key| &key.0);
        shorten(digest("larch 2 shield", &[&self.number.to_le_bytes(), key]))
    }
}

impl Ruling {
    /// The recovery key that signed it.
    pub fn key(&self) -> PublicKey {
        self.key
    }

    /// Whether it has the member out.
    pub fn shuts_out(&self, member: &Certificate) -> bool {
        self.decision.shuts_out(member)
    }

    /// The keys that it has out by name.
    pub fn revoked(&self) -> impl Iterator<Item = &PublicKey> {
        self.decision.revoked.iter()
    }

    /// Whether it was made without hearing of `other`. Then only two clocks say which of them is the later.
    pub(crate) fn is_unaware_of(&self, other: &Ruling) -> bool {
        self.key == other.key
            && self != other
            && self.decision.names_the_favoured()
            && !self.decision.quashed.contains(&other.mark())
    }

    pub(crate) fn mark(&self) -> Mark {
        shorten(self.id())
    }

    /// Of two rulings, the one with the higher rank counts.
    pub fn rank(&self) -> Rank {
        (self.decision.number, self.signature)
    }

    pub(crate) fn check(&self, fleet: FleetId) -> Result<(), Refusal> {
        if self.decision.fleet != fleet {
            return Err(Refusal::OtherFleet);
        }
        self.key.verify(&self.id(), &self.signature)
    }

    pub(crate) fn id(&self) -> Digest {
        self.decision.signed()
    }
}

/// Orders rulings: by number, with the signature to break a tie.
pub type Rank = (u64, Signature);
