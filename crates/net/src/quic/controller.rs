//! A congestion controller for thin links that lose packets at random.
//!
//! A loss counts only when a queue stands on the path, or when losses are too many to be a radio's. The window
//! then falls to what the path delivers, so the link stays full and others who share it get their part.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

const FIRST_PACKETS: f64 = 20.0;
const LEAST_PACKETS: f64 = 4.0;
/// Delay beyond the shortest round trip that is taken for a queue.
const QUEUE: f64 = 0.025;
const TOO_MUCH_LOSS: f64 = 0.12;
const DEEPEST_CUT: f64 = 0.7;
const FIRST_GROWTH: f64 = 1.0 / 64.0;

pub struct Factory;

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let packet = f64::from(mtu);
        Box::new(QueueAware {
            packet,
            window: FIRST_PACKETS * packet,
            is_starting: true,
            growth: FIRST_GROWTH,
            rates: [0.0; 4],
            best_ever: 0.0,
            just_cut: false,
            round: Round::new(now),
        })
    }
}

#[derive(Clone)]
struct QueueAware {
    packet: f64,
    window: f64,
    is_starting: bool,
    /// The share by which the window grows after a round with no queue. It doubles each time.
    growth: f64,
    /// Bytes a second in the last rounds.
    rates: [f64; 4],
    best_ever: f64,
    just_cut: bool,
    round: Round,
}

/// It ends when a packet that was sent in it is acknowledged.
#[derive(Clone)]
struct Round {
    began: Instant,
    acked: f64,
    lost: f64,
    was_full: bool,
    quickest: Duration,
}

impl Round {
    fn new(began: Instant) -> Round {
        Round { began, acked: 0.0, lost: 0.0, was_full: false, quickest: Duration::MAX }
    }
}

impl QueueAware {
    fn end_round(&mut self, now: Instant, rtt: &RttEstimator) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        if !round.was_full {
            return;
        }
        let before = self.rates.into_iter().fold(0.0, f64::max);
        let rate = round.acked / (now - round.began).max(Duration::from_micros(100)).as_secs_f64();
        self.rates.rotate_right(1);
        self.rates[0] = rate;
        let best = self.rates.into_iter().fold(0.0, f64::max);
        let shortest = rtt.min().as_secs_f64();
        let has_queue = round.quickest.as_secs_f64() > shortest + QUEUE;
        self.best_ever = self.best_ever.max(self.rates.iter().sum::<f64>() / 4.0);
        let is_flooded = round.lost > TOO_MUCH_LOSS * (round.acked + round.lost) + 2.0 * self.packet;
        let fills = best * (shortest + 2.0 * QUEUE) + self.packet;
        let is_crowded = best < 0.5 * self.best_ever;
        let just_cut = std::mem::take(&mut self.just_cut);
        if self.is_starting {
            if is_flooded || (rtt.get().as_secs_f64() > shortest + QUEUE && rate < 1.25 * before) {
                (self.is_starting, self.just_cut, self.window) = (false, true, fills);
            }
        } else if (is_flooded || (has_queue && round.lost > 0.0 && !is_crowded)) && !just_cut {
            let fills = if is_flooded { rate * shortest } else { fills };
            self.window = fills.clamp(DEEPEST_CUT * self.window, self.window);
            (self.growth, self.just_cut) = (FIRST_GROWTH, true);
        } else if has_queue || round.lost > TOO_MUCH_LOSS * round.acked {
            // A queue of our own making is kept short. One of another's making must be joined, to get any share.
            let grown = self.window + self.packet;
            self.window = if is_crowded { grown + self.packet } else { grown.min(2.0 * fills) };
            self.growth = FIRST_GROWTH;
        } else {
            self.window += (self.window * self.growth).max(self.packet);
            self.growth = (2.0 * self.growth).min(0.5);
        }
    }
}

impl Controller for QueueAware {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, app_limited: bool, rtt: &RttEstimator) {
        if sent > self.round.began {
            self.end_round(now, rtt);
        }
        self.round.acked += bytes as f64;
        self.round.quickest = self.round.quickest.min(now - sent);
        self.round.was_full |= !app_limited;
        if self.is_starting && !app_limited {
            let has_queue = rtt.get() > rtt.min() + Duration::from_secs_f64(2.0 * QUEUE);
            self.window += bytes as f64 * if has_queue { 0.25 } else { 1.0 };
        }
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, is_persistent: bool, lost: u64) {
        self.round.lost += lost as f64;
        if is_persistent {
            (self.window, self.is_starting, self.rates) = (LEAST_PACKETS * self.packet, true, [0.0; 4]);
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.packet = mtu.into();
    }

    fn window(&self) -> u64 {
        self.window.max(LEAST_PACKETS * self.packet) as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        (FIRST_PACKETS * self.packet) as u64
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
