//! The folder of attachments, which may be a volume of its own.
//!
//! A whole file is `XX/ID`, where `XX` begins the id. Any other is in `partial`, and is locked while it is in use.

use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use larch_store::{Access, Disk, DiskFile, Lock, is_bad_sector};
use larch_transfer::parcels::Writer;
use larch_trust::Identity;

use crate::error::unless_missing;
use crate::{Error, Id, Incoming, Label, MAX_ATTACHMENT, Pieces, Reference, Result};

const PARTIAL: &str = "partial";
/// An empty folder, by which the volume is told from its bare mount point.
const MARKER: &str = "larch-volume";
/// What begins the name of a file there that has no id yet.
const NEW: &str = "new-";
const LONGEST_LABEL: u64 = 1 << 20;
/// What is read from a source at once.
const GULP: usize = 1 << 20;

/// The attachments in one directory, which is made when it is first needed.
#[derive(Clone)]
pub struct Folder {
    disk: Arc<dyn Disk>,
    root: PathBuf,
}

/// A whole and durable file that is not in its place yet. It is removed if it is dropped.
pub struct Staged {
    file: Claimed,
    label: Label,
}

/// An open file in `partial`, which goes with this unless it has been moved, or `stays`.
struct Claimed {
    folder: Folder,
    path: PathBuf,
    file: Box<dyn DiskFile>,
    stays: bool,
}

/// A file in `partial` that nothing is using.
pub struct Unfinished {
    /// `None` if an `attach` was killed while it wrote this.
    pub id: Option<Id>,
    /// When it was last written, in Unix seconds, if the disk says.
    pub written: Option<u64>,
    /// Such a file may have just been made, and be about to be locked.
    pub is_empty: bool,
    path: PathBuf,
}

impl Folder {
    /// The folder at `root`.
    pub fn new(disk: Arc<dyn Disk>, root: PathBuf) -> Folder {
        Folder { disk, root }
    }

    /// Its path.
    pub fn root(&self) -> &Path {
        &self.root
    }

    fn dir_of(&self, id: Id) -> PathBuf {
        self.root.join(hex::encode(&id.0[..1]))
    }

    fn path(&self, id: Id) -> PathBuf {
        self.dir_of(id).join(id.to_string())
    }

    pub(crate) fn partial_path(&self, id: Id) -> PathBuf {
        self.root.join(PARTIAL).join(id.to_string())
    }

    /// Makes the folder, if it is not there.
    pub fn create(&self) -> Result<()> {
        Ok(self.disk.create_dir_all(&self.root.join(PARTIAL))?)
    }

    /// The path of the marker that shows that the volume is mounted.
    pub fn marker(&self) -> PathBuf {
        self.root.join(MARKER)
    }

    /// Whether that is there.
    pub fn is_marked(&self) -> Result<bool> {
        Ok(unless_missing(self.disk.identity(&self.marker()))?.is_some())
    }

    /// Durably makes it, if it is not.
    pub fn mark(&self) -> Result<()> {
        if !self.is_marked()? {
            self.disk.create_dir_all(&self.marker())?;
        }
        Ok(())
    }

    /// Whether nothing has the folder's name, not even a mount point or a link that leads nowhere.
    pub fn is_deleted(&self) -> Result<bool> {
        let (Some(parent), Some(name)) = (self.root.parent(), self.root.file_name()) else {
            return Ok(false);
        };
        Ok(!self.disk.list(parent)?.iter().any(|it| name == it.as_str()))
    }

    /// Whether nothing was ever stored here, as in the mount point of a volume that is away. Removing files leaves their folders.
    pub fn is_blank(&self) -> Result<bool> {
        let names = unless_missing(self.disk.list(&self.root))?.unwrap_or_default();
        Ok(!names.iter().any(|name| name == PARTIAL || name.len() == 2 && hex::decode(name).is_ok()))
    }

    fn open_partial(&self, path: &Path) -> Result<Box<dyn DiskFile>> {
        self.create()?;
        let file = self.disk.open(path, Access::Create)?;
        file.lock(Lock::Shared)?;
        Ok(file)
    }

    /// Copies all of `source` into a new attachment to `key`. `nonce` must be random. `before_writing` is given the
    /// size of each part, and may refuse it.
    pub fn stage<E: From<Error>>(
        &self,
        (author, key, nonce): (&Identity, Bytes, [u8; 16]),
        mut source: impl Read,
        mut before_writing: impl FnMut(u64) -> std::result::Result<(), E>,
    ) -> std::result::Result<Staged, E> {
        let path = self.root.join(PARTIAL).join(format!("{NEW}{}", hex::encode(nonce)));
        let claimed = Claimed { folder: self.clone(), file: self.open_partial(&path)?, path, stays: false };
        let (mut writer, mut part, mut total) = (Writer::new(&*claimed.file), Vec::with_capacity(GULP), 0);
        loop {
            part.clear();
            let count = source.by_ref().take(GULP as u64).read_to_end(&mut part).map_err(Error::Io)? as u64;
            if total + count > MAX_ATTACHMENT {
                return Err(Error::TooLarge.into());
            }
            before_writing(count)?;
            writer.append(&part).map_err(Error::from)?;
            if count < GULP as u64 {
                break;
            }
            claimed.file.start_sync(total, count);
            total += count;
        }
        let label = Label::sign(author, key, writer.finish().map_err(Error::from)?, nonce);
        write_label(&*claimed.file, &label)?;
        claimed.file.sync().map_err(Error::Io)?;
        Ok(Staged { file: claimed, label })
    }

    /// Opens the file in which an attachment arrives, with whatever has come before.
    pub fn receive(&self, label: Label) -> Result<Incoming> {
        let mut found = self.reopen(label.clone())?;
        if !found.has_bad_sector() {
            return Ok(found);
        }
        // To write part of a block, a file system reads it first. So a bad sector cannot be mended in place.
        let path = self.root.join(PARTIAL).join(format!("new-{}", label.id()));
        let new = Claimed { folder: self.clone(), file: self.open_partial(&path)?, path, stays: false };
        found.copy_pieces_to(&*new.file)?;
        new.file.sync()?;
        self.disk.put_in_place(&new.path, &self.partial_path(label.id()))?;
        self.reopen(label)
    }

    /// The same, but leaves a file that cannot be read as it is, since the fault may pass.
    pub fn reopen(&self, label: Label) -> Result<Incoming> {
        label.reference().layout()?;
        let pieces = Pieces::new(self.open_partial(&self.partial_path(label.id()))?, label.reference())?;
        Incoming::resume(self.clone(), label, pieces)
    }

    /// Whether its file is in place.
    pub fn has(&self, id: Id) -> Result<bool> {
        Ok(unless_missing(self.disk.file_len(&self.path(id)))?.is_some())
    }

    /// Whether it has a file that is not in place.
    pub fn has_part_of(&self, id: Id) -> Result<bool> {
        Ok(unless_missing(self.disk.file_len(&self.partial_path(id)))?.is_some())
    }

    /// Its pieces, if its file is in place.
    pub fn open(&self, reference: Reference) -> Result<Option<Pieces>> {
        let file = unless_missing(self.disk.open(&self.path(reference.id), Access::Read))?;
        file.map(|file| Pieces::new(file, reference)).transpose()
    }

    /// The same, with its label. That matches `id`, but its signature is not checked.
    pub fn open_labelled(&self, id: Id) -> Result<Option<(Label, Pieces)>> {
        let Some(file) = unless_missing(self.disk.open(&self.path(id), Access::Read))? else {
            return Ok(None);
        };
        let label = read_label(&*file)?.filter(|label| label.id() == id).ok_or(Error::Damaged(id))?;
        Pieces::new(file, label.reference()).map(|pieces| Some((label, pieces)))
    }

    /// Makes a damaged file one that is arriving, so that only its bad pieces need come again.
    pub fn set_aside(&self, id: Id) -> Result<()> {
        self.create()?;
        if unless_missing(self.disk.rename(&self.path(id), &self.partial_path(id)))?.is_some() {
            self.disk.sync_dir(&self.root.join(PARTIAL))?;
            self.disk.sync_dir(&self.dir_of(id))?;
        }
        Ok(())
    }

    /// The label of a file that was set aside, if that can be read.
    pub fn label_set_aside(&self, id: Id) -> Result<Option<Label>> {
        let Some(file) = unless_missing(self.disk.open(&self.partial_path(id), Access::Read))? else {
            return Ok(None);
        };
        Ok(read_label(&*file)?.filter(|label| label.id() == id))
    }

    /// Durably removes all that is here of an attachment.
    pub fn remove(&self, id: Id) -> Result<()> {
        self.remove_after(id, || Ok(()))
    }

    /// The same, from the very folder that was there when `check` passed.
    pub fn remove_after<E: From<Error>>(
        &self,
        id: Id,
        check: impl Fn() -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        for dir in [self.dir_of(id), self.root.join(PARTIAL)] {
            let Some(held) = unless_missing(self.disk.hold(&dir)).map_err(Error::Io)? else { continue };
            check()?;
            unless_missing(held.remove(&id.to_string())).map_err(Error::Io)?;
            // An earlier try may have been killed before this.
            unless_missing(self.disk.sync_dir(&dir)).map_err(Error::Io)?;
        }
        Ok(())
    }

    /// The files in place whose ids begin with that byte.
    pub fn list(&self, first: u8) -> Result<Vec<Id>> {
        let names = unless_missing(self.disk.list(&self.dir_of(Id([first; 16]))))?.unwrap_or_default();
        Ok(names.iter().filter_map(|name| Id::parse(name)).filter(|id| id.0[0] == first).collect())
    }

    /// Removes the unfinished files that nothing is using, and that `is_unwanted`.
    pub fn sweep<E: From<Error>>(
        &self,
        mut is_unwanted: impl FnMut(&Unfinished) -> std::result::Result<bool, E>,
    ) -> std::result::Result<(), E> {
        let dir = self.root.join(PARTIAL);
        for name in unless_missing(self.disk.list(&dir)).map_err(Error::Io)?.unwrap_or_default() {
            // A file server may keep folders of its own here.
            if Id::parse(&name).is_none() && !name.starts_with(NEW) {
                continue;
            }
            let Some((found, _locked)) = self.unused(dir.join(&name), &name).map_err(Error::Io)? else {
                continue;
            };
            if is_unwanted(&found)? {
                unless_missing(self.disk.remove(&found.path)).map_err(Error::Io)?;
            }
        }
        Ok(())
    }

    fn unused(&self, path: PathBuf, name: &str) -> io::Result<Option<(Unfinished, Box<dyn DiskFile>)>> {
        let Some(file) = unless_missing(self.disk.open(&path, Access::Write))? else { return Ok(None) };
        if !file.try_lock(Lock::Exclusive)? {
            return Ok(None);
        }
        let written = unless_missing(self.disk.last_change(&path))?.flatten().map(|it| it.0.unsigned_abs());
        Ok(Some((Unfinished { id: Id::parse(name), written, is_empty: file.size()? == 0, path }, file)))
    }

    /// Copies an attachment to `other`, checking each piece. False if its file is not in place here.
    pub fn copy_to(&self, id: Id, other: &Folder) -> Result<bool> {
        let Some((label, mut pieces)) = self.open_labelled(id)? else { return Ok(false) };
        let mut copy = other.receive(label)?;
        for piece in copy.missing().into_iter().flatten() {
            copy.put(piece, &pieces.read(piece)?)?;
        }
        copy.finish()?.put_in_place().map(|()| true)
    }
}

impl Staged {
    /// After a failed sync the pieces may read well and yet never reach the disk, so the file goes.
    pub(crate) fn synced(
        folder: Folder,
        path: PathBuf,
        file: Box<dyn DiskFile>,
        label: Label,
    ) -> Result<Staged> {
        let file = Claimed { folder, path, file, stays: false };
        file.file.sync()?;
        Ok(Staged { file, label })
    }

    pub(crate) fn kept(folder: Folder, path: PathBuf, file: Box<dyn DiskFile>, label: Label) -> Staged {
        Staged { file: Claimed { folder, path, file, stays: true }, label }
    }

    /// What it is.
    pub fn label(&self) -> &Label {
        &self.label
    }

    /// Durably gives it its name. The caller keeps others from moving or removing the attachment meanwhile.
    pub fn put_in_place(self) -> Result<()> {
        let (Claimed { folder, path, .. }, id) = (&self.file, self.label.id());
        if self.file.has_its_name()? {
            folder.disk.create_dir_all(&folder.dir_of(id))?;
            folder.disk.put_in_place(path, &folder.path(id))?;
        } else if !folder.has(id)? {
            return Err(
                io::Error::other(format!("{} was removed while it was written", path.display())).into()
            );
        }
        folder.disk.sync_dir(&folder.dir_of(id))?;
        Ok(folder.disk.sync_dir(&folder.root.join(PARTIAL))?)
    }
}

impl Claimed {
    fn has_its_name(&self) -> io::Result<bool> {
        Ok(unless_missing(self.folder.disk.identity(&self.path))? == Some(self.file.identity()?))
    }
}

impl Drop for Claimed {
    fn drop(&mut self) {
        if !self.stays && self.has_its_name().unwrap_or(false) {
            // The next sweep tries again.
            _ = self.folder.disk.remove(&self.path);
        }
    }
}

/// The label follows the pieces, and its length ends the file.
pub(crate) fn write_label(file: &dyn DiskFile, label: &Label) -> Result<()> {
    let mut bytes = postcard::to_stdvec(label).expect("a label is plain data");
    bytes.extend((bytes.len() as u32).to_le_bytes());
    let start = label.reference().layout()?.file_len();
    file.write_at(&bytes, start)?;
    Ok(file.set_len(start + bytes.len() as u64)?)
}

pub(crate) fn is_label_unreadable(file: &dyn DiskFile) -> bool {
    try_to_read_label(file).is_err_and(|error| is_bad_sector(&error))
}

/// `None` if it is damaged.
fn read_label(file: &dyn DiskFile) -> io::Result<Option<Label>> {
    try_to_read_label(file).or_else(|error| if is_bad_sector(&error) { Ok(None) } else { Err(error) })
}

fn try_to_read_label(file: &dyn DiskFile) -> io::Result<Option<Label>> {
    let (Some(end), mut length) = (file.size()?.checked_sub(4), [0; 4]) else { return Ok(None) };
    file.read_exact_at(&mut length, end)?;
    let length = u64::from(u32::from_le_bytes(length));
    if length > end.min(LONGEST_LABEL) {
        return Ok(None);
    }
    let mut bytes = vec![0; length as usize];
    file.read_exact_at(&mut bytes, end - length)?;
    Ok(postcard::from_bytes(&bytes).ok())
}
