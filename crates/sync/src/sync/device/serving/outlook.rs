//! How a server stands, as all its devices need to know. One of them looks, and the rest share what it saw.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::Serving;
use crate::sync::Node;

const FRESH_FOR: Duration = Duration::from_millis(250);
/// Smaller commits are somebody's saves, which a colleague may be waiting for. However many come, they make no rush.
pub const EDITS_IN_A_DAY: u64 = 100;
/// About two vans' days.
const EDITS_IN_A_RUSH: u64 = 20_000;
/// Devices are given what there is this often, however long a rush lasts.
const LONGEST_WAIT: Duration = Duration::from_secs(120);
/// Commits that wait for longer with no step are stuck, and not a rush.
const LONGEST_STEP: Duration = Duration::from_secs(60);
/// Days that merge as quickly as they come make a rush too: so many edits within this time, besides the largest step's.
const STREAM: (u64, Duration) = (4_000, Duration::from_secs(2));
const LONGEST_WAIT_IN_A_STREAM: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Outlook {
    seen: Option<(Instant, Sight)>,
    rush_began: Option<Instant>,
    /// About how many edits have been waiting, and since when.
    backlog: Option<(u64, Instant)>,
    /// The edits of the days in the latest steps.
    merged: VecDeque<(Instant, u64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sight {
    /// Many steps are about to follow each other. A slice of each would cost a device more than the edits in it.
    rush_began: Option<Instant>,
    longest_wait: Duration,
}

impl Sight {
    pub fn rush_so_far(self) -> Duration {
        self.rush_began.map_or(Duration::ZERO, |it| it.elapsed())
    }

    /// Whether a device that was last given a slice at that time should go without for now.
    pub fn puts_off(self, last_sliced: Option<Instant>, now: Instant) -> bool {
        self.rush_began
            .max(self.rush_began.and(last_sliced))
            .is_some_and(|since| now - since < self.longest_wait)
    }
}

impl Outlook {
    pub fn note_merged(&mut self, now: Instant, edits: u64) {
        self.merged.retain(|&(at, _)| now - at < STREAM.1);
        self.merged.push_back((now, edits));
    }

    fn is_streaming(&self, now: Instant) -> bool {
        let edits = self.merged.iter().filter(|&&(at, _)| now - at < STREAM.1).map(|&(_, edits)| edits);
        edits.clone().fold(0, u64::saturating_add) - edits.max().unwrap_or(0) >= STREAM.0
    }

    fn note(&mut self, now: Instant, edits_waiting: u64) -> Sight {
        let has_moved = |&(before, _): &(u64, _)| before.abs_diff(edits_waiting) >= EDITS_IN_A_RUSH / 2;
        self.backlog.take_if(|it| edits_waiting < EDITS_IN_A_RUSH || has_moved(it));
        let is_stuck = now - self.backlog.get_or_insert((edits_waiting, now)).1 > LONGEST_STEP;
        let is_backed_up = edits_waiting >= EDITS_IN_A_RUSH && !is_stuck;
        self.rush_began = (is_backed_up || self.is_streaming(now)).then(|| self.rush_began.unwrap_or(now));
        let longest_wait = if is_backed_up { LONGEST_WAIT } else { LONGEST_WAIT_IN_A_STREAM };
        self.seen.insert((now, Sight { rush_began: self.rush_began, longest_wait })).1
    }
}

impl Serving {
    pub fn outlook(&self, node: &Node) -> Sight {
        let (mut outlook, now, view) = (self.outlook.lock(), Instant::now(), node.view());
        match outlook.seen {
            Some((at, sight)) if now - at < FRESH_FOR => sight,
            _ if !node.replica.duties().merges => Sight::default(),
            _ => {
                let sizes = view.unheld().map(|id| view.edits_in([id]));
                outlook.note(now, sizes.filter(|&it| it >= EDITS_IN_A_DAY).fold(0, u64::saturating_add))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_rush_gives_a_device_a_slice_every_two_minutes_and_one_at_its_end() {
        let (mut outlook, start, mut last) = (Outlook::default(), Instant::now(), None);
        let is_given = |&second: &u64| {
            let (now, waiting) =
                (start + Duration::from_secs(second), 20_000 * 300u64.saturating_sub(second));
            let is_given = !outlook.note(now, waiting).puts_off(last, now);
            last = is_given.then_some(now).or(last);
            is_given
        };
        assert_eq!(Vec::from_iter((0..302).filter(is_given)), [120, 240, 300, 301]);
    }

    #[test]
    fn days_that_merge_as_they_come_are_a_rush_and_one_large_step_is_none() {
        let given = |edits_at: fn(u64) -> u64| {
            let (mut outlook, start, mut last) = (Outlook::default(), Instant::now(), None);
            let is_given = |&tick: &u64| {
                let now = start + Duration::from_millis(250 * tick);
                outlook.note_merged(now, edits_at(tick));
                let is_given = !outlook.note(now, 0).puts_off(last, now);
                last = is_given.then_some(now).or(last);
                is_given
            };
            Vec::from_iter((0..168).filter(is_given))
        };
        assert_eq!(given(|tick| if tick < 160 { 5000 } else { 0 }), [0, 61, 121, 166, 167]);
        assert_eq!(given(|tick| if tick % 20 == 0 { 50_000 } else { 200 }).len(), 168);
    }

    #[test]
    fn commits_that_cannot_merge_put_devices_off_only_once() {
        let (mut outlook, start) = (Outlook::default(), Instant::now());
        let times = (0..600).map(|second| start + Duration::from_secs(second));
        assert_eq!(times.filter(|&now| outlook.note(now, 50_000).puts_off(Some(now), now)).count(), 61);
    }
}
