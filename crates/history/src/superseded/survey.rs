//! Finding land that splits and joins have left doubled or lost.

use std::collections::BTreeSet;

use bytes::Bytes;
use larch_geometry::Place;

use super::family::Family;
use super::{Uses, is_same_land};
use crate::{Error, Result, State};

/// What splits and joins have left wrong, as far as their lineage shows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Land {
    /// The records that cover the same land as others: a parent that is there again beside its pieces, or a piece of a
    /// change that was taken back.
    pub leftovers: BTreeSet<String>,
    /// The keys that should hold some land and are absent: children of a change that stands, and parents of one that
    /// was taken back. A record that was deleted on purpose is among them.
    pub holes: BTreeSet<String>,
}

impl Land {
    /// Judges the families of `keys`, in the version that `state` reads. It passes over any that is not wholly held.
    #[doc(hidden)]
    pub fn of(keys: Vec<String>, state: impl Fn(&[u8]) -> Result<State>, uses: &Uses) -> Result<Land> {
        let (mut land, mut met) = (Land::default(), BTreeSet::new());
        for key in keys {
            if met.contains(&key) {
                continue;
            }
            let family = match Family::of(&key, &state) {
                Err(Error::NotHeld(_)) => continue,
                Ok(family) if !family.is_whole() => {
                    met.extend(family.lineages.into_keys());
                    continue;
                }
                family => family?,
            };
            for key in family.lineages.keys().filter(|key| met.insert((*key).clone())) {
                match land.judge(&family, key, &state, uses) {
                    Err(Error::NotHeld(_)) => {}
                    judged => judged?,
                }
            }
        }
        Ok(land)
    }

    fn judge(
        &mut self,
        family: &Family,
        key: &str,
        state: impl Fn(&[u8]) -> Result<State>,
        uses: &Uses,
    ) -> Result<()> {
        let (Some(now), [lineage]) = (family.use_now(key), family.sides(key)) else { return Ok(()) };
        // Larch 0.2 resolved a lineage without taking the other changes back.
        let lost = (!lineage.changes.is_empty()).then(|| uses.once_disputed(key)).transpose()?;
        for change in lost.iter().flatten().filter(|it| !family.changes.contains_key(&it.id)) {
            for child in change.into.0.keys().filter(|child| family.at(child).next().is_none()) {
                let is_left = is_same_land(&state(child.as_bytes())?.value().cloned(), &change.after(child));
                self.leftovers.extend(is_left.then(|| child.clone()));
            }
        }
        let State::Settled(value) = state(key.as_bytes())? else { return Ok(()) };
        let (due, others): (Vec<_>, Vec<_>) =
            family.known_values(key).into_iter().partition(|it| it.0 == now);
        let Some(record) = &value else {
            self.holes
                .extend((!due.is_empty() && due.iter().all(|it| it.1.is_some())).then(|| key.to_owned()));
            return Ok(());
        };
        let [due, others] = [due, others].map(|all| Vec::from_iter(all.into_iter().filter_map(|it| it.1)));
        if !due.iter().any(|it| is_same_land(&value, &Some(it.clone())))
            && others.iter().any(|other| is_rather(record, other, &due))
        {
            self.leftovers.insert(key.to_owned());
        }
        Ok(())
    }
}

/// Whether `record` is the `other` land, and none that is `due`. An edit may have moved its corners.
fn is_rather(record: &Bytes, other: &Bytes, due: &[Bytes]) -> bool {
    let ground = |value: &Bytes| Place::of(value)?.ground();
    let Some((own, theirs)) = ground(record).zip(ground(other)) else { return record == other };
    (own.is_piece_of(&theirs) || theirs.is_piece_of(&own))
        && due.iter().filter_map(ground).all(|due| own.unlikeness(&theirs) < own.unlikeness(&due))
}
