//! How many large commits a depot fetches from another at once.
//!
//! A fetch passes several queues at both ends. If a night's hundreds all began together, all would end together, and the
//! first step would wait for the whole day. So most wait here, where those that the leader names can pass them.

use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::coders::Coders;
use super::wanted::ALONE_AT_ONCE;

const FEWEST_AT_ONCE: u32 = 6;
/// A longer link has a fetch under way for each so much of its round trip.
const ROUND_TRIP_EACH: Duration = Duration::from_millis(8);
/// A bulk load, or a commit on a thin link, must not keep the others out.
const LONGEST_STAY: Duration = Duration::from_secs(3);

pub struct Lanes {
    usual: Semaphore,
    urgent: Semaphore,
}

impl Default for Lanes {
    fn default() -> Lanes {
        Lanes { usual: Semaphore::new(ALONE_AT_ONCE), urgent: Semaphore::new(ALONE_AT_ONCE) }
    }
}

impl Lanes {
    /// Runs `fetch` once it has a place. `is_urgent` is asked again whenever the `coders` reconsider.
    pub async fn admit<T>(
        &self,
        round_trip: Duration,
        (coders, is_urgent): (&Coders, impl Fn() -> bool),
        fetch: impl Future<Output = T>,
    ) -> T {
        let at_once = (round_trip.div_duration_f64(ROUND_TRIP_EACH) as u32).max(FEWEST_AT_ONCE);
        let width = (ALONE_AT_ONCE as u32).div_ceil(at_once);
        let urgently = async {
            coders.until(is_urgent).await;
            self.urgent.acquire_many(width).await
        };
        let place = tokio::select! { biased;
            place = self.usual.acquire_many(width) => place,
            place = urgently => place,
        };
        let leaving = async {
            sleep(LONGEST_STAY).await;
            drop(place);
            std::future::pending().await
        };
        tokio::select! { biased; done = fetch => done, never = leaving => never }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::Instant;

    use super::*;

    /// The second at which each of 60 fetches ends. The last becomes urgent after half a second.
    async fn ends(round_trip: Duration, each: Duration) -> Vec<u64> {
        let (lanes, coders, is_named, start) =
            (Lanes::default(), Coders::new(), Cell::new(false), Instant::now());
        let fetch = async |number| {
            lanes
                .admit(round_trip, (&coders, || number == 59 && is_named.get()), async { sleep(each).await })
                .await;
            start.elapsed().as_secs()
        };
        let naming = async {
            sleep(Duration::from_millis(500)).await;
            is_named.set(true);
            coders.reconsider();
        };
        tokio::join!(join_all((0..60).map(fetch)), naming).0
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_fetches_run_at_once_and_one_that_is_named_passes_the_rest() {
        let ends = ends(Duration::from_millis(40), Duration::from_secs(1)).await;
        assert_eq!([ends[5], ends[6], ends[58], ends[59]], [1, 2, 10, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_long_link_nor_a_long_fetch_holds_up_the_rest() {
        assert_eq!(ends(Duration::from_millis(600), Duration::from_secs(1)).await, [1; 60]);
        assert_eq!(ends(Duration::ZERO, Duration::from_secs(100)).await[6], 103);
    }
}
