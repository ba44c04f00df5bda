//! Parcels on disk. `whole/ID` is complete and durable, `partial/ID-BYTES` is being fetched, and `drafts/N` is
//! being written here. `partial/ID-begun` has the number and the first bytes of a piece whose link was cut.
//! Nothing is cached in memory, so several processes may share a shelf.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use larch_store::{Access, Disk, DiskFile, Lock};
use larch_tree::Hash;
use roaring::RoaringBitmap;

use super::blocks::{Blocks, write_block};
use super::file::{ParcelFile, Writer};
use super::layout::Layout;
use super::{PIECE, Parcel};
use crate::{Error, Result};

const WHOLE: &str = "whole";
const PARTIAL: &str = "partial";
const DRAFTS: &str = "drafts";
/// More than the largest step of a night takes. A peer's mere word on a size must not fill the disk.
const LARGEST_RESERVED: u64 = 128 << 20;

/// The parcels of one replica.
#[derive(Clone)]
pub struct Shelf {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) dir: Arc<Path>,
}

/// What [`Shelf::check`] can find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A piece fails its hash.
    WrongBytes,
    /// The disk failed, and the parcel may have been sound.
    FailedRead,
}

/// How much of a parcel is on the shelf.
pub(super) enum Holding {
    Whole,
    Partial {
        held: RoaringBitmap,
        /// The start of another piece.
        begun: Option<(u32, Bytes)>,
        /// Whether the file has data that cannot be checked until its manifest has come.
        is_seeded: bool,
    },
}

/// What became of a piece from a peer.
pub(super) enum Stored {
    /// These pieces are now known to be there: this one, and any that were waiting on disk for its hashes.
    Kept(RoaringBitmap),
    Altered,
    /// It could not be judged, because the file was removed, finished or damaged in the meantime.
    FileChanged,
}

impl Shelf {
    /// Opens or creates a shelf, and clears away what a killed [`Shelf::put`] left.
    pub fn open(disk: Arc<dyn Disk>, dir: &Path) -> Result<Shelf> {
        let shelf = Shelf { disk, dir: dir.into() };
        shelf.prepare().map_err(Error::Shelf)?;
        Ok(shelf)
    }

    /// Stores blocks durably. The same blocks always give the same parcel.
    pub fn put(&self, mut blocks: impl Iterator<Item = Result<Bytes>>) -> Result<Parcel> {
        self.put_with(|writer| blocks.try_for_each(|block| write_block(writer, &block?)))
    }

    pub(super) fn put_with(&self, write: impl FnOnce(&mut Writer) -> Result<()>) -> Result<Parcel> {
        let (draft, _claim) = self.claim_any_draft().map_err(Error::Shelf)?;
        self.write_draft(&draft, write).inspect_err(|_| _ = self.disk.remove(&draft))
    }

    /// Whether the parcel is here, whole.
    pub fn has(&self, parcel: Parcel) -> bool {
        let len = self.disk.file_len(&self.whole_path(parcel.id));
        Layout::of(parcel.bytes).is_ok_and(|layout| len.is_ok_and(|len| len == layout.file_len()))
    }

    /// Reads a whole parcel. After [`Error::DamagedParcel`], a fetch brings only the damaged pieces again.
    pub fn blocks(&self, parcel: Parcel) -> Result<Blocks> {
        let file = self.open_whole(parcel).map_err(Error::Shelf)?;
        Ok(Blocks::new(self.clone(), file.ok_or(Error::NoSuchParcel(parcel.id))?, 0..parcel.bytes))
    }

    /// Reads the blocks that lie wholly within `bytes`, of a parcel that may still be on its way.
    /// They start at a block, and end no later than [`Fetch::arrived`](super::Fetch::arrived).
    pub fn blocks_within(&self, parcel: Parcel, bytes: Range<u64>) -> Result<Blocks> {
        Ok(Blocks::new(self.clone(), self.open_arriving(parcel)?, bytes))
    }

    pub(super) fn open_arriving(&self, parcel: Parcel) -> Result<ParcelFile> {
        // The partial file may be renamed to the whole one at any moment.
        let file = (self.open_whole(parcel).transpose())
            .or_else(|| if_found(self.open_partial(parcel, Access::Read)).transpose())
            .or_else(|| self.open_whole(parcel).transpose());
        file.ok_or(Error::NoSuchParcel(parcel.id))?.map_err(Error::Shelf)
    }

    /// Reads a whole parcel through, if it is here. Damage is set aside, as it is by any reader.
    pub fn check(&self, parcel: Parcel) -> Result<Option<Flaw>> {
        let Some(file) = self.open_whole(parcel).map_err(Error::Shelf)? else { return Ok(None) };
        for piece in file.layout.pieces() {
            if self.read_held(&file, piece).map_err(Error::Shelf)?.is_none() {
                return Ok(Some(if file.has_failed.into_inner() {
                    Flaw::FailedRead
                } else {
                    Flaw::WrongBytes
                }));
            }
        }
        Ok(None)
    }

    /// Every parcel's id and the length of its file, partial ones included.
    pub fn list(&self) -> Result<Vec<(Hash, u64)>> {
        let mut found = std::collections::BTreeMap::new();
        for (id, path) in [self.files(PARTIAL)?, self.files(WHOLE)?].concat() {
            if let Some(len) = if_found(self.disk.file_len(&path)).map_err(Error::Shelf)? {
                found.entry(id).and_modify(|other: &mut u64| *other = len.max(*other)).or_insert(len);
            }
        }
        Ok(found.into_iter().collect())
    }

    /// Every parcel's id and how many of its bytes are here, which for a partial one means hashing them.
    pub fn held_bytes(&self) -> Result<Vec<(Hash, u64)>> {
        let mut found = std::collections::BTreeMap::from_iter(self.list()?);
        for (id, path) in self.files(PARTIAL)? {
            let size = path.to_str().and_then(|path| path.rsplit('-').next()?.parse().ok());
            let Some(parcel) = size.map(|bytes| Parcel { id, bytes }).filter(|&it| !self.has(it)) else {
                continue;
            };
            if let Some(file) = if_found(self.open_partial(parcel, Access::Read)).map_err(Error::Shelf)? {
                let mut held = RoaringBitmap::new();
                file.scan(0, &mut held).map_err(Error::Shelf)?;
                found.insert(id, held.iter().map(|piece| file.layout.place(piece).1 as u64).sum());
            }
        }
        Ok(found.into_iter().collect())
    }

    /// Removes a parcel, whole or partial, if it is there. Those who are reading it can finish.
    pub fn remove(&self, id: Hash) -> Result<()> {
        let partial =
            self.files(PARTIAL)?.into_iter().filter(|(other, _)| *other == id).map(|(_, path)| path);
        partial.chain([self.whole_path(id)]).try_for_each(|path| self.discard(&path)).map_err(Error::Shelf)
    }

    /// A sound piece of a whole or partial parcel.
    pub(super) fn piece(&self, parcel: Parcel, piece: u32) -> io::Result<Option<Bytes>> {
        let exists = |file: &ParcelFile| file.layout.pieces().contains(&piece);
        // The partial file comes first, because it may be renamed to the whole one at any moment.
        if let Some(file) = if_found(self.open_partial(parcel, Access::Read))?.filter(exists)
            && let Some(bytes) = file.read(piece)?
        {
            return Ok(Some(bytes));
        }
        self.open_whole(parcel)?.filter(exists).map_or(Ok(None), |file| self.read_held(&file, piece))
    }

    /// Reads a piece that should be there. Damage makes a whole parcel partial again.
    pub(super) fn read_held(&self, file: &ParcelFile, piece: u32) -> io::Result<Option<Bytes>> {
        let bytes = file.read(piece)?;
        if bytes.is_none() {
            tracing::warn!("piece {piece} of parcel {} is damaged on this disk", file.parcel.id);
            if_found(self.disk.rename(&self.whole_path(file.parcel.id), &self.partial_path(file.parcel)))?;
        }
        Ok(bytes)
    }

    /// Checks a piece against its parent, which must have been stored, and writes it without syncing.
    pub(super) fn store(&self, parcel: Parcel, piece: u32, bytes: &[u8]) -> io::Result<Stored> {
        let file = self.open_partial(parcel, Access::Create)?;
        if !file.matches(piece, bytes)? {
            // The fault may be in the start that was kept, which would then spoil every try.
            self.discard(&self.begun_path(parcel))?;
            return Ok(if file.vouches_for(piece)? { Stored::Altered } else { Stored::FileChanged });
        }
        // With the room taken at the start, a disk that fills meanwhile wastes none of the download.
        if piece == 0 && file.layout.file_len() <= LARGEST_RESERVED {
            file.file.allocate(file.layout.file_len())?;
        }
        file.file.write_at(bytes, file.layout.place(piece).0)?;
        let mut kept = RoaringBitmap::from([piece]);
        file.layout.children(piece).try_for_each(|child| file.scan(child, &mut kept))?;
        Ok(Stored::Kept(kept))
    }

    /// Keeps the start of a piece, in place of any other. It needs no sync, since the piece is checked once it is whole.
    pub(super) fn keep_begun(&self, parcel: Parcel, piece: u32, bytes: &[u8]) -> io::Result<()> {
        let path = self.begun_path(parcel);
        self.discard(&path)?;
        self.disk.open(&path, Access::Create)?.write_at(&[&piece.to_le_bytes(), bytes].concat(), 0)
    }

    fn begun(&self, parcel: Parcel) -> Option<(u32, Bytes)> {
        let file = self.disk.open(&self.begun_path(parcel), Access::Read).ok()?;
        let mut stored = vec![0; PIECE];
        let len = file.read_at(&mut stored, 0).ok()?;
        let (piece, bytes) = stored[..len].split_first_chunk()?;
        let (piece, layout) = (u32::from_le_bytes(*piece), Layout::of(parcel.bytes).ok()?);
        let fits = layout.pieces().contains(&piece) && bytes.len() < layout.place(piece).1;
        fits.then(|| (piece, Bytes::copy_from_slice(bytes)))
    }

    /// Makes the pieces stored so far durable, and the first time also the file's name.
    pub(super) fn flush(&self, parcel: Parcel, is_first: bool) -> io::Result<()> {
        let Some(file) = if_found(self.open_partial(parcel, Access::Write))? else { return Ok(()) };
        self.sync_or_discard(&*file.file, &self.partial_path(parcel))?;
        if is_first { self.disk.sync_dir(&self.dir.join(PARTIAL)) } else { Ok(()) }
    }

    /// Finds by hashing which pieces are here. If all are, the parcel becomes whole and durable.
    pub(super) fn settle(&self, parcel: Parcel) -> io::Result<Holding> {
        let mut held = RoaringBitmap::new();
        if !self.has(parcel)
            && let Some(file) = if_found(self.open_partial(parcel, Access::Write))?
        {
            file.scan(0, &mut held)?;
            if held.contains_range(file.layout.pieces()) {
                self.sync_or_discard(&*file.file, &self.partial_path(parcel))?;
                // Another process may have finished it first.
                if_found(self.disk.put_in_place(&self.partial_path(parcel), &self.whole_path(parcel.id)))?;
                held.clear();
            }
        }
        if !self.has(parcel) {
            let is_seeded =
                held.is_empty() && self.disk.file_len(&self.partial_path(parcel)).is_ok_and(|len| len > 0);
            return Ok(Holding::Partial { held, begun: self.begun(parcel), is_seeded });
        }
        self.finish(parcel).map(|()| Holding::Whole)
    }

    fn write_draft(&self, draft: &Path, write: impl FnOnce(&mut Writer) -> Result<()>) -> Result<Parcel> {
        let file = self.disk.open(draft, Access::CreateNew).map_err(Error::Shelf)?;
        let mut writer = Writer::new(&*file);
        write(&mut writer)?;
        let parcel = writer.finish()?;
        let renamed = file.sync().and_then(|()| self.disk.put_in_place(draft, &self.whole_path(parcel.id)));
        renamed.and_then(|()| self.finish(parcel)).map_err(Error::Shelf)?;
        Ok(parcel)
    }

    fn finish(&self, parcel: Parcel) -> io::Result<()> {
        self.disk.sync_dir(&self.dir.join(WHOLE))?;
        self.discard(&self.begun_path(parcel))?;
        self.discard(&self.partial_path(parcel))
    }

    /// After a failed sync, pieces may read back as sound and yet never reach the disk.
    fn sync_or_discard(&self, file: &dyn DiskFile, path: &Path) -> io::Result<()> {
        file.sync().inspect_err(|_| _ = self.disk.remove(path))
    }

    fn prepare(&self) -> io::Result<()> {
        [WHOLE, PARTIAL, DRAFTS]
            .iter()
            .try_for_each(|folder| self.disk.create_dir_all(&self.dir.join(folder)))?;
        let drafts = self.disk.list(&self.dir.join(DRAFTS))?;
        drafts
            .iter()
            .filter_map(|name| name.parse().ok())
            .try_for_each(|slot| self.claim_draft(slot).map(drop))
    }

    fn claim_any_draft(&self) -> io::Result<(PathBuf, Box<dyn DiskFile>)> {
        let claimed = (0..u32::MAX).find_map(|slot| self.claim_draft(slot).transpose());
        claimed.unwrap_or_else(|| Err(io::ErrorKind::ResourceBusy.into()))
    }

    /// An unused path for a draft, and the lock that reserves it. The lock is a file that is never renamed.
    fn claim_draft(&self, slot: u32) -> io::Result<Option<(PathBuf, Box<dyn DiskFile>)>> {
        let draft = self.dir.join(DRAFTS).join(slot.to_string());
        let claim = self.disk.open(&draft.with_extension("lock"), Access::Create)?;
        if !claim.try_lock(Lock::Exclusive)? {
            return Ok(None);
        }
        self.discard(&draft)?;
        Ok(Some((draft, claim)))
    }

    fn files(&self, folder: &str) -> Result<Vec<(Hash, PathBuf)>> {
        let folder = self.dir.join(folder);
        let names = self.disk.list(&folder).map_err(Error::Shelf)?;
        Ok(names
            .iter()
            .filter_map(|name| Some((name.split('-').next()?.parse().ok()?, folder.join(name))))
            .collect())
    }

    fn discard(&self, path: &Path) -> io::Result<()> {
        if_found(self.disk.remove(path)).map(drop)
    }

    fn open_whole(&self, parcel: Parcel) -> io::Result<Option<ParcelFile>> {
        if !self.has(parcel) {
            return Ok(None);
        }
        if_found(self.open_file(&self.whole_path(parcel.id), parcel, Access::Read))
    }

    pub(super) fn open_partial(&self, parcel: Parcel, access: Access) -> io::Result<ParcelFile> {
        self.open_file(&self.partial_path(parcel), parcel, access)
    }

    fn open_file(&self, path: &Path, parcel: Parcel, access: Access) -> io::Result<ParcelFile> {
        let layout = Layout::of(parcel.bytes).map_err(io::Error::other)?;
        Ok(ParcelFile {
            file: self.disk.open(path, access)?,
            parcel,
            layout,
            disk: self.disk.clone(),
            path: path.into(),
            has_failed: false.into(),
        })
    }

    fn whole_path(&self, id: Hash) -> PathBuf {
        self.dir.join(WHOLE).join(id.to_string())
    }

    fn begun_path(&self, parcel: Parcel) -> PathBuf {
        self.dir.join(PARTIAL).join(format!("{}-begun", parcel.id))
    }

    /// The size is in the name, so that a false size for a true id cannot spoil an honest fetch.
    fn partial_path(&self, parcel: Parcel) -> PathBuf {
        self.dir.join(PARTIAL).join(format!("{}-{}", parcel.id, parcel.bytes))
    }
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
