//! The faults of a timed night, and which vans each of them strikes.

use std::time::Duration;

use itertools::Itertools;
use larchdb::Result;
use tokio::time::sleep;

use super::ring::{DEPOTS, Ring};
use crate::nights::fleet::Shared;
use crate::trace;

const LASTS: Duration = Duration::from_secs(30);
const LEADER: usize = 0;

/// What goes wrong for 30 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mishap {
    /// The leading depot is killed, and later restarted.
    DeadLeader,
    /// It freezes, with its links open.
    PausedLeader,
    /// Each of its jobs takes seconds.
    StalledLeader,
    /// It cannot reach the other depots.
    CutOffLeader,
    /// Another depot cannot reach the other depots.
    CutOffFollower,
    /// Each depot is cut off with its vans.
    Split,
    /// A tenth of the vans lose power.
    UnpluggedVans,
}

impl Mishap {
    pub(super) async fn strike(self, shared: Shared, ring: Ring) -> Result<()> {
        trace::note(&format!("fault: {self:?}"), "");
        let machines = 0..ring.crowds().end;
        for (one, other) in machines.clone().tuple_combinations().filter(|&(a, b)| self.parts(ring, a, b)) {
            shared.borrow_mut().part(one..one + 1, other..other + 1, LASTS);
        }
        let stopped = machines.filter(|&machine| self.stops(ring, machine)).collect_vec();
        stopped.iter().try_for_each(|&machine| shared.borrow_mut().stop(machine))?;
        match self {
            Mishap::PausedLeader => shared.borrow_mut().pause(LEADER, LASTS),
            Mishap::StalledLeader => shared.borrow_mut().slow_down(LEADER, LASTS),
            _ => {}
        }
        sleep(LASTS).await;
        trace::note("phase: the faults end", "");
        stopped.iter().try_for_each(|&machine| shared.borrow_mut().start(machine))
    }

    fn stops(self, ring: Ring, machine: usize) -> bool {
        match self {
            Mishap::DeadLeader => machine == LEADER,
            Mishap::UnpluggedVans => ring.vans().step_by(10).contains(&machine),
            _ => false,
        }
    }

    fn parts(self, ring: Ring, one: usize, other: usize) -> bool {
        match self {
            Mishap::UnpluggedVans => self.stops(ring, one) || self.stops(ring, other),
            Mishap::Split => self.side(ring, one) != self.side(ring, other),
            _ => one.max(other) < DEPOTS && self.side(ring, one) != self.side(ring, other),
        }
    }

    fn side(self, ring: Ring, machine: usize) -> usize {
        match self {
            Mishap::CutOffLeader => usize::from(ring.home(machine) == LEADER),
            Mishap::CutOffFollower => usize::from(ring.home(machine) == LEADER + 1),
            Mishap::Split => ring.home(machine),
            _ => 0,
        }
    }

    /// Whether the van loses its power or its depot, or has a neighbour on another side.
    pub(super) fn cuts_off(self, ring: Ring, van: usize) -> bool {
        match self {
            Mishap::DeadLeader | Mishap::PausedLeader | Mishap::StalledLeader => ring.home(van) == LEADER,
            Mishap::UnpluggedVans => self.stops(ring, van),
            _ => ring.neighbours(van).iter().any(|&other| self.side(ring, other) != self.side(ring, van)),
        }
    }
}
