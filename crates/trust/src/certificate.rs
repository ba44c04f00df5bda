//! Certificates: a chain of grants from the founder's key to a member's.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::keys::{Digest, digest, shorten};
use crate::restriction::Terms;
use crate::{FleetId, PublicKey, Refusal, Restriction, SecretKey, Signature};

const YEAR: u64 = 365 * 24 * 60 * 60;
/// How long a certificate lasts, in seconds.
pub const LIFETIME: u64 = 5 * YEAR;
const RENEW_AFTER: u64 = YEAR;
const MAX_NAME: usize = 64;
/// A depot's new key adds one. A greeting must have room for a certificate with this many.
const MAX_ISSUERS: usize = 128;

/// What a member may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Advances mainline, and admits and revokes members.
    Depot,
    /// Advances its own crew branch.
    Van,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Role::Depot => "depot",
            Role::Van => "van",
        })
    }
}

/// Refuses a replica name that could not stand in a branch name, a file name or a log line.
pub fn check_name(name: &str) -> Result<(), Refusal> {
    let valid = name.len() <= MAX_NAME
        && name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
    if valid { Ok(()) } else { Err(Refusal::BadName { name: name.chars().take(2 * MAX_NAME).collect() }) }
}

/// One depot's word that a key has a name and a role.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub name: String,
    terms: Terms,
    pub key: PublicKey,
    expires: u64,
    signature: Signature,
}

/// Names a grant or a revocation in the list of those that outlive their signer.
pub(crate) type Mark = [u8; 16];
/// A grant, with the key that signed it.
pub(crate) type Link<'a> = (PublicKey, &'a Grant);

impl Grant {
    /// Covers the name and the terms, so that a thief cannot promote a key that is kept. It leaves out the
    /// expiry, so that it also covers a renewal.
    pub fn mark(&self) -> Mark {
        shorten(member_digest(&self.name, &self.terms, self.key))
    }

    fn signed(&self, founder: PublicKey) -> Digest {
        grant_digest(founder, member_digest(&self.name, &self.terms, self.key), self.expires)
    }
}

fn member_digest(name: &str, terms: &Terms, key: PublicKey) -> Digest {
    digest("larch 1 member", &[name.as_bytes(), &terms.to_bytes(), &key.0])
}

fn grant_digest(founder: PublicKey, member: Digest, expires: u64) -> Digest {
    digest("larch 1 grant", &[&founder.0, &member, &expires.to_le_bytes()])
}

/// Proof of membership. One from outside means nothing until [`Certificate::check`] has passed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    founder: PublicKey,
    /// The depots between the founder and the member, oldest first.
    issuers: Vec<Grant>,
    grant: Grant,
}

impl Certificate {
    /// Signs a certificate with `signer`, whose own certificate is `issuer`; the founder needs none.
    pub(crate) fn sign(
        signer: &SecretKey,
        issuer: Option<&Certificate>,
        (name, terms, key): (&str, Terms, PublicKey),
        now: u64,
    ) -> Result<Certificate, Refusal> {
        check_name(name)?;
        let founder = issuer.map_or(signer.public(), |issuer| issuer.founder);
        let issuers: Vec<Grant> = issuer.into_iter().flat_map(Certificate::shortest_chain).cloned().collect();
        let expires = now.saturating_add(LIFETIME);
        let signature = signer.sign(&grant_digest(founder, member_digest(name, &terms, key), expires));
        let certificate = Certificate {
            founder,
            issuers,
            grant: Grant { name: name.into(), terms, key, expires, signature },
        };
        // A depot must have room left to admit vans and to renew itself.
        let is_too_deep = certificate.role() == Role::Depot && certificate.depth() > MAX_ISSUERS;
        if is_too_deep || certificate.issuers.len() > MAX_ISSUERS {
            return Err(Refusal::ChainTooLong);
        }
        Ok(certificate)
    }

    /// The member's name.
    pub fn name(&self) -> &str {
        &self.grant.name
    }

    /// The member's role.
    pub fn role(&self) -> Role {
        self.grant.terms.role()
    }

    /// The limits that it puts on the member.
    pub fn restrictions(&self) -> &[Restriction] {
        self.grant.terms.restrictions()
    }

    /// Refuses a certificate with a restriction that this build would not hold the member to.
    pub fn require_enforced(&self) -> Result<(), Refusal> {
        self.restrictions().iter().try_for_each(|restriction| restriction.require_enforced(self.name()))
    }

    pub(crate) fn terms(&self) -> &Terms {
        &self.grant.terms
    }

    /// The member's key.
    pub fn key(&self) -> PublicKey {
        self.grant.key
    }

    /// The fleet that the certificate claims.
    pub fn fleet(&self) -> FleetId {
        FleetId::founded_by(self.founder)
    }

    /// When it expires, in Unix seconds.
    pub fn expires(&self) -> u64 {
        self.grant.expires
    }

    /// When it was issued, in Unix seconds by the issuer's clock.
    pub fn issued(&self) -> u64 {
        self.expires().saturating_sub(LIFETIME)
    }

    pub(crate) fn require_unexpired(&self, now: Option<u64>) -> Result<(), Refusal> {
        if now.is_some_and(|now| now > self.expires()) {
            return Err(Refusal::Expired { name: self.name().into() });
        }
        Ok(())
    }

    /// Whether a depot should issue a fresh one.
    pub fn due_for_renewal(&self, now: u64) -> bool {
        self.expires().saturating_sub(now) < LIFETIME - RENEW_AFTER
    }

    /// Checks every signature from the founder of `fleet` down. Revocation and expiry are for
    /// [`Roster::admit`](crate::Roster::admit): what a member signed stays authentic after either.
    pub fn check(&self, fleet: FleetId) -> Result<(), Refusal> {
        if self.fleet() != fleet {
            return Err(Refusal::OtherFleet);
        }
        // With loops, anybody could make endless valid certificates from a few renewals, and each would be kept.
        let signers: BTreeSet<_> = self.chain().map(|(signer, _)| signer).collect();
        if self.issuers.len() > MAX_ISSUERS || signers.len() <= self.issuers.len() {
            return Err(Refusal::ChainTooLong);
        }
        for (signer, grant) in self.chain() {
            check_name(&grant.name)?;
            signer.verify(&grant.signed(self.founder), &grant.signature)?;
        }
        match self.issuers.iter().find(|issuer| issuer.terms.role() != Role::Depot) {
            Some(van) => Err(Refusal::NotADepot { name: van.name.clone() }),
            None => Ok(()),
        }
    }

    /// Checks that this member signed `message` for the purpose `domain`.
    pub fn verify(&self, domain: &str, message: &[u8], signature: &Signature) -> Result<(), Refusal> {
        self.key().verify(&self.message_digest(domain, message), signature)
    }

    /// Refuses a van.
    pub fn require_depot(&self) -> Result<(), Refusal> {
        match self.role() {
            Role::Depot => Ok(()),
            Role::Van => Err(Refusal::NotADepot { name: self.name().into() }),
        }
    }

    pub(crate) fn message_digest(&self, domain: &str, message: &[u8]) -> Digest {
        digest("larch 1 message", &[&self.founder.0, domain.as_bytes(), message])
    }

    pub(crate) fn id(&self) -> Digest {
        let grants: Vec<Digest> = self.chain().map(|(_, grant)| grant.signed(self.founder)).collect();
        digest("larch 1 certificate", &[grants.as_flattened()])
    }

    /// Each grant with the key that signed it, from the founder down.
    pub(crate) fn chain(&self) -> impl Iterator<Item = Link<'_>> {
        let signers = std::iter::once(self.founder).chain(self.issuers.iter().map(|issuer| issuer.key));
        signers.zip(self.issuers.iter().chain([&self.grant]))
    }

    pub(crate) fn links(&self) -> Vec<Link<'_>> {
        self.chain().collect()
    }

    /// The certificates of its issuers and then its own, for the names that are `chosen`.
    pub(crate) fn lineage(&self, chosen: impl Fn(&str) -> bool) -> impl Iterator<Item = Certificate> {
        let grants = self.chain().enumerate().filter(move |(_, (_, grant))| chosen(&grant.name));
        grants.map(|(place, (_, grant))| Certificate {
            founder: self.founder,
            issuers: self.issuers[..place].to_vec(),
            grant: grant.clone(),
        })
    }

    /// Lower is more senior: nearer the founder, then admitted earlier.
    pub(crate) fn seniority(&self) -> (usize, u64, PublicKey) {
        (self.depth(), self.shortest_chain().last().map_or(0, |grant| grant.expires), self.key())
    }

    /// Whether a depot that `is_out` signed a grant in the chain, and none from that one on `is_kept`.
    pub(crate) fn rests_on(
        &self,
        is_out: impl Fn(PublicKey) -> bool,
        is_kept: impl Fn(&Mark) -> bool,
    ) -> bool {
        let links = self.links();
        let last = links.iter().rposition(|(signer, _)| is_out(*signer));
        last.is_some_and(|last| !links[last..].iter().any(|(_, grant)| is_kept(&grant.mark())))
    }

    /// The key that signed the member's own grant.
    pub fn signer(&self) -> PublicKey {
        self.issuers.last().map_or(self.founder, |issuer| issuer.key)
    }

    /// How many depots stand between the founder and whomever this member admits, itself included.
    pub fn depth(&self) -> usize {
        self.shortest_chain().count()
    }

    /// The chain up to the member's first grant, so that renewals do not lengthen what it issues.
    fn shortest_chain(&self) -> impl Iterator<Item = &Grant> {
        self.chain().take_while(|(signer, _)| *signer != self.key()).map(|(_, grant)| grant)
    }

    pub(crate) fn mark(&self) -> Mark {
        self.grant.mark()
    }

    /// What the chain calls the depot with this key.
    pub(crate) fn issuer_name(&self, key: PublicKey) -> String {
        self.issuers
            .iter()
            .find(|it| it.key == key)
            .map_or("that founded the fleet".into(), |it| it.name.clone())
    }
}
