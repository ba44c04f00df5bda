//! Depots share the decoding of a night: each decodes its own vans' commits, and passes them on with their old values.
//!
//! That is about six times the bytes, so it is only for a fast link. Patches never fill one, and only trying tells.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use larch_history::CommitId;
use larch_transfer::Parcel;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, timeout};
use tracing_mutex::parkinglot::Mutex;

use crate::Result;
use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::sync::role::Tie;

/// With fewer commits on their way here than this, the cores keep up with patches.
const RUSH: usize = 8;
/// Bytes a second. One of eight depots then passes on its share of a day in under twenty seconds.
const FAST: u64 = 5_000_000;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A link that proved slow keeps to patches for this long, and for twice as long after each further try.
const RESTS: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(3600));

/// Until when a link carries no decoded commits, and how long that rest is.
#[derive(Default)]
pub struct Slowness(Option<(Instant, Duration)>);

impl Slowness {
    fn holds(&self) -> bool {
        self.0.is_some_and(|(until, _)| Instant::now() < until)
    }

    fn note(&mut self) {
        if !self.holds() {
            let rest = self.0.map_or(RESTS.0, |(_, last)| RESTS.1.min(2 * last));
            self.0 = Some((Instant::now() + rest, rest));
        }
    }
}

/// The commits that are being packed for other depots, which all ask for each at once.
#[derive(Default)]
pub struct Packings(Mutex<BTreeMap<CommitId, Weak<tokio::sync::Mutex<()>>>>);

impl Packings {
    /// Waits until nobody else is packing the commit. Its parcel is then likely to be on the shelf.
    pub async fn turn(&self, id: CommitId) -> OwnedMutexGuard<()> {
        let lock = {
            let mut all = self.0.lock();
            all.retain(|_, lock| lock.strong_count() > 0);
            let lock = all.get(&id).and_then(Weak::upgrade).unwrap_or_default();
            all.insert(id, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }
}

impl Node {
    pub(super) fn wants_decoded_from(&self, peer: &Peer) -> bool {
        let is_a_rush = self.claims.lock().len() >= RUSH;
        is_a_rush && matches!(self.tie_to(peer), Tie::DepotToDepot(_)) && !peer.state().slowness.holds()
    }

    /// False if the link is too slow for it, so that the commit is better asked for as patches.
    pub(super) async fn fetch_decoded(&self, peer: &Peer, parcel: Parcel) -> Result<bool> {
        let mut fetch = self.swarm.fetch(parcel, peer.name());
        while !peer.state().slowness.holds() {
            if let Ok(fetched) = timeout(LOOK_EVERY, &mut fetch).await {
                return Ok(fetched.map(|()| true)?);
            }
            if peer.caller.received_rate_within(LOOK_EVERY / 2) < FAST {
                tracing::debug!(peer = peer.name(), "a link is too slow for decoded commits");
                peer.state().slowness.note();
            }
        }
        drop(fetch);
        Ok(self.work(move |node| node.shelf.remove(parcel.id)).await.map(|()| false)?)
    }
}
