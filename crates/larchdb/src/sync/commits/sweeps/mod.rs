//! Which commits share a [sweep](Session::sweep) for the old values that decoding them needs.
//!
//! One sweep goes round the keys for as long as any commit wants some, and newcomers [join it](route) on its way.

mod route;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use itertools::{Itertools, izip};
use larch_store::{Kept, Session, SweepRoom, Wanted};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::Instant;

use self::route::{Route, Ticket};
use crate::history::CommitId;
use crate::machine;
use crate::sync::Node;

/// The most ranks that one commit asks for at a time. A larger change is a dense sweep by itself.
pub const MOST_RANKS: usize = 1 << 17;
/// What an old value may take on average, while it waits for its decoder.
const BYTES_PER_RANK: u64 = 1 << 10;
/// About what decoding, merging and encoding take.
const WORKING_MEMORY: u64 = 512 << 20;
const WORKING_MEMORY_PER_CORE: u64 = 96 << 20;
const KEPT_AT_MOST: Duration = Duration::from_secs(300);
/// So many commits between their arrival and the inbox show that they come faster than the depot takes them.
const CROWD: usize = 8;

/// The most for old values that wait for their decoders, and again for leaves that wait for their merge. The merge reads
/// any other leaves a second time, in a sweep of its own.
fn share_of_memory() -> u64 {
    let (all, working) =
        (machine::memory(), WORKING_MEMORY + WORKING_MEMORY_PER_CORE * larch_net::cores() as u64);
    (all / 4).min(all.saturating_sub(working) / 2)
}

/// Two lanes divide the `share`, and a stage that ends early may already have found entries of twice the average.
fn ranks_in_a_lane(share: u64) -> usize {
    MOST_RANKS.max((share / 2 / (2 * BYTES_PER_RANK)) as usize)
}

#[derive(Default)]
pub struct Sweeps {
    usual: Arc<Lane>,
    /// For what a step is waiting on, which cannot wait for a long lap to end.
    urgent: Arc<Lane>,
    arrivals: Mutex<Arrivals>,
    kept: Mutex<Vec<KeptFor>>,
}

struct Lane {
    /// In ranks. A commit holds its share until it is decoded.
    room: LazyLock<Semaphore>,
    /// In order of arrival. Only the holder of the route removes any.
    waiting: Mutex<Vec<(Weak<Request>, Ticket)>>,
    /// Held for the length of a stage.
    route: Arc<tokio::sync::Mutex<Route>>,
}

impl Default for Lane {
    fn default() -> Lane {
        let room = || Semaphore::new(ranks_in_a_lane(share_of_memory()));
        Lane { room: LazyLock::new(room), waiting: Mutex::default(), route: Arc::default() }
    }
}

struct Request {
    id: CommitId,
    wanted: Arc<Wanted>,
    /// Keeps the tree, since a sweep carries on if the link closes.
    session: Session,
    done: Notify,
}

/// The commits that have asked for a sweep and are not stored yet, numbered as they came.
#[derive(Default)]
struct Arrivals {
    commits: BTreeMap<u64, CommitId>,
    last: u64,
    last_of_a_crowd: u64,
}

/// Counts as one of the arrivals until it is dropped.
pub struct Arrival<'a> {
    sweeps: &'a Sweeps,
    id: CommitId,
    number: u64,
    room: Option<SemaphorePermit<'a>>,
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        self.sweeps.arrivals.lock().commits.remove(&self.number);
    }
}

struct KeptFor {
    commits: Vec<CommitId>,
    since: Instant,
    _nodes: Vec<Kept>,
}

impl Sweeps {
    pub fn arrive(&self, id: CommitId) -> Arrival<'_> {
        let arrivals = &mut *self.arrivals.lock();
        arrivals.last += 1;
        arrivals.commits.insert(arrivals.last, id);
        if arrivals.commits.len() >= CROWD {
            arrivals.last_of_a_crowd = arrivals.last;
        }
        Arrival { sweeps: self, id, number: arrivals.last, room: None }
    }

    /// Whether some commit that came in a crowd has yet to reach the inbox.
    pub fn has_a_crowd(&self) -> bool {
        let arrivals = self.arrivals.lock();
        arrivals.commits.keys().next().is_some_and(|&first| first <= arrivals.last_of_a_crowd)
    }
}

impl Node {
    /// Waits until a sweep has found what it can of `wanted`.
    pub(super) async fn sweep_for<'a>(
        &'a self,
        arrival: &mut Arrival<'a>,
        session: &Session,
        wanted: &Arc<Wanted>,
    ) {
        let id = arrival.id;
        arrival.room = None;
        let request =
            || Request { id, wanted: wanted.clone(), session: session.clone(), done: Notify::new() };
        let urgently = async {
            self.coders.until(|| self.is_intended(id)).await;
            self.ride(&self.sweeps.urgent, request()).await
        };
        let usually = self.ride(&self.sweeps.usual, request());
        arrival.room = tokio::select! { biased;
            room = urgently => room,
            room = usually, if !self.is_intended(id) => room,
        };
    }

    /// Any rider drives the next stage, so a sweep needs no task of its own.
    async fn ride<'a>(&self, lane: &'a Arc<Lane>, request: Request) -> Option<SemaphorePermit<'a>> {
        let room = lane.room.acquire_many(request.wanted.len().min(MOST_RANKS) as u32).await.ok();
        let request = Arc::new(request);
        lane.waiting.lock().push((Arc::downgrade(&request), Ticket::new(request.wanted.ranks_by_leg())));
        loop {
            let mut route = tokio::select! { biased;
                () = request.done.notified() => return room,
                route = lane.route.clone().lock_owned() => route,
            };
            let lane = lane.clone();
            self.work(move |node| node.sweep_a_stage(&lane, &mut route)).await;
        }
    }

    fn sweep_a_stage(&self, lane: &Lane, route: &mut Route) {
        self.let_go_of_merged_leaves();
        let (mut requests, mut tickets) = (Vec::new(), Vec::new());
        lane.waiting.lock().retain(|(request, ticket)| {
            let Some(request) = request.upgrade() else { return false };
            requests.push(request);
            tickets.push(*ticket);
            true
        });
        let (Some(first), started) = (requests.first(), Instant::now()) else { return };
        let stage = route.next_stage(&tickets, started);
        let (riders, tickets) = (&requests[..stage.riders], &mut tickets[..stage.riders]);
        let wanted = riders.iter().map(|it| &*it.wanted).collect_vec();
        let (found, kept) = (stage.ranks as u64 * BYTES_PER_RANK, share_of_memory());
        let _nodes = first.session.sweep(&wanted, stage.legs.clone(), SweepRoom { found, kept });

        let (commits, since) = (riders.iter().map(|it| it.id).collect(), Instant::now());
        tracing::debug!(?stage, took = ?(since - started), "old values are swept");
        self.sweeps.kept.lock().push(KeptFor { commits, since, _nodes });
        route.stopped(&stage, tickets, since - started, since);
        let mut waiting = lane.waiting.lock();
        for (listed, rider, ticket) in izip!(&mut *waiting, riders, tickets) {
            listed.1 = *ticket;
            if ticket.is_used_up() {
                listed.0 = Weak::new();
                rider.done.notify_one();
            }
        }
    }

    /// Frees the leaves of every sweep that has no commit left to merge soon.
    pub(in crate::sync) fn let_go_of_merged_leaves(&self) {
        let arriving = self.sweeps.arrivals.lock().commits.values().copied().sorted().collect_vec();
        let view = self.view();
        let is_to_come = |id: &CommitId| view.inbox.contains_key(id) || arriving.binary_search(id).is_ok();
        let is_needless =
            |it: &mut KeptFor| it.since.elapsed() > KEPT_AT_MOST || !it.commits.iter().any(is_to_come);
        let _needless = self.sweeps.kept.lock().extract_if(.., is_needless).collect_vec();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_lanes_full_of_the_largest_entries_fit_their_share_and_any_commit_fits_a_lane() {
        for share in [512 << 20, 8 << 30, 32 << 30] {
            assert!(2 * ranks_in_a_lane(share) as u64 * 2048 <= share);
        }
        assert_eq!(ranks_in_a_lane(0), MOST_RANKS);
    }
}
