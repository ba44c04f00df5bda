//! Fetching each commit from one peer only.

use std::collections::btree_map::Entry;

use larch_trust::Role;
use tokio::time::timeout;

use super::Node;
use super::peer::{Peer, VAN_PATIENCE};
use crate::history::CommitId;

impl Node {
    /// Waits while another peer is supplying the commit, but not for ever if that is a van.
    pub(super) async fn claim(&self, peer: &Peer, id: CommitId) -> Option<Claim<'_>> {
        let try_claim = |_: &_| match self.claims.lock().entry(id) {
            Entry::Occupied(_) => None,
            Entry::Vacant(free) => {
                free.insert(peer.certificate.role());
                Some(Claim(self, id))
            }
        };
        loop {
            match timeout(VAN_PATIENCE, self.until(None, try_claim)).await {
                Err(_) if self.claims.lock().get(&id) != Some(&Role::Van) => {}
                claimed => return claimed.ok(),
            }
        }
    }
}

pub struct Claim<'a>(&'a Node, CommitId);

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.claims.lock().remove(&self.1);
        self.0.wake();
    }
}
