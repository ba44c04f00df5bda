//! Writing a new version of a segment, or of a group, beside the old one. Ordinals stay, so no place changes.

use std::sync::Arc;

use super::footer::encode_footer;
use super::group::TABLE;
use super::{GroupId, Row, SegmentId, write_footer};
use crate::directory::Directory;
use crate::{DiskFile, Result};

/// One name is enough, since only the holder of the collector's lock rewrites.
pub(crate) const REWRITE: &str = "segments/rewrite";
const SYNC_BYTES: usize = 1 << 20;

pub(crate) struct Rewrite<'a> {
    directory: &'a Directory,
    file: Arc<dyn DiskFile>,
    written: u32,
    buffer: Vec<u8>,
    /// Where the segment that is being written starts in the file.
    start: u32,
    pub rows: Vec<Row>,
    /// In a group, the finished segments and their lengths.
    members: Vec<(SegmentId, u32)>,
    /// Whether it syncs as it goes, which keeps the disk's queue short for the saves that share it.
    pub is_gentle: bool,
}

impl<'a> Rewrite<'a> {
    pub fn begin(directory: &'a Directory) -> Result<Rewrite<'a>> {
        let file = directory.create_afresh(REWRITE)?;
        Ok(Rewrite {
            directory,
            file,
            written: 0,
            buffer: Vec::with_capacity(SYNC_BYTES + usize::from(u16::MAX)),
            start: 0,
            rows: Vec::new(),
            members: Vec::new(),
            is_gentle: true,
        })
    }

    pub fn begin_group(directory: &'a Directory) -> Result<Rewrite<'a>> {
        Ok(Rewrite { written: TABLE, start: TABLE, ..Rewrite::begin(directory)? })
    }

    /// Of the segment so far.
    pub fn size(&self) -> u32 {
        self.written + self.buffer.len() as u32 - self.start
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
    pub fn finish(mut self, id: SegmentId, frames_end: u32) -> Result<()> {
        self.flush()?;
        write_footer(&*self.file, id, self.written, &self.rows, frames_end)?;
        self.put_in_place(&id.name())
    }

    /// Ends one segment of a group. They must ascend.
    pub fn end_member(&mut self, id: SegmentId) -> Result<()> {
        let footer = encode_footer(id, self.size(), &std::mem::take(&mut self.rows), 0);
        self.append(&footer)?;
        self.members.push((id, self.size()));
        self.start += self.size();
        Ok(())
    }

    /// Replaces the group in the same way, and then removes its members' own files.
    pub fn finish_group(mut self, id: GroupId) -> Result<()> {
        let table = id.table(&self.members);
        self.append(&table)?;
        self.flush()?;
        self.file.write_at(&table, 0)?;
        self.file.sync()?;
        self.put_in_place(&id.name())?;
        self.members.iter().try_for_each(|(member, _)| self.directory.remove(&member.name()))?;
        self.directory.sync_segments()
    }

    fn put_in_place(&self, name: &str) -> Result<()> {
        self.directory.rename(REWRITE, name)?;
        self.directory.sync_segments()
    }
}
