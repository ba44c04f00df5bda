//! Commits that a disk image made of its old saves, before it could know that it was one.
//!
//! The original's next commit then has the same height, and saves that began at the same time. Once that arrives, the
//! image withdraws its own commit and joins the same values, as if it had known when it sealed them.

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Tree;

use super::{HeadEdit, held};
use crate::Result;
use crate::history::{BranchHead, Change, CommitId, Mark, Measured, Summary, Update, tables};
use crate::streams::batches;
use crate::tables::STALE_COMMITS;

/// Notes the commit on `home`, if any, that sealed the same saves as `stranger`, which another copy `made`.
pub fn note_sibling(
    session: &Session,
    batch: &mut Batch,
    home: &BranchHead,
    (stranger, made): &(CommitId, Summary),
) -> Result<()> {
    let start = |it: &Summary| (it.author.clone(), it.life, it.branch.clone(), it.first_saved());
    for item in tables::COMMITS.starting_with(session, &stranger.height.to_be_bytes()) {
        let (id, held) = item?;
        if id != *stranger
            && start(&held.commit.summary) == start(made)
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
    pub(super) fn rejoin(&mut self, id: CommitId) -> Result<()> {
        STALE_COMMITS.remove(&mut self.batch, &id);
        let session = self.session.clone();
        if !tables::COMMITS.has(&session, &id)? {
            return Ok(());
        }
        let stale = held(&session, id)?;
        let stands = |update: Update| {
            let is_ordinary = !update.new.is_conflict()
                && !Mark::of(&session, stale.marks, &update.key)?.is_some_and(|it| it.depends_on_others());
            let is_shown = is_ordinary
                && self.head.sealed.state(&session, &update.key)?.holds(&update.new.value().cloned());
            Ok(is_shown.then_some(update))
        };
        let standing = stale.change.updates(&session).map(|update| update.and_then(stands)).flatten_ok();
        let (mut change, mut withdrawals, mut joins) = (Change::default(), Tree::EMPTY, Tree::EMPTY);
        for batch in batches(standing, Update::weight) {
            let batch = batch?;
            let marked = |mark: Mark| batch.iter().map(move |update| (update.key.clone(), mark.clone()));
            withdrawals = Mark::add(&session, withdrawals, marked(Mark::Withdraw(vec![id])))?;
            joins = Mark::add(&session, joins, marked(Mark::Join))?;
            change = change.with(&session, &batch)?;
        }
        if joins.is_empty() {
            return Ok(());
        }
        // The joins come first, so that no mainline is ever without the values.
        let message = format!("Saves of {} that may be from before a restore", id.short());
        let change = Measured { change, counts: change.counts(&session)?, bulk: false };
        self.commit_measured(&message, Vec::new(), change, joins)?;
        self.head.working = self.version_with(withdrawals)?;
        self.commit_marked(&message, Vec::new(), withdrawals).map(drop)
    }
}
