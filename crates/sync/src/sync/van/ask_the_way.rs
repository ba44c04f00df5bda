//! How a van finds out which steps take it to a peer's head.

use itertools::Itertools;
use larch_history::MainlineId;

use crate::exchange::no_delta::NoDelta;
use crate::exchange::route::{STEPS_IN_A_PAGE, edits_beyond, newest_first, shared_time};
use crate::exchange::step::Step;
use crate::sync::link::directions::Directions;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::van::follow::Follower;
use crate::{Error, Result};

/// In bytes: about a second of a thin link, which is what the depot may take to encode a step for one van.
const LEAST_OWN_WORK: u64 = 256 << 10;
/// Linked vans fetch the usual steps from each other too, and give that up only for more.
const LEAST_OWN_WORK_AMONG_VANS: u64 = 4 << 20;
/// A van that follows a forked chain gets its own chain's commits again when the two meet. So it waits for them to
/// meet, unless the other has this many times the edits, which bounds both the waste and the wait.
const FORK_WORTH_FOLLOWING: u64 = 3;

/// What came of asking a peer for a route.
pub enum Way {
    Steps(Vec<Step>),
    None(NoDelta),
    /// The peer's chain has forked from the van's, and is not yet worth following on the side.
    NotYet,
}

fn edits_in(steps: &[Step]) -> u64 {
    steps.iter().map(|step| step.claim.edits).fold(0, u64::saturating_add)
}

impl Follower {
    /// Checked steps, at least one, from `last` or from a mainline that is here. `last` is where the queued steps end.
    pub(in crate::sync) async fn route_from(&self, peer: &Peer, last: Option<MainlineId>) -> Result<Way> {
        let setbacks = self.setbacks();
        let room = setbacks.room_for_steps(self.room().await?);
        let own_work = match self.least_own_work().filter(|_| peer.is_depot() && setbacks.failed.is_empty()) {
            None => None,
            Some(least) => self.work(move |node| node.own_work(&node.replica.session()?, least)).await?,
        };
        let view = self.view();
        let start = last.unwrap_or(view.mainline);
        let queued = self.state.unapplied.lock().iter().map(|step| step.claim.to).collect_vec();
        let are_open = |steps: &[Step]| {
            let ends = || steps.iter().map(|step| step.claim.to);
            let held = || view.reached.iter().chain(&queued).copied().chain(ends());
            let is_open =
                |(at, step): (_, &Step)| step.claim.is_open(at, held()) && step.still_counts(&view.roster);
            join_up(steps) && [start].into_iter().chain(ends()).zip(steps).all(is_open)
        };
        let announced = peer.state().announced_route(start);
        let is_safe = |step: &Step| room.lack_for(&step.claim) == 0 && !setbacks.has_failed(&step.claim);
        let neighbours = self.trading_neighbours();
        let is_own_work = |steps: &[Step]| {
            let bytes =
                steps.iter().filter_map(|it| it.claim.parcel).map(|it| it.bytes).fold(0, u64::saturating_add);
            own_work.as_ref().is_some_and(|work| work.is_much_of(bytes, shared_time(bytes, neighbours)))
        };
        if let Some(steps) = announced.filter(|it| !is_own_work(it) && are_open(it) && it.iter().all(is_safe))
        {
            return Ok(Way::Steps(steps));
        }
        self.until(None, |_| (self.state.unapplied.lock().len() < STEPS_IN_A_PAGE).then_some(())).await;
        let listing = self.work(move |node| -> Result<_> {
            let session = node.replica.session()?;
            let arrived = if last.is_none() { node.unapplied_downloads(&session)? } else { Vec::new() };
            Ok((newest_first(&session)?, arrived))
        });
        let (held, arrived) = listing.await?;
        let starts = last.into_iter().chain(held).unique_by(|id| id.0).collect_vec();
        let (from, failed) = (starts.clone(), setbacks.failed.clone());
        let request = Request::Route { from, arrived, own_work, room: Some(room), failed, neighbours };
        let directions: Directions = ask(&peer.caller, &request).await?;
        let is_from_here = |step: &Step| [start, view.mainline].iter().any(|id| step.claim.starts_at(*id));
        let may_fork =
            directions.reason() == NoDelta::LacksCommits || !peer.is_depot() && !self.depots().is_empty();
        let steps = match directions.into_steps() {
            // A peer of an earlier build takes no notice of what has failed.
            Ok(steps) if !steps.iter().any(|step| setbacks.has_failed(&step.claim)) => steps,
            Err(reason) if setbacks.failed.is_empty() => return Ok(Way::None(reason)),
            _ => return Ok(Way::None(NoDelta::StepFailed)),
        };
        let Some(&from) = starts.iter().find(|id| steps[0].claim.starts_at(**id)).filter(|_| join_up(&steps))
        else {
            return Err(Error::Malformed(format!("route from {}: its steps do not join up", peer.name())));
        };
        if may_fork && !is_from_here(&steps[0]) {
            let own = self.work(move |node| edits_beyond(&node.replica.session()?, from)).await?;
            let (own, theirs) = (own.saturating_add(self.edits_on_offer()), edits_in(&steps));
            if theirs < own.saturating_mul(FORK_WORTH_FOLLOWING) {
                tracing::debug!(peer = peer.name(), own, theirs, "a forked chain is too short to follow");
                return Ok(Way::NotYet);
            }
        }
        let roster = self.view().roster.clone();
        let is_trusted = steps.iter().all(|step| step.check(&roster).is_ok());
        Ok(if is_trusted { Way::Steps(steps) } else { Way::None(NoDelta::NothingShared) })
    }

    /// How far this van's own chain is known to go on, at any peer that it could take the steps from.
    fn edits_on_offer(&self) -> u64 {
        let mainline = self.view().mainline;
        let route_of = |peer: &Peer| {
            let state = peer.state();
            state.announced_route(mainline).filter(|_| state.counts())
        };
        self.peers().iter().filter_map(|peer| route_of(peer)).map(|it| edits_in(&it)).max().unwrap_or(0)
    }

    fn trading_neighbours(&self) -> u8 {
        let vans = self.peers().iter().filter(|peer| peer.state().distance.is_some()).count();
        if self.swarm.trades() { u8::try_from(vans).unwrap_or(u8::MAX) } else { 0 }
    }

    /// How much this van must have sent for a step that draws on its commits to be worth asking for. No other van can
    /// use that step, so `None` if one depends on this van for its steps.
    fn least_own_work(&self) -> Option<u64> {
        let peers = self.peers();
        let distances = peers.iter().filter_map(|peer| peer.state().distance).collect_vec();
        let has_sent = !self.view().own.is_empty();
        let least = if distances.is_empty() { LEAST_OWN_WORK } else { LEAST_OWN_WORK_AMONG_VANS };
        (has_sent && distances.iter().all(|links| *links <= 1)).then_some(least)
    }
}

fn join_up(steps: &[Step]) -> bool {
    steps.iter().all(|step| step.claim.parcel.is_some())
        && steps.iter().tuple_windows().all(|(earlier, later)| later.claim.starts_at(earlier.claim.to))
}
