//! The end of a sealed segment: a row for each ordinal, then the trailer, twice.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{MAX_FILE, MAX_ORDINALS, SegmentId};
use crate::directory::read_range;
use crate::{DiskFile, Result};

pub(super) const ROW: usize = 14;
const TRAILER: usize = 16;

/// Where one node lies in its segment. A wrong row is caught by the entry's checksum.
#[derive(Clone, Copy, Default)]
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

    pub fn read(&self, file: &dyn DiskFile) -> Result<Vec<u8>> {
        read_range(file, self.offset, self.len.into())
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Trailer {
    pub count: usize,
    /// Where the frames of a log end. Zero if the segment has none, or no longer.
    pub frames_end: u32,
    /// Where the rows begin.
    pub rows_start: u32,
}

pub(crate) fn footer_bytes(count: usize) -> u64 {
    (count * ROW + 2 * TRAILER) as u64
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
    let size = u64::from(offset) + footer_bytes(rows.len());
    let mut bytes = Vec::with_capacity(footer_bytes(rows.len()) as usize);
    for row in rows {
        bytes.extend(row.offset.to_le_bytes());
        bytes.extend(row.len.to_le_bytes());
        bytes.extend(row.fingerprint.to_le_bytes());
    }
    bytes.extend(trailer_bytes(id, rows.len() as u32, frames_end, size).repeat(2));
    file.write_at(&bytes, offset.into())?;
    if file.size()? > size {
        file.set_len(size)?;
    }
    Ok(file.sync()?)
}

impl Trailer {
    /// `None` unless one of the two copies is sound.
    pub(super) fn read(file: &dyn DiskFile, id: SegmentId, size: u64) -> Result<Option<Trailer>> {
        if !(footer_bytes(0)..=MAX_FILE.into()).contains(&size) {
            return Ok(None);
        }
        let copies = read_range(file, (size - footer_bytes(0)) as u32, footer_bytes(0) as u32)?;
        Ok(copies.as_chunks::<TRAILER>().0.iter().find_map(|copy| {
            let [a, b, c, d, e, f, g, h, ..] = *copy;
            let (count, frames_end) = (u32::from_le_bytes([a, b, c, d]), u32::from_le_bytes([e, f, g, h]));
            let rows_start = size.checked_sub(footer_bytes(count as usize))? as u32;
            (trailer_bytes(id, count, frames_end, size) == copy
                && count as usize <= MAX_ORDINALS
                && frames_end <= rows_start)
                .then_some(Trailer { count: count as usize, frames_end, rows_start })
        }))
    }
}
