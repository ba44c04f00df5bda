//! Which recovery key a roster trusts, and the ruling that it would make with it.

use std::collections::{BTreeMap, BTreeSet};

use super::Roster;
use crate::ruling::Decision;
use crate::verdicts::{Marked, Verdicts};
use crate::{Certificate, Fact, PublicKey, RecoveryKey, Refusal, Role, Ruling};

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
        let rulings = self.facts().filter_map(|fact| match fact {
            Fact::Ruled(ruling) if ruling.key == key => Some(ruling),
            _ => None,
        });
        // An earlier key's ruling stands until the new key makes one, or changing keys would reopen the dispute.
        let latest = rulings.max_by_key(|ruling| ruling.rank()).cloned();
        self.recovery_key = Some(key);
        latest.into_iter().for_each(|ruling| self.heed(ruling));
    }

    pub(super) fn heed(&mut self, ruling: Ruling) {
        if self.ruling().is_none_or(|old| old.key != ruling.key || old.rank() < ruling.rank()) {
            self.verdicts = Verdicts::under(Some(ruling.into()), &self.revocations);
            self.strand_all();
        }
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

    /// A ruling in favour of `depot` and the `reinstated`. Their revocations count, and those against them do
    /// not, nor do those that theirs make void. Every other revocation that counts here becomes final.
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
        let favoured: Vec<_> = reinstated.iter().flat_map(|key| self.certificates(key)).collect();
        let is_favoured = |key| key == depot.key() || reinstated.contains(&key);
        let is_spared = |it: &Marked| {
            let mut certificates = favoured.iter().filter(|other| self.verdicts.check_chain(other).is_err());
            is_favoured(it.1.who().key())
                || it.1.shuts_out(depot)
                || certificates.any(|other| it.1.shuts_out(other))
        };
        let mut theirs = Verdicts::default();
        for it in self.revocations.iter().filter(|it| is_favoured(it.1.by().key()) && !is_spared(it)) {
            if self.verdicts.is_upheld(it) || !self.verdicts.is_overruled(it) {
                theirs.enforce(it.clone());
            }
        }
        let (upheld, quashed): (Vec<_>, Vec<_>) = self.revocations.iter().partition(|it| {
            let stands =
                self.verdicts.is_upheld(it) || (self.verdicts.is_in_force(it) && !theirs.is_undermined(it));
            theirs.is_in_force(it) || (stands && !is_spared(it))
        });
        let mut after = Verdicts::default();
        upheld.iter().for_each(|it| after.enforce((*it).clone()));
        // A key that was replaced stays out, though it retired while a revocation that is now undone was in force.
        let (retirements, quashed): (Vec<_>, Vec<_>) = quashed.into_iter().partition(|it| {
            it.1.is_retirement()
                && !is_spared(it)
                && !self.verdicts.is_overruled(it)
                && !after.is_undermined(it)
        });
        retirements.iter().for_each(|it| after.enforce((*it).clone()));
        let upheld = [upheld, retirements].concat();

        let mut decision = self.verdicts.decision().cloned().unwrap_or_else(|| Decision {
            fleet: self.fleet,
            number: 0,
            revoked: BTreeSet::new(),
            kept: BTreeSet::new(),
            quashed: BTreeSet::new(),
        });
        // The time lets a depot that was restored from before the last ruling still make a later one.
        decision.number = decision.number.saturating_add(1).max(now);
        decision.revoked.retain(|key| !is_favoured(*key));
        let known = self.facts().filter_map(Fact::subject).chain([depot]);
        let sound = known.filter(|it| after.check_chain(it).is_ok() && decision.broken_link(it).is_none());
        let grants: Vec<_> = sound.flat_map(Certificate::chain).map(|(_, grant)| grant.mark()).collect();
        // An earlier ruling may have left this depot or a named member out only because it had not heard of them.
        let named =
            favoured.iter().chain([&depot]).filter(|it| after.check_chain(it).is_ok()).map(|it| it.mark());
        decision.kept.extend(grants.into_iter().chain(named).chain(upheld.iter().map(|it| it.0)));
        decision.quashed.extend(quashed.iter().map(|it| it.0));
        decision.kept = &decision.kept - &decision.quashed;
        decision.revoked.extend(upheld.iter().map(|it| it.1.who().key()));
        Ok(Fact::Ruled(decision.sign(recovery)))
    }
}
