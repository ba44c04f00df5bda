//! Letting something happen at once a few times, and then only at a steady rate.

use std::time::Duration;

use tokio::time::Instant;

pub struct Budget {
    every: Duration,
    /// How far the debt may run ahead of the clock.
    slack: Duration,
    paid_up_at: Instant,
}

impl Budget {
    pub fn new(burst: u32, every: Duration) -> Budget {
        Budget { every, slack: every * (burst - 1), paid_up_at: Instant::now() }
    }

    /// When the next one is allowed.
    pub fn ready_at(&self) -> Instant {
        let now = Instant::now();
        now + self.paid_up_at.duration_since(now).saturating_sub(self.slack)
    }

    pub fn is_spent(&self) -> bool {
        self.paid_up_at > Instant::now() + self.slack
    }

    pub fn spend(&mut self) {
        self.spend_part(1.0);
    }

    /// For something that counts as that `share` of one.
    pub fn spend_part(&mut self, share: f64) {
        let now = Instant::now();
        self.paid_up_at =
            (self.paid_up_at.max(now) + self.every.mul_f64(share)).min(now + self.slack + self.every);
    }
}
