//! Noticing that the files which this process has open are no longer the store's.
//!
//! A write to a removed or moved file succeeds, and so does its sync. Only the file's name can tell.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use super::append::Appender;
use super::head::Acknowledged;
use super::{HEAD, Log, Position, read_head};
use crate::directory::Directory;
use crate::processes::{LOCK_FILE, Word};
use crate::segment::SegmentId;
use crate::{Error, Result};

/// How often a process that only reads looks at the names, in milliseconds.
const LOOK_EVERY: u64 = 500;

/// What a reader knows of the directory, apart from the shared words.
pub(super) struct Lookout {
    opened: Instant,
    /// In milliseconds since then.
    next_look: AtomicU64,
    first_log: SegmentId,
    /// What `acknowledged` said to a read-only store as it opened, which may be left over from another.
    stale: Option<Position>,
}

impl Lookout {
    pub fn new(directory: &Directory, first_log: SegmentId) -> Result<Lookout> {
        let is_old = directory.is_read_only && read_head(directory)?.1 < crate::directory::FORMAT_2;
        let stale = if is_old { Acknowledged::read(directory)? } else { None };
        Ok(Lookout { opened: Instant::now(), next_look: LOOK_EVERY.into(), first_log, stale })
    }

    fn now(&self) -> u64 {
        self.opened.elapsed().as_millis() as u64
    }
}

impl Log {
    /// Whether [`look_out`](Log::look_out) would go to the disk.
    pub(super) fn is_look_due(&self) -> bool {
        self.directory.is_read_only || self.lookout.now() >= self.lookout.next_look.load(Relaxed)
    }

    /// Called before each snapshot, so that a process which never writes is not left with an old replica.
    pub(super) fn look_out(&self) -> Result<()> {
        if !self.is_look_due() {
            return self.directory.require_not_displaced();
        }
        if self.directory.is_read_only {
            // It shares no memory with the writers, so this file is all that tells of their commits.
            let durable = Acknowledged::read(&self.directory)?.filter(|it| Some(*it) != self.lookout.stale);
            durable.map(|durable| self.shared.advance(Word::Durable, durable)).transpose()?;
            return self.directory.check_in_place();
        }
        self.lookout.next_look.store(self.lookout.now() + LOOK_EVERY, Relaxed);
        match self.check_in_place() {
            Err(displaced @ Error::Displaced(_)) => Err(displaced),
            // A look that fails shows nothing, and the reads that follow report a bad disk.
            _ => Ok(()),
        }
    }

    /// Whether a collection that knew nothing of this process's snapshots may have run. Each begins a new log.
    pub fn may_be_outrun(&self) -> bool {
        self.directory.is_read_only
            && read_head(&self.directory).is_ok_and(|(start, _)| start.log != self.lookout.first_log)
    }

    /// Fails, now and from then on, unless a process that opened the store would find what this one writes.
    pub fn check_in_place(&self) -> Result<()> {
        self.check_directory_in_place().and_then(|()| self.check_log_in_place())
    }

    /// The half to check before a commit, so that none goes into a directory that has been set aside.
    pub fn check_directory_in_place(&self) -> Result<()> {
        let directory = &self.directory;
        directory.check_in_place()?;
        if !self.shared.is_own() {
            return Err(directory.displaced(LOCK_FILE));
        }
        if directory.size(HEAD)?.is_none() {
            return Err(directory.displaced(HEAD));
        }
        Ok(())
    }

    /// The half to check after a commit's sync, which shows that the commit can be found by its path.
    pub fn check_log_in_place(&self) -> Result<()> {
        let directory = &self.directory;
        let (log, id) = {
            let tail = self.tail.lock();
            (tail.end().log, tail.id)
        };
        // A log that is no longer current may have been collected. Whoever sealed it made this check.
        if !directory.holds(&log.name(), id)? && self.shared.position(Word::Durable).log == log {
            return Err(directory.displaced(&log.name()));
        }
        Ok(())
    }
}

impl Appender<'_> {
    /// Fails if the log no longer ends as this process saw it end, so that recovery would never reach another frame.
    /// Something has written over the file, or the system has dropped the pages of a failed sync.
    pub fn check_last_frame(&self) -> Result<()> {
        let (file, cursor) = {
            let tail = self.log.tail.lock();
            (tail.file.clone(), tail.cursor)
        };
        if cursor.follows_a_frame_in(&*file)? {
            return Ok(());
        }
        Err(self.log.directory.corrupt(&cursor.at.log.name(), "its end has changed while it was open"))
    }
}
