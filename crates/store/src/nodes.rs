//! Reading nodes from wherever they lie, through the cache.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use larch_tree::{Link, Node, Nodes, Place};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rayon::prelude::*;

use crate::directory::read_range;
use crate::processes::Word;
use crate::segment::{Entry, Row, split};
use crate::store::Core;
use crate::{DiskFile, Result};

/// Smaller batches are not worth handing to other threads.
const MIN_TASKS: usize = 4;
const READS_PER_TASK: usize = 32;
/// Entries this close are read as one range.
const READ_GAP: u32 = 4096;
/// Leaves that are read in bulk are cached only while this much stays free, or while the cache is nearly empty.
const KEPT_FROM_BULK: u64 = 288 << 20;
const LEAST_FOR_BULK: u64 = 8 << 20;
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

/// Maps in order: in parallel if there are enough tasks and the caller is not parallel already.
pub(crate) fn map_batch<T: Sync, U: Send>(items: &[T], map: impl Fn(&T) -> U + Send + Sync) -> Vec<U> {
    if items.len() >= MIN_TASKS && rayon::current_thread_index().is_none() {
        items.par_iter().map(map).collect()
    } else {
        items.iter().map(map).collect()
    }
}

/// Shares a large batch among threads. A caller that is parallel already keeps its batch whole.
fn in_tasks<U: Send>(
    links: &[Link],
    read: impl Fn(&[Link]) -> Vec<U> + Send + Sync,
) -> impl Iterator<Item = U> {
    let is_shared = links.len() >= MIN_TASKS * READS_PER_TASK && rayon::current_thread_index().is_none();
    let tasks =
        links.chunks(if is_shared { READS_PER_TASK } else { MIN_TASKS * READS_PER_TASK }).collect_vec();
    map_batch(&tasks, |links| read(links)).into_iter().flatten()
}

fn extent(row: &Row) -> Range<u32> {
    row.offset..row.offset.saturating_add(row.len.into())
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
        let has_room =
            self.cache.weight() < self.cache.capacity().saturating_sub(KEPT_FROM_BULK).max(LEAST_FOR_BULK);
        let nodes = in_tasks(links, |links| {
            let hits: Vec<Option<Arc<Node>>> = links.iter().map(|link| self.cached(link)).collect();
            let misses = links.iter().zip(&hits).filter(|(_, hit)| hit.is_none()).map(|(link, _)| *link);
            let mut loaded = self.load_together(&misses.collect_vec()).into_iter();
            let nodes = links.iter().zip(hits).filter_map(|(link, hit)| {
                hit.map(Ok).or_else(|| {
                    Some(loaded.next()?.map(Arc::new).inspect(|node| {
                        if link.level > 0 || has_room {
                            self.cache.insert(link.place, node.clone());
                        }
                    }))
                })
            });
            nodes.collect()
        });
        nodes.collect()
    }

    /// Reads from the disk, past the cache.
    pub fn load_many(
        &self,
        links: &[Link],
        check: impl Fn(Node) -> Result<Node> + Sync,
    ) -> Vec<Result<Node>> {
        in_tasks(links, |links| self.load_together(links).into_iter().map(|node| check(node?)).collect())
            .collect()
    }

    /// Has all the reads in flight at once, and makes one read of nodes that lie together.
    fn load_together(&self, links: &[Link]) -> Vec<Result<Node>> {
        let located = links.iter().map(|link| self.locate(link.place).ok()).collect_vec();
        let runs = located.chunk_by(|left, right| match (left, right) {
            (Some((file, left)), Some((other, right))) => {
                let end = extent(left).end;
                Arc::ptr_eq(file, other) && (end..=end.saturating_add(READ_GAP)).contains(&right.offset)
            }
            _ => false,
        });
        let runs = runs.map(|run| {
            let ends = run[0].as_ref().zip(run[run.len() - 1].as_ref());
            (run, ends.map(|((file, first), (_, last))| (file, first.offset..extent(last).end)))
        });
        let runs = runs.collect_vec();
        for (file, span) in
            runs.iter().skip(1).filter_map(|(_, span)| span.as_ref()).filter(|(_, span)| !span.is_empty())
        {
            file.prefetch(span.start.into(), span.len() as u64);
        }

        let mut nodes = Vec::with_capacity(links.len());
        for (run, span) in runs {
            let read = span.and_then(|(file, span)| {
                Some((span.start, read_range(&**file, span.start, span.len() as u32).ok()?))
            });
            for (found, link) in run.iter().zip(&links[nodes.len()..]) {
                let node = found.as_ref().zip(read.as_ref()).and_then(|((_, row), (start, bytes))| {
                    Entry::decode(bytes.get((row.offset - start) as usize..)?.get(..row.len.into())?, link)
                        .ok()
                });
                // Any failure is met again, and reported, by reading that node alone.
                nodes.push(node.map_or_else(|| self.load(link), Ok));
            }
        }
        nodes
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
