//! Noticing that another depot may be making steps of its own.
//!
//! Vans on two chains cannot trade pieces, and chains meet only at a mainline with all that either has merged. So while
//! depots are apart, each merges only what its vans are about to need: journal/depots-that-are-apart.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larch_trust::PublicKey;
use tokio::time::{Instant, sleep, timeout};

use crate::sync::depot::Depot;
use crate::sync::link::peer::Peer;
use crate::{Result, Role};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// By day there are no pings, and only heartbeats are heard.
const BY_DAY_LOOK_EVERY: Duration = Duration::from_secs(5);
/// A wrong doubt only puts off a step that no van needs yet, so it can come far sooner than a failover.
const DOUBT_AFTER: Duration = Duration::from_millis(1500);
/// Silence takes longer than this to close a link.
const HUNG_UP_WITHIN: Duration = Duration::from_secs(8);
/// A depot may be gone for good, and small steps wear the vans' disks.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(60);

/// Another depot that has lately been on this one's chain.
struct Companion {
    link: Arc<Peer>,
    received: u64,
    /// When it was last both heard and on this chain.
    together_at: Instant,
}

impl Depot {
    pub(super) fn is_apart(&self) -> bool {
        self.state.is_apart.load(Relaxed)
    }

    /// Until when the vans have enough, if a step of this depot's own choosing must wait for that.
    pub(super) fn held_until(&self) -> Option<Instant> {
        let pacing = (self.is_apart() && !self.is_hurried()).then(|| self.state.pacing.lock())?;
        Some(pacing.needed_at(pacing.short_step())).filter(|&at| at > Instant::now())
    }

    pub(super) async fn watch_companions(&self) -> Result<()> {
        let mut companions = BTreeMap::new();
        loop {
            self.look_at(&mut companions);
            let is_night = self.state.pacing.lock().is_night();
            let is_apart = is_night && companions.values().any(|it| it.together_at.elapsed() >= DOUBT_AFTER);
            if self.state.is_apart.swap(is_apart, Relaxed) != is_apart {
                tracing::debug!(is_apart, "the depots part or meet");
                self.wake();
            }
            if is_night {
                let quiet = companions.values().filter(|it| it.together_at.elapsed() >= LOOK_EVERY);
                quiet.for_each(|it| it.link.caller.ping());
                sleep(LOOK_EVERY).await;
            } else {
                _ = timeout(BY_DAY_LOOK_EVERY, self.until(None, |_| self.are_vans_busy().then_some(())))
                    .await;
            }
        }
    }

    fn look_at(&self, companions: &mut BTreeMap<PublicKey, Companion>) {
        let mainline = self.view().mainline;
        for link in self.linked(Role::Depot).into_iter().filter(|link| !link.is_brief) {
            let (key, received) = (link.certificate.key(), link.caller.traffic().received);
            let is_heard = companions.get(&key).is_none_or(|it| it.received != received);
            if is_heard && link.state().is_on_chain_of(mainline) {
                companions.insert(key, Companion { link, received, together_at: Instant::now() });
            }
        }
        // A depot that hangs up has stopped, and makes no steps.
        let has_stopped =
            |it: &Companion| it.link.caller.is_closed() && it.together_at.elapsed() < HUNG_UP_WITHIN;
        companions.retain(|_, it| !has_stopped(it) && it.together_at.elapsed() < GIVEN_UP_AFTER);
    }
}
