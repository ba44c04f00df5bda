//! Making a node again from most of an older one.

use std::ops::Range;

use super::{Draft, Entry, Node, Run};
use crate::{Hash, Place, Result};

/// Some entries of a node that is stored as a patch.
pub enum Piece<'a> {
    /// These of the base's.
    Kept(Range<usize>),
    /// A key, its payload, and the child's place if that is a link.
    New(&'a [u8], Vec<u8>, Option<Place>),
}

impl Node {
    /// The node of `pieces`, which a store kept under its own checksum, and so is trusted to have this `hash`.
    pub fn spliced(&self, hash: Hash, pieces: &[Piece]) -> Result<Node> {
        let entries = Vec::from_iter(pieces.iter().map(|piece| match piece {
            Piece::Kept(_) => Entry { key: &[], payload: &[], place: None },
            Piece::New(key, payload, place) => Entry { key, payload, place: *place },
        }));
        let runs = pieces.iter().zip(&entries).filter_map(|(piece, entry)| match piece {
            Piece::Kept(range) => Run::of(self, range.clone()),
            Piece::New(..) => Some(Run::New(entry)),
        });
        Draft::of(self.level, &Vec::from_iter(runs)).finish_as(hash)
    }
}
