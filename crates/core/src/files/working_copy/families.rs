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
    pub(super) fn record(&mut self, Family { parents, children }: &Family) -> Result<()> {
        if !parents.iter().chain(children).any(|edit| self.writes.contains_key(edit.key.as_bytes())) {
            return Ok(());
        }
        let version = self.report.saved.clone();
        let (mut from, mut into) = (Entries::default(), Entries::default());
        let (mut lineages, mut effects) = (BTreeMap::new(), Vec::new());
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
            let mut seen = seen.clone();
            // A record under a key that was freed came after every change of that key, whatever the file has noted.
            if parent == State::Settled(Some(base.clone()))
                && !state.is_conflict()
                && stored.changes.last().is_some_and(|last| last.after(key).is_none())
            {
                seen.iter_mut().for_each(|seen| seen.extend(stored.changes.iter().map(|it| it.id.clone())));
            }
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
        let stored = |key: &str| match self.writes.get(&lineage_key(key)) {
            Some((planned, _)) => Ok(Lineage::read(Stashed::read(planned)?.as_ref())),
            None => Ok(Lineage::read(version.get(lineage_key(key))?.as_ref())),
        };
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
