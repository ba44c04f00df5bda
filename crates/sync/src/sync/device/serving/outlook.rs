//! How a server stands, as all its devices need to know. One of them looks, and the rest share what it saw.

use std::time::Duration;

use tokio::time::Instant;

use super::Host;
use crate::sync::role::Acting;

const FRESH_FOR: Duration = Duration::from_millis(250);
/// About two vans' days.
const EDITS_IN_A_RUSH: u64 = 20_000;
/// Devices are given what there is this often, however long a rush lasts.
const LONGEST_WAIT: Duration = Duration::from_secs(120);
/// Commits that wait for longer with no step are stuck, and not a rush.
const LONGEST_STEP: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Outlook {
    seen: Option<(Instant, Sight)>,
    rush_began: Option<Instant>,
    /// About how many edits have been waiting, and since when.
    backlog: Option<(u64, Instant)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sight {
    /// Many steps are about to follow each other. A slice of each would cost a device more than the edits in it.
    rush_began: Option<Instant>,
}

impl Sight {
    /// Whether a device that was last given a slice at that time should go without for now.
    pub fn puts_off(self, last_sliced: Option<Instant>, now: Instant) -> bool {
        self.rush_began.max(self.rush_began.and(last_sliced)).is_some_and(|since| now - since < LONGEST_WAIT)
    }
}

impl Outlook {
    fn note(&mut self, now: Instant, edits_waiting: u64) -> Sight {
        let has_moved = |&(before, _): &(u64, _)| before.abs_diff(edits_waiting) >= EDITS_IN_A_RUSH / 2;
        self.backlog.take_if(|it| edits_waiting < EDITS_IN_A_RUSH || has_moved(it));
        let is_stuck = now - self.backlog.get_or_insert((edits_waiting, now)).1 > LONGEST_STEP;
        self.rush_began =
            (edits_waiting >= EDITS_IN_A_RUSH && !is_stuck).then(|| self.rush_began.unwrap_or(now));
        self.seen.insert((now, Sight { rush_began: self.rush_began })).1
    }
}

impl Host {
    pub(super) fn outlook(&self) -> Sight {
        let (mut outlook, now, view) = (self.state.serving.outlook.lock(), Instant::now(), self.view());
        match (outlook.seen, self.acting()) {
            (Some((at, sight)), _) if now - at < FRESH_FOR => sight,
            // A busy day's small commits can pass the limit in two seconds, and the next tick takes them all.
            (_, Acting::Depot(depot)) if !depot.is_for_a_tick(&view) => outlook.note(now, view.backlog),
            _ => outlook.note(now, 0),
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
    fn commits_that_cannot_merge_put_devices_off_only_once() {
        let (mut outlook, start) = (Outlook::default(), Instant::now());
        let times = (0..600).map(|second| start + Duration::from_secs(second));
        assert_eq!(times.filter(|&now| outlook.note(now, 50_000).puts_off(Some(now), now)).count(), 61);
    }
}
