//! When a van tries another depot, and whether it stays there.
//!
//! A van cannot tell a slow depot from a busy fleet by waiting, so it asks a second depot for a few seconds.
//! It leaves its own only for one that is clearly better, and each trial that fails doubles the wait for the next.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::sync::link::pulse::{Pulse, total};
use crate::sync::view::View;

/// Longer than a depot holds back a small step.
const FIRST_PATIENCE: u32 = 12;
const LAST_PATIENCE: u32 = 300;
/// How many idle beats one counts as, if the depot says that others are ahead of it.
const BEHIND_WEIGHT: u32 = 4;
/// A van that has lacked nothing for this long starts afresh.
const CONTENT_AFTER: Duration = Duration::from_secs(60);
const TRIAL_ROUNDS: u32 = 3;
const TRIAL_ROUND: Duration = Duration::from_secs(3);
/// More than the news and the offers of a link that does nothing else.
const TELLING_BYTES: u64 = 32_000;

/// How many idle beats, beyond the busy ones, a van puts up with.
pub struct Patience(u32);

impl Default for Patience {
    fn default() -> Patience {
        Patience(FIRST_PATIENCE)
    }
}

impl Node {
    pub(in crate::sync) async fn until_neglected_by(&self, depot: &Peer, patience: &mut Patience) {
        let (mut pulse, mut idle) = (Pulse::of(&depot.caller), 0u32);
        while idle < patience.0 {
            let waiting = || self.until(Some(depot), |view| self.is_waiting_on(depot, view).then_some(()));
            if timeout(CONTENT_AFTER, waiting()).await.is_err() {
                (*patience, idle) = Default::default();
                continue;
            }
            idle = match pulse.beat().await {
                false if pulse.is_silent() => idle + FIRST_PATIENCE,
                false if depot.state().is_behind => idle + BEHIND_WEIGHT,
                false => idle + 1,
                true if patience.0 == FIRST_PATIENCE && self.may_be_on_a_thin_path(depot) => idle + 1,
                true => idle.saturating_sub(1),
            };
            if !self.is_waiting_on(depot, &self.view()) {
                idle = 0;
            }
        }
        patience.0 = LAST_PATIENCE.min(patience.0 * 2);
    }

    /// A link that is as full as it has ever been may still be thin at the depot's end. That is worth one trial,
    /// unless the van's other links show that such a speed is usual.
    fn may_be_on_a_thin_path(&self, depot: &Peer) -> bool {
        let best = |peer: &Peer| peer.caller.flow().best_received_rate;
        let others =
            self.peers().iter().filter(|it| it.caller != depot.caller).filter_map(|it| best(it)).max();
        let (done, wanted) = self.swarm.progress();
        done < wanted && others.is_none_or(|others| 2 * best(depot).unwrap_or(0) < others)
    }

    fn is_waiting_on(&self, depot: &Peer, view: &View) -> bool {
        let (done, wanted) = self.swarm.progress();
        let state = depot.state();
        let has_more_to_come = state.is_behind || view.inbox_of(self.replica.name()).next().is_some();
        // With steps in hand and nothing to download, the van waits only for itself.
        let has_all = state.commits() <= view.commits || view.reached.contains(&state.mainline());
        done < wanted || (has_more_to_come && has_all)
    }
}

/// Whether `rival` is a round ahead of the van's own depot, or does far more for it.
pub async fn outdoes(rival: &Peer, own: &Peer) -> bool {
    let carried = || [rival, own].map(|peer| total(peer.caller.traffic()));
    for round in 0..2 * TRIAL_ROUNDS {
        let (commits, before) = (rival.state().commits(), carried());
        // A rival that has just got ahead is given the time to stay there.
        if round >= TRIAL_ROUNDS && commits <= own.state().commits() {
            break;
        }
        sleep(TRIAL_ROUND).await;
        let after = carried();
        let does_more = after[0] - before[0] > 3 * (after[1] - before[1]) + TELLING_BYTES;
        if does_more || own.state().commits() < commits {
            return rival.is_depot();
        }
    }
    false
}
