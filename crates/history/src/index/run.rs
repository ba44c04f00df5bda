//! The index of one step of mainline.

use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::{Edit, KeyRange, Nodes, Tree};
use serde::{Deserialize, Serialize};

use crate::tables::Stored;
use crate::writes::Write;
use crate::{CommitId, Error, Result, tables};

/// So many fit in an entry of a leaf.
const WRITES_PER_PAGE: usize = 256;

/// The writes of `commits`, as pages in key order. A page stands under its last key. It holds the fingerprint
/// of each write's key, and then the position of each write's commit in the list. A bulk load has no pages,
/// so its run only ends the search for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub commits: Vec<CommitId>,
    #[serde(skip)]
    pages: Tree,
}

impl Stored for Run {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.pages]
    }
}

pub(crate) type Fingerprint = [u8; 4];

pub(crate) fn fingerprint(key: &[u8]) -> Fingerprint {
    (xxhash_rust::xxh3::xxh3_64(key) as u32).to_le_bytes()
}

impl Run {
    /// Files this as the run of the mainline with that number.
    pub fn store(&self, batch: &mut larch_store::Batch, mainline_number: u64) {
        crate::tables::RUNS.set(batch, &!mainline_number, self);
    }

    pub(crate) fn new(commits: Vec<CommitId>) -> Run {
        Run { commits, pages: Tree::EMPTY }
    }

    /// Those of the mainlines after that `number`, from the newest. Then any that Larch 0.2 made for a clone.
    pub(super) fn after(session: &Session, number: u64) -> impl Iterator<Item = Result<Run>> {
        let of_steps =
            tables::RUNS.all(session).take_while(move |it| !matches!(it, Ok((key, _)) if !key <= number));
        of_steps.map_ok(|(_, run)| run).chain(tables::CLONED_RUNS.all(session).map_ok(|(_, run)| run))
    }

    pub(super) fn has_no_pages(&self) -> bool {
        self.pages.is_empty()
    }

    /// The bytes that a position takes: none if there is one commit.
    fn position_width(&self) -> usize {
        self.commits.len().next_power_of_two().ilog2().div_ceil(8) as usize
    }

    /// The pages for a [`Part`](crate::writes::Part).
    pub(crate) fn pages_of(&self, mut writes: &[Write]) -> Vec<Edit> {
        let (mut pages, width) = (Vec::new(), self.position_width());
        while let Some(last) = writes.iter().take(WRITES_PER_PAGE).next_back() {
            let page;
            (page, writes) = writes.split_at(writes.partition_point(|it| it.key <= last.key));
            let fingerprints = page.iter().flat_map(|write| fingerprint(&write.key));
            let positions = page.iter().flat_map(|it| it.position.to_le_bytes().into_iter().take(width));
            pages.push(Edit::put(last.key.to_vec(), fingerprints.chain(positions).collect_vec()));
        }
        pages
    }

    pub(crate) fn extend(&mut self, nodes: &dyn Nodes, pages: impl Iterator<Item = Edit>) -> Result<()> {
        self.pages = self.pages.apply(nodes, pages.map(Ok))?;
        Ok(())
    }

    /// Adds each commit that may have written one of the keys to that key's list.
    pub(super) fn search(
        &self,
        nodes: &dyn Nodes,
        sought: &Sought,
        found: &mut [Vec<CommitId>],
    ) -> Result<()> {
        let (mut keys, width) = (sought.keys, self.position_width());
        while let Some(key) = keys.first() {
            let rest = KeyRange { start: Bound::Included(key.clone()), end: Bound::Unbounded };
            let Some((last, page)) = self.pages.range(nodes, rest).next().transpose()? else { break };
            let first = sought.keys.len() - keys.len();
            keys = &keys[keys.partition_point(|key| *key <= last)..];
            let on_page = first..sought.keys.len() - keys.len();

            let count = page.len() / (size_of::<Fingerprint>() + width);
            let (fingerprints, positions) = page.split_at(count * size_of::<Fingerprint>());
            for (write, fingerprint) in fingerprints.as_chunks().0.iter().enumerate() {
                for index in sought.matches(*fingerprint).filter(|index| on_page.contains(index)) {
                    let position = positions[write * width..][..width].iter().rev();
                    let position = position.fold(0, |high, &low| high << 8 | usize::from(low));
                    let writer = self.commits.get(position);
                    found[index].push(*writer.ok_or_else(|| Error::Malformed("index entry".into()))?);
                }
            }
        }
        Ok(())
    }
}

/// Ascending keys, by fingerprint. Whole pages are tested against them, so a miss must cost next to nothing.
pub(super) struct Sought<'a> {
    keys: &'a [Bytes],
    /// A bit for each value of a fingerprint's first two bytes.
    filter: [u64; 1 << 10],
    sorted: Vec<(Fingerprint, usize)>,
}

impl<'a> Sought<'a> {
    pub fn new(keys: &'a [Bytes]) -> Sought<'a> {
        let sorted = keys.iter().map(|key| fingerprint(key)).zip(0..).sorted_unstable().collect_vec();
        let mut filter = [0; _];
        for (word, bit) in sorted.iter().map(|(fingerprint, _)| Sought::bit_of(*fingerprint)) {
            filter[word] |= bit;
        }
        Sought { keys, filter, sorted }
    }

    fn bit_of([low, high, ..]: Fingerprint) -> (usize, u64) {
        let bit = usize::from(u16::from_le_bytes([low, high]));
        (bit / 64, 1 << (bit % 64))
    }

    /// The indexes of the keys with that fingerprint.
    fn matches(&self, fingerprint: Fingerprint) -> impl Iterator<Item = usize> {
        let (word, bit) = Sought::bit_of(fingerprint);
        let candidates = if self.filter[word] & bit == 0 {
            &[]
        } else {
            &self.sorted[self.sorted.partition_point(|(own, _)| *own < fingerprint)..]
        };
        candidates.iter().take_while(move |(own, _)| *own == fingerprint).map(|(_, index)| *index)
    }
}
