//! Merges into the default branch that can still be undone, which a copy must doubt as it does saves.
//!
//! An undone merge leaves no trace of its commits, so a copy that sent them would overwrite what the crew went back to.
//! A copy joins their values instead. No peer gets them until it has said whether this replica is a disk image.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::{Batch, Session};

use super::undo::merges::Unsent;
use super::{HeadEdit, Replica, current, held};
use crate::Result;
use crate::history::{BranchHead, Change, CommitId, HeldCommit, Mark, Sight, State, Update, tables};
use crate::tables::{DOUBTED_MERGES, SAVE_TIMES, UNDID_A_MERGE};

impl Replica {
    /// Whether the crew has done anything on the default branch, whose head is `home`, that is not yet ready to be sent.
    pub(crate) fn has_loose_ends(&self, session: &Session, home: &BranchHead) -> Result<bool> {
        Ok(home.has_saves()
            || SAVE_TIMES.has(session, &self.default_branch().into())?
            || UNDID_A_MERGE.has(session, &())?
            || !DOUBTED_MERGES.keys(session)?.is_empty())
    }

    /// Stops the commits from being sent, until the branch [has dropped them](HeadEdit::join_doubted_merges).
    pub(super) fn doubt_merges(&self, session: &Session, batch: &mut Batch, home: &BranchHead) -> Result<()> {
        for id in Unsent::of(session, self.default_branch(), home)?.commits {
            tables::INBOX.remove(batch, &id);
            DOUBTED_MERGES.set(batch, &id, &());
        }
        Ok(())
    }
}

impl HeadEdit<'_> {
    /// [`seal_all`](HeadEdit::seal_all), before the default branch sends. An undone merge makes an empty commit too,
    /// since an image of the disk may hold the merge, and must be able to learn that the crew went on.
    pub fn seal_to_send(&mut self) -> Result<Option<CommitId>> {
        match self.seal_all()? {
            None if UNDID_A_MERGE.has(&self.session, &())? => {
                self.commit("A merge that was undone", Vec::new()).map(Some)
            }
            sealed => Ok(sealed),
        }
    }

    pub(super) fn doubted_merges(&self) -> Result<Vec<CommitId>> {
        if self.is_home() { DOUBTED_MERGES.keys(&self.session) } else { Ok(Vec::new()) }
    }

    /// Takes the doubted commits off the branch, and joins the values that they gave it. Saves stay saves.
    pub(super) fn join_doubted_merges(&mut self) -> Result<()> {
        let (session, doubted, merged) = (self.session.clone(), self.doubted_merges()?, self.head.clone());
        if doubted.is_empty() {
            return Ok(());
        }
        let (ledger, mut kept) = (current(&session)?.mainline.ledger, Vec::new());
        for id in self.pending()? {
            // One that has come back from a peer was sent by the original after all.
            let is_sound =
                !doubted.contains(&id) || tables::INBOX.has(&session, &id)? || ledger.lists(&session, id)?;
            kept.extend(is_sound.then_some(id));
        }
        let unmerged = BranchHead::at(merged.mainline).joined(&session, &[], merged.mainline, &kept)?;
        self.head = BranchHead { working: merged.sealed, moves: merged.moves, ..unmerged };
        let pending = self.pending()?;
        for &id in &doubted {
            DOUBTED_MERGES.remove(&mut self.batch, &id);
            // A commit that has been made on top of it cannot merge without it.
            if pending.contains(&id) && !ledger.has_merged(&session, id)? {
                tables::INBOX.set(&mut self.batch, &id, &());
            }
        }
        let visible = Change { before: self.head.sealed, after: merged.sealed };
        self.seal_as_joins("A merge that was found on a copy of the replica")?;
        let dropped = doubted.into_iter().filter(|id| !pending.contains(id));
        let dropped: Vec<_> = dropped.map(|id| held(&session, id)).try_collect()?;
        for (at, commit) in dropped.iter().enumerate() {
            let repeated = repeated_values(&session, commit, &dropped[at + 1..], visible);
            self.commit_joins("Values that a merge on a copy of the replica had repeated", repeated)?;
        }
        // The saves stay where they are, since the disk may have no room for a copy of them.
        let saves = Change { before: merged.sealed, after: merged.working };
        let unless_saved = |Update { key, new, .. }| {
            Ok((saves.touches(&session, std::slice::from_ref(&key))? == [false]).then_some((key, new)))
        };
        let joined = Change { before: merged.sealed, after: self.head.sealed }.updates(&session);
        let states = joined.map(|update| update.and_then(unless_saved)).flatten_ok();
        self.head.working = merged.working.apply(&session, states)?;
        Ok(())
    }
}

/// The values that carry the `dropped` commit's standing writes, and that the branch shows without it too. Whoever
/// wrote them there may yet change or revert them, and this crew's write must then stay.
fn repeated_values(
    session: &Session,
    dropped: &HeldCommit,
    later: &[HeldCommit],
    visible: Change,
) -> impl Iterator<Item = Result<Update>> {
    let sight = Sight::new(session, &[]);
    let if_repeated = move |Update { key, old, new }| {
        let (without, with) = (visible.before.state(session, &key)?, visible.after.state(session, &key)?);
        if !with.is_conflict() && !with.reads_like(&without) {
            return Ok(None);
        }
        let is_written = |value| new.holds(value) && !(new.is_conflict() && old.holds(value));
        let (all, name) = (with.sides(None), dropped.id.short());
        let mut sides =
            all.iter().filter(|it| is_written(&it.value) || it.commits.contains(&name)).collect_vec();
        // By field, an edit that nobody disputes is in every side, among other crews' fields.
        if sides.is_empty() {
            sides.extend(all.last());
        }
        sides.retain(|side| without.holds(&side.value));
        if sides.is_empty() || !stands(&sight, &key, dropped, later)? {
            return Ok(None);
        }
        let new = State::from_sides(sides.into_iter().cloned());
        Ok((!new.reads_like(&old)).then_some(Update { key, old, new }))
    };
    dropped.change.updates(session).map(move |update| update.and_then(&if_repeated)).flatten_ok()
}

/// Whether `commit` gives `key` a value, and none of the `later` ones has withdrawn or replaced that.
fn stands(sight: &Sight, key: &Bytes, commit: &HeldCommit, later: &[HeldCommit]) -> Result<bool> {
    let mark = |held: &HeldCommit| Mark::of(sight.session, held.marks, key);
    if mark(commit)?.is_some_and(|mark| !mark.targets().is_empty()) {
        return Ok(false);
    }
    let mut withdrawn = BTreeSet::new();
    for other in later.iter().rev() {
        if let Some(mark) = mark(other)?.filter(Mark::depends_on_others) {
            withdrawn.extend(mark.targets().iter().copied());
        } else if !withdrawn.contains(&other.id)
            && other.change.touches(sight.session, std::slice::from_ref(key))? == [true]
            && !other.change.after.state(sight.session, key)?.is_conflict()
            && sight.saw(other.id, commit.id)?
        {
            return Ok(false);
        }
    }
    Ok(!withdrawn.contains(&commit.id))
}
