//! What the fleet ought to hold, worked out from the crews' saves and from what each crew had seen.
//!
//! It shares no logic with the product: a commit is its writes and the plain set of commits that were on
//! its branch, and a key's values are found by comparing every pair of writes.

mod branch;
mod latest;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

pub use branch::{BranchModel, Doubt, Seen};
use itertools::Itertools;
use larchdb::{Bytes, CommitId, Hash, MainlineId, State};

use crate::Check;
use crate::violation::Checked;

/// More than one is a conflict, and `None` is absence.
pub type Values = BTreeSet<Option<Bytes>>;
/// The state of every key that is not simply absent.
pub type Contents = BTreeMap<Bytes, State>;
pub type Commits = Rc<BTreeSet<CommitId>>;

pub const ABSENT: &State = &State::Settled(None);

pub struct Commit {
    pub author: String,
    /// The mainline that its branch rested on.
    pub base: MainlineId,
    pub saw: Commits,
    /// Those, what they saw, and what they wrote off.
    pub outranks: BTreeSet<CommitId>,
    /// Each key's values before and after.
    pub writes: BTreeMap<Bytes, [Values; 2]>,
}

/// Everything that has happened anywhere in the fleet, on lost disks too.
#[derive(Default)]
pub struct History {
    pub commits: BTreeMap<CommitId, Commit>,
    pub mainlines: BTreeMap<MainlineId, Commits>,
    names: BTreeMap<Commits, MainlineId>,
    /// The depots whose mainlines have held each commit.
    pub merged_at: BTreeMap<CommitId, BTreeSet<usize>>,
    pub written_off: BTreeSet<CommitId>,
    /// What the operator has asked each depot to write off.
    pub writing_off: BTreeMap<String, Vec<CommitId>>,
}

impl History {
    /// Checks a mainline that no replica has had before.
    pub fn add_mainline(&mut self, id: MainlineId, commits: Commits, contents: &Contents) -> Checked {
        self.check_closed(&commits)?;
        let name = *self.names.entry(commits.clone()).or_insert(id);
        self.check_latest_writes(&commits, contents)?;
        Check::OrderIsIrrelevant
            .require(name == id, || format!("{commits:?} made both {name:?} and {id:?}"))?;
        self.mainlines.insert(id, commits);
        Ok(())
    }

    /// Only a commit that is written off may go, and with it those that it alone names.
    pub fn check_covers(&self, before: &Commits, after: &Commits) -> Checked {
        let is_lost =
            |id| self.written_off.iter().any(|it| it == id || self.commits[it].outranks.contains(id));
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

pub fn values(state: &State) -> Values {
    match state {
        State::Settled(value) => Values::from([value.clone()]),
        State::Conflict(sides) => sides.iter().map(|side| side.value.clone()).collect(),
    }
}

pub fn show(values: &Values) -> String {
    let one = |value: &Option<Bytes>| match value {
        None => "absent".into(),
        Some(value) if value.len() > 16 => {
            format!("{} bytes {:.6}", value.len(), Hash::of(value).to_string())
        }
        Some(value) => format!("\"{}\"", value.escape_ascii()),
    };
    format!("[{}]", values.iter().map(one).join(", "))
}
