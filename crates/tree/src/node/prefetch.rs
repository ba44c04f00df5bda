//! Asking memory for a node's bytes before they are needed, without waiting for them.

use std::ops::Range;

use prefetch_index::prefetch_index;

use super::{CACHE_LINE, ENTRY_OVERHEAD, HEADER, Node};

/// So many cache lines hold most values.
const VALUE_LINES: usize = 4;

impl Node {
    /// Asks for the whole node.
    #[inline]
    pub(crate) fn prefetch(&self) {
        self.prefetch_part(0..self.bytes.len());
    }

    /// Asks for both ends of the node. Doing so for many at once lets the waits to map their pages overlap.
    #[inline]
    pub(crate) fn prefetch_ends(&self) {
        [0, self.bytes.len() - 1].into_iter().for_each(|at| prefetch_index(&self.bytes[..], at));
    }

    /// Asks for the node over so many calls. Requests that come all at once leave the processor idle.
    #[inline]
    pub(crate) fn prefetch_in_steps(&self, steps: usize) -> impl FnMut() {
        let (bytes, mut at) = (&self.bytes[..], 0);
        let stride = (bytes.len() as u32 / steps.max(1) as u32) as usize + 1;
        move || {
            (0..VALUE_LINES).for_each(|line| prefetch_index(bytes, at + line * CACHE_LINE));
            at += stride;
        }
    }

    #[inline]
    pub(super) fn prefetch_part(&self, part: Range<usize>) {
        part.step_by(CACHE_LINE).for_each(|at| prefetch_index(&self.bytes[..], at));
    }

    /// Asks for where an entry lies if all are of one size, which need not wait for the offsets.
    #[inline(always)]
    pub(super) fn prefetch_entry(&self, index: usize) {
        let (count, keys_end) = (self.entry_count(), usize::from(self.keys_end));
        let share = ((index as u32) << 16) / count as u32;
        let within = |part: Range<usize>| part.start + ((part.len() * share as usize) >> 16);
        prefetch_index(&self.bytes[..], within(HEADER + ENTRY_OVERHEAD * count..keys_end));
        let value = within(keys_end..self.bytes.len());
        (0..VALUE_LINES).for_each(|line| prefetch_index(&self.bytes[..], value + line * CACHE_LINE));
    }
}
