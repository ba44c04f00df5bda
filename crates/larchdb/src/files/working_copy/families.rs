//! The splits and joins among a working copy's edits.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larch_geopackage::Edit;

use super::plan::Plan;
use crate::history::superseded::{Entries, Lineage, Succession, lineage_key};
use crate::replica::Effect;
use crate::{Error, Result};

/// The groups of edits that are linked by naming parents. `edits` are in order of key.
pub fn families(edits: &[Edit]) -> Result<Vec<Vec<&Edit>>> {
    let mut links = BTreeMap::<usize, Vec<usize>>::new();
    for (child, edit) in edits.iter().enumerate() {
        for name in &edit.parents {
            match edits.binary_search_by(|it| it.key.cmp(name)).ok().filter(|at| edits[*at].base.is_some()) {
                Some(parent) => {
                    links.entry(child).or_default().push(parent);
                    links.entry(parent).or_default().push(child);
                }
                // A script may have written back a cell that an earlier check-in has dealt with.
                None if edit.base.is_some() => {}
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

impl Plan {
    /// Adds the lineage of a family whose edits are in the plan already.
    pub(super) fn record(&mut self, family: &[&Edit]) -> Result<()> {
        if !family.iter().any(|edit| self.writes.contains_key(edit.key.as_bytes())) {
            return Ok(());
        }
        let version = self.report.saved.clone();
        let (mut from, mut into) = (Entries::default(), Entries::default());
        let (mut lineages, mut effects) = (BTreeMap::new(), Vec::new());
        for Edit { key, base, edited, .. } in family {
            let planned = self.writes.get(key.as_bytes());
            let value = planned.map_or(edited, |(write, _)| &write.value);
            into.0.extend(value.clone().map(|value| (key.clone(), value)));
            let Some(base) = base else { continue };
            let (current, state) = (version.get(key)?, version.state(lineage_key(key))?);
            let replaces = matches!(planned, Some((_, Effect::Replaces)));
            let mut lineage = Lineage::read(state.value());
            let unseen = first_unseen(&lineage, base, replaces).filter(|_| current.as_ref() != Some(base));
            lineage.changes.truncate(unseen.unwrap_or(usize::MAX));
            effects.push(match unseen {
                _ if state.is_conflict() => Effect::Joins(None),
                Some(_) => Effect::Joins(Some(lineage.value())),
                None => Effect::Replaces,
            });
            lineages.insert(&key[..], lineage);
            from.0.insert(
                key.clone(),
                current.filter(|_| replaces && unseen.is_none()).unwrap_or(base.clone()),
            );
        }
        let stored = |key: &str| Ok(Lineage::read(version.get(lineage_key(key))?.as_ref()));
        let change =
            Succession::new(from, into, |key| lineages.get(key).cloned().map_or_else(|| stored(key), Ok))?;
        for ((parent, lineage), effect) in lineages.into_iter().zip(effects) {
            self.write(lineage_key(parent), lineage.then(&change).value(), effect);
        }
        Ok(())
    }
}

/// Where the changes begin that the crew had not seen, for a parent that is no longer its `base`. If that is not plain,
/// and the crew's edit does not simply `replace` the parent, a needless conflict is better than none.
fn first_unseen(lineage: &Lineage, base: &Bytes, replaces: bool) -> Option<usize> {
    let has_base = |entries: &Entries| entries.0.values().any(|value| value == base);
    let (last, changes) = (lineage.changes.len().checked_sub(1)?, || lineage.changes.iter());
    let made_base = changes().rposition(|change| has_base(&change.into)).map(|at| at + 1);
    let first = changes().rposition(|change| has_base(&change.from)).or(made_base);
    first.or((!replaces).then_some(last)).filter(|first| *first <= last)
}
