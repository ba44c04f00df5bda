//! Which recovery key a roster trusts, and the ruling that it would make with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Roster;
use crate::ruling::Settlement;
use crate::verdicts::{Marked, Verdicts};
use crate::{Certificate, Fact, PublicKey, RecoveryKey, Refusal, Revocation, Role, Ruling};

impl Roster {
    /// The key whose rulings count here.
    pub fn recovery_key(&self) -> Option<PublicKey> {
        self.recovery_key
    }

    /// The ruling that counts here.
    pub fn ruling(&self) -> Option<&Ruling> {
        self.verdicts.ruling.as_deref()
    }

    /// From now on heeds the rulings of `key`, and no other's.
    pub fn trust(&mut self, key: PublicKey) {
        let rulings = self.rulings.iter().filter(|ruling| ruling.key == key);
        // An earlier key's ruling stands until the new key makes one, or changing keys would reopen the dispute.
        let latest = rulings.max_by_key(|ruling| ruling.rank()).cloned();
        self.recovery_key = Some(key);
        latest.into_iter().for_each(|ruling| self.heed(ruling));
    }

    pub(super) fn heed(&mut self, ruling: Arc<Ruling>) {
        let old = self.verdicts.ruling.clone();
        let latest = match old.filter(|old| old.key == ruling.key && old.rank() >= ruling.rank()) {
            Some(old) if !old.is_unaware_of(&ruling) => return,
            old => old.unwrap_or(ruling),
        };
        let known = Vec::from_iter(self.known());
        self.verdicts = Verdicts::under(Some(latest), &self.rulings, &self.revocations, &known);
    }

    /// The depots that are known and shut out.
    pub fn revoked_depots(&self) -> BTreeSet<PublicKey> {
        self.every_depot().filter(|key| self.is_revoked(key)).collect()
    }

    /// The one key that every known depot has endorsed, apart from the `excused`.
    ///
    /// A depot that is revoked and not excused blocks this for good. Otherwise a thief with one depot would
    /// revoke the others, be the only voice left, and name a key of his own.
    pub fn agreed_recovery_key(&self, excused: &BTreeSet<PublicKey>) -> Option<PublicKey> {
        let voters: BTreeSet<_> = self.every_depot().filter(|key| !excused.contains(key)).collect();
        let mut votes = BTreeMap::<PublicKey, BTreeSet<PublicKey>>::new();
        for fact in self.facts() {
            if let Fact::Endorsed(it) = fact
                && voters.contains(&it.by.key())
                && self.standing(&it.by).is_ok()
            {
                votes.entry(it.key).or_default().insert(it.by.key());
            }
        }
        let mut agreed = votes.into_iter().filter(|(_, depots)| *depots == voters).map(|(key, _)| key);
        agreed.next().filter(|_| agreed.next().is_none())
    }

    fn every_depot(&self) -> impl Iterator<Item = PublicKey> {
        let is_depot = |key: &PublicKey| self.certificates(key).any(|it| it.role() == Role::Depot);
        self.about.keys().copied().filter(is_depot)
    }

    /// A ruling in favour of `depot` and the `reinstated`. Revocations of those keys are undone, and no key that is
    /// out can revoke them again. Every other revocation that counts here becomes final.
    pub fn rule(
        &self,
        recovery: &RecoveryKey,
        depot: &Certificate,
        reinstated: &BTreeSet<PublicKey>,
        now: u64,
    ) -> Result<Fact, Refusal> {
        if recovery.fleet != self.fleet || Some(recovery.public()) != self.recovery_key {
            return Err(Refusal::OtherRecoveryKey);
        }
        let mut decision = self.verdicts.decision().cloned().unwrap_or_else(|| Settlement::new(self.fleet));
        let earlier = self.verdicts.ruling.clone().filter(|it| it.key == recovery.public());
        // An earlier key may have been replaced because it was stolen, so only whom it kept out is carried on.
        if earlier.is_none() {
            (decision.number, decision.quashed) = (0, BTreeSet::new());
            self.revocations.iter().for_each(|it| _ = decision.kept.remove(&it.0));
        }
        let known = Vec::from_iter(self.known().chain([depot]));
        let before = Verdicts::under(earlier, &self.rulings, &self.revocations, &[]);
        // A thief may have granted a key other terms since, so its first certificate stands for it.
        let named = reinstated.iter().filter_map(|key| self.certificates(key).next());
        let favoured = Vec::from_iter(named.chain([depot]));
        let is_favoured = |key| favoured.iter().any(|it| it.key() == key);
        // A favoured depot's earlier keys stay out by their retirements, which then say whom they had admitted.
        let is_own_past = |it: &Revocation| {
            let is_earlier_key = |own: &&Certificate| {
                own.name() == it.who().name() && own.chain().any(|(by, _)| by == it.who().key())
            };
            !it.is_retirement() && favoured.iter().any(is_earlier_key) && self.is_retired(it.who().key())
        };
        decision.revoked.retain(|key| !is_favoured(*key));
        // A shield also holds off honest depots that its ruling had not heard of, or that are now let back in. Their
        // word counts again, for the shielded member may have been stolen since.
        let was_only_held_off = |it: &Marked| {
            !decision.quashed.contains(&it.0)
                && before.speakers(&it.1).iter().all(|by| !decision.revoked.contains(&by.key()))
        };
        let counts = |it: &&Marked| {
            (before.is_in_force(it) || was_only_held_off(it))
                && !is_favoured(it.1.who().key())
                && !is_own_past(&it.1)
        };
        let (upheld, quashed): (Vec<&Marked>, Vec<_>) = self.revocations.iter().partition(counts);

        decision.quashed.extend(quashed.iter().map(|it| it.0).chain(self.rulings.iter().map(|it| it.mark())));
        decision.kept = &decision.kept - &decision.quashed;
        let upheld = Vec::from_iter(upheld.into_iter().cloned());
        let grants = |so_far: &Settlement| {
            let verdicts = Verdicts::under(Some(so_far.clone().sign(recovery).into()), &[], &upheld, &known);
            // Like a grant, a decision outlives a signer that is ruled out only if the ruling keeps it.
            let orphans = self.every_decision().filter(|it| verdicts.standing(it.by()).is_err());
            let decisions = orphans.map(|it| (it.mark(), verdicts.upholds(it)));
            Vec::from_iter(verdicts.grants(&known).into_iter().chain(decisions))
        };
        // The earlier shield must not make sound what its member has granted since it was revoked.
        let is_shielded =
            |it: &&Marked| before.speakers(&it.1).iter().any(|by| decision.shields(it.1.who(), by));
        let held_off = Vec::from_iter(upheld.iter().filter(is_shielded).map(|it| it.0));
        decision.kept.extend(held_off);
        // What an earlier ruling kept may have fallen since, so only grants that are known to be sound stay.
        decision.kept =
            grants(&decision).into_iter().filter(|(_, is_sound)| *is_sound).map(|(mark, _)| mark).collect();

        // The time lets a depot that was restored from before the last ruling still make a later one.
        decision.number = decision.number.saturating_add(1).max(now);
        decision.kept.extend(upheld.iter().map(|it| it.0));
        decision.favour(&favoured);
        // The keys that it newly rules out are not listed yet, so here their revocations say which grants are sound.
        let sound = grants(&decision).into_iter().filter(|(_, is_sound)| *is_sound);
        decision.kept.extend(sound.map(|(mark, _)| mark));
        decision.revoked.extend(upheld.iter().map(|it| it.1.who().key()));
        // Its key is out without that. Earlier builds would refuse whomever a final retirement does not list, even `depot`.
        upheld.iter().filter(|it| it.1.is_retirement()).for_each(|it| _ = decision.kept.remove(&it.0));
        Ok(Fact::Ruled(decision.sign(recovery)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Identity, SecretKey};

    /// Earlier builds enforce a final revocation whatever the ruling keeps, and ignore any other by a key that is out.
    #[test]
    fn a_thiefs_retirement_of_the_ruling_depots_earlier_key_is_not_made_final() {
        let old = Identity::found("d", SecretKey::from_seed([1; 32]), 0).unwrap();
        let recovery = RecoveryKey::new(old.certificate.fleet(), [2; 32]);
        let [thiefs, (own, own_retirement)] = [3, 4].map(|seed| {
            let new = old.issue("d", Role::Depot, SecretKey::from_seed([seed; 32]).public(), 0).unwrap();
            let mut roster = Roster::new(old.certificate.fleet());
            roster.learn(Fact::Admitted(new.clone())).unwrap();
            (new, old.retire(&roster))
        });
        let mut roster = Roster::new(old.certificate.fleet());
        roster.trust(recovery.public());
        for fact in [Fact::Admitted(thiefs.0.clone()), thiefs.1, Fact::Admitted(own.clone()), own_retirement]
        {
            roster.learn(fact).unwrap();
        }
        for _ in 0..2 {
            roster.learn(roster.rule(&recovery, &own, &BTreeSet::new(), 0).unwrap()).unwrap();
            let decision = roster.verdicts.decision().unwrap();
            assert!(
                !roster.revocations.iter().any(|it| decision.kept.contains(&it.0) && it.1.shuts_out(&own))
            );
            assert!(decision.shuts_out(&old.certificate) && decision.shuts_out(&thiefs.0));
            assert!(roster.standing(&own).is_ok() && roster.standing(&thiefs.0).is_err());
        }
    }
}
