//! Taking a split or join back, and making it again.
//!
//! To take one back is only to withdraw its writes, so each key has what it would have had without them. Merging sets any
//! work that was built on it against that, as a conflict. Nothing here deletes or restores a record.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_history::superseded::{Lineage, Succession, is_same_land, lineage_key, parent_of};
use larch_history::{Change, CommitId, HeldCommit, Mark, State, Update, Version, Withdrawal};
use larch_store::Session;
use larch_tree::{Difference, KeyRange, Tree};

use crate::replica::HeadEdit;
use crate::{Error, Result};

/// What a revert does to lineage.
#[derive(Default)]
pub struct Withdrawn {
    changes: BTreeMap<String, Succession>,
    /// The branch before the revert.
    found: Version,
}

fn sides(state: &State) -> Result<Vec<Lineage>> {
    state.values().map(|side| Lineage::read_whole(side.as_ref())).collect()
}

fn moved_on(key: &str, how: &str) -> Error {
    Error::Invalid(format!("that commit changed the lot {key:?}, which {how}"))
}

/// The splits and joins that go if `marks` withdraw those lineages of the commits' `changes`, which ascend. It refuses
/// where a lineage has moved on, since land would be lost or doubled.
pub fn withdrawn_by(edit: &HeadEdit, changes: &[Change], marks: Tree) -> Result<Withdrawn> {
    let (session, working) = (&edit.session, edit.head.working);
    let (mut withdrawn, mut left) = (Withdrawn { found: working, ..Withdrawn::default() }, Vec::new());
    for entry in marks.range(session, KeyRange::ALL) {
        let (key, _) = entry?;
        let (mut last, mut rules) = (None, false);
        for change in changes {
            let (old, new) = (change.before.state(session, &key)?, change.after.state(session, &key)?);
            if old == new {
                continue;
            }
            let (found, written) = (sides(&old)?, sides(&new)?);
            let is_new = |it: &&Succession| !found.iter().flat_map(Lineage::ids).contains(&it.id);
            let made = written.iter().flat_map(|side| &side.changes).filter(is_new);
            withdrawn.changes.extend(made.map(|it| (it.id.clone(), it.clone())));
            let extends = |side: &Lineage| side.ids().count() > found[0].ids().count();
            rules |= old.is_conflict() || !written.iter().any(extends);
            last = Some((new, written));
        }
        left.extend(last.map(|last| (key, last, rules)));
    }
    let mut standing = BTreeSet::new();
    for (key, ..) in &left {
        standing.extend(sides(&working.state(session, key)?)?.iter().flat_map(Lineage::ids).cloned());
    }
    withdrawn.changes.retain(|id, _| standing.contains(id));
    for (key, (state, written), rules) in left {
        let (Some(lot), now) = (parent_of(&key), working.state(session, &key)?) else { continue };
        if now.reads_like(&state) {
            continue;
        }
        let now = sides(&now)?;
        let last_made =
            written.iter().filter_map(Lineage::last_id).filter(|id| withdrawn.changes.contains_key(*id));
        let last_made = last_made.collect_vec();
        let with_it = now.iter().filter(|side| side.ids().any(|id| last_made.contains(&id))).collect_vec();
        if with_it.iter().any(|side| side.last_id().is_some_and(|id| !last_made.contains(&id))) {
            return Err(moved_on(
                lot,
                "has been split, joined or renumbered since; revert the later change first",
            ));
        }
        let has_ruled = |side: &&Lineage| {
            let is_news = |it: &&Succession| !written.iter().any(|own| own.overruled.contains(it));
            side.overruled.iter().filter(is_news).any(|it| !side.reverted.contains(&it.id))
                || written.iter().all(|own| own.retold < side.retold)
        };
        if with_it.iter().any(has_ruled) {
            return Err(moved_on(lot, "has had a conflict resolved since; revert the resolution first"));
        }
        let is_as_left = |own: &Lineage| now.iter().any(|side| side.ids().eq(own.ids()));
        if rules && last_made.is_empty() || !written.iter().all(is_as_left) {
            return Err(moved_on(lot, "is no longer as it left it; revert the later work on that lot first"));
        }
    }
    Ok(withdrawn)
}

/// The `writes` of the ascending `targets` that a revert withdraws. Those of a change that has lost a conflict are gone
/// already, and withdrawing its deletions would bring its parents back over the winner's land.
pub fn fit_to_splits(edit: &HeadEdit, targets: &[HeldCommit], writes: Withdrawal) -> Result<Withdrawal> {
    let (session, mut spared) = (&edit.session, BTreeMap::<Bytes, Vec<CommitId>>::new());
    for (id, made) in changes_made(session, targets, writes.marks)? {
        let (mut lost, mut others) = (BTreeSet::new(), BTreeSet::new());
        for change in made.values() {
            let Some(parent) = change.parents().next().map(|it| lineage_key(it)) else { continue };
            let now = sides(&edit.head.working.state(session, &parent)?)?;
            let has_lost =
                |side: &Lineage| side.overruled.contains(change) && !side.reverted.contains(&change.id);
            if now.iter().all(has_lost) {
                lost.extend(change.keys());
                continue;
            }
            others.extend(change.keys());
            let stands = |key: &[u8]| {
                Ok(Mark::of(session, writes.standing, key)?.is_some_and(|it| it.targets().contains(&id)))
            };
            // Deleting a lineage may have put that write back, and left the others.
            let records: Vec<_> = change.keys().map(|key| stands(key.as_bytes())).collect::<Result<_>>()?;
            if !change.marks_children() && (stands(&parent)? || !records.contains(&false)) {
                require_as_left(edit, targets, change)?;
            }
        }
        for key in lost.iter().filter(|_| lost.is_disjoint(&others)) {
            for key in [Bytes::from(key.to_string()), lineage_key(key)] {
                spared.entry(key).or_default().push(id);
            }
        }
    }
    let rest = writes.sparing(session, &spared)?;
    // With nothing else to revert, the refusal says why.
    Ok(if rest.standing.is_empty() { writes } else { rest })
}

/// The changes that each of the `targets` made in the lineages that `marks` name, by their ids.
fn changes_made(
    session: &Session,
    targets: &[HeldCommit],
    marks: Tree,
) -> Result<BTreeMap<CommitId, BTreeMap<String, Succession>>> {
    let mut made = BTreeMap::<_, BTreeMap<_, _>>::new();
    for entry in marks.range(session, KeyRange::ALL).filter_ok(|(key, _)| parent_of(key).is_some()) {
        let (key, mark) = entry?;
        let mark = Mark::read(&mark);
        for held in targets.iter().filter(|it| mark.targets().contains(&it.id)) {
            let found = sides(&held.change.before.state(session, &key)?)?;
            let written =
                sides(&held.change.after.state(session, &key)?)?.into_iter().flat_map(|it| it.changes);
            let new = written.filter(|it| !found.iter().flat_map(Lineage::ids).contains(&it.id));
            made.entry(held.id).or_default().extend(new.map(|it| (it.id.clone(), it)));
        }
    }
    Ok(made)
}

/// The keys that got no lineage from those changes, each with the commit that filled it.
pub fn children_of_old_changes(
    session: &Session,
    targets: &[HeldCommit],
    marks: Tree,
) -> Result<Vec<(CommitId, Bytes)>> {
    let mut children = Vec::new();
    for (id, made) in changes_made(session, targets, marks)? {
        let unlisted = made.values().flat_map(|it| it.keys().filter(|key| !it.is_listed_at(key)));
        children.extend(unlisted.map(|key| (id, Bytes::from(key.clone()))));
    }
    Ok(children)
}

/// A change of Larch 0.4 gave its children no lineage, so merging cannot tell what was built on its keys.
fn require_as_left(edit: &HeadEdit, targets: &[HeldCommit], made: &Succession) -> Result<()> {
    for lot in made.keys() {
        let (now, mut left) = (edit.head.working.state(&edit.session, lot.as_bytes())?, None);
        for HeldCommit { change, .. } in targets {
            let [old, new] = [change.before, change.after].map(|it| it.state(&edit.session, lot.as_bytes()));
            let new = new?;
            left = if old? == new { left } else { Some(new) };
        }
        if left.is_some_and(|left| !left.values().all(|it| now.holds(it))) {
            return Err(moved_on(lot, "is no longer as it left it; revert the later work on that lot first"));
        }
    }
    Ok(())
}

/// Follows the withdrawal with a commit that keeps the changes on record, so that whoever settles a conflict with work on
/// their pieces can choose them again.
pub fn record_revert(edit: &mut HeadEdit, withdrawn: &Withdrawn) -> Result<()> {
    let (version, bounds) = (edit.head.working, edit.bounds());
    let mut states = BTreeMap::<Bytes, State>::new();
    for change in withdrawn.changes.values() {
        let keys = change.keys().map(|name| (name, lineage_key(name)));
        let keys = keys.filter(|(_, key)| key.len() <= crate::MAX_KEY).collect_vec();
        let (mut is_listed, mut gives_back) = (false, false);
        for (name, key) in &keys {
            bounds.require_key(key)?;
            is_listed |= sides(&version.state(&edit.session, key)?)?
                .iter()
                .flat_map(Lineage::ids)
                .contains(&change.id);
            let [found, left] = [withdrawn.found, version].map(|it| it.state(&edit.session, name.as_bytes()));
            let (found, made) = (found?, change.after(name));
            gives_back |= left?.values().any(|value| *value != made && !found.holds(value));
        }
        // If the withdrawal has brought nothing back, another crew has made the very same change.
        let is_upheld = is_listed && !gives_back;
        for (name, key) in keys.into_iter().filter(|_| !is_upheld) {
            let state = states.remove(&key).map_or_else(|| version.state(&edit.session, &key), Ok)?;
            let (all, author) = (sides(&state)?, edit.replica.name());
            let state = match &all[..] {
                [only] => State::Settled(only.clone().without(name, change).value()),
                _ => (all.into_iter().filter(|side| side.ids().contains(&change.id)))
                    .fold(state, |state, side| state.joined(&side.without(name, change).value(), author)),
            };
            states.insert(key, state);
        }
    }
    edit.head.working = version.apply(&edit.session, states.into_iter().map(Ok))?;
    edit.seal("Record a reverted split or join").map(drop)
}

/// Whether the save settles a conflict of lineage. Writing that conflict again would not bring back its sides' work.
pub fn resolves_a_lineage(session: &Session, save: Change) -> Result<bool> {
    let settled = save.before.conflicts.diff(session, save.after.conflicts, KeyRange::ALL);
    Ok(settled.process_results(|mut all| all.any(|it| it.new.is_none() && parent_of(&it.key).is_some()))?)
}

/// Whether the save has a change of Larch 0.4. Only a revert of that conflicts with work on its children.
pub fn has_an_old_change(session: &Session, save: Change) -> Result<bool> {
    let changed = save.before.contents.diff(session, save.after.contents, KeyRange::ALL);
    let is_old = |it: Difference| {
        let [old, new] = [&it.old, &it.new].map(|value| Lineage::read(value.as_ref()));
        new.changes.iter().any(|change| !change.marks_children() && !old.ids().contains(&change.id))
    };
    Ok(changed.filter_ok(|it| parent_of(&it.key).is_some()).process_results(|mut all| all.any(is_old))?)
}

impl HeadEdit<'_> {
    /// The `updates` that repeat the `picked` change, as a new change on what the branch has now. It refuses where a key may stand for
    /// another lot than the commit found there.
    pub(in crate::replica) fn land_for_pick<U: Iterator<Item = Result<Update>>>(
        &self,
        picked: Change,
        updates: U,
    ) -> impl Iterator<Item = Result<Update>> + use<U> {
        let (session, working) = (self.session.clone(), self.head.working);
        let refusal = |lot: &str| {
            moved_on(
                lot,
                "is no longer as it found it, and may be other land; make that change again by hand",
            )
        };
        updates.map(move |update| {
            let Update { key, old, new } = update?;
            if let Some(lot) = parent_of(&key) {
                let now = working.state(&session, &key)?;
                return match (&sides(&now)?[..], &sides(&old)?[..], &sides(&new)?[..]) {
                    _ if now.reads_like(&old) || now.reads_like(&new) => Ok(Update { key, old, new }),
                    ([has], [found], [made]) if has.ids().eq(found.ids()) => {
                        let new = State::Settled(has.clone().with_changes_of(lot, made.clone()).value());
                        Ok(Update { key, old: now, new })
                    }
                    _ => Err(refusal(lot)),
                };
            }
            if let Ok(lot) = str::from_utf8(&key)
                && let lineage = lineage_key(lot)
                && (working.contents.get_unloaded(&session, &lineage)?.is_some()
                    || picked.touches(&session, &[lineage])? == [true])
            {
                let now = working.state(&session, &key)?;
                // A write that only joins has its new value as its old one.
                let found = if old == new { picked.before.state(&session, &key)? } else { old.clone() };
                let is_its_land = |side: &Option<Bytes>| {
                    found.values().any(|it| is_same_land(it, side)) || side.is_some() && new.holds(side)
                };
                if !now.values().all(is_its_land) {
                    return Err(refusal(lot));
                }
            }
            Ok(Update { key, old, new })
        })
    }
}
