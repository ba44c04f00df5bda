//! Packs: many small records that never change, in a few trees.
//!
//! A record costs an entry in both copies of the catalog, a node or more for each of its trees, and a visit in every
//! collection. A packed one is only some bytes in a leaf, from which its trees are made again when it is read.
//! Each pack has a range of keys. No key may start with another, and they should differ in their first seven bytes.

mod codec;
mod rebuilt;

use bytes::Bytes;
pub use codec::{packed_data, packed_entries};
use itertools::Itertools;
use larch_tree::{Edit, KeyRange, Nodes, Tree};
pub(crate) use rebuilt::is_rebuilt;

use crate::catalog::Catalog;
use crate::{Batch, Record, Result, Session};

/// What the names of the records that hold packs start with.
pub(crate) const PACKS: &str = "pack/";
/// A record is cut into parts that stay inside a leaf, so that a collection need not read any leaf.
const PART_BYTES: usize = 2000;
const STEM_BYTES: usize = 7;

/// The first bytes of a key. A pack has all the keys of a stem, or none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Stem(u64);

impl Stem {
    fn of(key: &[u8]) -> Stem {
        Stem((0..STEM_BYTES).fold(0, |stem, at| stem << 8 | u64::from(key.get(at).copied().unwrap_or(0))))
    }

    fn bytes(self) -> Vec<u8> {
        self.0.to_be_bytes()[8 - STEM_BYTES..].into()
    }
}

/// The packed records from one key up to where the next pack starts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pack {
    start: Stem,
    /// Each record's bytes, under its key and the number of a part.
    pub tree: Tree,
}

impl Pack {
    /// The pack that a record holds, given what follows [`PACKS`] in its name.
    fn in_record(name: &[u8], record: &Record) -> Option<Pack> {
        Some(Pack { start: Stem(!u64::from_be_bytes(name.try_into().ok()?)), tree: *record.trees.first()? })
    }

    /// Later packs come first, so that a scan finds the one that has a key.
    fn name(start: Stem) -> Vec<u8> {
        [PACKS.as_bytes(), &(!start.0).to_be_bytes()].concat()
    }

    fn covering(catalog: &Catalog, nodes: &dyn Nodes, stem: Stem) -> Result<Pack> {
        let found = catalog.scan(nodes, PACKS.as_bytes(), &Pack::name(stem)).next().transpose()?;
        Ok(found
            .and_then(|(name, record)| Pack::in_record(&name[PACKS.len()..], &record))
            .unwrap_or_default())
    }

    /// A pack of the same range with those records.
    pub fn holding(self, tree: Tree) -> Pack {
        Pack { tree, ..self }
    }

    /// No key of it is lower.
    pub fn start(&self) -> Vec<u8> {
        self.start.bytes()
    }

    /// The keys that start with `prefix`, with their records' bytes.
    pub fn records<'a>(
        self,
        nodes: &'a dyn Nodes,
        prefix: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, Vec<u8>)>> + use<'a> {
        self.records_in(nodes, KeyRange::prefix(prefix))
    }

    /// The same for the keys from `first` to `last`.
    pub fn records_between<'a>(
        self,
        nodes: &'a dyn Nodes,
        first: &[u8],
        last: &[u8],
    ) -> impl Iterator<Item = Result<(Bytes, Vec<u8>)>> + use<'a> {
        self.records_in(nodes, KeyRange { start: KeyRange::prefix(first).start, ..KeyRange::prefix(last) })
    }

    fn records_in(
        self,
        nodes: &dyn Nodes,
        range: KeyRange,
    ) -> impl Iterator<Item = Result<(Bytes, Vec<u8>)>> {
        let mut parts = self.tree.range(nodes, range).peekable();
        let mut next = move || {
            let Some((first, start)) = parts.next().transpose()? else { return Ok(None) };
            let (key, mut bytes) = (first.slice(..first.len().saturating_sub(1)), start.to_vec());
            // What cannot be read may be the rest of it.
            while let Some(part) = parts.next_if(|it| it.as_ref().map_or(true, |it| it.0.starts_with(&key))) {
                bytes.extend_from_slice(&part?.1);
            }
            Ok(Some((key, bytes)))
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// The key of each record.
    pub fn keys(self, nodes: &dyn Nodes) -> impl Iterator<Item = Result<Bytes>> {
        let first_parts = self.tree.range(nodes, KeyRange::ALL).filter_ok(|(key, _)| key.ends_with(&[0]));
        first_parts.map(|part| Ok(part.map(|(key, _)| key.slice(..key.len() - 1))?))
    }

    /// The bytes of one record.
    pub fn get(self, nodes: &dyn Nodes, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let mut bytes = Vec::new();
        for number in 0..=u8::MAX {
            let Some(part) = self.tree.get(nodes, &[key, &[number]].concat())? else { break };
            bytes.extend_from_slice(&part);
            if part.len() < PART_BYTES {
                break;
            }
        }
        Ok((!bytes.is_empty()).then_some(bytes))
    }

    /// This pack with more records, whose keys ascend and are in its range.
    pub fn with(self, nodes: &dyn Nodes, records: &[(Bytes, Vec<u8>)]) -> Result<Pack> {
        let parts = records.iter().flat_map(|(key, bytes)| {
            let numbered = (0..=u8::MAX).zip(bytes.chunks(PART_BYTES));
            numbered.map(move |(number, part)| Ok(Edit::put([&key[..], &[number]].concat(), part.to_vec())))
        });
        Ok(Pack { tree: self.tree.apply(nodes, parts)?, ..self })
    }

    /// Has `batch` split it around a new pack, which has the stems from `first` to `last`. False if it has any of those.
    fn make_way_for(self, nodes: &dyn Nodes, batch: &mut Batch, [first, last]: [Stem; 2]) -> Result<bool> {
        let after = Stem(last.0 + 1);
        let (start, end) = (first.bytes(), after.bytes());
        if end <= start || self.tree.count(nodes, (&start[..]..&end[..]).into())? > 0 {
            return Ok(false);
        }
        let part = |range: KeyRange| self.tree.slice(nodes, &range.into());
        let later = part((&end[..]..).into())?;
        if !later.is_empty() {
            Pack { start: after, tree: later }.store(batch);
            match part((..&start[..]).into())? {
                earlier if earlier.is_empty() => batch.remove(Pack::name(self.start)),
                earlier => self.holding(earlier).store(batch),
            }
        }
        Ok(true)
    }

    /// Has `batch` put it in place of the pack with the same start.
    pub fn store(self, batch: &mut Batch) {
        batch.set(Pack::name(self.start), Record { trees: vec![self.tree], data: Bytes::new() });
    }
}

impl Session {
    /// The bytes that stand for a record in a pack, unless it is large. They are the same in every store.
    pub fn pack(&self, record: &Record) -> Result<Option<Vec<u8>>> {
        let bytes = codec::encode(self, record)?;
        Ok(bytes.filter(|bytes| bytes.len() <= PART_BYTES * usize::from(u8::MAX)))
    }

    /// The record that those `bytes` stand for, if they are any record's. Its trees can be read once a pack has it
    /// under that `key`.
    pub fn unpack(&self, key: &[u8], bytes: &[u8]) -> Option<Record> {
        self.core().unpack(Stem::of(key), bytes)
    }

    /// The pack whose range has `key`. It is empty if there is none.
    pub fn pack_for(&self, key: &[u8]) -> Result<Pack> {
        Pack::covering(self.catalog(), self, Stem::of(key))
    }

    /// Every pack, in the order of their keys.
    pub fn packs(&self) -> Result<Vec<Pack>> {
        let all = self
            .scan(PACKS.as_bytes())
            .filter_map_ok(|(name, it)| Pack::in_record(&name[PACKS.len()..], &it));
        all.process_results(|all| all.sorted_by_key(|pack| pack.start).collect())
    }

    /// Has `batch` add records, whose keys ascend. Those beyond the end of a pack of `most` parts start a new one,
    /// and so do many that lie below packed records, with none among them.
    /// The caller must keep others from changing any pack, from the start of this session until the commit.
    pub fn add_to_packs(
        &self,
        batch: &mut Batch,
        mut records: Vec<(Bytes, Vec<u8>)>,
        most: u64,
    ) -> Result<()> {
        let mut by_pack = Vec::new();
        while let Some((last, _)) = records.last() {
            let pack = self.pack_for(last)?;
            let within = records.split_off(records.partition_point(|(key, _)| Stem::of(key) < pack.start));
            by_pack.push((pack, within));
        }
        for (pack, mut records) in by_pack {
            let ends = [0, records.len() - 1].map(|at| Stem::of(&records[at].0));
            let is_below_others = pack.tree.count(self, (&ends[1].bytes()[..]..).into())? > 0;
            if is_below_others && records.len() as u64 > most / 4 && pack.make_way_for(self, batch, ends)? {
                Pack { start: ends[0], tree: Tree::EMPTY }.with(self, &records)?.store(batch);
                continue;
            }
            if pack.tree.len() >= most
                && let Some((last, _)) = pack.tree.range(self, KeyRange::ALL).next_back().transpose()?
            {
                let beyond =
                    records.split_off(records.partition_point(|it| Stem::of(&it.0) <= Stem::of(&last)));
                if let Some((first, _)) = beyond.first() {
                    Pack { start: Stem::of(first), tree: Tree::EMPTY }.with(self, &beyond)?.store(batch);
                }
            }
            if !records.is_empty() {
                pack.with(self, &records)?.store(batch);
            }
        }
        Ok(())
    }
}
