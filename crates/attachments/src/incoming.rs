//! An attachment that is arriving. Nothing lists what has come: a piece is there if it matches its hash, so no record
//! can run ahead of the data after a crash.

use std::ops::Range;

use larch_store::DiskFile;
use roaring::RoaringBitmap;

use crate::folder::{is_label_unreadable, write_label};
use crate::{Error, Folder, Label, Pieces, Result, Staged};

/// Pieces start on their way to the disk in runs of this many, so that the last sync is short.
const SYNC_EVERY: u32 = 256;

/// The file of an attachment that is not whole yet. Several may write to it at once.
pub struct Incoming {
    folder: Folder,
    label: Label,
    pieces: Pieces,
    missing: RoaringBitmap,
}

impl Incoming {
    pub(crate) fn resume(folder: Folder, label: Label, pieces: Pieces) -> Result<Incoming> {
        let missing = RoaringBitmap::from_iter(pieces.all());
        let mut incoming = Incoming { folder, label, pieces, missing };
        incoming.find_pieces(0)?;
        Ok(incoming)
    }

    fn find_pieces(&mut self, piece: u32) -> Result<()> {
        if self.pieces.read_if_sound(piece)?.is_none() {
            return Ok(());
        }
        self.missing.remove(piece);
        self.pieces.layout.children(piece).try_for_each(|child| self.find_pieces(child))
    }

    pub(crate) fn has_bad_sector(&self) -> bool {
        self.pieces.has_met_bad_sector || is_label_unreadable(&*self.pieces.file)
    }

    /// Writes the pieces that have come to the same places in `file`.
    pub(crate) fn copy_pieces_to(&mut self, file: &dyn DiskFile) -> Result<()> {
        for piece in self.pieces.all().filter(|&piece| !self.missing.contains(piece)) {
            if let Some(bytes) = self.pieces.read_if_sound(piece)? {
                file.write_at(&bytes, self.pieces.layout.place(piece).0)?;
            }
        }
        Ok(())
    }

    /// What is arriving.
    pub fn label(&self) -> &Label {
        &self.label
    }

    /// The pieces that have not come, as ascending runs. They must be put in this order.
    pub fn missing(&self) -> Vec<Range<u32>> {
        let mut runs: Vec<Range<u32>> = Vec::new();
        for piece in &self.missing {
            match runs.last_mut() {
                Some(run) if run.end == piece => run.end += 1,
                _ => runs.push(piece..piece + 1),
            }
        }
        runs
    }

    /// About how many bytes those have.
    pub fn missing_bytes(&self) -> u64 {
        (self.missing.len() * larch_transfer::parcels::PIECE as u64).min(self.pieces.reference().bytes)
    }

    /// Whether every piece has come.
    pub fn is_whole(&self) -> bool {
        self.missing.is_empty()
    }

    /// Checks a piece, and writes it.
    pub fn put(&mut self, piece: u32, bytes: &[u8]) -> Result<()> {
        if !self.pieces.fits(piece, bytes)? {
            return Err(Error::WrongPiece(self.pieces.reference().id));
        }
        let (offset, file) = (self.pieces.layout.place(piece).0, &self.pieces.file);
        file.write_at(bytes, offset)?;
        if piece % SYNC_EVERY == SYNC_EVERY - 1 {
            file.start_sync(0, offset);
        }
        self.missing.remove(piece);
        Ok(())
    }

    /// For a file that was durable when it was set aside, and has been found [whole](Incoming::is_whole). It stays if this is dropped.
    pub fn into_staged(self) -> Staged {
        Staged::kept(
            self.folder.clone(),
            self.folder.partial_path(self.label.id()),
            self.pieces.file,
            self.label,
        )
    }

    /// Makes a file that [is whole](Incoming::is_whole) durable.
    pub fn finish(self) -> Result<Staged> {
        assert!(self.is_whole(), "an attachment is finished only once all of it has come");
        let Incoming { folder, label, pieces, .. } = self;
        let path = folder.partial_path(label.id());
        write_label(&*pieces.file, &label)?;
        Staged::synced(folder, path, pieces.file, label)
    }
}
