//! What one replica knows of its fleet's members.

mod settling;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::certificate::Mark;
use crate::keys::shorten;
use crate::verdicts::{Marked, Verdicts};
use crate::{Certificate, Fact, FactId, FleetId, PublicKey, Refusal, Revocation, Role};

/// One key of the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member<'a> {
    /// Its latest certificate, preferring one in good standing.
    pub certificate: &'a Certificate,
    /// Whether it was revoked, or admitted only by a depot whose revocation does not keep it.
    pub revoked: bool,
}

/// The verified facts of one fleet. Who is in and who is out does not depend on their order.
#[derive(Clone, Debug)]
pub struct Roster {
    fleet: FleetId,
    /// In the order that they were learned. The maps below hold places in it.
    log: Vec<Arc<Fact>>,
    places: BTreeMap<FactId, usize>,
    /// The admissions and revocations of each key.
    about: BTreeMap<PublicKey, Vec<usize>>,
    /// The adoptions by each name.
    adopted: BTreeMap<String, Vec<usize>>,
    revocations: Vec<Marked>,
    recovery_key: Option<PublicKey>,
    verdicts: Verdicts,
}

impl Roster {
    /// A roster that knows nobody.
    pub fn new(fleet: FleetId) -> Roster {
        Roster {
            fleet,
            log: Vec::new(),
            places: BTreeMap::new(),
            about: BTreeMap::new(),
            adopted: BTreeMap::new(),
            revocations: Vec::new(),
            recovery_key: None,
            verdicts: Verdicts::default(),
        }
    }

    /// The fleet that it describes.
    pub fn fleet(&self) -> FleetId {
        self.fleet
    }

    /// Verifies a fact and keeps it. Returns whether it was new. One that is too long to pass on is dropped, and so
    /// is a ruling by a key that is not trusted.
    pub fn learn(&mut self, fact: Fact) -> Result<bool, Refusal> {
        let is_strangers = matches!(&fact, Fact::Ruled(ruling) if Some(ruling.key) != self.recovery_key);
        if is_strangers || fact.is_too_long() || self.places.contains_key(&fact.id()) {
            return Ok(false);
        }
        fact.check(self.fleet)?;
        self.recall(fact);
        Ok(true)
    }

    /// Takes back the facts that [`Roster::learn`] found new, in the same order, without checking them again.
    pub fn recall(&mut self, fact: Fact) {
        let (id, place, fact) = (fact.id(), self.log.len(), Arc::new(fact));
        self.places.extend((!fact.is_too_long()).then_some((id, place)));
        self.log.push(fact.clone());
        if let Some(subject) = fact.subject() {
            self.about.entry(subject.key()).or_default().push(place);
        }
        let mut has_fallen = fact.subject().is_some_and(|subject| self.verdicts.strand(subject));
        match &*fact {
            Fact::Revoked(revocation) => {
                let marked = Arc::new((shorten(id), revocation.clone()));
                self.revocations.push(marked.clone());
                self.verdicts.weigh(marked);
                has_fallen |= revocation.who().role() == Role::Depot
                    && self.known().any(|it| revocation.breaks_chain_of(it));
            }
            // Whichever key was trusted when it was learned.
            Fact::Ruled(ruling) => self.heed(ruling.clone()),
            Fact::Adopted(adoption) => self.adopted.entry(adoption.by.name().into()).or_default().push(place),
            Fact::Admitted(_) | Fact::Endorsed(_) => {}
        }
        if has_fallen {
            let known = Vec::from_iter(self.log.iter().filter_map(|fact| fact.subject()));
            self.verdicts.strand_all(&known);
        }
    }

    /// The facts to pass on, in the order that they were learned. Peers keep that order, so each can tell an
    /// [heir](Roster::heirs) from a key that was admitted after its name was revoked.
    pub fn facts(&self) -> impl DoubleEndedIterator<Item = &Fact> {
        self.facts_after(0)
    }

    /// Those that were learned after it [held](Roster::fact_count) this many.
    pub fn facts_after(&self, count: u64) -> impl DoubleEndedIterator<Item = &Fact> {
        self.log.iter().skip(count as usize).map(|fact| &**fact).filter(|fact| !fact.is_too_long())
    }

    /// How many facts it holds.
    pub fn fact_count(&self) -> u64 {
        self.log.len() as u64
    }

    pub(crate) fn facts_by_id(&self) -> impl Iterator<Item = (&FactId, &Fact)> {
        self.places.iter().map(|(id, place)| (id, &*self.log[*place]))
    }

    pub(crate) fn in_order<'a>(&self, ids: impl Iterator<Item = &'a FactId>) -> impl Iterator<Item = &Fact> {
        let places: BTreeSet<usize> = ids.filter_map(|id| self.places.get(id)).copied().collect();
        places.into_iter().map(|place| &*self.log[place])
    }

    /// Every known key, in key order.
    pub fn members(&self) -> impl Iterator<Item = Member<'_>> {
        self.about.keys().filter_map(|key| self.member(key))
    }

    /// What is known of one key.
    pub fn member(&self, key: &PublicKey) -> Option<Member<'_>> {
        self.certificates(key)
            .map(|certificate| Member { certificate, revoked: self.standing(certificate).is_err() })
            .max_by_key(|member| (!member.revoked, member.certificate.expires()))
    }

    /// The depots in good standing.
    pub fn depots(&self) -> impl Iterator<Item = &Certificate> {
        self.members().filter(|m| !m.revoked && m.certificate.role() == Role::Depot).map(|m| m.certificate)
    }

    /// Whether the key is known and shut out.
    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        self.member(key).is_some_and(|member| member.revoked)
    }

    /// Refuses a certificate that a revocation shuts out, its own or an issuer's. Checks no signature.
    ///
    /// Once refused it stays refused, whatever is learned later, unless that is a ruling.
    pub fn standing(&self, certificate: &Certificate) -> Result<(), Refusal> {
        self.verdicts.standing(certificate)
    }

    /// Refuses the commit with this hash unless its `author` may write, or the same member's new key has adopted it.
    /// Only depots pass `now`.
    pub fn check_author(
        &self,
        author: &Certificate,
        commit: &[u8; 32],
        now: Option<u64>,
    ) -> Result<(), Refusal> {
        author.require_enforced()?;
        let is_heir = |place: &usize| match &*self.log[*place] {
            Fact::Adopted(it) => {
                it.commits.contains(commit)
                    && it.by.terms() == author.terms()
                    && self.standing(&it.by).is_ok()
            }
            _ => false,
        };
        let is_adopted = || self.adopted.get(author.name()).is_some_and(|places| places.iter().any(is_heir));
        // The commit may be older than its author's latest renewal.
        let renewed = self.member(&author.key()).filter(|it| !it.revoked).map(|it| it.certificate);
        let latest = renewed.filter(|it| it.expires() > author.expires()).unwrap_or(author);
        let may_write = self.standing(author).and_then(|()| latest.require_unexpired(now));
        may_write.or_else(|refusal| if is_adopted() { Ok(()) } else { Err(refusal) })
    }

    /// The revocations that count here.
    pub fn in_force(&self) -> impl Iterator<Item = &Revocation> {
        self.revocations.iter().filter(|it| self.verdicts.is_in_force(it)).map(|it| &it.1)
    }

    /// The keys that the revocations since `earlier` cover though they do not name them, each with its cause: those
    /// that had a revoked member's name already, unknown to its revoker.
    pub fn heirs(&self, earlier: &Roster) -> Vec<(&Certificate, &Revocation)> {
        let news = Vec::from_iter(self.in_force_since(earlier));
        if news.is_empty() {
            return Vec::new();
        }
        let is_shielded = |heir, by| self.verdicts.decision().is_some_and(|it| it.shields(heir, by));
        let cause = |heir| news.iter().find(|it| it.misses(heir) && !is_shielded(heir, it.by())).copied();
        // One that is out only by its chain would come back with its depot.
        let is_named = |member| matches!(self.standing(member), Err(Refusal::Revoked { .. }));
        let members =
            self.members().map(|it| it.certificate).filter(|it| earlier.about.contains_key(&it.key()));
        members.filter_map(|heir| Some((heir, cause(heir)?))).filter(|(heir, _)| !is_named(heir)).collect()
    }

    /// The depot whose word a revocation is. For an heir's, that is the one that revoked its name.
    pub fn on_word_of<'a>(&'a self, revocation: &'a Revocation) -> &'a Certificate {
        self.verdicts.on_word_of(revocation)
    }

    /// Whether a depot has revoked this very key, and that is not [disputed](Roster::disputed).
    pub fn is_firmly_revoked(&self, key: PublicKey) -> bool {
        self.verdicts.is_firmly_revoked(key)
    }

    /// Whether the key has revoked itself.
    pub fn is_retired(&self, key: PublicKey) -> bool {
        self.revocations.iter().any(|it| it.1.who().key() == key && it.1.is_retirement())
    }

    /// The revocations that count, and that this roster has learned since it was `earlier`.
    pub fn in_force_since(&self, earlier: &Roster) -> impl Iterator<Item = &Revocation> + use<'_> {
        let news = self.revocations.iter().skip(earlier.revocations.len());
        news.filter(|it| self.verdicts.is_in_force(it)).map(|it| &it.1)
    }

    /// Revocations that may be a thief's, because their signers are out too. They count all the same. A ruling
    /// settles them, and so does a revocation by a depot in good standing.
    pub fn disputed(&self) -> impl Iterator<Item = &Revocation> {
        self.revocations.iter().filter(|it| self.verdicts.is_disputed(it)).map(|it| &it.1)
    }

    /// Checks that a peer which proved the key `proven` is, or once was, the member that `certificate` names.
    pub fn authenticate(&self, certificate: &Certificate, proven: PublicKey) -> Result<(), Refusal> {
        certificate.check(self.fleet)?;
        if certificate.key() == proven {
            Ok(())
        } else {
            Err(Refusal::WrongKey { name: certificate.name().into() })
        }
    }

    /// Decides whether to talk to a peer that showed `certificate` and proved that it holds the key `proven`.
    /// Only depots pass `now`, so a van's wrong clock shuts nobody out.
    pub fn admit(
        &self,
        certificate: &Certificate,
        proven: PublicKey,
        now: Option<u64>,
    ) -> Result<(), Refusal> {
        self.authenticate(certificate, proven)?;
        self.standing(certificate)?;
        certificate.require_enforced()?;
        certificate.require_unexpired(now)
    }

    /// What outlives the revocation of a depot: the grants and revocations that it is known to have signed,
    /// and every member's place, since it may have renewed any of them unseen.
    pub(crate) fn kept_from(&self, key: PublicKey) -> BTreeSet<Mark> {
        if !self.certificates(&key).any(|it| it.role() == Role::Depot) {
            return BTreeSet::new();
        }
        let grants = self.known().flat_map(Certificate::chain);
        let grants = grants.filter(|(signer, _)| *signer == key).map(|(_, grant)| grant.mark());
        let members = self.members().filter(|member| !member.revoked).map(|member| member.certificate.mark());
        let revocations =
            self.revocations.iter().filter(|it| it.1.by().key() == key && self.verdicts.is_in_force(it));
        grants.chain(members).chain(revocations.map(|it| it.0)).collect()
    }

    fn certificates(&self, key: &PublicKey) -> impl Iterator<Item = &Certificate> + use<'_> {
        self.about.get(key).into_iter().flatten().filter_map(|place| self.log[*place].subject())
    }

    fn known(&self) -> impl Iterator<Item = &Certificate> {
        self.facts().filter_map(Fact::subject)
    }
}
