//! The splits, joins and renumberings among a working copy's edits.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use larch_formats::feature::{Record, text_of};
use larch_formats::fit::Place;
use larch_geopackage::{Edit, Stashed};
use larch_history::superseded::{Entries, Folded, Lineage, Succession, is_same_land, lineage_key};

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

    /// Whether its parents have been through changes that the file had not seen, none of which is this one.
    fn has_a_rival(&self, version: &Snapshot) -> Result<bool> {
        let mut unseen = Vec::new();
        for Edit { key, lineage: seen, .. } in self.parents.iter().filter(|it| it.base.is_some()) {
            let Some(seen) = seen else { continue };
            let state = version.state(lineage_key(key))?;
            let changes = state.values().flat_map(|side| Lineage::read(side.as_ref()).changes);
            unseen.extend(changes.filter(|it| !seen.contains(&it.id)));
        }
        let keys = BTreeSet::from_iter(self.keys());
        Ok(!unseen.is_empty() && unseen.iter().all(|it| it.keys().ne(keys.iter().copied())))
    }

    /// What the change that replaces `from` with `into` may hold besides.
    fn folded(&self, from: &Entries, into: &Entries) -> Folded {
        let is_another_lot = |edit: &Edit| edit.takes_over_key || edit.is_redrawn;
        let is_named = |key: &String| self.children.iter().any(|child| child.parents.contains(key));
        let is_edited = |child: &&&Edit| {
            let own = Some(&child.key).filter(|_| !is_another_lot(child) || child.parents.is_empty());
            let mut parents = child.parents.iter().chain(own).filter_map(|key| from.0.get_key_value(key));
            into.0.get_key_value(&child.key).is_some_and(|new| parents.any(|old| differ_in_a_field(old, new)))
        };
        let deleted = self.parents.iter().filter(|it| is_another_lot(it) && !is_named(&it.key));
        Folded {
            edited: self.children.iter().filter(is_edited).map(|it| it.key.clone()).collect(),
            deleted: deleted.map(|it| it.key.clone()).filter(|key| from.0.contains_key(key)).collect(),
        }
    }
}

/// Whether two lots, each with its key, differ in a field other than one that is part of both keys.
fn differ_in_a_field(old: (&String, &Bytes), new: (&String, &Bytes)) -> bool {
    let [first, second] = [old, new].map(|(_, value)| Record::parse(value).unwrap_or_default());
    let is_in_key = |json: &str, key: &str| key.contains(&*text_of(json).unwrap_or(json.into()));
    first.fields.keys().chain(second.fields.keys()).any(|name| {
        let [was, is] = [&first, &second].map(|it| it.fields.get(name).map_or("null", |json| json));
        was != is && !(is_in_key(was, old.0) && is_in_key(is, new.0))
    })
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
    Ok(edit.takes_over_key || Place::changed(&base, &edited).iter().any(Place::is_outline))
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

/// The lineage that a child follows, under a key that its file showed as free. The crew had `seen` those changes of its parents.
fn lineage_of_a_free_key(
    key: &str,
    seen: &BTreeSet<&String>,
    version: &Snapshot,
) -> Result<(Option<Bytes>, Effect)> {
    let (stored, is_filled) = (version.state(lineage_key(key))?, version.contains(key)?);
    if let State::Settled(value) = &stored
        && (value.is_none() || !is_filled)
    {
        return Ok((value.clone(), Effect::Replaces));
    }
    let mut sides = Vec::new();
    for side in stored.values() {
        // The crew had not seen the work that has filled the key, or that disputes it.
        sides.push(Lineage::read_whole(side.as_ref())?.when_last_free(key));
    }
    let shared = |side: &Lineage| side.ids().filter(|id| seen.contains(id)).count();
    // If the key had a lot before any change, it is free only on a side that has moved that lot.
    let frees_the_first =
        |side: &Lineage| side.changes.first().is_some_and(|it| side.ids().next() == Some(&it.id));
    let fit = |side: &Lineage| (frees_the_first(side), shared(side), std::cmp::Reverse(side.ids().count()));
    let side = sides.into_iter().max_by_key(fit);
    Ok((side.and_then(|it| it.value()), Effect::Joins(None)))
}

impl Plan<'_> {
    /// Adds the lineage of a family whose edits are in the plan already.
    pub(super) fn record(&mut self, family: &Family) -> Result<()> {
        let Family { parents, children } = family;
        let version = self.report.saved.clone();
        if !family.keys().any(|key| self.writes.contains_key(key.as_bytes()))
            && !family.has_a_rival(&version)?
        {
            return Ok(());
        }
        let (mut from, mut into) = (Entries::default(), Entries::default());
        let mut lineages = BTreeMap::<String, (Lineage, Effect)>::new();
        for Edit { key, edited, .. } in children {
            let value = Stashed::read(self.writes.get(key.as_bytes()).map_or(edited, |(value, _)| value))?;
            into.0.extend(value.map(|value| (key.clone(), value)));
        }
        let mut deleted = BTreeSet::new();
        for Edit { key, base, lineage: seen, .. } in parents {
            let planned = self.writes.get(key.as_bytes());
            let Some(base) = &Stashed::read(base)? else { continue };
            let (parent, state) = (version.state(key)?, version.state(lineage_key(key))?);
            let replaces = matches!(planned, Some((_, Effect::Replaces)));
            let stored = Lineage::read_whole(state.value())?;
            let lineage = Lineage::as_seen(key, (base, seen.as_deref()), |key| version.state(key))?;
            let is_unchanged = lineage.ids().eq(stored.ids());
            let is_deleted = is_unchanged && planned.is_none() && parent.holds(&None);
            let is_current = is_unchanged && !is_deleted && parent.value().is_some();
            deleted.extend(is_deleted.then_some(key));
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
                None => {
                    let seen = BTreeSet::from_iter(lineages.values().flat_map(|(it, _)| it.ids()));
                    lineage_of_a_free_key(&key, &seen, &version)?
                }
            };
            lineages.insert(key, (Lineage::read_whole(lineage.as_ref())?, effect));
        }
        let folded = family.folded(&from, &into);
        let change = Succession::new(from, into, |key| Ok(lineages[key].0.clone()))?.with_folded(folded);
        for (key, (lineage, effect)) in lineages {
            let (used, lineage) = (lineage.last_id().cloned(), lineage.then(&key, &change));
            // Somebody meant this parent's land to go, so their deletion only seems to agree with the file's.
            let lineage = if deleted.contains(&key) { lineage.with_late_side(&None, used) } else { lineage };
            self.write(lineage_key(&key), lineage.value(), effect)?;
        }
        Ok(())
    }
}
