//! The recovery key's word on which revocations count.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::certificate::Mark;
use crate::keys::{Digest, digest, joined};
use crate::{Certificate, FleetId, PublicKey, RecoveryKey, Refusal, Signature};

/// Settles a dispute between depots. Only the latest counts, so each repeats what still holds of the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruling {
    pub(crate) key: PublicKey,
    pub(crate) decision: Decision,
    signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Decision {
    pub fleet: FleetId,
    pub number: u64,
    /// The keys that are out, even where their revocations have yet to come. What they sign is void unless it is kept.
    pub revoked: BTreeSet<PublicKey>,
    /// The grants that stay good, and the revocations that count and cannot be answered.
    pub kept: BTreeSet<Mark>,
    /// The revocations that do not count.
    pub quashed: BTreeSet<Mark>,
}

impl Decision {
    pub fn sign(self, recovery: &RecoveryKey) -> Ruling {
        Ruling { key: recovery.public(), signature: recovery.key.sign(&self.signed()), decision: self }
    }

    fn signed(&self) -> Digest {
        let revoked: Vec<u8> = self.revoked.iter().flat_map(|key| key.0).collect();
        let (kept, quashed) = (joined(&self.kept), joined(&self.quashed));
        digest("larch 2 ruling", &[&self.fleet.0, &self.number.to_le_bytes(), &revoked, &kept, &quashed])
    }

    /// The key of a revoked depot whose grant in the certificate's chain is not kept.
    pub fn broken_link(&self, certificate: &Certificate) -> Option<PublicKey> {
        let mut links = certificate.chain().filter(|(signer, _)| self.revoked.contains(signer));
        links.find(|(_, grant)| !self.kept.contains(&grant.mark())).map(|(signer, _)| signer)
    }
}

impl Ruling {
    /// The recovery key that signed it.
    pub fn key(&self) -> PublicKey {
        self.key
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
