//! How a parcel is cut into pieces, and where each lies in its file.
//!
//! The file holds the data, then the hashes of the data's pieces, then the hashes of those pieces, and so on
//! until a level fits in one piece: the root. So the manifest is pieces too, and is fetched, resumed and relayed
//! like the rest. Pieces are numbered from the root down, which puts every piece after the one that vouches
//! for it.

use std::ops::Range;

use larch_tree::Hash;

use super::{MAX_PARCEL, PIECE};
use crate::{Error, Result};

pub const HASH: usize = 32;
const FAN_OUT: u32 = (PIECE / HASH) as u32;

/// The places of a parcel's pieces.
#[derive(Clone, Debug)]
pub struct Layout {
    /// The root first, the data last.
    levels: Vec<Level>,
}

#[derive(Clone, Debug)]
struct Level {
    bytes: Range<u64>,
    pieces: Range<u32>,
}

impl Layout {
    /// That of a parcel of so many bytes.
    pub fn of(bytes: u64) -> Result<Layout> {
        if bytes > MAX_PARCEL {
            return Err(Error::TooLarge { what: "parcel", limit: MAX_PARCEL });
        }
        let count = |span: &Range<u64>| (span.end - span.start).div_ceil(PIECE as u64).max(1);
        let above =
            |span: &Range<u64>| (count(span) > 1).then(|| span.end..span.end + count(span) * HASH as u64);
        let spans: Vec<_> = std::iter::successors(Some(0..bytes), above).collect();
        let mut next = 0;
        let levels = spans.into_iter().rev().map(|bytes| {
            let first = next;
            next += count(&bytes) as u32;
            Level { bytes, pieces: first..next }
        });
        Ok(Layout { levels: levels.collect() })
    }

    /// The bytes of the data and the manifest.
    pub fn file_len(&self) -> u64 {
        self.levels[0].bytes.end
    }

    /// The numbers of all pieces.
    pub fn pieces(&self) -> Range<u32> {
        0..self.data().end
    }

    /// The pieces that are not manifest.
    pub fn data(&self) -> Range<u32> {
        self.levels[self.levels.len() - 1].pieces.clone()
    }

    /// A piece's offset and length in the file.
    pub fn place(&self, piece: u32) -> (u64, usize) {
        let (depth, rank) = self.locate(piece);
        let span = &self.levels[depth].bytes;
        let offset = span.start + u64::from(rank) * PIECE as u64;
        (offset, (span.end - offset).min(PIECE as u64) as usize)
    }

    /// The piece that holds this one's hash, and that hash's offset in the file. The root has none.
    pub fn parent(&self, piece: u32) -> Option<(u32, u64)> {
        let (depth, rank) = self.locate(piece);
        let above = &self.levels[depth.checked_sub(1)?];
        Some((above.pieces.start + rank / FAN_OUT, above.bytes.start + u64::from(rank) * HASH as u64))
    }

    /// The pieces of the manifest that vouch for these bytes of the data.
    pub fn manifest_of(&self, bytes: Range<u64>) -> impl Iterator<Item = u32> {
        let mut covered = PIECE as u64;
        self.levels.iter().rev().skip(1).flat_map(move |level| {
            covered = covered.saturating_mul(FAN_OUT.into());
            let at = |rank: u64| level.pieces.end.min(level.pieces.start + rank as u32);
            at(bytes.start / covered)..at(bytes.end.div_ceil(covered))
        })
    }

    /// The pieces whose hashes this one holds.
    pub fn children(&self, piece: u32) -> Range<u32> {
        let (depth, rank) = self.locate(piece);
        self.levels.get(depth + 1).map_or(0..0, |below| {
            let first = below.pieces.start + rank * FAN_OUT;
            first..below.pieces.end.min(first + FAN_OUT)
        })
    }

    /// A piece's level, and its rank there. The piece must be one of [`Layout::pieces`].
    fn locate(&self, piece: u32) -> (usize, u32) {
        let depth = self.levels.partition_point(|level| level.pieces.end <= piece);
        (depth, piece - self.levels[depth].pieces.start)
    }
}

/// A parcel's id. It covers the size, which fixes the layout.
pub fn parcel_id(bytes: u64, root: &[u8]) -> Hash {
    Hash::of(&[b"larch parcel 1", &bytes.to_le_bytes()[..], &Hash::of(root).0].concat())
}
