//! A scan that lends its entries, in either direction, and tells which keys are in conflict.

use bytes::Bytes;
use larch_history::Version;
use larch_tree::{KeyRange, Nodes, Range};

use crate::Result;

/// An entry that a [`Cursor`] lends until its next step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lent<'a> {
    /// The key.
    pub key: &'a [u8],
    /// The value, which is provisional if the key is in conflict.
    pub value: &'a [u8],
    /// Whether the key is in conflict. [`Snapshot::state`](crate::Snapshot::state) gives the sides.
    pub in_conflict: bool,
}

/// A scan from [`Snapshot::cursor`](crate::Snapshot::cursor).
pub struct Cursor<'a> {
    entries: Range<'a>,
    /// `None` once there are no more.
    conflicts: Option<Range<'a>>,
    next_conflict: Option<Bytes>,
    reverse: bool,
    refusal: Option<Box<crate::Error>>,
}

impl<'a> Cursor<'a> {
    pub(super) fn new(
        nodes: &'a dyn Nodes,
        version: Version,
        range: KeyRange,
        reverse: bool,
        refusal: Option<crate::Error>,
    ) -> Cursor<'a> {
        let conflicts =
            (!version.conflicts.is_empty()).then(|| version.conflicts.range(nodes, range.clone()));
        Cursor {
            entries: version.contents.range(nodes, range),
            conflicts,
            next_conflict: None,
            reverse,
            refusal: refusal.map(Box::new),
        }
    }

    /// Moves to the next entry, if there is one. Stop at the first error.
    #[inline]
    pub fn advance(&mut self) -> Result<Option<Lent<'_>>> {
        if let Some(refusal) = self.refusal.take() {
            return Err(*refusal);
        }
        if let (Some(conflicts), None) = (&mut self.conflicts, &self.next_conflict) {
            match if self.reverse { conflicts.next_back() } else { conflicts.next() }.transpose()? {
                Some((key, _)) => self.next_conflict = Some(key),
                None => self.conflicts = None,
            }
        }
        let entry =
            if self.reverse { self.entries.next_back_borrowed() } else { self.entries.next_borrowed() };
        Ok(entry.transpose()?.map(|(key, value)| {
            // A key in conflict always has a provisional value, so the scan meets every one.
            Lent { key, value, in_conflict: self.next_conflict.take_if(|next| **next == *key).is_some() }
        }))
    }
}
