//! How each member stood when it was last linked to this replica.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use larch_history::CommitId;
use larch_net::Traffic;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::exchange::sightings::{
    LarchVersion, Offered, Sighting, read_sightings, sightings_edition, store_sightings,
};
use crate::sync::Node;
use crate::sync::depot::Depot;
use crate::sync::link::peer::Peer;
use crate::sync::report::tonight::{HOUR, LONGEST_NIGHT};
use crate::{Hash, Replica, Result};

/// For a depot's links that stay up. One write covers every member.
const SAVE_EVERY: Duration = Duration::from_secs(60);
/// However many links end, or bring offers.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// Enough to say that a member has much to deliver.
const MOST_OFFERS_KEPT: usize = 1024;

#[derive(Default)]
pub struct Sightings {
    pub by_name: BTreeMap<String, Sighting>,
    /// The members that have told this node what they have to deliver.
    have_offered: BTreeSet<String>,
    unsaved: BTreeSet<String>,
    /// The last edition of the stored ones that holds nothing newer than these.
    edition: Option<Hash>,
    save_soon: Arc<Notify>,
    /// On all links, since the node started.
    pub total: Traffic,
}

/// The first clock hour whose traffic may still count as tonight's.
fn oldest_hour(now: u64) -> u64 {
    now.saturating_sub(LONGEST_NIGHT) / HOUR
}

impl Sighting {
    /// From the start of the clock hour that `time` is in.
    pub fn traffic_since(&self, time: u64) -> Traffic {
        let hours = self.hours.range(time / HOUR..).map(|(_, bytes)| bytes);
        Traffic { sent: hours.clone().map(|it| it.0).sum(), received: hours.map(|it| it.1).sum() }
    }
}

impl Sightings {
    pub fn read(replica: &Replica) -> Result<Sightings> {
        let edition = Some(sightings_edition(&replica.session()?)?);
        Ok(Sightings { by_name: read_sightings(replica, |_, _| true)?, edition, ..Sightings::default() })
    }
}

impl Node {
    pub(in crate::sync) fn sight(&self, peer: &Peer) {
        // Until a peer has spoken, its mainline would read as the empty one.
        if peer.state().news_heard == 0 {
            return;
        }
        let mut sightings = self.sightings.lock();
        let (status, time) = (peer.status(), self.replica.now());
        let counted = std::mem::replace(&mut *peer.counted.lock(), status.traffic);
        let (sent, received) =
            (status.traffic.sent - counted.sent, status.traffic.received - counted.received);
        let old = sightings.by_name.remove(&status.name);
        let (mut hours, mut offered) = old.map(|old| (old.hours, old.offered)).unwrap_or_default();
        hours.retain(|hour, _| (oldest_hour(time)..=time / HOUR).contains(hour));
        let hour = hours.entry(time / HOUR).or_default();
        *hour = (hour.0 + sent, hour.1 + received);
        // A barred commit is not the carrier's to deliver.
        peer.state().withheld.keys().for_each(|id| _ = offered.0.remove(id));
        sightings.total.sent += sent;
        sightings.total.received += received;
        sightings.unsaved.insert(status.name.clone());
        let (mainline, commits, version) =
            (status.mainline, status.commits, Some(LarchVersion(peer.version())));
        let sighting =
            Sighting { time, mainline, commits, hours, offered, version, is_device: peer.is_device() };
        sightings.by_name.insert(status.name, sighting);
    }

    pub(in crate::sync) fn sight_leaving(&self, peer: &Peer) {
        self.sight(peer);
        self.sightings.lock().save_soon.notify_one();
    }

    /// The peer has answered that it no longer has a commit to give.
    pub(in crate::sync) fn sight_withdrawal(&self, peer: &Peer, id: CommitId) {
        let Sightings { by_name, unsaved, save_soon, .. } = &mut *self.sightings.lock();
        if by_name.get_mut(peer.name()).is_some_and(|seen| seen.offered.0.remove(&id)) {
            unsaved.insert(peer.name().into());
            save_soon.notify_one();
        }
    }

    /// Takes in what other processes have seen since, such as a `sync` beside this server.
    pub(in crate::sync) fn refresh_sightings(&self) -> Result<()> {
        let current = Some(sightings_edition(&self.replica.session()?)?);
        if self.sightings.lock().edition == current {
            return Ok(());
        }
        let is_newer = |by_name: &BTreeMap<String, Sighting>, name: &str, stored: &Sighting| {
            by_name.get(name).is_none_or(|own| (stored.time, stored.commits) > (own.time, own.commits))
        };
        // The lock is not held while the disk is read, since every link needs it.
        let newer =
            read_sightings(&self.replica, |name, it| is_newer(&self.sightings.lock().by_name, name, it))?;
        let Sightings { by_name, edition, .. } = &mut *self.sightings.lock();
        *edition = current;
        for (name, stored) in newer {
            if is_newer(by_name, &name, &stored) {
                by_name.insert(name, stored);
            }
        }
        Ok(())
    }

    pub(in crate::sync) async fn keep_sightings(&self) -> Infallible {
        let save_soon = self.sightings.lock().save_soon.clone();
        let save_later = || async {
            tokio::select! { biased;
                () = save_soon.notified() => {}
                () = sleep(SAVE_EVERY), if self.replica.duties().judges_members => {}
            }
            self.work(Node::save_sightings).await?;
            sleep(LEAST_PAUSE).await;
            Ok(())
        };
        self.retrying("noting sightings", save_later).await
    }

    /// Makes durable how its peers stand. [`serve`](Node::serve) does so when a link ends, and on a depot
    /// at an offer and every minute. Call it once more before exiting.
    pub fn save_sightings(&self) -> Result<()> {
        self.peers().iter().for_each(|peer| self.sight(peer));
        let mut sightings = self.sightings.lock();
        let names = std::mem::take(&mut sightings.unsaved);
        let unsaved =
            Vec::from_iter(names.iter().map(|name| (name.clone(), sightings.by_name[name].clone())));
        drop(sightings);
        let saved = store_sightings(&self.replica, &unsaved);
        let [before, after] = saved.inspect_err(|_| self.sightings.lock().unsaved.extend(names))?;
        let edition = &mut self.sightings.lock().edition;
        *edition = (*edition == Some(before)).then_some(after);
        Ok(())
    }

    /// [`save_sightings`](Node::save_sightings) for a node that made one visit, and began knowing nothing.
    /// A failure, as on a full disk, must not fail the visit.
    pub(in crate::sync) fn note_visit(&self) {
        let is_met = |name: &str, _: &Sighting| self.sightings.lock().by_name.contains_key(name);
        let noted = read_sightings(&self.replica, is_met).and_then(|stored| {
            let mut sightings = self.sightings.lock();
            let Sightings { by_name, have_offered, .. } = &mut *sightings;
            for (name, seen) in by_name {
                let Some(earlier) = stored.get(name) else { continue };
                for (&hour, bytes) in earlier.hours.range(oldest_hour(seen.time)..) {
                    let sum = seen.hours.entry(hour).or_default();
                    *sum = (sum.0 + bytes.0, sum.1 + bytes.1);
                }
                if !have_offered.contains(name) {
                    seen.offered = earlier.offered.clone();
                }
            }
            drop(sightings);
            self.save_sightings()
        });
        _ = noted.inspect_err(|error| self.replica.carry_on_after("noting how a peer stood", error));
    }
}

impl Depot {
    /// Remembers what a peer has to deliver, in case its link drops.
    pub(in crate::sync) fn sight_offers(&self, peer: &Peer, offers: &[CommitId]) {
        // A link's first news offers all that is left, which may be nothing.
        let is_first = peer.state().news_heard == 1;
        self.note_offers(peer, offers, is_first);
    }

    /// A device sends its commits unasked, and oldest first. The last that it sent stand for its offers.
    pub(in crate::sync) fn sight_delivery(&self, device: &Peer, commits: &[CommitId]) {
        self.note_offers(device, commits, !commits.is_empty());
    }

    fn note_offers(&self, peer: &Peer, offers: &[CommitId], are_all: bool) {
        if offers.is_empty() && !are_all {
            return;
        }
        self.sight(peer);
        let Sightings { by_name, have_offered, unsaved, save_soon, .. } = &mut *self.sightings.lock();
        let Some(Sighting { offered, .. }) = by_name.get_mut(peer.name()) else { return };
        have_offered.insert(peer.name().into());
        if offers.is_empty() && offered.0.is_empty() {
            return;
        }
        if are_all {
            *offered = Offered::default();
        }
        offered.0.extend(offers);
        while offered.0.len() > MOST_OFFERS_KEPT {
            offered.0.pop_first();
        }
        unsaved.insert(peer.name().into());
        save_soon.notify_one();
    }
}
