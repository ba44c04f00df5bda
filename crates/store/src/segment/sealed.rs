//! Finding nodes in one sealed segment.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use parking_lot::Mutex;

use super::SegmentId;
use super::footer::{ROW, Row, Trailer};
use super::spans::{BLOCK_ROWS, Spans};
use crate::directory::{Directory, read_range};
use crate::{DiskFile, Result};

/// A whole footer costs about as much to read as this many of its blocks do one by one.
const MISSES_BEFORE_WHOLE: usize = 4;
/// The most memory for a row's span: if entries follow each other, and if a log's frames part them.
const ROOM_PER_ROW: [usize; 2] = [3, 7];

pub(crate) struct Segment {
    pub file: Arc<dyn DiskFile>,
    pub size: u64,
    pub trailer: Trailer,
    /// In a thin segment, the ordinal of each row.
    ordinals: Option<Box<[u32]>>,
    /// False if one has rotted, which would lead a binary search for others astray.
    ordinals_ascend: bool,
    /// What readers of nodes have learnt of each block of rows. Empty if that is not to be kept.
    spans: Box<[OnceLock<Spans>]>,
    misses: AtomicUsize,
    /// The block that [`Segment::row`] read last, with its number. Those who need whole rows take them in order.
    last_block: Mutex<Option<(usize, Vec<u8>)>>,
}

/// Whole blocks of a footer's rows.
pub(crate) struct Blocks(Range<usize>);

impl Segment {
    pub fn open(directory: &Directory, id: SegmentId) -> Result<Segment> {
        Segment::open_within(directory, id, 0)
    }

    /// It keeps the spans that it reads only if all of them would fit in `room` bytes.
    pub(super) fn open_within(directory: &Directory, id: SegmentId, room: usize) -> Result<Segment> {
        let file = directory.open_segment(id)?;
        Segment::in_file(file, id, room)?.ok_or_else(|| directory.corrupt(&id.name(), "no footer"))
    }

    /// `None` if the file has no footer.
    pub fn in_file(file: Arc<dyn DiskFile>, id: SegmentId, room: usize) -> Result<Option<Segment>> {
        let size = file.size()?;
        let Some(trailer) = Trailer::read(&*file, id, size)? else { return Ok(None) };
        let kept = if room_for_spans(trailer) <= room { trailer.count.div_ceil(BLOCK_ROWS) } else { 0 };
        let ordinals = trailer.read_ordinals(&*file)?;
        let ordinals_ascend = ordinals.iter().flatten().is_sorted_by(|left, right| left < right);
        let (spans, (misses, last_block)) =
            ((0..kept).map(|_| OnceLock::new()).collect(), Default::default());
        Ok(Some(Segment { file, size, trailer, ordinals, ordinals_ascend, spans, misses, last_block }))
    }

    /// The most memory that its spans may come to take.
    pub(super) fn room_for_rows(&self) -> usize {
        if self.spans.is_empty() { 0 } else { room_for_spans(self.trailer) }
    }

    /// One more than the highest ordinal that has a row.
    pub fn ordinal_limit(&self) -> usize {
        self.ordinals.iter().flatten().max().map_or(self.trailer.count, |highest| *highest as usize + 1)
    }

    /// Whether rot has given two rows one ordinal, so that only one can be found.
    pub fn hides_a_row(&self) -> bool {
        !self.ordinals_ascend && !self.ordinals.iter().flatten().all_unique()
    }

    /// Which row is that of `ordinal`, if any is.
    fn index_of(&self, ordinal: usize) -> Option<usize> {
        match &self.ordinals {
            None => (ordinal < self.trailer.count).then_some(ordinal),
            Some(ordinals) if self.ordinals_ascend => ordinals.binary_search(&(ordinal as u32)).ok(),
            Some(ordinals) => ordinals.iter().position(|other| *other as usize == ordinal),
        }
    }

    /// An empty row if there is no such node.
    pub fn row(&self, ordinal: usize) -> Result<Row> {
        let Some(index) = self.index_of(ordinal) else { return Ok(Row::default()) };
        let (number, mut last) = (index / BLOCK_ROWS, self.last_block.lock());
        let block = match last.take().filter(|(last, _)| *last == number) {
            Some((_, block)) => block,
            None => self.read(&Blocks(number..number + 1))?,
        };
        Ok(Row::decode(&last.insert((number, block)).1.as_chunks().0[index % BLOCK_ROWS]))
    }

    /// A row for each ordinal.
    pub fn rows(&self) -> Result<Vec<Row>> {
        (0..self.ordinal_limit()).map(|ordinal| self.row(ordinal)).collect()
    }

    /// Where a node lies, which is nowhere if it is gone.
    pub fn span(&self, ordinal: usize) -> Result<Range<u32>> {
        if let Some(span) = self.known_span(ordinal) {
            return Ok(span);
        }
        let (_, blocks) = self.blocks_to_read([ordinal].into_iter()).remove(0);
        // A bad sector elsewhere in the footer must not hide this node.
        let Ok(bytes) = self.read(&blocks) else { return Ok(self.row(ordinal)?.span()) };
        self.learn(&blocks, &bytes);
        Ok(self.span_in(&blocks, &bytes, ordinal))
    }

    /// The span, if that takes no read.
    pub fn known_span(&self, ordinal: usize) -> Option<Range<u32>> {
        let Some(index) = self.index_of(ordinal) else { return Some(0..0) };
        Some(self.spans.get(index / BLOCK_ROWS)?.get()?.get(index % BLOCK_ROWS))
    }

    /// The blocks that have the rows of `ordinals`, each with how many of those in turn it serves. A segment that
    /// proves to be in demand has its whole footer read, and tried no more if that fails.
    pub fn blocks_to_read(&self, ordinals: impl Iterator<Item = usize>) -> Vec<(usize, Blocks)> {
        let numbers = ordinals.map(|ordinal| self.index_of(ordinal).unwrap_or(0) / BLOCK_ROWS);
        let blocks = numbers.dedup_with_count().map(|(count, it)| (count, Blocks(it..it + 1))).collect_vec();
        let before = self.misses.fetch_add(blocks.len(), Relaxed);
        if self.spans.is_empty() || !(before..before + blocks.len()).contains(&MISSES_BEFORE_WHOLE) {
            return blocks;
        }
        vec![(blocks.iter().map(|(count, _)| count).sum(), Blocks(0..self.spans.len()))]
    }

    /// Where they lie in the file.
    pub fn bytes_of(&self, Blocks(blocks): &Blocks) -> Range<u32> {
        let offset = |block: usize| ((block * BLOCK_ROWS).min(self.trailer.count) * ROW) as u32;
        self.trailer.rows_start + offset(blocks.start)..self.trailer.rows_start + offset(blocks.end)
    }

    fn read(&self, blocks: &Blocks) -> Result<Vec<u8>> {
        let bytes = self.bytes_of(blocks);
        read_range(&*self.file, bytes.start, bytes.len() as u32)
    }

    /// Keeps the spans of `blocks`, given their bytes.
    pub fn learn(&self, Blocks(blocks): &Blocks, bytes: &[u8]) {
        for (slot, block) in self.spans.iter().skip(blocks.start).zip(bytes.chunks(BLOCK_ROWS * ROW)) {
            slot.get_or_init(|| Spans::of(block.as_chunks().0.iter().map(Row::decode)));
        }
    }

    /// A node's span, given the bytes of the blocks that [`Segment::blocks_to_read`] named for it.
    pub fn span_in(&self, Blocks(blocks): &Blocks, bytes: &[u8], ordinal: usize) -> Range<u32> {
        let span = |index: usize| Row::decode(&bytes.as_chunks().0[index - blocks.start * BLOCK_ROWS]).span();
        self.index_of(ordinal).map_or(0..0, span)
    }
}

fn room_for_spans(trailer: Trailer) -> usize {
    trailer.count * ROOM_PER_ROW[usize::from(trailer.frames_end != 0)]
}
