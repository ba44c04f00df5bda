//! Merges into the default branch that can still be undone, which a copy must doubt as it does saves.
//!
//! An undone merge leaves no trace of its commits, so a copy that sent them would overwrite what the crew went back to.
//! A copy joins their values instead. No peer gets them until it has said whether this replica is a disk image.

use itertools::Itertools;
use larch_store::{Batch, Session};

use super::undo::merges::Unsent;
use super::{HeadEdit, Replica, current, held};
use crate::Result;
use crate::history::{BranchHead, Change, CommitId, HeldCommit, Mark, Update, tables};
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
        for id in doubted.into_iter().filter(|id| !pending.contains(id)) {
            self.join_repeated_values(&held(&session, id)?, visible)?;
        }
        let saves = Change { before: merged.sealed, after: merged.working }.updates(&session);
        let states = saves.map(|update| update.map(|update| (update.key, update.new)));
        self.head.working = self.head.sealed.apply(&session, states)?;
        Ok(())
    }

    /// Joins the `dropped` commit's values that the branch shows without it too. Whoever wrote them there may yet change
    /// or revert them, and this crew's write must then stay.
    fn join_repeated_values(&mut self, dropped: &HeldCommit, visible: Change) -> Result<()> {
        // A full disk has no room for a second copy of them, and must still send the rest.
        if !self.may_copy_saves {
            return Ok(());
        }
        let session = self.session.clone();
        let if_repeated = |update: Update| {
            let (key, shown) = (&update.key, visible.after.state(&session, &update.key)?);
            let is_repeated = !update.new.is_conflict()
                && shown.holds(&update.new.value().cloned())
                && shown.reads_like(&visible.before.state(&session, key)?)
                && Mark::of(&session, dropped.marks, key)?.is_none_or(|mark| mark.targets().is_empty());
            Ok(is_repeated.then_some(update))
        };
        let repeated =
            dropped.change.updates(&session).map(|update| update.and_then(if_repeated)).flatten_ok();
        self.commit_joins("Values that a merge on a copy of the replica had repeated", repeated)
    }
}
