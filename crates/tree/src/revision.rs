//! What a new leaf keeps of an old one, so that a store can reuse the work of packing that.

use std::ops::Range;

use crate::Link;

/// The old leaf that most of a new one comes from.
#[derive(Clone, Debug)]
pub struct Revision {
    /// The old leaf.
    pub of: Link,
    /// In ascending order, in both leaves.
    pub kept: Vec<Kept>,
}

/// Some neighbouring entries that are the same in both leaves.
#[derive(Clone, Debug)]
pub struct Kept {
    /// Their indexes in the old leaf.
    pub old: Range<usize>,
    /// The index of the first in the new leaf.
    pub at: usize,
}
