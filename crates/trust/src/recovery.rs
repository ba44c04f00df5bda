//! The recovery key, which is kept on no server, and the depots' word for which key that is.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::keys::{Digest, digest};
use crate::{Certificate, FleetId, Identity, PublicKey, Refusal, SecretKey, Signature, text};

pub(crate) const PREFIX: &str = "larch-recovery-secret-1:";
const CHECKSUM: &str = "larch 2 recovery key";

/// Has the last word on who belongs to one fleet. `Display` prints the secret; `Debug` does not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoveryKey {
    pub(crate) fleet: FleetId,
    pub(crate) key: SecretKey,
}

impl RecoveryKey {
    /// The key made from 32 random bytes.
    pub fn new(fleet: FleetId, seed: [u8; 32]) -> RecoveryKey {
        RecoveryKey { fleet, key: SecretKey::from_seed(seed) }
    }

    /// The half that replicas keep.
    pub fn public(&self) -> PublicKey {
        self.key.public()
    }
}

impl fmt::Display for RecoveryKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        text::write(f, PREFIX, CHECKSUM, self)
    }
}

impl FromStr for RecoveryKey {
    type Err = Refusal;

    fn from_str(line: &str) -> Result<RecoveryKey, Refusal> {
        text::read(line, PREFIX, CHECKSUM).ok_or(Refusal::NotARecoveryKey)
    }
}

/// One depot's word that its operator named this recovery key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    pub(crate) by: Box<Certificate>,
    pub(crate) key: PublicKey,
    signature: Signature,
}

impl Endorsement {
    pub(crate) fn sign(depot: &Identity, key: PublicKey) -> Endorsement {
        let signature = depot.key.sign(&signed(&depot.certificate, key));
        Endorsement { by: Box::new(depot.certificate.clone()), key, signature }
    }

    pub(crate) fn check(&self, fleet: FleetId) -> Result<(), Refusal> {
        self.by.check(fleet)?;
        self.by.require_depot()?;
        self.by.key().verify(&self.id(), &self.signature)
    }

    pub(crate) fn id(&self) -> Digest {
        signed(&self.by, self.key)
    }
}

fn signed(by: &Certificate, key: PublicKey) -> Digest {
    digest("larch 2 endorsement", &[&by.id(), &key.0])
}
