//! How much a TCP sender lets itself have in flight (RFC 5681, 6928 and 9438).

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use super::{SEGMENT, Shape};

const INITIAL: f64 = 10.0;
const CUBIC_C: f64 = 0.4;
const CUBIC_BETA: f64 = 0.7;

/// The sender's congestion control.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Congestion {
    /// Linux's default: every loss shrinks the window, and so does idleness.
    Cubic,
    /// The best case of BBR: a loss delays and is sent again, but the window stays.
    Steady,
}

/// Segments that left together.
pub(super) struct Burst {
    pub bytes: usize,
    pub sent: Instant,
    pub acknowledged: Instant,
    pub had_loss: bool,
}

/// The last time that the window shrank for a loss.
struct Reduction {
    at: Instant,
    from: f64,
    /// What Reno's window would be by now, which CUBIC never falls below.
    reno: f64,
}

pub(super) struct Window {
    shape: Shape,
    /// In segments, as are `threshold` and `ceiling`.
    size: f64,
    threshold: f64,
    /// A full pipe and a full queue. A real sender that went further would lose the excess.
    ceiling: f64,
    reduction: Option<Reduction>,
    flight: VecDeque<Burst>,
    in_flight: usize,
    most_in_flight: usize,
    last_sent: Instant,
}

impl Window {
    pub fn new(shape: Shape) -> Window {
        let full = shape.payload_in(shape.round_trip + 2 * shape.queue) as f64 / SEGMENT as f64;
        Window {
            shape,
            size: INITIAL,
            threshold: f64::INFINITY,
            ceiling: full.max(INITIAL),
            reduction: None,
            flight: VecDeque::new(),
            in_flight: 0,
            most_in_flight: 0,
            last_sent: Instant::now(),
        }
    }

    /// Waits until a segment may be sent, and tells how many bytes may.
    pub async fn room(&mut self) -> usize {
        loop {
            while let Some(burst) = self.flight.pop_front_if(|burst| burst.acknowledged <= Instant::now()) {
                self.acknowledge(&burst);
            }
            let room = (self.size as usize * SEGMENT).saturating_sub(self.in_flight);
            match self.flight.front() {
                Some(oldest) if room < SEGMENT => tokio::time::sleep_until(oldest.acknowledged).await,
                _ => return room - room % SEGMENT,
            }
        }
    }

    pub fn sent(&mut self, burst: Burst) {
        let timeout = self.shape.round_trip + Duration::from_millis(200);
        let idle_timeouts = (burst.sent - self.last_sent).div_duration_f64(timeout).floor();
        if idle_timeouts > 0.0 && self.shape.congestion == Congestion::Cubic {
            self.threshold = self.threshold.max(0.75 * self.size);
            self.size = (self.size / idle_timeouts.exp2()).max(INITIAL.min(self.size));
            self.most_in_flight = 0;
        }
        self.last_sent = burst.sent;
        self.in_flight += burst.bytes;
        self.most_in_flight = self.most_in_flight.max(self.in_flight);
        self.flight.push_back(burst);
    }

    fn acknowledge(&mut self, burst: &Burst) {
        self.in_flight -= burst.bytes;
        if self.reduction.as_ref().is_some_and(|reduction| burst.sent < reduction.at) {
            return;
        }
        if burst.had_loss && self.shape.congestion == Congestion::Cubic {
            let from = self.size;
            self.size = (from * CUBIC_BETA).max(2.0);
            self.threshold = self.size;
            self.reduction = Some(Reduction { at: burst.acknowledged, from, reno: self.size });
            return;
        }
        let segments = burst.bytes as f64 / SEGMENT as f64;
        let mut grown = self.size + segments;
        if let Some(reduction) = self.reduction.as_mut().filter(|_| self.size >= self.threshold) {
            reduction.reno += 3.0 * (1.0 - CUBIC_BETA) / (1.0 + CUBIC_BETA) * segments / self.size;
            let plateau = (reduction.from * (1.0 - CUBIC_BETA) / CUBIC_C).cbrt();
            let since = (burst.acknowledged - reduction.at).as_secs_f64();
            let cubic = CUBIC_C * (since - plateau).powi(3) + reduction.from;
            grown = cubic.max(reduction.reno).min(self.size + segments / 2.0);
        }
        // A window grows only while it is being used.
        let used = 2.0 * self.most_in_flight as f64 / SEGMENT as f64;
        self.size = grown.min(used).min(self.ceiling).max(self.size);
    }
}
