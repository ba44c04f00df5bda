//! When to give up on a client.
//!
//! A slow reader's kernel takes megabytes at once and then nothing for minutes, so a server cannot tell it from one
//! that has stopped. A reader is therefore cut off only when others need what it holds, or after a day.

use std::time::Duration;

use larch_net::Delivery;

/// How long a client may do nothing before it counts as idle or stalled.
pub const PATIENCE: Duration = Duration::from_secs(75);
/// An unread reply keeps its version from being collected.
const LONGEST_STALL: Duration = Duration::from_secs(24 * 3600);

/// A connection at one moment.
#[derive(Clone, Copy, Default)]
pub struct Look {
    pub delivery: Delivery,
    pub has_shown_token: bool,
    /// Whether a request that showed the token is still being read or answered.
    pub is_at_work: bool,
    /// Whether it holds a place or memory of which the server is short.
    pub is_in_the_way: bool,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Busy,
    /// It is owed nothing, and may be closed to make way.
    Idle,
    Close,
}

#[derive(Default)]
pub struct Patience {
    acknowledged: u64,
    still_for: Duration,
}

impl Patience {
    pub fn judge(&mut self, since_last_look: Duration, look: Look) -> Verdict {
        let Delivery { acknowledged, is_pending } = look.delivery;
        let has_moved = std::mem::replace(&mut self.acknowledged, acknowledged) != acknowledged;
        let is_our_turn = look.is_at_work && !is_pending;
        self.still_for =
            if has_moved || is_our_turn { Duration::ZERO } else { self.still_for + since_last_look };
        let is_owed = look.is_at_work || (look.has_shown_token && is_pending);
        let limit = if is_owed && !look.is_in_the_way { LONGEST_STALL } else { PATIENCE };
        match is_owed {
            _ if self.still_for >= limit => Verdict::Close,
            true => Verdict::Busy,
            false => Verdict::Idle,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TWO_DAYS: u64 = 48 * 3600;

    fn closed_after(look_at: impl Fn(u64) -> Look) -> Option<u64> {
        let mut patience = Patience::default();
        (1..TWO_DAYS)
            .find(|&second| patience.judge(Duration::from_secs(1), look_at(second)) == Verdict::Close)
    }

    fn reader(acknowledged: u64) -> Look {
        let delivery = Delivery { acknowledged, is_pending: true };
        Look { delivery, has_shown_token: true, is_at_work: true, is_in_the_way: false }
    }

    #[test]
    fn a_reader_that_takes_something_every_hour_gets_a_reply_and_its_tail() {
        assert_eq!(closed_after(|second| reader(second / 3600)), None);
        assert_eq!(closed_after(|second| Look { is_at_work: false, ..reader(second / 3600) }), None);
    }

    #[test]
    fn a_crowded_server_keeps_only_readers_that_move() {
        assert_eq!(closed_after(|second| Look { is_in_the_way: true, ..reader(second / 60) }), None);
        assert_eq!(closed_after(|_| Look { is_in_the_way: true, ..reader(0) }), Some(75));
        assert_eq!(closed_after(|second| Look { is_in_the_way: second >= 500, ..reader(0) }), Some(500));
    }

    #[test]
    fn only_the_servers_own_work_has_no_limit() {
        assert_eq!(closed_after(|_| Look { is_at_work: true, ..Look::default() }), None);
        assert_eq!(closed_after(|_| reader(0)), Some(24 * 3600));
        assert_eq!(closed_after(|_| Look { has_shown_token: true, ..Look::default() }), Some(75));
        assert_eq!(closed_after(|_| Look { delivery: reader(0).delivery, ..Look::default() }), Some(75));
    }
}
