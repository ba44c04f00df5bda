//! Making the same steps as another depot, at the same time if it says what it is about to merge.

use std::cmp::Reverse;

use larch_core::replica::succession::{Stride, Succession};
use larch_history::{CommitId, HeldCommit, Inbox, Mainline, MainlineId};
use larch_store::Session;

use crate::exchange::ledgers::Recipe;
use crate::sync::Node;
use crate::sync::depot::Depot;
use crate::sync::link::message::Intent;
use crate::sync::link::peer::{Peer, Told};
use crate::sync::view::View;
use crate::{Error, Result, Role};

/// A depot that is further behind than this asks for a plan.
const MOST_INTENTS: usize = 256;

/// Another depot's step.
pub struct Replay {
    from: MainlineId,
    /// Known only if that depot has finished it.
    to: Option<MainlineId>,
    commits: Vec<CommitId>,
    stride: Stride,
    /// Whether it only leads to that depot's mainline, from one where that depot never was.
    pub is_leap: bool,
}

impl Depot {
    /// Has other depots told that `commits` are about to be merged into `mainline`.
    pub(in crate::sync) fn declare_intent(
        &self,
        session: &Session,
        mainline: Mainline,
        commits: &[HeldCommit],
        stride: Stride,
    ) -> Result<()> {
        if commits.is_empty() {
            return Ok(());
        }
        // Write-offs make this differ from a plain sum.
        let after = mainline.ledger.with(session, commits)?;
        let published = self.view().published_commits();
        let mut intents = self.state.intents.lock();
        intents.retain(|it| it.commits_after > published && it.from != mainline.id());
        intents.push(Intent {
            from: mainline.id(),
            commits: itertools::sorted(commits.iter().map(|held| held.id)).collect(),
            commits_after: after.len(),
            ledgers: [mainline.ledger.hash(), after.hash()],
            stride,
        });
        drop(intents);
        self.depots().iter().for_each(|depot| self.update_peer(depot, |_| ()));
        Ok(())
    }

    pub(in crate::sync) fn untold_intents(&self, peer: &Peer, told: &mut Told) -> Vec<Intent> {
        if peer.is_brief {
            return Vec::new();
        }
        let intents = self.state.intents.lock();
        let untold = intents.iter().filter(|it| it.commits_after > told.intended).cloned().collect();
        told.intended = intents.last().map_or(told.intended, |it| it.commits_after);
        untold
    }

    pub(in crate::sync) fn hear_intents(&self, depot: &Peer, intents: Vec<Intent>) {
        let view = self.view();
        if intents.is_empty() || view.branch.is_none() {
            return;
        }
        self.update_peer(depot, |state| {
            for intent in intents {
                let [from, to] = intent.ledgers;
                self.recipes.hear(Recipe { from, commits: intent.commits.clone(), to });
                state.steps.intended = intent.commits_after;
                if intent.commits_after > view.commits {
                    state.wanted.add(intent.commits.iter().filter(|id| !view.inbox.contains_key(id)));
                    state.steps.intents.push_back(intent);
                }
            }
            state.steps.intents.retain(|it| it.commits_after > view.commits);
            state.steps.intents.truncate(MOST_INTENTS);
            state.pull_in_order_of_steps();
        });
        self.coders.reconsider();
    }

    /// The step that the furthest depot took from this mainline, among those whose commits are all here.
    pub(in crate::sync) fn replayable(&self, view: &View) -> Option<Replay> {
        let is_ready = |from: MainlineId, commits: &[CommitId]| {
            from == view.mainline && commits.iter().all(|id| view.inbox.contains_key(id))
        };
        let depots = self.linked(Role::Depot).into_iter();
        let steps = depots.filter_map(|depot| {
            let state = depot.state();
            let finished = state.steps.plan.iter().map(|it| (it.from, Some(it.to), &it.commits, it.stride));
            let intended = state.steps.intents.iter().map(|it| (it.from, None, &it.commits, it.stride));
            let (from, to, commits, stride) = finished.chain(intended).find(|it| is_ready(it.0, it.2))?;
            let is_leap = to.is_some() && !state.steps.merged_apart.is_empty();
            let step = Replay { from, to, commits: commits.clone(), stride, is_leap };
            Some((Reverse(state.commits_soon()), depot.name().to_owned(), step))
        });
        steps.min_by(|left, right| (left.0, &left.1).cmp(&(right.0, &right.1))).map(|(.., step)| step)
    }

    pub(in crate::sync) async fn replay(
        &self,
        Replay { from, to, commits, stride, .. }: Replay,
    ) -> Result<usize> {
        let planned = commits.len();
        tracing::debug!(?from, ?to, "another depot's step is replayed");
        self.make_room_for(self.view().edits_in(&commits)).await;
        let (merged, reached) = self
            .write(move |node| {
                let merged = node.merge(stride, |session, mainline| {
                    Ok(if mainline.id() == from {
                        Inbox::sort(session, mainline.ledger, commits.clone())?.ready
                    } else {
                        Vec::new()
                    })
                })?;
                Ok((merged, Succession::next(&node.replica.session()?, from)?))
            })
            .await?;
        let went_astray = to.filter(|to| reached != Some(*to));
        for depot in &self.linked(Role::Depot) {
            self.update_peer(depot, |state| {
                state.steps.intents.retain(|intent| intent.from != from);
                state.steps.plan.retain(|step| Some(step.to) != went_astray);
            });
        }
        // Fewer merge if some wait for a write-off in the same step.
        match went_astray {
            Some(to) if merged > 0 && merged == planned => {
                Err(Error::Peer(format!("merging the commits of mainline {to} gave another mainline here")))
            }
            _ => Ok(merged.max(1)),
        }
    }
}

impl Node {
    /// Whether another depot has merged the commit, or is merging it.
    pub(in crate::sync) fn is_intended(&self, id: CommitId) -> bool {
        let names_it = |commits: &[CommitId]| commits.binary_search(&id).is_ok();
        self.depots().iter().any(|depot| depot.state().steps.commits_by_step().any(names_it))
    }
}
