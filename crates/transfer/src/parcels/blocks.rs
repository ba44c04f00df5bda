//! A parcel's data: blocks, each after its length in 4 little-endian bytes.

use bytes::{Buf, Bytes};

use super::file::{ParcelFile, Writer};
use super::{MAX_BLOCK, Shelf};
use crate::{Error, Result};

const LENGTH: usize = size_of::<u32>();

pub fn write_block(writer: &mut Writer, block: &[u8]) -> Result<()> {
    if block.len() > MAX_BLOCK {
        return Err(Error::TooLarge { what: "block", limit: MAX_BLOCK as u64 });
    }
    writer.append(&(block.len() as u32).to_le_bytes())?;
    writer.append(block)
}

/// Reads a whole parcel's blocks, checking every piece, the manifest first.
pub struct Blocks {
    shelf: Shelf,
    file: ParcelFile,
    next_piece: u32,
    piece: Bytes,
    unread: u64,
}

impl Blocks {
    pub fn new(shelf: Shelf, file: ParcelFile) -> Blocks {
        Blocks { shelf, unread: file.parcel.bytes, file, next_piece: 0, piece: Bytes::new() }
    }

    fn read_block(&mut self) -> Result<Bytes> {
        let len = self.take(LENGTH)?.get_u32_le();
        self.take(len as usize)
    }

    fn take(&mut self, len: usize) -> Result<Bytes> {
        let unread = self.unread.checked_sub(len as u64).filter(|_| len <= MAX_BLOCK);
        self.unread = unread.ok_or(Error::MalformedParcel(self.file.parcel.id))?;
        let mut taken = Vec::with_capacity(len);
        while taken.len() < len {
            if self.piece.is_empty() {
                self.load_piece()?;
            }
            taken.extend_from_slice(&self.piece.split_to(self.piece.len().min(len - taken.len())));
        }
        Ok(taken.into())
    }

    fn load_piece(&mut self) -> Result<()> {
        let piece = self.shelf.read_whole(&self.file, self.next_piece).map_err(Error::Shelf)?;
        let piece = piece.ok_or(Error::DamagedParcel(self.file.parcel.id))?;
        if self.file.layout.data().contains(&self.next_piece) {
            self.piece = piece;
        }
        self.next_piece += 1;
        Ok(())
    }
}

impl Iterator for Blocks {
    type Item = Result<Bytes>;

    fn next(&mut self) -> Option<Result<Bytes>> {
        (self.unread > 0).then(|| self.read_block().inspect_err(|_| self.unread = 0))
    }
}
