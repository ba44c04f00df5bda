//! The threads that share the work of a group.

use std::sync::OnceLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::Result;

const MOST_THREADS: usize = 4;
const ITEMS_PER_TASK: usize = 4;

/// Threads of their own, since in the global pool a small save would wait behind a merge or a collection.
#[derive(Default)]
pub struct Rewriters(OnceLock<ThreadPool>);

impl Rewriters {
    /// `work` must not wait for a branch, since the thread that runs it may be in the midst of that branch's group.
    pub fn in_pool<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let pool = self.pool()?;
        if rayon::current_thread_index().is_none() || self.include_this_thread() {
            return pool.install(work);
        }
        // A thread of another pool runs that pool's jobs while it waits for rayon, and they may be saves to this
        // branch. So it waits for a plain thread.
        std::thread::scope(|scope| {
            let between = std::thread::Builder::new().spawn_scoped(scope, || pool.install(work))?;
            between.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// What `work` makes of `items`. Inside the pool, each thread takes some of them.
    pub fn share<T: Sync, U: Send>(
        &self,
        items: &[T],
        work: impl Fn(&[T]) -> Result<Vec<U>> + Send + Sync,
    ) -> Result<Vec<U>> {
        if !self.include_this_thread() {
            return work(items);
        }
        let parts = items.par_chunks(ITEMS_PER_TASK).map(work).collect::<Result<Vec<_>>>()?;
        Ok(parts.into_iter().flatten().collect())
    }

    /// Whether work can go to the pool with no new thread, which the system might refuse.
    pub fn are_at_hand(&self) -> bool {
        rayon::current_thread_index().is_none() && self.pool().is_ok()
    }

    fn include_this_thread(&self) -> bool {
        self.0.get().is_some_and(|pool| pool.current_thread_index().is_some())
    }

    fn pool(&self) -> Result<&ThreadPool> {
        if let Some(pool) = self.0.get() {
            return Ok(pool);
        }
        let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
        let pool = ThreadPoolBuilder::new().num_threads(threads).build().map_err(std::io::Error::other)?;
        Ok(self.0.get_or_init(|| pool))
    }
}
