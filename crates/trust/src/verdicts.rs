//! Which revocations count on one replica, and so who is shut out there.
//!
//! Nothing shows whether a depot signed a revocation before it was stolen or after. Doubt keeps a key out, so every
//! revocation counts, whoever has revoked its signer, until a ruling names the member. The verdicts therefore follow
//! from the facts alone, in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::certificate::{Link, Mark};
use crate::revocation::following;
use crate::ruling::Settlement;
use crate::{Certificate, PublicKey, Refusal, Revocation, Ruling};

/// A revocation with its mark, which is costly to work out.
pub type Marked = Arc<(Mark, Revocation)>;

#[derive(Clone, Debug, Default)]
pub struct Verdicts {
    pub ruling: Option<Arc<Ruling>>,
    /// The rulings that it outranks, but had not heard of.
    rivals: Vec<Arc<Ruling>>,
    /// All that cover a name, by that name, whether they count or not.
    of_names: BTreeMap<String, Vec<Marked>>,
    /// By the key that they revoke.
    in_force: BTreeMap<PublicKey, Vec<Marked>>,
    /// Grants that fell, each with the revoked depots that it fell with. Renewing one does not bring it back.
    stranded: BTreeMap<Mark, BTreeSet<PublicKey>>,
}

impl Verdicts {
    /// The verdicts that `ruling`, beside the `others`, makes of `revocations` and of the `known` certificates.
    pub fn under(
        ruling: Option<Arc<Ruling>>,
        others: &[Arc<Ruling>],
        revocations: &[Marked],
        known: &[&Certificate],
    ) -> Verdicts {
        let is_rival = |other: &&Arc<Ruling>| ruling.as_ref().is_some_and(|it| it.is_unaware_of(other));
        let rivals = others.iter().filter(is_rival).cloned().collect();
        let mut verdicts = Verdicts { ruling, rivals, ..Verdicts::default() };
        revocations.iter().for_each(|revocation| verdicts.weigh(revocation.clone()));
        verdicts.strand_all(known);
        verdicts
    }

    pub fn weigh(&mut self, new: Marked) {
        if new.1.covers_name() {
            self.of_names.entry(new.1.who().name().into()).or_default().push(new.clone());
        }
        if self.is_upheld(&new) || !self.is_overruled(&new) {
            self.in_force.entry(new.1.who().key()).or_default().push(new);
        }
    }

    /// The revocation that an heir's follows from. The depot that signed the heir's only passed that word on.
    fn cause_of(&self, revocation: &Revocation) -> Option<&Marked> {
        let of_name = self.of_names.get(revocation.who().name()).filter(|_| !revocation.covers_name())?;
        of_name.iter().find(|cause| revocation.keeps(&following(&cause.0)))
    }

    pub fn on_word_of<'a>(&'a self, revocation: &'a Revocation) -> &'a Certificate {
        self.cause_of(revocation).map_or(revocation.by(), |cause| cause.1.by())
    }

    /// Whether a depot has revoked this very key, and that is beyond doubt.
    pub fn is_firmly_revoked(&self, key: PublicKey) -> bool {
        self.of(key).any(|it| !it.1.is_retirement() && self.is_firm(it))
    }

    pub fn is_in_force(&self, revocation: &Marked) -> bool {
        self.of(revocation.1.who().key()).any(|it| it.0 == revocation.0)
    }

    /// Whether it counts though it may be a thief's, and nothing firmer shuts its member out.
    pub fn is_disputed(&self, revocation: &Marked) -> bool {
        let who = revocation.1.who();
        self.is_in_force(revocation)
            && !self.is_firm(revocation)
            && !self.in_force.values().flatten().any(|it| it.1.shuts_out(who) && self.is_firm(it))
            && !self.decision().is_some_and(|it| it.shuts_out(who))
    }

    fn is_firm(&self, revocation: &Marked) -> bool {
        revocation.1.is_retirement()
            || self.is_upheld(revocation)
            || (self.has_standing_signer(revocation)
                && self.cause_of(&revocation.1).is_none_or(|cause| self.is_firm(cause)))
    }

    /// Whether its signer is in good standing, or those who shut the signer out have vouched for it.
    pub fn has_standing_signer(&self, revocation: &Marked) -> bool {
        let by = revocation.1.by();
        self.outlives(by.key(), || [revocation.0]) && self.check_chain(by).is_ok()
    }

    /// Whether the signer of `decision` is in good standing, or those who shut the signer out have kept it.
    pub fn upholds(&self, decision: &crate::Decision) -> bool {
        self.outlives(decision.by().key(), || [decision.mark()]) && self.check_chain(decision.by()).is_ok()
    }

    /// Remembers a certificate's grant if its chain is broken. Returns whether that was news.
    pub fn strand(&mut self, certificate: &Certificate) -> bool {
        let causes = Vec::from_iter(self.breaks_in(&certificate.links()));
        let mut is_news = false;
        for cause in causes {
            is_news |= self.stranded.entry(certificate.mark()).or_default().insert(cause);
        }
        is_news
    }

    pub fn strand_all(&mut self, known: &[&Certificate]) {
        while known.iter().filter(|certificate| self.strand(certificate)).count() > 0 {}
    }

    pub fn standing(&self, certificate: &Certificate) -> Result<(), Refusal> {
        let key = certificate.key();
        if self.in_force.contains_key(&key) || self.decision().is_some_and(|it| it.revoked.contains(&key)) {
            return Err(Refusal::Revoked { name: certificate.name().into() });
        }
        self.check_chain(certificate)
    }

    pub fn check_chain(&self, certificate: &Certificate) -> Result<(), Refusal> {
        let Some(key) = self.breaks_in(&certificate.links()).next() else { return Ok(()) };
        let listed = self.of(key).next().map(|it| it.1.who().name().to_owned());
        let issuer = listed.unwrap_or_else(|| certificate.issuer_name(key));
        Err(Refusal::IssuerRevoked { name: certificate.name().into(), issuer })
    }

    /// Whether `member`'s chain would be whole if `depot` had signed its grant.
    pub fn would_stand(&self, depot: &Certificate, member: &Certificate) -> bool {
        let own = member.chain().last().map(|(_, grant)| (depot.key(), grant));
        self.breaks_in(&Vec::from_iter(depot.chain().chain(own))).next().is_none()
    }

    /// The revoked depots that break a chain. A grant that is kept is good through whatever keys it was renewed.
    pub fn breaks_in<'a>(&'a self, links: &'a [Link<'a>]) -> impl Iterator<Item = PublicKey> {
        links.iter().enumerate().flat_map(move |(place, (signer, grant))| {
            let fell_with = (!self.stranded.is_empty()).then(|| self.stranded.get(&grant.mark())).flatten();
            let onward = move || links[place..].iter().map(|(_, grant)| grant.mark());
            let depots = fell_with.into_iter().flatten().chain([signer]).copied();
            depots.filter(move |&depot| !self.outlives(depot, onward))
        })
    }

    /// Whether everything that shuts `depot` out keeps one of the `marks`. A ruling that keeps one overrides the
    /// revocations that it knew, and those by keys that it has out, but not a later word from a depot in good standing.
    fn outlives<M: IntoIterator<Item = Mark>>(&self, depot: PublicKey, marks: impl Fn() -> M) -> bool {
        let keeper = || self.decision().filter(|it| marks().into_iter().any(|mark| it.kept.contains(&mark)));
        let is_overridden = |it: &Marked| {
            keeper().is_some_and(|ruled| self.is_upheld(it) || ruled.shuts_out(self.on_word_of(&it.1)))
        };
        (self.decision().is_none_or(|it| !it.revoked.contains(&depot)) || keeper().is_some())
            && self.of(depot).all(|it| marks().into_iter().any(|mark| it.1.keeps(&mark)) || is_overridden(it))
    }

    /// Every grant in the chains of the `known` certificates, with whether its chain is whole up to there.
    pub fn grants(&self, known: &[&Certificate]) -> Vec<(Mark, bool)> {
        let mut grants = Vec::new();
        for links in known.iter().map(|it| it.links()) {
            let is_sound = |last: usize| self.breaks_in(&links[..=last]).next().is_none();
            grants
                .extend(links.iter().enumerate().map(|(place, (_, grant))| (grant.mark(), is_sound(place))));
        }
        grants
    }

    pub fn decision(&self) -> Option<&Settlement> {
        self.ruling.as_ref().map(|ruling| &ruling.decision)
    }

    /// The revocations that cover the name, whether they count or not.
    pub fn of_name(&self, name: &str) -> &[Marked] {
        self.of_names.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn of(&self, key: PublicKey) -> impl Iterator<Item = &Marked> {
        self.in_force.get(&key).into_iter().flatten()
    }

    fn is_upheld(&self, revocation: &Marked) -> bool {
        self.decision().is_some_and(|it| it.kept.contains(&revocation.0))
    }

    fn is_overruled(&self, revocation: &Marked) -> bool {
        let (mark, revocation) = &**revocation;
        let Some(decision) = self.decision() else { return false };
        let is_shielded = self.speakers(revocation).iter().any(|by| decision.shields(revocation.who(), by));
        // A rival may be the later word, given after the shielded member was stolen.
        decision.quashed.contains(mark)
            || is_shielded && !self.rivals.iter().any(|it| it.decision.kept.contains(mark))
    }

    /// The depot that signed it, and the one whose word it is.
    pub fn speakers<'a>(&'a self, revocation: &'a Revocation) -> [&'a Certificate; 2] {
        [revocation.by(), self.on_word_of(revocation)]
    }
}
