//! When a depot publishes its mainlines.
//!
//! Depots that end their steps at the same mainlines encode the same bytes, so their vans can trade pieces. So only the
//! leader ends a run of ticks, and it says where before it encodes. A follower that needs an end asks for one.

use larch_records::limits::limits;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Result;
use crate::exchange::step::Claim;
use crate::sync::depot::Depot;
use crate::sync::depot::cadence::More;
use crate::sync::depot::leader::Source;
use crate::sync::depot::pacing::SMALLEST_STEP;
use crate::sync::view::View;
use crate::sync::waiting::patience::Awaited;

impl Depot {
    pub(in crate::sync) async fn publish_steps(&self) -> Result<()> {
        let end = self.until_a_step_is_due().await;
        if let Some(small) = limits().small_streams
            && !self.streams.beyond(self.view().published_commits()).is_empty()
        {
            sleep(small.unfinished_for).await;
        }
        self.state.cadence.lock().begin_step();
        let (started, _way) = (Instant::now(), self.make_way_for_a_step());
        self.write(move |node| node.publish_next(end)).await?;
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

    /// Gives the count of commits that the step must not pass.
    async fn until_a_step_is_due(&self) -> u64 {
        loop {
            let changed = self.next_change();
            let view = self.view();
            let source = self.source(&view);
            let is_apart = source.as_ref().is_some_and(|it| self.notice_fork(&view, it));
            if view.is_published() {
                changed.await;
                continue;
            }
            let end = self.ends_to_come(&view, source.as_ref()).first().copied();
            let is_all_ticks = view.ticking_since.is_some_and(|since| since <= view.published_commits());
            // A commit that had been written off adds nothing to the count when it merges, so no end could name it.
            let has_grown = view.commits > view.published_commits();
            if !is_all_ticks || !has_grown || is_apart || end.is_some_and(|end| end <= view.commits) {
                return end.unwrap_or(u64::MAX).min(view.commits);
            }
            let due = match source {
                None if self.wanted_end(&view).is_some() => Instant::now(),
                None => self.ticks_gathered_at(&view),
                // A leader that cannot publish must not keep this depot's vans waiting too.
                Some(_) => self.state.cadence.lock().gathering_since() + Awaited::Step.limit(),
            };
            if due > Instant::now() {
                timeout_at(due, changed).await.ok();
            } else if source.is_some() {
                tracing::debug!("the leader has not ended a step, so this depot does");
                return view.commits;
            } else if !self.name_end(&view) {
                changed.await;
            }
        }
    }

    fn ticks_gathered_at(&self, view: &View) -> Instant {
        let more = if self.claims.lock().is_empty() && view.backlog == 0 { More::None } else { More::Coming };
        let due = self.state.cadence.lock().step_due(more);
        due.max(self.state.pacing.lock().gathered_at())
    }

    /// Ends the step after the last merge that has been declared, since a follower may skip any tick before that one.
    /// False if it has an end already.
    fn name_end(&self, view: &View) -> bool {
        let mut course = self.state.course.lock();
        let last = view.commits.max(course.intended);
        let is_new = course.ends.first().is_none_or(|end| *end > last) && course.ends.insert(last);
        drop(course);
        is_new.then(|| self.wake()).is_some()
    }

    /// Whether this follower is off its leader's chain. Only heads can show the two of them how they differ.
    fn notice_fork(&self, view: &View, source: &Source) -> bool {
        let (is_apart, theirs) = {
            let state = source.depot.state();
            (state.steps.have_passed(view), state.commits_soon())
        };
        if is_apart && self.state.course.lock().wanted_end <= view.commits {
            self.want_end(theirs);
        }
        is_apart
    }

    pub(super) fn want_end(&self, commits: u64) {
        if std::mem::replace(&mut self.state.course.lock().wanted_end, commits) != commits {
            self.wake();
        }
    }

    /// The count of commits that this depot, or one that follows it, is waiting to see published.
    pub(super) fn wanted_end(&self, view: &View) -> Option<u64> {
        let own = [self.state.course.lock().wanted_end, if self.is_hurried() { view.commits } else { 0 }];
        let asked = self.depots().into_iter().map(|depot| depot.state().steps.wanted_end);
        asked.chain(own).max().filter(|end| *end > view.published_commits())
    }

    /// Ascending. The source's are kept, so that they still hold if the lead changes.
    pub(super) fn ends_to_come(&self, view: &View, source: Option<&Source>) -> Vec<u64> {
        let named = source.map(|it| it.depot.state().steps.ends.clone()).unwrap_or_default();
        let ends = &mut self.state.course.lock().ends;
        ends.extend(named);
        ends.retain(|end| *end > view.published_commits());
        ends.iter().copied().collect()
    }
}
