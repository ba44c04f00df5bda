//! When a depot publishes its mainlines.

use tokio::time::{Instant, sleep};

use crate::Result;
use crate::exchange::step::Claim;
use crate::limits::limits;
use crate::sync::depot::Depot;

impl Depot {
    pub(in crate::sync) async fn publish_steps(&self) -> Result<()> {
        self.until(None, |view| (!view.is_published()).then_some(())).await;
        if let Some(small) = limits().small_streams
            && !self.streams.beyond(self.view().head.map_or(0, |head| head.claim.commits)).is_empty()
        {
            sleep(small.unfinished_for).await;
        }
        let (started, _way) = (Instant::now(), self.make_way_for_a_step());
        self.write(|node| node.publish_next()).await?;
        if let Some(Claim { commits, parcel, .. }) = self.view().head.map(|head| head.claim) {
            tracing::debug!(commits, took = ?started.elapsed(), "a step is published");
            self.state.pacing.lock().published(commits, parcel.map_or(0, |it| it.bytes), started.elapsed());
            // A van that comes from a depot which was further on has asked for the step already.
            parcel.inspect(|parcel| self.swarm.tell_of(*parcel));
        }
        Ok(())
    }
}
