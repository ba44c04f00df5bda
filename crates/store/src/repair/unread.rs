//! The old files of segments that a mend could not read whole. What it missed is looked for in them.

use std::sync::Arc;

use larch_tree::Place;

use crate::directory::Directory;
use crate::segment::{Entry, Group, GroupId, Row, Segment, SegmentId, split};
use crate::{Access, DiskFile, Result};

/// Followed by the segment's number, and by a count.
const UNREAD: &str = "unread-";
/// Followed by a segment's number. The file is empty.
const UNPLACED: &str = "unplaced-";

fn name(id: SegmentId, count: u32) -> String {
    format!("{UNREAD}{}-{count}", id.0)
}

/// Keeps the segment's present file, whatever becomes of the segment.
pub(super) fn keep_unread(directory: &Directory, id: SegmentId) -> Result<()> {
    let mut count = 0;
    while directory.size(&name(id, count))?.is_some() {
        count += 1;
    }
    directory.file_of(id)?.map_or(Ok(()), |file| directory.keep_as(&file, &name(id, count)))
}

/// A kept file is the segment's own, or its group's.
fn in_kept_file(file: Arc<dyn DiskFile>, id: SegmentId) -> Option<Segment> {
    let alone = |file| Segment::in_file(file, id, 0).ok()?;
    alone(file.clone()).or_else(|| alone(Group::in_file(file, GroupId::of(id)).ok()??.member(id)?))
}

/// Notes that the children which a mend gave empty places in segment `id` may be in a kept file, if there is one.
pub(super) fn note_unplaced(directory: &Directory, id: SegmentId) -> Result<()> {
    if kept_files(directory)?.is_empty() {
        return Ok(());
    }
    directory.open(&format!("{UNPLACED}{}", id.0), Access::CreateNew)?.sync()?;
    directory.sync_root()
}

/// Each with the segment that it was.
fn kept_files(directory: &Directory) -> Result<Vec<(SegmentId, String)>> {
    let segment = |name: &str| name.strip_prefix(UNREAD)?.split_once('-')?.0.parse().ok().map(SegmentId);
    let names = directory.disk.list(&directory.root)?.into_iter();
    Ok(names.filter_map(|name| Some((segment(&name)?, name))).collect())
}

/// The intact entry for `place`, if a kept file gives one now. The `fingerprint` matters only for a place that was empty.
pub(crate) fn find_unread(directory: &Directory, place: Place, fingerprint: u64) -> Option<(Row, Vec<u8>)> {
    let id = split(place).0;
    let read = |segment: &Segment, place: Place| {
        let row = segment.row(split(place).1).ok()?;
        let stored = row.read(&*segment.file).ok()?;
        Entry::is_intact(&stored, row.fingerprint, place).then_some((row, stored))
    };
    let mut own = (0..).map_while(|count| directory.open(&name(id, count), Access::Read).ok());
    own.find_map(|file| read(&in_kept_file(file, id)?, place)).or_else(|| {
        directory.size(&format!("{UNPLACED}{}", id.0)).ok()??;
        kept_files(directory).ok()?.into_iter().find_map(|(other, name)| {
            let segment = in_kept_file(directory.open(&name, Access::Read).ok()?, other)?;
            let is_sought = |it: &usize| segment.row(*it).is_ok_and(|row| row.fingerprint == fingerprint);
            let found = other.place((0..segment.ordinal_limit()).find(is_sought)?);
            let (row, mut stored) = read(&segment, found)?;
            Entry::restamp(&mut stored, found, place);
            Some((row, stored))
        })
    })
}

/// Removes the kept files that no segment can need.
pub(crate) fn remove_unread(directory: &Directory) -> Result<()> {
    let is_gone = |id: SegmentId| directory.file_of(id).map(|file| file.is_none());
    for name in directory.disk.list(&directory.root)? {
        if let Some(id) = name.strip_prefix(UNPLACED).and_then(|number| number.parse().ok()) {
            if !is_gone(SegmentId(id))? {
                return Ok(());
            }
            directory.remove(&name)?;
        }
    }
    for (id, name) in kept_files(directory)? {
        if is_gone(id)? {
            directory.remove(&name)?;
        }
    }
    Ok(())
}
