//! When a depot publishes its mainlines.

use larch_history::MainlineId;
use larch_records::limits::limits;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Result;
use crate::exchange::step::Claim;
use crate::sync::depot::Depot;
use crate::sync::depot::cadence::{More, Place};
use crate::sync::depot::pacing::SMALLEST_STEP;
use crate::sync::view::View;

impl Depot {
    pub(in crate::sync) async fn publish_steps(&self) -> Result<()> {
        self.until_a_step_is_due().await;
        if let Some(small) = limits().small_streams
            && !self.streams.beyond(self.view().published_commits()).is_empty()
        {
            sleep(small.unfinished_for).await;
        }
        self.state.cadence.lock().begin_step();
        let (started, _way, stops) =
            (Instant::now(), self.make_way_for_a_step(), self.ends_of_others_steps());
        self.write(move |node| node.publish_next(&stops)).await?;
        if let Some(Claim { commits, edits, parcel, .. }) = self.view().head.map(|head| head.claim) {
            tracing::debug!(commits, edits, took = ?started.elapsed(), "a step is published");
            if edits < SMALLEST_STEP {
                self.state.cadence.lock().count_small_step();
            }
            let mut pacing = self.state.pacing.lock();
            pacing.gathered(commits, edits);
            pacing.published(commits, parcel.map_or(0, |it| it.bytes), started.elapsed());
            // A van that comes from a depot which was further on has asked for the step already.
            parcel.inspect(|parcel| self.swarm.tell_of(*parcel));
        }
        Ok(())
    }

    async fn until_a_step_is_due(&self) {
        loop {
            let changed = self.next_change();
            let view = self.view();
            if view.is_published() {
                changed.await;
            } else if let Some(due) = self.gathers_ticks_until(&view).filter(|due| *due > Instant::now()) {
                timeout_at(due, changed).await.ok();
            } else {
                return;
            }
        }
    }

    /// `None` if there is a reason not to wait.
    fn gathers_ticks_until(&self, view: &View) -> Option<Instant> {
        let (published, depots) = (view.published_commits(), self.depots());
        // Either the step must end where that depot's did, or the two have parted, and only their heads can show how.
        let is_overtaken =
            depots.iter().any(|it| (published + 1..=view.commits).contains(&it.state().commits()));
        if view.ticking_since? > published || is_overtaken || self.is_hurried() {
            return None;
        }
        let place = if self.depots_before(view).is_empty() { Place::Leader } else { Place::Follower };
        let more = if self.claims.lock().is_empty() && view.backlog == 0 { More::None } else { More::Coming };
        let due = self.state.cadence.lock().step_due(place, more);
        Some(due.max(self.state.pacing.lock().gathered_at()))
    }

    /// Depots that end their steps at the same mainlines encode the same bytes, so their vans can trade pieces.
    fn ends_of_others_steps(&self) -> Vec<MainlineId> {
        let mut ends = Vec::new();
        for depot in self.depots() {
            let state = depot.state();
            ends.extend(state.earlier_heads.iter().chain(&state.head).map(|head| head.claim.to));
        }
        ends
    }
}
