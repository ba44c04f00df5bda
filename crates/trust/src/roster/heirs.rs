//! Telling a revoked member's heir from its replacement.
//!
//! Both are keys with the revoked name that the revoker had not heard of. The heir got it from a depot that did not
//! know of the revocation, and goes with it. The replacement got it from one that did, and that depot signs a voucher
//! which says so. Earlier builds sign none, so under their revocations an heir is a key that was known first.

use std::collections::BTreeMap;

use super::Roster;
use crate::certificate::Mark;
use crate::verdicts::Marked;
use crate::{Certificate, Fact, Refusal, Revocation, Role};

/// A key that a revocation covers, though it does not name it.
#[derive(Clone, Debug)]
pub struct Heir<'a> {
    /// The key's certificate.
    pub certificate: Certificate,
    /// The revocation of its name.
    pub cause: &'a Revocation,
    /// Whether the key came to light only after that revocation, so that what came with it may be a thief's.
    pub is_late: bool,
}

/// The grants that have been looked at under one revocation, and whether each is spared.
type Spared = BTreeMap<Mark, bool>;

impl Roster {
    /// [`standing`](Roster::standing), and it also refuses an heir that no depot has revoked yet, with all that it
    /// has admitted. Ask only after taking the holder's facts, since its voucher may be among them.
    pub fn vet(&self, certificate: &Certificate) -> Result<(), Refusal> {
        self.standing(certificate)?;
        let name = certificate.name().into();
        // A member that the revocation keeps is good through whatever keys it was renewed.
        let covers = |cause: &Marked, heir: &Certificate| {
            let rests_on_heir = || certificate.rests_on(|it| it == heir.key(), |mark| cause.1.keeps(mark));
            cause.1.asks_for_vouchers() && (heir.key() == certificate.key() || rests_on_heir())
        };
        match self.heirs_in(certificate, covers).pop() {
            None => Ok(()),
            Some((heir, _)) if heir.key() == certificate.key() => Err(Refusal::Revoked { name }),
            Some((heir, _)) => Err(Refusal::IssuerRevoked { name, issuer: heir.name().into() }),
        }
    }

    /// The heirs that the facts since `earlier` bring to light.
    pub fn heirs(&self, earlier: &Roster) -> Vec<Heir<'_>> {
        let news = || self.facts_after(earlier.fact_count());
        let has_new_cause = news().any(|fact| matches!(fact, Fact::Revoked(_) | Fact::Ruled(_)));
        let suspects = self.facts_after(if has_new_cause { 0 } else { earlier.fact_count() });
        let is_new = |cause: &Marked| !earlier.places.contains_key(&cause.1.id());
        let was_known = |heir: &Certificate| earlier.about.contains_key(&heir.key());
        let covers = |cause: &Marked, heir: &Certificate| {
            cause.1.asks_for_vouchers() || was_known(heir) && is_new(cause)
        };
        let found = suspects.filter_map(Fact::subject).flat_map(|it| self.heirs_in(it, covers));
        let by_key = BTreeMap::from_iter(found.map(|(certificate, cause)| {
            let is_late = !was_known(&certificate) && !is_new(cause);
            (certificate.key(), Heir { certificate, cause: &cause.1, is_late })
        }));
        by_key.into_values().collect()
    }

    /// The revocations of the member's name that do not know of it, whether they count or not.
    pub(crate) fn missing<'a>(&'a self, member: &Certificate) -> impl Iterator<Item = &'a Marked> {
        self.verdicts.of_name(member.name()).iter().filter(move |it| it.1.misses(member))
    }

    /// The heirs among a certificate's holder and its issuers that have yet to be revoked.
    fn heirs_in(
        &self,
        certificate: &Certificate,
        covers: impl Fn(&Marked, &Certificate) -> bool,
    ) -> Vec<(Certificate, &Marked)> {
        let mut spared = BTreeMap::<Mark, Spared>::new();
        let suspects = certificate.lineage(|name| !self.verdicts.of_name(name).is_empty());
        let with_cause = |heir: Certificate| {
            let cause = self.missing(&heir).find(|cause| {
                self.verdicts.is_in_force(cause)
                    && covers(cause, &heir)
                    && !self.spares(cause, &heir, spared.entry(cause.0).or_default())
            })?;
            Some((heir, cause))
        };
        suspects.filter(|it| !self.is_dealt_with(it)).filter_map(with_cause).collect()
    }

    /// One that is out only by its chain would come back with its depot. And a depot's revocation lists the members
    /// that stay, so it will not do if the thief may have signed it.
    fn is_dealt_with(&self, heir: &Certificate) -> bool {
        let is_honest = |it: &Marked| {
            let is_from_within = it.1.is_retirement() || it.1.by().chain().any(|(by, _)| by == heir.key());
            !is_from_within && self.verdicts.has_standing_signer(it)
        };
        self.verdicts.decision().is_some_and(|it| it.revoked.contains(&heir.key()))
            || self.verdicts.of(heir.key()).any(|it| heir.role() == Role::Van || is_honest(it))
    }

    fn spares(&self, cause: &Marked, member: &Certificate, spared: &mut Spared) -> bool {
        let mark = member.mark();
        if let Some(known) = spared.get(&mark) {
            return *known;
        }
        // So that no ring of heirs can vouch for itself.
        spared.insert(mark, false);
        let is_ruled_in = self.verdicts.decision().is_some_and(|it| {
            it.shields(member, cause.1.by()) || it.kept.contains(&cause.0) && it.kept.contains(&mark)
        });
        let is_spared = !cause.1.misses(member)
            || is_ruled_in
            || self
                .issuing_namesake(member)
                .is_some_and(|it| cause.1.misses(&it) && self.spares(cause, &it, spared))
            || self.vouching(cause, member).any(|by| {
                (self.may_vouch(by, member) || self.hands_over(cause, by))
                    && by.lineage(|name| name == member.name()).all(|it| self.spares(cause, &it, spared))
            });
        spared.insert(mark, is_spared);
        is_spared
    }

    /// The earlier key of a depot that took this one on its own authority. An earlier build signs no voucher for that.
    fn issuing_namesake(&self, member: &Certificate) -> Option<Certificate> {
        let keys = Vec::from_iter(member.lineage(|name| name == member.name()));
        let signer = keys.iter().find(|it| it.key() == member.key())?.signer();
        keys.into_iter().find(|it| it.key() == signer && it.key() != member.key())
    }

    /// A depot that is out speaks only for keys that it admitted itself, or that outlived it.
    fn may_vouch(&self, depot: &Certificate, member: &Certificate) -> bool {
        let has_admitted =
            self.certificates(&member.key()).chain([member]).any(|it| it.signer() == depot.key());
        has_admitted || depot.role() == Role::Depot && self.verdicts.would_stand(depot, member)
    }

    /// A replacement speaks for its own next key, which it may get from a depot that has not heard.
    fn hands_over(&self, cause: &Marked, old: &Certificate) -> bool {
        cause.1.misses(old)
            && self.verdicts.check_chain(old).is_ok()
            && self.verdicts.of(old.key()).all(|it| it.1.is_retirement())
    }

    /// The old side of an upgrade can never hear of a replacement, so a voucher also answers its revocation of the same key.
    fn vouching(&self, cause: &Marked, member: &Certificate) -> impl Iterator<Item = &Certificate> {
        let echoed = self.verdicts.of_name(member.name()).iter().filter(|it| cause.1.echoes(&it.1));
        let (causes, member) = (Vec::from_iter(echoed.chain([cause]).map(|it| it.0)), member.mark());
        self.vouchers.iter().filter_map(move |place| match &*self.log[*place] {
            Fact::Adopted(it) if causes.iter().any(|cause| it.vouches(*cause, member)) => Some(&*it.by),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::revocation::ASKS_FOR_VOUCHERS;
    use crate::{Identity, SecretKey};

    #[test]
    fn the_old_side_of_an_upgrade_does_not_shut_out_the_new_sides_replacement() {
        let key = |seed| SecretKey::from_seed([seed; 32]);
        let new = Identity::found("new", key(1), 0).unwrap();
        let old =
            Identity { certificate: new.issue("old", Role::Depot, key(2).public(), 0).unwrap(), key: key(2) };
        let [lost, replacement, heir] =
            [3, 4, 5].map(|seed| new.issue("van", Role::Van, key(seed).public(), 0).unwrap());
        let mut unaware = Roster::new(new.certificate.fleet());
        for member in [&new.certificate, &old.certificate, &lost] {
            unaware.learn(Fact::Admitted(member.clone())).unwrap();
        }
        let mut roster = unaware.clone();
        roster.learn(new.revoke(&lost, &roster, [0; 32]).unwrap()).unwrap();
        roster.learn(new.vouch(&replacement, &roster).unwrap()).unwrap();
        roster.learn(Fact::Admitted(replacement.clone())).unwrap();

        let before = roster.clone();
        roster
            .learn(Fact::Revoked(Revocation::sign(&old, &lost, [lost.mark(), ASKS_FOR_VOUCHERS].into())))
            .unwrap();
        assert!(roster.vet(&replacement).is_ok() && roster.heirs(&before).is_empty());
        assert!(roster.vet(&lost).is_err() && roster.vet(&heir).is_err());

        // An upgraded depot may mean the replacement.
        roster.learn(old.revoke(&lost, &unaware, [1; 32]).unwrap()).unwrap();
        assert!(roster.vet(&replacement).is_err());
    }
}
