//! The commits to pull from one peer, and their order.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Deref;

use itertools::Itertools;
use larch_history::CommitId;

use crate::exchange::runs;

#[derive(Default)]
pub struct Wanted {
    all: BTreeSet<CommitId>,
    /// These go before the rest, in this order. The rest go lowest first, which puts parents before their children.
    first: VecDeque<CommitId>,
    /// Those that need a request of their own, until their pulls end.
    alone: BTreeSet<CommitId>,
}

/// Enough to fill a thin link at a long round trip, so round trips do not grow with commits.
pub const ALONE_AT_ONCE: usize = 192;
const AT_ONCE: usize = 8 * runs::MOST_COMMITS;

#[derive(Debug, PartialEq)]
pub enum Pull {
    Run(Vec<CommitId>),
    Alone(CommitId),
}

impl Wanted {
    pub fn add<'a>(&mut self, commits: impl IntoIterator<Item = &'a CommitId>) {
        self.all.extend(commits);
    }

    /// Replaces any earlier order. It makes no commit wanted.
    pub fn put_first<'a>(&mut self, commits: impl IntoIterator<Item = &'a CommitId>) {
        self.first = commits.into_iter().filter(|id| self.all.contains(id)).copied().collect();
    }

    pub fn add_alone<'a>(&mut self, commits: impl IntoIterator<Item = &'a CommitId>) {
        for &id in commits {
            self.all.insert(id);
            self.alone.insert(id);
        }
    }

    /// Moves the next commits to `pulling`, if there is room for them.
    ///
    /// One that is being pulled stays wanted: the peer may have it now, although the answer on its way says not.
    pub fn take_next(&mut self, pulling: &mut BTreeSet<CommitId>) -> Option<Pull> {
        // A run waits for room for a whole one, or a long backlog would go in ever smaller runs.
        if pulling.len() + runs::MOST_COMMITS > AT_ONCE {
            return None;
        }
        let is_due = |id: &CommitId| self.all.contains(id) && !pulling.contains(id);
        while self.first.pop_front_if(|id| !is_due(id)).is_some() {}
        let mut in_order = self.first.iter().chain(&self.all).copied().filter(is_due).unique().peekable();
        let (&next, is_alone) = (in_order.peek()?, |id: &CommitId| self.alone.contains(id));
        let taken = match is_alone(&next) {
            true if pulling.intersection(&self.alone).count() >= ALONE_AT_ONCE => return None,
            true => vec![next],
            false => in_order.take(runs::MOST_COMMITS).filter(|id| !is_alone(id)).sorted().collect(),
        };
        let is_alone = is_alone(&next);
        taken.iter().for_each(|id| _ = self.all.remove(id));
        pulling.extend(&taken);
        Some(if is_alone { Pull::Alone(next) } else { Pull::Run(taken) })
    }

    pub fn end_pull(&mut self, id: CommitId, pulling: &mut BTreeSet<CommitId>) {
        pulling.remove(&id);
        if !self.all.contains(&id) {
            self.alone.remove(&id);
        }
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

    fn take_all(wanted: &mut Wanted, pulling: &mut BTreeSet<CommitId>) -> Vec<Pull> {
        std::iter::from_fn(|| wanted.take_next(pulling)).collect()
    }

    #[test]
    fn commits_that_are_put_first_come_first_and_only_once() {
        let mut wanted = Wanted::default();
        wanted.add_alone(&ids([1, 2, 3, 4, 5]));
        wanted.put_first(&ids([3]));
        wanted.put_first(&ids([5, 9, 2, 5]));
        assert_eq!(take_all(&mut wanted, &mut BTreeSet::new()), ids([5, 2, 1, 3, 4]).map(Pull::Alone));
    }

    #[test]
    fn a_commit_that_is_offered_during_its_pull_is_pulled_again_afterwards() {
        let mut wanted = Wanted::default();
        wanted.add(&ids([1, 2]));
        wanted.put_first(&ids([2]));
        assert_eq!(take_all(&mut wanted, &mut ids([2]).into()), [Pull::Run(ids([1]).into())]);
        assert_eq!(take_all(&mut wanted, &mut BTreeSet::new()), [Pull::Run(ids([2]).into())]);
    }

    #[test]
    fn a_large_commit_does_not_split_a_run() {
        let mut wanted = Wanted::default();
        wanted.add(&ids([1, 3]));
        wanted.add_alone(&ids([2]));
        let pulls = take_all(&mut wanted, &mut BTreeSet::new());
        assert_eq!(pulls, [Pull::Run(ids([1, 3]).into()), Pull::Alone(ids([2])[0])]);
    }

    #[test]
    fn a_backlog_is_asked_for_a_window_at_a_time() {
        let (mut wanted, mut pulling) = (Wanted::default(), BTreeSet::new());
        wanted.add(&ids::<5000>(std::array::from_fn(|at| at as u32)));
        assert_eq!(take_all(&mut wanted, &mut pulling).len(), AT_ONCE / runs::MOST_COMMITS);
        assert_eq!((pulling.len(), wanted.len()), (AT_ONCE, 5000 - AT_ONCE));
    }
}
