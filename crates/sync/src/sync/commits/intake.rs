//! Storing the small commits that arrive on all links in batches, with one sync and one new view for each.

use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::commits::Gate;
use larch_core::replica::coverage::SureSight;
use larch_core::replica::room::Share;
use larch_history::{CommitId, HeldCommit};
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout};

use crate::sync::Node;
use crate::sync::link::peer::Peer;
use crate::sync::view::View;
use crate::{Error, Replica, Result};

/// The least time from one batch to the next. A commit that comes to an idle replica does not wait.
const BATCH_EVERY: Duration = Duration::from_millis(40);
/// So many commits are worth a sync of their own.
const FULL_BATCH: usize = 256;

/// A full inbox that mainline takes nothing from for so long may be waiting for the very commits that are kept out.
const STUCK_AFTER: Duration = Duration::from_secs(20);

/// Commits that have been admitted and checked, and are stored together or not at all.
#[derive(Default)]
pub struct Arrival {
    pub commits: Vec<HeldCommit>,
    /// For those of them that have come from a device, and lack their ledgers.
    pub sights: Vec<(CommitId, SureSight)>,
    /// These keep their trees.
    pub sessions: Vec<Session>,
    pub shares: Vec<Share>,
}

/// An arrival, and where to send the sequence number of the store once it is there.
type Waiting = (Arrival, oneshot::Sender<Result<u64>>);

#[derive(Default)]
pub struct Intake {
    waiting: Mutex<Vec<Waiting>>,
    /// When the last batch began. Whoever holds this stores the next one for everybody.
    turn: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

impl Node {
    /// Storing a commit is cheaper than merging it, so a depot that took all it was offered would fill its memory.
    /// What other depots send is never kept out, since every depot must merge it.
    pub(in crate::sync) async fn until_inbox_has_room(&self, sender: &Peer) {
        let has_room = |view: &View| {
            let unable = view.holds.len() + view.unmergeable.len() + view.strays;
            view.inbox.len().saturating_sub(unable) < limits().commits_to_merge
        };
        while !sender.is_depot() && self.replica.duties().merges && !has_room(&self.view()) {
            let mainline = self.view().mainline;
            let moving = self.until(None, |view| (view.mainline != mainline).then_some(()));
            if timeout(STUCK_AFTER, moving).await.is_err() {
                return;
            }
        }
    }

    /// Returns once the commits are durable, and the view shows them.
    pub(in crate::sync) async fn take_in(&self, arrival: Arrival) -> Result<()> {
        if arrival.commits.is_empty() {
            return Ok(());
        }
        let (tell, mut told) = oneshot::channel();
        self.intake.waiting.lock().push((arrival, tell));
        let stored = tokio::select! { biased;
            stored = &mut told => stored,
            turn = self.intake.turn.clone().lock_owned() => {
                self.store_batch(turn).await;
                told.await
            }
        };
        let sequence =
            stored.map_err(|_| Error::Invalid("the job that was storing a commit ended".into()))??;
        self.until_viewed(sequence).await
    }

    async fn store_batch(&self, mut turn: tokio::sync::OwnedMutexGuard<Option<Instant>>) {
        let waiting: usize = self.intake.waiting.lock().iter().map(|(it, _)| it.commits.len()).sum();
        if let Some(last) = turn.filter(|_| waiting < FULL_BATCH && !self.is_brief) {
            sleep_until(last + BATCH_EVERY).await;
        }
        *turn = Some(Instant::now());
        let batch = std::mem::take(&mut *self.intake.waiting.lock());
        // The job carries on if this link closes, and the next batch gathers until it ends.
        self.work(move |node| {
            store(&node.replica, batch);
            drop(turn);
        })
        .await
    }
}

fn store(replica: &Replica, batch: Vec<Waiting>) {
    let keep = |arrivals: &[&Arrival]| -> Result<u64> {
        let (commits, mut sights) =
            (Vec::from_iter(arrivals.iter().flat_map(|it| &it.commits).cloned()), Batch::default());
        arrivals.iter().flat_map(|it| &it.sights).for_each(|(id, sight)| sight.store(&mut sights, *id));
        Gate::keep(replica, &replica.session()?, sights, &commits)?;
        Ok(replica.store().sequence()?)
    };
    // If they fail together, each arrival is tried alone to find out whose fault that is.
    let together =
        (batch.len() > 1).then(|| keep(&Vec::from_iter(batch.iter().map(|it| &it.0))).ok()).flatten();
    for (arrival, tell) in batch {
        let stored = together.map_or_else(|| keep(&[&arrival]), Ok);
        if stored.is_ok() {
            arrival.shares.into_iter().for_each(Share::keep);
        }
        tell.send(stored).ok();
    }
}
