//! Bringing depots that went different ways back to one mainline, while their vans' links stay full.
//!
//! Each depot first takes what others have merged, in steps of its own. The order does not matter, so all arrive
//! at the same mainline. Waiting for the leader to get there would leave one huge step, and idle links until then.

use std::collections::BTreeSet;

use larch_core::replica::first_step;
use larch_core::replica::succession::Stride;
use larch_history::{CommitId, Inbox};

use crate::Result;
use crate::sync::depot::Depot;
use crate::sync::view::View;

/// A step of about `edits`, from among commits that other depots have merged.
pub struct Rejoin {
    commits: BTreeSet<CommitId>,
    edits: u64,
}

impl Depot {
    /// `None` while the links can wait for all such commits to be merged at once.
    pub(in crate::sync) fn rejoinable(&self, view: &View) -> Option<Rejoin> {
        let mut commits = BTreeSet::new();
        for depot in self.depots() {
            commits.extend(depot.state().steps.merged_apart.iter().filter(|id| view.inbox.contains_key(id)));
        }
        let backlog = view.edits_in(&commits);
        let pacing = self.state.pacing.lock();
        (backlog >= pacing.affordable()).then(|| Rejoin { commits, edits: pacing.next_step(backlog) })
    }

    /// All that a depot had merged apart, once its count of commits says that it has since merged ours. Comparing
    /// ledgers again would take four round trips to tell the same, and a wrong guess costs only a step of our own.
    pub(in crate::sync) fn catching_up(&self, view: &View) -> Option<Rejoin> {
        self.depots().iter().find_map(|depot| {
            let state = depot.state();
            let commits = BTreeSet::from_iter(state.steps.merged_apart.iter().copied());
            let is_all = !commits.is_empty()
                && state.commits() == view.commits + commits.len() as u64
                && commits.iter().all(|id| view.inbox.contains_key(id));
            is_all.then(|| Rejoin { edits: view.edits_in(&commits).max(1), commits })
        })
    }

    pub(in crate::sync) async fn rejoin(&self, Rejoin { commits, edits }: Rejoin) -> Result<usize> {
        tracing::debug!(edits, "commits that other depots merged apart are taken");
        self.make_room_for(edits).await;
        let merging = self.write(move |node| {
            node.merge(Stride::Step, |session, mainline| {
                Ok(first_step(
                    Inbox::sort(session, mainline.ledger, Vec::from_iter(commits.clone()))?.ready,
                    edits,
                ))
            })
        });
        let merged = merging.await?;
        // They all wait for others that have not come, and must not stand in the way of new work.
        if merged == 0 {
            self.depots().iter().for_each(|depot| depot.state().steps.merged_apart.clear());
        }
        Ok(merged.max(1))
    }
}
