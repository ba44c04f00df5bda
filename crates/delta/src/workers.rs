//! The threads that code the blocks of one change.

use std::sync::OnceLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// A block takes long, and waits for the disk. In the shared pool it would hold up the tree's writer, whose
/// threads take any other job while they wait for one another.
#[derive(Default)]
pub struct Workers(OnceLock<Option<ThreadPool>>);

impl Workers {
    /// Runs `work` on every block of a window. A lone block stays on the calling thread.
    pub fn each<T: Sync, R: Send>(&self, blocks: &[T], work: impl Fn(&T) -> R + Sync + Send) -> Vec<R> {
        if blocks.len() <= 1 {
            return blocks.iter().map(work).collect();
        }
        let run = || blocks.par_iter().with_max_len(1).map(&work).collect();
        self.pool().map_or_else(run, |pool| pool.install(run))
    }

    /// `None` if no more threads can be had.
    fn pool(&self) -> Option<&ThreadPool> {
        self.0
            .get_or_init(|| ThreadPoolBuilder::new().num_threads(rayon::current_num_threads()).build().ok())
            .as_ref()
    }
}
