//! Reading nodes from wherever they lie, through the cache.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use larch_tree::{Link, Node, Nodes, Place};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rayon::prelude::*;

use crate::processes::Word;
use crate::segment::{Entry, Row, split};
use crate::store::Core;
use crate::{DiskFile, Result};

/// Smaller batches are not worth handing to other threads.
const MIN_TASKS: usize = 4;
const READS_PER_TASK: usize = 24;
/// Entries this close are prefetched as one range.
const PREFETCH_GAP: u64 = 4096;
/// Leaves that are read in bulk are cached only while this much stays free, so never by default.
const KEPT_FROM_BULK: u64 = 288 << 20;
const TYPICAL_NODE: u64 = 4096;
/// The node's own fields, the allocator's, and the cache's.
const NODE_OVERHEAD: usize = 256;

#[derive(Clone)]
pub(crate) struct ByMemory;

impl Weighter<Place, Arc<Node>> for ByMemory {
    fn weight(&self, _: &Place, node: &Arc<Node>) -> u64 {
        (node.canonical().len() + size_of_val(node.places()) + NODE_OVERHEAD) as u64
    }
}

pub(crate) type NodeCache = Cache<Place, Arc<Node>, ByMemory>;

pub(crate) fn node_cache(bytes: u64) -> NodeCache {
    Cache::with_weighter((bytes / TYPICAL_NODE).max(1) as usize, bytes, ByMemory)
}

/// Maps in order: in parallel if there are enough items, at `per_task` each, and the caller is not parallel already.
pub(crate) fn map_batch<T: Sync, U: Send>(
    items: &[T],
    per_task: usize,
    map: impl Fn(&T) -> U + Send + Sync,
) -> Vec<U> {
    if items.len() >= MIN_TASKS * per_task && rayon::current_thread_index().is_none() {
        items.par_iter().with_min_len(per_task).map(map).collect()
    } else {
        items.iter().map(map).collect()
    }
}

/// Reads with no help from the thread pool, for one who holds a lock that the pool's threads may wait for.
pub(crate) struct OnThisThread<'a>(pub &'a Core);

impl Nodes for OnThisThread<'_> {
    fn read(&self, link: &Link) -> larch_tree::Result<Arc<Node>> {
        Ok(self.0.read(link)?)
    }

    fn write(&self, _: &[Arc<Node>]) -> larch_tree::Result<Vec<Place>> {
        Err(larch_tree::Error::other("nodes cannot be written while the log is locked"))
    }
}

impl Core {
    /// Lets go of files and nodes that any process has replaced.
    pub fn forget_replaced(&self) {
        self.segments.close_if_rewritten();
        let (mut seen, mended) = (self.mend_seen.lock(), self.log.shared.get(Word::Mended));
        if std::mem::replace(&mut *seen, mended) != mended {
            self.cache.clear();
        }
    }

    pub fn cached(&self, link: &Link) -> Option<Arc<Node>> {
        self.cache.get(&link.place).filter(|node| node.check_against(link).is_ok())
    }

    pub fn read(&self, link: &Link) -> Result<Arc<Node>> {
        if let Some(node) = self.cached(link) {
            return Ok(node);
        }
        let node = Arc::new(self.load(link)?);
        self.cache.insert(link.place, node.clone());
        Ok(node)
    }

    pub fn read_many(&self, links: &[Link]) -> Result<Vec<Arc<Node>>> {
        let hits: Vec<(&Link, Option<Arc<Node>>)> =
            links.iter().map(|link| (link, self.cached(link))).collect();
        let misses: Vec<Link> =
            hits.iter().filter(|(_, hit)| hit.is_none()).map(|(link, _)| **link).collect();
        let has_room = !misses.is_empty() && self.cache.weight() + KEPT_FROM_BULK < self.cache.capacity();
        let mut loaded = self.load_many(&misses, Ok).into_iter();
        let nodes = hits.into_iter().filter_map(|(link, hit)| {
            hit.map(Ok).or_else(|| {
                Some(loaded.next()?.map(Arc::new).inspect(|node| {
                    if link.level > 0 || has_room {
                        self.cache.insert(link.place, node.clone());
                    }
                }))
            })
        });
        nodes.collect()
    }

    /// Reads from the disk, past the cache, with all the reads in flight at once.
    pub fn load_many(
        &self,
        links: &[Link],
        check: impl Fn(Node) -> Result<Node> + Sync,
    ) -> Vec<Result<Node>> {
        if links.len() > 1 {
            self.prefetch(links);
        }
        map_batch(links, READS_PER_TASK, |link| self.load(link).and_then(&check))
    }

    fn prefetch(&self, links: &[Link]) {
        // A failure here is met again, and reported, by the read itself.
        let located = links.iter().filter_map(|link| self.locate(link.place).ok());
        let ranges =
            located.map(|(file, row)| (file, row.offset.into()..u64::from(row.offset) + u64::from(row.len)));
        let joined = ranges.coalesce(|a: (Arc<dyn DiskFile>, Range<u64>), b| {
            if Arc::ptr_eq(&a.0, &b.0) && (a.1.end..=a.1.end + PREFETCH_GAP).contains(&b.1.start) {
                Ok((a.0, a.1.start..b.1.end))
            } else {
                Err((a, b))
            }
        });
        joined
            .filter(|(_, range)| !range.is_empty())
            .for_each(|(file, range)| file.prefetch(range.start, range.end - range.start));
    }

    pub fn load(&self, link: &Link) -> Result<Node> {
        let attempt = || Entry::decode(&self.stored(link.place)?, link);
        match attempt() {
            // Another process may have mended the segment since this one opened it.
            Err(error) if error.is_damage() => self.segments.close(split(link.place).0),
            outcome => return outcome,
        }
        attempt().map_err(|error| match error {
            crate::Error::Tree(_) => error,
            _ if error.is_damage() => {
                larch_tree::Error::Damaged { hash: link.hash, reason: "its segment is missing or unreadable" }
                    .into()
            }
            _ => error,
        })
    }

    fn stored(&self, place: Place) -> Result<Vec<u8>> {
        let (file, row) = self.locate(place)?;
        row.read(&*file)
    }

    pub fn locate(&self, place: Place) -> Result<(Arc<dyn DiskFile>, Row)> {
        let (id, ordinal) = split(place);
        let segment = match self.segments.if_open(id) {
            Some(segment) => segment,
            None => {
                let unsealed =
                    if id.is_log() { self.log.locate(id, ordinal) } else { self.bulk.locate(id, ordinal) };
                if let Some(found) = unsealed {
                    return Ok(found);
                }
                self.segments.open(id)?
            }
        };
        Ok((segment.file.clone(), segment.row(ordinal)?))
    }
}
