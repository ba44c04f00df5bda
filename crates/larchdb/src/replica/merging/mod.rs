//! Bringing other work into a branch, and taking it out again.

mod joining;
mod restating;
mod taking_back;

use itertools::Itertools;

use super::revision::{Revision, base_for};
use super::{Branch, HeadEdit, Snapshot, current};
use crate::history::Mainline;
use crate::{Error, Result, names};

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
        // A merge that is refused should not commit its source's saves.
        if self.terms.have_a_guard() {
            self.begin()?;
        }
        let sealed = self.replica.sealed(revision)?;
        let mut edit = HeadEdit::begin_adopting(&self.replica, &self.name)?;
        self.check_expected(&mut edit)?;
        let session = edit.session.clone();
        let source = sealed
            .as_ref()
            .map_or_else(|| Revision::parse(&session, revision), |it| Ok(Revision::Head(it.head.clone())))?;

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
        self.integrated(edit.finish()?)
    }

    /// On a depot's `main`, integrates the version that was just `made`. A guarded call still gets that version,
    /// since the next guard would otherwise vouch for work that its caller has not seen.
    fn integrated(&self, made: Snapshot) -> Result<Snapshot> {
        if self.name != names::MAIN {
            return Ok(made);
        }
        let main = self.replica.integrate()?.main;
        Ok(if self.terms.have_a_guard() { made } else { main })
    }
}
