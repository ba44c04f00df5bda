//! Telling a silent peer from a slow path, with no traffic of its own.

use std::time::Duration;

use crate::Caller;

/// Pings and heartbeats never queue up to this many bytes.
const BACKLOG: u64 = 512;
/// The longest that Linux itself waits for an acknowledgement.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(120);

/// A link's totals at one moment. Without a socket only `written` and `received` move.
#[derive(Clone, Copy, Default)]
pub struct Signs {
    pub written: u64,
    pub acknowledged: u64,
    /// Packets of ours that have arrived, in any order.
    pub delivered: u32,
    /// Bytes that have come in order, read or not.
    pub received: u64,
    /// Packets that have come after a lost one.
    pub out_of_order: u32,
    /// How long a round trip may take now, queues included.
    pub round_trip: Duration,
}

impl Signs {
    /// The kernel of a frozen peer still acknowledges what it is sent. So that counts only while a backlog drains,
    /// which holds up our own acknowledgements, and with them whatever the peer has to say.
    fn show_life_since(&self, before: &Signs) -> bool {
        let is_draining = self.delivered != before.delivered && before.written >= self.acknowledged + BACKLOG;
        self.received != before.received || self.out_of_order != before.out_of_order || is_draining
    }
}

/// Counts the seconds in which nothing has moved on a link. It counts looks and reads no clock, so a process that was
/// paused does not blame its peer.
pub struct Silence {
    last: Signs,
    seconds: u32,
}

impl Silence {
    /// Starts counting now, or from a second ago if that second was silent.
    pub fn of(link: &Caller) -> Silence {
        Silence { last: link.0.meter.signs(), seconds: link.quiet_seconds().min(1) }
    }

    /// The same without asking the kernel, which is too dear to do for every frame.
    pub(crate) fn since_last_read(link: &Caller) -> Silence {
        Silence { last: Signs { received: link.traffic().received, ..Signs::default() }, seconds: 0 }
    }

    /// Call this once a second.
    pub fn look_at(&mut self, link: &Caller) {
        self.note(link.0.meter.signs());
    }

    fn note(&mut self, now: Signs) {
        self.seconds = if now.show_life_since(&self.last) { 0 } else { self.seconds + 1 };
        self.last = now;
    }

    /// For how long nothing has moved.
    pub fn seconds(&self) -> u32 {
        self.seconds
    }

    /// Whether it has lasted so many seconds more than the path's queues explain.
    pub fn has_lasted(&self, seconds: u32) -> bool {
        self.seconds >= seconds + self.last.round_trip.min(LONGEST_ROUND_TRIP).as_secs() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn silent_after(signs_at: impl Fn(u64) -> Signs) -> Option<u64> {
        let mut silence = Silence { last: signs_at(0), seconds: 0 };
        (1..1000).find(|&second| {
            silence.note(signs_at(second));
            silence.has_lasted(15)
        })
    }

    #[test]
    fn a_packet_every_ten_seconds_is_life_in_either_direction() {
        let none = Signs::default();
        assert_eq!(silent_after(|at| Signs { received: at / 10, ..none }), None);
        assert_eq!(silent_after(|at| Signs { out_of_order: at as u32 / 10, ..none }), None);
        assert_eq!(silent_after(|at| Signs { written: 1 << 20, delivered: at as u32 / 10, ..none }), None);
        assert_eq!(silent_after(|_| Signs { written: 1 << 20, ..none }), Some(15));
    }

    #[test]
    fn a_frozen_peers_kernel_does_not_speak_for_it() {
        for (bytes_a_second, seconds_late) in [(27, 0), (27, 3), (100_000, 1)] {
            let signs_at = |at| Signs {
                written: (at + seconds_late) * bytes_a_second,
                acknowledged: at * bytes_a_second,
                delivered: at as u32,
                ..Signs::default()
            };
            assert_eq!(silent_after(signs_at), Some(15));
        }
    }

    #[test]
    fn a_deep_queue_earns_one_round_trip_more() {
        let behind = |seconds| Signs { round_trip: Duration::from_secs_f64(seconds), ..Signs::default() };
        assert_eq!([0.6, 32.0, 900.0].map(|it| silent_after(|_| behind(it)).unwrap()), [15, 47, 135]);
    }
}
