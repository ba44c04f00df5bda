//! When more peers call than there are file descriptors for, idle links make way.

use std::time::Duration;

use larch_net::{Caller, Listener, Traffic};
use tokio::time::{Instant, sleep_until};

/// Long enough that a van which only waits for its depot to merge is seldom taken for idle.
const IDLE_FOR: Duration = Duration::from_secs(5);
/// More than heartbeats and pings come to in that time.
const MOST_IDLE_BYTES: u64 = 512;

/// The links that a listener has accepted.
pub struct Turns {
    /// Each with its bytes at the last review, if it was there.
    links: Vec<(Caller, Option<u64>)>,
    next_review: Instant,
}

impl Turns {
    pub fn new() -> Turns {
        Turns { links: Vec::new(), next_review: Instant::now() + IDLE_FOR }
    }

    pub fn add(&mut self, caller: Caller) {
        self.links.push((caller, None));
    }

    /// Waits for the next review, and then closes an idle link for each caller that `listener` keeps waiting, oldest first. Their peers dial
    /// again, behind those who are waiting. It is safe to cancel.
    pub async fn review(&mut self, listener: &Listener) {
        sleep_until(self.next_review).await;
        self.next_review = Instant::now() + IDLE_FOR;
        self.links.retain(|(caller, _)| !caller.is_closed());
        let mut waiting = listener.callers_kept_waiting();
        if waiting > 0 {
            tracing::warn!(links = self.links.len(), "peers must take turns; raise the limit on open files");
        }
        for (caller, bytes) in &mut self.links {
            let Traffic { sent, received } = caller.traffic();
            let was_idle = bytes
                .replace(sent + received)
                .is_some_and(|before| sent + received - before <= MOST_IDLE_BYTES);
            if waiting > 0 && was_idle {
                waiting -= 1;
                caller.close_because("other peers are waiting for a turn; try again");
            }
        }
    }
}
