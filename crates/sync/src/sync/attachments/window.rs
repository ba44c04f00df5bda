//! How many pieces to keep under way on a link: enough to fill it, and so few that an edit never queues for long.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use larch_net::Caller;
use larch_transfer::parcels::PIECE;
use tokio::time::{Instant, sleep};
use tracing_mutex::parkinglot::Mutex;

use crate::Result;
use crate::sync::waiting::answers::edits_from;

const FEWEST: usize = 3;
const MOST: usize = 192;
/// A window covers this many round trips, and this much time for the disks at both ends.
const ROUND_TRIPS: f64 = 3.0;
const SLACK: Duration = Duration::from_millis(100);
/// The best of so many rates counts, so that a lost packet does not shrink it.
const SAMPLES: usize = 32;
/// But only for ten round trips and this long. One lucky piece would otherwise keep half a minute queued on a thin link.
const SAMPLE_LASTS: Duration = Duration::from_secs(2);
/// Edits are arriving while more than this comes between two looks.
const TRICKLE: u64 = 8 << 10;
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// One piece goes in this time whatever else does. That is 1% of a 2 Mbit/s link.
const LONGEST_YIELD: Duration = Duration::from_secs(12);

/// One direction of one link.
#[derive(Default)]
pub struct Window {
    state: Mutex<State>,
    has_room: tokio::sync::Notify,
}

#[derive(Default)]
struct State {
    /// The attachments with pieces to start, by their sizes and then by arrival. Only the first starts any, so a small
    /// one overtakes a large one, and the next begins while the last pieces of the first are still under way.
    queue: BTreeSet<(u64, u64)>,
    queued: u64,
    under_way: usize,
    arrived: u64,
    /// In pieces a second, with when each was measured.
    rates: VecDeque<(Instant, f64)>,
    /// When the link's other cargo was last looked at, how much had come, and whether it was coming.
    edits: Option<(Instant, u64, bool)>,
}

/// An attachment's place in the queue.
struct Place<'a>(&'a Window, (u64, u64));

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.state.lock().queue.remove(&self.1);
        self.0.has_room.notify_waiters();
    }
}

/// A piece that is under way.
struct Slot<'a> {
    window: &'a Window,
    began: (Instant, u64),
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.window.state.lock().under_way -= 1;
        self.window.has_room.notify_waiters();
    }
}

impl Slot<'_> {
    fn arrive(self) {
        let (mut state, (began, arrived)) = (self.window.state.lock(), self.began);
        state.arrived += 1;
        // A lone piece on an idle link says little, and a short one may pass in no time.
        if state.arrived - arrived < FEWEST as u64 {
            return;
        }
        let rate = (state.arrived - arrived) as f64 / began.elapsed().as_secs_f64().max(1e-6);
        state.rates.push_front((Instant::now(), rate));
        state.rates.truncate(SAMPLES);
    }
}

impl State {
    /// At first it grows by only a piece for each that arrives.
    fn size(&self, round_trip: Duration) -> usize {
        let is_fresh = |at: Instant| self.rates[0].0 - at <= SAMPLE_LASTS + 10 * round_trip;
        let rate = self.rates.iter().filter(|it| is_fresh(it.0)).map(|it| it.1).fold(0.0, f64::max);
        let covered = rate * (ROUND_TRIPS * round_trip.as_secs_f64() + SLACK.as_secs_f64());
        ((covered as u64).min(self.arrived).min(MOST as u64) as usize + FEWEST).min(MOST)
    }
}

impl Window {
    pub fn arrived(&self) -> u64 {
        self.state.lock().arrived
    }

    fn enqueue(&self, bytes: u64) -> Place<'_> {
        let mut state = self.state.lock();
        state.queued += 1;
        let place = (bytes, state.queued);
        state.queue.insert(place);
        Place(self, place)
    }

    async fn slot(&self, place: &Place<'_>, link: &Caller, gives_way: bool) -> Slot<'_> {
        let (started, round_trip) = (Instant::now(), link.round_trip());
        while gives_way && self.are_edits_arriving(link) && started.elapsed() < LONGEST_YIELD {
            sleep(LOOK_EVERY).await;
        }
        loop {
            let has_room = self.has_room.notified();
            {
                let mut state = self.state.lock();
                if state.queue.first() == Some(&place.1) && state.under_way < state.size(round_trip) {
                    state.under_way += 1;
                    return Slot { window: self, began: (Instant::now(), state.arrived) };
                }
            }
            has_room.await;
        }
    }

    /// The link sends edits first by itself. But a full uplink would also hold up the requests for those that come down.
    fn are_edits_arriving(&self, link: &Caller) -> bool {
        let (mut state, cargo) = (self.state.lock(), edits_from(link));
        let (looked, before, were_arriving) = *state.edits.get_or_insert((Instant::now(), cargo, false));
        if looked.elapsed() < LOOK_EVERY {
            return were_arriving;
        }
        let are_arriving = cargo > before + TRICKLE.max(PIECE as u64 * looked.elapsed().as_secs() / 4);
        state.edits = Some((Instant::now(), cargo, are_arriving));
        are_arriving
    }

    /// Moves `pieces` of an attachment of so many `bytes`. Each is made `ready` in turn, then crosses the link in the call that this gives, and is then
    /// `done` in turn. If it `gives_way`, it nearly stops while edits are arriving.
    pub async fn convey<Call: Future<Output = Result<T>>, T, Ready, Done>(
        &self,
        (link, gives_way): (&Caller, bool),
        (bytes, pieces): (u64, impl Iterator<Item = u32>),
        ready: impl Fn(u32) -> Ready,
        done: impl Fn(u32, T) -> Done,
    ) -> Result<()>
    where
        Ready: Future<Output = Result<Call>>,
        Done: Future<Output = Result<()>>,
    {
        let (start, mut started) = tokio::sync::mpsc::unbounded_channel();
        let has_failed = &AtomicBool::new(false);
        let starting = async move {
            let place = self.enqueue(bytes);
            for piece in pieces.take_while(|_| !has_failed.load(Relaxed)) {
                let slot = self.slot(&place, link, gives_way).await;
                _ = start.send((piece, slot, ready(piece).await?));
            }
            Ok(())
        };
        let (arrive, mut arrived) = tokio::sync::mpsc::unbounded_channel();
        let crossing = async move {
            let mut calls = FuturesOrdered::new();
            loop {
                tokio::select! { biased;
                    Some(outcome) = calls.next() => drop(arrive.send(outcome)),
                    Some((piece, slot, call)) = started.recv() => calls.push_back(async move { (piece, slot, call.await) }),
                    else => return Ok(()),
                }
            }
        };
        // Answers overtake each other, so some that follow a failure may have come whole before a cut.
        let ending = async move {
            let mut outcome = Ok(());
            while let Some((piece, slot, answer)) = arrived.recv().await {
                let ended = async { done(piece, answer?).await }.await.map(|()| slot.arrive());
                outcome = outcome.and(ended);
                has_failed.store(outcome.is_err(), Relaxed);
            }
            outcome
        };
        futures::try_join!(starting, crossing, ending).map(drop)
    }
}
