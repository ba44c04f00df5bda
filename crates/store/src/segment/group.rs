//! Groups: many small sealed segments in one file. A node's place never changes, so segments cannot be merged, and a
//! store that takes small writes for years would otherwise keep a file for each few nodes that outlive the rest.
//!
//! A segment's own file, if it has one, counts in place of its part of a group. So a mend never changes a group.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SegmentId;
use crate::directory::{Directory, read_range};
use crate::{Access, DirectRead, DiskFile, Error, FileId, Lock, Result, SharedWords};

const SEGMENTS_PER_GROUP: u32 = 1000;
const SUFFIX: &str = "-group";
/// A length for each segment, and a checksum. One copy starts the file and one ends it.
pub(super) const TABLE: u32 = 4 * SEGMENTS_PER_GROUP + 8;

/// The logs in a range of numbers, or the other segments there. So no file has both copies of the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct GroupId {
    first: SegmentId,
}

impl GroupId {
    pub fn of(SegmentId(number): SegmentId) -> GroupId {
        GroupId { first: SegmentId(number - number % (2 * SEGMENTS_PER_GROUP) + number % 2) }
    }

    /// Its path within the store's directory.
    pub fn name(self) -> String {
        self.first.name() + SUFFIX
    }

    pub fn parse(file_name: &str) -> Option<GroupId> {
        let first = SegmentId::parse(file_name.strip_suffix(SUFFIX)?)?;
        Some(GroupId::of(first)).filter(|it| it.first == first)
    }

    /// Whether all its numbers are in use or past, in a store that has come to that `log`.
    pub fn is_behind(self, log: SegmentId) -> bool {
        log.0.saturating_sub(self.first.0) >= 2 * SEGMENTS_PER_GROUP
    }

    fn segments(self) -> impl Iterator<Item = SegmentId> {
        (self.first.0..=u32::MAX).step_by(2).take(SEGMENTS_PER_GROUP as usize).map(SegmentId)
    }

    /// The table for members of those lengths.
    pub(super) fn table(self, members: &[(SegmentId, u32)]) -> Vec<u8> {
        let mut lengths = [[0; 4]; SEGMENTS_PER_GROUP as usize];
        for (id, length) in members {
            lengths[(id.0 / 2 % SEGMENTS_PER_GROUP) as usize] = length.to_le_bytes();
        }
        [lengths.as_flattened(), &self.checksum(lengths.as_flattened())].concat()
    }

    fn checksum(self, lengths: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(lengths, self.first.0.into()).to_le_bytes()
    }
}

pub(crate) struct Group {
    file: Arc<dyn DiskFile>,
    pub size: u64,
    /// Ascending.
    members: Vec<(SegmentId, Range<u64>)>,
}

impl Group {
    /// What its file takes beside its members.
    pub const OVERHEAD: u64 = 2 * TABLE as u64;

    /// `None` if there is no such file.
    pub fn open(directory: &Directory, id: GroupId) -> Result<Option<Group>> {
        match directory.open(&id.name(), Access::Read) {
            Err(Error::Io(error)) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => {
                Group::in_file(file?, id)?.ok_or_else(|| directory.corrupt(&id.name(), "no table")).map(Some)
            }
        }
    }

    /// `None` unless a copy of the table is sound.
    pub fn in_file(file: Arc<dyn DiskFile>, id: GroupId) -> Result<Option<Group>> {
        let size = file.size()?;
        let Some(last) = u32::try_from(size).ok().and_then(|size| size.checked_sub(TABLE)) else {
            return Ok(None);
        };
        let table_at = |offset| -> Result<_> {
            let mut lengths = read_range(&*file, offset, TABLE)?;
            let checksum = lengths.split_off(4 * SEGMENTS_PER_GROUP as usize);
            Ok((checksum == id.checksum(&lengths)).then_some(lengths))
        };
        let lengths = match table_at(0) {
            Ok(Some(first)) => Some(first),
            first => table_at(last)?.map_or(first, |second| Ok(Some(second)))?,
        };
        let (Some(lengths), mut end) = (lengths, u64::from(TABLE)) else { return Ok(None) };
        let spans = lengths.as_chunks().0.iter().map(|length| {
            let start = end;
            end += u64::from(u32::from_le_bytes(*length));
            start..end
        });
        let members = id.segments().zip(spans).filter(|(_, span)| !span.is_empty()).collect();
        Ok(Some(Group { file, size, members }))
    }

    pub fn segments(&self) -> impl Iterator<Item = SegmentId> {
        self.members.iter().map(|(id, _)| *id)
    }

    /// A segment's bytes, as if they were a file.
    pub fn member(&self, id: SegmentId) -> Option<Arc<dyn DiskFile>> {
        let position = self.members.binary_search_by_key(&id, |(id, _)| *id).ok()?;
        Some(Arc::new(Member { file: self.file.clone(), span: self.members[position].1.clone() }))
    }
}

/// A part of a file, which can only be read.
struct Member {
    file: Arc<dyn DiskFile>,
    span: Range<u64>,
}

impl Member {
    /// Where so many bytes from `offset` lie in the whole file, and how many of them are this member's.
    fn locate(&self, offset: u64, length: usize) -> (u64, usize) {
        let start = self.span.start.saturating_add(offset).min(self.span.end);
        (start, (self.span.end - start).min(length as u64) as usize)
    }
}

fn read_only<T>() -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "a segment in a group can only be read"))
}

impl DiskFile for Member {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let (start, length) = self.locate(offset, buffer.len());
        self.file.read_at(&mut buffer[..length], start)
    }

    fn read_if_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        let (start, length) = self.locate(offset, buffer.len());
        length == buffer.len() && self.file.read_if_cached(buffer, start)
    }

    fn direct_read(&self, bytes: Range<u64>) -> Option<DirectRead<'_>> {
        let [start, end] = [bytes.start, bytes.end].map(|offset| self.span.start + offset);
        (end <= self.span.end).then(|| self.file.direct_read(start..end))?
    }

    fn prefetch(&self, offset: u64, len: u64) {
        self.file.prefetch(self.span.start + offset, len);
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.span.end - self.span.start)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn identity(&self) -> io::Result<FileId> {
        self.file.identity()
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        read_only()
    }

    fn set_len(&self, _: u64) -> io::Result<()> {
        read_only()
    }

    fn lock(&self, _: Lock) -> io::Result<()> {
        read_only()
    }

    fn try_lock(&self, _: Lock) -> io::Result<bool> {
        read_only()
    }

    fn unlock(&self) -> io::Result<()> {
        read_only()
    }

    fn share(&self, _: u64) -> io::Result<Box<dyn SharedWords>> {
        read_only()
    }
}
