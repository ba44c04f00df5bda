//! A device may deliver one commit on two links. They share its parcel, which the first to unpack it removes.
//! So only one at a time may fetch or read it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use larch_history::CommitId;
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;
use tracing_mutex::parkinglot::Mutex;

#[derive(Default)]
pub struct CommitLocks(Mutex<BTreeMap<CommitId, Arc<tokio::sync::Mutex<()>>>>);

pub struct Turn(OwnedMutexGuard<()>);

impl CommitLocks {
    pub async fn turn(&self, id: CommitId) -> Turn {
        let lock = {
            let mut locks = self.0.lock();
            locks.retain(|_, lock| Arc::strong_count(lock) > 1);
            locks.entry(id).or_default().clone()
        };
        Turn(lock.lock_owned().await)
    }
}

impl Turn {
    /// `None` if the fetch makes no progress while another link waits, since this one may be dead. It may also be
    /// only slow, so it then has twice the `patience` for its next turn.
    pub async fn unless_stalled<T>(
        &self,
        fetch: impl Future<Output = T>,
        progress: impl Fn() -> u64,
        patience: &mut Duration,
    ) -> Option<T> {
        let mut fetch = pin!(fetch);
        loop {
            let before = progress();
            if let Ok(fetched) = timeout(*patience, &mut fetch).await {
                return Some(fetched);
            } else if progress() == before && self.is_awaited() {
                *patience = patience.saturating_mul(2);
                return None;
            }
        }
    }

    fn is_awaited(&self) -> bool {
        // The list of locks has one reference, and this turn another.
        Arc::strong_count(OwnedMutexGuard::mutex(&self.0)) > 2
    }
}

#[cfg(test)]
mod tests {
    use larch_history::Slice;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Whether a fetch of 100 s ends in its first turn, and the seconds that a rival then has waited.
    async fn slow_fetch(makes_progress: bool, has_a_rival: bool) -> (bool, u64) {
        let (locks, start) = (CommitLocks::default(), Instant::now());
        let turn = locks.turn(Slice::ENTRY).await;
        let first = async move {
            let progress = || if makes_progress { start.elapsed().as_secs() } else { 0 };
            let (fetch, mut patience) = (sleep(Duration::from_secs(100)), Duration::from_secs(20));
            turn.unless_stalled(fetch, progress, &mut patience).await.is_some()
        };
        let rival = async {
            if has_a_rival {
                locks.turn(Slice::ENTRY).await;
            }
            start.elapsed().as_secs()
        };
        tokio::join!(first, rival)
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_gives_up_its_turn_only_if_it_stalls_while_another_waits() {
        assert_eq!(slow_fetch(true, true).await, (true, 100));
        assert_eq!(slow_fetch(false, true).await, (false, 20));
        assert_eq!(slow_fetch(false, false).await, (true, 0));
    }
}
