//! One attachment's file, from which no piece comes unless it matches the reference.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use larch_store::{DiskFile, is_bad_sector};
use larch_transfer::parcels::{Layout, parcel_id};
use larch_tree::Hash;

use crate::{Error, Reference, Result};

/// A piece of the manifest covers 32 MB, so a reader seldom needs more than the last few.
const MOST_KEPT: usize = 8;

/// An open file. Its pieces are numbered so that each comes after the one that holds its hash.
pub struct Pieces {
    pub(crate) file: Box<dyn DiskFile>,
    pub(crate) layout: Layout,
    reference: Reference,
    /// Pieces of the manifest that have been checked. The disk could give other bytes the second time.
    manifest: BTreeMap<u32, Bytes>,
    pub(crate) has_met_bad_sector: bool,
}

impl Pieces {
    pub(crate) fn new(file: Box<dyn DiskFile>, reference: Reference) -> Result<Pieces> {
        Ok(Pieces {
            file,
            layout: reference.layout()?,
            reference,
            manifest: BTreeMap::new(),
            has_met_bad_sector: false,
        })
    }

    /// What it is the file of.
    pub fn reference(&self) -> Reference {
        self.reference
    }

    /// The numbers of all its pieces.
    pub fn all(&self) -> Range<u32> {
        self.layout.pieces()
    }

    /// One of [`all`](Pieces::all) the pieces.
    pub fn read(&mut self, piece: u32) -> Result<Bytes> {
        self.read_if_sound(piece)?.ok_or(Error::Damaged(self.reference.id))
    }

    pub(crate) fn read_if_sound(&mut self, piece: u32) -> Result<Option<Bytes>> {
        let (offset, length) = self.layout.place(piece);
        let mut bytes = vec![0; length];
        let is_sound = match self.file.read_patiently(&mut bytes, offset) {
            Err(error) if is_bad_sector(&error) => {
                self.has_met_bad_sector = true;
                false
            }
            read => read? == length && self.fits(piece, &bytes)?,
        };
        Ok(is_sound.then(|| bytes.into()))
    }

    /// Whether `bytes` are that piece. It is false too if the piece that would tell is not here.
    pub(crate) fn fits(&mut self, piece: u32, bytes: &[u8]) -> Result<bool> {
        if !self.all().contains(&piece) || bytes.len() != self.layout.place(piece).1 {
            return Ok(false);
        }
        let Some((parent, offset)) = self.layout.parent(piece) else {
            return Ok(parcel_id(self.reference.bytes, bytes) == self.reference.parcel().id);
        };
        if !self.manifest.contains_key(&parent) {
            let Some(hashes) = self.read_if_sound(parent)? else { return Ok(false) };
            if self.manifest.len() >= MOST_KEPT {
                self.manifest.clear();
            }
            self.manifest.insert(parent, hashes);
        }
        let at = (offset - self.layout.place(parent).0) as usize;
        Ok(self.manifest[&parent][at..].starts_with(&Hash::of(bytes).0))
    }
}
