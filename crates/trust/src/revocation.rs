//! A depot's signed word that a key is no longer to be trusted.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::certificate::Mark;
use crate::keys::{Digest, digest, shorten};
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

    pub(crate) fn check(&self, fleet: FleetId) -> Result<(), Refusal> {
        self.by.check(fleet)?;
        self.by.require_depot()?;
        self.who.check(fleet)?;
        self.by.key().verify(&self.id(), &self.signature)
    }

    pub(crate) fn id(&self) -> Digest {
        signed(&self.who, &self.by, &self.kept)
    }

    pub(crate) fn mark(&self) -> Mark {
        shorten(self.id())
    }

    pub(crate) fn keeps(&self, mark: &Mark) -> bool {
        self.kept.contains(mark)
    }
}

fn signed(who: &Certificate, by: &Certificate, kept: &BTreeSet<Mark>) -> Digest {
    let kept: Vec<u8> = kept.iter().flatten().copied().collect();
    digest("larch 1 revocation", &[&who.id(), &by.id(), &kept])
}
