//! Online collection: mark what records and sessions reach, then sweep one segment at a time.

mod copy;
mod mark;
mod sweep;

use std::collections::BTreeSet;

pub(crate) use copy::{Haste, copy_from, copy_live};

use crate::log::Position;
use crate::processes::Word;
use crate::reserve::{Released, Reserve};
use crate::segment::REWRITE;
use crate::{Error, OnProgress, Result, Stage, Store};

/// What a collection did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Collected {
    /// By how much the store's segments shrank.
    pub freed_bytes: u64,
    /// How many nodes are still reachable.
    pub live_nodes: u64,
    /// Segments that held nothing live.
    pub removed_segments: u64,
    /// Segments that were written again without their dead nodes.
    pub rewritten_segments: u64,
    /// Segments that hold live nodes but are missing or unreadable, and were left for repair.
    pub damaged_segments: u64,
}

/// The sessions that all processes had at one moment. Until they end, no collection frees what they have seen or written.
#[derive(Clone)]
pub struct OpenSessions {
    store: Store,
    begun_by: Position,
}

impl OpenSessions {
    /// A later session counts as one of them if nothing was committed in between.
    pub fn have_ended(&self) -> Result<bool> {
        Ok(self.store.core.log.pinned()?.oldest > self.begun_by)
    }
}

impl Store {
    /// `None` if no process has a session.
    pub fn open_sessions(&self) -> Result<Option<OpenSessions>> {
        let open =
            OpenSessions { store: self.clone(), begun_by: self.core.log.shared.position(Word::Durable) };
        Ok((!open.have_ended()?).then_some(open))
    }

    /// Frees the room of nodes that no record and no session of any process can reach.
    ///
    /// Readers and writers carry on meanwhile. It works on a full disk. If any node that it must read is
    /// damaged, it fails before it has removed anything.
    pub fn collect(&self) -> Result<Collected> {
        self.collect_observed(None)
    }

    /// [`collect`](Store::collect), telling how far it has come.
    pub fn collect_observed(&self, on_progress: OnProgress) -> Result<Collected> {
        let core = &*self.core;
        core.log.check_in_place()?;
        let _rewriting = core.rewrite_lock.lock()?;
        let mut room = Room { reserve: &core.log.reserve, released: None };
        core.log.directory.remove(REWRITE)?;
        core.bulk.abandon_unused();

        // Listed before the pins are read: a segment is pinned before it exists, and until it is sealed.
        let mut segments: BTreeSet<_> = core.log.directory.segments()?.into_iter().collect();
        let roots = mark::Roots::take(core, &mut room, &mut segments)?;
        let (marks, unread) = roots.mark(self, &self.gauge(Stage::Marking, on_progress))?;
        let unpinned = segments.iter().copied().filter(|id| !roots.keeps_whole(*id) && !unread.contains(id));
        let swept = sweep::sweep(core, &mut room, unpinned, &marks, on_progress);
        core.log.directory.remove(REWRITE)?;

        let mut collected = swept?;
        collected.live_nodes = marks.0.values().map(|ordinals| ordinals.count() as u64).sum();
        let missing = marks.0.keys().filter(|id| !segments.contains(id) && !roots.keeps_whole(**id));
        collected.damaged_segments += missing.count() as u64;
        match room.run(|| crate::usage::record_baseline(&core.log.directory)) {
            Ok(()) | Err(Error::Full) => Ok(collected),
            Err(error) => Err(error),
        }
    }
}

/// Lets the collector, and only it, fall back on the reserve.
struct Room<'a> {
    reserve: &'a Reserve,
    released: Option<Released>,
}

impl Room<'_> {
    fn run<T>(&mut self, mut step: impl FnMut() -> Result<T>) -> Result<T> {
        match step() {
            Err(Error::Full) if self.released.is_none() => {
                self.released = Some(self.reserve.release()?);
                step()
            }
            outcome => outcome,
        }
    }
}
