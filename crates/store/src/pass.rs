//! One pass over scattered leaves, each of which a decoder reads and the tree's writer replaces soon after.
//!
//! Nobody wants those leaves again. So any that the system has not cached are read past its cache, which is less work
//! for the disk and the processor, and leaves the cache to the parents. They wait here for the writer instead.

use std::collections::HashMap;
use std::sync::Arc;

use itertools::Itertools;
use larch_tree::{Kind, Link, Node, Nodes, Place, Result};
use parking_lot::Mutex;

use crate::Session;
use crate::disk::DirectReader;
use crate::load::{Source, read_spans, read_spans_directly};
use crate::nodes::in_tasks;
use crate::segment::Entry;
use crate::store::Core;

/// A leaf between its two readers.
#[derive(Clone)]
enum Waiting {
    /// Touching more memory would cost as much as unpacking it again.
    Packed(Arc<[u8]>),
    Whole(Arc<Node>),
}

impl Waiting {
    fn size(&self) -> u64 {
        (match self {
            Waiting::Packed(stored) => stored.len(),
            Waiting::Whole(node) => size_of::<Node>() + node.heap_size(),
        }) as u64
    }

    fn open(self, link: &Link) -> Option<Arc<Node>> {
        match self {
            Waiting::Packed(stored) => Entry::decode(&stored, link).ok().map(Arc::new),
            Waiting::Whole(node) => Some(node),
        }
    }
}

#[derive(Default)]
struct Shared {
    waiting: HashMap<u64, Waiting, foldhash::fast::FixedState>,
    bytes: u64,
    idle_readers: Vec<DirectReader>,
}

/// One of the two sides of a pass.
pub(crate) struct Pass<'a> {
    session: &'a Session,
    core: &'a Core,
    shared: Arc<Mutex<Shared>>,
    is_ahead: bool,
}

impl<'a> Pass<'a> {
    /// The side that reads first, and the one that follows.
    pub fn pair(session: &'a Session, core: &'a Core) -> [Pass<'a>; 2] {
        let shared = Arc::<Mutex<Shared>>::default();
        [true, false].map(|is_ahead| Pass { session, core, shared: shared.clone(), is_ahead })
    }

    /// Those of `links` that are waiting. The side that follows takes them away.
    fn waiting(&self, links: &[Link]) -> Vec<Option<Arc<Node>>> {
        let mut shared = self.shared.lock();
        let find = |link: &Link| match self.is_ahead {
            true => shared.waiting.get(&link.place.0).cloned(),
            false => shared.waiting.remove(&link.place.0).inspect(|taken| shared.bytes -= taken.size()),
        };
        let found = links.iter().map(find).collect_vec();
        drop(shared);
        found.into_iter().zip(links).map(|(waiting, link)| waiting?.open(link)).collect()
    }

    fn read_leaves(&self, links: &[Link]) -> Vec<Result<Arc<Node>>> {
        let mut nodes = self.waiting(links);
        for (node, cached) in nodes.iter_mut().zip(self.core.cache.get_many(links)) {
            *node = node.take().or(cached);
        }
        let missing = nodes.iter().positions(Option::is_none).collect_vec();
        self.load(&missing.iter().map(|&index| links[index]).collect_vec(), |index, node| {
            nodes[missing[index]] = Some(node);
        });
        // Any failure is met again, and reported, by reading that node alone.
        nodes
            .into_iter()
            .zip(links)
            .map(|(node, link)| node.map_or_else(|| self.session.read(link), Ok))
            .collect()
    }

    fn load(&self, links: &[Link], mut take: impl FnMut(usize, Arc<Node>)) {
        self.core.count_moved(links.len());
        let (room, taken) = (self.core.log.options.room_for_a_pass(), self.shared.lock().bytes);
        let mut kept = Vec::new();
        let mut arrive = |index: usize, stored: &[u8], source| {
            let Ok(node) = Entry::decode(stored, &links[index]).map(Arc::new) else { return };
            // Most of the room is left for packed leaves, which save a read and not only some work.
            if self.is_ahead && taken < room / 3 && Entry::is_slow_to_unpack(stored) {
                kept.push((links[index].place, Waiting::Whole(node.clone())));
            } else if self.is_ahead && source == Source::Disk {
                kept.push((links[index].place, Waiting::Packed(stored.into())));
            }
            take(index, node);
        };
        self.core.with_spans(links, |spans| {
            // With no room here, the system's cache has to keep them for the writer.
            if self.is_ahead && taken >= room {
                return read_spans(spans, |index, stored| arrive(index, stored, Source::Cache));
            }
            let mut reader = self.shared.lock().idle_readers.pop();
            read_spans_directly(spans, &self.core.segments.gap, &mut reader, &mut arrive);
            self.shared.lock().idle_readers.extend(reader);
        });
        let mut shared = self.shared.lock();
        for (Place(place), waiting) in kept {
            shared.bytes += waiting.size();
            shared.bytes -= shared.waiting.insert(place, waiting).map_or(0, |replaced| replaced.size());
        }
    }
}

impl Nodes for Pass<'_> {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        let waiting = if link.level == 0 { self.waiting(&[*link]).remove(0) } else { None };
        waiting.map_or_else(|| self.session.read(link), Ok)
    }

    fn read_many(&self, links: &[Link]) -> Result<Vec<Arc<Node>>> {
        if links.iter().any(|link| link.level > 0 || link.kind == Kind::Value) {
            return self.session.read_many(links);
        }
        in_tasks(links, |links| self.read_leaves(links)).collect()
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        // Hundreds of small steps would otherwise fill the cache with leaves that the next has replaced.
        self.session.write_nodes(nodes, 1)
    }
}
