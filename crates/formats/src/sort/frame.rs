//! Frames, which are what the spill file holds. Each is compressed, unless it has its plain length.

use std::io;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::CParameter;

use super::chunk::Record;

/// The packed length (4) and the plain length (4).
const HEADER: usize = 8;
/// A merge holds a frame or two of each of thousands of runs, so frames of records are small.
pub(super) const MAX_PLAIN: usize = 16 << 10;
/// The most that a frame of records takes in the file.
pub(super) const MAX_STORED: usize = HEADER + MAX_PLAIN;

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
    pub fn unpack(&self, plain: &mut [u8], decompressor: &mut Decompressor) -> io::Result<()> {
        if self.packed.len() == plain.len() {
            plain.copy_from_slice(self.packed);
        } else if decompressor.decompress_to_buffer(self.packed, plain).ok() != Some(plain.len()) {
            return Err(changed());
        }
        Ok(())
    }
}

/// One frame that holds a large value.
pub(super) fn of_value(value: &[u8]) -> io::Result<Bytes> {
    let mut stored = Vec::new();
    append(&mut stored, value, Some(&mut compressor()?));
    stored.shrink_to_fit();
    Ok(stored.into())
}

/// Frames that each hold whole records.
pub(super) fn of_records(mut records: &[u8], compresses: bool) -> io::Result<Bytes> {
    let mut compressor = compresses.then(compressor).transpose()?;
    let mut stored =
        Vec::with_capacity(if compresses { records.len() / 2 } else { records.len() } + MAX_STORED);
    while !records.is_empty() {
        let fitting = Record::all(&records[..records.len().min(MAX_PLAIN)]);
        let plain;
        (plain, records) = records.split_at(fitting.map(|record| record.0.len()).sum());
        append(&mut stored, plain, compressor.as_mut());
    }
    Ok(stored.into())
}

/// Most of the gain on records comes from coding their digits, so matches are sought only briefly.
fn compressor() -> io::Result<Compressor<'static>> {
    let mut compressor = Compressor::new(1)?;
    compressor.set_parameter(CParameter::MinMatch(7))?;
    compressor.set_parameter(CParameter::HashLog(11))?;
    Ok(compressor)
}

fn append(stored: &mut Vec<u8>, plain: &[u8], compressor: Option<&mut Compressor>) {
    let packed = compressor.and_then(|compressor| compressor.compress(plain).ok());
    let body = packed.as_deref().filter(|packed| packed.len() < plain.len()).unwrap_or(plain);
    stored.extend_from_slice(&(body.len() as u32).to_le_bytes());
    stored.extend_from_slice(&(plain.len() as u32).to_le_bytes());
    stored.extend_from_slice(body);
}

pub(super) fn changed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "its contents have changed")
}
