//! Waiting for the default branch, whose lock a user's transaction or import may hold for any length of time.
//!
//! At most one thread of a node waits for it, and that is not one of those which do the node's work. An answer to a
//! peer waits only for a moment.

use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::{Lock, Locked};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tracing_mutex::parkinglot::Mutex;

use crate::Result;
use crate::sync::Node;

/// Once the branch has been out of reach for this long, peers are answered without it.
const PEERS_WAIT: Duration = Duration::from_secs(3);
/// And after this long, the node is not healthy.
const BLOCKED_AFTER: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct BranchTurns {
    queue: Arc<tokio::sync::Mutex<()>>,
    /// Since when the first in the queue has waited for someone outside this node.
    waiting_since: Arc<Mutex<Option<Instant>>>,
}

/// The place at the head of the node's queue.
type First = tokio::sync::OwnedMutexGuard<()>;

/// Marks the node as waiting for as long as it lives.
struct Waiting(Arc<Mutex<Option<Instant>>>);

impl Drop for Waiting {
    fn drop(&mut self) {
        *self.0.lock() = None;
    }
}

impl BranchTurns {
    fn begin_waiting(&self) -> Waiting {
        *self.waiting_since.lock() = Some(Instant::now());
        Waiting(self.waiting_since.clone())
    }

    fn waited(&self) -> Duration {
        self.waiting_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn is_blocked(&self) -> bool {
        self.waited() >= BLOCKED_AFTER
    }

    async fn until_out_of_reach(&self) {
        while self.waited() < PEERS_WAIT {
            sleep(LOOK_EVERY).await;
        }
    }
}

impl Node {
    /// Like [`write`](Node::write), for a job that edits the default branch.
    pub(super) async fn write_branch<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Node, &Locked) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut first = self.branch_turns.queue.clone().lock_owned().await;
        let (mut job, mut waiting) = (job, None);
        loop {
            // The lock is taken and freed within the job, so that no task holds it while it waits for its own turn.
            let tried = self.write(move |node| {
                match Lock::Branch(node.replica.default_branch()).try_take(node.replica.store())? {
                    Some(locked) => job(node, &locked).map(Ok),
                    None => Ok(Err((job, first))),
                }
            });
            (job, first) = match tried.await? {
                Ok(done) => return Ok(done),
                Err(not_begun) => not_begun,
            };
            let since = waiting.take().unwrap_or_else(|| self.branch_turns.begin_waiting());
            if !larch_net::works_in_place() {
                let turn = self.wait_on_a_thread(since, first).await?;
                return self.write(move |node| job(node, &{ turn }.0)).await;
            }
            waiting = Some(since);
            sleep(LOOK_EVERY).await;
        }
    }

    /// Keeps saves off the default branch, as a user's transaction does. `None` if a user holds it for long.
    pub(super) async fn hold_branch(&self) -> Result<Option<Locked>> {
        let taking = async {
            let first = self.branch_turns.queue.clone().lock_owned().await;
            let waiting = self.branch_turns.begin_waiting();
            if !larch_net::works_in_place() {
                return Ok(self.wait_on_a_thread(waiting, first).await?.0);
            }
            loop {
                match Lock::Branch(self.replica.default_branch()).try_take(self.replica.store())? {
                    Some(locked) => return Ok(locked),
                    None => sleep(LOOK_EVERY).await,
                }
            }
        };
        tokio::select! { biased;
            taken = taking => taken.map(Some),
            () = self.branch_turns.until_out_of_reach() => Ok(None),
        }
    }

    /// Merges mainline into the default branch. Without `may_seal`, it goes beneath any saves, or waits.
    pub(super) async fn update_branch(&self, may_seal: bool) -> Result<()> {
        self.ask_about_namesakes().await;
        self.write_branch(move |node, turn| node.update_branch_under(turn, may_seal)).await
    }

    /// The same where a peer waits. False if a user holds the branch, which is then left to `tend_branch`.
    pub(super) async fn update_branch_unless_held(&self, may_seal: bool) -> Result<bool> {
        tokio::select! { biased;
            updated = self.update_branch(may_seal) => match updated {
                // No peer's sync waits for that.
                Err(error) if error.history_to_come().is_some() => Ok(false),
                updated => updated.map(|()| true),
            },
            () = self.branch_turns.until_out_of_reach() => Ok(false),
        }
    }

    /// Only a thread that waits is sure of a turn beside a busy writer. It keeps the head of the queue even if its
    /// caller goes away, so there is never a second.
    async fn wait_on_a_thread(&self, waiting: Waiting, first: First) -> Result<(Locked, First)> {
        let (replica, (send, taken)) = (self.replica.clone(), oneshot::channel());
        std::thread::Builder::new().name("branch lock".into()).spawn(move || {
            let locked = replica.lock(Lock::Branch(replica.default_branch()));
            drop(waiting);
            send.send(locked.map(|locked| (locked, first))).ok();
        })?;
        taken.await.map_err(std::io::Error::other)?
    }
}
