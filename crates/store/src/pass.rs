//! One pass over scattered leaves, each of which is read for its old values and replaced soon after.
//!
//! Nobody wants those leaves again, or their parents. So any that the system has not cached are read past its cache,
//! which is less work for the disk and the processor. They wait here for the writer, in memory that each range reuses.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use larch_tree::{Kind, Link, Node, Nodes, Place, Result};
use parking_lot::{Mutex, RwLock};

use crate::Session;
use crate::disk::DirectReader;
use crate::load::{read_spans, read_spans_directly};
use crate::nodes::in_tasks;
use crate::segment::Entry;
use crate::store::Core;

/// The form in which a node waits.
#[derive(Clone, Copy)]
enum Form {
    /// Touching more memory would cost as much as unpacking it again.
    Stored,
    Canonical,
}

#[derive(Default)]
struct Held {
    by_place: HashMap<Place, (Form, Range<usize>), foldhash::fast::FixedState>,
    bytes: Vec<u8>,
}

impl Held {
    fn get(&self, link: &Link) -> Option<Arc<Node>> {
        let (form, span) = self.by_place.get(&link.place)?;
        let bytes = &self.bytes[span.clone()];
        Some(Arc::new(match form {
            Form::Stored => Entry::decode(bytes, link).ok()?,
            Form::Canonical => {
                Node::from_stored(link.hash, bytes.strip_prefix(&link.hash.0)?.to_vec(), []).ok()?
            }
        }))
    }

    fn keep(&mut self, place: Place, stored: &[u8], node: &Node, room: usize) {
        let start = self.bytes.len();
        if start >= room {
            return;
        }
        // Half of the room is left for stored nodes, which save a read and not only some work.
        let form = if start < room / 2 && node.places().is_empty() && Entry::is_slow_to_unpack(stored) {
            self.bytes.extend(node.hash().0);
            self.bytes.extend_from_slice(node.canonical());
            Form::Canonical
        } else {
            self.bytes.extend_from_slice(stored);
            Form::Stored
        };
        self.by_place.insert(place, (form, start..self.bytes.len()));
    }
}

/// A view of a session that holds the leaves and parents that it reads in bulk.
pub(crate) struct Pass<'a> {
    session: &'a Session,
    core: &'a Core,
    held: RwLock<Held>,
    idle_readers: Mutex<Vec<DirectReader>>,
}

impl<'a> Pass<'a> {
    pub fn new(session: &'a Session, core: &'a Core) -> Pass<'a> {
        Pass { session, core, held: RwLock::default(), idle_readers: Mutex::default() }
    }

    fn read_batch(&self, links: &[Link]) -> Vec<Result<Arc<Node>>> {
        let held = self.held.read();
        let mut nodes =
            links.iter().map(|link| held.get(link).or_else(|| self.core.cache.get(link))).collect_vec();
        drop(held);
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
        let room = self.core.log.options.room_for_a_range();
        let mut arrive = |index: usize, stored: &[u8]| {
            let Ok(node) = Entry::decode(stored, &links[index]) else { return };
            self.held.write().keep(links[index].place, stored, &node, room);
            take(index, Arc::new(node));
        };
        self.core.with_spans(links, |spans| {
            // With no room here, the system's cache has to keep them for the writer.
            if self.held.read().bytes.len() >= room {
                return read_spans(spans, &mut arrive);
            }
            let mut reader = self.idle_readers.lock().pop();
            read_spans_directly(spans, &self.core.segments.gap, &mut reader, &mut arrive);
            self.idle_readers.lock().extend(reader);
        });
    }
}

impl Nodes for Pass<'_> {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        let held = self.held.read().get(link);
        held.map_or_else(|| self.session.read(link), Ok)
    }

    fn read_many(&self, links: &[Link]) -> Result<Vec<Arc<Node>>> {
        if links.iter().any(|link| link.level > 1 || link.kind == Kind::Value) {
            return self.session.read_many(links);
        }
        in_tasks(links, |links| self.read_batch(links)).collect()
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
