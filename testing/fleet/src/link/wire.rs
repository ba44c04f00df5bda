//! The bottleneck: one packet at a time, at a fixed rate.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{HEADERS, SEGMENT};

/// The bytes of TCP payload that `rate` Mbit/s carries in a second.
pub fn payload_per_second(rate: f64) -> f64 {
    rate * 1e6 / 8.0 * SEGMENT as f64 / (SEGMENT + HEADERS) as f64
}

/// A queue that connections share. An idle wire saves up no credit.
pub struct Wire {
    bytes_per_second: f64,
    free_at: Mutex<Instant>,
}

impl Wire {
    /// An idle wire of `rate` Mbit/s.
    pub fn new(rate: f64) -> Wire {
        Wire { bytes_per_second: rate * 1e6 / 8.0, free_at: Mutex::new(Instant::now()) }
    }

    /// Nothing more leaves for that long.
    pub(crate) fn block_for(&self, time: Duration) {
        let mut free_at = self.free_at.lock();
        *free_at = (Instant::now() + time).max(*free_at);
    }

    /// How long a packet that is queued now would wait.
    pub(super) fn backlog(&self) -> Duration {
        self.free_at.lock().saturating_duration_since(Instant::now())
    }

    /// Queues `payload` bytes, and tells when the last of them has left.
    pub(super) fn send(&self, payload: usize) -> Instant {
        let framed = payload + payload.div_ceil(SEGMENT) * HEADERS;
        let mut free_at = self.free_at.lock();
        *free_at =
            Instant::now().max(*free_at) + Duration::from_secs_f64(framed as f64 / self.bytes_per_second);
        *free_at
    }
}
