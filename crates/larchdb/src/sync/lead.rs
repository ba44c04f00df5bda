//! When a depot merges. One depot sets the pace and the rest replay its steps, so that the fleet
//! shares one chain of deltas. That is for speed only: any depot may merge at any time.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::Node;
use super::budget::Budget;
use super::message::PlanStep;
use super::peer::Peer;
use super::view::View;
use crate::history::Inbox;
use crate::replica::{SMALLEST_STEP, next_step};
use crate::{Error, Result};

/// A small step waits for this long a lull in arrivals, but no longer than `GATHER` in all.
const LULL: Duration = Duration::from_millis(100);
const GATHER: Duration = Duration::from_millis(1000);
/// Small steps beyond a night's worth come no closer than this, so that a trickle of commits all
/// day does not make a mainline a second.
const SMALL_STEP_EVERY: Duration = Duration::from_secs(10);
const SMALL_STEP_BURST: u32 = 40;
/// A depot merges for itself when the leader has done nothing about its commits for this long.
/// Each further depot waits a little longer, so that one takes over and not all.
const PATIENCE: Duration = Duration::from_secs(20);
const PATIENCE_PER_RANK: Duration = Duration::from_secs(4);
const LINKS_OPEN: Duration = Duration::from_secs(3);
const PUBLISHING_LAG: Duration = Duration::from_secs(8);

/// When this depot's last merges ended, with the commits that it had before each.
type Recent = Vec<(Instant, u64)>;

impl Node {
    pub(super) async fn lead_or_replay(&self) -> Result<()> {
        let mut small_steps = Budget::new(SMALL_STEP_BURST, SMALL_STEP_EVERY);
        let mut recent = Recent::new();
        // The inbox and mainline when nothing could be merged, so that it is not tried again.
        let mut stuck = None;
        let fingerprint = |view: &View| (view.mainline, Vec::from_iter(view.inbox.keys().copied()));
        self.wait_for_other_depots().await;
        loop {
            self.until(None, |view| {
                (!view.inbox.is_empty() && stuck != Some(fingerprint(view))).then_some(())
            })
            .await;
            let replay = self.wait_for_turn(&small_steps, &recent).await;
            let view = self.view();
            let merged = match replay {
                Some(step) => self.replay(step).await?,
                None => self.write(|node| node.replica.advance_mainline(next_step)).await?,
            };
            recent.retain(|(at, _)| at.elapsed() < PUBLISHING_LAG);
            recent.push((Instant::now(), view.commits));
            if merged == 0 {
                stuck = Some(fingerprint(&view));
            } else if backlog(&view) < SMALLEST_STEP {
                small_steps.spend();
            }
        }
    }

    /// Whether a peer's `sync` is waiting for its commits to merge.
    fn is_hurried(&self) -> bool {
        Arc::strong_count(&self.hurry) > 1
    }

    /// A depot that has just started would lead itself, and fork the chain, if it merged before its links opened.
    async fn wait_for_other_depots(&self) {
        let is_in_touch = |view: &View| view.roster.depots().nth(1).is_none() || !self.depots().is_empty();
        let waiting = self.until(None, |view| (is_in_touch(view) || self.is_hurried()).then_some(()));
        timeout_at(Instant::now() + LINKS_OPEN, waiting).await.ok();
    }

    /// Returns another depot's step that can be replayed, or `None` when it is time to make our own.
    async fn wait_for_turn(&self, small_steps: &Budget, recent: &Recent) -> Option<PlanStep> {
        let started = Instant::now();
        let (mut arrivals, mut last_arrival) = (0, started);
        let (mut lead, mut last_lead) = (0, started);
        loop {
            let (view, now) = (self.view(), Instant::now());
            if let Some(step) = self.replayable(&view) {
                return Some(step);
            }
            if view.inbox.len() != arrivals || !self.claims.lock().is_empty() {
                (arrivals, last_arrival) = (view.inbox.len(), now);
            }
            // The leader is alive while its mainline grows, or while its commits are still arriving here.
            let depots = self.depots();
            let furthest = depots.iter().map(|depot| depot.state().commits()).max().unwrap_or(0);
            if furthest != lead || depots.iter().any(|depot| !depot.state().has_nothing_to_pull()) {
                (lead, last_lead) = (furthest, now);
            }
            let is_hurried = self.is_hurried();
            let due = match self.rank(&view, recent) {
                0 if backlog(&view) >= SMALLEST_STEP || (is_hurried && self.claims.lock().is_empty()) => now,
                0 if is_hurried => started + GATHER,
                0 => (last_arrival + LULL).min(started + GATHER).max(small_steps.ready_at()),
                rank => last_lead + PATIENCE + PATIENCE_PER_RANK * rank,
            };
            if due <= Instant::now() || view.inbox.is_empty() {
                return None;
            }
            let mut is_first_look = true;
            let changed = self.until(None, |_| (!std::mem::take(&mut is_first_look)).then_some(()));
            timeout_at(due.min(now + GATHER), changed).await.ok();
        }
    }

    /// How many connected depots come before this one. The furthest leads, so that one that has just
    /// come back catches up first; among equals, the lowest name. A step can be replayed before its
    /// maker has published it, so a depot counts as equal if it has what this one had a moment ago.
    fn rank(&self, view: &View, recent: &Recent) -> u32 {
        let a_moment_ago = recent.iter().find(|(at, _)| at.elapsed() < PUBLISHING_LAG);
        let enough = a_moment_ago.map_or(view.commits, |(_, commits)| *commits);
        let own = (self.replica.name(), self.replica.key());
        let is_before = |depot: &&Arc<Peer>| {
            let commits = depot.state().commits();
            commits > view.commits || (commits >= enough && (depot.name(), depot.certificate.key()) < own)
        };
        self.depots().iter().filter(is_before).count() as u32
    }

    fn replayable(&self, view: &View) -> Option<PlanStep> {
        let is_ready = |step: &&PlanStep| {
            step.from == view.mainline && step.commits.iter().all(|id| view.inbox.contains_key(id))
        };
        let depots = self.peers().into_iter().filter(|peer| peer.is_depot());
        let steps = depots.filter_map(|depot| {
            let state = depot.state();
            Some((
                Reverse(state.commits()),
                depot.name().to_owned(),
                state.plan.iter().find(is_ready)?.clone(),
            ))
        });
        steps.min_by(|left, right| (left.0, &left.1).cmp(&(right.0, &right.1))).map(|(.., step)| step)
    }

    async fn replay(&self, step: PlanStep) -> Result<usize> {
        let (from, to, planned) = (step.from, step.to, step.commits.len());
        tracing::debug!(?from, ?to, "another depot's step is replayed");
        let (merged, reached) = self
            .write(move |node| {
                let merged = node.replica.advance_mainline(|session, mainline| {
                    Ok(if mainline.id() == from {
                        Inbox::sort(session, mainline.ledger, step.commits)?.ready
                    } else {
                        Vec::new()
                    })
                })?;
                Ok((merged, crate::replica::NEXT.get(&node.replica.session()?, &from)?))
            })
            .await?;
        if reached != Some(to) {
            self.peers()
                .iter()
                .for_each(|peer| self.update_peer(peer, |state| state.plan.retain(|step| step.to != to)));
            // Fewer merge if some wait for a write-off in the same step.
            if merged > 0 && merged == planned {
                return Err(Error::Peer(format!(
                    "merging the commits of mainline {to} gave another mainline here"
                )));
            }
        }
        Ok(merged.max(1))
    }
}

fn backlog(view: &View) -> u64 {
    view.inbox.values().fold(0, |sum, commit| sum.saturating_add(commit.edits))
}
