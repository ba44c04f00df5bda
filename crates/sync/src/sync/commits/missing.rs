//! Finding commits that were in a mainline, and that the depots have since lost.
//!
//! A van whose mainline no depot covers makes a commit on it. That travels like any other, and waits at a
//! depot for what is missing. The depot's list of those spreads outwards, and whoever holds one offers it.

use std::collections::BTreeSet;

use larch_history::CommitId;

use crate::sync::Node;

pub const MOST_SOUGHT: usize = crate::Limits::REAL.sought;

/// The commits that depots lack and wait for.
#[derive(Clone, Default, PartialEq)]
pub struct Search {
    /// Those that are not here either.
    pub sought: BTreeSet<CommitId>,
    pub found: BTreeSet<CommitId>,
}

impl Node {
    pub(in crate::sync) fn is_sought(&self, id: CommitId) -> bool {
        self.search.lock().sought.contains(&id)
    }

    pub(in crate::sync) fn set_search(&self, search: Search) {
        if *self.search.lock() != search {
            tracing::debug!(?search.sought, ?search.found, "missing commits are sought");
            *self.search.lock() = search;
            self.wake();
        }
    }
}
