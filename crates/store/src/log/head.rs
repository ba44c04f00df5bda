//! Which log is current, and how far it is known to go.
//!
//! `head` decides the first. But it can be lost or put back, and a log that has lost its end looks like one that
//! was never longer. So each sync also notes its position in `acknowledged`. Whatever that says was once durable,
//! and it is itself synced before any commit is confirmed, unless the log has that commit [twice](super::mirror).

use std::sync::{Arc, OnceLock};

use xxhash_rust::xxh3::xxh3_64;

use super::Position;
use super::append::Appender;
use super::frame::{Survey, first_frame_end};
use crate::directory::{Directory, FORMAT, FORMAT_2, encode};
use crate::error::{unless_damaged, unless_unreadable};
use crate::processes::{Shared, Word};
use crate::segment::{MAX_FILE, Segment, SegmentId};
use crate::{Access, DiskFile, Error, FileId, Result};

/// Holds the position after the current log's first frame.
pub(crate) const HEAD: &str = "head";
/// Becomes the head. While it is there, the directory holds an unfinished store and nothing of value.
pub(crate) const DRAFT_HEAD: &str = "head.new";
pub(crate) const ACKNOWLEDGED: &str = "acknowledged";

/// The head's position and format.
pub(crate) fn read_head(directory: &Directory) -> Result<(Position, u32)> {
    let load = || directory.load_with_format(HEAD);
    let needs_salvage = |reason| Error::NeedsSalvage { path: directory.path(HEAD), reason };
    match load() {
        Ok(Some(head)) => Ok(head),
        Err(Error::Corrupt { reason, .. }) => Err(needs_salvage(reason)),
        Err(error) => Err(error),
        Ok(None) => {
            let has_data = unless_damaged(directory.segments())?.is_some_and(|all| !all.is_empty());
            if !has_data || directory.size(DRAFT_HEAD)?.is_some() {
                return Err(Error::NotAStore(directory.root.clone()));
            }
            // Another process may have finished the store just now.
            load()?.ok_or_else(|| needs_salvage("it is missing"))
        }
    }
}

/// Keeps the format, so that an older program can still open a store that has only been read.
pub(super) fn write_head(directory: &Directory, start: Position) -> Result<()> {
    let format = read_head(directory).map_or(FORMAT, |(_, format)| format.max(FORMAT_2));
    directory.overwrite(HEAD, Access::Write, format, &start)
}

impl Appender<'_> {
    /// Writes the head of a store whose files are known to be durable.
    pub(super) fn write_head(&self, start: Position) -> Result<()> {
        write_head(&self.log.directory, start)?;
        self.claim_head()
    }

    pub fn raise_format(&self) -> Result<()> {
        self.catch_up()?;
        let (start, _) = read_head(&self.log.directory)?;
        self.log.directory.overwrite(HEAD, Access::Write, FORMAT, &start)?;
        self.claim_head()
    }

    fn claim_head(&self) -> Result<()> {
        Ok(self.log.shared.set(Word::OwnHead, head_stamp(&self.log.directory)?)?)
    }
}

/// A commit syncs only the log. So files that another program has copied here, or moved, are all synced first.
pub(super) fn sync_if_foreign(directory: &Directory, shared: &Shared) -> Result<()> {
    let (head, path) = (head_stamp(directory)?, xxh3_64(directory.root.as_os_str().as_encoded_bytes()));
    let is_foreign = shared.get(Word::OwnHead) != head;
    if is_foreign {
        directory.sync_everything()?;
    }
    if is_foreign || shared.get(Word::OwnPath) != path {
        directory.disk.sync_path_to(&directory.root)?;
    }
    shared.set(Word::OwnHead, head)?;
    shared.set(Word::OwnPath, path)?;
    Ok(())
}

fn head_stamp(directory: &Directory) -> Result<u64> {
    let (disk, head) = (&directory.disk, directory.path(HEAD));
    let FileId { inode, born, .. } = disk.identity(&head)?;
    Ok(xxh3_64(&postcard::to_stdvec(&(inode, born, disk.last_change(&head)?))?))
}

/// The file `acknowledged`. A store opens without it.
pub(super) struct Acknowledged {
    directory: Directory,
    file: OnceLock<Arc<dyn DiskFile>>,
}

impl Acknowledged {
    pub fn open(directory: &Directory) -> Acknowledged {
        let acknowledged = Acknowledged { directory: directory.clone(), file: OnceLock::new() };
        // The first commit that needs it tries again, and reports why it cannot.
        _ = acknowledged.file();
        acknowledged
    }

    fn file(&self) -> Result<&dyn DiskFile> {
        if let Some(file) = self.file.get() {
            return Ok(&**file);
        }
        let directory = &self.directory;
        let create =
            || directory.open(ACKNOWLEDGED, Access::Create).and_then(|it| directory.sync_root().map(|()| it));
        let file = directory.open(ACKNOWLEDGED, Access::Write).or_else(|_| create())?;
        Ok(&**self.file.get_or_init(|| file))
    }

    /// A commit that has rotted looks just like one that a power cut tore. Only a later write can tell them apart, so no
    /// commit is confirmed without one. The exception is a disk with no room for the file, which could not be freed otherwise.
    pub fn note_durably(&self, durable: Position) -> Result<()> {
        let write = || {
            let file = self.file()?;
            file.write_at(&encode(FORMAT_2, &durable)?, 0)?;
            Ok::<_, Error>(file.sync()?)
        };
        match write() {
            Err(Error::Full) => Ok(()),
            written => written,
        }
    }

    /// For commits that the log has twice, and so need no such witness.
    pub fn note(&self, durable: Position) {
        if let (Some(file), Ok(bytes)) = (self.file.get(), encode(FORMAT_2, &durable)) {
            let _ = file.write_at(&bytes, 0);
        }
    }

    pub fn read(directory: &Directory) -> Result<Option<Position>> {
        Ok(unless_unreadable(directory.load(ACKNOWLEDGED))?.flatten())
    }
}

/// Where the first frame of the current log ends, though the head that names `named` may be an old one.
pub(super) fn find_current(
    directory: &Directory,
    named: Position,
    acknowledged: Option<Position>,
) -> Result<Position> {
    let is_unsealed = matches!(Segment::open(directory, named.log), Err(Error::Corrupt { .. }));
    if is_unsealed && acknowledged.is_none_or(|acknowledged| acknowledged.log <= named.log) {
        return Ok(named);
    }
    for log in logs_newest_first(directory)?.take_while(|log| *log > named.log) {
        if was_current(directory, log, acknowledged)? {
            return start_of(directory, log);
        }
    }
    Ok(named)
}

pub(super) fn logs_newest_first(directory: &Directory) -> Result<impl Iterator<Item = SegmentId> + use<>> {
    Ok(directory.files_of_segments()?.ungrouped.into_iter().rev().filter(|id| id.is_log()))
}

/// A rotation that was cut short leaves a log too, but nothing follows a first frame until the head names it.
pub(super) fn was_current(
    directory: &Directory,
    log: SegmentId,
    acknowledged: Option<Position>,
) -> Result<bool> {
    let file = directory.open(&log.name(), Access::Read)?;
    let size = file.size()?.min(MAX_FILE.into()) as u32;
    Ok(acknowledged.is_some_and(|acknowledged| acknowledged.log == log)
        || Survey::of(&*file, size, Position { log, offset: 0 })?.durable > 0)
}

pub(super) fn start_of(directory: &Directory, log: SegmentId) -> Result<Position> {
    let end = first_frame_end(&*directory.open(&log.name(), Access::Read)?, log)?;
    end.ok_or_else(|| directory.corrupt(&log.name(), "its first frame is unreadable"))
}
