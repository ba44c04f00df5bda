//! Holding one direction of a link to a rate.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Time that was not used may be made up for this long, which covers a late timer.
const SLACK: Duration = Duration::from_millis(100);

pub struct Throttle {
    free_at: Instant,
}

impl Throttle {
    pub fn new() -> Throttle {
        Throttle { free_at: Instant::now() }
    }

    /// Waits for as long as `bytes` take at `rate` bytes a second. A rate of 0 is no limit.
    pub async fn pay(&mut self, bytes: usize, rate: u64) {
        if rate > 0 {
            self.free_at += self.free_at.elapsed().saturating_sub(SLACK);
            self.free_at += Duration::from_secs_f64(bytes as f64 / rate as f64);
            if self.free_at > Instant::now() {
                sleep_until(self.free_at).await;
            }
        }
    }
}
