//! When a depot merges. Only the leader chooses, and the rest replay its steps, so that the fleet shares one chain of
//! deltas. That is for speed only: any depot may merge at any time.
//!
//! After a fork the leader takes first what the others merged apart. They merge nothing until they can leap to it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use larch_core::replica::commits::Gate;
use larch_core::replica::succession::Stride;
use larch_core::replica::unmergeable::Advance;
use larch_core::replica::{current, first_step};
use larch_history::{CommitId, HeldCommit, Inbox, Mainline, integrate};
use larch_store::Session;
use tokio::time::{Instant, sleep, timeout_at};

use crate::sync::commits::backpressure::Merging;
use crate::sync::commits::coders::Way;
use crate::sync::depot::Depot;
use crate::sync::depot::cadence::TICK_EVERY;
use crate::sync::depot::course::Choice;
use crate::sync::depot::pacing::{LOOK_AT_VANS_EVERY, SMALLEST_STEP};
use crate::sync::depot::replay::Replay;
use crate::sync::link::peer::Peer;
use crate::sync::node::MERGING;
use crate::sync::view::View;
use crate::sync::waiting::patience::{Awaited, Patience, Sign};
use crate::{Result, Role};

/// A merge waits for this long a lull in arrivals, but no longer than a tick, or `GATHER` for a step.
const LULL: Duration = Duration::from_millis(100);
const GATHER: Duration = Duration::from_millis(1000);
/// Commits of fewer edits than this are merged in ticks, unless more edits wait than a tick should take.
const SMALL_COMMIT: u64 = 1_000;
pub const LARGEST_TICK: u64 = 100_000;
/// More commits than this are worth a tick's fixed cost, so they wait for no others.
const FULL_TICK: usize = 512;
/// A step that more commits than this share does not wait for others, once they have stopped coming.
const CROWD: usize = 8;
/// Each further depot waits so much longer for the leader, so that one takes over and not all.
const STAGGER: Duration = Duration::from_secs(4);
/// After this, a depot with a thin link to its leader merges for its vans, as one that is cut off does.
const LONGEST_STARVED: Duration = Duration::from_secs(40);
const REVIEW_AFTER: Duration = Duration::from_secs(1);
const LINKS_OPEN: Duration = Duration::from_secs(3);
const CROWD_OF_CALLERS: usize = 32;

/// Where a depot's next step comes from.
enum Turn {
    Replay(Replay),
    /// Unless another depot has taken the lead by the time that the merge begins.
    Lead,
    /// Whoever leads.
    Alone,
}

/// How long one commit has waited here, while this depot was idle for want of others that a depot ahead has merged.
#[derive(Default)]
struct Starved(Option<CommitId>, Duration);

impl Starved {
    fn is_too_long_after(&mut self, wait: Duration, view: &View) -> bool {
        if self.0.is_none_or(|id| !view.inbox.contains_key(&id)) || self.1 >= LONGEST_STARVED {
            *self = Starved(view.unheld().next().copied(), Duration::ZERO);
        }
        self.1 += wait;
        self.1 >= LONGEST_STARVED
    }
}

impl Depot {
    pub(in crate::sync) async fn lead_or_replay(&self) -> Result<()> {
        self.wait_for_other_depots().await;
        // A full inbox takes other depots' commits only while this depot waits, and not between one merge and the next.
        let (mut starved, mut merging) = (Starved::default(), None);
        loop {
            merging.take_if(|_| self.view().unheld().next().is_none());
            self.until(None, |view| view.unheld().next().map(drop)).await;
            let turn = self.wait_for_turn(&mut starved, &mut merging).await;
            merging.get_or_insert_with(|| self.begin_merging());
            let view = self.view();
            if self.take_turn(turn, &view).await? == 0 {
                // Everything in the inbox waits for something, so only a change is worth another try.
                let is_same = |now: &View| {
                    (now.mainline, now.strays) == (view.mainline, view.strays)
                        && now.unheld().eq(view.unheld())
                        && (now.history_to_come, &now.awaited_history)
                            == (view.history_to_come, &view.awaited_history)
                };
                merging = None;
                self.until(None, |now| (!is_same(now)).then_some(())).await;
            }
        }
    }

    /// Merges all that can be, by the steps of the linked depots where it can. Says whether mainline moved.
    pub(super) async fn merge_all(&self) -> Result<bool> {
        let first = self.view();
        // A busy peer may go on sending for ever.
        while first.unheld().any(|id| self.view().inbox.contains_key(id)) {
            let view = self.view();
            if let Some(step) = self.replayable(&view, None) {
                self.replay(step).await?;
            }
            if self.view().mainline == view.mainline && self.take_turn(Turn::Alone, &view).await? == 0 {
                break;
            }
        }
        Ok(self.view().mainline != first.mainline)
    }

    async fn take_turn(&self, turn: Turn, view: &View) -> Result<usize> {
        let may_give_way = match turn {
            Turn::Replay(step) => return self.replay(step).await,
            Turn::Lead => true,
            Turn::Alone => false,
        };
        let (stride, wanted) = match self.is_for_a_tick(view) {
            true if view.is_published() && self.is_step_wanted_at_once() => {
                (Stride::Step, self.size_of_next_tick(view))
            }
            true => (Stride::Tick, self.size_of_next_tick(view)),
            false => (Stride::Step, self.size_of_next_step(view)),
        };
        self.make_room_for(wanted.min(view.backlog)).await;
        let (apart, mut has_given_way) = (self.merged_apart(view), false);
        let was_apart = !apart.is_empty();
        let merging = self.write(move |node| {
            let merged = node.merge(stride, |session, old| {
                has_given_way = may_give_way && !node.leads(&node.view());
                if has_given_way { Ok(Vec::new()) } else { node.oldest_ready(session, old, &apart, wanted) }
            })?;
            Ok(merged.max(has_given_way.into()))
        });
        let merged = merging.await?;
        // The others can leap only to the end of a step.
        if was_apart && self.merged_apart(&self.view()).is_empty() {
            self.want_end(self.view().commits);
        }
        Ok(merged)
    }

    /// What other depots have merged off this one's chain, and is here or on its way.
    fn merged_apart(&self, view: &View) -> BTreeSet<CommitId> {
        let mut commits = BTreeSet::new();
        for depot in self.depots() {
            let state = depot.state();
            let is_unmerged = |id: &&CommitId| view.inbox.contains_key(id) || state.is_offering(**id);
            commits.extend(state.steps.merged_apart.iter().filter(is_unmerged));
        }
        commits
    }

    /// Enough commits to make `wanted` edits. Those that were merged `apart` need no others, and go first.
    fn oldest_ready(
        &self,
        session: &Session,
        mainline: Mainline,
        apart: &BTreeSet<CommitId>,
        wanted: u64,
    ) -> Result<Vec<HeldCommit>> {
        let Inbox { mut ready, waiting, .. } = Inbox::read(session, mainline.ledger)?;
        *self.state.stuck.lock() = waiting.iter().map(|(held, _)| held.id).collect();
        let here = ready.iter().map(|held| held.id).filter(|id| apart.contains(id)).sorted().collect_vec();
        if !here.is_empty() {
            tracing::debug!(commits = here.len(), "commits that other depots merged apart are taken");
            let first = Inbox::sort(session, mainline.ledger, here)?.ready;
            let first = BTreeSet::from_iter(first.iter().map(|held| held.id));
            ready.sort_by_key(|held| !first.contains(&held.id));
        }
        Ok(first_step(ready, wanted))
    }

    /// Larger work is paced for the vans' links, and encoded as it is merged.
    pub(in crate::sync) fn is_for_a_tick(&self, view: &View) -> bool {
        let stuck = self.state.stuck.lock();
        let mut sizes = view.unheld().filter(|id| !stuck.contains(id)).map(|id| view.inbox[id].edits);
        let add = |sum, edits| (edits < SMALL_COMMIT).then(|| sum + edits).filter(|sum| *sum <= LARGEST_TICK);
        sizes.try_fold(0, add).is_some()
    }

    fn size_of_next_tick(&self, view: &View) -> u64 {
        if self.is_hurried() || self.linked(Role::Van).iter().all(|van| van.is_brief) {
            return LARGEST_TICK;
        }
        // Like a step, it has at least as many edits as the inbox has commits.
        self.state
            .cadence
            .lock()
            .room_in_step()
            .max(view.inbox.len() as u64)
            .clamp(SMALLEST_STEP, LARGEST_TICK)
    }

    fn is_step_wanted_at_once(&self) -> bool {
        let is_idle = self.state.cadence.lock().is_idle() && self.claims.lock().is_empty();
        self.is_hurried() || is_idle && self.state.pacing.lock().gathered_at() <= Instant::now()
    }

    pub(super) fn size_of_next_step(&self, view: &View) -> u64 {
        let (can_stream, pacing) = (self.do_vans_take_streams(), self.state.pacing.lock());
        let in_time =
            if can_stream { pacing.next_stream(view.backlog) } else { pacing.next_step(view.backlog) };
        let paced =
            if self.coders.are_all_busy() { in_time.max(pacing.step_while_swamped()) } else { in_time };
        // Each step reads the whole inbox. With fewer edits than that has commits, the reading would be most of its time.
        paced.max(view.inbox.len() as u64)
    }

    fn do_vans_take_streams(&self) -> bool {
        !self.linked(Role::Van).is_empty()
    }

    /// Every step begins with a review. This is for the times with no step: a depot that waits for its leader has vans
    /// to tell, and one whose commits are all held must notice what frees them.
    pub(in crate::sync) async fn review_between_steps(&self) -> Result<()> {
        let mut reviewed = None;
        loop {
            let is_due = |view: &View| !view.inbox.is_empty() && reviewed != Some(view.sequence);
            let mainline = self.until(None, |view| is_due(view).then_some(view.mainline)).await;
            sleep(self.pause_between_readings(REVIEW_AFTER)).await;
            let view = self.view();
            if view.mainline == mainline && (!view.holds.is_empty() || !self.leads(&view)) {
                self.write(|node| Gate::review(&node.replica).map(drop)).await?;
            }
            reviewed = Some(view.sequence).filter(|_| view.mainline == mainline);
        }
    }

    pub(in crate::sync) fn are_vans_busy(&self) -> bool {
        self.state.pacing.lock().are_vans_busy()
    }

    /// Whether a peer's `sync` is waiting for its commits to merge.
    pub(super) fn is_hurried(&self) -> bool {
        Arc::strong_count(&self.state.hurry) > 1
    }

    /// A depot that has just started would lead itself, and fork the chain, if it merged before its links opened.
    /// While a crowd is calling, the other depots' calls may be queued behind it.
    async fn wait_for_other_depots(&self) {
        let is_in_touch = |view: &View| view.roster.depots().nth(1).is_none() || !self.depots().is_empty();
        let links = || self.peers().len() + self.slicing.linked_devices().len();
        let latest = Instant::now() + Awaited::Step.limit();
        loop {
            let before = links();
            let waiting = self.until(None, |view| (is_in_touch(view) || self.is_hurried()).then_some(()));
            let is_over = timeout_at(latest.min(Instant::now() + LINKS_OPEN), waiting).await.is_ok();
            if is_over || links() < before + CROWD_OF_CALLERS {
                return;
            }
        }
    }

    async fn wait_for_turn(&self, starved: &mut Starved, merging: &mut Option<Merging<'_>>) -> Turn {
        let started = Instant::now();
        let (mut arrivals, mut last_arrival, mut last_busy) = (0, started, started);
        let (mut lead, mut patience, mut leader_due) = (0, Patience::new(Awaited::Step, started), started);
        loop {
            let changed = self.next_change();
            let (view, now) = (self.view(), Instant::now());
            let source = self.source(&view);
            if let Some(step) = self.replayable(&view, source.as_ref()) {
                return Turn::Replay(step);
            }
            let is_fetching = !self.claims.lock().is_empty();
            if view.inbox.len() != arrivals {
                (arrivals, last_arrival) = (view.inbox.len(), now);
            }
            last_busy = if is_fetching { now } else { last_busy.max(last_arrival) };
            // The leader is alive while its mainline grows, or while its commits are still arriving here.
            let depots = self.depots();
            let furthest = depots.iter().map(|depot| depot.state().commits_soon()).max().unwrap_or(0);
            let is_pulling = depots.iter().any(|depot| !depot.state().has_nothing_to_pull());
            let sign = match (std::mem::replace(&mut lead, furthest) != furthest, is_pulling) {
                (true, _) => Sign::Progress,
                (_, true) => Sign::Busy,
                _ => Sign::Idle,
            };
            patience.note(now, sign);
            if !patience.has_run_out() {
                leader_due = now + patience.left();
            }
            let (is_hurried, backlog) = (self.is_hurried(), view.backlog);
            let gathered_at = self.state.pacing.lock().gathered_at();
            let place = source.map_or(0, |source| source.place);
            let due = match place {
                0 if self.is_for_a_tick(&view) => {
                    let is_full = view.unheld().nth(FULL_TICK).is_some();
                    let due = if is_full { now } else { (last_busy + LULL).min(started + TICK_EVERY) };
                    if is_hurried && !is_fetching {
                        now
                    } else {
                        due.max(self.state.cadence.lock().next_tick_at())
                    }
                }
                0 if !is_hurried && self.coders.are_all_busy() && backlog >= SMALLEST_STEP => {
                    let can_stream = self.do_vans_take_streams();
                    self.state.pacing.lock().due_while_swamped(backlog, can_stream)
                }
                0 if backlog >= self.state.pacing.lock().affordable() || (is_hurried && !is_fetching) => now,
                0 if is_hurried => started + GATHER,
                // The links have enough to carry, so the step may as well grow while commits keep coming.
                0 if backlog >= SMALLEST_STEP => {
                    let due = (last_busy + LULL).min(last_arrival + GATHER).max(gathered_at);
                    if view.unheld().nth(CROWD).is_some() { due.min(last_busy + GATHER / 2) } else { due }
                }
                0 => (last_busy + LULL).min(started + GATHER).max(gathered_at),
                place => leader_due + STAGGER * place,
            };
            if view.unheld().next().is_none() {
                return Turn::Lead;
            } else if due <= Instant::now() {
                return if place == 0 { Turn::Lead } else { Turn::Alone };
            }
            *merging = None;
            timeout_at(due.min(now + GATHER), changed).await.ok();
            let is_starved = furthest > view.commits && !self.coders.are_all_busy();
            if is_starved && starved.is_too_long_after(now.elapsed().min(GATHER), &view) {
                return Turn::Alone;
            }
        }
    }

    /// Holds back the decoding of commits, unless the next step needs more of them in order to grow.
    pub(in crate::sync) fn make_way_for_a_step(&self) -> Option<Way<'_>> {
        self.state.pacing.lock().can_grow_from(self.view().backlog).then(|| self.coders.make_way())
    }

    /// Merges the commits that `choose` picks, and says how many there were.
    pub(in crate::sync) fn merge(
        &self,
        stride: Stride,
        choose: impl FnMut(&Session, Mainline) -> Result<Vec<HeldCommit>>,
    ) -> Result<usize> {
        self.merge_as(stride, Choice::Own, choose)
    }

    pub(super) fn merge_as(
        &self,
        stride: Stride,
        choice: Choice,
        choose: impl FnMut(&Session, Mainline) -> Result<Vec<HeldCommit>>,
    ) -> Result<usize> {
        let (started, mut edits, _way) = (Instant::now(), 0, self.make_way_for_a_step());
        let _merging = self.begin_merging();
        let advance = self.replica.advance_or_set_aside(stride, choose, |session, mainline, commits| {
            edits = HeldCommit::edits_in(commits);
            self.declare_intent(session, mainline, commits, (stride, &choice))?;
            match stride {
                Stride::Step => self.merge_and_encode(session, mainline, commits),
                Stride::Tick => integrate(session, mainline, commits),
            }
        });
        if !matches!(advance, Ok(Advance::Merged(1..))) {
            self.give_up_intent();
        }
        let merged = match advance? {
            Advance::Merged(commits) => commits,
            Advance::SetAside(error) => {
                self.report_failure(MERGING, &error);
                0
            }
        };
        if merged > 0 {
            let Mainline { version, ledger } = current(&self.replica.session()?)?.mainline;
            let commits = ledger.len();
            tracing::debug!(commits, edits, ?stride, took = ?started.elapsed(), "commits are merged");
            self.state.cadence.lock().merged(started, edits);
            self.backpressure.note_merged(stride, merged, started.elapsed());
            let mut pacing = self.state.pacing.lock();
            pacing.keys = version.contents.len();
            match stride {
                Stride::Step => pacing.merged(commits, edits, started.elapsed()),
                Stride::Tick => pacing.ticked(edits, started.elapsed()),
            }
        }
        Ok(merged)
    }

    /// Tells the pacing how far the vans have come. It goes by the middle one, so that neither a van on the
    /// depot's own network nor one that has stalled sets the size of steps for all.
    pub(in crate::sync) async fn watch_vans(&self) -> Result<()> {
        self.until(None, |_| self.are_vans_busy().then_some(())).await;
        let vans = self.linked(Role::Van).into_iter().filter(|van| van.state().news_heard > 0);
        let standing = |van: Arc<Peer>| {
            let state = van.state();
            (state.conduct.is_resting, state.commits())
        };
        let reached = vans.map(standing).sorted_unstable().collect_vec();
        // Vans that rest are not waited for.
        let middle = reached.get(reached.len() / 2).filter(|(is_resting, _)| !is_resting);
        self.state.pacing.lock().vans_reached(middle.map(|(_, commits)| *commits));
        sleep(LOOK_AT_VANS_EVERY).await;
        Ok(())
    }
}
