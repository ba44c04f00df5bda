//! A parcel's data: blocks, each after its length in 4 little-endian bytes.

use std::ops::Range;

use bytes::{Buf, Bytes};

use super::file::{ParcelFile, Writer};
use super::{MAX_BLOCK, PIECE, Shelf};
use crate::{Error, Result};

pub const LENGTH: usize = size_of::<u32>();

pub fn length_of(block: &[u8]) -> Result<[u8; LENGTH]> {
    if block.len() > MAX_BLOCK {
        return Err(Error::TooLarge { what: "block", limit: MAX_BLOCK as u64 });
    }
    Ok((block.len() as u32).to_le_bytes())
}

pub fn write_block(writer: &mut Writer, block: &[u8]) -> Result<()> {
    writer.append(&length_of(block)?)?;
    writer.append(block)
}

/// Reads a parcel's blocks, checking every piece.
pub struct Blocks {
    shelf: Shelf,
    file: ParcelFile,
    /// Pieces of the manifest that have yet to be checked, as they must be before any data.
    manifest: Vec<u32>,
    /// The bytes that are still to be read. It starts at a block.
    unread: Range<u64>,
    /// The rest of the piece in which `unread` starts, or nothing.
    piece: Bytes,
}

impl Blocks {
    pub(super) fn new(shelf: Shelf, file: ParcelFile, unread: Range<u64>) -> Blocks {
        let manifest = file.layout.manifest_of(unread.clone()).collect();
        Blocks { shelf, file, manifest, unread, piece: Bytes::new() }
    }

    /// Where in the parcel the next block starts.
    pub fn position(&self) -> u64 {
        self.unread.start
    }

    fn read_block(&mut self) -> Result<Option<Bytes>> {
        let start = self.unread.start;
        let len = self.take(LENGTH)?.map(|mut len| len.get_u32_le() as usize);
        let block = len.map(|len| self.take(len)).transpose()?.flatten();
        if block.is_none() {
            self.unread = start..start;
        }
        Ok(block)
    }

    /// `None` if the bytes go beyond those that were asked for.
    fn take(&mut self, len: usize) -> Result<Option<Bytes>> {
        let end = self.unread.start + len as u64;
        if len > MAX_BLOCK || end > self.file.parcel.bytes {
            return Err(Error::MalformedParcel(self.file.parcel.id));
        }
        if end > self.unread.end {
            return Ok(None);
        }
        let mut taken = Vec::with_capacity(len);
        while taken.len() < len {
            if self.piece.is_empty() {
                self.load_piece()?;
            }
            let part = self.piece.split_to(self.piece.len().min(len - taken.len()));
            self.unread.start += part.len() as u64;
            taken.extend_from_slice(&part);
        }
        Ok(Some(taken.into()))
    }

    fn load_piece(&mut self) -> Result<()> {
        let read = |piece| {
            let bytes = self.shelf.read_held(&self.file, piece).map_err(Error::Shelf)?;
            bytes.ok_or(Error::DamagedParcel(self.file.parcel.id))
        };
        self.manifest.drain(..).try_for_each(|piece| read(piece).map(drop))?;
        let (rank, skipped) = (self.unread.start / PIECE as u64, self.unread.start % PIECE as u64);
        self.piece = read(self.file.layout.data().start + rank as u32)?.slice(skipped as usize..);
        Ok(())
    }
}

impl Iterator for Blocks {
    type Item = Result<Bytes>;

    fn next(&mut self) -> Option<Result<Bytes>> {
        if self.unread.is_empty() {
            return None;
        }
        self.read_block().inspect_err(|_| self.unread.end = 0).transpose()
    }
}
