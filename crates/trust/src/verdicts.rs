//! Which revocations count on one replica, and so who is shut out there.
//!
//! Revocations are weighed once, as they are learned, and only a ruling takes a verdict back. So a key that is
//! out stays out, and what it signs from then on is not heeded, with one exception: its answer to the depot that
//! revoked it. Nothing shows which of those two is the thief, so both are out.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::certificate::Mark;
use crate::ruling::Decision;
use crate::{Certificate, PublicKey, Refusal, Revocation, Ruling};

/// A revocation with its mark, which is costly to work out.
pub type Marked = Arc<(Mark, Revocation)>;

#[derive(Clone, Debug, Default)]
pub struct Verdicts {
    pub ruling: Option<Arc<Ruling>>,
    /// By the key that they revoke.
    in_force: BTreeMap<PublicKey, Vec<Marked>>,
    /// Those that came after their signer was shut out.
    unheeded: Vec<Marked>,
    /// Grants that fell with their depot, and why. A depot that had not heard cannot bring one back by renewing it.
    stranded: BTreeMap<Mark, Refusal>,
}

impl Verdicts {
    /// The verdicts that `ruling` makes of `revocations`, which are in the order that they were learned.
    pub fn under(ruling: Option<Arc<Ruling>>, revocations: &[Marked]) -> Verdicts {
        let mut verdicts = Verdicts { ruling, ..Verdicts::default() };
        let (upheld, others): (Vec<_>, Vec<_>) = revocations.iter().partition(|it| verdicts.is_upheld(it));
        upheld.into_iter().chain(others).for_each(|revocation| _ = verdicts.weigh(revocation.clone()));
        verdicts
    }

    /// Decides whether a new revocation counts. Returns the keys that are revoked as a result.
    pub fn weigh(&mut self, new: Marked) -> Vec<PublicKey> {
        if !self.is_upheld(&new) {
            if self.is_overruled(&new) {
                return Vec::new();
            }
            if self.is_undermined(&new) && !self.against(&new).any(|earlier| self.answers(&new, earlier)) {
                self.unheeded.push(new);
                return Vec::new();
            }
        }
        let (mut counting, mut revoked) = (vec![new], Vec::new());
        while let Some(revocation) = counting.pop() {
            let (answers, unheeded): (Vec<_>, _) =
                std::mem::take(&mut self.unheeded).into_iter().partition(|it| self.answers(it, &revocation));
            self.unheeded = unheeded;
            counting.extend(answers);
            revoked.push(revocation.1.who().key());
            self.enforce(revocation);
        }
        revoked
    }

    pub fn enforce(&mut self, revocation: Marked) {
        self.in_force.entry(revocation.1.who().key()).or_default().push(revocation);
    }

    pub fn is_in_force(&self, revocation: &Marked) -> bool {
        self.of(revocation.1.who().key()).any(|it| it.0 == revocation.0)
    }

    /// Whether its signer is shut out by something that does not keep it.
    pub fn is_undermined(&self, revocation: &Marked) -> bool {
        self.against(revocation).next().is_some() || self.check_chain(revocation.1.by()).is_err()
    }

    /// Whether it is undermined, and nothing firmer shuts its member out.
    pub fn is_disputed(&self, revocation: &Marked) -> bool {
        let is_firm = |it: &Marked| it.1.is_retirement() || self.is_upheld(it) || !self.is_undermined(it);
        let who = revocation.1.who();
        !is_firm(revocation)
            && !self.is_overruled(revocation)
            && !self.in_force.values().flatten().any(|it| it.1.shuts_out(who) && is_firm(it))
            && !self
                .decision()
                .is_some_and(|it| it.revoked.contains(&who.key()) || it.broken_link(who).is_some())
    }

    /// Remembers the grants, among one key's `certificates`, for which no chain is left.
    pub fn strand(&mut self, certificates: &[&Certificate]) {
        for certificate in certificates {
            let Err(refusal) = self.check_chain(certificate) else { continue };
            let mark = certificate.mark();
            if !certificates.iter().any(|other| other.mark() == mark && self.check_chain(other).is_ok()) {
                self.stranded.entry(mark).or_insert(refusal);
            }
        }
    }

    pub fn standing(&self, certificate: &Certificate) -> Result<(), Refusal> {
        let key = certificate.key();
        if self.in_force.contains_key(&key) || self.decision().is_some_and(|it| it.revoked.contains(&key)) {
            return Err(Refusal::Revoked { name: certificate.name().into() });
        }
        self.check_chain(certificate)
    }

    pub fn check_chain(&self, certificate: &Certificate) -> Result<(), Refusal> {
        let refuse = |issuer: &str| {
            Err(Refusal::IssuerRevoked { name: certificate.name().into(), issuer: issuer.into() })
        };
        for (signer, grant) in certificate.chain() {
            if let Some(revocation) = self.of(signer).find(|it| !it.1.keeps(&grant.mark())) {
                return refuse(revocation.1.who().name());
            }
            if !self.stranded.is_empty()
                && let Some(Refusal::IssuerRevoked { issuer, .. }) = self.stranded.get(&grant.mark())
            {
                return refuse(issuer);
            }
        }
        match self.decision().and_then(|it| it.broken_link(certificate)) {
            Some(key) => refuse(&certificate.issuer_name(key)),
            None => Ok(()),
        }
    }

    pub fn decision(&self) -> Option<&Decision> {
        self.ruling.as_ref().map(|ruling| &ruling.decision)
    }

    fn of(&self, key: PublicKey) -> impl Iterator<Item = &Marked> {
        self.in_force.get(&key).into_iter().flatten()
    }

    /// The revocations in force that shut out the signer of `revocation` without keeping it.
    fn against<'a>(&'a self, revocation: &'a Marked) -> impl Iterator<Item = &'a Marked> {
        let by = revocation.1.by();
        let keys = by.chain().map(|(signer, _)| signer).chain([by.key()]);
        keys.flat_map(|key| self.of(key)).filter(|earlier| undermines(earlier, revocation))
    }

    /// Whether each of the two shuts out the other's signer.
    fn answers(&self, answer: &Marked, first: &Marked) -> bool {
        !self.is_upheld(first) && undermines(first, answer) && answer.1.shuts_out(first.1.by())
    }

    pub fn is_upheld(&self, revocation: &Marked) -> bool {
        self.decision().is_some_and(|it| it.kept.contains(&revocation.0))
    }

    pub fn is_overruled(&self, revocation: &Marked) -> bool {
        let by = revocation.1.by();
        self.decision().is_some_and(|it| {
            it.quashed.contains(&revocation.0)
                || it.revoked.contains(&by.key())
                || it.broken_link(by).is_some()
        })
    }
}

fn undermines(revocation: &Marked, other: &Marked) -> bool {
    let (revocation, (mark, other)) = (&revocation.1, &**other);
    revocation.breaks_chain_of(other.by())
        || (revocation.who().key() == other.by().key() && !revocation.keeps(mark))
}
