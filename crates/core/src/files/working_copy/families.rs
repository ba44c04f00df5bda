//! The splits, joins and renumberings among a working copy's edits.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larch_formats::fit::Place;
use larch_geopackage::{Edit, Stashed};
use larch_history::superseded::{Entries, Lineage, Succession, is_same_land, lineage_key};

use super::plan::Plan;
use crate::replica::Effect;
use crate::{Error, Result, Snapshot, State};

/// Each parent's lineage holds the whole change, so a longer chain of renumberings is recorded link by link.
const LONGEST_WHOLE_CHAIN: usize = 8;

/// One change: it replaces the bases of `parents` with the rows of `children`.
pub struct Family<'a> {
    parents: Vec<&'a Edit>,
    children: Vec<&'a Edit>,
}

impl Family<'_> {
    pub fn keys(&self) -> impl Iterator<Item = &String> {
        self.parents.iter().chain(&self.children).map(|edit| &edit.key)
    }
}

/// The changes among `edits`, which are in order of key. One that frees a key comes before the one that takes it.
pub fn families<'a>(edits: &'a [Edit], version: &Snapshot) -> Result<Vec<Family<'a>>> {
    let mut links = BTreeMap::<usize, Vec<usize>>::new();
    for (child, edit) in edits.iter().enumerate() {
        for name in &edit.parents {
            let parent =
                edits.binary_search_by(|it| it.key.cmp(name)).ok().filter(|at| edits[*at].base.is_some());
            // A script may have written back a cell that an earlier check-in has dealt with.
            if edit.base.is_some()
                && !edit.takes_over_key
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
        let members = Vec::from_iter(family.into_iter().map(|at| &edits[at]));
        match links_of_a_chain(&members).filter(|links| links.len() > LONGEST_WHOLE_CHAIN) {
            Some(links) => families.extend(links),
            None if members.len() > 1 => {
                families.push(Family { parents: members.clone(), children: members })
            }
            None => {}
        }
    }
    Ok(families)
}

/// `None` unless one feature has got the key of none or of a deleted one, and each of the others the key that the one
/// before it left.
fn links_of_a_chain<'a>(members: &[&'a Edit]) -> Option<Vec<Family<'a>>> {
    let mut left = BTreeMap::from_iter(members.iter().map(|&edit| (&edit.key, edit)));
    let named = BTreeSet::from_iter(members.iter().flat_map(|edit| &edit.parents));
    let first =
        members.iter().find(|it| !named.contains(&it.key) && (it.base.is_none() || it.takes_over_key))?;
    let (mut child, mut links) = (left.remove(&first.key)?, Vec::new());
    while let [name] = &child.parents[..] {
        let parent = left.remove(name).filter(|it| it.takes_over_key || it.edited.is_none())?;
        let mut parents = if links.is_empty() { vec![child, parent] } else { vec![parent] };
        parents.sort_by_key(|it| &it.key);
        links.push(Family { parents, children: vec![child] });
        child = parent;
    }
    left.is_empty().then_some(links)
}

fn changes_land(edit: &Edit) -> Result<bool> {
    let [Some(base), Some(edited)] = edit.records()? else { return Ok(true) };
    Ok(Place::changed(&base, &edited).iter().any(Place::is_outline))
}

/// Whether the feature is as a split or join left it, of which `version` has no trace. Splitting it further would lose
/// that change's other pieces.
pub fn rests_on_an_unknown_change(edit: &Edit, version: &Snapshot) -> Result<bool> {
    let Some(seen) = edit.lineage.iter().flatten().next_back() else { return Ok(false) };
    let is_known = Lineage::has_on_record(&edit.key, seen, |key| version.state(key))?;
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
    pub(super) fn record(&mut self, Family { parents, children }: &Family) -> Result<()> {
        if !parents.iter().chain(children).any(|edit| self.writes.contains_key(edit.key.as_bytes())) {
            return Ok(());
        }
        let version = self.report.saved.clone();
        let (mut from, mut into) = (Entries::default(), Entries::default());
        let mut lineages = BTreeMap::<String, (Lineage, Effect)>::new();
        for Edit { key, edited, .. } in children {
            let value = Stashed::read(self.writes.get(key.as_bytes()).map_or(edited, |(value, _)| value))?;
            into.0.extend(value.map(|value| (key.clone(), value)));
        }
        for Edit { key, base, lineage: seen, .. } in parents {
            let planned = self.writes.get(key.as_bytes());
            let Some(base) = &Stashed::read(base)? else { continue };
            let (parent, state) = (version.state(key)?, version.state(lineage_key(key))?);
            let replaces = matches!(planned, Some((_, Effect::Replaces)));
            let stored = Lineage::read_whole(state.value())?;
            let lineage = Lineage::as_seen(key, (base, seen.as_deref()), |key| version.state(key))?;
            let is_current = lineage.ids().eq(stored.ids()) && parent.value().is_some();
            let effect = match is_current {
                _ if state.is_conflict() => Effect::Joins(None),
                false => Effect::Joins(Some(lineage.value())),
                true => Effect::Replaces,
            };
            lineages.insert(key.clone(), (lineage, effect));
            from.0.insert(
                key.clone(),
                parent.value().filter(|_| replaces && is_current).unwrap_or(base).clone(),
            );
        }
        for key in into.0.keys().filter(|key| !from.0.contains_key(*key)).cloned().collect::<Vec<_>>() {
            let (lineage, effect) = match self.writes.get(&lineage_key(&key)) {
                Some((planned, Effect::Joins(base))) => {
                    (Stashed::read(planned)?, Effect::Joins(base.clone()))
                }
                Some((planned, _)) => (Stashed::read(planned)?, Effect::Replaces),
                None => match version.state(lineage_key(&key))? {
                    // Other work has filled the key meanwhile.
                    State::Settled(value) if value.is_some() && version.contains(&key)? => (
                        Lineage::when_last_free(&key, |key| version.state(key))?.value(),
                        Effect::Joins(None),
                    ),
                    State::Settled(value) => (value, Effect::Replaces),
                    // The side that goes with what the crew saw of the parents.
                    disputed => {
                        let seen = BTreeSet::from_iter(lineages.values().flat_map(|(it, _)| it.ids()));
                        let shared = |side: &&Option<Bytes>| {
                            Lineage::read(side.as_ref()).ids().filter(|id| seen.contains(id)).count()
                        };
                        (disputed.values().max_by_key(shared).cloned().flatten(), Effect::Joins(None))
                    }
                },
            };
            lineages.insert(key, (Lineage::read_whole(lineage.as_ref())?, effect));
        }
        let change = Succession::new(from, into, |key| Ok(lineages[key].0.clone()))?;
        for (key, (lineage, effect)) in lineages {
            self.write(lineage_key(&key), lineage.then(&key, &change).value(), effect)?;
        }
        Ok(())
    }
}
