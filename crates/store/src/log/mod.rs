//! The log: the one unsealed segment that all processes append small writes and commits to.
//!
//! Appending takes one lock and syncing another, so commits from any threads and processes share a sync.
//! Readers take neither, and read only up to the shared durable position.

mod append;
mod frame;
mod head;
mod history;
mod in_place;
mod mirror;
mod recover;
mod rotate;
mod salvage;
mod spare;
mod sync;
mod tail;
mod upgrade;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::{Condvar, Mutex};

pub(crate) use frame::Position;
pub(crate) use head::{ACKNOWLEDGED, DRAFT_HEAD, HEAD, read_head};
pub(crate) use history::History;
pub(crate) use rotate::{FIRST_FRAME, create_first};
pub use salvage::{Later, Salvaged};
use tail::Tail;

use crate::catalog::Catalog;
use crate::directory::Directory;
use crate::processes::{FairLock, Pin, Pinned, Pins, PlainLock, Shared, Word};
use crate::reserve::Reserve;
use crate::segment::{Row, SegmentId};
use crate::{DiskFile, Options, Result};

pub(crate) struct Log {
    pub directory: Directory,
    pub options: Options,
    pub reserve: Reserve,
    pub shared: Arc<Shared>,
    pub pins: Arc<Pins>,
    acknowledged: head::Acknowledged,
    lookout: in_place::Lookout,
    door: PlainLock,
    append_lock: FairLock,
    sync_lock: FairLock,
    tail: Mutex<Tail>,
    /// Whether a thread of this process is syncing for the others.
    has_leader: Mutex<bool>,
    synced: Condvar,
    /// How many this process has made.
    commits: AtomicU64,
}

impl Log {
    /// The newest durable catalog, and the pin that keeps all that it reaches.
    pub fn snapshot(&self) -> Result<(Pin, Arc<Catalog>)> {
        self.look_out()?;
        loop {
            let durable = self.shared.position(Word::Durable);
            let pin = self.pins.snapshot(durable)?;
            let mut tail = self.tail.lock();
            // A collector keeps the current log, and reads the pins after it has made another current.
            // So if this log is current still, any collector either keeps it or will see the pin.
            if self.shared.position(Word::Durable).log == durable.log {
                let Err(error) = self.follow(&mut tail, durable, durable) else {
                    return Ok((pin, tail.visible(durable).clone()));
                };
                // A read-only store has no pin that counts, so that log may have been collected just now.
                drop(tail);
                self.look_out()?;
                if self.shared.position(Word::Durable).log == durable.log {
                    return Err(error);
                }
            }
        }
    }

    /// The same, if this process has read that far and nobody is using the tail.
    pub fn snapshot_at_once(&self) -> Option<(Pin, Arc<Catalog>)> {
        self.directory.require_not_displaced().ok().filter(|()| !self.is_look_due())?;
        let durable = self.shared.position(Word::Durable);
        let (pin, mut tail) = (self.pins.snapshot(durable).ok()?, self.tail.try_lock()?);
        let is_read = tail.end().log == durable.log && tail.end() >= durable;
        (is_read && self.shared.position(Word::Durable).log == durable.log)
            .then(|| (pin, tail.visible(durable).clone()))
    }

    /// As [`snapshot`](Log::snapshot), with the commits that are not yet durable.
    pub fn snapshot_ahead(&self) -> Result<(Pin, Arc<Catalog>)> {
        if self.shared.get(Word::Appending) == 0
            && self.shared.position(Word::LastCommit) <= self.shared.position(Word::Durable)
        {
            return self.snapshot();
        }
        // A collector reads the pins under this lock too.
        let appender = self.appender()?;
        Ok((self.pins.snapshot(self.shared.position(Word::Durable))?, appender.newest()))
    }

    pub fn needs_folding(&self) -> bool {
        self.tail.lock().newest.needs_folding(&self.options)
    }

    /// Reads on to `end`, in a later log if need be.
    fn follow(&self, tail: &mut Tail, end: Position, durable: Position) -> Result<()> {
        if tail.end().log < end.log {
            let mut next = Tail::open(&self.directory, end.log)?;
            next.read_to(&self.directory, end, durable)?;
            *tail = next;
        }
        tail.read_to(&self.directory, end, durable)
    }

    /// Where a node lies, if `id` is the log that this process is reading.
    pub fn locate(&self, id: SegmentId, ordinal: usize) -> Option<(Arc<dyn DiskFile>, Row)> {
        let tail = self.tail.lock();
        (tail.end().log == id)
            .then(|| (tail.file.clone(), tail.rows.get(ordinal).copied().unwrap_or_default()))
    }

    /// The current log, with the rows that this process has read.
    pub fn rows(&self) -> (SegmentId, Vec<Row>) {
        let tail = self.tail.lock();
        (tail.end().log, tail.rows.clone())
    }

    pub fn pinned(&self) -> Result<Pinned> {
        let _door = self.door.lock()?;
        Pinned::read(&self.pins)
    }
}
