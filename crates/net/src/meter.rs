//! How a link is doing: its bytes, and its speed against the best that it has lately kept up.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::silence::Signs;
use crate::socket::Probe;

/// A speed is taken over this many seconds, which evens out the pause and the burst around a lost packet.
const SPAN: u64 = 4;
/// The best speed is that of so many seconds at work. Idle seconds say nothing of what a link can do.
const REMEMBERED: usize = 64;
/// Heartbeats, pings and small notices come to no more bytes than this in a second.
const CHATTER: u64 = 2048;
/// Shorter spans are read off totals that are noted this often, and kept for this long.
const MARKS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(SPAN));

/// Bytes that have crossed a link, with TLS and its handshake.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// To the peer.
    pub sent: u64,
    /// From the peer.
    pub received: u64,
}

/// A link's speed, in bytes a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flow {
    /// To the peer, over the last few seconds.
    pub sent_rate: u64,
    /// From the peer, over the last few seconds.
    pub received_rate: u64,
    /// The most that it has lately kept up, if it has sent more than chatter.
    pub best_sent_rate: Option<u64>,
    /// The most that it has lately kept up, if it has received more than chatter.
    pub best_received_rate: Option<u64>,
}

impl Flow {
    /// Whether a second in which `carried` crossed used a fair part of what this link can do, either way.
    pub fn is_busy_with(&self, carried: Traffic) -> bool {
        let is_busy = |bytes: u64, best: Option<u64>| bytes > CHATTER && 5 * bytes >= 2 * best.unwrap_or(0);
        is_busy(carried.sent, self.best_sent_rate) || is_busy(carried.received, self.best_received_rate)
    }
}

/// Counts the bytes that cross a stream, below TLS.
#[derive(Default)]
pub struct Meter {
    pub sent: Gauge,
    pub received: Gauge,
    /// Set if the stream is a socket.
    pub probe: OnceLock<Arc<Probe>>,
}

impl Meter {
    pub fn signs(&self) -> Signs {
        let Traffic { sent: written, received } = self.traffic();
        let Some(info) = self.probe.get().and_then(|probe| probe.info()) else {
            return Signs { written, received, ..Signs::default() };
        };
        Signs {
            written,
            acknowledged: info.tcpi_bytes_acked,
            delivered: info.tcpi_delivered,
            received: received.max(info.tcpi_bytes_received),
            out_of_order: info.tcpi_rcv_ooopack,
            round_trip: Duration::from_micros(u64::from(info.tcpi_rtt) + 4 * u64::from(info.tcpi_rttvar)),
        }
    }

    pub fn traffic(&self) -> Traffic {
        Traffic { sent: self.sent.total(), received: self.received.total() }
    }

    pub fn flow(&self) -> Flow {
        let ((sent_rate, best_sent_rate), (received_rate, best_received_rate)) =
            (self.sent.rates(), self.received.rates());
        Flow { sent_rate, received_rate, best_sent_rate, best_received_rate }
    }
}

/// One direction.
pub struct Gauge {
    began: Instant,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    total: u64,
    /// Seconds since the link began, each with its bytes. Only the last may be one of mere chatter.
    seconds: VecDeque<(u64, u64)>,
    /// Recent instants, each with the total just before it.
    marks: VecDeque<(Instant, u64)>,
    /// The best speed, as it was in that second.
    best: (u64, Option<u64>),
}

impl Default for Gauge {
    fn default() -> Gauge {
        Gauge { began: Instant::now(), tally: Mutex::default() }
    }
}

impl Gauge {
    pub fn count(&self, bytes: usize) {
        let Tally { total, seconds, marks, .. } = &mut *self.tally.lock();
        if marks.back().is_none_or(|(at, _)| at.elapsed() >= MARKS.0) {
            marks.drain(..marks.partition_point(|(at, _)| at.elapsed() > MARKS.1));
            marks.push_back((Instant::now(), *total));
        }
        let (now, bytes) = (self.began.elapsed().as_secs(), bytes as u64);
        *total += bytes;
        match seconds.back_mut() {
            Some((second, sum)) if *second == now => *sum += bytes,
            Some(last) if last.1 <= CHATTER => *last = (now, bytes),
            _ => seconds.push_back((now, bytes)),
        }
        seconds.drain(..seconds.len().saturating_sub(REMEMBERED));
    }

    pub fn total(&self) -> u64 {
        self.tally.lock().total
    }

    pub fn rate_within(&self, span: Duration) -> u64 {
        let (Tally { total, marks, .. }, span) = (&*self.tally.lock(), span.min(MARKS.1));
        let first = marks.get(marks.partition_point(|(at, _)| at.elapsed() > span));
        (first.map_or(0, |(_, before)| total - before) as f64 / span.as_secs_f64()) as u64
    }

    /// The speed now, and the best. The second under way is left out.
    fn rates(&self) -> (u64, Option<u64>) {
        let (Tally { seconds, best, .. }, now) = (&mut *self.tally.lock(), self.began.elapsed().as_secs());
        let at_work = || seconds.iter().filter(|(second, bytes)| *second < now && *bytes > CHATTER);
        let rate_until = |end: u64| {
            let span = end.saturating_sub(SPAN)..end;
            let within = at_work().filter(|(second, _)| span.contains(second));
            within.map(|(_, bytes)| bytes).sum::<u64>() / end.clamp(1, SPAN)
        };
        if best.0 != now {
            *best = (now, at_work().map(|(second, _)| rate_until(SPAN.min(now).max(second + 1))).max());
        }
        (rate_until(now), best.1)
    }
}
