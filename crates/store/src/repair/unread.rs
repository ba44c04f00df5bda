//! The old files of segments that a mend could not read whole. What it missed is looked for in them.

use larch_tree::Place;

use crate::directory::Directory;
use crate::segment::{Entry, Row, Segment, SegmentId, split};
use crate::{Access, Result};

/// Followed by the segment's number, and by a count.
const UNREAD: &str = "unread-";

fn name(id: SegmentId, count: u32) -> String {
    format!("{UNREAD}{}-{count}", id.0)
}

/// Keeps the segment's present file, which is about to be replaced.
pub(super) fn keep_unread(directory: &Directory, id: SegmentId) -> Result<()> {
    let mut count = 0;
    while directory.size(&name(id, count))?.is_some() {
        count += 1;
    }
    directory.keep_as(&id.name(), &name(id, count))
}

/// The intact entry at `place`, if a kept file gives one now.
pub(crate) fn find_unread(directory: &Directory, place: Place) -> Option<(Row, Vec<u8>)> {
    let (id, ordinal) = split(place);
    let mut files = (0..).map_while(|count| directory.open(&name(id, count), Access::Read).ok());
    files.find_map(|file| {
        let segment = Segment::in_file(file, id, 0).ok()??;
        let row = segment.row(ordinal).ok()?;
        let stored = row.read(&*segment.file).ok()?;
        Entry::is_intact(&stored, row.fingerprint, place).then_some((row, stored))
    })
}

/// Removes the kept files of the segments that are gone.
pub(crate) fn remove_unread(directory: &Directory) -> Result<()> {
    for name in directory.disk.list(&directory.root)? {
        let number = name.strip_prefix(UNREAD).and_then(|rest| rest.split_once('-')?.0.parse().ok());
        if let Some(number) = number
            && directory.size(&SegmentId(number).name())?.is_none()
        {
            directory.remove(&name)?;
        }
    }
    Ok(())
}
