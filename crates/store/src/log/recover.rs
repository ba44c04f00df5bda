//! Opening the log, and carrying on after a process or the machine died.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

use super::append::{Appender, write_zeros};
use super::frame::Survey;
use super::rotate::{HEAD, read_head, write_head};
use super::{Log, Tail};
use crate::directory::{Directory, FORMAT, RUN, read_range};
use crate::processes::{FairLock, Pinned, Pins, Shared, Word};
use crate::reserve::Reserve;
use crate::{Error, Options, Result};

impl Log {
    pub fn open(directory: Directory, options: Options) -> Result<Log> {
        // Nothing is created in a directory that is not a store.
        read_head(&directory)?;
        directory.disk.create_dir_all(&directory.path(RUN))?;
        let reserve = Reserve { directory: directory.clone(), options };
        let shared = Arc::new(reserve.for_opening(|| Shared::open(&directory))?);
        let door = FairLock::open(&directory, &shared, "door")?;

        let entering = door.lock()?;
        // A process claims its slot only once the shared words are right, so they are if any slot is held.
        let is_first = Pinned::read(&directory)?.processes == 0;
        if let Some((start, ..FORMAT)) = directory.load_with_format(HEAD)? {
            if !is_first {
                return Err(Error::UpgradeBlocked(directory.root));
            }
            write_head(&directory, start)?;
        }
        let recovered = is_first.then(|| recover(&directory, &options, &shared)).transpose()?;
        let pins = reserve.for_opening(|| Pins::claim(&directory))?;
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
            append_lock: FairLock::open(&directory, &shared, "append")?,
            sync_lock: FairLock::open(&directory, &shared, "sync")?,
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
            log.mark();
        }
        Ok(log)
    }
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

/// Finds the end of the log with nothing but the disk to go by, and sets the shared words.
/// It changes no byte of a sound frame, so it can be cut short and run again.
fn recover(directory: &Directory, options: &Options, shared: &Shared) -> Result<Tail> {
    let start = read_head(directory)?;
    let mut tail = Tail::open(directory, start.log)?;
    let survey = Survey::of(&*tail.file, tail.size_from(directory, start.offset)?, start)?;
    let mut durable = start.at(survey.durable);
    tail.read_to(directory, durable, durable)?;
    let unsure = read_range(&*tail.file, durable.offset, survey.frames_end - durable.offset)?;
    tail.accept(&unsure, durable);
    if tail.checkpoint_end != start.offset {
        return Err(tail.corrupt(directory));
    }

    let (end, used) = (tail.end(), survey.used);
    if tail.last_commit_end > durable.offset || used > end.offset {
        // The last commits may be in memory only, and even marked clean there by a sync that failed.
        tail.file.write_at(&unsure[..(end.offset - durable.offset) as usize], durable.offset.into())?;
        write_zeros(&*tail.file, end.offset, used, options.log_step())?;
        tail.file.sync()?;
        durable = end;
    }
    shared.set(Word::Durable, durable.to_word());
    shared.set(Word::End, end.to_word());
    shared.set(Word::Syncing, u64::from(durable < end));
    shared.set(Word::Appending, u64::from(end == start));
    shared.set(Word::NextSegment, tail.next_segment);
    shared.set(Word::Mended, 0);
    shared.set(Word::LastCommit, 0);
    shared.set(Word::Waiters, 0);
    shared.set(Word::Spare, 0);
    Ok(tail)
}

impl Appender<'_> {
    /// Reads what others appended, and finishes or forgets what the last holder of the lock left half done.
    pub fn catch_up(&self) -> Result<()> {
        let Log { directory, shared, tail, .. } = self.log;
        let was_interrupted = shared.get(Word::Appending) != 0;
        if was_interrupted {
            let start = read_head(directory)?;
            // Nothing is appended to a log before both copies of the head that names it are durable.
            if start >= shared.position(Word::End) {
                write_head(directory, start)?;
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
            self.finish_appending(&tail);
        }
        Ok(())
    }
}
