//! Parts: the start of a parcel that is still being made, as small parcels that can travel at once.
//!
//! Each part is a run of whole pieces of the finished parcel. So whatever has arrived of them counts towards it.

use bytes::{Buf, Bytes, BytesMut};
use larch_store::Access;

use super::blocks::{LENGTH, length_of};
use super::layout::{HASH, parcel_id};
use super::{MAX_BLOCK, PIECE, Parcel, Shelf};
use crate::{Error, Result};

const PIECES_IN_A_PART: u32 = 32;
/// The size of every part. What is left after the last travels only in the finished parcel.
pub const PART: u64 = PIECES_IN_A_PART as u64 * PIECE as u64;

/// Cuts parts from the blocks of a parcel, as they are made.
pub struct PartCutter {
    shelf: Shelf,
    uncut: BytesMut,
}

impl PartCutter {
    /// The parts go on `shelf`.
    pub fn new(shelf: Shelf) -> PartCutter {
        PartCutter { shelf, uncut: BytesMut::new() }
    }

    /// Takes the next block, and gives the parts that it completes.
    pub fn push(&mut self, block: &[u8]) -> Result<Vec<Parcel>> {
        self.uncut.extend_from_slice(&length_of(block)?);
        self.uncut.extend_from_slice(block);
        let mut parts = Vec::new();
        while self.uncut.len() >= PART as usize {
            let part = self.uncut.split_to(PART as usize);
            parts.push(self.shelf.put_with(|writer| writer.append(&part))?);
        }
        Ok(parts)
    }
}

impl Shelf {
    /// The blocks that lie wholly within `parts` from `start` on, until they come to `enough` bytes, and where they end.
    pub fn blocks_in_parts(&self, parts: &[Parcel], start: u64, enough: u64) -> Result<(Vec<Bytes>, u64)> {
        let (mut blocks, mut position) = (Vec::new(), start);
        while position - start < enough
            && let Some(mut length) = self.read_parts(parts, position, LENGTH)?
        {
            let length = length.get_u32_le() as usize;
            if length > MAX_BLOCK {
                return Err(Error::MalformedParcel(parts[(position / PART) as usize].id));
            }
            let Some(block) = self.read_parts(parts, position + LENGTH as u64, length)? else { break };
            position += (LENGTH + length) as u64;
            blocks.push(block);
        }
        Ok((blocks, position))
    }

    /// `None` if the bytes go beyond the parts.
    fn read_parts(&self, parts: &[Parcel], start: u64, length: usize) -> Result<Option<Bytes>> {
        if start + length as u64 > parts.len() as u64 * PART {
            return Ok(None);
        }
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let at = start + bytes.len() as u64;
            let part = parts[(at / PART) as usize];
            let piece = self.piece_of_part(part, (at % PART / PIECE as u64) as u32)?;
            let rest = piece.ok_or(Error::DamagedParcel(part.id))?.slice((at % PIECE as u64) as usize..);
            bytes.extend_from_slice(&rest[..rest.len().min(length - bytes.len())]);
        }
        Ok(Some(bytes.into()))
    }

    fn piece_of_part(&self, part: Parcel, rank: u32) -> Result<Option<Bytes>> {
        if part.bytes != PART {
            return Err(Error::MalformedParcel(part.id));
        }
        // The first piece is the manifest.
        self.piece(part, 1 + rank).map_err(Error::Shelf)
    }

    /// Copies all that is here of `parts` to its place in `parcel`, before that is fetched. The fetch keeps each piece
    /// that matches the parcel's manifest, so parts of another parcel do no harm.
    pub fn seed(&self, parcel: Parcel, parts: &[Parcel]) -> Result<()> {
        if parts.is_empty() || self.has(parcel) {
            return Ok(());
        }
        let file = self.open_partial(parcel, Access::Create).map_err(Error::Shelf)?;
        let within = parts.iter().take((parcel.bytes / PART) as usize);
        let sources = within.flat_map(|&part| (0..PIECES_IN_A_PART).map(move |rank| (part, rank)));
        for (piece, (part, rank)) in file.layout.data().zip(sources) {
            if let Some(bytes) = self.piece_of_part(part, rank)?
                && file.read(piece).map_err(Error::Shelf)?.is_none()
            {
                file.file.write_at(&bytes, file.layout.place(piece).0).map_err(Error::Shelf)?;
            }
        }
        Ok(())
    }

    /// Whether `parcel` begins with `parts`. It must have [arrived](super::Fetch::arrived) as far as they go.
    pub fn begins_with(&self, parcel: Parcel, parts: &[Parcel]) -> Result<bool> {
        if parts.len() as u64 * PART > parcel.bytes {
            return Ok(false);
        }
        let file = self.open_arriving(parcel)?;
        for (first, part) in file.layout.data().step_by(PIECES_IN_A_PART as usize).zip(parts) {
            let (_, offset) = file.layout.parent(first).expect("a parcel of several pieces has a manifest");
            let mut hashes = [0; PIECES_IN_A_PART as usize * HASH];
            file.file.read_at(&mut hashes, offset).map_err(Error::Shelf)?;
            if parcel_id(PART, &hashes) != part.id {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
