//! A depot's signed word that a key is no longer to be trusted.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::certificate::Mark;
use crate::keys::{Digest, digest, joined};
use crate::{Certificate, FleetId, Identity, Refusal, Signature};

/// Revokes one key.
///
/// A thief can put any date on what he signs, so time cannot separate a depot's honest work from his.
/// A revocation lists that work instead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    who: Box<Certificate>,
    by: Box<Certificate>,
    /// The grants and revocations signed by `who` that stay good.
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

    /// Whether it revokes the certificate's key, or a depot in its chain without keeping that depot's grant.
    pub fn shuts_out(&self, certificate: &Certificate) -> bool {
        self.who.key() == certificate.key() || self.breaks_chain_of(certificate)
    }

    pub(crate) fn breaks_chain_of(&self, certificate: &Certificate) -> bool {
        certificate.chain().any(|(signer, grant)| signer == self.who.key() && !self.keeps(&grant.mark()))
    }

    pub(crate) fn keeps(&self, mark: &Mark) -> bool {
        self.kept.contains(mark)
    }
}

fn signed(who: &Certificate, by: &Certificate, kept: &BTreeSet<Mark>) -> Digest {
    digest("larch 1 revocation", &[&who.id(), &by.id(), &joined(kept)])
}
