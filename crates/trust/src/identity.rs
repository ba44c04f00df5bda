//! A replica's own key and certificate, and what it can sign with them.

use serde::{Deserialize, Serialize};

use crate::adoption::COMMITS_PER_ADOPTION;
use crate::certificate::Mark;
use crate::keys::{digest, shorten};
use crate::restriction::Terms;
use crate::revocation::{ASKS_FOR_VOUCHERS, IS_UPGRADED, SPARES_NAMESAKES, following};
use crate::{
    Act, Adoption, Audience, Certificate, Decision, Endorsement, Fact, Invitation, PublicKey, Refusal,
    Restriction, Revocation, Role, Roster, Ruling, SecretKey, Signature, Topic, check_name,
};

/// Who this replica is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    /// Its private key.
    pub key: SecretKey,
    /// The certificate of that key.
    pub certificate: Certificate,
}

impl Identity {
    /// Founds a fleet, with `name` as its first depot.
    pub fn found(name: &str, key: SecretKey, now: u64) -> Result<Identity, Refusal> {
        let certificate = Certificate::sign(&key, None, (name, Terms::Depot, key.public()), now)?;
        Ok(Identity { key, certificate })
    }

    /// Signs `message` for one purpose, `domain`, within this fleet.
    pub fn sign(&self, domain: &str, message: &[u8]) -> Signature {
        self.key.sign(&self.certificate.message_digest(domain, message))
    }

    /// Admits a member. Only a depot may.
    pub fn issue(&self, name: &str, role: Role, key: PublicKey, now: u64) -> Result<Certificate, Refusal> {
        self.grant((name, role.into(), key), now)
    }

    /// Admits a van under restrictions, if this build enforces them all.
    pub fn issue_restricted(
        &self,
        name: &str,
        restrictions: Vec<Restriction>,
        key: PublicKey,
        now: u64,
    ) -> Result<Certificate, Refusal> {
        self.grant((name, Terms::RestrictedVan(restrictions), key), now)
    }

    /// A later certificate on the same terms. A depot may renew its own.
    pub fn renew(&self, old: &Certificate, now: u64) -> Result<Certificate, Refusal> {
        self.grant((old.name(), old.terms().clone(), old.key()), now)
    }

    fn grant(&self, member: (&str, Terms, PublicKey), now: u64) -> Result<Certificate, Refusal> {
        self.certificate.require_depot()?;
        let certificate = Certificate::sign(&self.key, Some(&self.certificate), member, now)?;
        certificate.require_enforced().map(|()| certificate)
    }

    /// Revokes a member, and any [heir](Roster::heirs) to its name that `roster` does not know. If it is a depot,
    /// the admissions, revocations and decisions of its that `roster` knows stay good, and no others.
    ///
    /// `nonce` must be random. A restored depot could otherwise sign a forgotten fact again, for which an heir has a voucher.
    pub fn revoke(&self, who: &Certificate, roster: &Roster, nonce: [u8; 32]) -> Result<Fact, Refusal> {
        let namesakes = roster.called(who.name());
        self.revoke_keeping(
            who,
            roster,
            namesakes.map(|it| it.certificate.mark()).chain([ASKS_FOR_VOUCHERS, IS_UPGRADED, shorten(nonce)]),
        )
    }

    /// Says that `member`, which this depot admits or this key hands over to, is no heir to the revocations in `roster`. That
    /// tells a replacement from an [heir](Roster::heirs), so it must be stored, and passed on, ahead of the admission.
    pub fn vouch(&self, member: &Certificate, roster: &Roster) -> Option<Fact> {
        let known = Vec::from_iter(roster.missing(member).map(|it| it.0));
        (!known.is_empty()).then(|| Fact::Adopted(Adoption::voucher(self, &known, member.mark())))
    }

    /// Revokes an heir. The `cause` that missed it covers the others, so this one spares its namesakes.
    pub fn revoke_heir(
        &self,
        who: &Certificate,
        cause: &Revocation,
        roster: &Roster,
    ) -> Result<Fact, Refusal> {
        self.revoke_keeping(who, roster, [SPARES_NAMESAKES, following(&shorten(cause.id()))])
    }

    fn revoke_keeping(
        &self,
        who: &Certificate,
        roster: &Roster,
        spared: impl IntoIterator<Item = Mark>,
    ) -> Result<Fact, Refusal> {
        self.certificate.require_depot()?;
        who.check(self.certificate.fleet())?;
        let mut kept = roster.kept_from(who);
        // Without this, revoking a member again could repeat a fact that is known already, or that was quashed.
        let ruling = roster.ruling().map(Ruling::id).unwrap_or_default();
        let occasion = digest("larch 2 occasion", &[&ruling, &roster.fact_count().to_le_bytes()]);
        kept.extend(spared.into_iter().chain([shorten(occasion)]));
        Ok(Fact::Revoked(Revocation::sign(self, who, kept)))
    }

    /// Revokes this very key, which any member may do.
    pub fn retire(&self, roster: &Roster) -> Fact {
        let kept = self.certificate.require_depot().map(|()| roster.kept_from(&self.certificate));
        Fact::Revoked(Revocation::sign(self, &self.certificate, kept.unwrap_or_default()))
    }

    /// Takes over the commits with these hashes, which this member signed with earlier keys.
    pub fn adopt(&self, commits: &[[u8; 32]]) -> Vec<Fact> {
        let adopt = |some: &[[u8; 32]]| Fact::Adopted(Adoption::sign(self, some.iter().copied().collect()));
        commits.chunks(COMMITS_PER_ADOPTION).map(adopt).collect()
    }

    /// Names the fleet's recovery key. Only a depot may.
    pub fn endorse(&self, key: PublicKey) -> Result<Fact, Refusal> {
        self.certificate.require_depot()?;
        Ok(Fact::Endorsed(Endorsement::sign(self, key)))
    }

    /// Signs a decision for the fleet. Only a depot may.
    pub fn decide(&self, topic: Topic, audience: Audience, act: Act) -> Result<Fact, Refusal> {
        self.certificate.require_depot()?;
        Ok(Fact::Decided(Box::new(Decision::sign(self, topic, audience, act))))
    }

    /// Makes an invitation. The caller remembers `secret`, and honours it once.
    pub fn invite(&self, name: &str, role: Role, secret: [u8; 32]) -> Result<Invitation, Refusal> {
        self.certificate.require_depot()?;
        check_name(name)?;
        Ok(Invitation {
            fleet: self.certificate.fleet(),
            issuer: self.certificate.key(),
            issuer_name: self.certificate.name().into(),
            name: name.into(),
            role,
            secret,
        })
    }
}
