//! Making the log durable, once for all who wait.

use std::sync::Arc;

use parking_lot::MutexGuard;

use super::append::Appender;
use super::frame::Cursor;
use super::mirror::Mirror;
use super::{Log, Position};
use crate::directory::read_range;
use crate::processes::Word;
use crate::{DiskFile, Guard, Result};

impl Log {
    fn is_durable(&self, position: Position) -> bool {
        self.shared.position(Word::Durable) >= position
    }

    /// Returns once the log is durable, and visible, up to `position`.
    pub fn sync_to(&self, position: Position) -> Result<()> {
        let mut has_leader = self.has_leader.lock();
        while !self.is_durable(position) {
            if *has_leader {
                self.synced.wait(&mut has_leader);
                continue;
            }
            *has_leader = true;
            let outcome = MutexGuard::unlocked(&mut has_leader, || self.lead(position));
            *has_leader = false;
            self.synced.notify_all();
            drop(has_leader);
            return outcome.map(|()| self.mark());
        }
        Ok(())
    }

    /// Makes every commit so far durable and visible, those of writers that died or failed included.
    pub fn settle(&self) -> Result<()> {
        if self.shared.get(Word::Appending) != 0 {
            self.appender()?;
        }
        self.sync_to(self.shared.position(Word::LastCommit))
    }

    /// Records in the log itself how much is durable, in case `acknowledged` is lost. The mark is not synced.
    pub(super) fn mark(&self) {
        let _ = self.appender().and_then(|appender| appender.append_mark());
    }

    fn lead(&self, position: Position) -> Result<()> {
        let guard = self.sync_lock.lock()?;
        if self.is_durable(position) {
            return Ok(());
        }
        if self.shared.get(Word::Syncing) != 0 {
            drop(guard);
            let appender = self.appender()?;
            return appender.sync_by(|file| Ok(file.sync()?)).map(drop);
        }
        self.run_sync(|file| Ok(file.sync()?))
    }

    /// The file that `position` lies in, and its mirror. A process that was idle while the log rotated turns to the new log first.
    fn file_holding(&self, position: Position) -> Result<(Arc<dyn DiskFile>, Option<Mirror>)> {
        let mut tail = self.tail.lock();
        if tail.end().log < position.log {
            let durable = self.shared.position(Word::Durable);
            self.follow(&mut tail, durable, durable)?;
        }
        if tail.end().log != position.log {
            return Err(tail.corrupt(&self.directory));
        }
        Ok((tail.file.clone(), tail.mirror))
    }

    /// Hands `sync` the file of the position that it then calls durable, so that the two cannot differ.
    /// The caller holds the sync lock, which keeps the log from rotating.
    fn run_sync(&self, sync: impl FnOnce(&dyn DiskFile) -> Result<()>) -> Result<()> {
        let [durable, end] = [Word::Durable, Word::End].map(|word| self.shared.position(word));
        let (file, mirror) = self.file_holding(end)?;
        let reflects =
            |&slot: &Position| mirror.and_then(|it| it.reflect(&*file, slot, durable, end)).is_some();
        let slot = self.take_slot()?.filter(reflects);
        self.shared.set(Word::Syncing, 1)?;
        sync(&*file)?;
        match slot {
            Some(_) => self.acknowledged.note(end),
            None => self.acknowledged.note_durably(end)?,
        }
        self.shared.advance(Word::Durable, end)?;
        self.shared.set(Word::Syncing, 0)?;
        if let Some(next) = mirror.and_then(|it| it.next_slot(end, slot)) {
            // Without it the next commit only takes a second sync.
            _ = self.shared.set(Word::FreeSlot, next.to_word());
        }
        Ok(())
    }
}

impl Appender<'_> {
    /// Makes the whole log durable with `sync`, even after a sync that failed, and returns the sync lock.
    pub(super) fn sync_by(&self, sync: impl FnOnce(&dyn DiskFile) -> Result<()>) -> Result<Guard> {
        let log = self.log;
        let guard = log.sync_lock.lock()?;
        let (file, end) = (self.file(), self.end());
        let durable = log.shared.position(Word::Durable);
        if durable < end && log.shared.get(Word::Syncing) != 0 {
            // A failed sync marks pages clean without writing them, so a second sync alone would lie.
            // They are written again, if the system has not yet replaced them with what the disk holds.
            let bytes = read_range(&*file, 0, end.offset)?;
            let sound = Cursor::start(end.log).frames(&bytes, durable.offset).last();
            if sound.is_none_or(|frame| frame.after.at != end) {
                return Err(log.tail.lock().corrupt(&log.directory));
            }
            file.write_at(&bytes[durable.offset as usize..], durable.offset.into())?;
        }
        log.run_sync(sync)?;
        Ok(guard)
    }
}
