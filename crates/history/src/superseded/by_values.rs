//! Which [`Use`] of its key a value is of, as far as a van is sure. It has its own commits, and the values that the changes
//! record. Any other value may be of a lot that somebody drew, or that had lost its number. An absence looks the same for
//! every lot, so it is never matched by value.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;

use super::family::Family;
use super::uses::sides_like;
use super::{Use, is_same_land};
use crate::State;
use crate::settle::is_a_disputed_deletion;

/// Each answer is empty where only a depot can tell.
pub struct ByValues<'a> {
    pub family: &'a Family,
    pub key: &'a str,
    pub state: &'a State,
    /// The state of the key's lineage.
    pub lineage: &'a State,
    /// The sides whose every commit the van holds.
    pub writes: BTreeMap<Option<Bytes>, Vec<Write>>,
}

/// How a commit gave the key a value.
pub enum Write {
    /// Along with a lineage that ends in this use.
    InAChange(Use),
    /// In the place of this record.
    Over(Bytes),
}

impl ByValues<'_> {
    pub fn uses_of(&self, value: &Option<Bytes>) -> BTreeSet<Use> {
        let of_side = |side: &Option<Bytes>| match self.family.late_use(self.key, side) {
            Some(late) => [late].into(),
            None if self.family.at(self.key).next().is_none() => [None].into(),
            None if let Some(uses) = self.by_its_writers(side) => uses,
            None if side.is_some() => self.of_a_record(side),
            None => self.of_an_absence(),
        };
        let each = sides_like(self.state, value).into_iter().map(of_side).collect_vec();
        if each.iter().any(BTreeSet::is_empty) {
            BTreeSet::new()
        } else {
            each.into_iter().flatten().collect()
        }
    }

    fn by_its_writers(&self, side: &Option<Bytes>) -> Option<BTreeSet<Use>> {
        let of_write = |write: &Write| match write {
            Write::InAChange(made) => Some([made.clone()].into()),
            Write::Over(record) => Some(self.matching(&Some(record.clone()))).filter(|it| !it.is_empty()),
        };
        let each: Vec<_> = self.writes.get(side)?.iter().map(of_write).collect::<Option<_>>()?;
        Some(each.into_iter().flatten().collect())
    }

    /// The uses in which the key is known to have had that value, or else that outline.
    fn matching(&self, value: &Option<Bytes>) -> BTreeSet<Use> {
        let known =
            self.family.known_values(self.key).into_iter().filter(|(_, known)| is_same_land(known, value));
        let now = self.family.use_now(self.key);
        let likeliest = known.max_set_by_key(|(found, known)| (now.as_ref() == Some(found), known == value));
        likeliest.into_iter().map(|(found, _)| found).collect()
    }

    fn now(&self) -> Use {
        self.family.undisputed(self.key).0
    }

    fn is_freed(&self) -> bool {
        self.family.at(self.key).any(|it| it.after(self.key).is_none())
    }

    /// There are several if a lot has left the key and come back.
    fn of_the_base(&self) -> BTreeSet<Use> {
        let base = self.state.base().flatten();
        let known = self.family.known_values(self.key).into_iter().filter(|_| base.is_some());
        known.filter(|(_, known)| is_same_land(known, &base)).map(|(found, _)| found).collect()
    }

    /// Whether the conflict may be between work on a change and its taking back. Merging names that on every side.
    fn may_be_over_a_withdrawal(&self) -> bool {
        let State::Conflict(sides) = self.state else { return false };
        self.family.at(self.key).any(|it| !self.family.stands(it))
            && sides[0].commits.iter().any(|commit| sides.iter().all(|side| side.commits.contains(commit)))
    }

    fn of_a_record(&self, record: &Option<Bytes>) -> BTreeSet<Use> {
        match self.matching(record) {
            uses if !uses.is_empty() || !self.state.is_conflict() || self.may_be_over_a_withdrawal() => uses,
            _ if self.state.values().all(|side| is_same_land(side, record)) => [self.now()].into(),
            // It may have been drawn under the freed key, and the absent side be a deletion.
            _ if self.state.holds(&None) && self.is_freed() => BTreeSet::new(),
            _ => self.of_an_edit(),
        }
    }

    /// For a side that no change wrote. Had it seen a change that ended the base's use, it would have replaced that one's side.
    fn of_an_edit(&self) -> BTreeSet<Use> {
        let Ok(found) = self.of_the_base().into_iter().exactly_one() else { return BTreeSet::new() };
        let enders = self.family.enders(self.key, &found).filter(|it| self.family.stands(it)).collect_vec();
        // Of rivals that left equal pieces, one side may have been replaced.
        let is_sure = enders.iter().all(|it| self.state.holds(&it.after(self.key)))
            && enders.iter().filter_map(|it| it.after(self.key)).all_unique()
            && (found == self.now() || !enders.is_empty());
        BTreeSet::from_iter(is_sure.then_some(found))
    }

    /// A deletion looks just like a change that frees the key, so only the rest of the conflict can tell them apart.
    fn of_an_absence(&self) -> BTreeSet<Use> {
        let (ByValues { family, key, .. }, of_base) = (self, self.of_the_base());
        let State::Conflict(sides) = self.state else { return BTreeSet::new() };
        let is_last = |made: &Use| !family.enders(key, made).any(|it| family.stands(it));
        let freeing = family.at(key).filter(|it| family.stands(it) && it.after(key).is_none());
        let freed = BTreeSet::from_iter(freeing.map(|it| Some(it.id.clone())).filter(is_last));
        let with_land =
            family.known_values(key).into_iter().filter_map(|(found, known)| known.map(|_| found));
        let now = BTreeSet::from([self.now()]);
        if with_land.collect::<BTreeSet<_>>() == now
            && freed.is_empty()
            && sides[1..].iter().all(|side| self.matching(&side.value) == now)
        {
            // The key has had one lot, and that stands.
            now
        } else if self.may_be_over_a_withdrawal() || of_base.is_empty() && self.state.base() != Some(None) {
            BTreeSet::new()
        } else if is_a_disputed_deletion(self.state) {
            let is_one_lot =
                of_base.len() == 1 && sides[1..].iter().all(|it| self.matching(&it.value) == of_base);
            if is_one_lot { &freed | &of_base } else { BTreeSet::new() }
        } else if freed.is_empty() {
            // Or it may be the fall of the base's maker, or the deletion of a piece that two crews have made alike.
            let has_stood = of_base.iter().all(|it| family.maker(it).is_none_or(|it| family.stands(it)));
            let is_only_deletions = sides[0].commits.len() <= sides[0].authors.len().max(1);
            if has_stood && is_only_deletions { self.of_an_edit() } else { BTreeSet::new() }
        } else if sides[1..].iter().any(|side| self.of_a_record(&side.value).is_empty()) {
            BTreeSet::new()
        } else {
            let of_changes = self.lineage.sides(None).into_iter().flat_map(|side| side.commits).collect_vec();
            let others = sides[0].commits.iter().filter(|commit| !of_changes.contains(commit));
            // A settled lineage names no commit, and any further one may be a deletion.
            if others.count() <= usize::from(!self.lineage.is_conflict()) { freed } else { BTreeSet::new() }
        }
    }
}
