//! Compressed frames, which are what the spill file holds.

use std::io;

use bytes::Bytes;

use super::chunk::Record;

/// The packed length (4) and the plain length (4).
const HEADER: usize = 8;
/// A merge holds a frame or two of each of thousands of runs, so frames of records are small.
pub(super) const MAX_PLAIN: usize = 16 << 10;
/// The most that a frame of records takes in the file.
pub(super) const MAX_STORED: usize = HEADER + lz4_flex::block::get_maximum_output_size(MAX_PLAIN);

pub(super) struct Frame<'a> {
    packed: &'a [u8],
    pub plain_length: usize,
}

impl<'a> Frame<'a> {
    /// The whole frames that `bytes` start with.
    pub fn all(mut bytes: &'a [u8]) -> impl Iterator<Item = Frame<'a>> {
        std::iter::from_fn(move || {
            let (&[a, b, c, d, plain @ ..], rest) = bytes.split_first_chunk::<HEADER>()?;
            let packed;
            (packed, bytes) = rest.split_at_checked(u32::from_le_bytes([a, b, c, d]) as usize)?;
            Some(Frame { packed, plain_length: u32::from_le_bytes(plain) as usize })
        })
    }

    pub fn stored_length(&self) -> usize {
        HEADER + self.packed.len()
    }

    /// Fills `plain`, which has this frame's plain length.
    pub fn unpack(&self, plain: &mut [u8]) -> io::Result<()> {
        match lz4_flex::decompress_into(self.packed, plain) {
            Ok(length) if length == plain.len() => Ok(()),
            _ => Err(changed()),
        }
    }
}

/// One frame that holds a large value.
pub(super) fn of_value(value: &[u8]) -> Bytes {
    let mut stored = Vec::new();
    append(&mut stored, value);
    stored.shrink_to_fit();
    stored.into()
}

/// Frames that each hold whole records.
pub(super) fn of_records(mut records: &[u8]) -> Bytes {
    let mut stored = Vec::with_capacity(records.len() / 2 + MAX_STORED);
    while !records.is_empty() {
        let fitting = Record::all(&records[..records.len().min(MAX_PLAIN)]);
        let plain;
        (plain, records) = records.split_at(fitting.map(|record| record.0.len()).sum());
        append(&mut stored, plain);
    }
    stored.into()
}

fn append(stored: &mut Vec<u8>, plain: &[u8]) {
    let packed = lz4_flex::compress(plain);
    stored.extend_from_slice(&(packed.len() as u32).to_le_bytes());
    stored.extend_from_slice(&(plain.len() as u32).to_le_bytes());
    stored.extend_from_slice(&packed);
}

pub(super) fn changed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "its contents have changed")
}
