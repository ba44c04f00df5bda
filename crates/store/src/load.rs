//! Reading nodes from the disk, with few system calls and many reads in flight.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use larch_tree::{Link, Node, Place};

use crate::segment::{Entry, Row, Segment, split};
use crate::store::Core;
use crate::{DiskFile, Result};

/// Spans this close are read as one.
const READ_GAP: u32 = 4096;

/// Some bytes of a file.
type Span<'a> = (&'a dyn DiskFile, Range<u32>);

/// What is known of where a node lies.
enum Whereabouts {
    Found(Arc<dyn DiskFile>, Row),
    /// The row at this ordinal has yet to be read.
    InFooter(Arc<Segment>, usize),
}

/// Gives `take` the bytes of each span, by its index, unless they cannot be read. Neighbours share a read.
pub(crate) fn read_spans(spans: &[(usize, Span<'_>)], mut take: impl FnMut(usize, &[u8])) {
    let runs = spans.chunk_by(|(_, (file, left)), (_, (other, right))| {
        let follows = (left.end..=left.end.saturating_add(READ_GAP)).contains(&right.start);
        std::ptr::addr_eq(*file, *other) && (follows || left == right)
    });
    let runs = runs.map(|run| {
        let ((_, (file, first)), (_, (_, last))) = (&run[0], &run[run.len() - 1]);
        (*file, first.start..last.end, run)
    });
    let (runs, mut bytes, mut is_cold) = (runs.collect_vec(), Vec::new(), false);
    for (position, (file, whole, run)) in runs.iter().enumerate() {
        bytes.resize(whole.len(), 0);
        let later = &runs[position + 1..];
        // A hint costs a system call, so there are none until a read would have to wait.
        let is_read = !is_cold && !later.is_empty() && file.read_if_cached(&mut bytes, whole.start.into());
        if !is_read && !std::mem::replace(&mut is_cold, true) {
            for (file, whole, _) in later.iter().filter(|(_, whole, _)| !whole.is_empty()) {
                file.prefetch(whole.start.into(), whole.len() as u64);
            }
        }
        if is_read || file.read_exact_at(&mut bytes, whole.start.into()).is_ok() {
            for (index, (_, span)) in *run {
                take(*index, &bytes[(span.start - whole.start) as usize..][..span.len()]);
            }
        }
    }
}

impl Core {
    /// Loads nodes, in the order of `links`.
    pub fn load_together(&self, links: &[Link]) -> Vec<Result<Node>> {
        let mut nodes = links.iter().map(|_| None).collect_vec();
        self.visit_stored(links, |index, stored| nodes[index] = Entry::decode(stored, &links[index]).ok());
        // Any failure is met again, and reported, by reading that node alone.
        nodes.into_iter().zip(links).map(|(node, link)| node.map_or_else(|| self.load(link), Ok)).collect()
    }

    /// Lends the stored entry of each link that can be read, by its index. All the rows are read, then all the
    /// entries, so a cold batch waits for the disk twice.
    pub fn visit_stored(&self, links: &[Link], visit: impl FnMut(usize, &[u8])) {
        let found = links.iter().map(|link| self.whereabouts(link.place).ok()).collect_vec();
        let (mut blocks, mut rows) = (Vec::new(), vec![None; links.len()]);
        for (index, whereabouts) in found.iter().enumerate() {
            match whereabouts {
                Some(Whereabouts::Found(file, row)) => rows[index] = Some((&**file, *row)),
                Some(Whereabouts::InFooter(segment, ordinal)) => {
                    blocks.push((index, (&*segment.file, segment.block_of(*ordinal))));
                }
                None => {}
            }
        }
        read_spans(&blocks, |index, block| {
            if let Some(Whereabouts::InFooter(segment, ordinal)) = &found[index] {
                rows[index] = Some((&*segment.file, segment.learn_row(*ordinal, block)));
            }
        });
        let entries = rows
            .into_iter()
            .enumerate()
            .filter_map(|(index, row)| row.map(|(file, row)| (index, (file, row.span()))));
        read_spans(&entries.collect_vec(), visit);
    }

    pub fn load(&self, link: &Link) -> Result<Node> {
        let attempt = || Entry::decode(&self.stored(link.place)?, link);
        match attempt() {
            // Another process may have mended the segment since this one opened it.
            Err(error) if error.is_damage() => self.segments.close(split(link.place).0),
            outcome => return outcome,
        }
        attempt().map_err(|error| match error {
            crate::Error::Tree(_) => error,
            _ if error.is_failing_disk() => error,
            _ if error.is_damage() => {
                larch_tree::Error::Damaged { hash: link.hash, reason: "its segment is missing or unreadable" }
                    .into()
            }
            _ => error,
        })
    }

    pub fn stored(&self, place: Place) -> Result<Vec<u8>> {
        let (file, row) = self.locate(place)?;
        row.read(&*file)
    }

    pub fn locate(&self, place: Place) -> Result<(Arc<dyn DiskFile>, Row)> {
        match self.whereabouts(place)? {
            Whereabouts::Found(file, row) => Ok((file, row)),
            Whereabouts::InFooter(segment, ordinal) => Ok((segment.file.clone(), segment.row(ordinal)?)),
        }
    }

    fn whereabouts(&self, place: Place) -> Result<Whereabouts> {
        let (id, ordinal) = split(place);
        let segment = match self.segments.if_open(id) {
            Some(segment) => segment,
            None => {
                let unsealed =
                    if id.is_log() { self.log.locate(id, ordinal) } else { self.bulk.locate(id, ordinal) };
                if let Some((file, row)) = unsealed {
                    return Ok(Whereabouts::Found(file, row));
                }
                self.segments.open(id)?
            }
        };
        Ok(match segment.known_row(ordinal) {
            Some(row) => Whereabouts::Found(segment.file.clone(), row),
            None => Whereabouts::InFooter(segment, ordinal),
        })
    }
}
