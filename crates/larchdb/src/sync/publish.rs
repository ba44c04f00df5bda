//! When a depot publishes its mainlines, and how it answers a van that asks the way to them.

use itertools::Itertools;
use tokio::time::Instant;

use super::Node;
use crate::Result;
use crate::exchange::step::{Claim, Step};
use crate::history::MainlineId;

impl Node {
    pub(super) async fn publish_steps(&self) -> Result<()> {
        self.until(None, |view| (!view.is_published()).then_some(())).await;
        let (started, _way) = (Instant::now(), self.make_way_for_a_step());
        self.write(|node| node.publish_next()).await?;
        if let Some(Claim { commits, parcel, .. }) = self.view().head.map(|head| head.claim) {
            self.pacing.lock().published(commits, parcel.map_or(0, |it| it.bytes), started.elapsed());
        }
        Ok(())
    }

    /// Steps to the head from the first of `starts` that has any.
    pub(super) async fn route(&self, starts: Vec<MainlineId>) -> Result<Vec<Step>> {
        let listed = starts.clone();
        let stored = self.work(move |node| node.stored_route(&listed)).await?;
        if !self.replica.is_depot() || (stored.len() == 1 && stored[0].claim.from == starts[0]) {
            return Ok(stored);
        }
        // One request at a time, so that those who come second find the step that the first built.
        let mut not_worth = self.direct.lock().await;
        let Some(head) = self.view().head else { return Ok(stored) };
        not_worth.retain(|(_, to)| *to == head.claim.to);
        let listed =
            starts.iter().copied().filter(|from| !not_worth.contains(&(*from, head.claim.to))).collect_vec();
        let weighed = self.work(move |node| node.build_direct(&listed, head.claim.to)).await?;
        not_worth.extend(weighed.map(|from| (from, head.claim.to)));
        drop(not_worth);
        self.work(move |node| node.stored_route(&starts)).await
    }
}
