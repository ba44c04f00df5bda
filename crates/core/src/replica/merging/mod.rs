//! Bringing other work into a branch, and taking it out again.

mod joining;
mod repeats;
mod restating;
mod revert_losses;
mod revert_plan;
mod reverting;
mod taking_back;

use itertools::Itertools;
pub use joining::Effect;
use larch_history::{BranchHead, Change, Mainline, Version};
use larch_records::names;
use larch_store::Session;
pub(super) use repeats::message_of_an_undo_in;
pub use restating::Guessed;
pub use reverting::{Reverted, Reverting};

use super::revision::{Revision, base_for};
use super::{BYTES_PER_EDIT, Branch, HeadEdit, Snapshot, current};
use crate::{Error, Result, tables};

impl Branch {
    /// Merges `revision` into this branch. It always finishes: keys that the two changed differently
    /// become [conflicts](Snapshot::conflicts). On a depot, a merge into `main` also integrates.
    ///
    /// ```
    /// use larchdb::{Choice, KeyRange};
    ///
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// replica.create_branch("survey", "main")?.put("parcel/1", "meadow")?;
    /// main.put("parcel/1", "orchard")?;
    /// assert!(main.merge("survey")?.state("parcel/1")?.is_conflict());
    ///
    /// let (_, resolved) = main.resolve(KeyRange::ALL, &Choice::Side(0))?;
    /// assert_eq!(resolved.get("parcel/1")?.unwrap(), "meadow");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn merge(&self, revision: &str) -> Result<Snapshot> {
        let merged = match self.try_to_merge(revision, false) {
            Err(error) if error.is_full_disk() => {
                // That try has left its copies behind.
                self.replica.gc()?;
                self.try_to_merge(revision, true)
            }
            merged => merged,
        };
        self.integrated(merged?)
    }

    /// A branch's work can leave only by a merge, so on a full disk that copies as little as it can.
    fn try_to_merge(&self, revision: &str, is_full: bool) -> Result<Snapshot> {
        // A merge that is refused should not commit its source's saves.
        if self.terms.have_a_guard() {
            self.begin()?;
        }
        if is_full && tables::BRANCHES.has(&self.replica.session()?, &revision.into())? {
            self.replica.seal_branch_on_full_disk(&self.replica.lock_branch(revision)?, revision)?;
        }
        let room = is_full.then(|| self.replica.room_to_seal(&self.name)).transpose()?;
        self.replica.take_back_edits_if_able()?;
        if crate::tables::LOST.has(&self.replica.session()?, &revision.into())? {
            self.replica.report_lost_edits()?;
        }
        let sealed = self.replica.sealed(revision)?;
        let mut edit = HeadEdit::begin_adopting(&self.replica, &self.name)?;
        self.check_expected(&mut edit)?;
        let session = edit.session.clone();
        let source = sealed
            .as_ref()
            .map_or_else(|| Revision::parse(&session, revision), |it| Ok(Revision::Head(it.head.clone())))?;
        if let Some(room) = &room {
            edit.may_copy_saves = room.may_copy;
            if let Revision::Head(source) = &source {
                edit.near = has_changed_more(&session, source, edit.head.working)?.then_some(source.sealed);
            }
        }

        let (ours, newest) = (edit.head.mainline, current(&session)?.mainline);
        let (theirs, tips) = match source {
            Revision::Head(head) => (head.mainline, head.tips),
            Revision::Commit(id) => (ours, vec![id]),
            Revision::Crew(ids) => (newest, ids),
        };
        let mut candidates = Vec::new();
        for it in [ours, theirs, newest].into_iter().unique_by(|it| it.ledger.hash()) {
            let covers = |wider: Mainline, other: Mainline| wider.ledger.covers(&session, other.ledger);
            if covers(it, ours)? && covers(it, theirs)? && covers(newest, it)? {
                candidates.push(it);
            }
        }
        let mainline =
            base_for(&session, &candidates, &tips)?.ok_or_else(|| Error::MainlineBehind(revision.into()))?;
        edit.merge(mainline, &tips)?;
        edit.finish()
    }

    /// On a depot's `main`, integrates the version that was just `made`. A guarded call still gets that version,
    /// since the next guard would otherwise vouch for work that its caller has not seen.
    fn integrated(&self, made: Snapshot) -> Result<Snapshot> {
        if self.name != names::MAIN {
            return Ok(made);
        }
        let main = self.replica.integrate_the_rest(None)?.0.main;
        Ok(if self.terms.have_a_guard() { made } else { main })
    }
}

/// Whether writing what `source` has changed of its mainline would take more room than writing what `ours` has.
fn has_changed_more(session: &Session, source: &BranchHead, ours: Version) -> Result<bool> {
    let rooms = |after| {
        let updates = Change { before: source.mainline.version, after }.updates(session);
        updates.map_ok(|update| update.new.weight() as u64 + BYTES_PER_EDIT)
    };
    let mut left = rooms(source.sealed).sum::<Result<u64>>()?;
    for room in rooms(ours) {
        let Some(less) = left.checked_sub(room?) else { return Ok(false) };
        left = less;
    }
    Ok(true)
}
