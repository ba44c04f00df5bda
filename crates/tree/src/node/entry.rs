//! An entry that is not yet in a node.

use super::ENTRY_OVERHEAD;
use crate::Place;

/// The most that one entry may take of a node. A value that would take more lives outside the leaf.
pub(crate) const MAX_ENTRY: usize = 2048;

/// An entry on its way into a node.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub key: &'a [u8],
    pub payload: &'a [u8],
    /// Where the child is, if the payload is a link.
    pub place: Option<Place>,
}

impl Entry<'_> {
    /// Whether a value of this length stays inside the leaf.
    #[inline]
    pub fn fits(key: &[u8], value_length: usize) -> bool {
        ENTRY_OVERHEAD + key.len() + value_length <= MAX_ENTRY
    }

    /// The bytes that it adds to a node.
    #[inline]
    pub fn size(&self) -> usize {
        ENTRY_OVERHEAD + self.key.len() + self.payload.len()
    }
}
