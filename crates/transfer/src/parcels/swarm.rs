//! Runs the [`Plan`]: the tasks that call peers, answer them and use the disk.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, maybe_done, select};
use larch_net::{Answer, Caller, Incoming, Reply, work};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::layout::Layout;
use super::message::{Notice, Request, decode, encode};
use super::plan::{Job, PeerId, Plan, ServeQueue, Ticket};
use super::push::{PUSHED, Pushed};
use super::relaying::Memory;
use super::{PIECES, Parcel, Shelf};
use crate::{Error, Result};

const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// How many reads, and how many writes, use the disk at once. Each queue is first come, first served.
const DISK_DEPTH: usize = 16;

/// Fetches parcels from any peers that have them, and serves what is on the shelf.
#[derive(Clone)]
pub struct Swarm(Arc<Inner>);

struct Inner {
    shelf: Shelf,
    plan: Mutex<Plan>,
    reads: Semaphore,
    writes: Semaphore,
}

impl Swarm {
    /// `seed` decides which pieces this replica takes from a depot first. Neighbours need different seeds.
    pub fn new(shelf: Shelf, seed: u64) -> Swarm {
        let (reads, writes) = (Semaphore::new(DISK_DEPTH), Semaphore::new(DISK_DEPTH));
        let plan = Mutex::new(Plan::new(seed, Memory::read(&*shelf.disk, &shelf.dir)));
        Swarm(Arc::new(Inner { shelf, plan, reads, writes }))
    }

    /// Makes a peer a source of pieces until its link closes.
    pub fn add_peer(&self, name: &str, is_depot: bool, caller: Caller) {
        self.step(|plan| {
            let (id, _) = self.peer_on(plan, &caller);
            plan.introduce(id, name, is_depot);
        });
    }

    /// Takes a message that arrived on [`PIECES`]. It returns without waiting for a piece to be sent.
    pub async fn answer(&self, from: &Caller, request: Incoming) {
        let understood = match request.reply {
            Some(reply) => Request::with_skip(&request.body).map(|(request, skip)| {
                self.step(|plan| _ = self.peer_on(plan, from).1.send((request, skip, reply)));
            }),
            None => match decode(&request.body) {
                Some(notice) => self.hear(from, notice).await,
                None => None,
            },
        };
        if understood.is_none() {
            from.close_because("the peer sent a malformed message about parcels");
        }
    }

    /// Starts to fetch a parcel. Earlier fetches go first. `holder` names a peer that is believed to have it,
    /// which is asked at once and again whenever it reconnects; other sources are discovered.
    pub fn fetch(&self, parcel: Parcel, holder: &str) -> Fetch {
        let (done, outcome) = oneshot::channel();
        let ticket = match Layout::of(parcel.bytes) {
            Ok(layout) => Some(self.step(|plan| plan.want(parcel, layout, holder, done))),
            Err(error) => done.send(Err(error)).ok().and(None),
        };
        Fetch { swarm: self.clone(), parcel, ticket, outcome }
    }

    /// Sends a parcel's first pieces to a peer that is about to be told of it, and will then fetch it.
    pub fn push(&self, to: &Caller, parcel: Parcel) {
        to.notify(PIECES, encode(&Notice::Pushing(parcel)));
        let (swarm, to) = (self.clone(), to.clone());
        tokio::spawn(async move {
            for piece in PUSHED {
                let read = swarm.on_shelf(&swarm.0.reads, move |shelf| shelf.piece(parcel, piece)).await;
                to.notify(PIECES, encode(&Notice::Pushed { parcel, piece, bytes: read.ok().flatten() }));
            }
        });
    }

    /// Tells the peers that asked about a parcel too early that it has now been put on the shelf.
    pub fn tell_of(&self, parcel: Parcel) {
        if let Ok(layout) = Layout::of(parcel.bytes) {
            self.step(|plan| plan.spread_whole(parcel, layout.pieces()));
        }
    }

    /// The bytes held and the bytes wanted, over the fetches since there last were none.
    pub fn progress(&self) -> (u64, u64) {
        self.0.plan.lock().progress()
    }

    /// Whether other vans are taken to add speed.
    pub fn trades(&self) -> bool {
        self.0.plan.lock().trades()
    }

    /// Waits until the pieces that had arrived for dropped fetches are on the shelf. Call it before a runtime ends.
    pub async fn put_away(&self) {
        while self.step(Plan::is_putting_away) {
            tokio::time::sleep(REVIEW_EVERY).await;
        }
    }

    async fn hear(&self, from: &Caller, notice: Notice) -> Option<()> {
        let (id, _) = self.peer_on(&mut self.0.plan.lock(), from);
        match notice {
            Notice::Share(salt) => self.step(|plan| plan.share(id, salt)),
            Notice::Have { label, runs } => self.step(|plan| plan.have(id, label, runs)),
            Notice::Pushing(parcel) => {
                self.step(|plan| _ = plan.pushed_by(id).map(|pushed| *pushed = Pushed::of(parcel)));
            }
            Notice::Pushed { parcel, piece, bytes } => {
                self.step(|plan| _ = plan.pushed_by(id).map(|pushed| pushed.arrive(parcel, piece, bytes)));
            }
            Notice::Watch { parcel, label } => {
                let pieces = Layout::of(parcel.bytes).ok()?.pieces();
                self.step(|plan| plan.watch(id, parcel, label));
                if self.on_shelf(&self.0.reads, move |shelf| shelf.has(parcel)).await {
                    self.step(|plan| plan.spread_whole(parcel, pieces));
                }
            }
        }
        Some(())
    }

    /// A peer may speak before it has been added, so either event starts its server.
    fn peer_on<'a>(&self, plan: &'a mut Plan, caller: &Caller) -> (PeerId, &'a ServeQueue) {
        plan.peer_on(caller, || {
            let (queue, requests) = mpsc::unbounded_channel();
            let (swarm, caller) = (self.clone(), caller.clone());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = caller.closed() => {}
                    () = swarm.serve(&caller, requests) => {}
                }
                swarm.step(Plan::tidy);
            });
            queue
        })
    }

    /// Reads each piece only when the link is ready for it. So a peer holds a few pieces of our memory and one
    /// place in the disk's queue, however much it asks and however slowly it reads.
    async fn serve(&self, caller: &Caller, mut requests: mpsc::UnboundedReceiver<(Request, usize, Reply)>) {
        while let Some((Request { parcel, piece }, skip, reply)) = requests.recv().await {
            caller.room_for_answers(PIECES).await;
            if reply.is_cancelled() {
                continue;
            }
            let read = self.on_shelf(&self.0.reads, move |shelf| shelf.piece(parcel, piece)).await;
            let found = read.inspect_err(|error| tracing::warn!("cannot read parcel {}: {error}", parcel.id));
            let rest = found.ok().flatten().map(|bytes| bytes.slice(skip.min(bytes.len())..));
            reply.send(rest.ok_or_else(|| "not here".into()));
        }
    }

    /// Changes the plan, and starts the jobs that follow.
    fn step<T>(&self, change: impl FnOnce(&mut Plan) -> T) -> T {
        let mut plan = self.0.plan.lock();
        let value = change(&mut plan);
        // Under the lock, or another thread's later requests could overtake these and leave a gap in the parcel.
        std::mem::take(&mut plan.jobs).into_iter().for_each(|job| self.clone().start(job));
        value
    }

    fn start(self, job: Job) {
        match job {
            Job::Ask { caller, peer, turn, parcel, piece, skip, pushed, cancelled } => {
                let call = async move {
                    if let Some(pushed) = pushed
                        && let Either::Left((Ok(bytes), _)) = select(pushed, pin!(caller.closed())).await
                    {
                        return Ok(Answer::Whole(bytes));
                    }
                    caller.call_for_any_part(PIECES, Request { parcel, piece }.skipping(skip)).await
                };
                let mut call = Box::pin(maybe_done(call));
                // Tasks start in any order. The first poll sends the request, so it is made here.
                call.as_mut().now_or_never();
                tokio::spawn(async move {
                    tokio::select! { biased; _ = cancelled => return, () = &mut call => {} }
                    if let Some(answer) = call.as_mut().take_output() {
                        self.step(|plan| plan.answered(peer, turn, piece, answer));
                    }
                })
            }
            Job::Store(parcel, arrival) => tokio::spawn(async move {
                let (piece, bytes) = (arrival.piece, arrival.bytes.clone());
                let outcome =
                    self.on_shelf(&self.0.writes, move |shelf| shelf.store(parcel, piece, &bytes)).await;
                self.step(|plan| plan.stored(arrival, outcome));
            }),
            Job::KeepBegun { turn, parcel, piece, bytes } => tokio::spawn(async move {
                // A failure costs only those bytes again.
                _ = self.on_shelf(&self.0.writes, move |shelf| shelf.keep_begun(parcel, piece, &bytes)).await;
                self.step(|plan| plan.kept_begun(turn));
            }),
            Job::Settle(turn, parcel) => tokio::spawn(async move {
                let outcome = self.on_shelf(&self.0.writes, move |shelf| shelf.settle(parcel)).await;
                self.step(|plan| plan.settled(turn, outcome));
            }),
            Job::Flush { parcel, is_first } => tokio::spawn(async move {
                // A failure discards the file, which the next piece or the final check notices.
                if let Err(error) =
                    self.on_shelf(&self.0.writes, move |shelf| shelf.flush(parcel, is_first)).await
                {
                    tracing::warn!("cannot save part of parcel {}: {error}", parcel.id);
                }
            }),
            Job::Remember(memory) => tokio::spawn(async move {
                let write = move |shelf: &Shelf| Memory::write(memory.as_ref(), &*shelf.disk, &shelf.dir);
                if let Err(error) = self.on_shelf(&self.0.writes, write).await {
                    tracing::warn!("cannot note whether other vans add speed: {error}");
                }
            }),
            Job::StartReviews => tokio::spawn(async move {
                while self.step(Plan::review) {
                    tokio::time::sleep(REVIEW_EVERY).await;
                }
            }),
        };
    }

    async fn on_shelf<T: Send + 'static>(
        &self,
        queue: &Semaphore,
        f: impl FnOnce(&Shelf) -> T + Send + 'static,
    ) -> T {
        let _turn = queue.acquire().await;
        let shelf = self.0.shelf.clone();
        work(move || f(&shelf)).await
    }
}

/// Ready when the parcel is whole and durable. Dropping it cancels the fetch, and keeps what has arrived.
#[must_use = "dropping a fetch cancels it"]
pub struct Fetch {
    swarm: Swarm,
    parcel: Parcel,
    ticket: Option<Ticket>,
    outcome: oneshot::Receiver<Result<()>>,
}

impl Fetch {
    /// How many of the parcel's first bytes are on the shelf, checked. It is 0 once the fetch has ended.
    pub fn arrived(&self) -> u64 {
        self.swarm.0.plan.lock().arrived(self.parcel)
    }

    /// Whether every peer has had time to say what it holds of the parcel, and none that delivers has all the rest.
    pub fn has_no_source(&self) -> bool {
        self.swarm.0.plan.lock().has_no_source(self.parcel)
    }
}

impl Future for Fetch {
    type Output = Result<()>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        let id = self.parcel.id;
        self.outcome.poll_unpin(context).map(|outcome| outcome.unwrap_or(Err(Error::Unavailable(id))))
    }
}

impl Drop for Fetch {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket {
            self.swarm.0.plan.lock().give_up(self.parcel, ticket);
        }
    }
}
