//! Telling a link that was cut from a depot that has been stopped, and so may have been restored.
//!
//! A wait gathers answers over several links. Those from before a restore must not count towards it.

use std::collections::BTreeMap;

use larch_trust::PublicKey;
use tracing_mutex::parkinglot::Mutex;

use crate::sync::Node;
use crate::sync::link::peer::Peer;

pub struct DepotRuns {
    /// Drawn at random when a node starts.
    pub own: u64,
    met: Mutex<BTreeMap<PublicKey, u64>>,
}

impl DepotRuns {
    pub fn new(own: u64) -> DepotRuns {
        DepotRuns { own, met: Mutex::default() }
    }
}

impl Node {
    /// To be called before anything is asked of `peer`.
    pub(super) fn note_run_of(&self, peer: &Peer) {
        let (key, run) = (peer.certificate.key(), peer.profile.run);
        let may_wait = !self.replica.is_depot() && !self.is_brief;
        if may_wait && peer.is_depot() && self.depot_runs.met.lock().get(&key) != Some(&run) {
            match self.replica.restart_waits() {
                Ok(()) => _ = self.depot_runs.met.lock().insert(key, run),
                Err(error) => self.replica.carry_on_after("starting waits afresh", &error),
            }
        }
    }
}
