//! What one replica knows of its fleet's members.

mod deciding;
mod heirs;
mod settling;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub use self::heirs::Heir;
use crate::certificate::Mark;
use crate::keys::shorten;
use crate::listing::Listing;
use crate::verdicts::{Marked, Verdicts};
use crate::{
    Certificate, Fact, FactId, FleetId, Kind, PublicKey, Refusal, Revocation, Role, Ruling, Topic, Weight,
};

/// One key of the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member<'a> {
    /// Its latest certificate, preferring one in good standing.
    pub certificate: &'a Certificate,
    /// Whether it was revoked, or admitted only by a depot whose revocation does not keep it.
    pub revoked: bool,
}

/// The verified facts of one fleet. Who is in and who is out does not depend on their order.
///
/// Every join makes a new roster, so what grows with the members is shared between copies.
#[derive(Clone, Debug)]
pub struct Roster {
    fleet: FleetId,
    /// In the order that they were learned. The maps below hold places in it.
    log: imbl::Vector<Arc<Fact>>,
    places: imbl::HashMap<FactId, usize>,
    /// The admissions and revocations of each key.
    about: imbl::OrdMap<PublicKey, Vec<usize>>,
    /// The keys that any fact gives each name.
    named: imbl::HashMap<String, BTreeSet<PublicKey>>,
    /// The keys that any fact calls a depot's. They are few among tens of thousands.
    depot_keys: BTreeSet<PublicKey>,
    /// What a [comparison](crate::Comparison) between depots covers.
    pub(crate) all_ids: Listing,
    pub(crate) ids_for_vans: Listing,
    /// The adoptions by each name.
    adopted: imbl::OrdMap<String, Vec<usize>>,
    vouchers: Vec<usize>,
    decided: BTreeMap<Topic, Vec<usize>>,
    /// The inherited decisions, each after its kind and edition.
    inherited: BTreeSet<(Kind, u64, usize)>,
    revocations: Vec<Marked>,
    rulings: Vec<Arc<Ruling>>,
    /// Facts that count for nothing here and are not passed on, and the places of those that are in the log.
    void: (BTreeSet<FactId>, BTreeSet<usize>),
    recovery_key: Option<PublicKey>,
    verdicts: Verdicts,
    founded: u64,
}

impl Roster {
    /// A roster that knows nobody.
    pub fn new(fleet: FleetId) -> Roster {
        Roster {
            fleet,
            log: Default::default(),
            places: Default::default(),
            about: Default::default(),
            named: Default::default(),
            depot_keys: BTreeSet::new(),
            all_ids: Listing::default(),
            ids_for_vans: Listing::default(),
            adopted: Default::default(),
            vouchers: Vec::new(),
            decided: BTreeMap::new(),
            inherited: BTreeSet::new(),
            revocations: Vec::new(),
            rulings: Vec::new(),
            void: Default::default(),
            recovery_key: None,
            verdicts: Verdicts::default(),
            founded: u64::MAX,
        }
    }

    /// One that knows nobody, and will take no notice of the `void` facts.
    pub fn ignoring(fleet: FleetId, void: BTreeSet<FactId>) -> Roster {
        Roster { void: (void, BTreeSet::new()), ..Roster::new(fleet) }
    }

    /// Whether it has the fact, or ignores it.
    pub fn has(&self, fact: &Fact) -> bool {
        let id = fact.id();
        self.places.contains_key(&id) || self.void.0.contains(&id)
    }

    /// Whether a member of this fleet, or some recovery key, signed the fact.
    pub fn is_authentic(&self, fact: &Fact) -> bool {
        self.has(fact) || fact.check(self.fleet).is_ok()
    }

    /// Whether the fact admits a van of whose name and key nothing else is known. A van shows its own certificate, so
    /// such a fact changes nobody's standing, and no other fact about it can have come first.
    pub fn is_newcomer(&self, fact: &Fact) -> bool {
        let Fact::Admitted(member) = fact else { return false };
        let key = member.key();
        member.role() == Role::Van
            && self.named.get(member.name()).into_iter().flatten().all(|it| *it == key)
            && self.about.get(&key).into_iter().flatten().all(|place| *self.log[*place] == *fact)
            && self.vet(member).is_ok()
    }

    /// Whether it has learned of nothing but [newcomers](Roster::is_newcomer) since it was `earlier`.
    pub fn has_only_newcomers_since(&self, earlier: &Roster) -> bool {
        self.recovery_key == earlier.recovery_key
            && self.facts_after(earlier.fact_count()).all(|fact| self.is_newcomer(fact))
    }

    /// The fleet that it describes.
    pub fn fleet(&self) -> FleetId {
        self.fleet
    }

    /// The earliest date on any certificate that it knows, in Unix seconds. With none, it is the end of time.
    pub fn founded(&self) -> u64 {
        self.founded
    }

    /// Verifies a fact and keeps it. Returns whether it was new. One that is too long to pass on is dropped, and so
    /// is a ruling by a key that is not trusted.
    pub fn learn(&mut self, fact: Fact) -> Result<bool, Refusal> {
        let is_strangers = matches!(&fact, Fact::Ruled(ruling) if Some(ruling.key) != self.recovery_key);
        if is_strangers || fact.is_too_long() || self.has(&fact) {
            return Ok(false);
        }
        fact.check(self.fleet)?;
        self.recall(fact);
        Ok(true)
    }

    /// Takes back the facts that [`Roster::learn`] found new, in the same order, without checking them again.
    pub fn recall(&mut self, fact: Fact) {
        let (id, place, fact) = (fact.id(), self.log.len(), Arc::new(fact));
        self.log.push_back(fact.clone());
        if self.void.0.contains(&id) {
            self.void.1.insert(place);
            return;
        }
        if !fact.is_too_long() {
            self.places.insert(id, place);
            self.all_ids.insert(id);
            if fact.for_vans() {
                self.ids_for_vans.insert(id);
            }
        }
        if let Some(subject) = fact.subject() {
            self.about.entry(subject.key()).or_default().push(place);
            self.named.entry(subject.name().into()).or_default().insert(subject.key());
            self.depot_keys.extend((subject.role() == Role::Depot).then(|| subject.key()));
            self.founded = self.founded.min(subject.issued());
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
            Fact::Ruled(ruling) => {
                let ruling = Arc::new(ruling.clone());
                self.rulings.push(ruling.clone());
                self.heed(ruling);
            }
            Fact::Adopted(adoption) if adoption.is_voucher() => self.vouchers.push(place),
            Fact::Adopted(adoption) => self.adopted.entry(adoption.by.name().into()).or_default().push(place),
            Fact::Decided(decision) => {
                self.decided.entry(decision.topic().clone()).or_default().push(place);
                self.inherited
                    .extend(decision.edition().map(|edition| (decision.topic().kind, edition, place)));
            }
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
        let places = (count as usize..self.log.len()).filter(|place| !self.void.1.contains(place));
        places.map(|place| &*self.log[place]).filter(|fact| !fact.is_too_long())
    }

    /// How many facts it holds.
    pub fn fact_count(&self) -> u64 {
        self.log.len() as u64
    }

    pub(crate) fn in_order<'a>(&self, ids: impl Iterator<Item = &'a FactId>) -> impl Iterator<Item = &Fact> {
        let places: BTreeSet<usize> = ids.filter_map(|id| self.places.get(id)).copied().collect();
        places.into_iter().map(|place| &*self.log[place])
    }

    /// Every known key, in key order.
    pub fn members(&self) -> impl Iterator<Item = Member<'_>> {
        self.about.keys().filter_map(|key| self.member(key))
    }

    /// The keys in good standing that have this name, or else the one that was heard of last.
    pub fn last_called(&self, name: &str) -> Vec<&Certificate> {
        let (out, standing): (Vec<_>, Vec<_>) = self.called(name).partition(|it| it.revoked);
        let last = out.into_iter().max_by_key(|it| self.about[&it.certificate.key()].first());
        let holders = if standing.is_empty() { Vec::from_iter(last) } else { standing };
        holders.into_iter().map(|it| it.certificate).collect()
    }

    /// Those that have this name, in key order.
    pub fn called(&self, name: &str) -> impl Iterator<Item = Member<'_>> {
        let members = self.named.get(name).into_iter().flatten().filter_map(|key| self.member(key));
        members.filter(move |it| it.certificate.name() == name)
    }

    /// What is known of one key.
    pub fn member(&self, key: &PublicKey) -> Option<Member<'_>> {
        self.certificates(key)
            .map(|certificate| Member { certificate, revoked: self.standing(certificate).is_err() })
            .max_by_key(|member| (!member.revoked, member.certificate.expires()))
    }

    /// The depots in good standing.
    pub fn depots(&self) -> impl Iterator<Item = &Certificate> {
        self.depots_in_or_out().filter(|it| !it.revoked).map(|it| it.certificate)
    }

    /// The depots, revoked ones too.
    pub fn depots_in_or_out(&self) -> impl Iterator<Item = Member<'_>> {
        let known = self.depot_keys.iter().filter_map(|key| self.member(key));
        known.filter(|it| it.certificate.role() == Role::Depot)
    }

    /// What a new member needs in order to believe the depots, and to see that it is no heir, in the order of learning.
    pub fn facts_for_a_joiner(&self) -> impl Iterator<Item = &Fact> {
        let is_of_a_depot =
            |place: &&usize| self.log[**place].subject().is_some_and(|it| it.role() == Role::Depot);
        let of_depots = self.depot_keys.iter().flat_map(|key| &self.about[key]).filter(is_of_a_depot);
        let places = BTreeSet::from_iter(of_depots.chain(&self.vouchers));
        places.into_iter().map(|place| &*self.log[*place]).filter(|fact| !fact.is_too_long())
    }

    /// The members in good standing whose first known grant rests on one of the `depots`, in the order of learning.
    pub fn admitted_through(&self, depots: &BTreeSet<PublicKey>) -> impl Iterator<Item = Member<'_>> {
        let mut seen = BTreeSet::new();
        let first = self.known().filter(move |it| seen.insert(it.mark()));
        let through = first.filter(|it| it.chain().any(|(signer, _)| depots.contains(&signer)));
        through.filter_map(|it| self.member(&it.key())).filter(|it| !it.revoked)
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
        let is_adopted = || self.adopters(author, commit).any(|by| by.terms() == author.terms());
        self.check_writer(author, now).or_else(|refusal| if is_adopted() { Ok(()) } else { Err(refusal) })
    }

    /// [`check_author`](Roster::check_author), with no regard to adoptions.
    pub fn check_writer(&self, author: &Certificate, now: Option<u64>) -> Result<(), Refusal> {
        author.require_enforced()?;
        self.vet(author)?;
        self.renewed(author).require_unexpired(now)
    }

    /// The latest renewal of `certificate`. Its holder may not have had that yet.
    pub fn renewed<'a>(&'a self, certificate: &'a Certificate) -> &'a Certificate {
        let latest = self.member(&certificate.key()).filter(|it| !it.revoked).map(|it| it.certificate);
        latest.filter(|it| it.expires() > certificate.expires()).unwrap_or(certificate)
    }

    /// The later keys of `author`'s member that have adopted the commit with this hash, and are in good standing.
    pub fn adopters(&self, author: &Certificate, commit: &[u8; 32]) -> impl Iterator<Item = &Certificate> {
        let facts = self.adopted.get(author.name()).into_iter().flatten().map(|place| &*self.log[*place]);
        let adopters = facts.filter_map(move |fact| match fact {
            Fact::Adopted(it) if it.commits.contains(commit) => Some(&*it.by),
            _ => None,
        });
        adopters.filter(move |by| by.role() == author.role() && self.vet(by).is_ok())
    }

    /// Whether the key `by` has adopted the commit with this hash.
    pub fn has_adopted(&self, by: &Certificate, commit: &[u8; 32]) -> bool {
        let mut facts = self.adopted.get(by.name()).into_iter().flatten().map(|place| &*self.log[*place]);
        facts.any(|fact| matches!(fact, Fact::Adopted(it) if it.by.key() == by.key() && it.commits.contains(commit)))
    }

    /// The revocations that count here.
    pub fn in_force(&self) -> impl Iterator<Item = &Revocation> {
        self.revocations.iter().filter(|it| self.verdicts.is_in_force(it)).map(|it| &it.1)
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

    /// Whether it has, and neither a depot nor a ruling has shut it out as well.
    pub fn is_merely_replaced(&self, key: PublicKey) -> bool {
        self.is_retired(key)
            && !self.is_firmly_revoked(key)
            && self.ruling().is_none_or(|ruling| ruling.revoked().all(|out| *out != key))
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
        self.renewed(certificate).require_unexpired(now)
    }

    /// What outlives the revocation of a depot: the grants, revocations and decisions that it is known to have signed,
    /// and every member's place, since it may have renewed any of them unseen.
    pub(crate) fn kept_from(&self, who: &Certificate) -> BTreeSet<Mark> {
        let key = who.key();
        if !self.certificates(&key).chain([who]).any(|it| it.role() == Role::Depot) {
            return BTreeSet::new();
        }
        let grants = self.known().flat_map(Certificate::chain);
        let grants = grants.filter(|(signer, _)| *signer == key).map(|(_, grant)| grant.mark());
        let members = self.members().filter(|member| !member.revoked).map(|member| member.certificate.mark());
        let revocations =
            self.revocations.iter().filter(|it| it.1.by().key() == key && self.verdicts.is_in_force(it));
        let decisions =
            self.every_decision().filter(|it| it.by().key() == key && self.weight(it) == Weight::Sound);
        grants.chain(members).chain(revocations.map(|it| it.0)).chain(decisions.map(|it| it.mark())).collect()
    }

    fn certificates(&self, key: &PublicKey) -> impl Iterator<Item = &Certificate> + use<'_> {
        self.about.get(key).into_iter().flatten().filter_map(|place| self.log[*place].subject())
    }

    fn known(&self) -> impl Iterator<Item = &Certificate> {
        self.facts().filter_map(Fact::subject)
    }
}
