//! Opening the log, and carrying on after a process or the machine died.

use std::io::ErrorKind;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

use super::append::{Appender, write_zeros};
use super::frame::Survey;
use super::head::{Acknowledged, HEAD, find_current, read_head, sync_if_foreign, write_head};
use super::in_place::Lookout;
use super::upgrade::upgrade;
use super::{Log, Position, Tail};
use crate::directory::{Directory, FORMAT_2, read_range};
use crate::processes::{DOOR, FairLock, LOCK_FILE, LockFile, Pins, PlainLock, Shared, Word};
use crate::reserve::Reserve;
use crate::segment::SegmentId;
use crate::{Error, Options, Result};

impl Log {
    pub fn open(mut directory: Directory, options: Options) -> Result<Log> {
        // Nothing is created in a directory that is not a store.
        read_head(&directory)?;
        let file = match Reserve::new(&directory, options).for_opening(|| LockFile::open(&directory)) {
            Err(Error::Io(error))
                if matches!(error.kind(), ErrorKind::ReadOnlyFilesystem | ErrorKind::PermissionDenied) =>
            {
                directory.is_read_only = true;
                LockFile::open(&directory)?
            }
            file => file?,
        };
        match directory.is_read_only {
            true => directory.anchor_at(HEAD, directory.disk.identity(&directory.path(HEAD))?),
            false => directory.anchor_at(LOCK_FILE, file.id),
        }
        let (reserve, door) = (Reserve::new(&directory, options), PlainLock::new(&file, DOOR));

        let entering = door.lock()?;
        // A process claims its slot only once the shared words are right, so they are if any slot is held.
        let is_first = !Pins::are_others_present(&file)?;
        if is_first && !directory.is_read_only {
            reserve.for_opening(|| upgrade(&directory))?;
        }
        let shared = Arc::new(reserve.for_opening(|| Shared::open(&file, is_first))?);
        if !shared.is_own() {
            return Err(Error::HeldByDisplaced(directory.root));
        }
        let recover = || despite_a_writer(&directory, || recover(&directory, &options, &shared));
        let recovered = is_first.then(|| reserve.for_opening(recover)).transpose()?;
        if is_first && !directory.is_read_only {
            sync_if_foreign(&directory, &shared)?;
        }
        let pins = reserve.for_opening(|| Pins::claim(&file))?;
        drop(entering);

        let tail = match recovered {
            Some(tail) => tail,
            None => open_current(&directory, &shared)?,
        };
        // Recovery syncs nothing if a mark already covers the last commit.
        let is_unmarked = is_first
            && shared.position(Word::Durable).offset > tail.checkpoint_end
            && shared.get(Word::Syncing) == 0;
        let log = Log {
            append_lock: FairLock::new(&shared, "append"),
            sync_lock: FairLock::new(&shared, "sync"),
            acknowledged: Acknowledged::open(&directory),
            lookout: Lookout::new(&directory, tail.end().log)?,
            reserve,
            tail: Mutex::new(tail),
            has_leader: Mutex::new(false),
            synced: Condvar::new(),
            commits: 0.into(),
            directory,
            options,
            shared,
            pins,
            door,
        };
        if is_unmarked {
            log.acknowledged.note(log.shared.position(Word::Durable));
            log.mark();
        }
        Ok(log)
    }
}

/// A read-only process takes no lock, so the owner may seal, shorten or collect the log while it reads. A failure counts
/// only once it has come twice, with the same log in place throughout.
fn despite_a_writer<T>(directory: &Directory, read: impl Fn() -> Result<T>) -> Result<T> {
    const MOST_TRIES: usize = 1000;
    if !directory.is_read_only {
        return read();
    }
    let current_log = || {
        let (start, _) = read_head(directory).ok()?;
        let name = start.log.name();
        Some((start, directory.size(&name).ok(), directory.disk.identity(&directory.path(&name)).ok()))
    };
    for _ in 0..MOST_TRIES {
        let before = current_log();
        match read().or_else(|_| read()) {
            Err(_) if current_log() != before => {}
            outcome => return outcome,
        }
    }
    Err(Error::Outrun(directory.root.clone()))
}

fn open_current(directory: &Directory, shared: &Shared) -> Result<Tail> {
    loop {
        let log = shared.position(Word::Durable).log;
        let tail = Tail::open(directory, log);
        // Otherwise it may have been collected just now.
        if shared.position(Word::Durable).log == log {
            return tail;
        }
    }
}

/// Reads as much of the log as is known to have been durable. Damage is never taken for the log's end.
fn read_log(
    directory: &Directory,
    start: Position,
    acknowledged: Option<Position>,
) -> Result<(Tail, Survey)> {
    let needs_salvage =
        |log: SegmentId, reason| Error::NeedsSalvage { path: directory.path(&log.name()), reason };
    let latest = acknowledged.map_or(start, |acknowledged| acknowledged.max(start));
    if latest.log > start.log || directory.size(&start.log.name())?.is_none() {
        return Err(needs_salvage(latest.log, "this log is missing"));
    }
    let mut tail = Tail::open(directory, start.log)?;
    let mut read = || {
        let mut survey = Survey::of(&*tail.file, tail.size_from(directory, latest.offset)?, start)?;
        survey.durable = survey.durable.max(latest.offset);
        tail.read_to(directory, start.at(survey.durable), start.at(survey.durable)).map(|()| survey)
    };
    match read() {
        Ok(survey) if tail.checkpoint_end == start.offset => Ok((tail, survey)),
        Err(error) if !error.is_damage() => Err(error),
        _ => Err(needs_salvage(start.log, "saves that were acknowledged cannot be read")),
    }
}

/// Finds the end of the log with nothing but the disk to go by, and sets the shared words.
/// It changes no byte of a sound frame, so it can be cut short and run again.
fn recover(directory: &Directory, options: &Options, shared: &Shared) -> Result<Tail> {
    let ((named, format), is_writable) = (read_head(directory)?, !directory.is_read_only);
    let acknowledged = Acknowledged::read(directory)?.filter(|_| format >= FORMAT_2);
    let start = find_current(directory, named, acknowledged)?;
    let (mut tail, survey) = read_log(directory, start, acknowledged)?;
    if start != named && is_writable {
        tracing::warn!("the file `head` was an old one, and now names the newest log");
        write_head(directory, start)?;
    }
    let mut durable = start.at(survey.durable);
    // A frame whose header has rotted is not in the survey, and may end in zeros.
    let reach =
        if survey.used > survey.frames_end { survey.used + options.log_step() } else { survey.frames_end };
    // It takes in all that the mirror has, which a writer may have added since the frames were surveyed.
    let reach = reach.max(survey.mirrored_end()).min(tail.size_from(directory, durable.offset)?);
    let mut unsure = read_range(&*tail.file, durable.offset, reach.saturating_sub(durable.offset))?;
    let is_mirrored = is_writable && survey.lay_mirror_over(&mut unsure, durable.offset).is_some();
    // A reader would take the nodes from the spoilt frames.
    if !is_writable && survey.lay_mirror_over(&mut unsure.clone(), durable.offset).is_some() {
        tracing::warn!("the last write before a crash is not shown until the store is opened for writing");
    }
    let is_corrected = tail.cursor.cut_at_the_end(&mut unsure) || is_mirrored;
    tail.accept(&unsure, durable);

    let (end, used) = (tail.end(), survey.used);
    if is_writable && survey.last_commit_end > end.offset {
        tracing::warn!(
            "the last write before a crash is not whole, and is dropped; if it had been confirmed, the disk has damaged it"
        );
    }
    let needs_sync =
        is_writable && (tail.last_commit_end > durable.offset || used > end.offset || is_corrected);
    if needs_sync {
        // The last commits may be in memory only, and even marked clean there by a sync that failed.
        tail.file.write_at(&unsure[..(end.offset - durable.offset) as usize], durable.offset.into())?;
        write_zeros(&*tail.file, end.offset, used, options.log_step())?;
        tail.file.sync()?;
    } else if !is_writable && tail.last_commit_end > durable.offset {
        // Its writer may be waiting for that sync at this moment. Media that nobody can write take no sync.
        match tail.file.sync() {
            Err(error) if matches!(error.kind(), ErrorKind::ReadOnlyFilesystem | ErrorKind::InvalidInput) => {
            }
            synced => synced?,
        }
    }
    if needs_sync || !is_writable {
        durable = end;
    }
    shared.set(Word::Durable, durable.to_word())?;
    shared.set(Word::End, end.to_word())?;
    shared.set(Word::Syncing, u64::from(durable < end))?;
    shared.set(Word::Appending, u64::from(end == start && is_writable))?;
    shared.set(Word::NextSegment, tail.next_segment)?;
    shared.set(Word::Mended, 0)?;
    shared.set(Word::LastCommit, 0)?;
    shared.set(Word::Waiters, 0)?;
    shared.set(Word::Spare, 0)?;
    shared.set(Word::FreeSlot, 0)?;
    Ok(tail)
}

impl Appender<'_> {
    /// Reads what others appended, and finishes or forgets what the last holder of the lock left half done.
    pub fn catch_up(&self) -> Result<()> {
        let Log { directory, shared, tail, .. } = self.log;
        let was_interrupted = shared.get(Word::Appending) != 0;
        if was_interrupted {
            let (start, _) = read_head(directory)?;
            // Nothing is appended to a log before both copies of the head that names it are durable.
            if start >= shared.position(Word::End) {
                self.write_head(start)?;
                directory.sync_root()?;
                self.publish(start)?;
            }
        }
        let mut tail = tail.lock();
        let durable = shared.position(Word::Durable);
        self.log.follow(&mut tail, shared.position(Word::End), durable)?;
        if was_interrupted {
            let rest = tail.rest(directory)?;
            tail.accept(&rest, durable);
            self.finish_appending(&tail)?;
        }
        Ok(())
    }
}
