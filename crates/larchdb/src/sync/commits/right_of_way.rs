//! Keeping the links between depots clear for the commits that a step is waiting on.
//!
//! A depot hears of hundreds of commits before it hears which of them its leader merges first. If it asked for all their
//! parcels at once, those would come behind seconds of others, and its vans would wait as long.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// How much may be on its way from one depot, of commits that no step waits on. Two of any size may.
const BYTES_AHEAD: u64 = 1 << 20;
/// Those give way for no longer, since a download that a step waits on may have stalled.
const LONGEST_YIELD: Duration = Duration::from_secs(1);

/// One link's room for downloads that no step waits on.
pub struct RoomAhead(Semaphore);

impl Default for RoomAhead {
    fn default() -> RoomAhead {
        RoomAhead(Semaphore::new(BYTES_AHEAD as usize))
    }
}

#[derive(Default)]
pub struct RightOfWay {
    urgent: AtomicUsize,
    cleared: Notify,
}

/// Held for the length of a download.
pub enum Passage<'a> {
    Usual { _room: Option<SemaphorePermit<'a>> },
    Urgent(&'a RightOfWay),
}

impl RightOfWay {
    /// Waits until a download of so many `bytes` may begin, which is at once when a step comes to wait on it.
    pub async fn wait<'a>(&'a self, link: &'a RoomAhead, bytes: u64, awaited: impl Future) -> Passage<'a> {
        let usually = async {
            let _room = link.0.acquire_many(bytes.min(BYTES_AHEAD / 2) as u32).await.ok();
            let cleared = self.cleared.notified();
            if self.urgent.load(SeqCst) > 0 {
                timeout(LONGEST_YIELD, cleared).await.ok();
            }
            Passage::Usual { _room }
        };
        tokio::select! { biased;
            _ = awaited => {
                self.urgent.fetch_add(1, SeqCst);
                Passage::Urgent(self)
            }
            passage = usually => passage,
        }
    }
}

impl Drop for Passage<'_> {
    fn drop(&mut self) {
        if let Passage::Urgent(way) = self
            && way.urgent.fetch_sub(1, SeqCst) == 1
        {
            way.cleared.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn what_a_step_waits_on_never_queues_and_holds_others_up_only_briefly() {
        let (way, [link, other]) = (RightOfWay::default(), <[RoomAhead; 2]>::default());
        let usual = |link| way.wait(link, u64::MAX, pending::<()>());
        let ahead = [usual(&link).await, usual(&link).await];
        assert!(usual(&link).now_or_never().is_none() && usual(&other).now_or_never().is_some());

        let urgent = way.wait(&link, u64::MAX, ready(())).now_or_never().unwrap();
        let started = Instant::now();
        usual(&other).await;
        assert_eq!(started.elapsed(), LONGEST_YIELD);

        drop(ahead);
        let mut next = Box::pin(usual(&link));
        assert!(next.as_mut().now_or_never().is_none());
        drop(urgent);
        assert!(next.now_or_never().is_some());
    }
}
