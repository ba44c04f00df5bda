//! The sealed segments that a process keeps open, within bounds on files and on memory.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::RwLock;

use super::{Segment, SegmentId};
use crate::Result;
use crate::directory::Directory;
use crate::load::Gap;
use crate::processes::{Shared, Word};

/// A store may keep this many segments open, whatever the process's other stores do.
const FEWEST_OPEN: usize = 128;
/// Enough for a terabyte.
const MOST_OPEN: usize = 1 << 16;

static OPEN_IN_PROCESS: AtomicUsize = AtomicUsize::new(0);

/// Counts as one of the process's open segments.
struct Counted(Arc<Segment>);

impl Counted {
    fn new(segment: Arc<Segment>) -> Counted {
        OPEN_IN_PROCESS.fetch_add(1, Relaxed);
        Counted(segment)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        OPEN_IN_PROCESS.fetch_sub(1, Relaxed);
    }
}

#[derive(Default)]
struct Open {
    segments: HashMap<SegmentId, Counted, foldhash::fast::FixedState>,
    oldest_first: VecDeque<SegmentId>,
    room_taken: usize,
}

impl Open {
    fn remove(&mut self, id: SegmentId) -> Option<Counted> {
        let removed = self.segments.remove(&id)?;
        self.oldest_first.remove(self.oldest_first.iter().position(|other| *other == id)?);
        self.room_taken -= removed.0.room_for_rows();
        Some(removed)
    }
}

/// The sealed segments that were read lately.
///
/// An open file stays right for every node that anyone may still ask for, even after the segment is
/// rewritten. It is closed then only so that the old file's room is freed.
pub(crate) struct Segments {
    directory: Directory,
    shared: Arc<Shared>,
    open: RwLock<Open>,
    files_to_spare: usize,
    /// Segments that are opened once this is taken have their rows read each time.
    room_for_rows: usize,
    rewrites_seen: AtomicU64,
    pub gap: Gap,
}

impl Segments {
    pub fn new(directory: Directory, shared: Arc<Shared>, room_for_rows: usize) -> Segments {
        // Each segment may come to need a second handle, for direct reads.
        let files_to_spare = (directory.disk.files_to_spare() / 2).min(MOST_OPEN);
        let (open, rewrites_seen, gap) = Default::default();
        Segments { directory, shared, open, files_to_spare, room_for_rows, rewrites_seen, gap }
    }

    /// How many a thread may hold besides, so that all threads together stay within the same bound again.
    pub fn most_for_one_thread(&self) -> usize {
        (self.files_to_spare.max(FEWEST_OPEN) / (2 * rayon::current_num_threads())).max(1)
    }

    pub fn if_open(&self, id: SegmentId) -> Option<Arc<Segment>> {
        self.close_if_rewritten();
        self.open.read().segments.get(&id).map(|Counted(segment)| segment.clone())
    }

    pub fn open(&self, id: SegmentId) -> Result<Arc<Segment>> {
        let room = self.room_for_rows.saturating_sub(self.open.read().room_taken);
        let segment = Arc::new(Segment::open_within(&self.directory, id, room)?);
        let mut open = self.open.write();
        let is_full =
            open.segments.len() >= FEWEST_OPEN && OPEN_IN_PROCESS.load(Relaxed) >= self.files_to_spare;
        let closed = open.remove(id).or_else(|| {
            let oldest = *open.oldest_first.front().filter(|_| is_full)?;
            open.remove(oldest)
        });
        open.room_taken += segment.room_for_rows();
        open.oldest_first.push_back(id);
        open.segments.insert(id, Counted::new(segment.clone()));
        // Closing a file is a system call, which readers need not wait for.
        drop((open, closed));
        Ok(segment)
    }

    pub fn close(&self, id: SegmentId) {
        let _closed = self.open.write().remove(id);
    }

    pub fn close_all(&self) {
        let _closed = std::mem::take(&mut *self.open.write());
    }

    pub fn close_if_rewritten(&self) {
        let rewrites = self.shared.get(Word::Rewrites);
        if self.rewrites_seen.load(SeqCst) != rewrites
            && self.rewrites_seen.swap(rewrites, SeqCst) != rewrites
        {
            let closed = std::mem::take(&mut *self.open.write());
            if !closed.segments.is_empty() {
                self.directory.disk.close_soon(Box::new(closed));
            }
        }
    }

    /// Tells every process that a segment was replaced or removed.
    pub fn announce_rewrite(&self) {
        // Here and now, because on a full disk the next rewrite needs the room.
        self.close_all();
        // Those who are not told only keep old files open for longer.
        _ = self.shared.increment(Word::Rewrites);
        self.close_if_rewritten();
    }
}
