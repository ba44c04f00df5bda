//! How each member stood when it was last linked to this replica.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use larch_net::Traffic;

use super::Node;
use super::peer::Peer;
use crate::exchange::sightings::{Sighting, read_sightings, store_sightings};
use crate::{Replica, Result};

/// One write covers every member, and a crash forgets only this much.
const SAVE_EVERY: Duration = Duration::from_secs(60);
const HOUR: u64 = 3600;
/// What "recent" means: long enough to cover last night in the morning, and not the night before.
pub const RECENT_HOURS: u64 = 12;

#[derive(Default)]
pub struct Sightings {
    pub by_name: BTreeMap<String, Sighting>,
    unsaved: BTreeSet<String>,
    /// On all links, since the node started.
    pub total: Traffic,
}

/// The start of the recent hours, in Unix seconds. The hour under way is the last of them.
pub fn recent_start(now: u64) -> u64 {
    (now / HOUR).saturating_sub(RECENT_HOURS - 1) * HOUR
}

impl Sighting {
    pub fn recent_traffic(&self, now: u64) -> Traffic {
        let hours = self.hours.range(recent_start(now) / HOUR..).map(|(_, bytes)| bytes);
        Traffic { sent: hours.clone().map(|it| it.0).sum(), received: hours.map(|it| it.1).sum() }
    }
}

impl Sightings {
    pub fn read(replica: &Replica) -> Result<Sightings> {
        Ok(Sightings { by_name: read_sightings(replica)?, ..Sightings::default() })
    }
}

impl Node {
    pub(super) fn sight(&self, peer: &Peer) {
        // Until a peer has spoken, its mainline would read as the empty one.
        if peer.state().news_heard == 0 {
            return;
        }
        let mut sightings = self.sightings.lock();
        let (status, time) = (peer.status(), self.replica.now());
        let counted = std::mem::replace(&mut *peer.counted.lock(), status.traffic);
        let (sent, received) =
            (status.traffic.sent - counted.sent, status.traffic.received - counted.received);
        let mut hours = sightings.by_name.remove(&status.name).map(|old| old.hours).unwrap_or_default();
        hours.retain(|hour, _| (recent_start(time)..=time).contains(&(hour * HOUR)));
        let hour = hours.entry(time / HOUR).or_default();
        *hour = (hour.0 + sent, hour.1 + received);
        sightings.total.sent += sent;
        sightings.total.received += received;
        sightings.unsaved.insert(status.name.clone());
        sightings.by_name.insert(
            status.name,
            Sighting { time, mainline: status.mainline, commits: status.commits, hours },
        );
    }

    pub(super) async fn keep_sightings(&self) -> Infallible {
        let save_later = || async {
            tokio::time::sleep(SAVE_EVERY).await;
            self.work(Node::save_sightings).await
        };
        self.retrying("noting sightings", save_later).await
    }

    /// On a depot, makes durable how its peers stand. [`serve`](Node::serve) does so every minute;
    /// call it once more before exiting.
    pub fn save_sightings(&self) -> Result<()> {
        self.peers().iter().for_each(|peer| self.sight(peer));
        let mut sightings = self.sightings.lock();
        let names = std::mem::take(&mut sightings.unsaved);
        let unsaved =
            Vec::from_iter(names.iter().map(|name| (name.clone(), sightings.by_name[name].clone())));
        drop(sightings);
        let saved = store_sightings(&self.replica, &unsaved);
        saved.inspect_err(|_| self.sightings.lock().unsaved.extend(names))
    }
}
