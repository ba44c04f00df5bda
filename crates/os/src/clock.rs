//! The clock that nobody can set.

use rustix::time::{ClockId, clock_gettime};

/// Seconds that the machine has run since it started.
pub fn uptime() -> u64 {
    clock_gettime(ClockId::Monotonic).tv_sec.unsigned_abs()
}
