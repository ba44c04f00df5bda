//! Merging what has arrived into the default branch: mainline, and a restored van's own later commits.

use std::collections::BTreeSet;

use larch_core::replica::commits::Commits;
use larch_core::replica::copies::life;
use larch_core::replica::{HeadEdit, Locked, base_for, current, held};
use larch_history::{BranchHead, CommitId, Mainline, Rules, Stint, Summary};
use larch_store::{Batch, Session};
use larch_tree::Tree;

use super::Exchange;
use crate::{Error, Result, tables};

const REPORT: &str = "Report a mainline that no depot in reach has";

impl Exchange {
    /// Brings the branch up to date, under its lock. Without `may_seal`, mainline goes beneath any saves, or waits.
    /// It goes on without the commits that a depot has `left_out`.
    pub fn update_default_branch(
        &self,
        turn: &Locked,
        may_seal: bool,
        left_out: &BTreeSet<CommitId>,
    ) -> Result<()> {
        let replica = &self.replica;
        replica.notice_copy()?;
        let mut edit = HeadEdit::adopting_under(turn, replica, replica.default_branch())?;
        let mainline = current(&edit.session)?.mainline;
        let mut tips = Vec::new();
        if !replica.duties().merges {
            tips.extend(self.own_later_commits(&edit)?);
        }
        if !may_seal && replica.has_loose_ends(&edit.session, &edit.head)? {
            // A depot's own saves are sealed whenever mainline moves.
            if tips.is_empty() && !replica.duties().merges {
                edit.follow_beneath(mainline)?;
            }
            return edit.finish().map(drop);
        }
        edit.seal_to_send()?;
        edit.follow_without(left_out, mainline, &tips)?;
        if tips.iter().any(|tip| edit.head.tips.contains(tip)) {
            edit.stop_undo()?;
        }
        edit.withdraw_replaced()?;
        edit.keep_sides_against_old_images()?;
        edit.finish().map(drop)
    }

    /// Sees to it that a commit in the inbox was made on the current mainline. False if that must wait
    /// for the branch, whose saves are sealed only when it is safe.
    pub fn commit_on_mainline(&self, turn: &Locked) -> Result<bool> {
        let mut edit = HeadEdit::adopting_under(turn, &self.replica, self.replica.default_branch())?;
        let mainline = current(&edit.session)?.mainline;
        let mut is_written_off = false;
        for id in tables::INBOX.keys(&edit.session)? {
            let commit = held(&edit.session, id)?.commit;
            if commit.summary.author == self.replica.name() {
                if commit.mainline == mainline.id() {
                    return Ok(true);
                }
                is_written_off |= mainline.ledger.has_written_off(&edit.session, id)?;
            }
        }
        // Such a branch waits for a later mainline, and none can come until a depot has heard of this one.
        if is_written_off && edit.head.mainline != mainline {
            return self.report_beside_the_branch(&edit.session, mainline).map(|()| true);
        }
        if edit.head.mainline != mainline || edit.head.has_saves() || edit.has_followed_beneath() {
            return Ok(false);
        }
        tracing::debug!(mainline = ?mainline.id(), "a van tells depots of a mainline that they lack");
        edit.commit(REPORT, Vec::new())?;
        edit.finish().map(|_| true)
    }

    fn report_beside_the_branch(&self, session: &Session, mainline: Mainline) -> Result<()> {
        tracing::debug!(mainline = ?mainline.id(), "a van reports a mainline that its branch cannot follow");
        let (replica, mut head, mut batch) = (&self.replica, BranchHead::at(mainline), Batch::default());
        let summary = Summary {
            author: replica.name().into(),
            branch: replica.default_branch().into(),
            time: replica.now(),
            message: REPORT.into(),
            // A commit of this life that the branch lacks would prove the replica to be a copy.
            life: !life(session)?,
            ..Summary::default()
        };
        let nothing = (head.saves(session)?, Tree::EMPTY);
        let stint = Stint::new((replica.environment().random)(), replica.default_branch(), &head);
        let rules = Rules::default().with(&stint);
        let held = head.seal(session, &replica.identity(session)?, summary, Vec::new(), rules, nothing)?;
        Commits::store(&mut batch, &held);
        Commits::share(&mut batch, held.id);
        Ok(session.commit(batch)?)
    }

    /// This van's commits that its branch lacks and can take now.
    fn own_later_commits(&self, edit: &HeadEdit) -> Result<Vec<CommitId>> {
        let session = &edit.session;
        let (mainline, pending) = (current(session)?.mainline, edit.head.pending(session, &[])?);
        let mut later = Vec::new();
        for id in tables::INBOX.keys(session)?.into_iter().filter(|id| !pending.contains(id)) {
            if held(session, id)?.author() != self.replica.name()
                || base_for(session, &[mainline], &[id])?.is_none()
            {
                continue;
            }
            match (BranchHead { mainline, tips: vec![id], ..Default::default() }).pending(session, &[]) {
                Ok(_) => {
                    tracing::debug!(?id, "a later commit of this replica's own is taken back");
                    later.push(id);
                }
                Err(Error::MissingChange(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(later)
    }
}
