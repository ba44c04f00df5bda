//! The splits and joins among a working copy's edits.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larch_formats::fit::Place;
use larch_geopackage::{Edit, Stashed};

use super::plan::Plan;
use crate::history::superseded::{Entries, Lineage, Succession, is_same_land, lineage_key};
use crate::replica::Effect;
use crate::{Error, Result, Snapshot, State};

/// The groups of edits that are linked by naming parents. `edits` are in order of key.
pub fn families<'a>(edits: &'a [Edit], version: &Snapshot) -> Result<Vec<Vec<&'a Edit>>> {
    let mut links = BTreeMap::<usize, Vec<usize>>::new();
    for (child, edit) in edits.iter().enumerate() {
        for name in &edit.parents {
            let parent =
                edits.binary_search_by(|it| it.key.cmp(name)).ok().filter(|at| edits[*at].base.is_some());
            // A script may have written back a cell that an earlier check-in has dealt with.
            if edit.base.is_some()
                && !parent.map_or(Ok(false), |at| changes_land(&edits[at]))?
                && is_recorded(name, &edit.key, version)?
            {
                continue;
            }
            match parent {
                Some(parent) => {
                    links.entry(child).or_default().push(parent);
                    links.entry(parent).or_default().push(child);
                }
                None => {
                    return Err(Error::Invalid(format!(
                        "{:?} names {name:?} as a parent, but this check-in neither deletes nor changes such a feature",
                        edit.key
                    )));
                }
            }
        }
    }
    let mut families = Vec::new();
    while let Some((first, mut waiting)) = links.pop_first() {
        let mut family = BTreeSet::from([first]);
        while let Some(member) = waiting.pop() {
            family.insert(member);
            waiting.extend(links.remove(&member).unwrap_or_default());
        }
        families.extend((family.len() > 1).then(|| family.into_iter().map(|at| &edits[at]).collect()));
    }
    Ok(families)
}

fn changes_land(edit: &Edit) -> Result<bool> {
    let [Some(base), Some(edited)] = edit.records()? else { return Ok(true) };
    Ok(Place::changed(&base, &edited).iter().any(Place::is_outline))
}

/// Whether the feature is as a split or join left it, of which `version` has no trace. Splitting it further would lose
/// that change's other pieces.
pub fn rests_on_an_unknown_change(edit: &Edit, version: &Snapshot) -> Result<bool> {
    let Some(seen) = edit.lineage.iter().flatten().next_back() else { return Ok(false) };
    let is_known = version.state(lineage_key(&edit.key))?.values().any(|side| {
        let lineage = Lineage::read(side.as_ref());
        lineage.changes.iter().chain(&lineage.overruled).any(|change| change.id == *seen)
    });
    Ok(!is_known && !is_same_land(&version.get(&edit.key)?, &Stashed::read(&edit.base)?))
}

fn is_recorded(parent: &str, child: &str, version: &Snapshot) -> Result<bool> {
    let key = lineage_key(parent);
    if version.coverage().is_some_and(|held| !held.contains(&key)) {
        return Ok(false);
    }
    Ok(version.state(key)?.values().any(|side| {
        let Lineage { changes, overruled, .. } = Lineage::read(side.as_ref());
        changes.iter().chain(&overruled).any(|change| change.after(child).is_some())
    }))
}

impl Plan<'_> {
    /// Adds the lineage of a family whose edits are in the plan already.
    pub(super) fn record(&mut self, family: &[&Edit]) -> Result<()> {
        if !family.iter().any(|edit| self.writes.contains_key(edit.key.as_bytes())) {
            return Ok(());
        }
        let version = self.report.saved.clone();
        let (mut from, mut into) = (Entries::default(), Entries::default());
        let (mut lineages, mut effects) = (BTreeMap::new(), Vec::new());
        for Edit { key, base, edited, lineage: seen, .. } in family {
            let planned = self.writes.get(key.as_bytes());
            let value = Stashed::read(planned.map_or(edited, |(value, _)| value))?;
            into.0.extend(value.map(|value| (key.clone(), value)));
            let Some(base) = &Stashed::read(base)? else { continue };
            let (parent, state) = (version.state(key)?, version.state(lineage_key(key))?);
            let replaces = matches!(planned, Some((_, Effect::Replaces)));
            let stored = Lineage::read_whole(state.value())?;
            let mut lineage = as_seen(stored.clone(), (key, &Some(base.clone())), seen.as_deref(), &parent);
            if lineage == stored && version.dispute_that_shows(key)?.is_some() {
                lineage.changes.pop();
            }
            let is_current = lineage == stored && parent.value().is_some();
            effects.push(match is_current {
                _ if state.is_conflict() => Effect::Joins(None),
                false => Effect::Joins(Some(lineage.value())),
                true => Effect::Replaces,
            });
            lineages.insert(&key[..], lineage);
            from.0.insert(
                key.clone(),
                parent.value().filter(|_| replaces && is_current).unwrap_or(base).clone(),
            );
        }
        let stored = |key: &str| Ok(Lineage::read(version.get(lineage_key(key))?.as_ref()));
        let change =
            Succession::new(from, into, |key| lineages.get(key).cloned().map_or_else(|| stored(key), Ok))?;
        for (key, lineage) in version.continued_by(&change)? {
            if !self.writes.contains_key(&key) {
                self.write(key, Some(lineage), Effect::Replaces)?;
            }
        }
        for ((parent, lineage), effect) in lineages.into_iter().zip(effects) {
            self.write(lineage_key(parent), lineage.then(&change).value(), effect)?;
        }
        Ok(())
    }
}

/// A parent's lineage as it was when the crew read its `base`. Where the file has not noted what was `seen`, a needless
/// conflict is better than none.
fn as_seen(
    mut lineage: Lineage,
    (key, base): (&str, &Option<Bytes>),
    seen: Option<&[String]>,
    now: &State,
) -> Lineage {
    let (changes, last) = (&lineage.changes, lineage.changes.len().saturating_sub(1));
    let made_base = changes.iter().rposition(|it| it.after(key) == *base).map(|at| at + 1);
    let replaced_base = changes.iter().rposition(|it| is_same_land(&it.before(key), base));
    let is_intact = now.values().all(|side| is_same_land(side, base));
    let guess = if is_intact { changes.len() } else { replaced_base.max(made_base).unwrap_or(last) };
    let is_seen = |change: &&Succession| seen.is_some_and(|seen| seen.contains(&change.id));
    let noted = changes.iter().take_while(is_seen).count().max(made_base.unwrap_or(0));
    lineage.changes.truncate(match seen {
        None => guess,
        // The file showed one side, which may be an edit that knew nothing of those changes.
        Some(_) if now.is_conflict() => noted.min(guess),
        Some(_) => noted,
    });
    let withdrawn = seen.into_iter().flatten().filter_map(|id| {
        let at = lineage.overruled.iter().position(|change| change.id == *id)?;
        Some(lineage.overruled.remove(at))
    });
    lineage.changes.extend(withdrawn);
    lineage
}
