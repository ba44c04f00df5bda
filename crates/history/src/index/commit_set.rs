//! A set of commits that may be too large to list.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::sight::Listing;
use crate::{CommitId, Ledger, Result, Sight};

/// The `listed` commits, and those that `merged` has merged and any of the `old` ledgers has not.
#[derive(Clone, Default)]
pub struct CommitSet {
    pub listed: BTreeSet<CommitId>,
    pub merged: Ledger,
    pub old: Vec<Ledger>,
}

impl From<BTreeSet<CommitId>> for CommitSet {
    fn from(listed: BTreeSet<CommitId>) -> CommitSet {
        CommitSet { listed, ..CommitSet::default() }
    }
}

impl CommitSet {
    pub fn none_of(merged: Ledger) -> CommitSet {
        CommitSet { merged, ..CommitSet::default() }
    }

    /// What `merged` has merged and `seen` has not.
    pub fn between(sight: &Sight, seen: Ledger, merged: Ledger) -> Result<CommitSet> {
        let mut set = CommitSet::none_of(merged);
        set.add_unseen_by(sight, seen).map(|()| set)
    }

    /// The commits are listed only if they are all recent.
    pub fn add_unseen_by(&mut self, sight: &Sight, seen: Ledger) -> Result<()> {
        if !sight.tiers()?.reach_past(seen) {
            self.listed.extend(seen.difference(sight.session, self.merged)?.gained);
        } else if seen != self.merged && !self.old.contains(&seen) {
            // The shortest is the likeliest to lack a commit.
            self.old.insert(self.old.partition_point(|it| it.len() < seen.len()), seen);
        }
        Ok(())
    }

    pub fn contains(&self, sight: &Sight, id: CommitId) -> Result<bool> {
        Ok(self.listed.contains(&id)
            || self.is_missed(sight, id)? && sight.listing(self.merged, id)? == Listing::Merged)
    }

    /// Whether one of the old ledgers has not merged the commit.
    pub(super) fn is_missed(&self, sight: &Sight, id: CommitId) -> Result<bool> {
        let misses = |&old: &Ledger| Ok(old.len() == 0 || sight.listing(old, id)? != Listing::Merged);
        self.old.iter().map(misses).process_results(|mut all| all.contains(&true))
    }
}
