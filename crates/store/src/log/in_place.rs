//! Noticing that the files which this process has open are no longer the store's.
//!
//! A write to a removed or moved file succeeds, and so does its sync. Only the file's name can tell.

use super::append::Appender;
use super::{HEAD, Log};
use crate::Result;
use crate::processes::{LOCK_FILE, Word};

impl Log {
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
