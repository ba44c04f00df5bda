//! Taking work back, by withdrawing the writes that made it.

use larch_history::{Change, CommitId, HeldCommit, Purpose, Reason, Selection, Withdrawal, Withdrawing};
use larch_tree::Tree;

use crate::replica::{Branch, HeadEdit, Snapshot, current};
use crate::{Error, Result, tables};

impl Branch {
    /// Withdraws the writes of `commit`, in a commit of its own. Each key becomes what it would be without
    /// them, and later writes stay. On a van the result is [provisional](Snapshot::guesses) until a depot has merged it.
    ///
    /// [`undo`](Branch::undo) stops at a revert, and [`cherry_pick`](Branch::cherry_pick) brings the work back.
    ///
    /// If `commit` is a crew's merged one and itself took work back, a depot cancels that in a second commit. Anywhere
    /// else the keys that it [put back](crate::CommitView::marks) stay as they are, and a commit with no others is refused.
    ///
    /// A commit that is not part of this branch has no writes here to withdraw, and is refused. So is one that has
    /// been taken back already.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// main.put("parcel/1", "orchard")?;
    /// main.commit("First survey")?;
    /// main.put("parcel/1", "ocean")?;
    /// let wrong = main.commit("Second survey")?.unwrap();
    /// assert_eq!(main.revert(&wrong.short())?.get("parcel/1")?.unwrap(), "orchard");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn revert(&self, commit: &str) -> Result<Snapshot> {
        Ok(self.revert_and_tell(commit)?.0)
    }

    /// [`revert`](Branch::revert), which also tells whether it had to leave put-backs or reverts of `commit` in force.
    pub fn revert_and_tell(&self, commit: &str) -> Result<(Snapshot, bool)> {
        let (target, mut has_kept) = (self.replica.show(commit)?.entry.id, false);
        let saved = self.update_with_room(|edit| edit.withdraw(target).map(|it| has_kept = it))?;
        Ok((self.integrated(saved)?, has_kept))
    }
}

fn taken_back_already(target: CommitId, by: CommitId) -> Error {
    Error::Invalid(format!(
        "commit {} has been taken back already, by {}; if its work was cherry-picked or saved again since, \
         revert the commit that holds that",
        target.short(),
        by.short()
    ))
}

impl HeadEdit<'_> {
    fn withdraw(&mut self, target: CommitId) -> Result<bool> {
        let target = self.retained(target)?;
        // A serving van lets its branch lag behind mainline for a moment.
        let newest = current(&self.session)?.mainline;
        let needs_newest = self.is_home() && newest.ledger.has_merged(&self.session, target.id)?;
        if needs_newest {
            self.follow(newest, &[])?;
        }
        let is_merged = self.head.mainline.ledger.has_merged(&self.session, target.id)?;
        if !is_merged && !self.pending()?.contains(&target.id) {
            if needs_newest {
                self.require_own_work_on(newest)?;
            }
            return Err(Error::Invalid(format!(
                "commit {} is not on {}; if it was cherry-picked, revert the commit that holds the pick",
                target.id.short(),
                self.name
            )));
        }
        self.seal("")?;
        let plan = self.plan_revert(std::slice::from_ref(&target), &Selection::ALL)?;
        if plan.is_empty() {
            return match plan.taken_by() {
                Some(last) => Err(taken_back_already(target.id, last)),
                None if plan.left.is_empty() => Ok(false),
                None => Err(Error::Invalid(format!(
                    "commit {} only takes other work back, and that is final here. {}",
                    target.id.short(),
                    self.way_to_restore(&plan.left)?
                ))),
            };
        }
        let mut reason = Reason::from(Purpose::Reverts(target.id.into()));
        let has_kept = !plan.left.is_empty();
        reason.message += if has_kept { ", except for what it put back" } else { "" };
        self.carry_out(plan, reason).map(|()| has_kept)
    }

    /// Withdraws a commit that is part of a save which is being undone. Earlier saves can still be undone.
    pub(in crate::replica) fn commit_withdrawal_of(&mut self, target: CommitId) -> Result<()> {
        let target = self.retained(target)?;
        self.seal("")?;
        let Withdrawal { marks, taken_by, .. } =
            self.draft().withdrawing(Withdrawing::Writes, std::slice::from_ref(&target), &Selection::ALL)?;
        // Undoing a later save can put this one back with it.
        if taken_by.is_some() {
            return Ok(());
        }
        self.commit_withdrawal(Purpose::Reverts(target.id.into()).into(), marks)
    }

    pub(in crate::replica) fn retained(&self, id: CommitId) -> Result<HeldCommit> {
        let missing = || Error::NotRetained(format!("the change of commit {}", id.short()));
        let fresh = || self.fresh.iter().find(|held| held.id == id).cloned();
        tables::COMMITS.get(&self.session, &id)?.or_else(fresh).ok_or_else(missing)
    }

    pub(super) fn commit_withdrawal(&mut self, reason: Reason, marks: Tree) -> Result<()> {
        let version = self.version_with(marks, &reason.purpose)?;
        self.check_sides(self.head.working, version, true)?;
        self.head.working = version;
        self.commit_marked(reason, Vec::new(), marks).map(drop)
    }

    /// Takes back a save that the pending `commit` holds. Where that save was the commit's first to a key, the key
    /// is put back, so the mistake leaves no trace in anyone's conflicts. Returns the rest of the save.
    pub fn put_back(&mut self, commit: CommitId, undone: Change) -> Result<Change> {
        self.seal("")?;
        let (version, marks, rest) = self.draft().undoing(commit, undone)?;
        if !marks.is_empty() {
            self.head.working = version;
            self.commit_marked("", Vec::new(), marks)?;
        }
        Ok(rest)
    }
}
