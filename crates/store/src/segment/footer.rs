//! The end of a sealed segment: a row for each ordinal, then the trailer, twice.
//!
//! A *thin* segment, of which collection has left little, has rows only for its nodes, and then their ordinals.

use std::ops::Range;

use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{MAX_FILE, MAX_ORDINALS, SegmentId};
use crate::directory::read_range;
use crate::{DiskFile, Result};

pub(super) const ROW: usize = 14;
const TRAILER: usize = 16;
const ORDINAL: usize = 4;
/// Set in the trailer's count of rows.
const THIN: u32 = 1 << 31;
/// A thin segment's ordinals are held in memory while it is open, so few nodes should lie in one.
const THIN_BELOW_ONE_IN: usize = 4;

/// Where one node lies in its segment. A wrong row is caught by the entry's checksum.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Row {
    pub offset: u32,
    /// Zero if the node is gone.
    pub len: u16,
    pub fingerprint: u64,
}

impl Row {
    pub(super) fn decode(bytes: &[u8; ROW]) -> Row {
        let [a, b, c, d, e, f, fingerprint @ ..] = *bytes;
        Row {
            offset: u32::from_le_bytes([a, b, c, d]),
            len: u16::from_le_bytes([e, f]),
            fingerprint: u64::from_le_bytes(fingerprint),
        }
    }

    pub fn span(&self) -> Range<u32> {
        self.offset..self.offset.saturating_add(self.len.into())
    }

    pub fn read(&self, file: &dyn DiskFile) -> Result<Vec<u8>> {
        read_range(file, self.offset, self.len.into())
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Trailer {
    /// How many rows there are.
    pub count: usize,
    is_thin: bool,
    /// Where the frames of a log end. Zero if the segment has none, or no longer.
    pub frames_end: u32,
    /// Where the rows begin.
    pub rows_start: u32,
}

fn is_thin(nodes: usize, ordinals: usize) -> bool {
    nodes < ordinals / THIN_BELOW_ONE_IN
}

/// `rows` may come from a torn trailer, so the product needs 64 bits.
fn bytes_for(rows: usize, is_thin: bool) -> u64 {
    rows as u64 * (ROW + if is_thin { ORDINAL } else { 0 }) as u64 + 2 * TRAILER as u64
}

/// The size of the footer for so many nodes, among so many ordinals.
pub(crate) fn footer_bytes(nodes: usize, ordinals: usize) -> u64 {
    if is_thin(nodes, ordinals) { bytes_for(nodes, true) } else { bytes_for(ordinals, false) }
}

fn trailer_bytes(id: SegmentId, count: u32, frames_end: u32, size: u64) -> Vec<u8> {
    let fields = [count.to_le_bytes(), frames_end.to_le_bytes()].concat();
    [&fields[..], &xxh3_64_with_seed(&fields, u64::from(id.0) << 32 | size).to_le_bytes()].concat()
}

/// Ends the file with a footer at `offset`, and syncs it.
pub(crate) fn write_footer(
    file: &dyn DiskFile,
    id: SegmentId,
    offset: u32,
    rows: &[Row],
    frames_end: u32,
) -> Result<()> {
    let bytes = encode_footer(id, offset, rows, frames_end);
    file.write_at(&bytes, offset.into())?;
    // Even if the size seems right: a sync that failed may have lost an earlier cut, and the footer must end the file.
    file.set_len(u64::from(offset) + bytes.len() as u64)?;
    Ok(file.sync()?)
}

pub(super) fn encode_footer(id: SegmentId, offset: u32, rows: &[Row], frames_end: u32) -> Vec<u8> {
    let is_used = |row: &Row| *row != Row::default();
    let nodes = rows.iter().filter(|row| is_used(row)).count();
    let (is_thin, length) = (is_thin(nodes, rows.len()), footer_bytes(nodes, rows.len()));
    let (size, mut bytes) = (u64::from(offset) + length, Vec::with_capacity(length as usize));
    for row in rows.iter().filter(|row| !is_thin || is_used(row)) {
        bytes.extend(row.offset.to_le_bytes());
        bytes.extend(row.len.to_le_bytes());
        bytes.extend(row.fingerprint.to_le_bytes());
    }
    if is_thin {
        bytes.extend(rows.iter().positions(is_used).flat_map(|ordinal| (ordinal as u32).to_le_bytes()));
    }
    let count = if is_thin { nodes as u32 | THIN } else { rows.len() as u32 };
    bytes.extend(trailer_bytes(id, count, frames_end, size).repeat(2));
    bytes
}

impl Trailer {
    /// `None` unless one of the two copies is sound.
    pub(super) fn read(file: &dyn DiskFile, id: SegmentId, size: u64) -> Result<Option<Trailer>> {
        if !(footer_bytes(0, 0)..=MAX_FILE.into()).contains(&size) {
            return Ok(None);
        }
        let copies = read_range(file, (size - footer_bytes(0, 0)) as u32, footer_bytes(0, 0) as u32)?;
        Ok(copies.as_chunks::<TRAILER>().0.iter().find_map(|copy| {
            let [a, b, c, d, e, f, g, h, ..] = *copy;
            let (tagged, frames_end) = (u32::from_le_bytes([a, b, c, d]), u32::from_le_bytes([e, f, g, h]));
            let (count, is_thin) = ((tagged & !THIN) as usize, tagged & THIN != 0);
            let rows_start = size.checked_sub(bytes_for(count, is_thin))? as u32;
            (trailer_bytes(id, tagged, frames_end, size) == copy
                && count <= MAX_ORDINALS
                && frames_end <= rows_start)
                .then_some(Trailer { count, is_thin, frames_end, rows_start })
        }))
    }

    /// For a thin segment, the ordinal of each row. A wrong one is caught by the entry's checksum.
    pub(super) fn read_ordinals(&self, file: &dyn DiskFile) -> Result<Option<Box<[u32]>>> {
        let (start, length) = (self.rows_start + (self.count * ROW) as u32, (self.count * ORDINAL) as u32);
        let bytes = self.is_thin.then(|| read_range(file, start, length)).transpose()?;
        let decode = |ordinal: &[u8; ORDINAL]| u32::from_le_bytes(*ordinal) % MAX_ORDINALS as u32;
        Ok(bytes.map(|bytes| bytes.as_chunks().0.iter().map(decode).collect()))
    }
}
