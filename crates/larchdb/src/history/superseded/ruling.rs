//! What else must change when a conflict between splits or joins is resolved, so that no land is lost or doubled.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;

use super::family::Family;
use super::{Lineage, Succession, lineage_key};
use crate::history::State;
use crate::{Error, Result};

/// The writes that follow from resolving some lineages. It reads keys through `state`, and then through its own writes.
pub struct Ruling<F> {
    state: F,
    pub writes: BTreeMap<Bytes, Option<Bytes>>,
    /// A side to add to each lineage that stays in conflict, since no commit can remove just some sides. It says which
    /// changes have fallen, and keeps the conflict open if another replica chooses one of them meanwhile.
    pub joins: BTreeMap<Bytes, Option<Bytes>>,
}

fn ids<'a>(changes: impl IntoIterator<Item = &'a Succession>) -> BTreeSet<String> {
    changes.into_iter().map(|change| change.id.clone()).collect()
}

impl<F: Fn(&[u8]) -> Result<State>> Ruling<F> {
    pub fn new(state: F) -> Self {
        Ruling { state, writes: BTreeMap::new(), joins: BTreeMap::new() }
    }

    /// Resolves the lineage of `parent` for `chosen`. The changes on its other sides are taken back.
    pub fn resolve(&mut self, parent: &str, chosen: &Lineage) -> Result<()> {
        let ((mut family, mut in_question), sides) = (self.family_of(parent)?, self.lineages(parent)?);
        let (had_fallen, disputed) =
            (family.fallen.clone(), ids(sides.iter().flat_map(|side| &side.changes)));
        if !ids(&chosen.changes).is_subset(&disputed) {
            return Err(Error::Invalid(format!(
                "the lineage of {parent:?} can be resolved only for one of its sides"
            )));
        }
        let mut try_side = |side: &Lineage| {
            family.take_back(&(&had_fallen | &disputed) - &ids(&side.changes));
            side.changes
                .iter()
                .all(|it| family.stands_alone(it) || !(&had_fallen | &family.fallen).contains(&it.id))
        };
        let has_sound_side = sides.iter().any(&mut try_side);
        if !try_side(chosen) {
            if has_sound_side {
                return Err(Error::Invalid(format!(
                    "that change of {parent:?} has lost a conflict over another record; choose another side"
                )));
            }
            family.take_back(&had_fallen | &(&disputed - &ids(&chosen.changes)));
        }

        in_question.extend(&had_fallen ^ &family.fallen);
        self.writes.insert(lineage_key(parent), None);
        for key in in_question.iter().flat_map(|id| family.changes[id].keys()).unique() {
            self.settle_record(&family, key, &had_fallen)?;
            self.settle_lineage(&family, key)?;
        }
        Ok(())
    }

    fn values(&self, key: impl AsRef<[u8]>) -> Result<Vec<Option<Bytes>>> {
        let key = key.as_ref();
        match self.writes.get(key) {
            Some(written) => Ok(vec![written.clone()]),
            None => Ok((self.state)(key)?.values().chain(self.joins.get(key)).cloned().collect()),
        }
    }

    fn lineages(&self, key: &str) -> Result<Vec<Lineage>> {
        Ok(self.values(lineage_key(key))?.iter().map(|side| Lineage::read(side.as_ref())).collect())
    }

    /// It comes with the ids of the changes that some conflict of lineage names.
    fn family_of(&self, parent: &str) -> Result<(Family, BTreeSet<String>)> {
        let (mut family, mut in_question) = (Family::default(), BTreeSet::new());
        let (mut waiting, mut met) = (vec![parent.to_owned()], BTreeSet::new());
        while let Some(key) = waiting.pop() {
            let sides = if met.insert(key.clone()) { self.lineages(&key)? } else { continue };
            let is_conflict = sides.len() > 1;
            for Lineage { changes, overruled, reverted, related } in sides {
                family.reverted.extend(reverted);
                waiting.extend(related);
                family.fallen.extend(ids(&overruled));
                for change in changes.into_iter().chain(overruled) {
                    waiting.extend(change.keys().cloned());
                    in_question.extend(is_conflict.then(|| change.id.clone()));
                    family.add(change);
                }
            }
        }
        Ok((family, in_question))
    }

    /// A value that no split, join or ruling has put there is somebody's edit, and stays.
    fn settle_record(&mut self, family: &Family, key: &str, had_fallen: &BTreeSet<String>) -> Result<()> {
        let sides = self.values(key)?;
        let Some(due) = family.value(key, &sides) else { return Ok(()) };
        let explains = |change: &Succession, side: &Option<Bytes>| {
            *side == change.after(key)
                || (*side == change.before(key) && (side.is_some() || had_fallen.contains(&change.id)))
        };
        let edits = sides.iter().filter(|side| !family.writers(key).any(|change| explains(change, side)));
        let is_claimed = family.writers(key).any(|change| !family.fallen.contains(&change.id));
        match edits.at_most_one() {
            Ok(None) => self.writes.insert(key.to_owned().into(), due),
            Ok(Some(edit)) if !(is_claimed && sides.contains(&due)) => {
                self.writes.insert(key.to_owned().into(), edit.clone())
            }
            _ => None,
        };
        Ok(())
    }

    fn settle_lineage(&mut self, family: &Family, parent: &str) -> Result<()> {
        let ((lineage, is_disputed), key) = (family.lineage(parent), lineage_key(parent));
        if !is_disputed {
            self.joins.remove(&key);
            self.writes.insert(key, lineage.value());
        } else if !ids(&lineage.overruled)
            .is_subset(&ids(self.lineages(parent)?.iter().flat_map(|it| &it.overruled)))
        {
            self.joins.insert(key, lineage.value());
        }
        Ok(())
    }
}
