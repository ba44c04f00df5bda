//! What a revert of some commits withdraws, what it cancels, and what it must leave.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_history::superseded::parent_of;
use larch_history::{
    Change, CommitId, HeldCommit, Mark, Purpose, Reason, Selection, Withdrawal, Withdrawing, Work,
};
use larch_records::streams::join;
use larch_store::Session;
use larch_tree::{KeyRange, Tree};
use larch_trust::Role;

use crate::replica::review::{Effect, Load};
use crate::replica::{HeadEdit, superseding, undo};
use crate::{Error, Result};

/// A refusal lists no more commits than this.
pub(super) const MOST_NAMED: usize = 10;

pub(super) struct RevertPlan {
    author: String,
    writes: Withdrawal,
    /// Of the targets' own put-backs and reverts.
    cancelling: Withdrawal,
    splits: superseding::Withdrawn,
    /// The targets whose put-backs and reverts stay, since only a depot can cancel one, and only a crew's.
    pub left: BTreeSet<CommitId>,
    /// The other commits that may lose writes, since those only repeat the targets'.
    pub repeating: Vec<HeldCommit>,
}

impl RevertPlan {
    pub fn is_empty(&self) -> bool {
        self.writes.standing.is_empty() && self.cancelling.standing.is_empty()
    }

    /// The marks of the writes that it takes, and of the withdrawals that it cancels.
    pub fn standing(&self) -> [Tree; 2] {
        [self.writes.standing, self.cancelling.standing]
    }

    pub fn take_copies_too(&mut self, edit: &HeadEdit, targets: &[HeldCommit]) -> Result<()> {
        self.repeating.extend(edit.withdraw_copies(targets, &mut self.writes)?);
        Ok(())
    }

    /// A commit that has done what this would.
    pub fn taken_by(&self) -> Option<CommitId> {
        self.writes.taken_by.or(self.cancelling.taken_by)
    }

    /// The commits that lose writes, and at how many keys.
    pub fn losses(&self, session: &Session) -> Result<(BTreeSet<CommitId>, u64)> {
        let both = self.standing();
        let [writes, cancelled] = both.map(|it| it.range(session, KeyRange::ALL));
        let keys =
            join(writes, cancelled, |left, right| left.0.cmp(&right.0)).process_results(|all| all.count())?;
        Ok((
            both.into_iter().map(|it| Mark::all_targets(session, it)).flatten_ok().try_collect()?,
            keys as u64,
        ))
    }

    /// `None` if there are no `commits`.
    pub fn work(&self, commits: &BTreeSet<CommitId>) -> Option<Work> {
        Some(Work {
            author: self.author.clone(),
            first: (*commits.first()?).into(),
            commits: commits.len() as u64,
        })
    }
}

impl HeadEdit<'_> {
    /// For the ascending `targets`, which have one author. The branch has no saves.
    pub(super) fn plan_revert(&self, targets: &[HeldCommit], selection: &Selection) -> Result<RevertPlan> {
        let (draft, mut open, mut fixed) = (self.draft(), Vec::new(), Vec::new());
        for target in targets.iter().filter(|it| !it.marks.is_empty()) {
            if self.may_cancel(target)? { &mut open } else { &mut fixed }.push(target.clone());
        }
        self.require_no_slip_returns(targets, &open, selection)?;
        let writes = draft.withdrawing(Withdrawing::Writes, targets, selection)?;
        let mut writes = superseding::fit_to_splits(self, targets, writes)?;
        let repeating = self.withdraw_undos(targets, &mut writes)?;
        let left = draft.withdrawing(Withdrawing::Withdrawals, &fixed, selection)?.standing;
        Ok(RevertPlan {
            author: targets.first().map_or("", HeldCommit::author).into(),
            cancelling: draft.withdrawing(Withdrawing::Withdrawals, &open, selection)?,
            splits: self.splits_among(targets, writes.standing)?,
            left: Mark::all_targets(&self.session, left)?,
            writes,
            repeating,
        })
    }

    /// For a refusal to revert the `withdrawals`, which are final here.
    pub(super) fn way_to_restore(&self, withdrawals: &BTreeSet<CommitId>) -> Result<String> {
        let mut withdrawn = BTreeSet::new();
        for &id in withdrawals {
            withdrawn.extend(Mark::all_targets(&self.session, self.retained(id)?.marks)?);
        }
        let picks = withdrawn.iter().take(MOST_NAMED).map(|id| format!("`larch cherry-pick {}`", id.short()));
        Ok(format!(
            "To restore that work, run {}. If it was a crew that took it back, a depot can revert that once it has merged",
            picks.format(", then ")
        ))
    }

    /// A slip that its crew took back was never reviewed, so it must not come in by cancelling that.
    fn require_no_slip_returns(
        &self,
        targets: &[HeldCommit],
        cancelled: &[HeldCommit],
        selection: &Selection,
    ) -> Result<()> {
        let (session, review) = (&self.session, self.replica.review());
        let (chosen, mut slips) = (BTreeSet::from_iter(targets.iter().map(|it| it.id)), BTreeMap::new());
        for repair in cancelled {
            for &id in Mark::all_targets(session, repair.marks)?.difference(&chosen) {
                slips.extend(review.unjudged_for(session, id, repair)?.map(|reason| (id, reason)));
            }
        }
        if slips.is_empty() {
            return Ok(());
        }
        let standing = self.draft().withdrawing(Withdrawing::Withdrawals, cancelled, selection)?.standing;
        let (mut returning, mut load) = (BTreeSet::new(), Load::default());
        for entry in standing.range(session, KeyRange::ALL) {
            let ((key, mark), mut hidden) = (entry?, Vec::new());
            for repair in Mark::read(&mark).targets() {
                hidden.extend(Mark::of(session, self.retained(*repair)?.marks, &key)?);
            }
            for (&slip, reason) in
                hidden.iter().flat_map(Mark::targets).filter_map(|id| slips.get_key_value(id))
            {
                let Change { before, after } = self.retained(slip)?.change;
                let effect = match (before.state(session, &key)?.value(), after.state(session, &key)?.value())
                {
                    (_, None) => Effect::Deletes,
                    (None, _) => Effect::Adds,
                    _ => Effect::Overwrites,
                };
                if effect.counts_for(*reason) {
                    returning.insert(slip);
                    load = load.plus(effect.into());
                    break;
                }
            }
        }
        let Some(slip) = returning.first() else { return Ok(()) };
        let keys = load.added + load.replaced();
        Err(Error::Invalid(format!(
            "this would {} {keys} keys again, which the crew had put back after commit {} and nobody has reviewed. Revert \
             just other keys, or that commit too. To have its edits, cherry-pick it",
            if keys == load.deleted { "delete" } else { "change" },
            slip.short()
        )))
    }

    fn may_cancel(&self, HeldCommit { id, commit, .. }: &HeldCommit) -> Result<bool> {
        Ok(self.replica.is_depot()
            && commit.certificate.role() == Role::Van
            && !matches!(Purpose::of(commit), Purpose::WithdrawsDuplicate(_))
            && self.head.mainline.ledger.has_merged(&self.session, *id)?)
    }

    fn splits_among(&self, targets: &[HeldCommit], marks: Tree) -> Result<superseding::Withdrawn> {
        let lineages =
            marks.range(&self.session, KeyRange::ALL).filter_ok(|(key, _)| parent_of(key).is_some());
        let lineages: Vec<_> = lineages.map_ok(|(key, mark)| (key, Mark::read(&mark))).try_collect()?;
        if let Some((key, _)) = lineages.iter().find(|(_, mark)| matches!(mark, Mark::Omit(..))) {
            return Err(Error::Invalid(format!(
                "that commit splits, joins or renumbers {:?} in several saves, which can be reverted only together",
                parent_of(key).unwrap_or_default()
            )));
        }
        let lineages = Mark::add(&self.session, Tree::EMPTY, lineages)?;
        let splitting = Mark::all_targets(&self.session, lineages)?;
        let changes =
            Vec::from_iter(targets.iter().filter(|it| splitting.contains(&it.id)).map(|it| it.change));
        superseding::withdrawn_by(self, &changes, lineages)
    }

    /// The writes go first, so that none which a cancelled withdrawal had hidden ever shows.
    pub(super) fn carry_out(&mut self, plan: RevertPlan, reason: Reason) -> Result<()> {
        if !plan.writes.marks.is_empty() {
            self.commit_withdrawal(reason, plan.writes.marks)?;
        }
        if let Some(work) = plan.work(&Mark::all_targets(&self.session, plan.cancelling.marks)?) {
            self.commit_withdrawal(Reason::cancelling(work), plan.cancelling.marks)?;
        }
        superseding::record_revert(self, &plan.splits)?;
        undo::forget_after_seal(self)
    }
}
