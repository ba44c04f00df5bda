//! The commits to pull from one peer, and their order.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Deref;

use crate::history::CommitId;

#[derive(Default)]
pub struct Wanted {
    all: BTreeSet<CommitId>,
    /// These go before the rest, in this order. The rest go lowest first, which puts parents before their children.
    first: VecDeque<CommitId>,
}

impl Wanted {
    pub fn add<'a>(&mut self, commits: impl IntoIterator<Item = &'a CommitId>) {
        self.all.extend(commits);
    }

    /// Replaces any earlier order. It makes no commit wanted.
    pub fn put_first<'a>(&mut self, commits: impl IntoIterator<Item = &'a CommitId>) {
        self.first = commits.into_iter().filter(|id| self.all.contains(id)).copied().collect();
    }

    /// One that is being pulled stays wanted: the peer may have it now, although the answer on its way says not.
    pub fn take_next(&mut self, pulling: &BTreeSet<CommitId>) -> Option<CommitId> {
        let mut in_order = std::iter::from_fn(|| self.first.pop_front()).chain(self.all.iter().copied());
        let id = in_order.find(|id| self.all.contains(id) && !pulling.contains(id))?;
        self.all.take(&id)
    }
}

impl Deref for Wanted {
    type Target = BTreeSet<CommitId>;

    fn deref(&self) -> &BTreeSet<CommitId> {
        &self.all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ids<const N: usize>(heights: [u32; N]) -> [CommitId; N] {
        heights.map(|height| CommitId { height, hash: larch_tree::Tree::EMPTY.hash() })
    }

    fn take_all(wanted: &mut Wanted, pulling: &BTreeSet<CommitId>) -> Vec<CommitId> {
        std::iter::from_fn(|| wanted.take_next(pulling)).collect()
    }

    #[test]
    fn commits_that_are_put_first_come_first_and_only_once() {
        let mut wanted = Wanted::default();
        wanted.add(&ids([1, 2, 3, 4, 5]));
        wanted.put_first(&ids([3]));
        wanted.put_first(&ids([5, 9, 2, 5]));
        assert_eq!(take_all(&mut wanted, &BTreeSet::new()), ids([5, 2, 1, 3, 4]));
    }

    #[test]
    fn a_commit_that_is_offered_during_its_pull_is_pulled_again_afterwards() {
        let mut wanted = Wanted::default();
        wanted.add(&ids([1, 2]));
        wanted.put_first(&ids([2]));
        assert_eq!(take_all(&mut wanted, &ids([2]).into()), ids([1]));
        assert_eq!(take_all(&mut wanted, &BTreeSet::new()), ids([2]));
    }
}
