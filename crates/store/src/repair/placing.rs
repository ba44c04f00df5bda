//! Finding places for the children of a mended node. A peer gives only their hashes.

use std::collections::{BTreeMap, HashMap, HashSet};

use larch_tree::{Link, Place};

use super::unread::{keep_unread, note_unplaced};
use crate::error::unless_unreadable;
use crate::segment::{Entry, Row, Segment, SegmentId, fingerprint, write_footer};
use crate::{Error, Result, Store};

/// What lies under one copy of a node, best first. A footer lists dead copies too.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Below {
    Whole,
    /// Some nodes are damaged, or were collected. They can be mended in their places.
    Gaps,
    /// It names a place that another node has, as a copy that a power cut left behind may.
    Clash,
}

impl Store {
    /// Looks the children up in the footers, by fingerprint. One that is in none gets an empty place, to be mended in turn.
    pub(super) fn place_children(
        &self,
        children: Vec<Link>,
        shunned: &HashSet<u64>,
    ) -> Result<HashMap<u64, Place>> {
        let directory = &self.core.log.directory;
        let mut sought: BTreeMap<u64, Link> =
            children.into_iter().map(|it| (fingerprint(it.hash), it)).collect();
        let (mut found, mut unread) = (HashMap::new(), Vec::new());
        // Oldest first: the place that the node named is likely the first that the child ever had.
        for id in directory.segments()? {
            if sought.is_empty() {
                break;
            }
            let rows = Segment::open(directory, id).and_then(|segment| segment.rows());
            unread.extend(rows.as_ref().is_err_and(Error::is_failing_disk).then_some(id));
            for (ordinal, Row { fingerprint, .. }) in unless_unreadable(rows)?.iter().flatten().enumerate() {
                let place = id.place(ordinal);
                let Some(&link) = sought.get(fingerprint).filter(|_| !shunned.contains(&place.0)) else {
                    continue;
                };
                match self.below(&Link { place, ..link })? {
                    Below::Whole => {
                        sought.remove(fingerprint);
                        found.insert(*fingerprint, place);
                    }
                    Below::Gaps => _ = found.entry(*fingerprint).or_insert(place),
                    Below::Clash => {}
                }
            }
        }
        let missing = Vec::from_iter(sought.into_keys().filter(|it| !found.contains_key(it)));
        if !missing.is_empty() {
            unread.into_iter().try_for_each(|id| keep_unread(directory, id))?;
            let id = self.make_empty_places(&missing)?;
            note_unplaced(directory, id)?;
            found.extend(missing.into_iter().enumerate().map(|(ordinal, key)| (key, id.place(ordinal))));
        }
        Ok(found)
    }

    /// It reads only footers and nodes with children.
    fn below(&self, link: &Link) -> Result<Below> {
        let Some((file, row)) = unless_unreadable(self.core.locate(link.place))? else {
            return Ok(Below::Gaps);
        };
        if row.fingerprint != fingerprint(link.hash) {
            let stored = unless_unreadable(row.read(&*file))?.unwrap_or_default();
            return Ok(if Entry::is_intact(&stored, row.fingerprint, link.place) {
                Below::Clash
            } else {
                Below::Gaps
            });
        }
        if row.len == 0 || !link.has_children() {
            return Ok(if row.len == 0 { Below::Gaps } else { Below::Whole });
        }
        let Some(node) = unless_unreadable(self.core.load(link))? else { return Ok(Below::Gaps) };
        node.children().try_fold(Below::Whole, |worst, child| Ok(worst.max(self.below(&child)?)))
    }

    /// A new segment with an ordinal for each in turn.
    fn make_empty_places(&self, fingerprints: &[u64]) -> Result<SegmentId> {
        let log = &self.core.log;
        let (pin, file) = SegmentId::create_bulk(&log.directory, &log.shared, &log.pins)?;
        let rows =
            Vec::from_iter(fingerprints.iter().map(|&fingerprint| Row { fingerprint, ..Row::default() }));
        write_footer(&*file, pin.segment, 0, &rows, 0)?;
        log.directory.sync_segments()?;
        Ok(pin.segment)
    }
}
