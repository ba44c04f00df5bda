//! Keeping a depot's inbox to a few seconds of merging. Further small commits wait with their senders, or undecoded.
//!
//! Only commits that have come lately and are not held count. So those that cannot merge soon stop counting, whatever
//! they wait for, and the commit that they need gets in.

use std::collections::VecDeque;
use std::time::Duration;

use larch_core::replica::succession::Stride;
use larch_history::{CommitId, MainlineId};
use larch_records::limits::limits;
use parking_lot::Mutex;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::Role;
use crate::sync::Node;
use crate::sync::commits::coders::Turn;
use crate::sync::link::peer::Peer;
use crate::sync::view::View;

/// The inbox takes as many commits as merge in this time. A commit's way through the leader and back takes about half.
const MERGED_WITHIN: Duration = Duration::from_secs(2);
/// The time of a smaller merge is mostly its fixed cost, and says little of what the depot could do.
const SMALLEST_LIMIT: usize = 1024;
const COUNTED_FOR: Duration = Duration::from_secs(10);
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
    fn lets_in(&mut self, sender: Role, unstored: usize) -> bool {
        let is_full = self.unmerged.len() + unstored >= self.limit();
        self.last_full = is_full.then(Instant::now).or(self.last_full);
        !is_full || sender == Role::Depot && self.merges_under_way == 0
    }

    fn forget_merged_and_old(&mut self, view: &View) {
        let now = (view.mainline, view.holds.len() + view.unmergeable.len());
        if self.as_of.replace(now) != Some(now) {
            self.unmerged.retain(|(_, id)| view.is_unheld(id));
        }
        while self.unmerged.pop_front_if(|(came, _)| came.elapsed() >= COUNTED_FOR).is_some() {}
    }
}

impl Backpressure {
    pub fn note_stored(&self, commits: impl Iterator<Item = CommitId>, view: &View) {
        let (mut load, now) = (self.load.lock(), Instant::now());
        load.forget_merged_and_old(view);
        load.unmerged.extend(commits.filter(|id| view.is_unheld(id)).map(|id| (now, id)));
    }

    /// Steps are paced for the vans' links, so while they are made the inbox is no sign of overload.
    pub fn note_merged(&self, stride: Stride, commits: usize, took: Duration) {
        let pace = &mut self.load.lock().pace;
        *pace = match stride {
            Stride::Tick => (MEMORY * pace.0 + commits as f64, MEMORY * pace.1 + took.as_secs_f64()),
            Stride::Step => (0.0, 0.0),
        };
    }
}

/// A merge is under way until this is dropped.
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
        let calm_at = || self.backpressure.load.lock().last_full.map(|at| at + COUNTED_FOR);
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
            let oldest = {
                let mut load = load.lock();
                load.forget_merged_and_old(&self.view());
                if load.lets_in(sender.certificate.role(), self.intake.commits_waiting()) {
                    return Some(first);
                }
                load.unmerged.front().map_or_else(Instant::now, |(came, _)| *came)
            };
            timeout_at(oldest + COUNTED_FOR, changed).await.ok();
        }
    }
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
    fn the_inbox_takes_two_seconds_of_ticks() {
        let limit = |pressure: Backpressure| pressure.load.lock().limit();
        assert_eq!(limit(after_ticks(400, 250)), 3200);
        assert_eq!(limit(after_ticks(1, 250)), SMALLEST_LIMIT);
        assert_eq!(limit(after_ticks(4000, 250)), limits().commits_to_merge);
        let at_night = after_ticks(400, 250);
        at_night.note_merged(Stride::Step, 10, Duration::from_secs(5));
        assert_eq!(limit(at_night), limits().commits_to_merge);
    }

    #[test]
    fn a_full_inbox_keeps_members_out_and_depots_only_during_a_merge() {
        let mut load = after_ticks(400, 250).load.into_inner();
        for (merges, unstored, let_in) in
            [(1, 3199, [true, true]), (0, 3200, [false, true]), (1, 3200, [false, false])]
        {
            load.merges_under_way = merges;
            assert_eq!([Role::Van, Role::Depot].map(|sender| load.lets_in(sender, unstored)), let_in);
        }
    }
}
