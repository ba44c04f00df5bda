//! The sizes that a store works with.

/// Sizes, in bytes. Processes that share a directory need not agree on them.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The most memory for decoded nodes. Knowing where nodes lie takes about a 700th of the store's size, up to
    /// twice as much again. Both are taken only as nodes are used.
    pub cache_bytes: u64,
    /// The size at which a segment of bulk writes is sealed.
    pub segment_bytes: u32,
    /// The size at which the log is sealed. Opening a store reads this much.
    pub log_bytes: u32,
}

impl Default for Options {
    fn default() -> Options {
        Options { cache_bytes: 256 << 20, segment_bytes: 16 << 20, log_bytes: 4 << 20 }
    }
}

impl Options {
    /// Keeps offsets within 32 bits, a segment's ordinals within a place, and the cache within the address space.
    pub(crate) fn bounded(self) -> Options {
        Options {
            cache_bytes: self.cache_bytes.min(usize::MAX as u64 / 4),
            segment_bytes: self.segment_bytes.clamp(4 << 10, 128 << 20),
            log_bytes: self.log_bytes.clamp(4 << 10, 32 << 20),
        }
    }

    /// A session that has written this much since its last commit goes on in bulk segments.
    pub(crate) fn bulk_threshold(&self) -> u64 {
        u64::from(self.log_bytes / 4)
    }

    /// The most memory for the rows of segments' footers.
    pub(crate) fn room_for_rows(&self) -> usize {
        self.cache_bytes.saturating_mul(2) as usize
    }

    /// The most memory for the nodes of one range of keys, between being read and being replaced.
    pub(crate) fn room_for_a_range(&self) -> usize {
        (self.cache_bytes / 16 * 7) as usize
    }

    /// The unit in which the log grows, and the room in it that only commits may use.
    pub(crate) fn log_step(&self) -> u32 {
        self.log_bytes / 64
    }
}
