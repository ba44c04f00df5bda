//! One pass over scattered leaves, each of which is read for its old values and replaced soon after.
//!
//! Nobody wants those leaves again, or their parents. So any that the system has not cached are read past its cache,
//! which is less work for the disk and the processor. They wait here for the writer, in memory that each range reuses.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::thread::ThreadId;

use itertools::Itertools;
use larch_tree::{Hash, Kind, Link, Node, Nodes, Pick, Place, Result, pick_by_reading};
use parking_lot::{Condvar, Mutex, RwLock};

use crate::Session;
use crate::disk::DirectReader;
use crate::load::{read_spans, read_spans_directly};
use crate::nodes::in_tasks;
use crate::pick::is_sparse_work;
use crate::segment::{Entry, fingerprint};
use crate::store::Core;

/// Past this size the whole room is reserved, so that nothing is copied to grow. Only what is used takes memory.
const SMALL: usize = 1 << 20;

/// So many keep a disk busy. If all ranges read at once, all would then compute at once, and leave it idle.
const SWEEPS_AT_ONCE: usize = 3;

/// Intact entries, by their places.
#[derive(Default)]
struct Held {
    by_place: HashMap<Place, (Hash, Range<usize>), foldhash::fast::FixedState>,
    bytes: Vec<u8>,
}

impl Held {
    fn get(&self, link: &Link) -> Option<&[u8]> {
        let (hash, span) = self.by_place.get(&link.place)?;
        (*hash == link.hash).then(|| &self.bytes[span.clone()])
    }

    fn keep(&mut self, link: &Link, stored: &[u8], unpacked: Option<&Node>, room: usize) {
        let start = self.bytes.len();
        if start >= room {
            return;
        }
        if start >= SMALL {
            _ = self.bytes.try_reserve_exact(room - start + usize::from(u16::MAX));
        }
        // Half of the room is left for packed nodes, which save a read and not only some work.
        match unpacked.filter(|_| start < room / 2 && Entry::is_slow_to_unpack(stored)).and_then(Entry::plain)
        {
            Some(plain) => self.bytes.extend(plain),
            None => self.bytes.extend_from_slice(stored),
        }
        self.by_place.insert(link.place, (link.hash, start..self.bytes.len()));
    }
}

/// What the views of one pass share.
#[derive(Default)]
struct Shared {
    readers: Mutex<HashMap<ThreadId, DirectReader>>,
    sweeps: Mutex<usize>,
    sweep_ended: Condvar,
}

/// One of the turns at the disk.
struct Sweep<'a>(&'a Shared);

impl Drop for Sweep<'_> {
    fn drop(&mut self) {
        *self.0.sweeps.lock() -= 1;
        self.0.sweep_ended.notify_one();
    }
}

/// A view of a session that holds the leaves and parents that it reads in bulk.
pub(crate) struct Pass<'a> {
    session: &'a Session,
    core: &'a Core,
    held: RwLock<Held>,
    shared: Arc<Shared>,
}

impl<'a> Pass<'a> {
    pub fn new(session: &'a Session, core: &'a Core) -> Pass<'a> {
        Pass { session, core, held: RwLock::default(), shared: Arc::default() }
    }

    fn read_batch(&self, links: &[Link]) -> Vec<Result<Arc<Node>>> {
        let mut nodes = self.core.cache.get_many(links);
        let missing = nodes.iter().positions(Option::is_none).collect_vec();
        self.visit(links, missing, |index, stored| {
            nodes[index] = Entry::decode_intact(stored, &links[index]).ok().map(Arc::new);
            nodes[index].clone()
        });
        // Any failure is met again, and reported, by reading that node alone.
        nodes
            .into_iter()
            .zip(links)
            .map(|(node, link)| node.map_or_else(|| self.session.read(link), Ok))
            .collect()
    }

    /// Lends `open` the intact entry of each link whose index is `wanted`. It returns the node, if it unpacked it.
    fn visit(
        &self,
        links: &[Link],
        mut wanted: Vec<usize>,
        mut open: impl FnMut(usize, &[u8]) -> Option<Arc<Node>>,
    ) {
        let held = self.held.read();
        wanted.retain(|&index| held.get(&links[index]).map(|stored| open(index, stored)).is_none());
        drop(held);
        self.core.count_moved(wanted.len());
        let room = self.core.log.options.room_for_a_range();
        let links = &wanted.iter().map(|&index| links[index]).collect_vec();
        let mut arrive = |position: usize, stored: &[u8]| {
            let link = &links[position];
            if Entry::is_intact(stored, fingerprint(link.hash), link.place) {
                let unpacked = open(wanted[position], stored);
                self.held.write().keep(link, stored, unpacked.as_deref(), room);
            }
        };
        self.core.with_spans(links, |spans| {
            // With no room here, the system's cache has to keep them for the writer.
            if self.held.read().bytes.len() >= room {
                return read_spans(spans, &mut arrive);
            }
            let thread = std::thread::current().id();
            let mut reader = self.shared.readers.lock().remove(&thread);
            read_spans_directly(spans, &self.core.segments.gap, &mut reader, &mut arrive);
            self.shared.readers.lock().extend(reader.map(|reader| (thread, reader)));
        });
    }
}

impl Nodes for Pass<'_> {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        let held = self.held.read().get(link).and_then(|stored| Entry::decode_intact(stored, link).ok());
        held.map_or_else(|| self.session.read(link), |node| Ok(Arc::new(node)))
    }

    fn read_many(&self, links: &[Link]) -> Result<Vec<Arc<Node>>> {
        if links.iter().any(|link| link.level > 1 || link.kind == Kind::Value) {
            return self.session.read_many(links);
        }
        in_tasks(links, |links| self.read_batch(links)).collect()
    }

    fn pick(&self, links: &[Link], ranks: &[&[u64]]) -> Result<Vec<Pick>> {
        if !is_sparse_work(links) {
            return pick_by_reading(self, links, ranks);
        }
        self.core.pick(self, (links, ranks), |links, ranks| {
            let mut all = vec![None; links.len()];
            self.visit(links, (0..links.len()).collect(), |index, stored| {
                let (picks, unpacked) = Entry::pick_intact(stored, &links[index], ranks[index])?;
                all[index] = Some(picks);
                unpacked.map(Arc::new)
            });
            all
        })
    }

    fn for_one_pass(&self) -> Option<Box<dyn Nodes + '_>> {
        Some(Box::new(Pass { held: RwLock::default(), shared: self.shared.clone(), ..*self }))
    }

    fn begin_sweep(&self) -> Box<dyn Send + '_> {
        let mut sweeps = self.shared.sweeps.lock();
        self.shared.sweep_ended.wait_while(&mut sweeps, |sweeps| *sweeps >= SWEEPS_AT_ONCE);
        *sweeps += 1;
        Box::new(Sweep(&self.shared))
    }

    fn let_go(&self) {
        let mut held = self.held.write();
        held.by_place.clear();
        held.bytes.clear();
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        // Hundreds of small steps would otherwise fill the cache with leaves that the next has replaced.
        self.session.write_nodes(nodes, 1)
    }
}
