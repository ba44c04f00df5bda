//! An operator's way back into a store that has lost its head, or a part of its log.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::frame::Survey;
use super::head::{
    ACKNOWLEDGED, Acknowledged, HEAD, find_current, logs_newest_first, read_head, start_of, was_current,
};
use super::upgrade::without_old_processes;
use super::{Position, Tail};
use crate::directory::{Directory, read_around_damage};
use crate::error::unless_damaged;
use crate::processes::{DOOR, LockFile, Pins, PlainLock};
use crate::segment::REWRITE;
use crate::{Access, Disk, Error, Result, Store};

/// What [`Store::salvage`] had to do.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Salvaged {
    /// Whether the file `head` was missing, unreadable or old, and was made again. That alone loses nothing.
    pub rebuilt_head: bool,
    /// Whether the latest commits were lost. The store then holds an earlier state.
    pub lost_commits: bool,
    /// A copy of the damaged log as it was found, if its end was cut off.
    pub damaged_log: Option<PathBuf>,
}

impl Store {
    /// Makes a store open again after [`Error::NeedsSalvage`], with every commit up to the first that is unreadable.
    ///
    /// No process may have the store open. It changes no data in a sound store, and can be cut short and run again.
    pub fn salvage(disk: Arc<dyn Disk>, dir: &Path) -> Result<Salvaged> {
        let directory = &Directory::new(disk, dir);
        let read_named = || Ok::<_, Error>(unless_damaged(read_head(directory))?.map(|(start, _)| start));
        // Nothing is created in a directory that is not a store.
        read_named()?;
        let file = LockFile::open(directory)?;
        let _door = PlainLock::new(&file, DOOR).lock()?;
        if Pins::are_others_present(&file)? {
            return Err(Error::InUse(dir.into()));
        }
        let mut salvaged = Salvaged::default();
        without_old_processes(directory, || {
            let (named, acknowledged) = (read_named()?, Acknowledged::read(directory)?);
            let start = match named {
                Some(named) if directory.size(&named.log.name())?.is_some() => {
                    find_current(directory, named, acknowledged)?
                }
                _ => newest_log(directory, acknowledged)?,
            };
            let (end, damaged_log) = cut_at_damage(directory, start, acknowledged)?;
            let lost_commits = damaged_log.is_some() || acknowledged.max(named) > Some(end);
            salvaged = Salvaged { rebuilt_head: named != Some(start), lost_commits, damaged_log };
            // Until `acknowledged` goes, the store still reports the loss.
            replace(directory, HEAD, |draft| directory.overwrite(draft, Access::CreateNew, &start))?;
            if lost_commits {
                directory.remove(ACKNOWLEDGED)?;
            }
            directory.sync_root()
        })?;
        Ok(salvaged)
    }
}

/// The last log that was ever current. Only a new store's has no sign of that.
fn newest_log(directory: &Directory, acknowledged: Option<Position>) -> Result<Position> {
    for log in logs_newest_first(directory)? {
        if was_current(directory, log, acknowledged)? {
            return start_of(directory, log);
        }
    }
    let unused = logs_newest_first(directory)?.find_map(|log| start_of(directory, log).ok());
    unused.ok_or_else(|| directory.corrupt(HEAD, "no log is left to make it from"))
}

/// Returns where the sound frames end, and where the log was copied to if it once went further.
fn cut_at_damage(
    directory: &Directory,
    start: Position,
    acknowledged: Option<Position>,
) -> Result<(Position, Option<PathBuf>)> {
    let mut tail = Tail::open(directory, start.log)?;
    let size = tail.size_from(directory, start.offset)?;
    let surveyed = unless_damaged(Survey::of(&*tail.file, size, start).map_err(Error::from))?;
    let durable = start.at(surveyed.map_or(size, |survey| survey.durable));
    let durable =
        acknowledged.filter(|other| other.log == start.log).map_or(durable, |other| other.max(durable));
    let bytes = read_around_damage(&*tail.file, 0, size)?;
    tail.accept(&bytes, durable);
    if tail.checkpoint_end != start.offset {
        return Err(directory.corrupt(&start.log.name(), "its first frame is unreadable"));
    }
    let end = tail.end();
    if end >= durable {
        return Ok((end, None));
    }
    let write = |draft: &str, bytes: &[u8]| {
        let file = directory.open(draft, Access::CreateNew)?;
        Ok(file.write_at(bytes, 0).and_then(|()| file.sync())?)
    };
    let copy = format!("damaged-log-{}-{}", end.log.0, end.offset);
    if directory.size(&copy)?.is_none() {
        replace(directory, &copy, |draft| write(draft, &bytes))?;
    }
    replace(directory, &start.log.name(), |draft| write(draft, &bytes[..end.offset as usize]))?;
    Ok((end, Some(directory.path(&copy))))
}

/// Puts a new file in place durably, which also leaves any bad sector of the old one behind.
fn replace(directory: &Directory, name: &str, write: impl FnOnce(&str) -> Result<()>) -> Result<()> {
    directory.remove(REWRITE)?;
    write(REWRITE)?;
    directory.rename(REWRITE, name)?;
    directory.sync_segments()?;
    directory.sync_root()
}
