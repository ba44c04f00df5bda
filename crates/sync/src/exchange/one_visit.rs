//! Merging a step and encoding it in one visit to each leaf.
//!
//! The merge reads every leaf that the step changes. While it has them, it notes each edit's rank and old value,
//! which is all that the encoder would read them for. A step whose blocks were not made this way, as after a
//! restart, is encoded from a diff, to the same bytes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::sync_channel;

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_delta::{Effort, encode_ranked};
use larch_history::{Edits, HeldCommit, Indexed, Mainline, integrate_with};
use larch_records::limits::limits;
use larch_store::Session;
use larch_transfer::{Parcel, Shelf};
use larch_tree::{Difference, Edit, Hash, Nodes, RangeOfEdits, Tree, Value};
use tracing_mutex::parkinglot::Mutex;

use super::Exchange;
use super::neighbours::Neighbours;
use super::sections::{step_blocks_around, unnumbered_blocks};
use super::stream::making::Streamer;
use crate::Result;

/// A smaller step is not worth a thread, and its leaves are likely to be cached still.
const FEWEST_EDITS: u64 = 8192;
/// One thread locates and writes a range of so many edits, and holds their leaves meanwhile. With more, the tree
/// would share the range among threads, which costs more in waking them than it gains.
const EDITS_PER_RANGE: usize = 1000;
const MOST_BYTES_PER_RANGE: usize = 4 << 20;
/// The encoder takes about this many edits at once and then works on them, while the merge goes on.
const EDITS_AHEAD: usize = 256 << 10;
/// If more steps than this are unpublished, the oldest are encoded again.
const MOST_WAITING: usize = 16;

/// An edit, with the rank of its key in the base and the value that it replaces.
type Located = (Edit, (u64, Option<Value>));

/// The blocks that take one tree of contents to another, as their encoder will leave them on the shelf.
struct Encoding {
    trees: [Hash; 2],
    /// Waits for the encoder.
    finish: Box<dyn FnOnce() -> Option<Parcel> + Send>,
}

/// The steps whose contents were encoded as they merged, and that are not published yet.
#[derive(Default)]
pub struct Encodings(Mutex<VecDeque<Encoding>>);

#[cfg(test)]
impl Encodings {
    pub fn waiting(&self) -> usize {
        self.0.lock().len()
    }
}

impl Exchange {
    /// Merges `commits` into `mainline`, and starts on the step's blocks.
    pub fn merge_and_encode(
        &self,
        session: &Session,
        mainline: Mainline,
        commits: &[HeldCommit],
    ) -> Result<(Mainline, Indexed)> {
        // A lone commit on this very mainline came with its blocks, and a first copy seldom needs any.
        let is_encoded = matches!(commits, [only] if only.ledger == mainline.ledger);
        let is_large = HeldCommit::edits_in(commits) >= FEWEST_EDITS || limits().small_streams.is_some();
        let is_worthwhile = is_large && !is_encoded && mainline.ledger.len() > 0;
        integrate_with(session, mainline, commits, |base, edits| match is_worthwhile {
            true => {
                self.apply_and_encode(session, base, edits, Streamer::begin(self, session, mainline, commits))
            }
            false => base.apply(session, edits),
        })
    }

    pub(super) fn apply_and_encode(
        &self,
        session: &Session,
        base: Tree,
        edits: Edits,
        streamer: Streamer,
    ) -> larch_tree::Result<Tree> {
        let (shelf, neighbours) = (self.shelf.clone(), Arc::new(Neighbours::in_tree(base, session)));
        let (new, finish): (_, Box<dyn FnOnce() -> _ + Send>) = if let Some(small) = limits().small_streams {
            let mut all = Vec::new();
            let new = apply_locating(session, base, edits, &neighbours, |located| all.extend(located))?;
            let blocks = all.chunks(small.edits_in_a_block).flat_map(|some| {
                let changes = some.iter().map(|it| Ok(ranked(session, it.clone())?.1));
                larch_delta::encode(&*neighbours, base, changes, Effort::Strong)
            });
            let parcel = shelve(&shelf, blocks, streamer);
            (new, Box::new(move || parcel))
        } else {
            let (sender, ranges) = sync_channel::<Vec<Located>>(EDITS_AHEAD / EDITS_PER_RANGE);
            let has_failed = Arc::new(AtomicBool::new(false));
            let (is_unwanted, reader) = (has_failed.clone(), neighbours.clone());
            let encoder = std::thread::Builder::new().spawn(move || {
                let mut located = ranges.into_iter().flatten();
                let changes = std::iter::from_fn(|| match (located.next(), is_unwanted.load(SeqCst)) {
                    (_, true) => Some(Err(larch_tree::Error::other("the merge has failed"))),
                    (next, false) => next.map(|it| ranked(&*reader, it)),
                });
                let changes = changes.take_while_inclusive(|change| change.is_ok());
                encode_ranked(&*reader, base, changes, |blocks| shelve(&shelf, blocks, streamer)).ok()?
            });
            // An encoder that has failed takes no more, and the merge does without it.
            let new = apply_locating(session, base, edits, &neighbours, |located| drop(sender.send(located)));
            has_failed.store(new.is_err(), SeqCst);
            drop(sender);
            let finish = move || encoder.ok()?.join().ok()?;
            match new {
                Ok(new) => (new, Box::new(finish)),
                Err(error) => {
                    // Or it would keep its memory beside the next try, and vouch for parts of a step that is not taken.
                    finish();
                    return Err(error);
                }
            }
        };
        let mut waiting = self.encodings.0.lock();
        waiting.push_back(Encoding { trees: [base.hash(), new.hash()], finish });
        let excess = waiting.len().saturating_sub(MOST_WAITING);
        waiting.drain(..excess);
        Ok(new)
    }

    /// The parcel of a step whose merge began its blocks. Any failure is met again, and reported, by encoding it from a diff.
    pub(super) fn finish_encoding(&self, session: &Session, old: Mainline, new: Mainline) -> Option<Parcel> {
        let mut waiting = self.encodings.0.lock();
        let position =
            waiting.iter().position(|it| it.trees == [old, new].map(|it| it.version.contents.hash()))?;
        let encoding = waiting.remove(position)?;
        drop(waiting);
        let contents = (encoding.finish)()?;
        let put =
            |blocks| self.put_within_room(step_blocks_around(session, old, new, Effort::Strong, blocks));
        let parcel = self.shelf.blocks(contents).map_err(Into::into).and_then(put);
        // If it stays, it goes with other strays.
        self.shelf.remove(contents.id).ok();
        parcel.ok()
    }
}

fn ranked(nodes: &dyn Nodes, (edit, (rank, old)): Located) -> larch_tree::Result<(u64, Difference)> {
    Ok((
        rank,
        Difference { key: edit.key, old: old.map(|old| old.load(nodes)).transpose()?, new: edit.value },
    ))
}

fn shelve(
    shelf: &Shelf,
    blocks: impl Iterator<Item = larch_delta::Result<Bytes>>,
    mut streamer: Streamer,
) -> Option<Parcel> {
    shelf
        .put(unnumbered_blocks(blocks).inspect(|block| block.iter().for_each(|block| streamer.add(block))))
        .ok()
}

/// [`Tree::apply`], which also tells where each edit falls.
fn apply_locating(
    nodes: &dyn Nodes,
    base: Tree,
    mut edits: Edits,
    neighbours: &Neighbours,
    mut tell: impl FnMut(Vec<Located>),
) -> larch_tree::Result<Tree> {
    let ranges = std::iter::from_fn(|| Unlocated::next(base, neighbours, &mut edits).transpose());
    base.apply_by_ranges(nodes, ranges, |_, located| {
        tell(located);
        Ok(Vec::new())
    })
}

/// Some neighbouring edits to `base`.
struct Unlocated<'a> {
    neighbours: &'a Neighbours,
    base: Tree,
    edits: Vec<Edit>,
    bytes: usize,
}

impl<'a> Unlocated<'a> {
    fn next(base: Tree, neighbours: &'a Neighbours, all: &mut Edits) -> larch_tree::Result<Option<Self>> {
        let (mut edits, mut bytes) = (Vec::with_capacity(EDITS_PER_RANGE), 0);
        while edits.len() < EDITS_PER_RANGE
            && bytes < MOST_BYTES_PER_RANGE
            && let Some(edit) = all.next().transpose()?
        {
            bytes += edit.key.len() + edit.value.as_ref().map_or(0, |value| value.len());
            edits.push(edit);
        }
        Ok((!edits.is_empty()).then_some(Unlocated { neighbours, base, edits, bytes }))
    }
}

impl RangeOfEdits for Unlocated<'_> {
    type Notes = Vec<Located>;
    type Error = larch_tree::Error;

    fn weight(&self) -> usize {
        self.bytes
    }

    fn edits(self, nodes: &dyn Nodes) -> larch_tree::Result<(Vec<Edit>, Vec<Located>)> {
        let keys = self.edits.iter().map(|edit| edit.key.clone()).collect_vec();
        let found = self.base.ranks_and_values(nodes, &keys)?;
        // The encoder meets any failure again, and the merge may not need those leaves.
        _ = self.neighbours.note(nodes, &found);
        let located = izip!(self.edits.clone(), found).collect();
        Ok((self.edits, located))
    }
}
