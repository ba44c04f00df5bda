//! What the fleet ought to hold, worked out from the crews' saves and from what each crew had seen.
//!
//! It shares no logic with the product: a commit is its writes and the plain set of commits that were on
//! its branch, and a key's values are found by comparing every pair of writes.

mod branch;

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
    pub writes: BTreeMap<Bytes, Values>,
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

    pub fn check_grows(&self, before: &Commits, after: &Commits) -> Checked {
        let dropped = before.difference(after).filter(|id| !self.written_off.contains(id)).collect_vec();
        Check::CommitsStay.require(dropped.is_empty(), || format!("{dropped:?} went missing"))
    }

    /// Every commit was made by a crew, and comes with all that it saw.
    fn check_closed(&self, commits: &Commits) -> Checked {
        commits.iter().try_for_each(|id| {
            Check::SavesSurvive.require(self.commits.contains_key(id), || format!("nobody made {id:?}"))?;
            let mut missing = self.commits[id].saw.difference(commits);
            // Nothing can wait for a commit that only a lost one names.
            let is_lost =
                |id| self.written_off.iter().any(|lost| lost == id || self.commits[lost].saw.contains(id));
            let missing = missing.find(|id| !is_lost(*id));
            Check::CommitsStay.require(missing.is_none(), || format!("{id:?} is there without {missing:?}"))
        })
    }

    fn check_latest_writes(&self, commits: &Commits, contents: &Contents) -> Checked {
        // A commit that is lost for good takes with it the knowledge of what it saw.
        let is_exact = commits.iter().all(|id| self.commits[id].saw.is_disjoint(&self.written_off));
        let latest = self.latest_writes(commits.iter());
        let absent = Values::from([None]);
        for key in latest.keys().copied().merge(contents.keys()).dedup() {
            let expected = latest.get(key).unwrap_or(&absent);
            let found = values(contents.get(key).unwrap_or(ABSENT));
            let is_written = |value| commits.iter().any(|id| self.commits[id].wrote(key, value));
            let is_right = found == *expected
                || (!is_exact && found.is_superset(expected) && found.iter().all(is_written));
            Check::LatestWrites.require(is_right, || {
                format!("{key:?} is {} and not {} after {commits:?}", show(&found), show(expected))
            })?;
        }
        Ok(())
    }

    /// For each key, the values of the writes that no other write to it has seen.
    fn latest_writes<'a>(&self, commits: impl Iterator<Item = &'a CommitId>) -> BTreeMap<&Bytes, Values> {
        let mut writers: BTreeMap<&Bytes, Vec<(&CommitId, &Commit)>> = BTreeMap::new();
        for id in commits {
            let commit = &self.commits[id];
            commit.writes.keys().for_each(|key| writers.entry(key).or_default().push((id, commit)));
        }
        let latest = writers.into_iter().map(|(key, writers)| {
            let unseen = writers.iter().filter(|(id, _)| writers.iter().all(|(_, it)| !it.saw.contains(id)));
            (key, unseen.flat_map(|(_, commit)| commit.writes[key].iter().cloned()).collect())
        });
        latest.collect()
    }
}

impl Commit {
    fn wrote(&self, key: &Bytes, value: &Option<Bytes>) -> bool {
        self.writes.get(key).is_some_and(|values| values.contains(value))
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
