//! Writes that join a conflict: they add a side, and replace nothing.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::superseded::{Use, parent_of};
use larch_history::{Change, CommitId, Side, State, Update, Version};
use larch_records::streams::batches;
use larch_tree::{Difference, Edit, KeyRange};

use super::restating::Restated;
use crate::Result;
use crate::replica::superseding::{Settled, with_late_sides, with_rulings};
use crate::replica::{Branch, HeadEdit, Policy, Snapshot};

/// What a write does to the values that its key has.
pub enum Effect {
    Replaces,
    /// It joins them, or seconds the side that it equals. One that opens a conflict may give the value that it was made from,
    /// which is then the base. Joining that very value to an absent key means that it should go.
    Joins(Option<Option<Bytes>>),
    /// The same, for one that was made on another lot than the key now stands for.
    JoinsLate(Option<Option<Bytes>>, Use),
    /// It joins them unless it is among them, and so do these others.
    JoinsWith(Vec<Option<Bytes>>),
    /// It was made from an older value, and writes only the fields in which it differs from `unedited`. That is the
    /// key's value, less any of these edits that other work has made too.
    EditsFields {
        unedited: Option<Bytes>,
    },
}

impl Effect {
    pub fn joins(&self) -> bool {
        matches!(self, Effect::Joins(_) | Effect::JoinsLate(..) | Effect::JoinsWith(_))
    }
}

/// What a pick does with an update whose new value the key has already.
#[derive(Clone, Copy, PartialEq)]
enum Agreeing {
    IsSkipped,
    /// Unless the update only joins.
    IsWritten,
}

impl Branch {
    /// Saves the change that `commit` made. Where a key is no longer as that commit found it, the commit's value
    /// joins the key's as one more side of a [conflict](Snapshot::conflicts). So it does where the key has been written
    /// since a commit of this branch. Of a commit that was partly rejected or reverted, it saves only that part.
    pub fn cherry_pick(&self, commit: &str) -> Result<Snapshot> {
        let commit = self.replica.show(commit)?;
        self.update_with_room(|edit| {
            edit.repeating_saves_of(commit.held()?, |edit| {
                let updates = edit.land_for_pick(commit.held()?.change, commit.updates_to_repeat(edit)?);
                edit.save_picked(updates, |_, _| false, Agreeing::IsWritten)
            })
        })
    }
}

impl HeadEdit<'_> {
    pub(in crate::replica) fn pick(&mut self, updates: impl Iterator<Item = Result<Update>>) -> Result<()> {
        self.pick_replacing(updates, |_, _| false)
    }

    /// A pick that also takes out the sides which an update did away with, where `was_shown` says that a side of the
    /// key is the very one that the update's old state had.
    pub(in crate::replica) fn pick_replacing(
        &mut self,
        updates: impl Iterator<Item = Result<Update>>,
        was_shown: impl Fn(&Side, &State) -> bool,
    ) -> Result<()> {
        self.save_picked(updates, was_shown, Agreeing::IsSkipped)
    }

    fn save_picked(
        &mut self,
        updates: impl Iterator<Item = Result<Update>>,
        was_shown: impl Fn(&Side, &State) -> bool,
        agreeing: Agreeing,
    ) -> Result<()> {
        let (ours, nodes) = (self.head.working, &self.session);
        let (mut restated, bounds) = (self.restated()?, self.bounds());
        let sameness = Policy::read(nodes)?.sameness();
        let mut pick = |(Update { key, old, new }, state): (Update, Result<State>)| {
            bounds.require_key(&key)?;
            let state = state?;
            if !old.is_conflict()
                && !new.is_conflict()
                && !state.is_conflict()
                && sameness.equates(&state, &old)
            {
                return restated.note(&key, &new.value().cloned()).map(|()| (key, new));
            }
            let is_added = |value: &&Option<Bytes>| !old.holds(&sameness.as_spelt_in(&old, value));
            let written = new.values().filter(|value| !new.is_conflict() || is_added(value));
            let written = written.map(|value| sameness.as_spelt_in(&state, value)).collect_vec();
            written.iter().try_for_each(|value| restated.note(&key, value))?;
            if agreeing == Agreeing::IsWritten && state == new && !old.is_conflict() && !new.is_conflict() {
                return restated.note_pick(Update { key: key.clone(), old, new }).map(|()| (key, state));
            }
            let mut replaced = state.sides(None);
            replaced
                .retain(|it| old.holds(&it.value) && !new.holds(&it.value) && !written.contains(&it.value));
            let replaced = replaced.iter().filter(|it| was_shown(it, &old)).map(|it| &it.value).collect_vec();
            let adds_a_side = !written.iter().all(|value| state.holds(value));
            let joined = written.iter().fold(state, |state, value| state.joined(value, self.replica.name()));
            // A write that only takes sides out of a conflict would mean nothing to a depot.
            let left = Some(joined.without(&replaced)).filter(|left| adds_a_side || !left.is_conflict());
            Ok((key, left.unwrap_or(joined)))
        };
        let mut picked = ours;
        for batch in batches(updates, Update::weight) {
            let batch = batch?;
            let states = ours.states(nodes, &batch.iter().map(|update| update.key.clone()).collect_vec())?;
            picked = picked.apply(nodes, batch.into_iter().zip(states).map(&mut pick))?;
        }
        self.save_with_joins(picked, restated)
    }

    /// Saves edits whose keys ascend strictly, as one move.
    pub fn write_or_join(&mut self, sorted: impl Iterator<Item = Result<(Edit, Effect)>>) -> Result<()> {
        let (before, nodes) = (self.head.working, &self.session);
        let is_open = |key: &Bytes| before.conflicts.get_unloaded(nodes, key).map(|entry| entry.is_some());
        let (mut restated, bounds) = (self.restated()?, self.bounds());
        let sameness = Policy::read(nodes)?.sameness();
        let mut late = Vec::new();
        let states = sorted.map(|edit| {
            let (Edit { key, value }, effect) = edit?;
            bounds.require_key(&key)?;
            if let Effect::JoinsWith(others) = effect {
                let mut state = before.state(nodes, &key)?;
                for value in others.iter().chain([&value]) {
                    let value = sameness.as_spelt_in(&state, value);
                    restated.note(&key, &value)?;
                    state = state.joined(&value, self.replica.name());
                }
                return Ok((key, state));
            }
            let used = if let Effect::JoinsLate(_, used) = &effect { Some(used.clone()) } else { None };
            if let Effect::Joins(made_from) | Effect::JoinsLate(made_from, _) = effect {
                let found = before.state(nodes, &key)?;
                let (value, base) = (sameness.as_spelt_in(&found, &value), made_from.or(found.base()));
                restated.note(&key, &value)?;
                if found.is_conflict() && found.holds(&value) {
                    restated.note_side(&key, &value)?;
                }
                let disputes_a_move = found == State::Settled(None) && base.as_ref() == Some(&value);
                let sides = [Some(value.clone()), disputes_a_move.then_some(None)].into_iter().flatten();
                late.extend(
                    used.iter()
                        .cartesian_product(sides.collect_vec())
                        .map(|(used, side)| (key.clone(), side, used.clone())),
                );
                let joined = found.joined(&value, self.replica.name()).with_base(base);
                return Ok((key, if disputes_a_move { joined.with_authors_exchanged() } else { joined }));
            }
            restated.note(&key, &value)?;
            if let Effect::EditsFields { unedited } = effect {
                restated.note_edit(&key, unedited, before.state(nodes, &key)?, &value)?;
            }
            if !self.resolves && !before.conflicts.is_empty() && is_open(&key)? {
                return Err(crate::Error::InConflict { key });
            }
            Ok((key, State::Settled(value)))
        });
        let after = with_rulings(self, before.apply(nodes, states)?, Settled::ByValue)?.version;
        let after = with_late_sides(self, after, late)?;
        self.save_with_joins(after, restated)
    }

    /// A join is a write of its own, so an earlier save to its key is sealed first. So is a join whose resolution would
    /// cancel it out, since neither would then be a write.
    pub(in crate::replica) fn save_with_joins(
        &mut self,
        mut after: Version,
        restated: Restated,
    ) -> Result<()> {
        let saves = Change { before: self.head.sealed, after: self.head.working };
        self.check_sides(saves.after, after, true)?;
        let mut follows_a_save = false;
        for difference in saves.after.conflicts.diff(&self.session, after.conflicts, KeyRange::ALL) {
            let Difference { key, new, .. } = difference?;
            // Or an earlier deletion of the lot would pass for part of the late change.
            if let Some(lot) = parent_of(&key).filter(|_| new.is_some() && !follows_a_save) {
                follows_a_save = saves.touches(&self.session, &[lot.to_owned().into()])? == [true];
            }
            let is_in = |it: Change| it.touches(&self.session, std::slice::from_ref(&key)).map(|it| it[0]);
            follows_a_save =
                follows_a_save || is_in(saves)? && (new.is_some() || !is_in(Change { after, ..saves })?);
        }
        if follows_a_save {
            after = self.seal_before(after)?;
        }
        self.save_restating(after, restated)
    }

    /// Folds the saves into a commit in which each one is a join. It is for saves that may be out of date.
    pub fn seal_as_joins(&mut self, message: &str) -> Result<Option<CommitId>> {
        if !self.head.has_saves() {
            return Ok(None);
        }
        self.at_stint_start(|edit| edit.commit_joins(message)).map(Some)
    }

    fn commit_joins(&mut self, message: &str) -> Result<CommitId> {
        let marks = self.draft().joins()?;
        if self.may_copy_saves {
            return self.commit_marked(message, Vec::new(), marks);
        }
        // Conflicts hold copies of their sides, so the branch shows them only once it follows mainline. A write
        // meanwhile replaces only the side that it saw.
        let whole = Change { before: self.head.sealed, after: self.head.working };
        let saves = whole.measure(&self.session, false, |_| Ok(()))?;
        self.commit_as_saved(message, Vec::new(), saves, marks)
    }
}
