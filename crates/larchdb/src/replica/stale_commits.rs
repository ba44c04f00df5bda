//! Commits that a disk image made of its old saves, before it could know that it was one.
//!
//! The original's next commit then has the same height, and saves that began at the same time. Once that arrives, the
//! image withdraws its own commit and joins the same values, as if it had known when it sealed them. A depot that
//! gets such a commit at second hand [does not wait](super::kept_sides) for that.

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Tree;

use super::copies::have_same_start;
use super::{HeadEdit, held};
use crate::Result;
use crate::history::{BranchHead, Change, CommitId, HeldCommit, Mark, Measured, Summary, Update, tables};
use crate::streams::batches;
use crate::tables::STALE_COMMITS;

/// Notes the commit on `home`, if any, that sealed the same saves as `stranger`, which another copy `made`.
pub fn note_sibling(
    session: &Session,
    batch: &mut Batch,
    home: &BranchHead,
    (stranger, made): &(CommitId, Summary),
) -> Result<()> {
    for item in tables::COMMITS.starting_with(session, &stranger.height.to_be_bytes()) {
        let (id, held) = item?;
        if id != *stranger
            && have_same_start(&held.commit.summary, made)
            && (home.mainline.ledger.has_merged(session, id)? || home.pending(session, &[])?.contains(&id))
        {
            STALE_COMMITS.set(batch, &id, &());
        }
    }
    Ok(())
}

impl HeadEdit<'_> {
    pub(super) fn stale_commits(&self) -> Result<Vec<CommitId>> {
        if self.is_home() { STALE_COMMITS.keys(&self.session) } else { Ok(Vec::new()) }
    }

    /// Turns the commit's ordinary writes into joins, where the branch, which has no saves, still shows them.
    /// A put-back is final, so there it joins the value that was taken back.
    pub(super) fn rejoin(&mut self, id: CommitId) -> Result<()> {
        STALE_COMMITS.remove(&mut self.batch, &id);
        let session = self.session.clone();
        if !tables::COMMITS.has(&session, &id)? || self.was_doubted_at_a_depot(&held(&session, id)?)? {
            return Ok(());
        }
        let (stale, shown) = (held(&session, id)?, self.head.sealed);
        self.uncover(&stale, |_, is_put_back| Ok(is_put_back))?;

        let stands = |(update, is_put_back): (Update, bool)| {
            let is_shown = shown.state(&session, &update.key)?.holds(&update.new.value().cloned());
            Ok((is_shown && !is_put_back).then_some(update))
        };
        let standing = || removals(&session, &stale).map(|it| it.and_then(stands)).flatten_ok();
        let marked = standing().map_ok(|update| (update.key, Mark::Withdraw(vec![id])));
        let withdrawals = marked.process_results(|marked| Mark::add(&session, Tree::EMPTY, marked))??;
        if withdrawals.is_empty() {
            return Ok(());
        }
        let message = format!("Saves of {} that may be from before a restore", id.short());
        // The joins come first, so that no mainline is ever without the values.
        self.commit_joins(&message, standing())?;
        self.head.working = self.version_with(withdrawals)?;
        self.commit_marked(&message, Vec::new(), withdrawals).map(drop)
    }

    /// Commits the new states of `updates` as joins, if there are any. The branch has no saves, and the keys ascend.
    pub(super) fn commit_joins(
        &mut self,
        message: &str,
        updates: impl Iterator<Item = Result<Update>>,
    ) -> Result<()> {
        let (session, mut change, mut joins) = (self.session.clone(), Change::default(), Tree::EMPTY);
        for batch in batches(updates, Update::weight) {
            let batch = batch?;
            change = change.with(&session, &batch)?;
            joins = Mark::add(&session, joins, batch.into_iter().map(|update| (update.key, Mark::Join)))?;
        }
        if joins.is_empty() {
            return Ok(());
        }
        let change = Measured { change, counts: change.counts(&session)?, bulk: false };
        self.commit_measured(message, Vec::new(), change, joins).map(drop)
    }
}

/// The commit's writes that take away what their branch showed. The flag marks those that withdraw it.
pub(super) fn removals(session: &Session, held: &HeldCommit) -> impl Iterator<Item = Result<(Update, bool)>> {
    let if_removal = |update: Update| {
        let mark = Mark::of(session, held.marks, &update.key)?.filter(Mark::depends_on_others);
        let withdraws = mark.as_ref().is_some_and(|mark| !mark.targets().is_empty());
        Ok((withdraws || mark.is_none() && !update.new.is_conflict()).then_some((update, withdraws)))
    };
    held.change.updates(session).map(move |update| update.and_then(if_removal)).flatten_ok()
}
