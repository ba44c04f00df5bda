//! Which connections are at work, so that silent ones can make way for new ones.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use larch_net::Delivery;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::patience::Look;
use super::problem::{Outcome, Problem};
use super::room::Share;
use super::turns::Turn;

pub const MOST_CONNECTIONS: usize = 1024;
/// A socket, and the four descriptors of a runtime.
const DESCRIPTORS_WITH_REACTOR: usize = 5;
pub const MOST_DESCRIPTORS: usize = MOST_CONNECTIONS * DESCRIPTORS_WITH_REACTOR;
/// A socket, and a file that its request reads.
const DESCRIPTORS_WITHOUT: usize = 2;
/// Its own, and one for a stream or a file.
pub const THREADS_EACH: usize = 2;
/// The longest that a new connection waits behind a full backlog of silent ones.
const BACKLOG_TURNS_WITHIN: Duration = Duration::from_secs(1);

pub struct Connections {
    pub most: usize,
    /// Whether each can afford to wait on its own socket, which saves a switch of thread for each request.
    pub have_reactors: bool,
    open: Mutex<Open>,
}

#[derive(Default)]
struct Open {
    seats: BTreeMap<u64, Occupant>,
    made: u64,
    at_work: usize,
}

struct Occupant {
    /// `None` during a request that showed the token.
    idle_since: Option<Instant>,
    /// Whether the client was still taking a reply at the last look.
    is_owed: bool,
    dismissal: Arc<Notify>,
}

/// One connection's place.
pub struct Seat {
    pub room: Share,
    pub peer: SocketAddr,
    has_shown_token: AtomicBool,
    has_stopped_sending: AtomicBool,
    all: Arc<Connections>,
    pub number: u64,
    dismissal: Arc<Notify>,
}

/// Keeps a connection from being dismissed, until its reply has gone.
pub struct AtWork(Arc<Seat>);

impl Connections {
    pub fn within(descriptors: usize, threads: usize) -> Connections {
        let have_reactors = descriptors / DESCRIPTORS_WITH_REACTOR >= MOST_CONNECTIONS / 2;
        let each = if have_reactors { DESCRIPTORS_WITH_REACTOR } else { DESCRIPTORS_WITHOUT };
        let most = MOST_CONNECTIONS.min(descriptors / each).min(threads / THREADS_EACH);
        Connections { most, have_reactors, open: Mutex::default() }
    }

    pub fn seat(self: &Arc<Self>, room: Share, peer: SocketAddr) -> Seat {
        let (mut open, dismissal) = (self.open.lock(), Arc::new(Notify::new()));
        open.made += 1;
        let number = open.made;
        open.seats.insert(
            number,
            Occupant { idle_since: Some(Instant::now()), is_owed: false, dismissal: dismissal.clone() },
        );
        Seat {
            room,
            peer,
            has_shown_token: false.into(),
            has_stopped_sending: false.into(),
            all: self.clone(),
            number,
            dismissal,
        }
    }

    /// How long a connection has to send its request, when others are waiting for its place.
    pub fn grace(&self) -> Duration {
        BACKLOG_TURNS_WITHIN * self.most as u32 / MOST_CONNECTIONS as u32
    }

    /// Closes the connection that has been idle longest, if its grace is over. Those whose clients are still taking
    /// the end of a reply go last.
    pub fn dismiss_one(&self) {
        let mut open = self.open.lock();
        let idle = open.seats.iter().filter_map(|(&number, it)| Some((it.is_owed, it.idle_since?, number)));
        let oldest = idle.min().filter(|(_, since, _)| since.elapsed() >= self.grace());
        if let Some(occupant) = oldest.and_then(|(.., number)| open.seats.remove(&number)) {
            occupant.dismissal.notify_one();
        }
    }
}

impl Seat {
    pub async fn dismissed(&self) {
        self.dismissal.notified().await;
    }

    pub fn is_at_work(&self) -> bool {
        self.all.open.lock().seats.get(&self.number).is_some_and(|occupant| occupant.idle_since.is_none())
    }

    pub fn look(&self, delivery: Delivery) -> Look {
        let is_crowded = self.all.open.lock().at_work > self.all.most / 2;
        Look {
            delivery,
            has_shown_token: self.has_shown_token.load(Relaxed),
            is_at_work: self.is_at_work(),
            is_in_the_way: is_crowded || self.room.is_in_the_way(),
        }
    }

    pub fn set_owed(&self, is_owed: bool) {
        self.all.open.lock().seats.entry(self.number).and_modify(|occupant| occupant.is_owed = is_owed);
    }

    pub fn note_stopped_sending(&self) {
        self.has_stopped_sending.store(true, Relaxed);
    }

    /// A client that has shut its sending side looks just like one that has gone, so it is served only while nobody waits.
    pub fn check_deserves(&self, turn: &Turn) -> Outcome<()> {
        let is_in_the_way = turn.is_wanted() && self.has_stopped_sending.load(Relaxed);
        if is_in_the_way { Err(Problem::busy("long requests are in progress")) } else { Ok(()) }
    }

    /// An eighth of the places never go to such work, so that `/health` can always get in. Writes may wait for a
    /// transaction, so they leave another eighth to reads.
    pub fn begin_work(self: &Arc<Self>, is_read: bool) -> Outcome<AtWork> {
        let Open { seats, at_work, .. } = &mut *self.all.open.lock();
        let kept = self.all.most.div_ceil(8) * if is_read { 1 } else { 2 };
        let has_room = *at_work + kept < self.all.most;
        let occupant = seats.get_mut(&self.number).filter(|_| has_room);
        occupant.ok_or_else(|| Problem::busy("requests are in progress"))?.idle_since = None;
        *at_work += 1;
        self.has_shown_token.store(true, Relaxed);
        Ok(AtWork(self.clone()))
    }
}

impl Drop for AtWork {
    fn drop(&mut self) {
        let mut open = self.0.all.open.lock();
        open.at_work -= 1;
        open.seats.entry(self.0.number).and_modify(|occupant| occupant.idle_since = Some(Instant::now()));
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.all.open.lock().seats.remove(&self.number);
    }
}
