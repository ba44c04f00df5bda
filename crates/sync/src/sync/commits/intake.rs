//! Storing the small commits that arrive on all links in batches, with one sync and one new view for each.

use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::commits::Gate;
use larch_core::replica::coverage::SureSight;
use larch_core::replica::room::Share;
use larch_history::{CommitId, HeldCommit};
use larch_store::{Batch, Session};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};
use tracing_mutex::parkinglot::Mutex;

use crate::sync::Node;
use crate::{Error, Replica, Result};

/// The least time from one batch to the next. A commit that comes to an idle replica does not wait.
const BATCH_EVERY: Duration = Duration::from_millis(40);
/// So many commits are worth a sync of their own.
const FULL_BATCH: usize = 256;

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

impl Intake {
    pub fn commits_waiting(&self) -> usize {
        self.waiting.lock().iter().map(|(it, _)| it.commits.len()).sum()
    }
}

impl Node {
    /// Returns once the commits are durable, and the view shows them.
    pub(in crate::sync) async fn take_in(&self, arrival: Arrival) -> Result<()> {
        if arrival.commits.is_empty() {
            return Ok(());
        }
        let (tell, mut told) = oneshot::channel();
        let commits = Vec::from_iter(arrival.commits.iter().map(|held| held.id));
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
        self.until_viewed(sequence).await?;
        self.backpressure.note_stored(commits.into_iter(), &self.view());
        Ok(())
    }

    async fn store_batch(&self, mut turn: tokio::sync::OwnedMutexGuard<Option<Instant>>) {
        if let Some(last) = turn.filter(|_| self.intake.commits_waiting() < FULL_BATCH && !self.is_brief) {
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
