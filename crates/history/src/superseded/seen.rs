//! What a row of a working copy knew of its lot's lineage.

use bytes::Bytes;
use itertools::Itertools;

use super::family::Family;
use super::{Lineage, is_same_land, lineage_key};
use crate::{Result, State};

impl Lineage {
    /// Whether the version that `state` reads has that change of `key`, standing or not.
    pub fn has_on_record(key: &str, id: &str, state: impl Fn(&[u8]) -> Result<State>) -> Result<bool> {
        let sides = state(&lineage_key(key))?.values().map(|it| Lineage::read(it.as_ref())).collect_vec();
        Ok(sides.iter().flat_map(Lineage::ids).any(|it| it == id)
            || Family::of(key, state)?.changes.contains_key(id))
    }

    /// This lineage of `key`, up to the last change that freed it.
    pub fn when_last_free(self, key: &str) -> Lineage {
        let last = self.changes.iter().rfind(|it| it.after(key).is_none());
        let count = self.ids().position(|id| last.is_some_and(|it| it.id == *id)).map_or(0, |at| at + 1);
        self.cut_to(count)
    }

    /// The lineage of `key` as it was when a crew read the record `base`, with those [ids](Lineage::ids). Where the file has
    /// not noted them, a needless conflict is better than none.
    pub fn as_seen(
        key: &str,
        (base, seen): (&Bytes, Option<&[String]>),
        state: impl Fn(&[u8]) -> Result<State>,
    ) -> Result<Lineage> {
        let (stored, now, base) = (state(&lineage_key(key))?, state(key.as_bytes())?, Some(base.clone()));
        let lineage = Lineage::read_whole(stored.value())?;
        let family = Family::of(key, state)?;
        let outcome = |side: &Lineage| family.maker(&side.last_id().cloned()).map(|last| last.after(key));
        if now == State::Settled(base.clone()) {
            // A record under a key that was freed came after every change of that key, whatever the file has noted.
            let left = if stored.is_conflict() { base.clone() } else { None };
            if let Some(side) = family.sides(key).iter().find(|side| outcome(side).as_ref() == Some(&left)) {
                return Ok(side.clone());
            }
        }
        if let Some(last) = seen.and_then(<[_]>::last).filter(|id| !lineage.ids().contains(id))
            && family.changes.contains_key(last)
        {
            return Ok(family.lineage_to(key, &Some(last.clone())));
        }
        let changes = lineage.ids().map(|id| family.changes.get(id)).collect_vec();
        let made_base =
            changes.iter().rposition(|it| it.is_some_and(|it| it.after(key) == base)).map(|at| at + 1);
        let replaced_base =
            changes.iter().rposition(|it| it.is_some_and(|it| is_same_land(&it.before(key), &base)));
        let made_its_land =
            changes.iter().rposition(|it| it.is_some_and(|it| is_same_land(&it.after(key), &base)));
        let guess = match now.values().all(|side| is_same_land(side, &base)) {
            true => changes.len(),
            false => {
                replaced_base.max(made_its_land.map(|at| at + 1)).unwrap_or(changes.len().saturating_sub(1))
            }
        };
        let noted = seen
            .map(|seen| lineage.ids().take_while(|id| seen.contains(id)).count().max(made_base.unwrap_or(0)));
        Ok(lineage.cut_to(match noted {
            None => guess,
            // The file showed one side, which may be an edit that knew nothing of those changes.
            Some(noted) if now.is_conflict() => noted.min(guess),
            Some(noted) => noted,
        }))
    }
}
