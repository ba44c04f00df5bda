//! Saving splits and joins, resolving their conflicts, and finding what those leave over.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::past::Past;
use larch_history::superseded::{
    Entries, Lineage, Ruling, Succession, is_rather, lineage_key, parent_of, was_also_deleted,
};
use larch_history::{Change, Sight, State, Version, Writers, is_on_a_depot};
use larch_store::Session;
use larch_tree::{Difference, KeyRange, Tree};
use rayon::prelude::*;

use super::{Branch, HeadEdit, Snapshot};
use crate::{Error, Result};

const KEYS_PER_PART: u64 = 1 << 16;

impl Branch {
    /// Replaces the `old` keys with the `new` entries, as one save that records their lineage. A new key may be one of
    /// the old. A different split or join of any old key then conflicts with this one, on that key with
    /// [`LINEAGE_SUFFIX`](crate::LINEAGE_SUFFIX), and resolving that takes the other change back.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let main = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?.branch("main")?;
    /// main.put("7", "orchard")?;
    /// let split = main.supersede(["7"], [("7A", "orchard"), ("7B", "house")])?;
    /// assert_eq!((split.get("7")?, split.get("7B")?), (None, Some("house".into())));
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn supersede(
        &self,
        old: impl IntoIterator<Item = impl AsRef<[u8]>>,
        new: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<Snapshot> {
        let new = Vec::from_iter(
            new.into_iter()
                .map(|(key, value)| [key.as_ref(), value.as_ref()].map(Bytes::copy_from_slice).into()),
        );
        self.supersede_with(old, |_| Ok(new))
    }

    /// The same, with records that are made under the branch's lock, from the version that they will be saved on.
    pub(crate) fn supersede_with(
        &self,
        old: impl IntoIterator<Item = impl AsRef<[u8]>>,
        make: impl FnOnce(&Snapshot) -> Result<Vec<(Bytes, Bytes)>>,
    ) -> Result<Snapshot> {
        let old: BTreeSet<_> = old.into_iter().map(|key| as_text(key.as_ref())).try_collect()?;
        self.transaction(|save| {
            let start = save.start().clone();
            let mut new = BTreeMap::new();
            for (key, value) in make(&start)? {
                let key = as_text(&key)?;
                if new.insert(key.clone(), value.clone()).is_some_and(|other| other != value) {
                    return Err(Error::Invalid(format!(
                        "two new records have the key {key:?}; give one of them another"
                    )));
                }
            }
            if old.is_empty() || new.is_empty() {
                return Err(Error::Invalid(
                    "a split or join needs at least one old key and one new record".into(),
                ));
            }
            let settled = |key: Bytes| match start.state(&key)? {
                State::Settled(value) => Ok(value),
                State::Conflict(_) => Err(Error::InConflict { key }),
            };
            let lineage_of = |key: &str| Ok(Lineage::read(settled(lineage_key(key))?.as_ref()));
            let mut from = Entries::default();
            for key in &old {
                let absent = || Error::NotFound { kind: "key", name: key.clone() };
                from.0.insert(key.clone(), settled(key.clone().into())?.ok_or_else(absent)?);
                if let Some(parent) = start.dispute_that_shows(key)? {
                    return Err(Error::InConflict { key: lineage_key(&parent) });
                }
            }
            for key in new.keys().filter(|key| !old.contains(*key)) {
                if start.contains(key)? {
                    return Err(Error::Exists { kind: "key", name: key.clone() });
                }
            }
            let change = Succession::new(from, Entries(new), lineage_of)?;
            for (key, lineage) in start.continued_by(&change)? {
                save.put(key, lineage);
            }
            for key in &old {
                save.delete(key);
                save.put(lineage_key(key), lineage_of(key)?.then(&change).value().unwrap_or_default());
            }
            change.into.0.iter().for_each(|(key, value)| save.put(key, value));
            Ok(())
        })
    }
}

fn as_text(key: &[u8]) -> Result<String> {
    let text = str::from_utf8(key).ok().filter(|_| parent_of(key).is_none());
    text.map(Into::into).ok_or_else(|| {
        Error::Invalid(format!(
            "\"{}\" cannot be in a split or join: it is not text, or is a key of lineage",
            key.escape_ascii()
        ))
    })
}

/// A key of lineage is hard to type, so its parent stands for it, unless that is in conflict itself.
pub(super) fn range_to_resolve(version: &Snapshot, range: KeyRange) -> Result<KeyRange> {
    if let Bound::Included(key) = &range.start
        && range.start == range.end
        && let Ok(lineage) = str::from_utf8(key).map(lineage_key)
        && version.stored_conflicts(range.clone()).next().is_none()
    {
        return Ok(KeyRange::from(&lineage..=&lineage));
    }
    Ok(range)
}

/// How a save has settled conflicts.
#[derive(PartialEq)]
pub enum Settled {
    /// By one rule for many keys. What follows from a lineage overrules it.
    ByRule,
    /// With values of the caller's, which must stand.
    ByValue,
}

/// `after`, with all that follows from the lineages that it has resolved since `before`.
pub(super) fn with_rulings(edit: &HeadEdit, after: Version, how: Settled) -> Result<Version> {
    let (session, before) = (&edit.session, edit.head.working);
    if before.conflicts == after.conflicts {
        return Ok(after);
    }
    let is_given = |key: &[u8]| how == Settled::ByValue && parent_of(key).is_none();
    let bounds = edit.bounds();
    let mut ruling = Ruling::new(|key: &[u8]| {
        bounds.require_key(key)?;
        if is_given(key) { after } else { before }.state(session, key)
    });
    let (mut parents, mut knows_disputes) = (Vec::new(), false);
    for difference in before.conflicts.diff(session, after.conflicts, KeyRange::ALL) {
        let Difference { key, new: None, .. } = difference? else { continue };
        match (parent_of(&key), str::from_utf8(&key)) {
            (Some(parent), _) if !ruling.writes.contains_key(&key) => {
                let chosen = after.contents.get(session, &key)?;
                if !std::mem::replace(&mut knows_disputes, true) {
                    ruling.note_disputes(parents_among(session, before.conflicts)?)?;
                }
                ruling.resolve(parent, &Lineage::read(chosen.as_ref()))?;
                ruling
                    .writes
                    .extend(chosen.filter(Lineage::is_foreign).map(|value| (key.clone(), Some(value))));
            }
            (None, Ok(key)) if bounds.require_key(&lineage_key(key)).is_ok() => parents
                .extend(before.contents.get_unloaded(session, &lineage_key(key))?.map(|_| key.to_owned())),
            _ => {}
        }
    }
    parents.retain(|key| {
        !ruling.writes.contains_key(key.as_bytes()) && !ruling.doubts.contains_key(key.as_bytes())
    });
    for key in parents {
        let chosen = after.contents.get(session, key.as_bytes())?;
        ruling.keep_side(&key, &before.state(session, key.as_bytes())?, &chosen)?;
    }
    for key in deleted_on_purpose(edit, &ruling.writes)? {
        ruling.doubts.extend(ruling.writes.remove(&key).map(|value| (key, vec![value])));
    }
    for (key, value) in ruling.writes.iter().filter(|_| how == Settled::ByValue) {
        let given = after.state(session, key)?;
        let agrees = match parent_of(key) {
            Some(_) => Lineage::read(given.value()).changes == Lineage::read(value.as_ref()).changes,
            None => given.value() == value.as_ref(),
        };
        if !agrees && given != before.state(session, key)? {
            return Err(Error::Invalid(format!(
                "this save resolves a split or join, and gives \"{}\" another value than that does; make two saves of it",
                key.escape_ascii()
            )));
        }
    }
    carry_out(edit, ruling, [before, after], is_given)
}

/// `after`, with what the ruling has decided. A new value of a key that `is_given` by the caller gets no other side.
fn carry_out<F>(
    edit: &HeadEdit,
    ruling: Ruling<F>,
    [before, after]: [Version; 2],
    is_given: impl Fn(&[u8]) -> bool,
) -> Result<Version> {
    let (session, mut states) = (&edit.session, BTreeMap::new());
    for (key, side) in &ruling.joins {
        states.insert(key.clone(), before.state(session, key)?.joined(side, edit.replica.name()));
    }
    // A child's key may be too long to have a lineage.
    states.extend(
        ruling
            .writes
            .into_iter()
            .filter(|(key, _)| key.len() <= crate::MAX_KEY)
            .map(|(key, value)| (key, State::Settled(value))),
    );
    for (key, sides) in ruling.doubts {
        let earlier = before.state(session, &key)?;
        let state = states.remove(&key).map_or_else(|| after.state(session, &key), Ok)?;
        let is_callers_own = is_given(&key) && !earlier.holds(&state.value().cloned());
        states.insert(key, if is_callers_own { state } else { with_sides(edit, state, &sides) });
    }
    after.apply(session, states.into_iter().map(Ok))
}

fn with_sides(edit: &HeadEdit, state: State, sides: &[Option<Bytes>]) -> State {
    sides.iter().fold(state, |state, side| state.joined(side, edit.replica.name()))
}

/// The keys whose lineage is in `tree`.
fn parents_among(session: &Session, tree: Tree) -> Result<Vec<String>> {
    let entries = tree.range(session, KeyRange::ALL);
    Ok(entries.filter_map_ok(|(key, _)| parent_of(&key).map(String::from)).try_collect()?)
}

/// The parents that `writes` bring back, and that [were also deleted](was_also_deleted), as far as this replica can
/// see. Merging finds the rest.
fn deleted_on_purpose(edit: &HeadEdit, writes: &BTreeMap<Bytes, Option<Bytes>>) -> Result<Vec<Bytes>> {
    let (session, ledger, mut returning) = (&edit.session, edit.head.mainline.ledger, Vec::new());
    for (key, _) in writes.iter().filter(|(key, value)| value.is_some() && parent_of(key).is_none()) {
        returning
            .extend(edit.head.working.contents.get_unloaded(session, key)?.is_none().then(|| key.clone()));
    }
    if returning.is_empty() {
        return Ok(returning);
    }
    let sight = Sight::new(session, &edit.fresh).within(ledger);
    let mut writers = Writers::direct(&sight, edit.pending()?)?.of(&sight, &returning)?;
    if is_on_a_depot(session)? {
        let merged = Past::merged(&sight, ledger)?.writers(&sight, &returning)?;
        writers.iter_mut().zip(merged).for_each(|(all, merged)| all.extend(merged));
    }
    let judged = returning.into_iter().zip(writers);
    judged
        .map(|(key, writers)| Ok(was_also_deleted(&sight, &key, &writers)?.then_some(key)))
        .flatten_ok()
        .collect()
}

/// What a revert or an undo does to lineage.
pub(super) struct Withdrawn {
    changes: Vec<Succession>,
    /// Each key whose lineage loses a write, which may be that of a resolution.
    parents: Vec<String>,
    /// The children that are no longer as those changes' commits left them.
    edited: BTreeSet<String>,
}

/// The splits and joins that `marks` withdraw. It refuses those that later work rests on, since land would be lost
/// or doubled.
pub(super) fn withdrawn_by(edit: &HeadEdit, changes: &[Change], marks: Tree) -> Result<Withdrawn> {
    let session = &edit.session;
    let sides_now = |key: &[u8]| -> Result<Vec<Lineage>> {
        edit.head
            .working
            .state(session, key)?
            .values()
            .map(|side| Lineage::read_whole(side.as_ref()))
            .collect()
    };
    let (mut withdrawn, mut parents) = (BTreeMap::new(), Vec::new());
    for entry in marks.range(session, KeyRange::ALL) {
        let (key, _) = entry?;
        let Some(parent) = parent_of(&key) else { continue };
        let sides = sides_now(&key)?;
        parents.push(parent.to_owned());
        for change in changes {
            let [old, new] = [change.before, change.after].map(|it| it.state(session, &key));
            let old = old?.values().map(|side| Lineage::read(side.as_ref())).collect_vec();
            let new = Lineage::read(new?.value());
            let has_ruled = |now: &Lineage| {
                now.overruled.iter().any(|it| !new.overruled.contains(it) && !now.reverted.contains(&it.id))
            };
            // A commit that resolves or reverts does not make the changes that it leaves standing.
            let is_new = |it: &&Succession| {
                !old.iter().any(|side| side.changes.contains(it) || side.overruled.contains(it))
            };
            for made in new.changes.iter().filter(is_new) {
                if sides.iter().any(|now| has_ruled(now) && now.changes.contains(made)) {
                    return Err(Error::Invalid(format!(
                        "a conflict was resolved for that commit's split or join of {parent:?}; revert the resolution first"
                    )));
                }
                withdrawn.insert(made.id.clone(), made.clone());
            }
        }
    }
    let mut edited = BTreeSet::new();
    for made in withdrawn.values() {
        for child in made.into.0.keys() {
            let now = edit.head.working.contents.get(session, child.as_bytes())?;
            let left = changes.iter().map(|it| it.after.contents.get(session, child.as_bytes()));
            let is_as_left =
                now == made.after(child) || left.process_results(|mut all| all.contains(&now))?;
            edited.extend((now.is_some() && !is_as_left).then(|| child.clone()));
            let mut later = sides_now(&lineage_key(child))?.into_iter().flat_map(|side| side.changes);
            if later.any(|it| it.replaces_child_of(made, child) && !withdrawn.contains_key(&it.id)) {
                return Err(Error::Invalid(format!(
                    "that commit made {child:?}, which has been split or joined since; revert the later change first"
                )));
            }
        }
    }
    Ok(Withdrawn { changes: withdrawn.into_values().collect(), parents, edited })
}

/// A withdrawal conflicts with nothing. So an ordinary commit follows it, which writes the lineage of every parent and
/// child, and conflicts with whatever another replica has built on those changes meanwhile.
pub(super) fn record_revert(edit: &mut HeadEdit, withdrawn: &Withdrawn) -> Result<()> {
    let Withdrawn { changes: reverted, parents, edited } = withdrawn;
    let (version, bounds, mut states) = (edit.head.working, edit.bounds(), BTreeMap::new());
    let mut upheld = BTreeSet::new();
    for (name, changes) in reverted.iter().flat_map(|it| it.keys().map(move |key| (key, it))).into_group_map()
    {
        let key = lineage_key(name);
        if key.len() > crate::MAX_KEY {
            continue;
        }
        bounds.require_key(&key)?;
        let state = version.state(&edit.session, &key)?;
        upheld.extend(state.values().flat_map(|side| Lineage::read(side.as_ref()).changes).map(|it| it.id));
        let mut lineage = Lineage::read_whole(state.value())?;
        changes.iter().for_each(|change| lineage.revert(name, change));
        let value = lineage.value();
        let joined = state.is_conflict().then(|| state.joined(&value, edit.replica.name()));
        states.insert(key, joined.unwrap_or(State::Settled(value)));
    }
    let version = version.apply(&edit.session, states.into_iter().map(Ok))?;
    let mut ruling = Ruling::new(|key: &[u8]| {
        bounds.require_key(key)?;
        version.state(&edit.session, key)
    });
    if !parents.is_empty() {
        ruling.note_disputes(parents_among(&edit.session, version.conflicts)?)?;
    }
    // If a family reaches beyond this device, a depot's `verify` names what is left.
    let where_held = |judged| if matches!(judged, Err(Error::NotHeld(_))) { Ok(()) } else { judged };
    for change in reverted {
        where_held(ruling.follow_revert(change, upheld.contains(&change.id), edited))?;
    }
    parents.iter().try_for_each(|parent| where_held(ruling.audit(parent)))?;
    edit.head.working = carry_out(edit, ruling, [version; 2], |_| false)?;
    edit.seal("Record a reverted split or join").map(drop)
}

/// What splits and joins have left wrong, as far as their lineage shows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Land {
    /// The records that may cover the same land as others: superseded keys that are there again, and children of
    /// overruled changes that were spared because they had been worked on.
    pub leftovers: BTreeSet<String>,
    /// The keys that should hold some land and are absent: children of a change that stands, and parents of one that
    /// was taken back. A record that was deleted on purpose is among them.
    pub holes: BTreeSet<String>,
}

impl Snapshot {
    /// The parent whose open conflict is the only reason why `key` [shows](Ruling::dispute_that_shows).
    pub(crate) fn dispute_that_shows(&self, key: &str) -> Result<Option<String>> {
        let lineage = Lineage::read(self.get(lineage_key(key))?.as_ref());
        if lineage.changes.last().is_none_or(|last| last.after(key).is_some()) {
            return Ok(None);
        }
        let mut ruling = Ruling::new(|key: &[u8]| self.state(key));
        ruling.note_disputes(parents_among(self.nodes(), self.head.working.conflicts)?)?;
        ruling.dispute_that_shows(key)
    }

    /// The other lineages that `change` must write, with their values: those that it [continues](Lineage::continued).
    pub(crate) fn continued_by(&self, change: &Succession) -> Result<Vec<(Bytes, Bytes)>> {
        let (nodes, [sealed, working]) = (self.nodes(), [self.head.sealed, self.head.working]);
        let (mut uncommitted, mut continued) = (BTreeSet::new(), Vec::new());
        for parent in change.parents() {
            uncommitted
                .extend(sealed.contents.get_unloaded(nodes, parent.as_bytes())?.is_none().then_some(parent));
        }
        // No other crew has the records of a first commit.
        if uncommitted.is_empty() || sealed.is_empty() {
            return Ok(continued);
        }
        for difference in sealed.contents.diff(nodes, working.contents, KeyRange::ALL) {
            let key = difference?.key;
            if parent_of(&key).is_some_and(|parent| change.before(parent).is_none())
                && let State::Settled(value) = self.state(&key)?
            {
                let mut lineage = Lineage::read(value.as_ref());
                let is_child = |key: &&String| {
                    lineage
                        .changes
                        .iter()
                        .any(|it| it.after(key).is_some() && change.replaces_child_of(it, key))
                };
                let children = uncommitted.extract_if(.., is_child).cloned().collect_vec();
                if !children.is_empty() {
                    lineage.note_continued(children);
                    continued.extend(lineage.value().map(|value| (key, value)));
                }
            }
            if uncommitted.is_empty() {
                break;
            }
        }
        Ok(continued)
    }

    /// The leftovers of [`land`](Snapshot::land).
    pub fn leftovers(&self) -> Result<BTreeSet<String>> {
        Ok(self.land()?.leftovers)
    }

    /// Looks for land that is doubled or lost. It reads every key. A device judges only the splits and joins whose
    /// keys it holds.
    pub fn land(&self) -> Result<Land> {
        let parts: Vec<_> = self.split(KeyRange::ALL, KEYS_PER_PART)?.try_collect()?;
        let in_part = |part| {
            let mut parents = Vec::new();
            self.for_each(part, |key, _| parents.extend(parent_of(key).map(String::from)))?;
            Ok(parents)
        };
        let (mut made, mut orphans, mut suspects) = (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
        let (mut due, mut holes, mut fallen) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let mut reused = Vec::new();
        for parent in parts.into_par_iter().map(in_part).collect::<Result<Vec<_>>>()?.into_iter().flatten() {
            let state = self.state(lineage_key(&parent))?;
            for Lineage { changes, overruled, .. } in state.values().map(|side| Lineage::read(side.as_ref()))
            {
                made.extend(changes.iter().flat_map(Succession::new_keys));
                if !state.is_conflict() {
                    // Each key comes with the last change that its lineage has if nothing has replaced it.
                    let children = changes.iter().flat_map(Succession::outcomes);
                    due.extend(children.map(|outcome| (outcome, false)));
                    let given_back =
                        overruled.iter().map(|it| (parent.clone(), it.follows(&parent).cloned()));
                    due.extend(given_back.map(|outcome| (outcome, true)));
                    let (value, last) = (self.get(&parent)?, changes.last().map(|it| &it.id));
                    let is_its_child = |it: &Succession| {
                        let due = match it.follows(&parent) == last {
                            true => it.before(&parent),
                            false => changes.last().and_then(|winner| winner.after(&parent)),
                        };
                        due.is_some() && is_rather(&value, &it.after(&parent), &due)
                    };
                    suspects.extend(overruled.iter().any(is_its_child).then(|| parent.clone()));
                }
                fallen.extend(overruled.iter().map(|it| it.id.clone()));
                let own = overruled.iter().flat_map(Succession::new_keys).filter(|_| !state.is_conflict());
                orphans.extend(own.map(|child| (child, parent.clone())));
                if let Some(last) = changes.last().filter(|_| !state.is_conflict())
                    && self.contains(&parent)?
                {
                    reused.push((
                        (parent.clone(), Some(last.id.clone())),
                        last.into.0.keys().cloned().collect(),
                    ));
                }
            }
        }
        // Another change may have given the freed key to one of its children.
        for ((parent, _), children) in reused.into_iter().filter(|(it, _)| !made.contains(it)) {
            suspects.extend(
                self.with_heirs(children)?.is_some_and(|heirs| !heirs.contains(&parent)).then_some(parent),
            );
        }
        for (outcome, is_given_back) in due {
            let (key, last) = &outcome;
            let was_unmade = is_given_back && orphans.contains_key(&outcome) && !made.contains(&outcome);
            if !was_unmade && self.holds_family_of(key)? && !self.contains(key)? {
                let state = self.state(lineage_key(key))?;
                let is_last = Lineage::read(state.value()).last_id() == last.as_ref();
                holes.extend((is_last && !state.is_conflict()).then(|| key.clone()));
            }
        }
        for ((child, follows), parent) in orphans.into_iter().filter(|(child, _)| !made.contains(child)) {
            // A key that was used again has gone back to its earlier use, if the change that freed it has fallen.
            if follows.is_some_and(|id| fallen.contains(&id)) {
                continue;
            }
            // One that has been joined with a winner's child has been dealt with.
            if let Some((heirs, winners)) = self.with_heirs(vec![child])?.zip(self.with_heirs(vec![parent])?)
            {
                suspects.extend(&heirs - &winners);
            }
        }
        let holes = &holes - &suspects;
        let leftovers = suspects
            .into_iter()
            .filter_map(|key| self.contains(&key).map(|is_there| is_there.then_some(key)).transpose());
        Ok(Land { leftovers: leftovers.try_collect()?, holes })
    }

    fn holds_family_of(&self, key: &str) -> Result<bool> {
        let (Some(held), lineage) = (self.coverage(), lineage_key(key)) else { return Ok(true) };
        Ok(held.contains(key.as_bytes())
            && held.contains(&lineage)
            && !Lineage::read(self.get(&lineage)?.as_ref()).is_withheld())
    }

    /// `None` if some are not held.
    fn with_heirs(&self, mut waiting: Vec<String>) -> Result<Option<BTreeSet<String>>> {
        let mut found = BTreeSet::new();
        while let Some(key) = waiting.pop() {
            if !self.holds_family_of(&key)? {
                return Ok(None);
            }
            if found.insert(key.clone()) {
                let last = Lineage::read(self.get(lineage_key(&key))?.as_ref()).changes.pop();
                waiting.extend(last.into_iter().flat_map(|change| change.into.0.into_keys()));
            }
        }
        Ok(Some(found))
    }
}
