//! How a van finds out which steps take it to a peer's head.

use itertools::Itertools;

use super::Node;
use super::directions::Directions;
use super::message::{Request, ask};
use super::peer::Peer;
use crate::exchange::no_delta::NoDelta;
use crate::exchange::route::keep_own_base;
use crate::exchange::route::{likeliest_starts, newest_first};
use crate::exchange::step::Step;
use crate::history::MainlineId;
use crate::{Error, Result};

/// In bytes: about a second of a thin link, which is what the depot may take to encode a step for one van.
const LEAST_OWN_WORK: u64 = 256 << 10;
/// Linked vans fetch the usual steps from each other too, and give that up only for more.
const LEAST_OWN_WORK_AMONG_VANS: u64 = 4 << 20;

impl Node {
    /// Checked steps, at least one, from `last` or from a mainline that is here. `last` is where the queued steps end.
    pub(super) async fn route_from(
        &self,
        peer: &Peer,
        last: Option<MainlineId>,
    ) -> Result<Result<Vec<Step>, NoDelta>> {
        let least_bytes = self.least_own_work().filter(|_| peer.is_depot());
        let (session, own) = match least_bytes {
            None => (None, None),
            Some(least) => {
                let session = self.replica.session()?;
                (Some(session.clone()), self.work(move |node| node.own_work(&session, least)).await?)
            }
        };
        let (own_work, branch) = own.unzip();
        let view = self.view();
        let announced = peer.state().announced_route(last.unwrap_or(view.mainline));
        let still_count = |steps: &[Step]| steps.iter().all(|step| step.still_counts(&view.roster));
        if let Some(steps) =
            announced.filter(|steps| own_work.is_none() && join_up(steps) && still_count(steps))
        {
            return Ok(Ok(steps));
        }
        let listing = self.work(move |node| -> Result<_> {
            let session = node.replica.session()?;
            let arrived = if last.is_none() { node.unapplied_downloads(&session)? } else { Vec::new() };
            Ok((newest_first(&session)?, likeliest_starts(&session)?, arrived))
        });
        let (held, mut likeliest, arrived) = listing.await?;
        likeliest.extend(branch.map(|branch| branch.id()));
        let starts = last.into_iter().chain(held).chain(likeliest.clone()).unique_by(|id| id.0).collect_vec();
        let ask_from = async |from| -> Result<_> {
            let request = Request::Route { from, arrived: arrived.clone(), own_work: own_work.clone() };
            Ok(ask::<Directions>(&peer.caller, &request).await?.into_steps())
        };
        // A few starts nearly always serve, so the rest are listed only if they do not.
        let few =
            starts.iter().copied().filter(|id| *id == starts[0] || likeliest.contains(id)).collect_vec();
        let has_more = few.len() < starts.len();
        let steps = match ask_from(few).await? {
            Err(_) if has_more => ask_from(starts.clone()).await?,
            steps => steps,
        };
        let Ok(steps) = steps else { return Ok(steps) };
        if !starts.contains(&steps[0].claim.from) || !join_up(&steps) {
            return Err(Error::Malformed(format!("route from {}: its steps do not join up", peer.name())));
        }
        let roster = self.view().roster.clone();
        let is_trusted = steps.iter().all(|step| step.check(&roster).is_ok());
        if let Some((session, branch)) = session.zip(branch).filter(|(_, it)| it.id() == steps[0].claim.from)
        {
            self.work(move |_| keep_own_base(&session, branch)).await?;
        }
        Ok(if is_trusted { Ok(steps) } else { Err(NoDelta::NothingShared) })
    }

    /// How much this van must have sent for a step from its own branch to be worth asking for. No other van can
    /// use that step, so `None` if one depends on this van for its steps.
    fn least_own_work(&self) -> Option<u64> {
        let peers = self.peers();
        let distances = peers.iter().filter_map(|peer| peer.state().distance).collect_vec();
        let has_sent = self.view().inbox_of(self.replica.name()).next().is_some();
        let least = if distances.is_empty() { LEAST_OWN_WORK } else { LEAST_OWN_WORK_AMONG_VANS };
        (has_sent && distances.iter().all(|links| *links <= 1)).then_some(least)
    }
}

fn join_up(steps: &[Step]) -> bool {
    steps.iter().all(|step| step.claim.parcel.is_some())
        && steps.iter().tuple_windows().all(|(earlier, later)| earlier.claim.to == later.claim.from)
}
