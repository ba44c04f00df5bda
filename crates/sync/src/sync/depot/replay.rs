//! Making the same steps as another depot, at the same time if it says what it is about to merge.

use std::cmp::Reverse;

use itertools::Itertools;
use larch_core::replica::succession::{Stride, Succession};
use larch_history::{CommitId, Inbox, MainlineId};

use crate::sync::Node;
use crate::sync::depot::Depot;
use crate::sync::depot::course::Choice;
use crate::sync::depot::lead::LARGEST_TICK;
use crate::sync::depot::leader::Source;
use crate::sync::depot::plan::TheirSteps;
use crate::sync::link::message::Intent;
use crate::sync::view::View;
use crate::{Error, Result, Role};

/// Another depot's step, or some of its ticks as one merge.
pub struct Replay {
    from: MainlineId,
    /// Known only if that depot has finished it.
    to: Option<MainlineId>,
    commits: Vec<CommitId>,
    stride: Stride,
    /// The merges by which that depot took those commits, if it has told of them.
    intents: Vec<Intent>,
}

impl TheirSteps {
    /// The most that one merge can take from this mainline, without passing one of the `ends`.
    fn next(&self, view: &View, ends: &[u64]) -> Option<Replay> {
        let are_here = |commits: &[CommitId]| commits.iter().all(|id| view.inbox.contains_key(id));
        let (mut intents, mut edits) = (Vec::<Intent>::new(), 0);
        for next in self.intents.iter().skip_while(|it| it.from != view.mainline) {
            let may_join = |last: &Intent| {
                [last.stride, next.stride] == [Stride::Tick; 2]
                    && last.ledgers[1] == next.ledgers[0]
                    && !ends.iter().any(|end| (view.commits + 1..=last.commits_after).contains(end))
                    && edits < LARGEST_TICK
            };
            if !intents.last().is_none_or(may_join) || !are_here(&next.commits) {
                break;
            }
            edits += view.edits_in(&next.commits);
            intents.push(next.clone());
        }
        let (from, commits) =
            (view.mainline, intents.iter().map(|it| &it.commits).kmerge().copied().collect_vec());
        match self
            .plan
            .iter()
            .find(|it| it.from == from && it.commits.len() >= commits.len() && are_here(&it.commits))
        {
            Some(step) => Some(Replay {
                from,
                to: Some(step.to),
                commits: step.commits.clone(),
                stride: step.stride,
                intents,
            }),
            None => Some(Replay { from, to: None, commits, stride: intents.first()?.stride, intents }),
        }
    }
}

impl Depot {
    /// A follower keeps to the steps of its `source`. The leader takes those of the furthest depot that has any from here.
    pub(super) fn replayable(&self, view: &View, source: Option<&Source>) -> Option<Replay> {
        let ends = self.ends_to_come(view, source);
        let depots = source.map_or_else(|| self.linked(Role::Depot), |it| vec![it.depot.clone()]);
        let steps = depots.iter().filter_map(|depot| {
            let state = depot.state();
            // More may have been heard since, and no intent is heard before the end that it follows.
            let ends = [&ends[..], &Vec::from_iter(state.steps.ends.iter().copied())].concat();
            Some(((Reverse(state.commits_soon()), depot.name()), state.steps.next(view, &ends)?))
        });
        steps.min_by_key(|(rank, _)| *rank).map(|(_, step)| step)
    }

    pub(super) async fn replay(
        &self,
        Replay { from, to, commits, stride, intents }: Replay,
    ) -> Result<usize> {
        let planned = commits.len();
        tracing::debug!(?from, ?to, "another depot's step is replayed");
        if intents.len() > 1 {
            tracing::debug!(ticks = intents.len(), "several ticks are replayed in one merge");
        }
        self.make_room_for(self.view().edits_in(&commits)).await;
        let (merged, reached) = self
            .write(move |node| {
                let first = intents
                    .first()
                    .filter(|_| to.is_none() && intents.len() > 1)
                    .map(|it| it.commits.clone());
                let merged = node.merge_as(stride, Choice::Replayed(intents), |session, mainline| {
                    if mainline.id() != from {
                        return Ok(Vec::new());
                    }
                    let ready = |commits| Ok(Inbox::sort(session, mainline.ledger, commits)?.ready);
                    match (ready(commits.clone())?, &first) {
                        // A commit may be waiting for the ledger of one of these very ticks.
                        (some, Some(first)) if some.len() < planned => ready(first.clone()),
                        (all, _) => Ok(all),
                    }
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
