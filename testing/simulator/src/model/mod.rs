//! What the fleet ought to hold, worked out from the crews' saves and from what each crew had seen.
//!
//! This module follows commits and mainlines through the fleet. What a key may hold is for the oracle of
//! `larch-model` to say, which shares no logic with the product.

mod branch;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::LazyLock;

pub use branch::{BranchModel, Change, Doubt, Made, Purpose, Seen};
use itertools::Itertools;
use larch_model::oracle::{Grain, Oracle};
use larch_model::{Sides, Value};
use larchdb::{Bytes, CommitId, MainlineId};

use crate::Check;
use crate::violation::Checked;

/// What a version holds for every key that is not simply absent.
pub type Contents = BTreeMap<Bytes, Sides>;
pub type Commits = Rc<BTreeSet<CommitId>>;

pub struct Commit {
    pub author: String,
    pub saw: Commits,
    /// Those, what they saw, and what they wrote off.
    pub follows: BTreeSet<CommitId>,
}

pub struct Mainline {
    pub commits: Commits,
    pub contents: Contents,
}

/// Everything that has happened anywhere in the fleet, on lost disks too.
#[derive(Default)]
pub struct History {
    pub oracle: Oracle,
    /// How commits merge.
    pub grain: Grain,
    pub commits: BTreeMap<CommitId, Commit>,
    pub mainlines: BTreeMap<MainlineId, Mainline>,
    names: BTreeMap<Commits, MainlineId>,
    /// The depots whose mainlines have held each commit.
    pub merged_at: BTreeMap<CommitId, BTreeSet<usize>>,
    pub written_off: BTreeSet<CommitId>,
    /// What the operator has asked each depot to write off.
    pub writing_off: BTreeMap<String, Vec<CommitId>>,
    /// A save that made no commit must show on any mainline in which just those commits have written its key.
    pub owed_sides: Vec<(Bytes, BTreeSet<CommitId>, Value)>,
    pub decisions: crate::review::Decisions,
}

impl History {
    /// Checks a mainline that no replica has had before.
    pub fn add_mainline(&mut self, id: MainlineId, commits: Commits, contents: Contents) -> Checked {
        self.check_closed(&commits)?;
        self.check_reviewed(&commits)?;
        for key in self.keys(&contents) {
            self.oracle.judge_mainline(&commits, key, sides(&contents, key))?;
        }
        for (key, writers, value) in &self.owed_sides {
            let is_due = self.oracle.writers(key, commits.iter()) == *writers;
            Check::SavesSurvive.require(!is_due || sides(&contents, key).0.contains(value), || {
                format!("{id:?} lacks the save of {value} to the provisional {}", key.escape_ascii())
            })?;
        }
        let name = *self.names.entry(commits.clone()).or_insert(id);
        Check::OrderIsIrrelevant
            .require(name == id, || format!("{commits:?} made both {name:?} and {id:?}"))?;
        self.mainlines.insert(id, Mainline { commits, contents });
        Ok(())
    }

    pub fn check_view(
        &self,
        seen: &Seen,
        is_provisional: impl Fn(&[u8]) -> larchdb::Result<bool>,
    ) -> Checked {
        self.check_closed(&seen.commits)?;
        for key in self.keys(&seen.contents) {
            let held = self.mainlines.get(&seen.origin.mainline).map(|it| sides(&it.contents, key));
            let judge = |is_marked| {
                self.oracle.judge_branch(&seen.sight, key, sides(&seen.contents, key), is_marked, held)
            };
            if judge(false).is_err() {
                judge(is_provisional(key)?)?;
            }
        }
        Ok(())
    }

    pub fn sides_on(&self, mainline: MainlineId, key: &[u8]) -> &Sides {
        sides(&self.mainlines[&mainline].contents, key)
    }

    /// Every key that was ever written, or is there though it never was.
    fn keys<'a>(&'a self, contents: &'a Contents) -> impl Iterator<Item = &'a Bytes> {
        self.oracle.keys().merge(contents.keys()).dedup()
    }

    /// Only a commit that is written off may go, and with it those that it alone names.
    pub fn check_covers(&self, before: &Commits, after: &Commits) -> Checked {
        let is_lost =
            |id| self.written_off.iter().any(|it| it == id || self.commits[it].follows.contains(id));
        let dropped = before.difference(after).filter(|id| !is_lost(*id)).collect_vec();
        Check::CommitsStay.require(dropped.is_empty(), || format!("{dropped:?} went missing"))
    }

    /// Every commit was made by a crew, and comes with all that it saw.
    fn check_closed(&self, commits: &Commits) -> Checked {
        commits.iter().try_for_each(|id| {
            Check::SavesSurvive.require(self.commits.contains_key(id), || format!("nobody made {id:?}"))?;
            self.check_covers(&self.commits[id].saw, commits)
        })
    }
}

pub fn sides<'a>(contents: &'a Contents, key: &[u8]) -> &'a Sides {
    static ABSENT: LazyLock<Sides> = LazyLock::new(|| Value::Absent.into());
    contents.get(key).unwrap_or(&ABSENT)
}
