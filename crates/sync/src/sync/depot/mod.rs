//! A depot's part: merging commits, and publishing mainline.

mod arrears;
mod cadence;
mod copied_indexes;
mod course;
mod dates;
mod directions;
mod first_copy;
mod handover;
mod inbox_reading;
mod indexing;
mod laggards;
mod lead;
pub(super) mod leader;
mod news;
mod old_commits;
mod pacing;
pub(super) mod plan;
mod publish;
mod receipts;
mod replay;
mod retrying;
mod search;
mod settle;
mod shortcuts;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use futures::FutureExt;
use futures::future::BoxFuture;
use larch_history::CommitId;
use tracing_mutex::parkinglot::Mutex;

use self::cadence::Cadence;
use self::course::Course;
use self::directions::Attempts;
use self::inbox_reading::SharedReading;
use self::pacing::Pacing;
use crate::Result;
use crate::sync::node::{MERGING, PUBLISHING, TAKING_HISTORY};
use crate::sync::role::NodeWith;
use crate::sync::tend::{Pace, Sealing, Tending};
use crate::sync::view::View;
use crate::sync::waiting::vitals::{Probing, watch_disk};

pub type Depot = NodeWith<DepotState>;

pub struct DepotState {
    pacing: Mutex<Pacing>,
    cadence: Mutex<Cadence>,
    course: Mutex<Course>,
    /// The commits that could not merge when this depot last led. They may wait for days, which must not stop its ticks.
    stuck: Mutex<BTreeSet<CommitId>>,
    /// The commits of the inbox that could merge, and those that the rest wait for.
    ready: SharedReading<BTreeSet<CommitId>>,
    needed: SharedReading<BTreeSet<CommitId>>,
    attempts: Attempts,
    /// Whether this depot lacks what another had some seconds ago.
    is_behind: AtomicBool,
    /// Cloned by each peer that waits for its commits to merge.
    hurry: Arc<()>,
}

impl DepotState {
    pub fn new() -> DepotState {
        DepotState {
            pacing: Mutex::new(Pacing::new()),
            cadence: Mutex::new(Cadence::new()),
            course: Mutex::default(),
            stuck: Mutex::default(),
            ready: SharedReading::default(),
            needed: SharedReading::default(),
            attempts: Attempts::new(),
            is_behind: AtomicBool::new(false),
            hurry: Arc::default(),
        }
    }
}

impl Depot {
    pub(in crate::sync) fn tasks(&self) -> Vec<BoxFuture<'_, Infallible>> {
        vec![
            self.retrying("sharing saves", || self.tend_branch()).boxed(),
            self.retrying(MERGING, || self.lead_or_replay()).boxed(),
            self.retrying("retrying commits", || self.retry_unmergeable()).boxed(),
            self.retrying("reviewing commits", || self.review_between_steps()).boxed(),
            self.retrying(PUBLISHING, || self.publish_steps()).boxed(),
            self.retrying("pacing steps", || self.watch_vans()).boxed(),
            self.retrying("joining steps", || self.keep_adding_shortcuts()).boxed(),
            self.retrying("indexing", || indexing::keep_indexing(self)).boxed(),
            self.retrying(TAKING_HISTORY, || self.keep_taking_history()).boxed(),
            self.retrying(TAKING_HISTORY, || self.take_awaited_history()).boxed(),
            self.retrying("rebuilding ledgers", || self.keep_rebuilding_ledgers()).boxed(),
            self.retrying(TAKING_HISTORY, || self.plan_again_as_history_comes()).boxed(),
            self.retrying("seeking commits", || self.list_missing()).boxed(),
            self.retrying("watching depots", || self.watch_leader()).boxed(),
            self.retrying("watching depots", || self.admit_lag()).boxed(),
            self.retrying("announcing", || self.wake_vans()).boxed(),
            self.wake_vans_for_parts().boxed(),
            self.judge_own_fitness().boxed(),
            self.retrying("watching depots", || self.remember_meeting()).boxed(),
            watch_disk(self, Probing::Always).boxed(),
        ]
    }

    async fn tend_branch(&self) -> Result<()> {
        // People read `main` on a depot as mainline, so it follows at once.
        let sealing = |view: &View| {
            if view.branch.is_some_and(|branch| branch.mainline != view.mainline) {
                Sealing::Now
            } else {
                Sealing::AtALull
            }
        };
        let mut tending = Tending::new(Pace::FULL_REPLICA);
        loop {
            tending.round(self, sealing).await?;
        }
    }
}
