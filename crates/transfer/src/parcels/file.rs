//! One parcel's file. It has no index of what has arrived: a piece is there if it matches its hash, so no
//! record can run ahead of the data after a crash.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use larch_store::{Disk, DiskFile};
use larch_tree::Hash;
use roaring::RoaringBitmap;

use super::layout::{HASH, Layout, parcel_id};
use super::{PIECE, Parcel};
use crate::{Error, Result};

pub struct ParcelFile {
    pub file: Box<dyn DiskFile>,
    pub parcel: Parcel,
    pub layout: Layout,
    pub disk: Arc<dyn Disk>,
    pub path: PathBuf,
    pub has_failed: AtomicBool,
}

impl ParcelFile {
    /// Reads nothing from a bad sector, and removes the file. Writing the piece again might not cure it.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        match self.file.read_at(buffer, offset) {
            Err(error) if larch_store::is_bad_sector(&error) => {
                tracing::warn!(%error, "parcel {} cannot be read, and is dropped", self.parcel.id);
                self.has_failed.store(true, Ordering::Relaxed);
                // Another reader may have removed it first.
                let _ = self.disk.remove(&self.path);
                Ok(0)
            }
            outcome => outcome,
        }
    }

    /// Whether `bytes` are what the file's manifest says that the piece is.
    pub fn matches(&self, piece: u32, bytes: &[u8]) -> io::Result<bool> {
        if bytes.len() != self.layout.place(piece).1 {
            return Ok(false);
        }
        let Some((_, offset)) = self.layout.parent(piece) else {
            return Ok(parcel_id(self.parcel.bytes, bytes) == self.parcel.id);
        };
        let mut expected = [0; HASH];
        self.read_at(&mut expected, offset)?;
        Ok(Hash::of(bytes).0 == expected)
    }

    /// The piece, if it is there and sound.
    pub fn read(&self, piece: u32) -> io::Result<Option<Bytes>> {
        let (offset, len) = self.layout.place(piece);
        let mut bytes = vec![0; len];
        let sound = self.read_at(&mut bytes, offset)? == len && self.matches(piece, &bytes)?;
        Ok(sound.then(|| bytes.into()))
    }

    /// Whether every piece of the manifest above this one is sound.
    pub fn vouches_for(&self, piece: u32) -> io::Result<bool> {
        match self.layout.parent(piece) {
            Some((parent, _)) => Ok(self.read(parent)?.is_some() && self.vouches_for(parent)?),
            None => Ok(true),
        }
    }

    /// Adds the sound pieces at and below `piece` to `held`.
    pub fn scan(&self, piece: u32, held: &mut RoaringBitmap) -> io::Result<()> {
        if self.read(piece)?.is_none() {
            return Ok(());
        }
        held.insert(piece);
        self.layout.children(piece).try_for_each(|child| self.scan(child, held))
    }
}

/// Writes a new parcel from its first byte to its last.
pub struct Writer<'a> {
    file: &'a dyn DiskFile,
    written: u64,
    piece: Vec<u8>,
    /// Of the finished pieces in the level that is being written.
    hashes: Vec<u8>,
}

impl<'a> Writer<'a> {
    /// Starts at the beginning of `file`.
    pub fn new(file: &'a dyn DiskFile) -> Self {
        Writer { file, written: 0, piece: Vec::with_capacity(PIECE), hashes: Vec::new() }
    }

    /// Adds to the data.
    pub fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            // A full piece waits for more bytes, because a level's only piece is the root.
            if self.piece.len() == PIECE {
                self.end_piece()?;
            }
            let (part, rest) = bytes.split_at(bytes.len().min(PIECE - self.piece.len()));
            self.piece.extend_from_slice(part);
            bytes = rest;
        }
        Ok(())
    }

    /// Appends the manifest.
    pub fn finish(mut self) -> Result<Parcel> {
        let bytes = self.written + self.piece.len() as u64;
        Layout::of(bytes)?;
        while !self.hashes.is_empty() {
            self.end_piece()?;
            let level = std::mem::take(&mut self.hashes);
            self.append(&level)?;
        }
        let id = parcel_id(bytes, &self.piece);
        self.end_piece()?;
        Ok(Parcel { id, bytes })
    }

    fn end_piece(&mut self) -> Result<()> {
        self.file.write_at(&self.piece, self.written).map_err(Error::Shelf)?;
        self.written += self.piece.len() as u64;
        self.hashes.extend(Hash::of(&self.piece).0);
        self.piece.clear();
        Ok(())
    }
}
