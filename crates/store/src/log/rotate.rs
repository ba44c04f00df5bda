//! Sealing the log and starting the next. Overwriting the file `head` is the one step that decides it.

use super::append::{Appender, commit_frame, write_zeros};
use super::frame::Cursor;
use super::head::{DRAFT_HEAD, HEAD};
use super::{Log, Position};
use crate::catalog::Catalog;
use crate::directory::Directory;
use crate::processes::Word;
use crate::segment::{SegmentId, footer_bytes, write_footer};
use crate::{Access, DiskFile, Guard, Options, Result};

/// A second copy of the current log's first frame, without which none of the store could be found.
pub(crate) const FIRST_FRAME: &str = "run/first-frame";

/// Makes a new log durable with its first frame, and returns the position after that.
fn begin(
    directory: &Directory,
    file: &dyn DiskFile,
    id: SegmentId,
    next_segment: u64,
    catalog: &Catalog,
    options: &Options,
) -> Result<Position> {
    let (mut cursor, step) = (Cursor::start(id), options.log_step());
    let frame = commit_frame(&mut cursor, 0, next_segment, catalog.checkpoint())?;
    file.write_at(&frame, 0)?;
    write_zeros(file, file.size()? as u32, cursor.at.offset + 2 * step, step)?;
    file.sync()?;
    // Only salvage reads the copy, so no rotation fails for want of it.
    if let Ok(copy) = directory.open(FIRST_FRAME, Access::Create) {
        let _ = copy.write_at(&frame, 0);
    }
    Ok(cursor.at)
}

/// Makes the directory a store that holds `catalog`. Its segments are numbered from `number` on.
pub(crate) fn create_first(
    directory: &Directory,
    options: &Options,
    number: u64,
    catalog: &Catalog,
) -> Result<()> {
    let id = SegmentId(2 * number as u32);
    let start = begin(directory, &*directory.create_afresh(&id.name())?, id, number + 1, catalog, options)?;
    directory.sync_segments()?;
    directory.overwrite(DRAFT_HEAD, Access::Write, crate::FORMAT, &start)?;
    directory.rename(DRAFT_HEAD, HEAD)
}

impl Appender<'_> {
    pub fn rotate_if_full(&self) -> Result<()> {
        let options = &self.log.options;
        if self.log.tail.lock().is_full(options) {
            self.log.reserve.provide_for(0)?;
            self.rotate()?;
        }
        Ok(())
    }

    /// Seals the log, unless there is nothing in it.
    pub fn seal(&self) -> Result<()> {
        if self.log.tail.lock().is_fresh() { Ok(()) } else { self.rotate() }
    }

    /// Starts a log that has other records. Their nodes must be in sealed segments, and durable.
    pub fn restart_with(&self, catalog: &Catalog) -> Result<()> {
        self.forget_spare()?;
        self.rotate_to(catalog)
    }

    fn rotate(&self) -> Result<()> {
        self.rotate_to(&self.newest())
    }

    fn rotate_to(&self, catalog: &Catalog) -> Result<()> {
        let Log { directory, options, shared, .. } = self.log;
        self.log.check_in_place()?;
        self.check_last_frame()?;
        let spare = self.take_spare()?;
        let has_durable_name = spare.is_some();
        let (id, file) = spare.map_or_else(|| SegmentId::create_log(directory, shared), Ok)?;
        let prepared = begin(directory, &*file, id, shared.get(Word::NextSegment), catalog, options)
            .and_then(|start| {
                if !has_durable_name {
                    directory.sync_segments()?;
                }
                Ok((start, self.close()?))
            });
        let (start, sync_guard) = prepared.inspect_err(|_| drop(directory.remove(&id.name())))?;
        self.write_head(start)?;
        self.publish(start)?;
        shared.set(Word::Appending, 0)?;
        drop(sync_guard);
        self.append_mark()
    }

    /// Makes the log durable with a footer, in one sync, and returns the sync lock.
    fn close(&self) -> Result<Guard> {
        let (end, rows) = (self.end(), self.log.rows().1);
        let size = self.log.tail.lock().size_from(&self.log.directory, end.offset)?;
        // Cutting the zeros off makes the sync slower, so where they are few the footer takes the last of them.
        let spare_bytes = (size - end.offset).saturating_sub(footer_bytes(rows.len(), rows.len()) as u32);
        let offset = end.offset + if spare_bytes < end.offset / 8 { spare_bytes } else { 0 };
        self.log.tail.lock().known_size = 0;
        self.log.shared.set(Word::Appending, 1)?;
        self.sync_by(|file| write_footer(file, end.log, offset, &rows, end.offset))
    }

    /// Turns every process to the log that the durable head names.
    pub(super) fn publish(&self, start: Position) -> Result<()> {
        self.log.shared.advance(Word::Durable, start)?;
        self.log.shared.advance(Word::End, start)?;
        self.log.acknowledged.note(start);
        self.log.follow(&mut self.log.tail.lock(), start, start)
    }
}
