//! Applying a step while it downloads.

use std::time::Duration;

use larch_transfer::{Fetch, Parcel};
use tokio::time::{Instant, timeout};

use crate::exchange::apply::Outcome;
use crate::exchange::step::Step;
use crate::sync::Event;
use crate::sync::link::peer::PeerState;
use crate::sync::van::follow::Follower;
use crate::{Error, Result};

pub const LOOK_EVERY: Duration = Duration::from_millis(100);
const REPORT_EVERY: Duration = Duration::from_millis(500);

pub enum Ended {
    Applied,
    /// A later mainline came meanwhile, by a bundle or through another process.
    Outrun,
    /// The peer that offered the step is gone, nobody has the rest, and a depot has got further another way.
    Orphaned,
}

impl Follower {
    pub(in crate::sync) async fn download_and_apply(
        &self,
        step: Step,
        parcel: Parcel,
        mut fetch: Fetch,
        holder: &str,
        outrun_past: u64,
    ) -> Result<Ended> {
        let (mut looked_at, mut reported, mut pause) = (0, Instant::now(), LOOK_EVERY);
        // A peer may have lost the parcel, so after a failure each is asked for a route.
        let doubt = |_: &_| self.peers().iter().for_each(|peer| peer.state().has_parcel = false);
        while timeout(pause, &mut fetch).await.ok().transpose().inspect_err(doubt)?.is_none() {
            if self.view().commits > outrun_past {
                tracing::debug!(to = ?step.claim.to, "mainline has passed a step, so its download is given up");
                self.write(|node| node.forget_partial_step()).await?;
                return Ok(Ended::Outrun);
            }
            if self.has_other_guide(holder) && fetch.has_no_source() {
                tracing::debug!(to = ?step.claim.to, holder, "a step has lost its holder, so the way is asked again");
                return Ok(Ended::Orphaned);
            }
            if reported.elapsed() >= REPORT_EVERY {
                let (done, total) = self.swarm.progress();
                self.report(Event::Downloading { done, total });
                reported = Instant::now();
            }
            // The last block waits for the fetch to end, so that the step is only kept with its whole parcel.
            let arrived = fetch.arrived().min(parcel.bytes.saturating_sub(1));
            pause = LOOK_EVERY;
            if arrived > looked_at {
                match self.apply_run(step, parcel, arrived).await {
                    Ok(Outcome::Advanced) => pause = Duration::ZERO,
                    Ok(Outcome::NeedsBytes) => looked_at = arrived,
                    Ok(Outcome::Finished) => return Ok(Ended::Applied),
                    // Ending the fetch would waste what is in flight, and there may be room when it is done.
                    Err(Error::Store(larch_store::Error::Full)) => looked_at = parcel.bytes,
                    Err(error) => return Err(error),
                }
            }
        }
        while self.apply_run(step, parcel, parcel.bytes).await? != Outcome::Finished {}
        Ok(Ended::Applied)
    }

    /// Whether `holder` no longer serves this van, and a depot that does has a mainline for it.
    fn has_other_guide(&self, holder: &str) -> bool {
        let (view, peers) = (self.view(), self.peers());
        let is_ahead =
            |state: &PeerState| state.commits() > view.commits && !view.reached.contains(&state.mainline());
        !peers.iter().any(|peer| peer.name() == holder && peer.state().counts())
            && self.depots().iter().any(|depot| is_ahead(&depot.state()))
    }

    async fn apply_run(&self, step: Step, parcel: Parcel, arrived: u64) -> Result<Outcome> {
        self.write(move |node| {
            node.try_run(&step, parcel, arrived).inspect_err(|error| {
                if let Err(error) = node.abandon(parcel, error) {
                    tracing::warn!(%error, "could not drop a step that failed");
                }
            })
        })
        .await
    }
}
