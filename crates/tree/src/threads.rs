//! Whether a job is worth sharing among threads.

use std::ops::RangeInclusive;

use rayon::prelude::*;

use crate::Result;

/// Small jobs stay on the caller's thread, which is quicker and keeps the order of their writes repeatable.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Threads {
    One,
    Many,
}

impl Threads {
    /// For a job on this many keys, which hold this many bytes.
    pub fn for_job(keys: usize, bytes: usize) -> Threads {
        if keys >= 1024 || bytes >= 1 << 20 { Threads::Many } else { Threads::One }
    }

    /// How many of so many items a task should take: the most allowed, unless that would leave threads idle.
    pub fn task_size(self, items: usize, allowed: RangeInclusive<usize>) -> usize {
        let threads = if self == Threads::One { 1 } else { rayon::current_num_threads() };
        items.div_ceil(threads).clamp(*allowed.start(), *allowed.end())
    }

    /// Runs `work` on `items`, at most `size` at a time, and joins the results in order.
    pub fn flat_map<'a, T: Sync, R: Send>(
        self,
        items: &'a [T],
        size: usize,
        work: impl Fn(&'a [T]) -> Result<Vec<R>> + Sync + Send,
    ) -> Result<Vec<R>> {
        if items.len() <= size {
            return work(items);
        }
        let parts: Vec<Vec<R>> = match self {
            Threads::One => items.chunks(size).map(work).collect::<Result<_>>()?,
            Threads::Many => items.par_chunks(size).with_max_len(1).map(work).collect::<Result<_>>()?,
        };
        let mut all = Vec::with_capacity(parts.iter().map(Vec::len).sum());
        parts.into_iter().for_each(|mut part| all.append(&mut part));
        Ok(all)
    }
}
