//! Appending to the log.

use std::sync::Arc;

use larch_tree::Place;

use super::frame::{Commit, Cursor, HEADER, Kind};
use super::{Log, Position, Tail};
use crate::catalog::{Catalog, Update};
use crate::processes::Word;
use crate::segment::{Entry, MAX_FILE};
use crate::{DiskFile, Error, Guard, Result};

static ZEROS: [u8; 64 << 10] = [0; _];

/// Writes real zeros. A sync then has no size or block map to record, so it skips the file system's journal.
pub(super) fn write_zeros(file: &dyn DiskFile, from: u32, to: u32, step: u32) -> Result<()> {
    let step = ZEROS.len().min(step as usize);
    for offset in (from..to).step_by(step) {
        file.write_at(&ZEROS[..step.min((to - offset) as usize)], offset.into())?;
    }
    Ok(())
}

/// The right to append. While it lasts, the tail holds the whole log.
pub(crate) struct Appender<'a> {
    pub(super) log: &'a Log,
    _guard: Guard,
}

impl Log {
    pub fn appender(&self) -> Result<Appender<'_>> {
        self.directory.require_writable()?;
        self.directory.require_not_displaced()?;
        let appender = Appender { log: self, _guard: self.append_lock.lock()? };
        appender.catch_up()?;
        Ok(appender)
    }
}

impl Appender<'_> {
    pub fn end(&self) -> Position {
        self.log.tail.lock().end()
    }

    /// The current log. Without the right to append, the tail's file may be an older one.
    pub(super) fn file(&self) -> Arc<dyn DiskFile> {
        self.log.tail.lock().file.clone()
    }

    /// The catalog with every commit so far, durable or not.
    pub fn newest(&self) -> Arc<Catalog> {
        self.log.tail.lock().newest.clone()
    }

    pub fn append_nodes(&self, entries: &[Entry]) -> Result<Vec<Place>> {
        self.rotate_if_full()?;
        let (mut cursor, first) = {
            let tail = self.log.tail.lock();
            (tail.cursor, tail.rows.len())
        };
        let durable = self.durable_offset();
        let places: Vec<Place> = (first..first + entries.len()).map(|n| cursor.at.log.place(n)).collect();
        let mut bytes =
            Vec::with_capacity(entries.iter().map(|entry| HEADER + 8 + usize::from(entry.size())).sum());
        for (entry, place) in entries.iter().zip(&places) {
            cursor.write(&mut bytes, Kind::Node, durable, |body| {
                body.extend(entry.fingerprint.to_le_bytes());
                entry.write(*place, body);
            });
        }
        // Nodes leave room for commits, which on a full disk are how data is let go.
        self.append(&bytes, self.log.options.log_step())?;
        Ok(places)
    }

    pub fn append_update(&self, update: Update) -> Result<Position> {
        match self.rotate_if_full() {
            Err(Error::Full) => self.catch_up()?,
            outcome => outcome?,
        }
        let mut cursor = self.log.tail.lock().cursor;
        let next_segment = self.log.shared.get(Word::NextSegment);
        let removes = update.changes.iter().any(|(_, change)| change.record.is_none());
        let frame = commit_frame(&mut cursor, self.durable_offset(), next_segment, update)?;
        match self.append(&frame, 0) {
            Err(Error::Full) if removes => {
                self.catch_up()?;
                // If the failed write left the frame whole after all, it is in.
                if self.end() < cursor.at {
                    self.grow_into_reserve(cursor.at.offset)?;
                    self.append(&frame, 0)?;
                }
            }
            outcome => outcome?,
        }
        Ok(cursor.at)
    }

    pub(super) fn append_mark(&self) -> Result<()> {
        let (mut cursor, mut bytes) = (self.log.tail.lock().cursor, Vec::new());
        cursor.write(&mut bytes, Kind::Mark, self.durable_offset(), |_| {});
        self.append(&bytes, 0)
    }

    pub(super) fn append_mirror(&self, length: u32) -> Result<()> {
        let (mut cursor, mut bytes) = (self.log.tail.lock().cursor, Vec::new());
        cursor.write(&mut bytes, Kind::Mirror, self.durable_offset(), |out| {
            out.resize(HEADER + length as usize, 0)
        });
        self.append(&bytes, self.log.options.log_step())
    }

    fn durable_offset(&self) -> u32 {
        self.log.shared.position(Word::Durable).offset
    }

    fn append(&self, frames: &[u8], slack: u32) -> Result<()> {
        let Log { shared, tail, .. } = self.log;
        let (file, start, known_size) = {
            let tail = tail.lock();
            (tail.file.clone(), tail.end(), tail.known_size)
        };
        if start.offset as usize + frames.len() > MAX_FILE as usize / 2 {
            return Err(Error::TooLarge { what: "the log", limit: MAX_FILE as usize / 2 });
        }
        self.check_last_frame()?;
        let end = start.at(start.offset + frames.len() as u32);
        if end.offset + slack > known_size {
            let size =
                self.grow(&*file, end.offset + slack, end.offset.saturating_sub(self.durable_offset()))?;
            tail.lock().known_size = size;
        }
        shared.set(Word::Appending, 1)?;
        file.write_at(frames, start.offset.into())?;
        let mut tail = tail.lock();
        tail.accept(frames, shared.position(Word::Durable));
        tail.require(&self.log.directory, end)?;
        // The frames are whole, so this must not pass for a full disk that refused them.
        self.finish_appending(&tail).map_err(Error::Io)
    }

    /// Tells the other processes of the frames that `tail` has accepted.
    pub(super) fn finish_appending(&self, tail: &Tail) -> std::io::Result<()> {
        let shared = &self.log.shared;
        shared.advance(Word::End, tail.end())?;
        shared.advance(Word::LastCommit, tail.end().at(tail.last_commit_end))?;
        shared.set(Word::Appending, 0)
    }

    fn grow_into_reserve(&self, needed: u32) -> Result<()> {
        let (file, step) = (self.file(), self.log.options.log_step());
        let old = file.size()?.min(needed.into()) as u32;
        self.log.reserve.lend((needed - old).next_multiple_of(step))?;
        write_zeros(&*file, old, needed, step)
    }

    /// Makes the file at least `needed` bytes long for a sync of `unsynced` bytes, and returns its size.
    fn grow(&self, file: &dyn DiskFile, needed: u32, unsynced: u32) -> Result<u32> {
        let size = || Ok::<_, Error>(file.size()?.min(MAX_FILE.into()) as u32);
        let (old, options) = (size()?, &self.log.options);
        if old >= needed {
            return Ok(old);
        }
        let step = options.log_step();
        // Zeros pay only if several syncs will fit in them. The one that grows the log waits for them, so they are few.
        let ahead = if unsynced < 2 * step { old.min(4 * step) } else { 0 };
        let generous = (old + ahead).max(needed).next_multiple_of(step);
        self.log.reserve.provide_for(generous - old)?;
        match write_zeros(file, old, generous, step) {
            Err(Error::Full) if size()? >= needed => size(),
            outcome => outcome.map(|()| generous),
        }
    }
}

pub(super) fn commit_frame(
    cursor: &mut Cursor,
    durable: u32,
    next_segment: u64,
    update: Update,
) -> Result<Vec<u8>> {
    let body = Commit { next_segment, update }.encode()?;
    let mut bytes = Vec::with_capacity(HEADER + body.len());
    cursor.write(&mut bytes, Kind::Commit, durable, |out| out.extend(body));
    Ok(bytes)
}
