//! What a save must satisfy before it may replace anything.

use std::sync::Arc;

use larch_history::Version;
use larch_tree::{Hash, KeyRange};

use super::locks::InTransaction;
use super::{Branch, Caller, HeadEdit, Interface, Snapshot};
use crate::{Error, Result};

/// The terms that a caller has set for its saves.
#[derive(Clone, Default)]
pub struct Terms {
    expected: Option<Hash>,
    condition: Option<Arc<Condition>>,
    permit: Option<Arc<Permit>>,
    pub(super) resolves: bool,
    pub(super) caller: Caller,
}

impl Terms {
    pub(super) fn of(caller: Caller) -> Terms {
        Terms { caller, ..Terms::default() }
    }

    /// Whether a save needs to know nothing of the version that it replaces, and may settle no conflict.
    pub(super) fn are_plain(&self) -> bool {
        !self.have_a_guard() && !self.resolves
    }

    pub(super) fn have_a_guard(&self) -> bool {
        self.expected.is_some() || self.condition.is_some()
    }

    pub(super) fn require_permit(&self) -> Result<()> {
        self.permit.as_ref().map_or(Ok(()), |permit| permit())
    }
}

type Condition = dyn Fn(&Snapshot) -> Result<bool> + Send + Sync;
type Permit = dyn Fn() -> Result<()> + Send + Sync;

impl Branch {
    /// The same branch, whose writes settle any conflict on their keys. Without this, a write to a key
    /// in conflict fails with [`Error::InConflict`], since its author may not know of the other sides.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// replica.create_branch("survey", "main")?.put("parcel/1", "meadow")?;
    /// main.put("parcel/1", "orchard")?;
    /// main.merge("survey")?;
    /// assert_eq!(main.put("parcel/1", "wood").unwrap_err().kind(), larchdb::ErrorKind::Conflict);
    /// assert_eq!(main.resolving().put("parcel/1", "wood")?.conflict_count(), 0);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn resolving(&self) -> Branch {
        self.with_terms(Terms { resolves: true, ..self.terms.clone() })
    }

    /// The same branch, whose saves fail with [`Error::HeadMoved`] unless it still has this
    /// [stamp](Snapshot::stamp). A [root](Snapshot::root) will do for keys that are not in conflict.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let replica = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
    /// # let main = replica.branch("main")?;
    /// let seen = main.snapshot()?;
    /// main.put("parcel/1", "orchard")?;
    /// let stale = main.expecting(seen.stamp()).put("parcel/1", "meadow");
    /// assert_eq!(stale.unwrap_err().kind(), larchdb::ErrorKind::HeadMoved);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn expecting(&self, stamp: Hash) -> Branch {
        self.with_terms(Terms { expected: Some(stamp), ..self.terms.clone() })
    }

    /// The same branch, whose saves fail with [`Error::Unmet`] unless `condition` holds for the version
    /// that they would replace, as must any earlier one. Unlike transactions, such saves share their writes to the disk.
    pub fn provided(&self, condition: impl Fn(&Snapshot) -> Result<bool> + Send + Sync + 'static) -> Branch {
        let earlier = self.terms.condition.clone();
        let both = move |now: &Snapshot| {
            Ok(earlier.as_ref().map_or(Ok(true), |holds| holds(now))? && condition(now)?)
        };
        self.with_terms(Terms { condition: Some(Arc::new(both)), ..self.terms.clone() })
    }

    /// This branch, for a program that serves people or other programs by that interface. [`undo`](Branch::undo) then
    /// tells their saves from those that came another way.
    pub fn through(&self, interface: Interface) -> Branch {
        self.called_by(Caller::local(&self.replica, interface))
    }

    #[doc(hidden)]
    pub fn called_by(&self, caller: Caller) -> Branch {
        self.with_terms(Terms { caller, ..self.terms.clone() })
    }

    /// The same branch, for a caller whose right to write may end while it waits for the branch.
    #[doc(hidden)]
    pub fn permitted_by(&self, permit: impl Fn() -> Result<()> + Send + Sync + 'static) -> Branch {
        self.with_terms(Terms { permit: Some(Arc::new(permit)), ..self.terms.clone() })
    }

    fn with_terms(&self, terms: Terms) -> Branch {
        Branch { terms, ..self.clone() }
    }

    /// Checks this branch's terms, and holds the edit's next save to them.
    pub(super) fn check_expected(&self, edit: &mut HeadEdit) -> Result<()> {
        self.terms.require_permit()?;
        let Terms { expected, condition, resolves, caller, permit: _ } = &self.terms;
        let now = Snapshot::of_branch(edit.session.clone(), edit.head.clone(), &edit.name)?;
        if let Some(condition) = condition {
            // It is the caller's code under the branch's lock, as a transaction is.
            let _inside = InTransaction::enter(&self.replica, &self.name);
            if !condition(&now)? {
                return Err(Error::Unmet);
            }
        }
        (edit.resolves, edit.caller) = (*resolves, *caller);
        edit.expects_root = *expected == Some(now.root());
        match *expected {
            Some(expected) if !edit.expects_root && expected != now.stamp() => {
                Err(Error::HeadMoved { expected, found: now.root() })
            }
            _ => Ok(()),
        }
    }
}

impl HeadEdit<'_> {
    /// Refuses a change to a conflict that was open `before`, unless it `is_meant` and the guard covers it.
    pub(super) fn check_sides(&self, before: Version, after: Version, is_meant: bool) -> Result<()> {
        if before.conflicts.is_empty() || (is_meant && !self.expects_root) {
            return Ok(());
        }
        for difference in before.conflicts.diff(&self.session, after.conflicts, KeyRange::ALL) {
            if let larch_tree::Difference { key, old: Some(_), .. } = difference? {
                return Err(if is_meant { Error::RootHidesSides { key } } else { Error::InConflict { key } });
            }
        }
        Ok(())
    }
}
