//! Sealing the log and starting the next. Replacing the file `head` is the one step that decides it.

use super::append::{Appender, commit_frame, write_zeros};
use super::frame::Cursor;
use super::{Log, Position};
use crate::catalog::Catalog;
use crate::directory::Directory;
use crate::processes::Word;
use crate::segment::{SegmentId, write_footer};
use crate::{DiskFile, Error, Options, Result};

/// Holds the position after the current log's first frame.
pub(crate) const HEAD: &str = "head";

pub(super) fn read_head(directory: &Directory) -> Result<Position> {
    directory.load(HEAD)?.ok_or_else(|| Error::NotAStore(directory.root.clone()))
}

/// A new log, with `size` bytes of room, and the head that will name it.
struct NextLog<'a> {
    directory: &'a Directory,
    options: &'a Options,
    id: SegmentId,
    next_segment: u64,
    size: u32,
}

impl NextLog<'_> {
    fn prepare(&self, file: &dyn DiskFile, catalog: &Catalog) -> Result<Position> {
        let (mut cursor, step) = (Cursor::start(self.id), self.options.log_step());
        file.write_at(&commit_frame(&mut cursor, 0, self.next_segment, catalog.checkpoint())?, 0)?;
        write_zeros(file, cursor.at.offset, self.size.max(cursor.at.offset + 2 * step), step)?;
        file.sync()?;
        self.directory.sync_segments()?;
        self.directory.prepare(HEAD, &cursor.at)?;
        Ok(cursor.at)
    }
}

/// Makes the directory a store that holds `catalog`. Its segments are numbered from `number` on.
pub(crate) fn create_first(
    directory: &Directory,
    options: &Options,
    number: u64,
    catalog: &Catalog,
) -> Result<()> {
    let id = SegmentId(2 * number as u32);
    let first = NextLog { directory, options, id, next_segment: number + 1, size: 0 };
    first.prepare(&*directory.create_afresh(&id.name())?, catalog)?;
    directory.rename(&format!("{HEAD}.new"), HEAD)
}

impl Appender<'_> {
    pub fn rotate_if_full(&self) -> Result<()> {
        let options = &self.log.options;
        if self.log.tail.lock().is_full(options) {
            // A log that filled up is likely to be followed by another that does.
            let size = self.end().offset.min(options.log_bytes);
            self.log.reserve.provide_for(size)?;
            self.rotate(size + 2 * options.log_step())?;
        }
        Ok(())
    }

    /// Seals the log, unless there is nothing in it.
    pub fn seal(&self) -> Result<()> {
        if self.log.tail.lock().is_fresh() { Ok(()) } else { self.rotate(0) }
    }

    fn rotate(&self, size: u32) -> Result<()> {
        let Log { directory, options, shared, tail, .. } = self.log;
        let sync_guard = self.sync()?;
        let (old_file, end) = (self.log.file(), self.end());
        let (id, file) = SegmentId::create_log(directory, shared)?;
        let next = NextLog { directory, options, id, next_segment: shared.get(Word::NextSegment), size };

        shared.set(Word::Appending, 1);
        let prepared = next.prepare(&*file, &self.newest()).and_then(|start| {
            tail.lock().known_size = 0;
            write_footer(&*old_file, end.log, end.offset, &self.log.rows().1, end.offset)?;
            Ok(start)
        });
        let start = prepared.inspect_err(|_| drop(directory.remove(&next.id.name())))?;
        directory.install(HEAD)?;
        self.publish(start)?;
        shared.set(Word::Appending, 0);
        drop(sync_guard);
        self.append_mark()
    }

    /// Turns every process to the log that the durable head names.
    pub(super) fn publish(&self, start: Position) -> Result<()> {
        self.log.shared.advance(Word::Durable, start);
        self.log.shared.advance(Word::End, start);
        self.log.follow(&mut self.log.tail.lock(), start, start)
    }
}
