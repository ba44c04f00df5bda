//! Keeping a depot's inbox to a few seconds of merging. Further small commits wait with their senders, or undecoded.
//!
//! A full inbox is counted again from time to time, without the commits that cannot merge. So whatever those wait for, they
//! keep nobody out for long, and the commit that they need gets in.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use larch_core::replica::current;
use larch_core::replica::succession::Stride;
use larch_history::{CommitId, Inbox, MainlineId};
use larch_records::limits::limits;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep_until, timeout_at};
use tracing_mutex::parkinglot::Mutex;

use crate::sync::Node;
use crate::sync::commits::coders::Turn;
use crate::sync::link::peer::Peer;
use crate::sync::view::View;
use crate::tables::INBOX;
use crate::{Replica, Result, Role};

/// The inbox takes as many commits as merge in this time: the tick under way, and the next one, which must come meanwhile.
const MERGED_WITHIN: Duration = Duration::from_secs(4);
/// The time of a smaller merge is mostly its fixed cost, and says little of what the depot could do.
const SMALLEST_LIMIT: usize = 1024;
/// A depot that has merged nothing for this long still takes commits, to keep them safe.
const STOPPED_AFTER: Duration = Duration::from_secs(10);
const CALM_AFTER: Duration = Duration::from_secs(10);
/// Between two counts, if the depot is idle and if it is merging. Counting a large inbox takes a tenth of a second.
const RECOUNT_EVERY: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(5)];
/// The weight that the earlier merges keep at each new one.
const MEMORY: f64 = 0.75;

#[derive(Default)]
pub struct Backpressure {
    load: Mutex<Load>,
    /// Senders wait here in order, so that only the first member and the first depot watch the inbox.
    members: tokio::sync::Mutex<()>,
    depots: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Load {
    /// The commits that count, oldest first, as of that mainline and that many commits that cannot merge.
    unmerged: VecDeque<(Instant, CommitId)>,
    as_of: Option<(MainlineId, usize)>,
    merges_under_way: usize,
    last_merged: Option<Instant>,
    last_counted: Option<Instant>,
    /// The commits and the seconds of the latest ticks.
    pace: (f64, f64),
    last_full: Option<Instant>,
}

impl Load {
    fn limit(&self) -> usize {
        let (commits, seconds) = self.pace;
        let in_time = if seconds > 0.0 { commits / seconds * MERGED_WITHIN.as_secs_f64() } else { f64::MAX };
        (in_time as usize).max(SMALLEST_LIMIT).min(limits().commits_to_merge)
    }

    /// A depot that is not merging may be waiting for just what another depot sends, so it takes that.
    /// Little of what is offered to one that is far behind can merge yet, so while it merges its `whole_inbox` counts.
    fn lets_in(&mut self, sender: Role, unstored: usize, whole_inbox: Option<usize>) -> bool {
        let counted = whole_inbox.filter(|_| self.merges_under_way > 0).unwrap_or(self.unmerged.len());
        let is_full = counted + unstored >= self.limit();
        self.last_full = is_full.then(Instant::now).or(self.last_full);
        !is_full || sender == Role::Depot && self.merges_under_way == 0
    }

    fn forget_merged(&mut self, view: &View) {
        let now = (view.mainline, view.holds.len() + view.unmergeable.len());
        if self.as_of.replace(now) != Some(now) {
            self.unmerged.retain(|(_, id)| view.is_unheld(id));
        }
    }

    fn recount_at(&self) -> Instant {
        let pause = RECOUNT_EVERY[usize::from(self.merges_under_way > 0)];
        self.last_counted.map_or_else(Instant::now, |at| at + pause)
    }

    /// However long a commit has waited for its turn, it counts. Otherwise an overloaded fleet's inboxes would grow for ever.
    fn recount(&mut self, stuck: &BTreeSet<CommitId>) {
        let (is_merging, last_merged) = (self.merges_under_way > 0, self.last_merged);
        let has_stopped_since =
            |came| !is_merging && last_merged.unwrap_or(came).max(came).elapsed() >= STOPPED_AFTER;
        self.unmerged.retain(|(came, id)| !stuck.contains(id) && !has_stopped_since(*came));
        self.last_counted = Some(Instant::now());
    }
}

impl Backpressure {
    pub fn note_stored(&self, commits: impl Iterator<Item = CommitId>, view: &View) {
        let (mut load, now) = (self.load.lock(), Instant::now());
        load.forget_merged(view);
        load.unmerged.extend(commits.filter(|id| view.is_unheld(id)).map(|id| (now, id)));
    }

    /// Steps are paced for the vans' links, so while they are made the inbox is no sign of overload.
    pub fn note_merged(&self, stride: Stride, commits: usize, took: Duration) {
        let Load { pace, last_merged, .. } = &mut *self.load.lock();
        *last_merged = Some(Instant::now());
        *pace = match stride {
            Stride::Tick => (MEMORY * pace.0 + commits as f64, MEMORY * pace.1 + took.as_secs_f64()),
            Stride::Step => (0.0, 0.0),
        };
    }
}

/// A merge is under way, or the next can begin at once, until this is dropped.
pub struct Merging<'a>(&'a Node);

impl Drop for Merging<'_> {
    fn drop(&mut self) {
        self.0.backpressure.load.lock().merges_under_way -= 1;
        self.0.wake();
    }
}

impl Node {
    pub(in crate::sync) fn begin_merging(&self) -> Merging<'_> {
        self.backpressure.load.lock().merges_under_way += 1;
        Merging(self)
    }

    /// For work that can wait until the inbox has had room for a while.
    pub(in crate::sync) async fn until_merging_keeps_up(&self) {
        let calm_at = || self.backpressure.load.lock().last_full.map(|at| at + CALM_AFTER);
        while let Some(later) = calm_at().filter(|at| *at > Instant::now()) {
            sleep_until(later).await;
        }
    }

    /// Waits for room in the inbox, and then for a core on which to decode a run from `sender`.
    pub(in crate::sync) async fn turn_to_take_a_run(&self, sender: &Peer) -> Turn<'_> {
        let _first = self.until_inbox_has_room(sender).await;
        self.coders.turn_for_a_run(sender.is_depot()).await
    }

    /// The next sender waits until the result is dropped.
    pub(in crate::sync) async fn until_inbox_has_room(&self, sender: &Peer) -> Option<MutexGuard<'_, ()>> {
        if !self.replica.duties().merges || self.is_brief {
            return None;
        }
        let Backpressure { load, members, depots } = &self.backpressure;
        let first = if sender.is_depot() { depots } else { members }.lock().await;
        loop {
            let changed = self.next_change();
            let recount_at = {
                let view = self.view();
                let far = view.commits + limits().commits_to_merge as u64;
                let is_far_behind = self.depots().iter().any(|depot| depot.state().commits() > far);
                let whole_inbox = is_far_behind.then(|| view.inbox.len().saturating_sub(view.holds.len()));
                let mut load = load.lock();
                load.forget_merged(&view);
                if load.lets_in(sender.certificate.role(), self.intake.commits_waiting(), whole_inbox) {
                    return Some(first);
                }
                load.recount_at()
            };
            if recount_at > Instant::now() {
                timeout_at(recount_at, changed).await.ok();
                continue;
            }
            let counted = BTreeSet::from_iter(load.lock().unmerged.iter().map(|(_, id)| *id));
            // An inbox that cannot be read cannot merge either, and the merge says why.
            let stuck = self.work(move |node| stuck_among(&node.replica, &counted).unwrap_or(counted)).await;
            load.lock().recount(&stuck);
        }
    }
}

fn stuck_among(depot: &Replica, commits: &BTreeSet<CommitId>) -> Result<BTreeSet<CommitId>> {
    let (session, mut here) = (depot.session()?, Vec::new());
    for id in commits {
        here.extend(INBOX.has(&session, id)?.then_some(*id));
    }
    let ready = Inbox::sort(&session, current(&session)?.mainline.ledger, here)?.ready;
    Ok(commits - &ready.iter().map(|held| held.id).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_ticks(commits: usize, milliseconds: u64) -> Backpressure {
        let pressure = Backpressure::default();
        (0..3).for_each(|_| pressure.note_merged(Stride::Tick, commits, Duration::from_millis(milliseconds)));
        pressure
    }

    #[test]
    fn the_inbox_takes_four_seconds_of_ticks() {
        let limit = |pressure: Backpressure| pressure.load.lock().limit();
        assert_eq!(limit(after_ticks(400, 250)), 6400);
        assert_eq!(limit(after_ticks(1, 250)), SMALLEST_LIMIT);
        assert_eq!(limit(after_ticks(4000, 250)), limits().commits_to_merge);
        let at_night = after_ticks(400, 250);
        at_night.note_merged(Stride::Step, 10, Duration::from_secs(5));
        assert_eq!(limit(at_night), limits().commits_to_merge);
    }

    #[tokio::test(start_paused = true)]
    async fn a_commit_that_only_awaits_its_turn_counts_for_as_long_as_the_depot_merges() {
        let [ready, stuck] = [1, 2].map(|height| CommitId { height, hash: larch_tree::Hash([0; 32]) });
        let pressure = Backpressure::default();
        pressure.load.lock().unmerged.extend([ready, stuck].map(|id| (Instant::now(), id)));
        for (has_merged, counted) in [(true, &[ready][..]), (true, &[ready]), (false, &[])] {
            tokio::time::advance(STOPPED_AFTER).await;
            if has_merged {
                pressure.note_merged(Stride::Tick, 1000, Duration::from_secs(1));
            }
            let mut load = pressure.load.lock();
            load.recount(&[stuck].into());
            assert_eq!(Vec::from_iter(load.unmerged.iter().map(|(_, id)| *id)), counted);
        }
    }

    #[test]
    fn a_depot_that_is_far_behind_counts_even_what_cannot_merge_yet() {
        let mut load = after_ticks(400, 250).load.into_inner();
        for (merges, whole_inbox, is_let_in) in [(1, 6399, true), (1, 6400, false), (0, 6400, true)] {
            load.merges_under_way = merges;
            assert_eq!(load.lets_in(Role::Depot, 0, Some(whole_inbox)), is_let_in);
        }
    }

    #[test]
    fn a_full_inbox_keeps_members_out_and_depots_only_during_a_merge() {
        let mut load = after_ticks(400, 250).load.into_inner();
        for (merges, unstored, let_in) in
            [(1, 6399, [true, true]), (0, 6400, [false, true]), (1, 6400, [false, false])]
        {
            load.merges_under_way = merges;
            assert_eq!([Role::Van, Role::Depot].map(|sender| load.lets_in(sender, unstored, None)), let_in);
        }
    }
}
