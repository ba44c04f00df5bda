//! A step's changes to the tree of conflicts, to blocks and back.
//!
//! Most sides are values that the receiver has: the key's value before the step or after it, or a side of its
//! earlier conflict. So an entry travels as an outline that names those, and its other sides as patches.

mod outline;
#[cfg(test)]
mod tests;
mod writers;

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_delta::Effort;
use larch_tree::{Difference, Edit, KeyRange, MAX_VALUE, MemoryNodes, Nodes, Tree, Value};
use outline::{Item, Known};
use serde::{Deserialize, Serialize};
use writers::Writers;

use crate::encoding::{decode, encode};
use crate::history::conflict_entry::{LONGEST_INLINE, sides_in};
use crate::history::{Ledger, Mainline, Version};
use crate::streams::{BATCH_WEIGHT, batches, map_in_windows};
use crate::{Error, Result};

/// A block covers at most about this many keys, and this many bytes of entries.
const BLOCK_KEYS: usize = 16 << 10;
const BLOCK_BYTES: usize = 12 << 20;
/// No honest block makes the receiver hold more.
const MOST_WEIGHT: usize = 10 * MAX_VALUE;

/// Both parts are deltas of their own, so that a block needs no other.
#[derive(Serialize, Deserialize)]
struct Block {
    /// Each key's items, as JSON, whose shape the codec learns. A conflict that has ended has none.
    outlines: Vec<Bytes>,
    /// The sides that are sent, under their numbers.
    patches: Vec<Bytes>,
}

/// The blocks that take the conflicts of `old` to those of `new`.
pub fn blocks(
    nodes: &dyn Nodes,
    old: Version,
    new: Mainline,
    effort: Effort,
) -> impl Iterator<Item = Result<Bytes>> {
    let weigh = |it: &Difference| {
        let bytes = it.key.len() + it.old.iter().chain(&it.new).map(Bytes::len).sum::<usize>();
        (BATCH_WEIGHT / BLOCK_KEYS).max(bytes * (BATCH_WEIGHT / BLOCK_BYTES))
    };
    let changes = old.conflicts.diff(nodes, new.version.conflicts, KeyRange::ALL).map(|change| Ok(change?));
    map_in_windows(batches(changes, weigh), move |changes| write(nodes, old, new, changes, effort))
}

/// The edits to the conflicts of `old` that `blocks` hold. `contents` and `ledger` are those after the step.
pub fn edits(
    nodes: &dyn Nodes,
    old: Version,
    contents: Tree,
    ledger: Ledger,
    blocks: impl Iterator<Item = Result<Bytes>>,
) -> impl Iterator<Item = Result<Edit>> {
    map_in_windows(blocks, move |block| read(nodes, old, contents, ledger, decode(&block)?)).flatten_ok()
}

fn write(
    nodes: &dyn Nodes,
    old: Version,
    new: Mainline,
    changes: Vec<Difference>,
    effort: Effort,
) -> Result<Bytes> {
    let keys = changes.iter().map(|change| change.key.clone()).collect_vec();
    let (mut outlines, mut patches) = (Vec::new(), Vec::new());
    let mut writers = Writers::new(nodes, new.ledger);
    for (known, Difference { key, new, .. }) in
        known_of(nodes, old, new.version.contents, &keys)?.iter().zip(changes)
    {
        let items = new.map(|entry| known.outline(entry, &mut patches)).unwrap_or_default();
        let items: Vec<_> = items.into_iter().map(|item| writers.shorten(item)).try_collect()?;
        let text = serde_json::to_vec(&items).map_err(|error| Error::Malformed(error.to_string()))?;
        outlines.push(Ok(Difference { key, old: None, new: Some(text.into()) }));
    }
    let (memory, base) = numbered(patches.iter().map(|(reference, _)| reference.clone()))?;
    let patches = patches.into_iter().zip(0..).map(|((reference, side), number)| {
        Ok(Difference { key: key_of(number), old: Some(reference), new: Some(side) })
    });
    Ok(encode(&Block {
        outlines: larch_delta::encode(&memory, Tree::EMPTY, outlines.into_iter(), effort).try_collect()?,
        patches: larch_delta::encode(&memory, base, patches, effort).try_collect()?,
    }))
}

fn read(nodes: &dyn Nodes, old: Version, contents: Tree, ledger: Ledger, block: Block) -> Result<Vec<Edit>> {
    let (mut room, mut keys, mut outlines) = (Room(MOST_WEIGHT), Vec::new(), Vec::<Vec<Item>>::new());
    let mut writers = Writers::new(nodes, ledger);
    for outline in larch_delta::decode(nodes, Tree::EMPTY, block.outlines.into_iter().map(Ok)) {
        let Difference { key, new, .. } = outline?;
        room.take(new.as_ref().map_or(0, Bytes::len) + 2 * LONGEST_INLINE)?;
        let items: Vec<_> = serde_json::from_slice(&new.unwrap_or_default()).map_err(|_| malformed())?;
        outlines.push(items.into_iter().map(|item| writers.lengthen(item, &mut room)).try_collect()?);
        keys.push(key);
    }
    let known = known_of(nodes, old, contents, &keys)?;
    let references = known.iter().zip(&outlines).flat_map(|(known, items)| {
        items
            .iter()
            .filter_map(|item| if let Item::Side(from, _) = item { known.reference(from) } else { None })
    });
    // A side that is just its reference is no change, and so is not sent.
    let mut patched = references.collect_vec();
    room.take(patched.iter().map(Bytes::len).sum())?;
    let (memory, base) = numbered(patched.iter().cloned())?;
    for patch in larch_delta::decode(&memory, base, block.patches.into_iter().map(Ok)) {
        let Difference { key, new, .. } = patch?;
        let number = key[..].try_into().ok().map(u32::from_be_bytes);
        let (slot, side) =
            number.and_then(|it| patched.get_mut(it as usize)).zip(new).ok_or_else(malformed)?;
        room.take(side.len())?;
        *slot = side;
    }
    let mut patched = patched.into_iter();
    let edit = |(key, known, items): (Bytes, Known, Vec<Item>)| {
        let entry = (!items.is_empty()).then(|| known.entry(items, &mut patched).ok_or_else(malformed));
        let value = entry.transpose()?;
        room.take(value.as_ref().map_or(0, Bytes::len))?;
        Ok(Edit { key, value })
    };
    izip!(keys, known, outlines).map(edit).collect()
}

fn known_of(nodes: &dyn Nodes, old: Version, contents: Tree, keys: &[Bytes]) -> Result<Vec<Known>> {
    let [before, after, entries] =
        [old.contents, contents, old.conflicts].map(|tree| tree.get_many_unloaded(nodes, keys));
    let mut room = Room(MOST_WEIGHT);
    let known = |(before, after, entry): (_, _, Option<Value>)| {
        let short = |value: Option<Value>| {
            value.filter(|value| value.len() <= LONGEST_INLINE).map(|it| it.load(nodes)).transpose()
        };
        room.take(entry.as_ref().map_or(0, Value::len))?;
        let entry = entry.map(|entry| entry.load(nodes)).transpose()?;
        let sides = entry.and_then(|entry| sides_in(&entry)).unwrap_or_default();
        Ok(Known { before: short(before)?, after: short(after)?, sides })
    };
    izip!(before?, after?, entries?).map(known).collect()
}

fn numbered(values: impl Iterator<Item = Bytes>) -> Result<(MemoryNodes, Tree)> {
    let memory = MemoryNodes::new();
    let entries = values.zip(0..).map(|(value, number)| Ok(Edit::put(key_of(number), value)));
    let tree = Tree::EMPTY.apply(&memory, entries)?;
    Ok((memory, tree))
}

fn key_of(number: u32) -> Bytes {
    Bytes::copy_from_slice(&number.to_be_bytes())
}

/// The memory that a block may still take.
pub struct Room(usize);

impl Room {
    fn take(&mut self, bytes: usize) -> Result<()> {
        self.0.checked_sub(bytes).map(|left| self.0 = left).ok_or_else(malformed)
    }
}

fn malformed() -> Error {
    Error::Malformed("delta: its conflicts make no sense".into())
}
