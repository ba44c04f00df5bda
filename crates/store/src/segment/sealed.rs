//! Finding nodes in one sealed segment.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use itertools::Itertools;

use super::SegmentId;
use super::footer::{ROW, Row, Trailer};
use crate::directory::{Directory, read_range};
use crate::{Access, DiskFile, Result};

/// Rows are read this many at a time, which costs little more than reading one.
const BLOCK_ROWS: usize = 128;

pub(crate) struct Segment {
    pub file: Arc<dyn DiskFile>,
    pub size: u64,
    pub trailer: Trailer,
    /// In a thin segment, each ordinal with the index of its row. They are sorted here, because one that had
    /// rotted would lead the search for others astray.
    ordinals: Option<Box<[(u32, u32)]>>,
    /// The blocks of rows that have been read. Empty if they are not to be kept.
    blocks: Box<[OnceLock<Box<[u8]>>]>,
}

impl Segment {
    pub fn open(directory: &Directory, id: SegmentId) -> Result<Segment> {
        Segment::open_within(directory, id, usize::MAX)
    }

    /// It keeps the rows that it reads only if all of them would fit in `room` bytes.
    pub(super) fn open_within(directory: &Directory, id: SegmentId, room: usize) -> Result<Segment> {
        let file = directory.open(&id.name(), Access::Read)?;
        let size = file.size()?;
        let trailer =
            Trailer::read(&*file, id, size)?.ok_or_else(|| directory.corrupt(&id.name(), "no footer"))?;
        let kept = if trailer.count * ROW <= room { trailer.count.div_ceil(BLOCK_ROWS) } else { 0 };
        let ordinals = trailer.read_ordinals(&*file)?.map(|all| all.into_iter().zip(0..).sorted().collect());
        Ok(Segment { file, size, trailer, ordinals, blocks: (0..kept).map(|_| OnceLock::new()).collect() })
    }

    /// The most memory that its rows may come to take.
    pub(super) fn room_for_rows(&self) -> usize {
        if self.blocks.is_empty() { 0 } else { self.trailer.count * ROW }
    }

    /// One more than the highest ordinal that has a row.
    pub fn ordinal_limit(&self) -> usize {
        let highest = self.ordinals.iter().flatten().next_back();
        highest.map_or(self.trailer.count, |(highest, _)| *highest as usize + 1)
    }

    /// Whether rot has given two rows one ordinal, so that only one can be found.
    pub fn hides_a_row(&self) -> bool {
        self.ordinals.iter().flatten().tuple_windows().any(|(left, right)| left.0 == right.0)
    }

    /// Which row is that of `ordinal`, or else the count of rows.
    fn index_of(&self, ordinal: usize) -> usize {
        let Some(ordinals) = &self.ordinals else { return ordinal };
        let found = ordinals.binary_search_by_key(&(ordinal as u32), |(ordinal, _)| *ordinal);
        found.map_or(self.trailer.count, |at| ordinals[at].1 as usize)
    }

    /// An empty row if there is no such node.
    pub fn row(&self, ordinal: usize) -> Result<Row> {
        if let Some(row) = self.known_row(ordinal) {
            return Ok(row);
        }
        let block = self.block_of(ordinal);
        Ok(self.learn_row(ordinal, &read_range(&*self.file, block.start, block.len() as u32)?))
    }

    /// The row, if that takes no read.
    pub fn known_row(&self, ordinal: usize) -> Option<Row> {
        let index = self.index_of(ordinal);
        if index >= self.trailer.count {
            return Some(Row::default());
        }
        Some(row_in(self.blocks.get(index / BLOCK_ROWS)?.get()?, index))
    }

    /// The bytes of the file to read for a row that is not known.
    pub fn block_of(&self, ordinal: usize) -> Range<u32> {
        let first = self.index_of(ordinal) / BLOCK_ROWS * BLOCK_ROWS;
        let offset = |row: usize| self.trailer.rows_start + (row.min(self.trailer.count) * ROW) as u32;
        offset(first)..offset(first + BLOCK_ROWS)
    }

    /// The row, given the bytes that [`Segment::block_of`] named.
    pub fn learn_row(&self, ordinal: usize, block: &[u8]) -> Row {
        let index = self.index_of(ordinal);
        if let Some(slot) = self.blocks.get(index / BLOCK_ROWS) {
            slot.get_or_init(|| block.into());
        }
        row_in(block, index)
    }

    /// A row for each ordinal.
    pub fn rows(&self) -> Result<Vec<Row>> {
        (0..self.ordinal_limit()).map(|ordinal| self.row(ordinal)).collect()
    }
}

fn row_in(block: &[u8], index: usize) -> Row {
    Row::decode(&block.as_chunks().0[index % BLOCK_ROWS])
}
