//! Advancing mainline. The owners of commits, custody and rescue are each told from here.

use std::cell::Cell;

use larch_history::{
    BranchHead, CommitId, HeldCommit, Inbox, Indexed, MOST_PARENTS, Mainline, Retained, integrate,
};
use larch_store::{Batch, OnProgress, Progress, Session, Stage};
use larch_tree::Tree;
use larch_trust::Refusal;

use super::commits::{CommitState, Commits, Gate};
use super::rescue::stand_ins::carry_reverts_over;
use super::succession::{Stride, Succession};
use super::unmergeable::Advance;
use super::{HeadEdit, LARGEST_STEP, Lock, Replica, Snapshot, current, first_step, inbox, mainline};
use crate::tables::{OLD_IMAGES, REPLACED};
use crate::{Error, Result, tables};

crate::tables::own_tables!();

/// Every later commit is higher than one that was written off, so a false height could use them all up.
pub(super) const LONGEST_LOST_CHAIN: u32 = 1 << 20;

/// What [`Replica::integrate`] did.
#[derive(Clone, Debug)]
pub struct Integrated {
    /// How many commits it merged.
    pub commits: usize,
    /// `main` afterwards.
    pub main: Snapshot,
}

impl Replica {
    /// Merges into mainline every commit that this depot has and can merge, its own saves included. If one fails
    /// for lack of room or for damage, the others merge before that error is given.
    pub fn integrate(&self) -> Result<Integrated> {
        self.integrate_observed(None)
    }

    /// [`integrate`](Replica::integrate), telling before each step how far it has come.
    pub fn integrate_observed(&self, on_progress: OnProgress) -> Result<Integrated> {
        let (integrated, failure) = self.integrate_the_rest(on_progress)?;
        failure.map_or(Ok(integrated), Err)
    }

    /// The same, but it only gives the reason if some commit had to be set aside.
    #[doc(hidden)]
    pub fn integrate_the_rest(&self, on_progress: OnProgress) -> Result<(Integrated, Option<Error>)> {
        self.require_depot()?;
        self.recall_decisions()?;
        self.retry_unmergeable(|_| true)?;
        self.seal_default_branch()?;
        super::coverage::make_up_for_footings(self)?;
        let (mut commits, mut failure) = (0, None);
        loop {
            let (merged, set_aside) = self.merge_inbox(on_progress)?;
            (commits, failure) = (commits + merged, failure.or(set_aside));
            let unanswered = |session| Ok::<_, Error>((REPLACED.keys(&session)?, OLD_IMAGES.keys(&session)?));
            let (before, main) = (unanswered(self.session()?)?, self.follow_mainline());
            let main = match main {
                // A commit of this depot's own has been put off. The branch stays where it is until that merges.
                Err(Error::HistoryToCome(_)) => self.snapshot(self.default_branch())?,
                followed => followed?,
            };
            // Each that has gone may have left a commit to merge.
            if unanswered(self.session()?)? == before {
                return Ok((Integrated { commits, main }, failure));
            }
        }
    }

    /// The same where a van waits. As on a link, it is answered without a branch that a user holds.
    #[doc(hidden)]
    pub fn integrate_for_a_van(&self) -> Result<()> {
        if super::Lock::Branch(self.default_branch()).take_from_the_dying(self.store())?.is_some() {
            return self.integrate_the_rest(None).map(drop);
        }
        super::coverage::make_up_for_footings(self)?;
        self.merge_inbox(None).map(drop)
    }

    /// Says how many commits merged, and why one was set aside. A server may go on bringing more for ever, so this ends
    /// with those that were here at first, and one more step for any that merging them has put back.
    fn merge_inbox(&self, on_progress: OnProgress) -> Result<(usize, Option<Error>)> {
        let (mut commits, mut done, mut failure) = (0, 0u64, None);
        let (mut first, is_last) = (None, Cell::new(false));
        let mut choose = |session: &Session, mainline: Mainline| {
            let here = tables::INBOX.keys(session)?;
            let first = first.get_or_insert_with(|| here.clone());
            let ready = Inbox::sort(session, mainline.ledger, here)?.ready;
            is_last.set(ready.iter().all(|held| first.binary_search(&held.id).is_err()));
            let total = done.saturating_add(HeldCommit::edits_in(&ready));
            let step = first_step(ready, LARGEST_STEP);
            if let Some(tell) = on_progress {
                tell(Progress { stage: Stage::Merging, done, total });
                done = done.saturating_add(HeldCommit::edits_in(&step));
            }
            Ok(step)
        };
        loop {
            match self.advance_or_set_aside(Stride::Step, &mut choose, integrate)? {
                Advance::Merged(0) => break,
                Advance::Merged(more) => commits += more,
                Advance::SetAside(error) => failure = failure.or(Some(error)),
            }
            super::indexing::index_unless_served(self);
            if is_last.get() {
                break;
            }
        }
        Ok((commits, failure))
    }

    /// On a depot, lets [held](crate::Review::held) commits merge. Their authors' later commits are judged afresh.
    /// One that has merged meanwhile is no error.
    ///
    /// It lifts the bar on barred commits too, which are then reviewed like any other. To let only their descendants through,
    /// [write them off](Replica::write_off) instead.
    pub fn accept(&self, commits: &[CommitId]) -> Result<Integrated> {
        self.require_depot()?;
        self.recall_decisions()?;
        Gate::accept(self, commits)?;
        let (integrated, failure) = self.integrate_the_rest(None)?;
        let failed = crate::tables::UNMERGEABLE.keys(&self.session()?)?;
        failure.filter(|_| failed.iter().any(|id| commits.contains(id))).map_or(Ok(integrated), Err)
    }

    /// Stops mainline from waiting for commits that are lost for good, so that the commits made
    /// after them can merge. One that turns up after all still merges, behind any later write.
    pub fn write_off(&self, lost: &[CommitId]) -> Result<Integrated> {
        self.require_depot()?;
        let mut edit = HeadEdit::begin(self, self.default_branch())?;
        let lost = still_to_write_off(self, &edit.session, lost)?;
        if lost.is_empty() {
            drop(edit);
            return Ok(self.integrate_the_rest(None)?.0);
        }
        lost.iter().for_each(|id| Commits::forget_acceptance(&mut edit.batch, *id));
        edit.seal_to_send()?;
        // The branch's own work may be what waits, so the write-off is made on mainline alone and then merged in.
        let mainline = current(&edit.session)?.mainline;
        let branch = std::mem::replace(&mut edit.head, BranchHead::at(mainline));
        let write_off = edit.commit_marked("Write off lost commits", lost, Tree::EMPTY)?;
        edit.head = branch;
        edit.join(mainline, &[write_off])?;
        edit.finish()?;
        Ok(self.integrate_the_rest(None)?.0)
    }

    pub(crate) fn require_depot(&self) -> Result<()> {
        if self.is_depot() { Ok(()) } else { Err(Refusal::NotADepot { name: self.name().into() }.into()) }
    }

    /// Merges the commits that `choose` picks as one step, and says how many there were.
    #[doc(hidden)]
    pub fn advance_mainline(
        &self,
        choose: impl FnOnce(&Session, Mainline) -> Result<Vec<HeldCommit>>,
    ) -> Result<usize> {
        self.advance_mainline_with(Stride::Step, choose, integrate)
    }

    /// The same, where `merge` does what [`integrate`] does.
    #[doc(hidden)]
    pub fn advance_mainline_with(
        &self,
        stride: Stride,
        choose: impl FnOnce(&Session, Mainline) -> Result<Vec<HeldCommit>>,
        merge: impl FnOnce(&Session, Mainline, &[HeldCommit]) -> Result<(Mainline, Indexed)>,
    ) -> Result<usize> {
        let _turn = self.lock(Lock::Mainline)?;
        Gate::sift(self)?;
        let ((session, verdict), mut batch) = (Gate::review(self)?, Batch::default());
        let (old, gate) = (current(&session)?, Gate::open(self, &session)?);
        let commits = gate.as_reviewed(choose(&session, old.mainline)?, &verdict)?;
        let commits = gate.without_barred(commits)?;
        if commits.is_empty() {
            return Ok(0);
        }
        let (new, Indexed { run, joins, forks }) = merge(&session, old.mainline, &commits)?;
        let retained = self.retain(&session, &mut batch, old.mainline, new)?;
        self.install(&session, &mut batch, &retained)?;
        carry_reverts_over(&session, &mut batch, new.ledger, &commits)?;
        super::packing::share_wide_conflicts(&session, &mut batch, &commits)?;
        super::old_images::note(&session, &mut batch, new.ledger, &commits)?;
        for id in forks.remade(&larch_history::Sight::new(&session, &commits), &commits)? {
            super::undo::withdraw_left_out(&session, &mut batch, id)?;
        }
        Succession::extend(&session, &mut batch, (old.mainline, new), stride)?;
        run.store(&mut batch, retained.number);
        forks.store(&mut batch);
        if let Some(joins) = joins {
            tables::SLIM_JOINS.set(&mut batch, &(), &joins);
        }
        session.commit(batch)?;
        // Held work is weighed against mainline, which has just moved.
        if !verdict.holds.is_empty() {
            Gate::review(self)?;
        }
        Ok(commits.len())
    }

    /// Makes `new`, which covers the current mainline, the current one, with all that follows from that.
    #[doc(hidden)]
    pub fn install(&self, session: &Session, batch: &mut Batch, new: &Retained) -> Result<()> {
        let moved = mainline::move_to(session, batch, new)?;
        Gate::open(self, session)?.follow(batch, &moved)?;
        self.review().follow(session, batch, &moved)?;
        self.note_unkept(session, batch, moved.old.ledger, moved.new.ledger)
    }
}

/// Those of `lost` that have yet to be written off. Another depot may have done some since the operator looked.
fn still_to_write_off(depot: &Replica, session: &Session, lost: &[CommitId]) -> Result<Vec<CommitId>> {
    if lost.len() >= MOST_PARENTS {
        return Err(Error::Invalid(format!("write off fewer than {MOST_PARENTS} commits at a time")));
    }
    let (commits, next_height) =
        (Commits::read(session)?, current(session)?.mainline.ledger.next_height(session, &[])?);
    let (waiting, barred) = (inbox(session)?.waiting, Gate::open(depot, session)?.barred()?);
    let (put_off, mut due) = (larch_history::Arrears::awaited(session)?, Vec::new());
    for &id in lost {
        let refuse = |reason| Err(Error::Invalid(format!("commit {} {reason}", id.short())));
        if id.height.saturating_sub(next_height) > LONGEST_LOST_CHAIN {
            return refuse("is too high for any crew to have made; revoke the van whose commit names it");
        }
        match commits.state(id)? {
            _ if barred.iter().any(|it| it.id == id) => due.push(id),
            // It still merges if the history that it waits for ever comes.
            _ if put_off.contains_key(&id) && !current(session)?.mainline.ledger.lists(session, id)? => {
                due.push(id)
            }
            CommitState::Merged { is_here: false } if larch_history::Arrears::exist(session)? => {
                return refuse(
                    "is in mainline, and has yet to come; link this depot to one that has all of history, or if \
                     there is none, write off the commit that waits for it",
                );
            }
            state if !state.is_here() && waiting.iter().any(|(_, needs)| needs.contains(&id)) => due.push(id),
            CommitState::WrittenOff { .. } => {}
            CommitState::Merged { .. } => return refuse("has merged already; `larch revert` takes it back"),
            _ => return refuse("is not one that this depot lacks and waits for"),
        }
    }
    Ok(due)
}
