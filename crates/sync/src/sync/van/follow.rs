//! How a van gets mainline: stored steps if a peer has them, and otherwise by comparing trees.
//!
//! A van never moves to a mainline that lacks a commit of its own mainline. When depots have gone
//! different ways, it waits for them to meet, or applies a much longer chain on the side until that has caught up.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use larch_core::replica::current;
use larch_history::{Ledger, Mainline};
use larch_transfer::{Fetch, Parcel};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tracing_mutex::parkinglot::Mutex;

use crate::exchange::no_delta::{NoDelta, TreeComparisons};
use crate::exchange::room::Room;
use crate::exchange::setbacks::{Setbacks, Shortage};
use crate::exchange::step::{Claim, Step};
use crate::exchange::stream::Voucher;
use crate::sync::link::announce::DEPOT_GRACE;
use crate::sync::link::peer::{Peer, PeerState};
use crate::sync::link::pulse::BEAT;
use crate::sync::role::{Acting, NodeWith};
use crate::sync::room::fitting::Tried;
use crate::sync::van::apply::{Ended, LOOK_EVERY};
use crate::sync::van::ask_the_way::Way;
use crate::sync::van::pace::Pace;
use crate::sync::van::stream::Taking;
use crate::sync::view::View;
use crate::sync::waiting::answers::Calls;
use crate::sync::waiting::patience::{Awaited, Patience};
use crate::tables::SETBACKS;
use crate::{Error, Replica, Result};

/// How many steps may be downloading or waiting to be applied.
pub const STEPS_AHEAD: usize = 48;
/// A peer that could not supply its mainline may have had a passing fault, or may have become the only source.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);

/// The part of a node that takes mainline ready merged: a van's always, and a depot's while it is cloned.
pub type Follower = NodeWith<Following>;

pub struct Following {
    /// The steps that are being downloaded or applied, in order.
    pub(in crate::sync) unapplied: Mutex<VecDeque<Step>>,
    pub(super) pace: Mutex<Pace>,
    pub(super) taking: Mutex<Option<Taking>>,
    pub(in crate::sync) setbacks: Mutex<Setbacks>,
    /// Whether it has said that the next mainline does not fit, and has not moved on since.
    pub(in crate::sync) is_short_of_room: AtomicBool,
    /// How often it has waited for a full disk to have room again, since mainline last moved.
    pub(in crate::sync) resumptions: AtomicU32,
}

impl Following {
    pub fn read(replica: &Replica) -> Result<Arc<Following>> {
        Ok(Arc::new(Following {
            unapplied: Mutex::default(),
            pace: Mutex::new(Pace::new()),
            taking: Mutex::default(),
            setbacks: Mutex::new(SETBACKS.get(&replica.session()?, &())?.unwrap_or_default()),
            is_short_of_room: AtomicBool::new(false),
            resumptions: AtomicU32::new(0),
        }))
    }
}

struct Queued {
    step: Step,
    parcel: Parcel,
    fetch: Fetch,
    source: String,
    /// Of the stream that came before it.
    parts: Vec<Parcel>,
    outrun_past: u64,
}

/// What a peer has for this van, from the best to the least.
enum Offer {
    Head(Step),
    /// A step that a van is still downloading.
    Coming(Step),
    Part(Voucher),
}

type Queue = mpsc::Sender<Queued>;
/// A try that failed, with the room that it began with and the name of the peer that had offered it.
type Failed = (Error, Tried, Room, String);

/// The queue's downloads end with it, however that happens.
struct Emptied<'a>(&'a Follower);

impl Drop for Emptied<'_> {
    fn drop(&mut self) {
        self.0.state.unapplied.lock().clear();
        self.0.state.taking.lock().take();
        self.0.wake();
    }
}

impl Follower {
    pub(in crate::sync) fn unapplied(&self) -> VecDeque<Step> {
        self.state.unapplied.lock().clone()
    }

    pub(in crate::sync) fn has_steps(&self) -> bool {
        !self.state.unapplied.lock().is_empty()
    }

    pub(in crate::sync) fn is_short_of_room(&self) -> bool {
        self.state.is_short_of_room.load(Relaxed)
    }

    /// Mainline has moved.
    pub(in crate::sync) fn start_afresh(&self) {
        self.state.is_short_of_room.store(false, Relaxed);
        self.state.resumptions.store(0, Relaxed);
    }

    /// Downloads steps while it applies earlier ones. Returns when it must start again from what is stored.
    pub(in crate::sync) async fn follow(&self) -> Result<()> {
        let (queue, queued): (Queue, _) = mpsc::channel(STEPS_AHEAD);
        let emptied = Emptied(self);
        let failed = tokio::select! { biased;
            failed = self.apply_steps(queued) => failed?,
            failed = self.queue_steps(queue) => failed?,
        };
        drop(emptied);
        let Some((error, tried, room, source)) = failed else { return Ok(()) };
        let Err(error) = self.learn_from(error, tried, room).await else { return Ok(()) };
        // A sync that waits for this van to take its mainline would otherwise wait for ever. But its own link
        // will do in place of one that has closed.
        let is_closed = matches!(error, Error::Net(larch_net::Error::Closed(_)));
        let waits_on_it = |peer: &Arc<Peer>| !is_closed && peer.is_brief && peer.name() == source;
        for peer in self.peers().into_iter().filter(waits_on_it) {
            self.update_peer(&peer, |state| state.failure = Some(Error::Peer(error.to_string()).into()));
        }
        Err(error)
    }

    /// Applies a stream meanwhile.
    async fn next_queued(&self, queued: &mut mpsc::Receiver<Queued>) -> Option<Queued> {
        loop {
            while queued.is_empty() && self.apply_parts().await {}
            let more_parts = async {
                self.until(None, |_| self.is_streaming().then_some(())).await;
                sleep(LOOK_EVERY).await;
            };
            tokio::select! { biased; next = queued.recv() => return next, () = more_parts => {} }
        }
    }

    async fn apply_steps(&self, mut queued: mpsc::Receiver<Queued>) -> Result<Option<Failed>> {
        let mut reached = None;
        while let Some(next) = self.next_queued(&mut queued).await {
            let Queued { step, parcel, fetch, source, parts, outrun_past } = next;
            let mut room = self.room().await?;
            // The crew's branch keeps the mainline that it rests on, and a one-off sync moves it only at the end.
            let view = self.view();
            if self.is_brief
                && room.lack_for(&step.claim) > 0
                && view.branch.is_some_and(|branch| branch.mainline != view.mainline)
                && let Err(error) = self.update_branch_unless_held(false).await
            {
                self.replica.carry_on_after("moving the branch to make room", &error);
            }
            // A collection may drop any other mainline, such as the one where another depot's chain starts.
            if reached.into_iter().chain([self.view().mainline]).any(|id| step.claim.starts_at(id))
                && self.make_room(room.most_for(&step.claim), room.free).await
            {
                room = self.room().await?;
            }
            match self.download_and_apply(step, parcel, fetch, &source, outrun_past).await {
                Ok(Ended::Applied) => {}
                Ok(Ended::Outrun | Ended::Orphaned) => return Ok(None),
                Err(error) => return Ok(Some((error, Tried::Step(step.claim), room, source))),
            }
            reached = Some(step.claim.to);
            self.state.unapplied.lock().pop_front();
            self.wake();
            self.drop_parts(parts, parcel).await;
        }
        Ok(None)
    }

    async fn queue_steps(&self, queue: Queue) -> Result<Option<Failed>> {
        let unapplied = &self.state.unapplied;
        loop {
            let source = self.until(None, |view| {
                (self.best_source(view, self.peers()).map(|(peer, head)| (peer, Offer::Head(head))))
                    .or_else(|| self.next_coming(view).map(|(peer, step)| (peer, Offer::Coming(step))))
                    .or_else(|| self.next_part(view).map(|(peer, part)| (peer, Offer::Part(part))))
            });
            let Ok((peer, offer)) = timeout(ASK_AGAIN_AFTER, source).await else { continue };
            let head = match offer {
                Offer::Head(head) => head,
                Offer::Part(voucher) => {
                    self.take_part(peer, voucher).await?;
                    continue;
                }
                Offer::Coming(step) => {
                    tracing::debug!(
                        peer = peer.name(),
                        "a step is taken from a van that is still downloading it"
                    );
                    if self.enqueue(&queue, &peer, step).await?.is_some() {
                        self.update_peer(&peer, |state| state.source.coming.clear());
                    }
                    continue;
                }
            };
            let view = self.view();
            if head.claim.to == view.mainline {
                self.write(move |node| node.adopt_head(&head)).await?;
                continue;
            }
            let last = unapplied.lock().back().map(|step| step.claim.to);
            if last.is_none() && !view.inbox.is_empty() {
                match self.write(move |node| node.derive_step(&head)).await {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(error) if error.is_own_fault() => return Err(error),
                    Err(error) => tracing::debug!(%error, "a step cannot be worked out, so it is downloaded"),
                }
            }
            let Some(steps) = self.unless_outdone(&peer, head, self.route_from(&peer, last)).await else {
                continue;
            };
            let steps = match steps {
                Err(Error::Net(larch_net::Error::Closed(_))) if !self.is_brief => continue,
                steps => steps.inspect_err(|_| self.give_up_on(&peer, head))?,
            };
            let starts_elsewhere = |steps: &[Step]| last.is_some_and(|last| !steps[0].claim.starts_at(last));
            let no_delta = match steps {
                Way::None(reason) => Some(reason),
                Way::Steps(steps) if !starts_elsewhere(&steps) => {
                    self.enqueue_all(&queue, &peer, self.paced(head, steps).await).await?
                }
                Way::Steps(_) if peer.is_depot() => return Ok(None),
                Way::Steps(_) | Way::NotYet => {
                    self.give_up_on(&peer, head);
                    None
                }
            };
            let Some(reason) = no_delta else { continue };
            let room = self.room().await?;
            // A one-off sync is asked for, so it tries any mainline but the one that did not fit.
            let is_worth_a_try = |it: &Shortage| {
                let is_new = self.is_brief && it.trees != Some(head.claim.to);
                Shortage { trees: it.trees.filter(|_| !is_new), ..*it }.may_trees_fit()
            };
            if let Some(shortage) = self.setbacks().shortage_in(room).filter(|it| !is_worth_a_try(it)) {
                if self.make_room_from_copies(shortage).await? {
                    continue;
                }
                self.say_what_is_needed(shortage)?;
                self.give_up_on(&peer, head);
                // The caller may know of more room.
                if !self.has_steps() && !self.is_streaming() {
                    return Ok(None);
                }
            } else if !peer.is_depot() && !self.is_last_resort(&peer).await {
                self.give_up_on(&peer, head);
            } else if unapplied.lock().is_empty() && (last.is_none() || reason == NoDelta::NoRoom) {
                let fetched = tokio::select! { biased;
                    it = self.unless_outdone(&peer, head, self.fetch_mainline(&peer, head, reason)) => it,
                    () = self.until_outrun(head.claim) => None,
                };
                return Ok(fetched
                    .and_then(Result::err)
                    .map(|error| (error, Tried::Trees(head.claim.to), room, peer.name().into())));
            } else {
                // The steps in hand cost a fifth of what comparing trees would for the same edits.
                self.until(None, |_| unapplied.lock().is_empty().then_some(())).await;
            }
        }
    }

    /// A mainline with more commits than this has come another way, and makes `step` needless.
    fn outrun_past(&self, step: Claim) -> u64 {
        self.view().commits.max(step.commits)
    }

    async fn until_outrun(&self, step: Claim) {
        let past = self.outrun_past(step);
        self.until(None, |view| (view.commits > past || view.mainline == step.to).then_some(())).await;
    }

    /// Stops at a step that does not fit.
    async fn enqueue_all(&self, queue: &Queue, holder: &Peer, steps: Vec<Step>) -> Result<Option<NoDelta>> {
        for (position, step) in steps.into_iter().enumerate() {
            if self.enqueue(queue, holder, step).await?.is_some() {
                // Once earlier steps have been applied, the way on is asked for again, with the room that is left.
                return Ok((position == 0).then_some(NoDelta::NoRoom));
            }
        }
        Ok(None)
    }

    async fn enqueue(&self, queue: &Queue, holder: &Peer, step: Step) -> Result<Option<Shortage>> {
        if let Some(shortage) = self.admit(step.claim).await? {
            return Ok(Some(shortage));
        }
        if let Some((parcel, place)) = step.claim.parcel.zip(queue.reserve().await.ok()) {
            let Claim { from, to, .. } = step.claim;
            tracing::debug!(?from, ?to, parcel.bytes, holder = holder.name(), "a step is queued");
            let parts = self.hand_over_to(step.claim, parcel).await;
            let (fetch, source) = (self.swarm.fetch(parcel, holder.name()), holder.name().into());
            let outrun_past = self.outrun_past(step.claim);
            place.send(Queued { step, parcel, fetch, source, parts, outrun_past });
            self.state.unapplied.lock().push_back(step);
            self.wake();
        }
        Ok(None)
    }

    /// The peer with the furthest mainline that this van has neither reached nor queued.
    fn best_source(&self, view: &View, among: Vec<Arc<Peer>>) -> Option<(Arc<Peer>, Step)> {
        let queued = self.state.unapplied.lock().clone();
        let frontier = queued.back().map_or(0, |step| step.claim.commits).max(view.commits);
        // Steps in hand give way only to an offer that would also come first with none in hand.
        let rank = |state: &PeerState, head: &Step| (!state.counts(), Reverse(head.claim.commits));
        let to_beat = queued.back().and_then(|last| {
            let ranks = among.iter().filter(|peer| !peer.caller.is_closed()).filter_map(|peer| {
                let state = peer.state();
                state.head.filter(|head| head.claim.to == last.claim.to).map(|head| rank(&state, &head))
            });
            ranks.min()
        });
        let offer = |peer: Arc<Peer>| {
            let state = peer.state();
            let given_up = state.source.out_of_reach.filter(|(_, at)| at.elapsed() < ASK_AGAIN_AFTER);
            let head = state.head.filter(|head| given_up.is_none_or(|(id, _)| id != head.claim.to))?;
            if peer.caller.is_closed() || !head.still_counts(&view.roster) {
                return None;
            }
            let to = head.claim.to;
            let is_new = head.claim.commits >= frontier
                && to_beat.is_none_or(|it| rank(&state, &head) < it)
                && !view.reached.contains(&to)
                && queued.iter().all(|step| step.claim.to != to);
            let vouches = to == view.mainline && !view.is_published();
            drop(state);
            (is_new || vouches).then_some((peer, head))
        };
        among.into_iter().filter_map(offer).min_by_key(|(peer, head)| {
            (!peer.state().counts(), Reverse(head.claim.commits), !peer.is_depot())
        })
    }

    /// Comparing trees costs ten times a delta's bytes, so a van asks that of another only with no depot in reach.
    async fn is_last_resort(&self, van: &Peer) -> bool {
        if !self.is_brief && !van.is_brief && self.depots().is_empty() {
            let stranded_for = match self.acting() {
                Acting::Van(own) => own.stranded_for(),
                Acting::Depot(_) => Duration::ZERO,
            };
            sleep(DEPOT_GRACE.saturating_sub(van.since.elapsed().max(stranded_for))).await;
        }
        self.depots().is_empty()
    }

    /// Gives up `asking` of a peer that is getting nowhere, once another has a mainline for this van. A van that
    /// takes long gives way to a depot in any case.
    async fn unless_outdone<T>(&self, peer: &Peer, head: Step, asking: impl Future<Output = T>) -> Option<T> {
        let outdone = async {
            let (started, mut calls) = (Instant::now(), Calls::on(&peer.caller));
            let mut patience = Patience::new(Awaited::Route, started);
            loop {
                sleep(BEAT).await;
                patience.note(Instant::now(), peer.excusing(calls.look(&peer.caller)));
                let is_stuck = patience.has_run_out() || peer.state().conduct.is_passed_over(Instant::now());
                let is_slow_van = !peer.is_depot() && started.elapsed() >= Awaited::Van.limit();
                let mut others = self.peers();
                others.retain(|other| other.caller != peer.caller && other.state().counts());
                if is_stuck && self.best_source(&self.view(), others).is_some()
                    || is_slow_van && !self.depots().is_empty()
                {
                    return self.give_up_on(peer, head);
                }
            }
        };
        tokio::select! { biased; answer = asking => Some(answer), () = outdone => None }
    }

    fn give_up_on(&self, peer: &Peer, head: Step) {
        self.update_peer(peer, |state| state.source.out_of_reach = Some((head.claim.to, Instant::now())));
    }

    async fn fetch_mainline(&self, peer: &Peer, announced: Step, reason: NoDelta) -> Result<()> {
        // The depot has compared the two ledgers already.
        if reason == NoDelta::LacksCommits && self.view().branch.is_some() {
            self.give_up_on(peer, announced);
            return Ok(());
        }
        tracing::debug!(peer = peer.name(), "no steps lead to the mainline, so trees are compared");
        let (head, [ledger, version @ ..]) = self.borrow_head(peer, false).await?;
        let mut sessions = vec![self.replica.session()?];
        let ours = current(&sessions[0])?.mainline;
        let ledger = Ledger(self.fetch_tree(peer, ledger, ours.ledger.0, &mut sessions).await?);
        let reader = sessions[1].clone();
        if !self.work(move |_| ledger.succeeds(&reader, ours.ledger)).await? {
            self.give_up_on(peer, announced);
            return Ok(());
        }
        // A clone has nothing to take a delta against, so for it this is the usual way.
        if self.view().branch.is_some() {
            let name = peer.name().to_owned();
            self.work(move |node| TreeComparisons::note(&node.replica, &name, reason)).await?;
        }
        let nearest = larch_core::replica::likeness::read(&sessions[0])?.unwrap_or(ours.version);
        let theirs =
            Mainline { ledger, version: self.fetch_version(peer, version, nearest, &mut sessions).await? };
        self.write(move |node| {
            let arrived = node.arrive(ours, theirs, &head, false);
            drop(sessions);
            arrived
        })
        .await?;
        if head.claim.to != announced.claim.to {
            self.give_up_on(peer, announced);
        }
        Ok(())
    }
}
