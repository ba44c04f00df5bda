//! A step's changes to the tree of conflicts, to blocks and back.
//!
//! Most sides are values that the receiver has: the key's value before the step or after it, or a side of its
//! earlier conflict. So an entry travels as an outline that names those, and its other sides as patches.

mod copies;
mod keys;
mod outline;
pub mod patches;
#[cfg(test)]
mod tests;
mod writers;

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use copies::{Contents, Copies, Original};
use itertools::{Itertools, izip};
use keys::Keys;
use larch_delta::Effort;
use larch_history::conflict_entry::{LONGEST_INLINE, sides_in};
use larch_history::{Mainline, Version};
use larch_records::encoding::{decode, decode_start, encode};
use larch_records::streams::{BATCH_WEIGHT, batches, map_in_windows};
use larch_tree::{Difference, Edit, Hash, KeyRange, MAX_VALUE, Nodes, Tree, Value};
use outline::{Item, Known, Sent, Source};
use serde::{Deserialize, Serialize};
use writers::Writers;

use crate::{Error, Result};

/// A block covers at most about this many keys, and this many bytes of entries.
const BLOCK_KEYS: usize = 16 << 10;
const BLOCK_BYTES: usize = 12 << 20;
/// No honest block makes the receiver hold more.
const MOST_WEIGHT: usize = 10 * MAX_VALUE;

/// Starts a [`Block`]. One that 0.1 stored starts with its count of outlines, which is never this.
const RANKED: u8 = 0;
/// What an outline is patched against: that of a conflict which has ended, or of a new one between two crews.
const ENDED: &str = "[]";
const OPENED: &str = r#"[{"c":["p",[1]]},{"c":["a",[2]]},{"s":["b",["@base"]]}]"#;

/// Its parts are deltas of their own, so that a block needs no other.
#[derive(Default, Serialize, Deserialize)]
struct Block {
    keys: Keys,
    /// Each key's items, as JSON, whose shape the codec learns. A conflict that has ended has none.
    outlines: Vec<Bytes>,
    /// The values that are patched against their keys' values.
    patches: Vec<Bytes>,
    /// The sides that are patched against their conflicts' bases.
    on_bases: Vec<Bytes>,
}

/// A block whose keys and outlines have been decoded.
struct Outlined {
    keys: Vec<Bytes>,
    known: Vec<Known>,
    outlines: Vec<Bytes>,
    patches: Vec<Bytes>,
    on_bases: Vec<Bytes>,
}

/// The blocks that take the conflicts of `old` to those of `new`, and the changes to the long sides that must follow.
pub fn blocks(
    nodes: &dyn Nodes,
    old: Version,
    new: Mainline,
    effort: Effort,
) -> Result<(impl Iterator<Item = Result<Bytes>>, impl Iterator<Item = larch_tree::Result<Difference>>)> {
    let weigh = |it: &Difference| {
        let bytes = it.key.len() + it.old.iter().chain(&it.new).map(Bytes::len).sum::<usize>();
        (BATCH_WEIGHT / BLOCK_KEYS).max(bytes * (BATCH_WEIGHT / BLOCK_BYTES))
    };
    let copies = Arc::new(copies::find(nodes, old, new.version)?);
    let long_sides = old.long_sides.diff(nodes, new.version.long_sides, KeyRange::ALL).filter_ok({
        let copies = Arc::clone(&copies);
        move |change| !change.key[..].try_into().is_ok_and(|name| copies.contains_key(&Hash(name)))
    });
    let changes = old.conflicts.diff(nodes, new.version.conflicts, KeyRange::ALL).map(|change| Ok(change?));
    let write = move |changes| write(nodes, old, new, changes, &copies, effort);
    Ok((map_in_windows(batches(changes, weigh), write), long_sides))
}

/// `so_far`, which has the step's ledger and contents, with `blocks` applied. `old` is from before the step.
pub fn apply(
    nodes: &dyn Nodes,
    old: Version,
    so_far: Mainline,
    blocks: impl Iterator<Item = Result<Bytes>>,
) -> Result<Version> {
    let (Version { contents, conflicts, long_sides }, mut copies) = (so_far.version, Copies::default());
    let edits =
        map_in_windows(blocks, move |block| read(nodes, old, so_far, &block)).map_ok(|(edits, more)| {
            copies.extend(more);
            edits
        });
    let conflicts = conflicts.apply(nodes, edits.flatten_ok().map(|edit| Ok(edit?)))?;
    let long_sides = copies.make(Contents { nodes, before: old.contents, after: contents }, long_sides)?;
    Ok(Version { contents, conflicts, long_sides })
}

fn write(
    nodes: &dyn Nodes,
    old: Version,
    new: Mainline,
    changes: Vec<Difference>,
    copies: &HashMap<Hash, Original>,
    effort: Effort,
) -> Result<Bytes> {
    let keys = changes.iter().map(|change| change.key.clone()).collect_vec();
    let known = known_of(nodes, old, new.version.contents, &keys)?;
    let contents = Contents { nodes, before: old.contents, after: new.version.contents };
    let keys = keys::write(old.conflicts, contents, &changes, &known, effort)?;
    let (mut outlines, mut sent, mut writers) =
        (Vec::new(), Sent::default(), Writers::new(nodes, new.ledger));
    for (known, Difference { new, .. }) in known.iter().zip(changes) {
        let mut own = Sent::default();
        let items = new.clone().map(|entry| known.outline(entry, copies, &mut own)).unwrap_or_default();
        let items: Vec<_> = items.into_iter().map(|item| writers.shorten(item)).try_collect()?;
        let mut text = spell(&items)?;
        // JSON can take six bytes for each of a label's, and a commit of 0.1 brings what labels it likes.
        if let Some(entry) = new.filter(|_| text.len() > MAX_VALUE) {
            text = spell(&[Item::Apart])?;
            own = Sent { patches: vec![(Bytes::new(), entry)], ..Sent::default() };
        }
        sent.patches.append(&mut own.patches);
        sent.on_bases.append(&mut own.on_bases);
        outlines.push((usual_outline(known), text.into()));
    }
    let [outlines, patches, on_bases] =
        [outlines, sent.patches, sent.on_bases].map(|values| patches::write(values, effort));
    Ok(encode(&(RANKED, Block { keys, outlines: outlines?, patches: patches?, on_bases: on_bases? })))
}

fn spell(items: &[Item]) -> Result<Vec<u8>> {
    serde_json::to_vec(items).map_err(|error| Error::Malformed(error.to_string()))
}

fn usual_outline(known: &Known) -> Bytes {
    if known.sides.is_empty() { OPENED } else { ENDED }.into()
}

fn read_outlines(contents: Contents, old: Version, block: &[u8], room: &mut Room) -> Result<Outlined> {
    let Some(block) = block.strip_prefix(&[RANKED]) else {
        return read_spelled_outlines(contents, old, block, room);
    };
    let Block { keys, outlines, patches, on_bases } = decode(block)?;
    let keys = keys::read(old.conflicts, contents, keys, room)?;
    let known = known_of(contents.nodes, old, contents.after, &keys)?;
    let outlines = patches::read(known.iter().map(usual_outline).collect(), outlines, room)?.collect();
    Ok(Outlined { keys, known, outlines, patches, on_bases })
}

/// In a block that 0.1 stored, the outlines are a delta from nothing, under their own keys.
fn read_spelled_outlines(
    contents: Contents,
    old: Version,
    block: &[u8],
    room: &mut Room,
) -> Result<Outlined> {
    let ((spelled, patches), rest): ((Vec<Bytes>, _), _) = decode_start(block)?;
    let on_bases = if rest.is_empty() { Vec::new() } else { decode(rest)? };
    let (mut keys, mut outlines) = (Vec::new(), Vec::new());
    for outline in larch_delta::decode(contents.nodes, Tree::EMPTY, spelled.into_iter().map(Ok)) {
        let Difference { key, new, .. } = outline?;
        room.take(new.as_ref().map_or(0, Bytes::len) + 2 * LONGEST_INLINE)?;
        keys.push(key);
        outlines.push(new.unwrap_or_default());
    }
    let known = known_of(contents.nodes, old, contents.after, &keys)?;
    Ok(Outlined { keys, known, outlines, patches, on_bases })
}

fn read(nodes: &dyn Nodes, old: Version, so_far: Mainline, block: &[u8]) -> Result<(Vec<Edit>, Copies)> {
    let contents = Contents { nodes, before: old.contents, after: so_far.version.contents };
    let (mut room, mut outlines) = (Room(MOST_WEIGHT), Vec::<Vec<Item>>::new());
    let Outlined { keys, known, outlines: texts, patches, on_bases } =
        read_outlines(contents, old, block, &mut room)?;
    let (mut writers, mut copies) = (Writers::new(nodes, so_far.ledger), Copies::default());
    for (key, text) in keys.iter().zip(texts) {
        let items: Vec<_> = serde_json::from_slice(&text).map_err(|_| malformed())?;
        let spell_out = |item| match writers.lengthen(item, &mut room)? {
            Item::Side(Source::Copy(original), labels) => {
                Ok(Item::Side(Source::Long(copies.add(contents, original, key)?), labels))
            }
            item => Ok(item),
        };
        outlines.push(items.into_iter().map(spell_out).collect::<Result<_>>()?);
    }
    let references = known
        .iter()
        .zip(&outlines)
        .flat_map(|(known, items)| items.iter().filter_map(|item| item.reference(known)));
    let mut patched = patches::read(references.collect(), patches, &mut room)?;
    let drafts = izip!(known, outlines).map(|(known, items)| known.draft(items, &mut patched));
    let drafts = drafts.collect::<Option<Vec<_>>>().ok_or_else(malformed)?;
    let mut patched =
        patches::read(drafts.iter().flat_map(|draft| draft.references()).collect(), on_bases, &mut room)?;
    let edit = |(key, draft): (Bytes, outline::Draft)| {
        let value = draft.finish(&mut patched).ok_or_else(malformed)?;
        room.take(value.as_ref().map_or(0, Bytes::len))?;
        Ok(Edit { key, value })
    };
    Ok((izip!(keys, drafts).map(edit).collect::<Result<_>>()?, copies))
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
