//! Online collection: mark what records and sessions reach, then sweep one segment at a time.

mod copy;
mod mark;
mod memory;
mod survey;
mod sweep;

use std::collections::BTreeSet;

pub(crate) use copy::{Haste, Parts, copy_from, copy_group, copy_live};
pub(crate) use survey::{FEWEST_JOINING, Plan, Survey, joining};
pub use sweep::Leeway;

use self::memory::Memory;
use crate::directory::Listing;
use crate::log::Position;
use crate::processes::Word;
use crate::reserve::{Released, Reserve};
use crate::segment::{GroupId, REWRITE};
use crate::{Error, OnProgress, Result, Stage, Store};

/// How to collect.
#[derive(Clone, Copy, Debug, Default)]
pub struct Collection<'a> {
    /// How much garbage may stay.
    pub leeway: Leeway,
    /// Prefixes of records that are many and seldom change, or whose trees seldom lose a node. In an old store, the next
    /// collection with the same prefixes reads only what is new of them.
    pub lasting: &'a [&'a str],
}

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
        self.collect_with(Collection::default(), on_progress)
    }

    /// The same, in any manner.
    pub fn collect_with(
        &self,
        Collection { leeway, lasting }: Collection,
        on_progress: OnProgress,
    ) -> Result<Collected> {
        let core = &*self.core;
        core.log.check_in_place()?;
        let _rewriting = core.rewrite_lock.lock()?;
        let mut room = Room { reserve: &core.log.reserve, released: None };
        core.log.directory.remove(REWRITE)?;
        core.bulk.abandon_unused();

        // Listed before the pins are read: a segment is pinned before it exists, and until it is sealed.
        let Listing { ungrouped, groups } = core.log.directory.files_of_segments()?;
        let mut segments = BTreeSet::from_iter(ungrouped);
        let roots = mark::Roots::take(core, &mut room, &mut segments)?;
        // Only an old store has groups. One that is short of room wants even the garbage among its history freed.
        let remembers = !groups.is_empty() && self.usage().is_ok_and(|it| it.free_bytes > it.disk_bytes / 4);
        let mut memory = Memory::of(lasting);
        if remembers {
            memory.recall(&self.session()?)?;
        }
        let (marks, unread) = roots.mark(self, &mut memory, &self.gauge(Stage::Marking, on_progress))?;
        let files = Listing { ungrouped: segments.iter().copied().collect(), groups };
        let is_unpinned = |id| !roots.keeps_whole(id) && !unread.contains(&id);
        let mut survey = Survey::of(&core.log.directory, &files, &marks, &mut memory.weights, is_unpinned)?;
        if !self.has_newest_format()? {
            survey.forbid_groups();
        }
        let swept = sweep::sweep(core, &mut room, survey, leeway, on_progress);
        core.log.directory.remove(REWRITE)?;

        let mut collected = swept?;
        collected.live_nodes = marks.count();
        let has_file = |id| segments.contains(&id) || files.groups.binary_search(&GroupId::of(id)).is_ok();
        let missing = marks.0.keys().filter(|id| !has_file(**id) && !roots.keeps_whole(**id));
        collected.damaged_segments += missing.count() as u64;
        // If this fails, the marks that were stored before are still true.
        match if remembers { memory.store(&self.session()?) } else { self.forget_marks() } {
            Ok(()) | Err(Error::Full) => {}
            Err(error) => return Err(error),
        }
        match room.run(|| crate::usage::record_baseline(&core.log.directory)) {
            Ok(()) | Err(Error::Full) => drop(room),
            Err(error) => return Err(error),
        }
        match core.log.reserve.refit(collected.freed_bytes) {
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
