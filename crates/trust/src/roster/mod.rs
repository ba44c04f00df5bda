//! What one replica knows of its fleet's members.

mod settling;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::certificate::Mark;
use crate::keys::{Digest, shorten};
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

/// The verified facts of one fleet. Their order matters only to what a revoked depot signed: see [`Roster::standing`].
#[derive(Clone, Debug)]
pub struct Roster {
    fleet: FleetId,
    /// In the order that they were learned. The maps below hold places in it.
    log: Vec<Arc<Fact>>,
    places: BTreeMap<FactId, usize>,
    /// The admissions and revocations of each key.
    about: BTreeMap<PublicKey, Vec<usize>>,
    /// The adoptions of each commit.
    adopted: BTreeMap<Digest, Vec<usize>>,
    /// Every key that has signed a known grant.
    issuers: BTreeSet<PublicKey>,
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
            issuers: BTreeSet::new(),
            revocations: Vec::new(),
            recovery_key: None,
            verdicts: Verdicts::default(),
        }
    }

    /// The fleet that it describes.
    pub fn fleet(&self) -> FleetId {
        self.fleet
    }

    /// Verifies a fact and keeps it. Returns whether it was new. A ruling by a key that is not trusted is dropped.
    pub fn learn(&mut self, fact: Fact) -> Result<bool, Refusal> {
        let is_strangers = matches!(&fact, Fact::Ruled(ruling) if Some(ruling.key) != self.recovery_key);
        if is_strangers || self.places.contains_key(&fact.id()) {
            return Ok(false);
        }
        fact.check(self.fleet)?;
        self.recall(fact);
        Ok(true)
    }

    /// Takes back the facts that [`Roster::learn`] found new, in the same order, without checking them again.
    pub fn recall(&mut self, fact: Fact) {
        let (id, place, fact) = (fact.id(), self.log.len(), Arc::new(fact));
        self.places.insert(id, place);
        self.log.push(fact.clone());
        if let Some(subject) = fact.subject() {
            self.about.entry(subject.key()).or_default().push(place);
            self.issuers.extend(subject.chain().map(|(signer, _)| signer));
            self.strand([subject.key()]);
        }
        match &*fact {
            Fact::Revoked(revocation) => {
                let marked = Arc::new((shorten(id), revocation.clone()));
                self.revocations.push(marked.clone());
                if self.verdicts.weigh(marked).iter().any(|key| self.issuers.contains(key)) {
                    self.strand_all();
                }
            }
            // Whichever key was trusted when it was learned.
            Fact::Ruled(ruling) => self.heed(ruling.clone()),
            Fact::Adopted(adoption) => {
                adoption
                    .commits
                    .iter()
                    .for_each(|commit| self.adopted.entry(*commit).or_default().push(place));
            }
            Fact::Admitted(_) | Fact::Endorsed(_) => {}
        }
    }

    /// Every fact, in the order that they were learned. They are passed on in this order, so that a peer hears
    /// of a depot's revocation before it hears what that depot signed afterwards.
    pub fn facts(&self) -> impl ExactSizeIterator<Item = &Fact> {
        self.log.iter().map(|fact| &**fact)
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
    /// Once refused it stays refused, whatever is learned later, unless that is a ruling. A revocation that is
    /// learned after its signer's is not heeded, unless it answers that one: then both depots are out.
    pub fn standing(&self, certificate: &Certificate) -> Result<(), Refusal> {
        self.verdicts.standing(certificate)
    }

    /// Refuses the commit with this hash unless its `author` may write, or the same member's new key has adopted it.
    pub fn check_author(&self, author: &Certificate, commit: &[u8; 32]) -> Result<(), Refusal> {
        author.require_enforced()?;
        let is_heir = |place: &usize| match &*self.log[*place] {
            Fact::Adopted(it) => {
                (it.by.name(), it.by.terms()) == (author.name(), author.terms())
                    && self.standing(&it.by).is_ok()
            }
            _ => false,
        };
        let is_adopted = self.adopted.get(commit).is_some_and(|places| places.iter().any(is_heir));
        if is_adopted { Ok(()) } else { self.standing(author) }
    }

    /// The revocations that count here.
    pub fn in_force(&self) -> impl Iterator<Item = &Revocation> {
        self.revocations.iter().filter(|it| self.verdicts.is_in_force(it)).map(|it| &it.1)
    }

    /// Revocations on which replicas may disagree, because their signers are out too. Each counts only where it
    /// came first, or as an answer. A ruling ends that, and so does a revocation by a depot in good standing.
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
        if now.is_some_and(|now| now > certificate.expires()) {
            return Err(Refusal::Expired { name: certificate.name().into() });
        }
        Ok(())
    }

    /// What outlives the revocation of a depot: the grants and revocations that it is known to have signed,
    /// and every member's place, since it may have renewed any of them unseen.
    pub(crate) fn kept_from(&self, key: PublicKey) -> BTreeSet<Mark> {
        if !self.certificates(&key).any(|it| it.role() == Role::Depot) {
            return BTreeSet::new();
        }
        let grants = self.facts().filter_map(Fact::subject).flat_map(Certificate::chain);
        let grants = grants.filter(|(signer, _)| *signer == key).map(|(_, grant)| grant.mark());
        let members = self.members().filter(|member| !member.revoked).map(|member| member.certificate.mark());
        let revocations =
            self.revocations.iter().filter(|it| it.1.by().key() == key && self.verdicts.is_in_force(it));
        grants.chain(members).chain(revocations.map(|it| it.0)).collect()
    }

    fn certificates(&self, key: &PublicKey) -> impl Iterator<Item = &Certificate> + use<'_> {
        self.about.get(key).into_iter().flatten().filter_map(|place| self.log[*place].subject())
    }

    fn strand_all(&mut self) {
        self.strand(Vec::from_iter(self.about.keys().copied()));
    }

    fn strand(&mut self, keys: impl IntoIterator<Item = PublicKey>) {
        let mut verdicts = std::mem::take(&mut self.verdicts);
        keys.into_iter().for_each(|key| verdicts.strand(&Vec::from_iter(self.certificates(&key))));
        self.verdicts = verdicts;
    }
}
