//! Turns at the processor for encoding and decoding commits, of which hundreds arrive at once.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::{Notify, Semaphore, SemaphorePermit};

/// A commit with more edits is coded on more cores.
const EDITS_PER_CORE: u64 = 10_000;
/// A commit of no more edits has a way past larger ones, which may hold every core for a minute. A job of 0 is of unknown size.
const SMALL: u64 = 1_000;
/// So many decoded commits may wait for the disk, and share its syncs. Each holds a thread.
const STORED_AT_ONCE: usize = 64;

pub struct Coders {
    cores: u32,
    usual: Semaphore,
    /// While a step is being made, usual turns need one of these too. Links are waiting for the step.
    beside_a_step: Semaphore,
    steps: AtomicU32,
    /// For what a step is waiting on, which would otherwise queue behind the commits of later steps.
    urgent: Semaphore,
    small: Semaphore,
    /// For runs to or from members, and depots. A run is brief work, and never waits behind large commits.
    runs: [Semaphore; 2],
    storing: Semaphore,
    reconsidered: Notify,
}

pub type Turn<'a> = [Option<SemaphorePermit<'a>>; 2];

impl Coders {
    pub fn new() -> Coders {
        let cores = larch_net::cores();
        Coders {
            cores: cores as u32,
            usual: Semaphore::new(cores),
            beside_a_step: Semaphore::new(cores.div_ceil(4)),
            steps: AtomicU32::new(0),
            urgent: Semaphore::new(cores),
            small: Semaphore::new(cores.div_ceil(8)),
            runs: [cores.div_ceil(2); 2].map(Semaphore::new),
            storing: Semaphore::new(STORED_AT_ONCE),
            reconsidered: Notify::new(),
        }
    }

    /// Waits, in order of arrival, for the cores that a commit of that many edits will use. Were more large ones
    /// let in, their blocks would fill the thread pool's queue, and a merge would wait for them all.
    pub async fn turn(&self, edits: u64, is_urgent: impl Fn() -> bool) -> Turn<'_> {
        let cores = (edits / EDITS_PER_CORE).clamp(1, self.cores.into()) as u32;
        let usually = async {
            let turn = self.usual.acquire_many(cores).await.ok();
            tokio::select! { biased;
                () = self.until(|| self.steps.load(Relaxed) == 0) => [turn, None],
                beside = self.beside_a_step.acquire() => [turn, beside.ok()],
            }
        };
        let urgently = async {
            self.until(is_urgent).await;
            [self.urgent.acquire_many(cores).await.ok(), None]
        };
        tokio::select! { biased;
            turn = usually => turn,
            turn = urgently => turn,
            turn = self.small.acquire(), if (1..=SMALL).contains(&edits) => [turn.ok(), None],
        }
    }

    pub async fn turn_for_a_run(&self, is_with_a_depot: bool) -> Turn<'_> {
        [self.runs[usize::from(is_with_a_depot)].acquire().await.ok(), None]
    }

    /// Runs `job`, which needs its `turn` only until `decoded`. If it kept that while it waited for the disk, a depot
    /// would take in no more commits for each sync than it has cores.
    pub async fn decode_and_store<T>(
        &self,
        turn: Turn<'_>,
        decoded: impl Future,
        job: impl Future<Output = T>,
    ) -> T {
        let giving_way = async {
            decoded.await;
            let _storing = self.storing.acquire().await;
            drop(turn);
            std::future::pending().await
        };
        tokio::select! { biased; done = job => done, never = giving_way => never }
    }

    /// Keeps most cores for merging or encoding a step, until it is dropped.
    pub fn make_way(&self) -> Way<'_> {
        self.steps.fetch_add(1, Relaxed);
        Way(self)
    }

    /// Some who wait may have become urgent.
    pub fn reconsider(&self) {
        self.reconsidered.notify_waiters();
    }

    /// Coding can go for minutes without reading or writing a node.
    pub fn is_any_at_work(&self) -> bool {
        [&self.usual, &self.urgent].iter().any(|it| it.available_permits() < self.cores as usize)
    }

    pub fn are_all_busy(&self) -> bool {
        self.usual.available_permits() == 0
    }

    pub async fn until(&self, holds: impl Fn() -> bool) {
        loop {
            let reconsidered = self.reconsidered.notified();
            if holds() {
                return;
            }
            reconsidered.await;
        }
    }
}

pub struct Way<'a>(&'a Coders);

impl Drop for Way<'_> {
    fn drop(&mut self) {
        if self.0.steps.fetch_sub(1, Relaxed) == 1 {
            self.0.reconsider();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn coding_counts_as_work() {
        let coders = Coders::new();
        let turn = coders.turn(0, || false).now_or_never().unwrap();
        assert!(coders.is_any_at_work());
        drop(turn);
        assert!(!coders.is_any_at_work());
    }

    #[test]
    fn a_small_job_passes_one_that_has_every_core() {
        let coders = Coders::new();
        let _bulk = coders.turn(u64::MAX, || false).now_or_never().unwrap();
        assert!(coders.turn(SMALL + 1, || false).now_or_never().is_none());
        assert!(coders.turn(SMALL, || false).now_or_never().is_some());
    }

    #[test]
    fn decoded_commits_leave_the_cores_until_too_many_wait_for_the_disk() {
        let coders = Coders::new();
        let begin = |is_decoded: bool| {
            let every_core = coders.turn(u64::MAX, || false).now_or_never().unwrap();
            let decoded = if is_decoded { ready(()).boxed() } else { pending().boxed() };
            let mut job = Box::pin(coders.decode_and_store(every_core, decoded, pending::<()>()));
            assert_eq!(job.as_mut().now_or_never(), None);
            job
        };
        let decoding = begin(false);
        assert!(coders.are_all_busy());
        drop(decoding);
        let _storing = Vec::from_iter((0..STORED_AT_ONCE).map(|_| begin(true)));
        assert!(!coders.are_all_busy());
        let _one_more = begin(true);
        assert!(coders.are_all_busy());
    }
}
