//! The names of a store's files, and small files that hold one value.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::unless_unreadable;
use crate::log::HEAD;
use crate::segment::{Group, GroupId, SegmentId};
use crate::{Access, Disk, DiskFile, Error, FileId, HeldDirectory, Result};

const MAGIC: [u8; 8] = *b"larchdb\n";
/// That of a new store. An older one gets it from [`Store::raise_format`](crate::Store::raise_format), and has no groups until then.
pub const FORMAT: u32 = 3;
/// Opening a store to write gives it at least this format. The small files other than `head` have not changed since.
pub(crate) const FORMAT_2: u32 = 2;
/// Each copy of a small file's contents has a sector to itself.
const COPY_BYTES: usize = 4096;

/// The folder of files that the store's owner keeps beside it, and that must last as long as the store does.
pub const ATTACHMENTS: &str = "attachments";
pub(crate) const SEGMENTS: &str = "segments";
/// Holds what running processes tell each other. A sound store needs nothing in it.
pub(crate) const RUN: &str = "run";

#[derive(Clone)]
pub(crate) struct Directory {
    pub disk: Arc<dyn Disk>,
    pub root: PathBuf,
    pub is_read_only: bool,
    anchor: Option<Arc<Anchor>>,
}

/// What ties an open store to its directory. The path alone may come to name another.
struct Anchor {
    name: &'static str,
    id: FileId,
    /// The first file that was found out of place.
    displaced: OnceLock<PathBuf>,
}

/// The files that hold segments, in ascending order.
#[derive(Default)]
pub(crate) struct Listing {
    /// The segments that have files of their own, as the log and every unsealed one do.
    pub ungrouped: Vec<SegmentId>,
    pub groups: Vec<GroupId>,
}

impl Listing {
    pub fn names(&self) -> impl Iterator<Item = String> {
        self.ungrouped.iter().map(|id| id.name()).chain(self.groups.iter().map(|id| id.name()))
    }
}

impl Directory {
    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    /// From now on, no file is opened or changed unless the directory still has this one under that name.
    pub fn anchor_at(&mut self, name: &'static str, id: FileId) {
        self.anchor = Some(Arc::new(Anchor { name, id, displaced: OnceLock::new() }));
    }

    /// Whether `name` is still that of the open file `id`.
    pub fn holds(&self, name: &str, id: FileId) -> Result<bool> {
        let found = unless_missing(self.disk.identity(&self.path(name)))?;
        Ok(found.is_some_and(|found| (found.device, found.inode) == (id.device, id.inode)))
    }

    /// Remembers that `name` is out of place.
    pub fn displaced(&self, name: &str) -> Error {
        let first = self.anchor.as_ref().map(|anchor| anchor.displaced.get_or_init(|| self.path(name)));
        Error::Displaced(first.cloned().unwrap_or_else(|| self.path(name)))
    }

    /// Fails if any check has. It makes no system call.
    pub fn require_not_displaced(&self) -> Result<()> {
        let displaced = self.anchor.as_ref().and_then(|anchor| anchor.displaced.get());
        displaced.map_or(Ok(()), |path| Err(Error::Displaced(path.clone())))
    }

    pub fn check_in_place(&self) -> Result<()> {
        match &self.anchor {
            Some(anchor) if !self.holds(anchor.name, anchor.id)? => Err(self.displaced(anchor.name)),
            _ => self.require_not_displaced(),
        }
    }

    pub fn require_writable(&self) -> Result<()> {
        if self.is_read_only { Err(Error::ReadOnly(self.root.clone())) } else { Ok(()) }
    }

    fn check_changeable(&self) -> Result<()> {
        self.require_writable().and_then(|()| self.check_in_place())
    }

    /// It is taken before the check, so nothing that is done through it can reach a directory that comes after that.
    fn hold_to_change(&self) -> Result<io::Result<Box<dyn HeldDirectory + '_>>> {
        let held = self.disk.hold(&self.root);
        self.check_changeable().map(|()| held)
    }

    pub fn open(&self, name: &str, access: Access) -> Result<Arc<dyn DiskFile>> {
        if access != Access::Read {
            self.check_changeable()?;
        }
        let path = self.path(name);
        let named = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
        let opened = self.disk.open(&path, access).map_err(named);
        self.check_in_place()?;
        Ok(opened?.into())
    }

    /// Creates an empty file. An old one is unlinked, not truncated, since it may have other names.
    pub fn create_afresh(&self, name: &str) -> Result<Arc<dyn DiskFile>> {
        self.remove(name)?;
        self.open(name, Access::CreateNew)
    }

    /// The size of a file, if it is there.
    pub fn size(&self, name: &str) -> Result<Option<u64>> {
        unless_missing(self.disk.file_len(&self.path(name)))
    }

    /// Removes a file, if it is there.
    pub fn remove(&self, name: &str) -> Result<()> {
        unless_missing(self.hold_to_change()?.and_then(|it| it.remove(name))).map(drop)
    }

    pub fn rename(&self, from: &str, to: &str) -> Result<()> {
        Ok(self.hold_to_change()??.put_in_place(from, to)?)
    }

    /// Gives a file a second name in the root, so that replacing it destroys nothing.
    pub fn keep_as(&self, name: &str, second: &str) -> Result<()> {
        self.check_changeable()?;
        self.disk.hard_link(&self.path(name), &self.path(second))?;
        self.sync_root()
    }

    /// Makes the head, every segment and attachment, and all names durable. Another program may have copied them here a moment ago.
    pub fn sync_everything(&self) -> Result<()> {
        for name in self.files_of_segments()?.names().chain([HEAD.into()]) {
            self.open(&name, Access::Read)?.sync()?;
        }
        if self.disk.list(&self.root)?.iter().any(|name| name == ATTACHMENTS) {
            self.disk.sync_tree(&self.path(ATTACHMENTS))?;
        }
        self.sync_segments()?;
        self.sync_root()
    }

    pub fn sync_root(&self) -> Result<()> {
        Ok(self.disk.sync_dir(&self.root)?)
    }

    pub fn sync_segments(&self) -> Result<()> {
        Ok(self.disk.sync_dir(&self.path(SEGMENTS))?)
    }

    pub fn files_of_segments(&self) -> Result<Listing> {
        let names = self.disk.list(&self.path(SEGMENTS))?;
        Ok(Listing {
            ungrouped: names.iter().filter_map(|name| SegmentId::parse(name)).collect(),
            groups: names.iter().filter_map(|name| GroupId::parse(name)).collect(),
        })
    }

    /// Every segment that can be found, sealed or not, in ascending order.
    pub fn segments(&self) -> Result<Vec<SegmentId>> {
        let Listing { ungrouped: mut all, groups } = self.files_of_segments()?;
        for id in groups {
            all.extend(unless_unreadable(Group::open(self, id))?.flatten().iter().flat_map(Group::segments));
        }
        all.sort();
        all.dedup();
        Ok(all)
    }

    /// Opens a segment to read. Its own file is removed only once its group has it, so one of the two is found.
    pub fn open_segment(&self, id: SegmentId) -> Result<Arc<dyn DiskFile>> {
        match self.open(&id.name(), Access::Read) {
            Err(Error::Io(error)) if error.kind() == ErrorKind::NotFound => {
                Group::open(self, GroupId::of(id))?.and_then(|group| group.member(id)).ok_or(Error::Io(error))
            }
            opened => opened,
        }
    }

    /// The name of the file that has a segment. A group whose table cannot be read may have any.
    pub fn file_of(&self, id: SegmentId) -> Result<Option<String>> {
        if self.size(&id.name())?.is_some() {
            return Ok(Some(id.name()));
        }
        let group = unless_unreadable(Group::open(self, GroupId::of(id)))?;
        let may_have = group.is_none_or(|group| group.is_some_and(|it| it.member(id).is_some()));
        Ok(may_have.then(|| GroupId::of(id).name()))
    }

    pub fn corrupt(&self, name: &str, reason: &'static str) -> Error {
        Error::Corrupt { path: self.path(name), reason }
    }

    /// Durably writes two copies of `value` over those in a small file. A crash may leave one of each.
    pub fn overwrite(&self, name: &str, access: Access, format: u32, value: &impl Serialize) -> Result<()> {
        let (file, bytes) = (self.open(name, access)?, encode(format, value)?);
        file.write_at(&bytes, 0)?;
        file.write_at(&bytes, COPY_BYTES as u64)?;
        Ok(file.sync()?)
    }

    /// Reads a small file, if it is there. Of its sound copies, the greatest counts.
    pub fn load<T: DeserializeOwned + Ord>(&self, name: &str) -> Result<Option<T>> {
        Ok(self.load_with_format(name)?.map(|(value, _)| value))
    }

    /// As [`Directory::load`], with the oldest format that a copy has.
    pub fn load_with_format<T: DeserializeOwned + Ord>(&self, name: &str) -> Result<Option<(T, u32)>> {
        let corrupt = || self.corrupt(name, "bad checksum");
        let bytes = match self.disk.read(&self.path(name), 2 * COPY_BYTES as u64) {
            Err(error) if error.kind() == ErrorKind::FileTooLarge => return Err(corrupt()),
            outcome => unless_missing(outcome)?,
        };
        let Some(bytes) = bytes else { return Ok(None) };
        let (mut greatest, mut oldest) = (None, FORMAT);
        for (format, payload) in bytes.chunks(COPY_BYTES).filter_map(decode) {
            if format > FORMAT {
                return Err(Error::NewerFormat(format));
            }
            oldest = oldest.min(format);
            greatest = greatest.max(postcard::from_bytes(payload).ok());
        }
        greatest.map(|value| Some((value, oldest))).ok_or_else(corrupt)
    }

    pub fn new(disk: Arc<dyn Disk>, root: &Path) -> Directory {
        Directory { disk, root: root.into(), is_read_only: false, anchor: None }
    }
}

/// One copy of a small file's contents.
pub(crate) fn encode(format: u32, value: &impl Serialize) -> Result<Vec<u8>> {
    let mut bytes = postcard::to_extend(value, [&MAGIC[..], &format.to_le_bytes()].concat())?;
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    // The file's length then stays the same, which spares a sync a write.
    bytes.resize(bytes.len().next_multiple_of(64), 0);
    Ok(bytes)
}

/// The format and the payload. Only the checksum tells where the payload of an unknown format ends.
fn decode(copy: &[u8]) -> Option<(u32, &[u8])> {
    let mut splits = (0..copy.len()).map(|len| copy.split_at(len));
    let (body, _) = splits.find(|(body, rest)| rest.starts_with(&xxh3_64(body).to_le_bytes()))?;
    let (format, payload) = body.strip_prefix(&MAGIC)?.split_first_chunk()?;
    Some((u32::from_le_bytes(*format), payload))
}

fn unless_missing<T>(outcome: io::Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}

/// Reads `len` bytes, which the caller has bounded.
pub(crate) fn read_range(file: &dyn DiskFile, offset: u32, len: u32) -> Result<Vec<u8>> {
    let mut bytes = vec![0; len as usize];
    file.read_exact_at(&mut bytes, offset.into())?;
    Ok(bytes)
}

/// As [`read_range`], with zeros for each sector that cannot be read. Also says whether there was any.
pub(crate) fn read_around_damage(file: &dyn DiskFile, offset: u32, len: u32) -> Result<(Vec<u8>, bool)> {
    let (mut bytes, mut has_gaps) = (vec![0; len as usize], false);
    for (sector, at) in bytes.chunks_mut(COPY_BYTES).zip((u64::from(offset)..).step_by(COPY_BYTES)) {
        has_gaps |= unless_unreadable(file.read_exact_at(sector, at).map_err(Error::from))?.is_none();
    }
    Ok((bytes, has_gaps))
}
