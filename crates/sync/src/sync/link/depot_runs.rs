//! Telling a link that was only cut from a depot that may have been lost or restored.
//!
//! A wait gathers answers over several links, and only those from one run of one depot add up.

use tracing_mutex::parkinglot::Mutex;

use crate::sync::Node;
use crate::sync::link::peer::Peer;

pub struct DepotRuns {
    /// Drawn at random when a node starts.
    pub own: u64,
    last_met: Mutex<Option<u64>>,
}

impl DepotRuns {
    pub fn new(own: u64) -> DepotRuns {
        DepotRuns { own, last_met: Mutex::default() }
    }
}

impl Node {
    /// To be called before anything is asked of `peer`.
    pub(super) fn note_run_of(&self, peer: &Peer) {
        let run = Some(peer.profile.run);
        let may_wait = !self.replica.is_depot() && !self.is_brief;
        if may_wait && peer.is_depot() && *self.depot_runs.last_met.lock() != run {
            match self.replica.restart_waits() {
                Ok(()) => *self.depot_runs.last_met.lock() = run,
                Err(error) => self.replica.carry_on_after("starting waits afresh", &error),
            }
        }
    }
}
