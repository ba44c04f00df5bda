//! Whether fetching from other vans adds speed.
//!
//! Over one shared radio, what a van relays only displaces what the depot would have sent, and costs that van
//! an upload. Nothing tells a replica how its links are built, so it measures the depot alone and then keeps an
//! account: relayed bytes pay in, and the depot's shortfall is drawn out. Vans are asked for no more than the
//! balance covers. On separate links it grows and is never looked at again. On one radio it soon runs out.

use std::time::Duration;

use tokio::time::Instant;

use super::PIECE;
use super::baseline::Baseline;

/// What a relayed byte pays in. Each byte that the depot falls short costs one.
const WORTH: f64 = 0.35;
/// The opening balance covers this, and a lost packet's stall.
const LEAST_BALANCE: f64 = (3 * PIECE) as f64;
const STALL_ROUND_TRIPS: u32 = 2;
const MOST_WARMING: usize = 3 * PIECE;
/// The balance holds this much of the depot's time at most, so that a change of links soon shows.
const MAX_SAVINGS: Duration = Duration::from_secs(8);
/// A shared radio carries about the same with relays as without.
const SAME: std::ops::Range<f64> = 0.7..1.3;
/// A hasty measure may be this many times too low, so the links must carry that much more to need no second one.
const CLEAR_GAIN: f64 = 2.3;
/// The round trips in which they are to show it. Before, the vans' links are still finding their rates.
const SHOWN_IN: std::ops::Range<u32> = 10..25;
/// On a radio, relays are tried again once the depot has sent this many times what the last try cost.
const AMORTISED: f64 = 100.0;

#[derive(Default)]
pub struct Relaying {
    /// What the depots sent while vans did not.
    alone: Baseline,
    /// Present while vans are asked for what a depot has.
    account: Option<Account>,
    /// The last account that ran out, and how many have in a row.
    overdrawn: Option<(Account, i32)>,
    /// Bytes from vans since a depot's last piece.
    relayed: f64,
    last_from_depot: Option<Instant>,
    /// The first measure is hasty, because the other links stand idle meanwhile. Later ones are not.
    has_tried: bool,
}

#[derive(Clone, Copy, Default)]
struct Account {
    /// The depot's own, in bytes a second.
    rate: f64,
    /// While that rate is hasty and unchecked: what all links have carried, and in what time, since they were warm.
    shown: Option<(f64, Duration)>,
    opening: f64,
    /// The balance, less the opening one.
    earned: f64,
    relayed: f64,
    from_depot: f64,
    time: Duration,
}

impl Relaying {
    /// Whether to ask vans for pieces that a depot has.
    pub fn is_on(&self) -> bool {
        self.account.is_some()
    }

    /// Whether to prepare for trading with vans.
    pub fn is_likely(&self) -> bool {
        self.is_on()
            || self.overdrawn.is_none_or(|(failed, failures)| self.wait_after(failed, failures) == 0.0)
    }

    /// What each van may send during the first measure, to take its link through slow start beside the depot's.
    pub fn warming(&self) -> usize {
        if self.is_on() || self.has_tried {
            0
        } else {
            (self.alone.fullest_round_trip() as usize).saturating_sub(2 * PIECE).min(MOST_WARMING)
        }
    }

    /// How many bytes may be asked of all vans together, beside a busy depot.
    pub fn allowance(&self) -> usize {
        let unproven = self.account.filter(|account| account.earned < account.opening);
        unproven.map_or(usize::MAX, |account| (1.5 * account.opening) as usize)
    }

    /// The van is linked to a depot again, perhaps from another place.
    pub fn depot_returned(&mut self) {
        self.measure_again();
        self.has_tried = self.overdrawn.is_some();
    }

    /// A van that was not there before may have a link of its own.
    pub fn stranger_came(&mut self) {
        self.overdrawn = None;
    }

    /// A piece came from a van while a depot was sending.
    pub fn van_sent(&mut self, bytes: usize) {
        self.relayed += bytes as f64;
    }

    /// A piece came from a depot, whose link worked on it for `took`. Several depots count as one.
    pub fn depot_sent(&mut self, bytes: usize, took: Duration, round_trip: Duration, vans_sending: bool) {
        let took = self.last_from_depot.replace(Instant::now()).map_or(took, |at| took.min(at.elapsed()));
        let (bytes, relayed) = (bytes as f64, std::mem::take(&mut self.relayed));
        match &mut self.account {
            Some(account) if vans_sending || account.relayed + relayed > 0.0 => {
                account.book(bytes, relayed, took, round_trip);
                if account.opening + account.earned < 0.0 {
                    tracing::debug!("other vans add no speed; fetching from the depot alone");
                    // Relays that paid for themselves were no waste, so only the depot needs measuring again.
                    let had_paid = WORTH * account.relayed > account.rate * MAX_SAVINGS.as_secs_f64() * 2.0;
                    let failures = self.overdrawn.map_or(0, |(_, failures)| failures) + 1;
                    self.overdrawn = (!had_paid).then_some((*account, failures));
                    self.measure_again();
                } else if account.is_in_doubt(round_trip) {
                    self.measure_again();
                }
            }
            // What vans still owed at the end of a try would spoil the measure.
            None if vans_sending && self.has_tried => {}
            _ => {
                self.alone.add(bytes + 0.7 * relayed, took, round_trip);
                // A late piece is followed by those that were held up with it.
                if self.alone.rate().is_some_and(|rate| rate * took.as_secs_f64() < 2.0 * PIECE as f64) {
                    self.open_if_due(round_trip);
                }
            }
        }
    }

    fn measure_again(&mut self) {
        (self.alone, self.account, self.has_tried) = (Baseline::default(), None, true);
    }

    fn open_if_due(&mut self, round_trip: Duration) {
        let Some(rate) = self.alone.rate().filter(|_| self.alone.is_sure() || !self.has_tried) else {
            return;
        };
        if self
            .overdrawn
            .is_none_or(|(failed, failures)| self.alone.bytes() >= self.wait_after(failed, failures))
        {
            let opening = LEAST_BALANCE + rate * (round_trip * STALL_ROUND_TRIPS).as_secs_f64();
            let shown = (!self.alone.is_sure()).then_some((0.0, Duration::ZERO));
            self.account = Some(Account { rate, shown, opening, ..Account::default() });
        }
    }

    /// How many bytes the depot must send alone before the next try. Unless the links carried together what it
    /// carries alone, the vans may have been blamed for its own slowness, and the wait starts short.
    fn wait_after(&self, failed: Account, failures: i32) -> f64 {
        let is_shared = SAME.contains(&(failed.together() / self.alone.rate().unwrap_or(failed.rate)));
        failed.relayed * if is_shared { AMORTISED } else { (8f64.powi(failures - 1) - 1.0).min(AMORTISED) }
    }
}

impl Account {
    /// The rate of all links.
    fn together(&self) -> f64 {
        (self.from_depot + self.relayed) / self.time.as_secs_f64()
    }

    /// True at most once.
    fn is_in_doubt(&mut self, round_trip: Duration) -> bool {
        let shown = self.shown.take_if(|_| self.time >= round_trip * SHOWN_IN.end);
        shown.is_some_and(|(bytes, time)| bytes < CLEAR_GAIN * self.rate * time.as_secs_f64())
    }

    fn book(&mut self, from_depot: f64, relayed: f64, took: Duration, round_trip: Duration) {
        self.from_depot += from_depot;
        self.relayed += relayed;
        if let Some((bytes, time)) = &mut self.shown
            && self.time >= round_trip * SHOWN_IN.start
        {
            (*bytes, *time) = (*bytes + from_depot + relayed, *time + took);
        }
        self.time += took;
        // A long wait that the relayed bytes do not fill, or overfill, was the depot's own doing.
        let due = self.rate * took.as_secs_f64();
        let was_slow = due > self.opening + from_depot && (due - from_depot - relayed).abs() > due / 4.0;
        let due = if was_slow { from_depot } else { due };
        // A depot that outruns its measure earns the vans nothing.
        let most = (WORTH * self.relayed).min(self.opening + self.rate * MAX_SAVINGS.as_secs_f64());
        self.earned = (self.earned + WORTH * relayed + from_depot - due).min(most);
    }
}
