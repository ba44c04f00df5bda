//! The sealed segments that a process keeps open, within bounds on files and on memory.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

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

/// What is open, and how to tell that some of it may be out of date.
struct Files {
    directory: Directory,
    shared: Arc<Shared>,
    open: RwLock<Open>,
    rewrites_seen: AtomicU64,
}

impl Files {
    fn close_if_rewritten(&self) {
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
}

/// The sealed segments that were read lately.
///
/// An open file stays right for every node that anyone may still ask for, even after the segment is
/// rewritten. It is closed then only so that the old file's room is freed.
pub(crate) struct Segments {
    files: Arc<Files>,
    /// Closes them for a program that has read, and then makes no call for hours.
    closer: OnceLock<Box<dyn Send + Sync>>,
    files_to_spare: usize,
    /// Segments that are opened once this is taken have their rows read each time.
    room_for_rows: usize,
    pub gap: Gap,
}

impl Segments {
    pub fn new(directory: Directory, shared: Arc<Shared>, room_for_rows: usize) -> Segments {
        // Each segment may come to need a second handle, for direct reads.
        let files_to_spare = (directory.disk.files_to_spare() / 2).min(MOST_OPEN);
        let (open, rewrites_seen, closer, gap) = Default::default();
        let files = Arc::new(Files { directory, shared, open, rewrites_seen });
        Segments { files, closer, files_to_spare, room_for_rows, gap }
    }

    /// How many a thread may hold besides, so that all threads together stay within the same bound again.
    pub fn most_for_one_thread(&self) -> usize {
        (self.files_to_spare.max(FEWEST_OPEN) / (2 * rayon::current_num_threads())).max(1)
    }

    pub fn if_open(&self, id: SegmentId) -> Option<Arc<Segment>> {
        self.close_if_rewritten();
        self.files.open.read().segments.get(&id).map(|Counted(segment)| segment.clone())
    }

    pub fn open(&self, id: SegmentId) -> Result<Arc<Segment>> {
        self.closer.get_or_init(|| {
            let files = self.files.clone();
            self.files.directory.disk.call_now_and_then(Box::new(move || files.close_if_rewritten()))
        });
        let room = self.room_for_rows.saturating_sub(self.files.open.read().room_taken);
        let segment = Arc::new(Segment::open_within(&self.files.directory, id, room)?);
        let mut open = self.files.open.write();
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
        let _closed = self.files.open.write().remove(id);
    }

    pub fn close_all(&self) {
        let _closed = std::mem::take(&mut *self.files.open.write());
    }

    pub fn close_if_rewritten(&self) {
        self.files.close_if_rewritten();
    }

    /// Tells every process that a segment was replaced or removed.
    pub fn announce_rewrite(&self) {
        // Here and now, because on a full disk the next rewrite needs the room.
        self.close_all();
        // Those who are not told only keep old files open for longer.
        _ = self.files.shared.increment(Word::Rewrites);
        self.close_if_rewritten();
    }
}
