//! Writing a damaged segment again, with all that can be read of it.

use std::collections::HashSet;

use larch_tree::{Link, Place};

use super::unread::keep_unread;
use crate::Result;
use crate::directory::{Directory, read_around_damage};
use crate::error::{unless_damaged, unless_unreadable};
use crate::segment::{Entry, MAX_FILE, Rewrite, Row, Segment, SegmentId, fingerprint, split};

/// What can be read of a sealed segment, which may be nothing.
pub(super) struct Remains {
    id: SegmentId,
    bytes: Vec<u8>,
    /// The footer's, except where the bytes have an intact entry that the footer does not give.
    rows: Vec<Row>,
    /// The ordinals of those entries.
    refound: HashSet<usize>,
    frames_end: u32,
    /// Whether some read failed.
    has_gaps: bool,
}

impl Remains {
    pub fn read(directory: &Directory, id: SegmentId) -> Result<Remains> {
        let (bytes, rows, refound) = Default::default();
        let mut remains = Remains { id, bytes, rows, refound, frames_end: 0, has_gaps: false };
        let Some(file) = unless_damaged(directory.open_segment(id))? else { return Ok(remains) };
        let mut end = file.size()?.min(MAX_FILE.into()) as u32;
        match unless_unreadable(Segment::open(directory, id))? {
            None => remains.has_gaps = true,
            Some(old) => {
                (end, remains.frames_end) = (old.trailer.rows_start, old.trailer.frames_end);
                for ordinal in 0..old.ordinal_limit() {
                    let row = unless_unreadable(old.row(ordinal))?;
                    remains.has_gaps |= row.is_none();
                    remains.rows.push(row.unwrap_or_default());
                }
            }
        }
        let (bytes, has_gaps) = read_around_damage(&*file, 0, end)?;
        (remains.bytes, remains.has_gaps) = (bytes, remains.has_gaps || has_gaps);
        remains.find_entries();
        Ok(remains)
    }

    /// An entry's checksum gives its place, so entries can be found with no footer. A mend appends, so the last counts.
    fn find_entries(&mut self) {
        let (mut offset, mut found) = (0, Vec::new());
        while offset < self.bytes.len() {
            let entry =
                Entry::identify(&self.bytes[offset..]).filter(|(place, _)| split(*place).0 == self.id);
            found.extend(entry.map(|(place, row)| (split(place).1, Row { offset: offset as u32, ..row })));
            offset += entry.map_or(1, |(_, row)| row.len.into());
        }
        for (ordinal, row) in found.into_iter().rev() {
            if self.intact(ordinal).is_none() {
                self.rows.resize(self.rows.len().max(ordinal + 1), Row::default());
                self.rows[ordinal] = row;
                self.refound.insert(ordinal);
            }
        }
    }

    /// The fingerprint of the intact entry at `ordinal`.
    fn intact(&self, ordinal: usize) -> Option<u64> {
        let row = self.rows.get(ordinal)?;
        let stored = self.bytes.get(row.span().start as usize..row.span().end as usize)?;
        Entry::is_intact(stored, row.fingerprint, self.id.place(ordinal)).then_some(row.fingerprint)
    }

    pub fn has_refound_any(&self) -> bool {
        !self.refound.is_empty()
    }

    /// Whether only the footer keeps this node from being read.
    pub fn has_refound(&self, link: &Link) -> bool {
        let ordinal = split(link.place).1;
        self.refound.contains(&ordinal) && self.intact(ordinal) == Some(fingerprint(link.hash))
    }

    /// Replaces the segment with these remains and `entries`.
    pub fn write_with(self, directory: &Directory, entries: &[(Place, Entry)]) -> Result<()> {
        let mut rewrite = Rewrite::begin(directory)?;
        rewrite.append(&self.bytes)?;
        rewrite.rows = self.rows;
        if self.has_gaps {
            keep_unread(directory, self.id)?;
        }
        for (place, entry) in entries {
            let mut stored = Vec::new();
            entry.write(*place, &mut stored);
            rewrite.put(split(*place).1, entry.fingerprint, &stored)?;
        }
        rewrite.finish(self.id, self.frames_end)
    }
}
