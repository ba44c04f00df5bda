//! How a van finds out which steps take it to a peer's head.

use itertools::Itertools;

use super::Node;
use super::directions::Directions;
use super::message::{Request, ask};
use super::peer::Peer;
use crate::exchange::no_delta::NoDelta;
use crate::exchange::route::{likeliest_starts, newest_first};
use crate::exchange::step::Step;
use crate::history::MainlineId;
use crate::{Error, Result};

impl Node {
    /// Checked steps, at least one, from `last` or from a mainline that is here. `last` is where the queued steps end.
    pub(super) async fn route_from(
        &self,
        peer: &Peer,
        last: Option<MainlineId>,
    ) -> Result<Result<Vec<Step>, NoDelta>> {
        let view = self.view();
        let announced = peer.state().announced_route(last.unwrap_or(view.mainline));
        let still_count = |steps: &[Step]| steps.iter().all(|step| step.still_counts(&view.roster));
        if let Some(steps) = announced.filter(|steps| join_up(steps) && still_count(steps)) {
            return Ok(Ok(steps));
        }
        let listing = self.work(move |node| -> Result<_> {
            let session = node.replica.session()?;
            let arrived = if last.is_none() { node.unapplied_downloads(&session)? } else { Vec::new() };
            Ok((newest_first(&session)?, likeliest_starts(&session)?, arrived))
        });
        let (held, likeliest, arrived) = listing.await?;
        let starts = last.into_iter().chain(held).unique_by(|id| id.0).collect_vec();
        let ask_from = async |from| -> Result<_> {
            let request = Request::Route { from, arrived: arrived.clone() };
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
        Ok(if is_trusted { Ok(steps) } else { Err(NoDelta::NothingShared) })
    }
}

fn join_up(steps: &[Step]) -> bool {
    steps.iter().all(|step| step.claim.parcel.is_some())
        && steps.iter().tuple_windows().all(|(earlier, later)| earlier.claim.to == later.claim.from)
}
