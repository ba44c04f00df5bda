//! The signed statements about members and decisions that replicas pass on.

use serde::{Deserialize, Serialize};

use crate::{
    Adoption, Audience, Certificate, Decision, Endorsement, FleetId, PublicKey, Refusal, Revocation, Role,
    Ruling,
};

/// The same on every replica.
pub type FactId = [u8; 32];

/// A signed statement, which any replica may pass on. It is stored, so add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// A member was admitted or renewed.
    Admitted(Certificate),
    /// A member was revoked, or retired its own key.
    Revoked(Revocation),
    /// A depot's operator named the fleet's recovery key.
    Endorsed(Endorsement),
    /// The recovery key settled who is in and who is out.
    Ruled(Ruling),
    /// A member's new key took over the unsent commits of its old one.
    Adopted(Adoption),
    /// A depot decided something for the fleet.
    Decided(Box<Decision>),
}

impl Fact {
    /// Covers all that is signed.
    pub fn id(&self) -> FactId {
        match self {
            Fact::Admitted(certificate) => certificate.id(),
            Fact::Revoked(revocation) => revocation.id(),
            Fact::Endorsed(endorsement) => endorsement.id(),
            Fact::Ruled(ruling) => ruling.id(),
            Fact::Adopted(adoption) => adoption.id(),
            Fact::Decided(decision) => decision.id(),
        }
    }

    /// Whether vans need it. They need not know each other: a van shows its certificate when it connects.
    pub fn for_vans(&self) -> bool {
        match self {
            Fact::Admitted(certificate) => certificate.role() == Role::Depot,
            Fact::Decided(decision) => decision.audience() == Audience::Everyone,
            Fact::Revoked(_) | Fact::Endorsed(_) | Fact::Ruled(_) | Fact::Adopted(_) => true,
        }
    }

    /// Whether it is a depot's [word](crate::Identity::vouch) for a key that replaces a revoked one. Nothing bounds
    /// how many a van signs, so those travel as any adoption does.
    pub fn is_voucher(&self) -> bool {
        matches!(self, Fact::Adopted(adoption) if adoption.is_voucher() && adoption.by.role() == Role::Depot)
    }

    /// The recovery key that it names, if it is the word of a depot with this name.
    pub fn endorsed_by(&self, depot: &str) -> Option<PublicKey> {
        match self {
            Fact::Endorsed(endorsement) if endorsement.by.name() == depot => Some(endorsement.key),
            _ => None,
        }
    }

    /// The member's key that signed it. A ruling has none.
    pub fn signer(&self) -> Option<PublicKey> {
        match self {
            Fact::Admitted(certificate) => Some(certificate.signer()),
            Fact::Revoked(revocation) => Some(revocation.by().key()),
            Fact::Endorsed(endorsement) => Some(endorsement.by.key()),
            Fact::Adopted(adoption) => Some(adoption.by.key()),
            Fact::Decided(decision) => Some(decision.by().key()),
            Fact::Ruled(_) => None,
        }
    }

    /// A van signs adoptions, so without a bound it could make a fact that no message carries.
    pub(crate) fn is_too_long(&self) -> bool {
        matches!(self, Fact::Adopted(adoption) if adoption.is_too_long())
            || matches!(self, Fact::Decided(decision) if decision.is_too_long())
    }

    /// The member that was admitted or revoked.
    pub fn subject(&self) -> Option<&Certificate> {
        match self {
            Fact::Admitted(certificate) => Some(certificate),
            Fact::Revoked(revocation) => Some(revocation.who()),
            Fact::Endorsed(_) | Fact::Ruled(_) | Fact::Adopted(_) | Fact::Decided(_) => None,
        }
    }

    pub(crate) fn check(&self, fleet: FleetId) -> Result<(), Refusal> {
        match self {
            Fact::Admitted(certificate) => certificate.check(fleet),
            Fact::Revoked(revocation) => revocation.check(fleet),
            Fact::Endorsed(endorsement) => endorsement.check(fleet),
            Fact::Ruled(ruling) => ruling.check(fleet),
            Fact::Adopted(adoption) => adoption.check(fleet),
            Fact::Decided(decision) => decision.check(fleet),
        }
    }
}
