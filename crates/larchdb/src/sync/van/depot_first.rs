use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::sync::link::peer::Peer;
use crate::sync::van::follow::Follower;
use crate::sync::view::View;
use crate::sync::waiting::patience::Awaited;

/// A far depot's link opens this much later than a near van's.
const DEPOT_ANSWERS_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct DepotFirst {
    /// Since when only neighbours have had anything to offer.
    neighbours_ahead: Option<Instant>,
}

impl DepotFirst {
    /// Waits for an offer. `best_among` picks one from the peers that it is given.
    pub async fn next<T>(
        &mut self,
        van: &Follower,
        best_among: impl Fn(&View, Vec<Arc<Peer>>) -> Option<(Arc<Peer>, T)>,
    ) -> (Arc<Peer>, T) {
        loop {
            let (changed, view, now) = (van.next_change(), van.view(), Instant::now());
            if let Some(offer) = best_among(&view, van.depots()) {
                self.neighbours_ahead = None;
                return offer;
            }
            let Some((peer, offer)) = best_among(&view, van.peers()) else {
                changed.await;
                continue;
            };
            let due = match van.depots().is_empty() {
                _ if van.is_brief || peer.is_brief || peer.is_depot() => now,
                true => peer.since + DEPOT_ANSWERS_WITHIN,
                false => *self.neighbours_ahead.get_or_insert(now) + Awaited::Route.limit(),
            };
            if due <= now {
                return (peer, offer);
            }
            _ = timeout_at(due, changed).await;
        }
    }
}
