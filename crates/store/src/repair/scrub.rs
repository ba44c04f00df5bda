//! Looking for rot a little at a time, in the order of the disk, holding nothing between steps.

use std::collections::BTreeSet;

use larch_tree::Link;
use serde::{Deserialize, Serialize};

use super::Damage;
use crate::error::unless_unreadable;
use crate::segment::{Entry, Row, Segment, SegmentId, split};
use crate::{DiskFile, Result, Store};

/// How far a scrub has come. It can be saved, and resumed by another process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrub {
    /// How many times it has been through the whole store.
    pub passes: u64,
    next_segment: u32,
}

impl Store {
    /// Checks the next segments' checksums: about `budget` bytes, and at least one segment.
    ///
    /// If one is wrong, and at the end of each pass, it also walks the inner nodes of all trees, to name
    /// the damaged nodes that matter and to notice segments that are gone.
    pub fn scrub(&self, scrub: &mut Scrub, budget: u64) -> Result<Vec<Damage>> {
        let segments = self.core.log.directory.segments()?;
        let mut rest = segments.iter().filter(|id| id.0 >= scrub.next_segment).peekable();
        let (mut suspects, mut spent) = (BTreeSet::new(), 0);
        while let Some(&id) = rest.next_if(|_| spent < budget.max(1)) {
            match unless_unreadable(self.check_segment(id))?.flatten() {
                Some(bytes) => spent += bytes,
                None => drop(suspects.insert(id)),
            }
        }
        let next = rest.next();
        let is_suspect = |link: &Link| {
            let id = split(link.place).0;
            suspects.contains(&id) || segments.binary_search(&id).is_err()
        };
        let damaged = if next.is_none() || !suspects.is_empty() {
            self.inspect(&is_suspect, None)?.damaged
        } else {
            Vec::new()
        };
        *scrub = Scrub {
            passes: scrub.passes + u64::from(next.is_none()),
            next_segment: next.map_or(0, |id| id.0),
        };
        Ok(damaged)
    }

    /// The bytes that it read, or `None` if an entry is damaged.
    fn check_segment(&self, id: SegmentId) -> Result<Option<u64>> {
        let (log, rows) = self.core.log.rows();
        if let Some((file, _)) = self.core.log.locate(id, 0).filter(|_| log == id) {
            return check_rows(&*file, id, &rows);
        }
        let segment = Segment::open(&self.core.log.directory, id)?;
        Ok(check_rows(&*segment.file, id, &segment.rows()?)?.filter(|_| !segment.hides_a_row()))
    }
}

fn check_rows(file: &dyn DiskFile, id: SegmentId, rows: &[Row]) -> Result<Option<u64>> {
    let mut bytes = 0;
    for (ordinal, row) in rows.iter().enumerate().filter(|(_, row)| row.len > 0 || row.fingerprint != 0) {
        if !Entry::is_intact(&row.read(file)?, row.fingerprint, id.place(ordinal)) {
            return Ok(None);
        }
        bytes += u64::from(row.len);
    }
    Ok(Some(bytes))
}
