//! Taking work back, by withdrawing the writes that made it.

use crate::history::{Change, CommitId, tables};
use crate::replica::{Branch, HeadEdit, Snapshot, current, undo};
use crate::{Error, Result, names};

impl Branch {
    /// Withdraws the writes of `commit`, in a commit of its own. Each key becomes what it would be without
    /// them, and later writes stay. On a van the result is provisional until a depot has merged it.
    ///
    /// A withdrawal is final, and [`undo`](Branch::undo) stops at it. [`cherry_pick`](Branch::cherry_pick)
    /// brings the work back. A commit that is not part of this branch, such as one that was cherry-picked, has
    /// no writes here to withdraw, so its opposite is cherry-picked instead.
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
        let target = self.replica.show(commit)?.entry.id;
        let reverted = self.update(|edit| edit.withdraw(target))?;
        if self.name != names::MAIN {
            return Ok(reverted);
        }
        Ok(self.replica.integrate()?.main)
    }
}

impl HeadEdit<'_> {
    fn withdraw(&mut self, target: CommitId) -> Result<()> {
        let missing = || Error::NotRetained(format!("the change of commit {}", target.short()));
        let target = tables::COMMITS.get(&self.session, &target)?.ok_or_else(missing)?;
        // A serving van lets its branch lag behind mainline for a moment.
        let newest = current(&self.session)?.mainline;
        if self.is_home() && newest.ledger.has_merged(&self.session, target.id)? {
            self.join(newest, &[])?;
        }
        let is_merged = self.head.mainline.ledger.has_merged(&self.session, target.id)?;
        if !is_merged && !self.pending()?.contains(&target.id) {
            let before = self.head.working;
            self.pick(target.change.reversed())?;
            let absent =
                || Error::Invalid(format!("nothing of commit {} is on {}", target.id.short(), self.name));
            return if self.head.working == before { Err(absent()) } else { Ok(()) };
        }
        self.seal("")?;
        let (version, marks) = self.draft()?.withdrawing(&target)?;
        if marks.is_empty() {
            return Ok(());
        }
        self.check_sides(self.head.working, version, true)?;
        self.head.working = version;
        self.commit_marked(&format!("Revert {}", target.id.short()), Vec::new(), marks)?;
        undo::forget(&mut self.batch, &self.session, &self.name)
    }

    /// Takes back a save that the pending `commit` holds. Where that save was the commit's first to a key, the key
    /// is put back, so the mistake leaves no trace in anyone's conflicts. Returns the rest of the save.
    pub fn put_back(&mut self, commit: CommitId, undone: Change) -> Result<Change> {
        self.seal("")?;
        let (version, marks, rest) = self.draft()?.undoing(commit, undone)?;
        if !marks.is_empty() {
            self.head.working = version;
            self.commit_marked("", Vec::new(), marks)?;
        }
        Ok(rest)
    }
}
