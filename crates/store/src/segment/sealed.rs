//! Reading sealed segments, through a bounded set of open files.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use quick_cache::sync::Cache;

use super::SegmentId;
use super::footer::{ROW, Row, Trailer};
use crate::directory::{Directory, read_range};
use crate::processes::{Shared, Word};
use crate::{Access, DiskFile, Result};

const MAX_OPEN_SEGMENTS: usize = 128;
/// Rows are read this many at a time, when first needed.
const BLOCK_ROWS: usize = 1024;

pub(crate) struct Segment {
    pub file: Arc<dyn DiskFile>,
    pub size: u64,
    pub trailer: Trailer,
    blocks: Box<[OnceLock<Vec<u8>>]>,
}

impl Segment {
    pub fn open(directory: &Directory, id: SegmentId) -> Result<Segment> {
        let file = directory.open(&id.name(), Access::Read)?;
        let size = file.size()?;
        let trailer =
            Trailer::read(&*file, id, size)?.ok_or_else(|| directory.corrupt(&id.name(), "no footer"))?;
        let blocks = (0..trailer.count.div_ceil(BLOCK_ROWS)).map(|_| OnceLock::new()).collect();
        Ok(Segment { file, size, trailer, blocks })
    }

    fn read_rows(&self, first: usize, count: usize) -> Result<Vec<u8>> {
        read_range(&*self.file, self.trailer.rows_start + (first * ROW) as u32, (count * ROW) as u32)
    }

    /// An empty row if there is no such node.
    pub fn row(&self, ordinal: usize) -> Result<Row> {
        if ordinal >= self.trailer.count {
            return Ok(Row::default());
        }
        let (slot, first) = (&self.blocks[ordinal / BLOCK_ROWS], ordinal - ordinal % BLOCK_ROWS);
        let block = match slot.get() {
            Some(block) => block,
            None => {
                let block = self.read_rows(first, BLOCK_ROWS.min(self.trailer.count - first))?;
                slot.get_or_init(|| block)
            }
        };
        Ok(Row::decode(&block.as_chunks().0[ordinal - first]))
    }

    pub fn rows(&self) -> Result<Vec<Row>> {
        Ok(self.read_rows(0, self.trailer.count)?.as_chunks().0.iter().map(Row::decode).collect())
    }
}

/// The sealed segments that were read lately.
///
/// An open file stays right for every node that anyone may still ask for, even after the segment is
/// rewritten. It is closed then only so that the old file's room is freed.
pub(crate) struct Segments {
    directory: Directory,
    shared: Arc<Shared>,
    open: Cache<SegmentId, Arc<Segment>>,
    rewrites_seen: AtomicU64,
}

impl Segments {
    pub fn new(directory: Directory, shared: Arc<Shared>) -> Segments {
        Segments { directory, shared, open: Cache::new(MAX_OPEN_SEGMENTS), rewrites_seen: AtomicU64::new(0) }
    }

    pub fn if_open(&self, id: SegmentId) -> Option<Arc<Segment>> {
        self.close_if_rewritten();
        self.open.get(&id)
    }

    pub fn open(&self, id: SegmentId) -> Result<Arc<Segment>> {
        let segment = Arc::new(Segment::open(&self.directory, id)?);
        self.open.insert(id, segment.clone());
        Ok(segment)
    }

    pub fn close(&self, id: SegmentId) {
        self.open.remove(&id);
    }

    pub fn close_all(&self) {
        self.open.clear();
    }

    pub fn close_if_rewritten(&self) {
        let rewrites = self.shared.get(Word::Rewrites);
        if self.rewrites_seen.load(SeqCst) != rewrites
            && self.rewrites_seen.swap(rewrites, SeqCst) != rewrites
        {
            self.close_all();
        }
    }

    /// Tells every process that a segment was replaced or removed.
    pub fn announce_rewrite(&self) {
        self.shared.increment(Word::Rewrites);
        self.close_if_rewritten();
    }
}
