//! How many bytes to keep asked of one peer: enough to fill its link, and little more.
//!
//! The link's own meter says what it carries. The window is what it carries in the time that an answer can take.

use std::time::Duration;

use larch_net::Caller;

use super::PIECE;

/// A lost packet holds up a request for a round trip or more, and another holds up the answer. So a window covers
/// this many, where a link that loses nothing would need little over one.
const ROUND_TRIPS: (f64, f64) = (1.5, 4.0);
/// Covers the time that a request waits behind our own uploads, and the peer's disk.
pub const SLACK: Duration = Duration::from_millis(300);
/// On a fast link that slack would be far more than a disk needs.
const MAX_SLACK_BYTES: f64 = (32 * PIECE) as f64;
const FIRST_WINDOW: usize = 4 * PIECE;
/// Until a link has carried this much, TCP may still be doubling its rate.
const STARTING: u64 = 16 * PIECE as u64;
/// And until this much, its meter may still show less than it can do.
const YOUNG: u64 = 64 * PIECE as u64;
/// By up to this many times.
const MOST_HOPE: u64 = 8;

/// A young link is expected to reach `likely_rate`. Room for stalls is not added beyond `share`,
/// since other links could be carrying those pieces.
pub fn window(link: &Caller, likely_rate: u64, share: usize) -> usize {
    let (round_trip, received) = (link.round_trip(), link.traffic().received);
    let present = link.received_rate_within(round_trip.mul_f64(ROUND_TRIPS.1) + SLACK);
    // A window that is too small lowers the present rate, which must not lower the window.
    let shown = present.max(link.flow().best_received_rate.unwrap_or(0));
    let rate = if received < YOUNG { likely_rate.clamp(shown, MOST_HOPE * shown) } else { shown } as f64;
    let slack = (rate * SLACK.as_secs_f64()).min(MAX_SLACK_BYTES);
    let covering = |round_trips: f64| (rate * round_trips * round_trip.as_secs_f64() + slack) as usize;
    let headroom = if received < STARTING { FIRST_WINDOW } else { PIECE };
    covering(ROUND_TRIPS.1).min(covering(ROUND_TRIPS.0).max(share)) + headroom
}

/// Whether a link has shown itself to be several times slower than `other`.
pub fn crawls_beside(link: &Caller, other: &Caller) -> bool {
    let [rate, others] = [link, other].map(|link| link.flow().best_received_rate);
    rate.zip(others).is_some_and(|(rate, others)| 4 * rate < others)
}
