//! A record's trees as bytes: their entries in the order of the keys, each value as a patch on the one before it.
//!
//! Equal contents make equal trees, so the entries are all that is needed. Equal records make equal bytes.

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Edit, KeyRange, Kind, Nodes, Tree};
use serde::{Deserialize, Serialize};

use crate::{Record, Result};

/// Making a record's trees again must be quick enough to do at every read.
const MOST_ENTRIES: u64 = 512;
const MOST_BYTES: usize = 96 << 10;

#[derive(Serialize, Deserialize)]
struct Packed<'a> {
    data: &'a [u8],
    trees: u8,
    #[serde(borrow)]
    entries: Vec<Entry<'a>>,
}

#[derive(Serialize, Deserialize)]
struct Entry<'a> {
    tree: u8,
    #[serde(borrow)]
    key: Patch<'a>,
    /// On the last value of the same key, if there is one.
    #[serde(borrow)]
    value: Patch<'a>,
}

/// So many bytes of another text, the `middle`, and so many of that text's last.
#[derive(Serialize, Deserialize)]
struct Patch<'a> {
    start: usize,
    end: usize,
    middle: &'a [u8],
}

impl<'a> Patch<'a> {
    fn between(old: &[u8], new: &'a [u8]) -> Patch<'a> {
        let start = old.iter().zip(new).take_while(|(left, right)| left == right).count();
        let ends = old[start..].iter().rev().zip(new[start..].iter().rev());
        let end = ends.take_while(|(left, right)| left == right).count();
        Patch { start, end, middle: &new[start..new.len() - end] }
    }

    fn apply(&self, old: &[u8]) -> Option<Bytes> {
        let (start, rest) = old.split_at_checked(self.start)?;
        Some([start, self.middle, &rest[rest.len().checked_sub(self.end)?..]].concat().into())
    }
}

/// `None` if the record is too large, or has values that other trees may share.
pub(super) fn encode(nodes: &dyn Nodes, record: &Record) -> Result<Option<Vec<u8>>> {
    let is_plain = record.trees.iter().filter_map(Tree::root).all(|root| root.kind == Kind::Keys);
    let count = record.trees.iter().map(Tree::len).sum::<u64>();
    let Some(trees) = u8::try_from(record.trees.len()).ok().filter(|_| is_plain && count <= MOST_ENTRIES)
    else {
        return Ok(None);
    };
    let listed = (0..trees).zip(&record.trees).flat_map(|(number, tree)| {
        tree.range(nodes, KeyRange::ALL).map_ok(move |(key, value)| (key, number, value))
    });
    let mut all: Vec<_> = listed.try_collect()?;
    if all.iter().map(|(key, _, value)| key.len() + value.len()).sum::<usize>() > MOST_BYTES {
        return Ok(None);
    }
    all.sort_unstable();
    let (mut entries, mut last): (_, (&[u8], &[u8])) = Default::default();
    for (key, tree, value) in &all {
        let old = if last.0 == key { last.1 } else { &[] };
        let entry =
            Entry { tree: *tree, key: Patch::between(last.0, key), value: Patch::between(old, value) };
        Vec::push(&mut entries, entry);
        last = (key, value);
    }
    Ok(Some(postcard::to_stdvec(&Packed { data: &record.data, trees, entries })?))
}

/// The data of the packed record that `bytes` stand for.
pub fn packed_data(bytes: &[u8]) -> Option<&[u8]> {
    postcard::from_bytes(bytes).ok()
}

/// Its data, and the entries of each of its trees. `None` if the bytes are no record's.
pub fn packed_entries(bytes: &[u8]) -> Option<(&[u8], Vec<Vec<Edit>>)> {
    let Packed { data, trees, entries } = postcard::from_bytes(bytes).ok()?;
    let (mut edits, mut room) = (vec![Vec::new(); trees.into()], MOST_BYTES);
    let mut last = (Bytes::new(), Bytes::new());
    for entry in entries.iter().take(MOST_ENTRIES as usize) {
        let key = entry.key.apply(&last.0)?;
        let value = entry.value.apply(if key == last.0 { &last.1 } else { &[] })?;
        room = room.checked_sub(key.len() + value.len())?;
        edits.get_mut(usize::from(entry.tree))?.push(Edit::put(key.clone(), value.clone()));
        last = (key, value);
    }
    Some((data, edits))
}

/// Writes the trees to `nodes`.
pub(super) fn decode(nodes: &dyn Nodes, bytes: &[u8]) -> Option<Record> {
    let (data, edits) = packed_entries(bytes)?;
    let build = |edits: Vec<Edit>| match edits.is_empty() {
        true => Some(Tree::EMPTY),
        false => Tree::EMPTY.apply(nodes, edits.into_iter().map(Ok)).ok(),
    };
    Some(Record {
        trees: edits.into_iter().map(build).collect::<Option<_>>()?,
        data: Bytes::copy_from_slice(data),
    })
}
