//! What a replica knows of its fleet's members. The verdicts depend on the set of facts, not their order.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::certificate::Mark;
use crate::keys::Digest;
use crate::{Certificate, FleetId, PublicKey, Refusal, Revocation, Role};

/// A signed statement about membership, which any replica may pass on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// A member was admitted or renewed.
    Admitted(Certificate),
    /// A member was revoked.
    Revoked(Revocation),
}

impl Fact {
    /// The same on every replica.
    pub fn id(&self) -> [u8; 32] {
        match self {
            Fact::Admitted(certificate) => certificate.id(),
            Fact::Revoked(revocation) => revocation.id(),
        }
    }

    /// Whether vans need it. They need not know each other: a van shows its certificate when it connects.
    pub fn for_vans(&self) -> bool {
        self.subject().role() == Role::Depot || matches!(self, Fact::Revoked(_))
    }

    /// The member that the fact is about.
    pub fn subject(&self) -> &Certificate {
        match self {
            Fact::Admitted(certificate) => certificate,
            Fact::Revoked(revocation) => revocation.who(),
        }
    }
}

/// One key of the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member<'a> {
    /// Its latest certificate, preferring one in good standing.
    pub certificate: &'a Certificate,
    /// Whether it was revoked, or admitted only by a depot whose revocation does not keep it.
    pub revoked: bool,
}

/// The verified facts of one fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    fleet: FleetId,
    facts: BTreeMap<Digest, Fact>,
    /// The facts about each key.
    about: BTreeMap<PublicKey, BTreeSet<Digest>>,
    in_force: InForce,
}

impl Roster {
    /// A roster that knows nobody.
    pub fn new(fleet: FleetId) -> Roster {
        Roster { fleet, facts: BTreeMap::new(), about: BTreeMap::new(), in_force: InForce::default() }
    }

    /// The fleet that it describes.
    pub fn fleet(&self) -> FleetId {
        self.fleet
    }

    /// Verifies a fact and keeps it. Returns whether it was new.
    pub fn learn(&mut self, fact: Fact) -> Result<bool, Refusal> {
        match &fact {
            _ if self.facts.get(&fact.id()) == Some(&fact) => {}
            Fact::Admitted(certificate) => certificate.check(self.fleet)?,
            Fact::Revoked(revocation) => revocation.check(self.fleet)?,
        }
        Ok(self.recall(fact))
    }

    /// Like [`Roster::learn`] without the signature checks, for facts that this replica verified and stored.
    pub fn recall(&mut self, fact: Fact) -> bool {
        let id = fact.id();
        if !self.about.entry(fact.subject().key()).or_default().insert(id) {
            return false;
        }
        let revokes = matches!(fact, Fact::Revoked(_));
        self.facts.insert(id, fact);
        if revokes {
            self.in_force = InForce::among(self.revocations());
        }
        true
    }

    /// Every fact, in the order of their ids.
    pub fn facts(&self) -> impl Iterator<Item = &Fact> {
        self.facts.values()
    }

    /// The facts that `other` lacks.
    pub fn facts_beyond<'a>(&'a self, other: Option<&'a Roster>) -> impl Iterator<Item = &'a Fact> {
        let is_new = move |id: &Digest| other.is_none_or(|other| !other.facts.contains_key(id));
        self.facts.iter().filter(move |(id, _)| is_new(id)).map(|(_, fact)| fact)
    }

    /// Every known key, in key order.
    pub fn members(&self) -> impl Iterator<Item = Member<'_>> {
        self.about.keys().filter_map(|key| self.member(key))
    }

    /// What is known of one key.
    pub fn member(&self, key: &PublicKey) -> Option<Member<'_>> {
        let certificates = self.about.get(key)?.iter().filter_map(|id| self.facts.get(id)).map(Fact::subject);
        certificates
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
    pub fn standing(&self, certificate: &Certificate) -> Result<(), Refusal> {
        let name = || certificate.name().to_owned();
        if self.in_force.of(certificate.key()).next().is_some() {
            return Err(Refusal::Revoked { name: name() });
        }
        match self.in_force.against_issuers(certificate).next() {
            Some(revocation) => {
                Err(Refusal::IssuerRevoked { name: name(), issuer: revocation.who().name().into() })
            }
            None => Ok(()),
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
        certificate.check(self.fleet)?;
        if certificate.key() != proven {
            return Err(Refusal::WrongKey { name: certificate.name().into() });
        }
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
        let grants =
            self.facts().flat_map(|fact| fact.subject().chain()).filter(|(signer, _)| *signer == key);
        let revocations = self.revocations().filter(|revocation| revocation.by().key() == key);
        let is_depot = self.member(&key).is_some_and(|member| member.certificate.role() == Role::Depot);
        let members = self.members().filter(|member| is_depot && !member.revoked);
        let grants = grants.chain(members.filter_map(|member| member.certificate.chain().last()));
        grants.map(|(_, grant)| grant.mark()).chain(revocations.map(Revocation::mark)).collect()
    }

    fn revocations(&self) -> impl Iterator<Item = &Revocation> {
        self.facts().filter_map(|fact| match fact {
            Fact::Revoked(revocation) => Some(revocation),
            Fact::Admitted(_) => None,
        })
    }
}

/// The revocations that count, by the key that they revoke.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct InForce(BTreeMap<PublicKey, Vec<Revocation>>);

impl InForce {
    /// Takes depots' revocations before vans', and senior signers first. One is void if an earlier one has
    /// shut out its signer without keeping it. So a thief cannot strike back at a senior depot, nor at vans.
    fn among<'a>(revocations: impl Iterator<Item = &'a Revocation>) -> InForce {
        let mut ordered: Vec<&Revocation> = revocations.collect();
        ordered.sort_by_key(|revocation| (revocation.who().role(), revocation.by().seniority()));
        let mut in_force = InForce::default();
        for revocation in ordered {
            let signer = revocation.by();
            let void = in_force.against_issuers(signer).next().is_some()
                || in_force.of(signer.key()).any(|earlier| !earlier.keeps(&revocation.mark()));
            if !void {
                in_force.0.entry(revocation.who().key()).or_default().push(revocation.clone());
            }
        }
        in_force
    }

    fn of(&self, key: PublicKey) -> impl Iterator<Item = &Revocation> {
        self.0.get(&key).into_iter().flatten()
    }

    /// The revocations that break a link of the certificate's chain.
    fn against_issuers(&self, certificate: &Certificate) -> impl Iterator<Item = &Revocation> {
        certificate.chain().flat_map(|(signer, grant)| self.of(signer).filter(|r| !r.keeps(&grant.mark())))
    }
}
