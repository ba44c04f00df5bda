//! A step's changes to the tree of conflicts, to blocks and back.
//!
//! Most sides are values that the receiver has: the key's value before the step or after it, or a side of its
//! earlier conflict. So an entry travels as an outline that names those, and its other sides as patches.

use std::collections::HashMap;

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_delta::Effort;
use larch_tree::{Difference, Edit, Hash, KeyRange, MAX_VALUE, MemoryNodes, Nodes, Tree, Value};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode, encode};
use crate::history::Version;
use crate::history::conflict_entry::{Entry, LONGEST_INLINE, SideValue, sides_in};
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

#[derive(Serialize, Deserialize)]
enum Item {
    /// Skips so many sides of the old entry, and then keeps so many.
    #[serde(rename = "k")]
    Kept(usize, usize),
    #[serde(rename = "s")]
    Side(Source, Vec<String>),
    /// An entry that is not a list of sides.
    #[serde(rename = "w")]
    Whole(Bytes),
}

#[derive(Serialize, Deserialize)]
enum Source {
    #[serde(rename = "d")]
    Absent,
    #[serde(rename = "b")]
    Before,
    #[serde(rename = "a")]
    After,
    /// Sent as a patch against the key's value.
    #[serde(rename = "p")]
    Patch,
    /// Sent as a patch against nothing.
    #[serde(rename = "f")]
    Fresh,
    #[serde(rename = "l")]
    Long(Hash),
}

/// What both ends know of a key. A value is left out if it is too long to be a side in an entry.
struct Known {
    before: Option<Bytes>,
    after: Option<Bytes>,
    sides: Entry,
}

impl Known {
    fn of(nodes: &dyn Nodes, old: Version, contents: Tree, keys: &[Bytes]) -> Result<Vec<Known>> {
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

    /// What a side from `source` is patched against, if it is sent.
    fn reference(&self, source: &Source) -> Option<Bytes> {
        match source {
            Source::Patch => Some(self.before.as_ref().or(self.after.as_ref()).cloned().unwrap_or_default()),
            Source::Fresh => Some(Bytes::new()),
            _ => None,
        }
    }

    /// The items for `entry`. Each side that must be sent goes to `patches`, after its reference.
    fn outline(&self, entry: Bytes, patches: &mut Vec<(Bytes, Bytes)>) -> Vec<Item> {
        let Some(sides) = sides_in(&entry) else { return vec![Item::Whole(entry)] };
        let old_places: HashMap<_, _> = self.sides.iter().zip(0..).collect();
        let (mut items, mut passed) = (Vec::new(), 0);
        for side in sides {
            if let Some(&place) = old_places.get(&side).filter(|&&place| place >= passed) {
                match items.last_mut() {
                    Some(Item::Kept(_, count)) if place == passed => *count += 1,
                    _ => items.push(Item::Kept(place - passed, 1)),
                }
                passed = place + 1;
                continue;
            }
            let source = match side.1 {
                SideValue::Absent => Source::Absent,
                SideValue::Long(name) => Source::Long(name),
                SideValue::Inline(value) if self.after.as_ref() == Some(&value) => Source::After,
                SideValue::Inline(value) if self.before.as_ref() == Some(&value) => Source::Before,
                SideValue::Inline(value) => {
                    // References must not far outweigh the entries, which is what bounds a block.
                    let is_alike =
                        self.reference(&Source::Patch).is_some_and(|it| it.len() <= 4 * value.len());
                    let source = if is_alike { Source::Patch } else { Source::Fresh };
                    patches.extend(self.reference(&source).map(|reference| (reference, value)));
                    source
                }
            };
            items.push(Item::Side(source, side.0));
        }
        items
    }

    /// The entry that `items` outline, unless they make no sense.
    fn entry(&self, items: Vec<Item>, patched: &mut impl Iterator<Item = Bytes>) -> Option<Bytes> {
        let (mut sides, mut old) = (Entry::new(), &self.sides[..]);
        for item in items {
            match item {
                Item::Whole(entry) => return Some(entry),
                Item::Kept(skipped, count) => {
                    sides.extend_from_slice(old.split_off(..skipped.checked_add(count)?)?.get(skipped..)?);
                }
                Item::Side(Source::Absent, authors) => sides.push((authors, SideValue::Absent)),
                Item::Side(Source::Long(name), authors) => sides.push((authors, SideValue::Long(name))),
                Item::Side(source, authors) => {
                    let value = match source {
                        Source::Before => self.before.clone(),
                        Source::After => self.after.clone(),
                        _ => patched.next(),
                    };
                    sides.push((authors, SideValue::Inline(value?)));
                }
            }
        }
        let length = |(_, value): &(_, _)| if let SideValue::Inline(value) = value { value.len() } else { 0 };
        (sides.iter().map(length).sum::<usize>() <= MAX_VALUE).then(|| encode(&sides))
    }
}

/// The blocks that take the conflicts of `old` to those of `new`.
pub fn blocks(
    nodes: &dyn Nodes,
    old: Version,
    new: Version,
    effort: Effort,
) -> impl Iterator<Item = Result<Bytes>> {
    let weigh = |it: &Difference| {
        let bytes = it.key.len() + it.old.iter().chain(&it.new).map(Bytes::len).sum::<usize>();
        (BATCH_WEIGHT / BLOCK_KEYS).max(bytes * (BATCH_WEIGHT / BLOCK_BYTES))
    };
    let changes = old.conflicts.diff(nodes, new.conflicts, KeyRange::ALL).map(|change| Ok(change?));
    map_in_windows(batches(changes, weigh), move |changes| write(nodes, old, new.contents, changes, effort))
}

/// The edits to the conflicts of `old` that `blocks` hold. `contents` are those after the step.
pub fn edits(
    nodes: &dyn Nodes,
    old: Version,
    contents: Tree,
    blocks: impl Iterator<Item = Result<Bytes>>,
) -> impl Iterator<Item = Result<Edit>> {
    map_in_windows(blocks, move |block| read(nodes, old, contents, decode(&block)?)).flatten_ok()
}

fn write(
    nodes: &dyn Nodes,
    old: Version,
    contents: Tree,
    changes: Vec<Difference>,
    effort: Effort,
) -> Result<Bytes> {
    let keys = changes.iter().map(|change| change.key.clone()).collect_vec();
    let (mut outlines, mut patches) = (Vec::new(), Vec::new());
    for (known, Difference { key, new, .. }) in Known::of(nodes, old, contents, &keys)?.iter().zip(changes) {
        let items = new.map(|entry| known.outline(entry, &mut patches)).unwrap_or_default();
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

fn read(nodes: &dyn Nodes, old: Version, contents: Tree, block: Block) -> Result<Vec<Edit>> {
    let (mut room, mut keys, mut outlines) = (Room(MOST_WEIGHT), Vec::new(), Vec::<Vec<Item>>::new());
    for outline in larch_delta::decode(nodes, Tree::EMPTY, block.outlines.into_iter().map(Ok)) {
        let Difference { key, new, .. } = outline?;
        room.take(new.as_ref().map_or(0, Bytes::len) + 2 * LONGEST_INLINE)?;
        outlines.push(serde_json::from_slice(&new.unwrap_or_default()).map_err(|_| malformed())?);
        keys.push(key);
    }
    let known = Known::of(nodes, old, contents, &keys)?;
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
struct Room(usize);

impl Room {
    fn take(&mut self, bytes: usize) -> Result<()> {
        self.0.checked_sub(bytes).map(|left| self.0 = left).ok_or_else(malformed)
    }
}

fn malformed() -> Error {
    Error::Malformed("delta: its conflicts make no sense".into())
}

#[cfg(test)]
#[allow(clippy::unwrap_used)]
mod tests {
    use rand::prelude::*;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::history::{Side, State};

    /// Few values and authors, so that sides recur. Some values are too long to be inline.
    fn edited(nodes: &MemoryNodes, version: Version, keys: u32, random: &mut ChaCha8Rng) -> Version {
        let longest = if keys < 100 { 7 } else { 5 };
        let state = |key| {
            let sides = (0..random.random_range(1..6)).map(|_| {
                let kind = random.random_range(0..=longest);
                let value = [0, 1, 30, 31, 200, LONGEST_INLINE, 5000][..longest].get(kind);
                let authors = vec![format!("van-{}", random.random_range(0..2))];
                Side { value: value.map(|&length| vec![b'a' + kind as u8; length].into()), authors }
            });
            let state = State::from_sides(sides.collect_vec());
            random.random_ratio(4, 5).then(|| Ok((key_of(key), state)))
        };
        version.apply(nodes, (0..keys).filter_map(state)).unwrap()
    }

    fn applied(nodes: &MemoryNodes, old: Version, new: Version, blocks: Vec<Bytes>) -> Result<Tree> {
        let edits = edits(nodes, old, new.contents, blocks.into_iter().map(Ok));
        Ok(old.conflicts.apply(nodes, edits.map(|edit| Ok(edit?)))?)
    }

    #[test]
    fn any_change_to_conflicts_survives_the_trip() {
        let (nodes, random) = (MemoryNodes::new(), &mut ChaCha8Rng::seed_from_u64(1));
        let mut old = Version::default();
        for keys in (1..60).chain([2 * BLOCK_KEYS as u32]) {
            let new = edited(&nodes, old, keys, random);
            let blocks = blocks(&nodes, old, new, Effort::Strong).try_collect().unwrap();
            assert_eq!(applied(&nodes, old, new, blocks).unwrap(), new.conflicts);
            old = new;
        }
    }

    #[test]
    fn an_entry_in_parts_travels_whole() {
        let nodes = MemoryNodes::new();
        let conflicts = Tree::EMPTY.apply(&nodes, [Ok(Edit::put("key", vec![0, 1, 7, 7]))]).unwrap();
        let (old, new) = (Version::default(), Version { conflicts, ..Version::default() });
        for (old, new) in [(old, new), (new, old)] {
            let blocks = blocks(&nodes, old, new, Effort::Strong).try_collect().unwrap();
            assert_eq!(applied(&nodes, old, new, blocks).unwrap(), new.conflicts);
        }
    }

    #[test]
    fn an_outline_that_names_what_is_not_there_is_refused() {
        let (nodes, nothing) = (MemoryNodes::new(), Version::default());
        let huge = format!(r#"[{{"k":[{},2]}}]"#, usize::MAX);
        for outline in [r#"[{"k":[0,1]}]"#, &huge, r#"[{"s":["b",[]]}]"#, "[[", ""] {
            let change = Difference { key: "key".into(), old: None, new: Some(outline.to_owned().into()) };
            let outlines = larch_delta::encode(&nodes, Tree::EMPTY, [Ok(change)].into_iter(), Effort::Fast);
            let block = encode(&Block { outlines: outlines.try_collect().unwrap(), patches: Vec::new() });
            let refusal = applied(&nodes, nothing, nothing, vec![block]).unwrap_err();
            assert!(refusal.to_string().contains("make no sense"), "{outline}: {refusal}");
        }
    }
}
