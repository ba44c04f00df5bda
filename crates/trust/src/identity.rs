//! A replica's own key and certificate, and what it can sign with them.

use serde::{Deserialize, Serialize};

use crate::{
    Certificate, Fact, Invitation, PublicKey, Refusal, Revocation, Role, Roster, SecretKey, Signature,
    check_name,
};

/// Who this replica is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    /// Its private key.
    pub key: SecretKey,
    /// The certificate of that key.
    pub certificate: Certificate,
}

impl Identity {
    /// Founds a fleet, with `name` as its first depot.
    pub fn found(name: &str, key: SecretKey, now: u64) -> Result<Identity, Refusal> {
        let certificate = Certificate::issue(&key, None, (name, Role::Depot, key.public()), now)?;
        Ok(Identity { key, certificate })
    }

    /// Signs `message` for one purpose, `domain`, within this fleet.
    pub fn sign(&self, domain: &str, message: &[u8]) -> Signature {
        self.key.sign(&self.certificate.message_digest(domain, message))
    }

    /// Admits a member, or renews one. Only a depot may, and it may renew itself.
    pub fn issue(&self, name: &str, role: Role, key: PublicKey, now: u64) -> Result<Certificate, Refusal> {
        self.certificate.require_depot()?;
        Certificate::issue(&self.key, Some(&self.certificate), (name, role, key), now)
    }

    /// Revokes a member. If that is a depot, the admissions and revocations of its that `roster` knows
    /// stay good, and no others.
    pub fn revoke(&self, who: &Certificate, roster: &Roster) -> Result<Fact, Refusal> {
        self.certificate.require_depot()?;
        who.check(self.certificate.fleet())?;
        Ok(Fact::Revoked(Revocation::sign(self, who, roster.kept_from(who.key()))))
    }

    /// Makes an invitation. The caller remembers `secret`, and honours it once.
    pub fn invite(&self, name: &str, role: Role, secret: [u8; 32]) -> Result<Invitation, Refusal> {
        self.certificate.require_depot()?;
        check_name(name)?;
        Ok(Invitation {
            fleet: self.certificate.fleet(),
            issuer: self.certificate.key(),
            issuer_name: self.certificate.name().into(),
            name: name.into(),
            role,
            secret,
        })
    }
}
