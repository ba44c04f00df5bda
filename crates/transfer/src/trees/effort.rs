//! Which codec a copy's entries take.
//!
//! The strong one saves a third to three quarters of the bytes, for ten times the processor. That saves time only while
//! the link is what everything waits for, and only on cores that would be idle. So each end says what it can spare,
//! reply by reply, and a copy settles on the mix that keeps both the link and the cores busy.

use std::sync::Arc;
use std::time::Duration;

use larch_delta::Effort;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// A link that keeps a finished reply waiting for this long sets the pace. No link of a gigabit a second does.
const LONG_WAIT: Duration = Duration::from_millis(50);
/// Requests leave in bursts, so a receiver may promise this much of its cores' time ahead.
const MOST_PROMISED: Duration = Duration::from_secs(1);
/// Seconds of one core to decode a byte of weight, until that is measured. It is about right for prose.
const FIRST_COST: f64 = 0.25e-6;
/// The cost is that of the dearest recent reply, which counts for this much less after each other one.
const FADING: f64 = 0.95;

/// What a receiver asks for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wish {
    /// Its cores are taken.
    Fast,
    /// The link is so thin that bytes are all that counts.
    Strong,
    /// The server decides.
    Either,
}

/// A quarter of the cores are left for the fast replies, the tree's writer and other work. A lone one is shared.
fn spare(cores: usize) -> usize {
    (cores * 3 / 4).max(1)
}

/// The time that a receiver has for decoding strong replies.
pub struct DecodingBudget {
    cores: usize,
    cost: f64,
    promised_until: Instant,
}

impl DecodingBudget {
    pub fn new(cores: usize, now: Instant) -> DecodingBudget {
        DecodingBudget { cores: spare(cores), cost: FIRST_COST, promised_until: now }
    }

    /// For a reply of about that weight.
    pub fn wish(&mut self, weight: u64, now: Instant) -> Wish {
        if self.promised_until > now + MOST_PROMISED {
            return Wish::Fast;
        }
        let time = Duration::from_secs_f64(weight as f64 * self.cost / self.cores as f64);
        self.promised_until = self.promised_until.max(now) + time;
        Wish::Either
    }

    /// A reply to a wish other than [`Wish::Fast`] took one core that `time`.
    pub fn note(&mut self, weight: u64, time: Duration) {
        // The fixed costs of a small one would say nothing of the next.
        if weight >= super::pace::LEAST_PIECE {
            self.cost = (time.as_secs_f64() / weight as f64).max(self.cost * FADING);
        }
    }
}

/// The cores that a server can give to strong replies that are not essential.
#[derive(Clone)]
pub struct SpareCores(Arc<Semaphore>);

impl SpareCores {
    pub fn among(cores: usize) -> SpareCores {
        SpareCores(Arc::new(Semaphore::new(spare(cores))))
    }

    /// The effort for a link whose last reply waited so long to leave, and the core to hold while encoding.
    pub fn grant(&self, wish: Wish, last_wait: Duration) -> (Effort, Option<OwnedSemaphorePermit>) {
        let is_worth_it = wish == Wish::Either && last_wait >= LONG_WAIT;
        let core = is_worth_it.then(|| self.0.clone().try_acquire_owned().ok()).flatten();
        (if wish == Wish::Strong || core.is_some() { Effort::Strong } else { Effort::Fast }, core)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_spends_only_spare_cores_and_only_for_a_link_that_is_behind() {
        let cores = SpareCores::among(4);
        assert_eq!(cores.grant(Wish::Either, LONG_WAIT / 2).0, Effort::Fast);
        assert_eq!(cores.grant(Wish::Fast, LONG_WAIT).0, Effort::Fast);
        let granted = [(); 4].map(|()| cores.grant(Wish::Either, LONG_WAIT));
        assert_eq!(granted.each_ref().map(|it| it.0 == Effort::Strong), [true, true, true, false]);
        assert_eq!(cores.grant(Wish::Strong, Duration::ZERO).0, Effort::Strong);
        drop(granted);
        assert_eq!(cores.grant(Wish::Either, LONG_WAIT).0, Effort::Strong);
    }

    #[test]
    fn a_receiver_allows_as_many_strong_replies_as_its_spare_cores_can_decode() {
        // It asks for 100 replies a second, for 100 s, and has three cores to spare.
        let allowed = |milliseconds_each: u64| {
            let start = Instant::now();
            let mut budget = DecodingBudget::new(4, start);
            let is_allowed = |number: &u64| {
                budget.note(1 << 20, Duration::from_millis(milliseconds_each));
                budget.wish(1 << 20, start + Duration::from_millis(10 * number)) == Wish::Either
            };
            (0..10_000).filter(is_allowed).count()
        };
        assert!(allowed(20) > 9_950);
        assert!((990..1_020).contains(&allowed(300)));
    }
}
