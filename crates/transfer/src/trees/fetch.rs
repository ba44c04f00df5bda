//! Runs a transfer: keeps requests in flight, writes what arrives, and saves its place.

use std::{collections::BTreeMap, sync::Arc};

use larch_net::{Caller, work};
use larch_store::{Session, Store};
use larch_tree::{Hash, Tree};
use tokio::{sync::Semaphore, task::JoinSet, time::Instant};

use super::{
    TINY, cores,
    exchange::{Exchange, Outcome},
    pace::{LEAST_PIECE, Load, Pace},
    pins::Checkpoint,
    plan::Job,
};
use crate::{Error, Result};

/// A false match gets through a pass about once in a billion edits, so only a lie gets through this many.
const PASSES: usize = 4;
/// A tiny tree is saved on the way only once it has taken this much traffic.
const TINY_BYTES: u64 = 128 << 10;
/// An earlier fetch is taken for an older version of this tree if their sizes are within this factor.
const SIMILAR_SIZE: u64 = 4;

/// Makes the tree `wanted` whole in `store`, and returns it with a session that keeps it.
///
/// Only what differs from `have` travels, and the result shares the rest, so keep `have` alive until the result
/// is recorded. After a cut, a kill or a collection at either end, calling again continues where it stopped,
/// even if `wanted` is newer by then. `now` is in Unix seconds, and `progress` is told how many keys are
/// settled out of how many.
pub async fn fetch_tree(
    store: &Store,
    peer: &Caller,
    wanted: Hash,
    have: Tree,
    now: u64,
    progress: &(dyn Fn(u64, u64) + Send + Sync),
) -> Result<(Session, Tree)> {
    let session = store.session()?;
    if let Some(tree) = [Tree::EMPTY, have].into_iter().find(|tree| tree.hash() == wanted) {
        return Ok((session, tree));
    }
    let reader = session.clone();
    let mut earlier = work(move || Checkpoint::all(&reader)).await?;
    let resumed = earlier.extract_if(.., |other| other.wanted == wanted).next();
    earlier.retain(|other| other.origin == have.hash() && resumed.is_none());
    let mut fetch = Fetch {
        store,
        peer,
        progress,
        session,
        pace: Pace::new(
            resumed.is_some() || earlier.iter().any(|other| !other.is_finished()),
            store.options().cache_bytes,
        ),
        is_pinned: resumed.is_some(),
        state: resumed.unwrap_or_else(|| Checkpoint::new(wanted, have)),
        earlier,
        replaced: None,
        clock: (now, Instant::now()),
        cores: Arc::new(cores()),
    };
    for _ in 0..PASSES {
        fetch.pass().await?;
        if fetch.state.is_finished() {
            return fetch.finish().await;
        }
        fetch.state.start_over_from(fetch.state.trees);
    }
    Err(Error::WrongRoot(wanted))
}

struct Fetch<'a> {
    store: &'a Store,
    peer: &'a Caller,
    progress: &'a (dyn Fn(u64, u64) + Send + Sync),
    session: Session,
    state: Checkpoint,
    pace: Pace,
    is_pinned: bool,
    /// Fetches of other trees from the same start, one of which may be of an older version of this one.
    earlier: Vec<Checkpoint>,
    /// The unfinished fetch whose work this one has taken over.
    replaced: Option<Hash>,
    clock: (u64, Instant),
    cores: Arc<Semaphore>,
}

/// The requests in flight, which go on while the transfer writes.
#[derive(Default)]
struct Flights {
    tasks: JoinSet<(u32, Result<Outcome>)>,
    loads: BTreeMap<u32, Load>,
}

impl Fetch<'_> {
    /// Works until no gap is left. When the peer fails, what had arrived is written and saved first.
    async fn pass(&mut self) -> Result<()> {
        let mut flights = Flights::default();
        let (mut failure, received) = (None, self.peer.traffic().received);
        self.launch(&mut flights);
        while let Some(arrived) = flights.next_batch().await {
            let (mut outcomes, mut complete) = (Vec::new(), Vec::new());
            for (id, outcome) in arrived {
                match outcome {
                    Ok(mut outcome) => {
                        self.pace.count(&outcome);
                        complete.extend(self.state.plan.finish(id, &mut outcome));
                        outcomes.push(outcome);
                    }
                    Err(error) => failure = failure.or(Some(error)),
                }
            }
            self.state.size = self.state.plan.total.unwrap_or(self.state.size);
            if failure.is_none() && self.take_over() {
                outcomes.clear();
            }
            match &failure {
                None => self.launch(&mut flights),
                // The other replies either came before the cut or fail at once.
                Some(error) if is_cut(error) => {}
                Some(_) => flights = Flights::default(),
            }
            let (trees, session) = (self.state.trees, self.session.clone());
            self.state.trees = work(move || trees.advance(&session, outcomes, complete)).await?;
            (self.progress)(self.state.plan.keys_done(), self.state.size);
            let is_worth_a_pin =
                self.state.size > TINY || self.pace.wire_bytes() > TINY_BYTES || self.is_pinned;
            if is_worth_a_pin
                && !self.state.plan.is_done()
                && self.pace.should_save(self.state.plan.open_gaps())
            {
                self.save().await?;
            }
        }
        let Some(error) = failure else { return Ok(()) };
        if !is_cut(&error) {
            // The plan may rest on lies. What was built is still the best place to start.
            self.state.start_over_from(self.state.trees);
        }
        // Even a reply that never finished is worth a pin, which makes the next try ask for less at once.
        if self.is_pinned || self.peer.traffic().received - received > LEAST_PIECE {
            self.save().await?;
        }
        Err(error)
    }

    fn launch(&mut self, flights: &mut Flights) {
        // What the first reply brings is thrown away if it leads to a takeover.
        let may_take_over = self.earlier.iter().any(|other| !other.is_finished());
        let piece = if may_take_over { LEAST_PIECE } else { self.pace.piece() };
        while self.pace.has_room(flights.loads.values().copied())
            && let Some((id, job, load, aim)) =
                self.state.plan.take(piece, self.pace.is_thin(self.peer.round_trip()))
        {
            let exchange = Exchange {
                peer: self.peer.clone(),
                session: self.session.clone(),
                wanted: self.state.wanted,
                base: self.state.trees.base,
                staged: self.state.trees.staged,
                keep: self.is_pinned,
                wish: self.pace.wish(self.peer.round_trip(), load),
                cores: self.cores.clone(),
            };
            // No two requests share a salt, so a false match does not happen twice.
            let salt = (self.now() as u32).wrapping_add(id);
            flights.loads.insert(id, load);
            flights.tasks.spawn(async move {
                let outcome = match job {
                    Job::Compare(gaps) => exchange.compare(gaps, salt, 2 * aim).await,
                    Job::Part { rank, value, bytes } => exchange.part(rank, &value, bytes).await,
                };
                (id, outcome)
            });
        }
    }

    /// Once the first reply has told the size, starts from the most similar earlier fetch, if there is one.
    fn take_over(&mut self) -> bool {
        let size = self.state.size;
        let similar = std::mem::take(&mut self.earlier).into_iter().filter(|other| {
            let is_similar = other.size == 0 || other.size.max(size) / SIMILAR_SIZE <= other.size.min(size);
            is_similar && !self.state.plan.is_done()
        });
        let Some(other) = similar.max_by_key(|other| other.keys_done().min(size)) else { return false };
        self.state.start_over_from(other.trees);
        self.replaced = (!other.is_finished()).then_some(other.wanted);
        true
    }

    async fn finish(mut self) -> Result<(Session, Tree)> {
        let tree = self.state.trees.built;
        if self.is_pinned || self.replaced.is_some() {
            self.state.shed();
            self.save().await?;
        }
        Ok((self.session, tree))
    }

    async fn save(&mut self) -> Result<()> {
        let (state, store, session) = (self.state.clone(), self.store.clone(), self.session.clone());
        let (replaced, now) = (self.replaced.take(), self.now());
        self.session = work(move || state.save(&store, session, replaced, now)).await?;
        self.is_pinned = true;
        self.pace.mark_saved();
        Ok(())
    }

    fn now(&self) -> u64 {
        self.clock.0.saturating_add(self.clock.1.elapsed().as_secs())
    }
}

impl Flights {
    /// Waits for one reply, and takes all that have come. `None` when nothing is in flight.
    async fn next_batch(&mut self) -> Option<Vec<(u32, Result<Outcome>)>> {
        let first = self.tasks.join_next().await?;
        // Replies that came together are written, and followed up, together.
        tokio::task::yield_now().await;
        let mut arrived = Vec::new();
        for joined in std::iter::successors(Some(first), |_| self.tasks.try_join_next()) {
            match joined.map_err(|error| error.try_into_panic()) {
                Ok(reply) => arrived.push(reply),
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                // The runtime is shutting down, and is about to drop this task too.
                Err(Err(_)) => std::future::pending().await,
            }
        }
        arrived.iter().for_each(|(id, _)| _ = self.loads.remove(id));
        Some(arrived)
    }
}

fn is_cut(error: &Error) -> bool {
    matches!(error, Error::Net(larch_net::Error::Closed(_)))
}
