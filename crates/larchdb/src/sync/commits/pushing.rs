//! Sending a parcel's first pieces unasked, where the peer is sure to lack them and its link is idle.

use std::convert::Infallible;

use larch_transfer::parcels::PIECE;

use crate::history::CommitId;
use crate::sync::Node;
use crate::sync::link::message::Cargo;
use crate::sync::link::peer::Peer;

/// A van may work a step out for itself, so what is pushed must be a small part of it.
const SMALLEST_STEP: u64 = 16 * PIECE as u64;

impl Node {
    /// Starts a van that is up to date on each new step. One that is older than the link may be partly there.
    pub(in crate::sync) async fn keep_pushing(&self, peer: &Peer) -> Infallible {
        if !self.replica.is_depot() {
            peer.state().maybe_begun = self.view().inbox.keys().copied().collect();
        }
        if !self.replica.is_depot() || peer.is_depot() || peer.is_brief {
            return std::future::pending().await;
        }
        let mut known = self.view().head;
        loop {
            let head = peer.until(|| self.view().head.filter(|&head| Some(head) != known)).await;
            known = Some(head);
            if let Some(parcel) = head.claim.parcel.filter(|parcel| parcel.bytes >= SMALLEST_STEP)
                && head.claim.starts_at(peer.state().mainline())
            {
                self.swarm.push(&peer.caller, parcel);
            }
        }
    }

    /// Starts a van's upload along with the answer that names its parcel.
    pub(in crate::sync) fn push_commit(&self, peer: &Peer, id: CommitId, cargo: &Cargo) {
        if let Cargo::Parcel { parcel, .. } = *cargo
            && !self.replica.is_depot()
            && self.view().inbox.contains_key(&id)
            && peer.state().maybe_begun.insert(id)
        {
            self.swarm.push(&peer.caller, parcel);
        }
    }
}
