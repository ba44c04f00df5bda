//! Writing a new version of a segment beside the old one. Ordinals stay, so no place changes.

use std::sync::Arc;

use super::{Row, SegmentId, write_footer};
use crate::directory::Directory;
use crate::{DiskFile, Result};

/// One name is enough, since only the holder of the collector's lock rewrites.
pub(crate) const REWRITE: &str = "segments/rewrite";
const SYNC_BYTES: usize = 1 << 20;

pub(crate) struct Rewrite<'a> {
    directory: &'a Directory,
    id: SegmentId,
    file: Arc<dyn DiskFile>,
    written: u32,
    buffer: Vec<u8>,
    pub rows: Vec<Row>,
    /// Whether it syncs as it goes, which keeps the disk's queue short for the saves that share it.
    pub is_gentle: bool,
}

impl<'a> Rewrite<'a> {
    pub fn begin(directory: &'a Directory, id: SegmentId) -> Result<Rewrite<'a>> {
        let file = directory.create_afresh(REWRITE)?;
        Ok(Rewrite {
            directory,
            id,
            file,
            written: 0,
            buffer: Vec::with_capacity(SYNC_BYTES + usize::from(u16::MAX)),
            rows: Vec::new(),
            is_gentle: true,
        })
    }

    pub fn size(&self) -> u32 {
        self.written + self.buffer.len() as u32
    }

    /// Appends bytes, and returns their offset.
    pub fn append(&mut self, bytes: &[u8]) -> Result<u32> {
        if self.buffer.len() >= SYNC_BYTES {
            let start = self.written;
            self.flush()?;
            if self.is_gentle {
                self.file.sync()?;
            } else {
                self.file.start_sync(start.into(), (self.written - start).into());
            }
        }
        let offset = self.size();
        self.buffer.extend_from_slice(bytes);
        Ok(offset)
    }

    /// Makes `stored` the entry of `ordinal`.
    pub fn put(&mut self, ordinal: usize, fingerprint: u64, stored: &[u8]) -> Result<()> {
        let offset = self.append(stored)?;
        self.rows.resize(self.rows.len().max(ordinal + 1), Row::default());
        self.rows[ordinal] = Row { offset, len: stored.len() as u16, fingerprint };
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        self.file.write_at(&self.buffer, self.written.into())?;
        self.written += self.buffer.len() as u32;
        self.buffer.clear();
        Ok(())
    }

    /// Replaces the segment atomically and durably. Other names of the old file keep the old contents.
    pub fn finish(mut self, frames_end: u32) -> Result<()> {
        self.flush()?;
        write_footer(&*self.file, self.id, self.written, &self.rows, frames_end)?;
        self.directory.rename(REWRITE, &self.id.name())?;
        self.directory.sync_segments()
    }
}
