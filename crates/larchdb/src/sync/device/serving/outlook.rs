//! How a server stands, as all its devices need to know. One of them looks, and the rest share what it saw.

use std::time::Duration;

use larch_store::Batch;
use tokio::time::Instant;

use super::Host;
use crate::replica::commit_if_any;
use crate::tables::HAS_MET_A_DEPOT;
use crate::{Result, Role};

const FRESH_FOR: Duration = Duration::from_millis(250);
/// About two vans' days. By day, and with only devices at work, far fewer wait to be merged.
const EDITS_IN_A_RUSH: u64 = 20_000;
/// Devices are given what there is this often, however long a rush lasts.
const LONGEST_WAIT: Duration = Duration::from_secs(120);
/// Commits that wait for longer with no step are stuck, and not a rush.
const LONGEST_STEP: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Outlook {
    seen: Option<(Instant, Sight)>,
    rush_began: Option<Instant>,
    has_met_a_depot: bool,
    is_meeting_remembered: bool,
    /// About how many edits have been waiting, and since when.
    backlog: Option<(u64, Instant)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sight {
    /// Many steps are about to follow each other. A slice of each would cost a device more than the edits in it.
    rush_began: Option<Instant>,
    /// It has lost all the other depots. They are several, so they probably have each other.
    pub is_cut_off: bool,
}

impl Sight {
    /// Whether a device that was last given a slice at that time should go without for now.
    pub fn puts_off(self, last_sliced: Option<Instant>, now: Instant) -> bool {
        self.rush_began.max(self.rush_began.and(last_sliced)).is_some_and(|since| now - since < LONGEST_WAIT)
    }
}

impl Outlook {
    fn is_first_to_remember(&mut self) -> bool {
        self.has_met_a_depot && !std::mem::replace(&mut self.is_meeting_remembered, true)
    }

    fn note(&mut self, now: Instant, edits_waiting: u64, depots_linked: usize, depots: usize) -> Sight {
        let has_moved = |&(before, _): &(u64, _)| before.abs_diff(edits_waiting) >= EDITS_IN_A_RUSH / 2;
        self.backlog.take_if(|it| edits_waiting < EDITS_IN_A_RUSH || has_moved(it));
        let is_stuck = now - self.backlog.get_or_insert((edits_waiting, now)).1 > LONGEST_STEP;
        self.rush_began =
            (edits_waiting >= EDITS_IN_A_RUSH && !is_stuck).then(|| self.rush_began.unwrap_or(now));
        self.has_met_a_depot |= depots_linked > 0;
        let is_cut_off = self.has_met_a_depot && depots_linked == 0 && depots > 2;
        self.seen.insert((now, Sight { rush_began: self.rush_began, is_cut_off })).1
    }
}

impl Host {
    /// Has the replica keep the fact that it has met a depot, so that a restart does not end its being cut off.
    pub(super) async fn remember_meeting(&self) {
        let (outlook, is_stored) = (&self.state.serving.outlook, self.view().has_met_a_depot);
        if !is_stored && outlook.lock().is_first_to_remember() {
            let storing = self.work(|host| -> Result<()> {
                let (session, mut batch) = (host.replica.session()?, Batch::default());
                if !HAS_MET_A_DEPOT.has(&session, &())? {
                    HAS_MET_A_DEPOT.set(&mut batch, &(), &());
                }
                commit_if_any(&session, batch)
            });
            _ = storing.await.inspect_err(|error| tracing::debug!(%error, "cannot note a link to a depot"));
        }
    }

    pub(super) fn outlook(&self) -> Sight {
        let (mut outlook, now, view) = (self.state.serving.outlook.lock(), Instant::now(), self.view());
        match outlook.seen {
            Some((at, sight)) if now - at < FRESH_FOR => sight,
            _ if !self.replica.duties().merges => outlook.note(now, 0, 0, 0),
            _ => {
                let linked = self.linked(Role::Depot).iter().filter(|depot| !depot.is_brief).count();
                outlook.has_met_a_depot |= view.has_met_a_depot;
                outlook.note(now, view.backlog, linked, view.roster.depots().count())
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
            let is_given = !outlook.note(now, waiting, 0, 1).puts_off(last, now);
            last = is_given.then_some(now).or(last);
            is_given
        };
        assert_eq!(Vec::from_iter((0..302).filter(is_given)), [120, 240, 300, 301]);
    }

    #[test]
    fn commits_that_cannot_merge_put_devices_off_only_once() {
        let (mut outlook, start) = (Outlook::default(), Instant::now());
        let times = (0..600).map(|second| start + Duration::from_secs(second));
        assert_eq!(times.filter(|&now| outlook.note(now, 50_000, 0, 1).puts_off(Some(now), now)).count(), 61);
    }

    #[test]
    fn only_a_depot_that_has_lost_several_is_cut_off() {
        let after = |linked: &[usize], depots| {
            let mut outlook = Outlook::default();
            linked
                .iter()
                .map(|&it| outlook.note(Instant::now(), 0, it, depots).is_cut_off)
                .collect::<Vec<_>>()
        };
        assert_eq!(after(&[0, 2, 1, 0, 1], 3), [false, false, false, true, false]);
        assert_eq!(after(&[1, 0], 2), [false, false]);
    }
}
