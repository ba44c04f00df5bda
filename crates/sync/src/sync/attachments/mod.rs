//! Moving attachments, on the channel that gives way to all others.
//!
//! Whoever wants something does the asking, so the same calls serve vans, depots and devices. A replica that owes an
//! attachment [gives](giving) it, and one that wants to read it [fetches](fetching) it. One that has met no attachment
//! says nothing at all.

mod answering;
mod fetching;
mod giving;
pub(crate) mod message;
mod one_off;
mod purging;
mod reading;
mod shared;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larch_attachments::Id;
use larch_core::replica::attachments::Arriving;
use tokio::time::{Instant, sleep, timeout};
use tracing_mutex::parkinglot::Mutex;

pub use self::reading::FetchedAttachments;
use self::window::Window;
use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::sync::role::Acting;
use crate::{Attachments, Result};

const GIVING: &str = "passing attachments on";
const TIDY_EVERY: Duration = Duration::from_secs(24 * 3600);
/// Nothing tells a process that a volume has gone, or is back.
const LOOK_AT_VOLUME_EVERY: Duration = Duration::from_secs(5);

/// What one link keeps about attachments.
#[derive(Default)]
pub struct AttachmentLink {
    /// The peer's uploads. The lock is fair, so their pieces are written in the order that they came.
    arriving: tokio::sync::Mutex<BTreeMap<Id, Box<Arriving>>>,
    up: Window,
    down: Window,
    /// What this end has handed to a van, to carry.
    carried: Mutex<BTreeSet<Id>>,
    /// How many waits had begun when a depot last answered for all of this van's cache, by this link.
    checked_after_waits: Mutex<Option<u64>>,
    /// When the peer last refused one.
    refused: Mutex<Option<Instant>>,
    /// The calls that are open, or that were when the link ended.
    unanswered: AtomicUsize,
}

impl AttachmentLink {
    pub fn awaits_an_answer(&self) -> bool {
        self.unanswered.load(Relaxed) > 0
    }

    /// How many the far end has stored, or this end has.
    pub fn pieces_carried(&self) -> u64 {
        self.up.arrived() + self.down.arrived()
    }
}

/// Where a van's check of its cache was when its link broke, and how many waits had begun before that check did.
pub type CacheCheck = Mutex<Option<(u64, Id)>>;

/// A node, at its work on attachments.
#[derive(Clone, Copy)]
pub(in crate::sync) struct Porter<'a>(&'a Node);

impl Node {
    pub(in crate::sync) fn porter(&self) -> Porter<'_> {
        Porter(self)
    }
}

impl Porter<'_> {
    async fn read<T: Send + 'static>(
        self,
        job: impl FnOnce(Attachments) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.0.work(|node| job(node.replica.attachments())).await
    }

    async fn write<T: Send + 'static>(
        self,
        job: impl FnOnce(Attachments) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.0.write(|node| job(node.replica.attachments())).await
    }

    /// The peers to turn to for what is not here: a depot's other depots, and a van's ways to one.
    fn onward(self) -> Vec<Arc<Peer>> {
        let mut peers = match self.0.acting() {
            Acting::Van(_) if self.0.slicing.is_device() => self.0.peers(),
            Acting::Van(van) => van.upstream(),
            Acting::Depot(_) => self.0.depots(),
        };
        peers.retain(|peer| !peer.caller.is_closed());
        peers.sort_by_key(|peer| !peer.is_depot());
        peers
    }

    /// A serving node's own part.
    pub async fn run(self) -> Infallible {
        tokio::select! { biased;
            never = self.0.retrying("fetching attachments", || self.fetch_for_readers()) => never,
            never = self.0.retrying("mending attachments", || self.keep_mending()) => never,
            never = self.0.retrying("scrubbing attachments", || self.scrub()) => never,
            never = self.0.retrying("tidying attachments", || self.keep_tidy()) => never,
        }
    }

    async fn scrub(self) -> Result<()> {
        self.0.until(None, |view| (view.attachments.owed > 0).then_some(())).await;
        sleep(Duration::from_secs(3600 - self.0.replica.now() % 3600)).await;
        self.write(|it| it.scrub()).await
    }

    async fn keep_tidy(self) -> Result<()> {
        if !self.0.replica.attachments().has_folder() {
            self.0.until(None, |view| (view.attachments != Default::default()).then_some(())).await;
        }
        while self.read(|it| it.is_volume_away()).await? {
            sleep(LOOK_AT_VOLUME_EVERY).await;
        }
        self.write(|it| it.tidy()).await?;
        let placing = async {
            loop {
                let mut roster =
                    self.0.until(None, |view| (view.attachments.owed > 0).then(|| view.roster.clone())).await;
                self.write(|it| it.place_again()).await?;
                let depots =
                    |roster: &larch_trust::Roster| Vec::from_iter(roster.depots().map(|it| it.key()));
                let before = depots(&roster);
                let has_changed = |view: &crate::sync::view::View| {
                    let is_new =
                        !Arc::ptr_eq(&std::mem::replace(&mut roster, view.roster.clone()), &view.roster);
                    (is_new && depots(&roster) != before).then_some(())
                };
                self.0.until(None, has_changed).await;
            }
        };
        tokio::select! { biased;
            placed = timeout(TIDY_EVERY, placing) => placed.unwrap_or(Ok(())),
            gone = self.until_volume_is_missed() => gone,
        }
    }

    async fn until_volume_is_missed(self) -> Result<()> {
        loop {
            sleep(LOOK_AT_VOLUME_EVERY).await;
            if self.read(|it| Ok(it.is_volume_away()? || it.do_purges_wait()?)).await? {
                return Ok(());
            }
        }
    }

    /// A serving node's part on one link.
    pub async fn attend(self, peer: &Arc<Peer>) -> Infallible {
        // The end that runs a one-off sync does all of it.
        if self.0.is_brief || peer.is_brief {
            return std::future::pending().await;
        }
        tokio::select! { biased;
            never = self.0.retrying("passing purges on", || self.keep_purges_level(peer)) => never,
            never = self.0.retrying(GIVING, || self.keep_giving(peer)) => never,
            never = self.0.retrying("checking attachments", || self.keep_checking(peer)) => never,
        }
    }

    fn are_depots(self, peer: &Peer) -> bool {
        matches!(self.0.tie_to(peer), crate::sync::role::Tie::DepotToDepot(_))
    }
}
