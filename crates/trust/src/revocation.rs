//! A depot's signed word that a key is no longer to be trusted.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::certificate::Mark;
use crate::keys::{Digest, digest, joined, shorten};
use crate::{Certificate, FleetId, Identity, Refusal, Signature};

/// Among the kept, this says that a revocation does not cover other keys with the member's name.
pub(crate) const SPARES_NAMESAKES: Mark = *b"spares namesakes";

/// Among the kept, this says that a later key with the member's name needs a voucher. Earlier builds do not ask.
pub(crate) const ASKS_FOR_VOUCHERS: Mark = *b"asks for voucher";

/// Among the kept, this says that its depot was no earlier release's, which can hear nothing from an upgraded one.
pub(crate) const IS_UPGRADED: Mark = *b"protocol 4 depot";

/// Among the kept, this says which revocation an heir's follows from.
pub(crate) fn following(cause: &Mark) -> Mark {
    shorten(digest("larch 2 cause", &[cause]))
}

/// Revokes one key.
///
/// A thief can put any date on what he signs, so time cannot separate a depot's honest work from his.
/// A revocation lists that work instead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    who: Box<Certificate>,
    by: Box<Certificate>,
    /// The grants and revocations signed by `who` that stay good, and the keys with its name that do.
    kept: BTreeSet<Mark>,
    signature: Signature,
}

impl Revocation {
    pub(crate) fn sign(depot: &Identity, who: &Certificate, kept: BTreeSet<Mark>) -> Revocation {
        let signature = depot.key.sign(&signed(who, &depot.certificate, &kept));
        Revocation { who: Box::new(who.clone()), by: Box::new(depot.certificate.clone()), kept, signature }
    }

    /// The member that is revoked.
    pub fn who(&self) -> &Certificate {
        &self.who
    }

    /// The depot that revoked it.
    pub fn by(&self) -> &Certificate {
        &self.by
    }

    /// Whether a key revoked itself, as it does when it is replaced.
    pub fn is_retirement(&self) -> bool {
        self.who == self.by
    }

    pub(crate) fn check(&self, fleet: FleetId) -> Result<(), Refusal> {
        self.by.check(fleet)?;
        // Any member may retire its own key.
        if !self.is_retirement() || !self.kept.is_empty() {
            self.by.require_depot()?;
        }
        self.who.check(fleet)?;
        self.by.key().verify(&self.id(), &self.signature)
    }

    pub(crate) fn id(&self) -> Digest {
        signed(&self.who, &self.by, &self.kept)
    }

    /// Whether it revokes the certificate's key, or a depot in its chain without keeping any grant from there on.
    pub fn shuts_out(&self, certificate: &Certificate) -> bool {
        self.who.key() == certificate.key() || self.breaks_chain_of(certificate)
    }

    pub(crate) fn breaks_chain_of(&self, certificate: &Certificate) -> bool {
        certificate.rests_on(|depot| depot == self.who.key(), |mark| self.keeps(mark))
    }

    /// Whether it covers the member's name, and not only this key.
    pub fn covers_name(&self) -> bool {
        !self.is_retirement() && !self.keeps(&SPARES_NAMESAKES)
    }

    /// Whether a later key with that name needs a voucher. No revocation by Larch 0.1 does.
    pub fn asks_for_vouchers(&self) -> bool {
        self.keeps(&ASKS_FOR_VOUCHERS)
    }

    /// Whether this is the old side's half of a revocation that was made on both sides of an upgrade.
    pub(crate) fn echoes(&self, other: &Revocation) -> bool {
        self.who.key() == other.who.key() && !self.keeps(&IS_UPGRADED) && other.keeps(&IS_UPGRADED)
    }

    /// Whether `member` is another key with the revoked name, which the revoker had not heard of.
    pub(crate) fn misses(&self, member: &Certificate) -> bool {
        self.covers_name()
            && member.name() == self.who.name()
            && member.key() != self.who.key()
            && !self.keeps(&member.mark())
    }

    pub(crate) fn keeps(&self, mark: &Mark) -> bool {
        self.kept.contains(mark)
    }
}

fn signed(who: &Certificate, by: &Certificate, kept: &BTreeSet<Mark>) -> Digest {
    digest("larch 1 revocation", &[&who.id(), &by.id(), &joined(kept)])
}
