//! A commit's saves, as the last blocks of its parcel.
//!
//! The receiver has the change by then. So a key travels as its rank there, and a replaced value as a patch against
//! the value that the change has for its key. Each block decodes by itself.

use bytes::Bytes;
use itertools::Itertools;
use larch_delta::frames::{self, Search};
use larch_history::saves::{Heading, Note, Part, Row, Saves};
use larch_history::{Change, Commit, HeldCommit};
use larch_records::encoding::{decode, encode};
use larch_tree::{MAX_VALUE, Nodes, Tree};
use serde::{Deserialize, Serialize};

use crate::exchange::sections::{Reader, SAVES, numbered};
use crate::{Error, Result};

/// A block ends once its rows weigh this much.
const BLOCK_WEIGHT: usize = 2 << 20;
/// The best search is slow, and a day's work is smaller than this.
const MOST_FOR_BEST_SEARCH: usize = 1 << 20;

/// A block's rows by column, without their values.
#[derive(Default, Serialize, Deserialize)]
struct Outline {
    unlisted: Option<u32>,
    first_save: u32,
    /// Each as a step from the one before. The first is from the commit's time.
    times: Vec<i64>,
    notes: Vec<(u32, Note)>,
    /// For each key, its [`Source`] and three times the gap since the last key from there.
    keys: Vec<u64>,
    spelt_keys: Vec<Bytes>,
    /// Each key's last save, as a step from that of the key before.
    last_saves: Vec<i32>,
    /// For each part, how many keys lie between it and the part before.
    part_gaps: Vec<usize>,
    /// How many saves it came before its key's last.
    part_ages: Vec<u32>,
    part_indexes: Vec<u32>,
    /// How much longer it is than the [likeness](Likenesses) of its key.
    part_growths: Vec<i64>,
}

/// Where the receiver finds a key.
#[derive(Clone, Copy)]
enum Source {
    New,
    Old,
    Spelt,
}

/// Bytes, and their length if they are compressed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Frame(Option<usize>, Bytes);

impl Frame {
    pub fn of(bytes: &[u8], known: &[u8], search: Search) -> Result<Frame> {
        let is_long = bytes.len() + known.len() > MOST_FOR_BEST_SEARCH;
        let search = if is_long && search == Search::Best { Search::Far } else { search };
        let frame = frames::compress(bytes, known, search)?;
        Ok(frame.map_or_else(|| Frame(None, bytes.to_vec().into()), |it| Frame(Some(bytes.len()), it.into())))
    }

    pub fn len(&self) -> usize {
        self.1.len()
    }

    pub fn open(self, known: &[u8], most: usize) -> Result<Bytes> {
        let Frame(Some(length), frame) = self else { return Ok(self.1) };
        (length <= most)
            .then(|| frames::decompress(&frame, known, length))
            .flatten()
            .map(Bytes::from)
            .ok_or_else(malformed)
    }
}

/// What the change has for each of a block's keys that has drafts: its new value, or else its old one.
#[derive(Default)]
struct Likenesses {
    all: Vec<u8>,
    last: Option<(Bytes, i64)>,
}

impl Likenesses {
    /// Gives the length of the key's. Keys come in order.
    fn add(&mut self, nodes: &dyn Nodes, change: Change, key: &Bytes) -> Result<i64> {
        if let Some((_, length)) = self.last.as_ref().filter(|(last, _)| last == key) {
            return Ok(*length);
        }
        let [new, old] = sources(change);
        let value = new.get_unloaded(nodes, key)?.or(old.get_unloaded(nodes, key)?);
        let value = value.filter(|it| self.all.len() + it.len() <= MAX_VALUE);
        let value = value.map(|it| it.load(nodes)).transpose()?.unwrap_or_default();
        self.all.extend_from_slice(&value);
        Ok(self.last.insert((key.clone(), value.len() as i64)).1)
    }
}

fn sources(change: Change) -> [Tree; 2] {
    [change.after.contents, change.before.contents]
}

/// There are none for a commit of one save.
pub fn blocks<'a>(
    nodes: &'a dyn Nodes,
    held: &HeldCommit,
) -> Result<impl Iterator<Item = larch_transfer::Result<Bytes>> + use<'a>> {
    let blocks = blocks_of(nodes, held.saves, held.change, held.commit.summary.time, BLOCK_WEIGHT)?;
    Ok(blocks.map(|block| numbered(SAVES, block)))
}

/// Adds the saves that `reader` ends with to a commit's checked change and marks.
pub fn read(
    mut reader: Reader,
    nodes: &dyn Nodes,
    commit: &Commit,
    (change, marks): (Change, Tree),
) -> Result<(Change, Tree, Saves)> {
    let saves = from_blocks(nodes, reader.blocks_of(SAVES).map(|it| Ok(it?)), change, commit.summary.time)?;
    Ok((change, marks, commit.check_saves(nodes, change, saves)?))
}

pub fn blocks_of(
    nodes: &dyn Nodes,
    saves: Saves,
    change: Change,
    time: u64,
    block_weight: usize,
) -> Result<impl Iterator<Item = Result<Bytes>>> {
    let blocks = larch_records::streams::batches_of(block_weight, saves.rows(nodes)?, Row::weight);
    // A key's parts may go on in the next block, which then names the key again.
    let mut open_key = None;
    Ok(blocks.map(move |rows| {
        let mut rows = rows?;
        let resumed = open_key.take().filter(|_| matches!(rows[0], Row::Part(..)));
        rows.splice(..0, resumed);
        open_key = rows.iter().rfind(|row| matches!(row, Row::Key(..))).cloned();
        let (outline, values) = encode_block(nodes, rows, change, time, Search::Best)?;
        Ok(encode(&[Frame::of(&outline, &[], Search::Best)?, values]))
    }))
}

/// All of a small commit's `rows` as a block whose outline is left to be compressed with others. No rows give no bytes.
pub fn open_block(nodes: &dyn Nodes, rows: Vec<Row>, held: &HeldCommit, search: Search) -> Result<Bytes> {
    if rows.is_empty() {
        return Ok(Bytes::new());
    }
    let (outline, values) = encode_block(nodes, rows, held.change, held.commit.summary.time, search)?;
    Ok(encode(&[Frame(None, outline), values]))
}

/// Nothing in the result is checked.
pub fn from_blocks(
    nodes: &dyn Nodes,
    blocks: impl Iterator<Item = Result<Bytes>>,
    change: Change,
    time: u64,
) -> Result<Saves> {
    Saves::default()
        .with_rows(nodes, blocks.map(|block| decode_block(nodes, &block?, change, time)).flatten_ok())
}

fn encode_block(
    nodes: &dyn Nodes,
    rows: Vec<Row>,
    change: Change,
    mut time: u64,
    search: Search,
) -> Result<(Bytes, Frame)> {
    let (mut outline, mut values, mut likenesses) = (Outline::default(), Vec::new(), Likenesses::default());
    let (mut next_ranks, mut last_save, mut keys_at_last_part) = ([0; 2], 0u32, 0);
    let keys =
        rows.iter().filter_map(|row| if let Row::Key(key, _) = row { Some(key.clone()) } else { None });
    let keys = keys.collect_vec();
    let [new, old] = sources(change).map(|tree| tree.ranks_and_values(nodes, &keys));
    let found = [new?, old?];
    for row in rows {
        match row {
            Row::Unlisted(save) => outline.unlisted = Some(save),
            Row::Save(save, heading) => {
                outline.first_save = save - outline.times.len() as u32;
                outline
                    .times
                    .push(heading.time.wrapping_sub(std::mem::replace(&mut time, heading.time)) as i64);
                outline.notes.extend(heading.note.map(|note| (save, note)));
            }
            Row::Key(key, save) => {
                let at = outline.keys.len();
                let has_it = |source: &Source| found[*source as usize][at].1.is_some();
                if let Some(source) = [Source::New, Source::Old].into_iter().find(has_it) {
                    let rank = found[source as usize][at].0;
                    let gap = rank - std::mem::replace(&mut next_ranks[source as usize], rank + 1);
                    outline.keys.push(3 * gap + source as u64);
                } else {
                    outline.keys.push(Source::Spelt as u64);
                    outline.spelt_keys.push(key);
                }
                outline.last_saves.push(save.wrapping_sub(std::mem::replace(&mut last_save, save)) as i32);
            }
            Row::Part(key, part, value) => {
                let keys = outline.keys.len();
                outline.part_gaps.push(keys - std::mem::replace(&mut keys_at_last_part, keys));
                outline.part_ages.push(last_save.wrapping_sub(part.save));
                outline.part_indexes.push(part.index);
                outline.part_growths.push(value.len() as i64 - likenesses.add(nodes, change, &key)?);
                values.extend_from_slice(&value);
            }
        }
    }
    Ok((encode(&outline), Frame::of(&values, &likenesses.all, search)?))
}

fn decode_block(nodes: &dyn Nodes, block: &[u8], change: Change, mut time: u64) -> Result<Vec<Row>> {
    let [outline, values]: [Frame; 2] = decode(block)?;
    let outline: Outline = decode(&outline.open(&[], 2 * BLOCK_WEIGHT)?)?;
    if outline.times.len() + outline.keys.len() + outline.part_gaps.len() > BLOCK_WEIGHT / 16 {
        return Err(malformed());
    }
    let keys = keys_in(nodes, &outline, change)?;
    let (mut rows, mut notes) =
        (Vec::from_iter(outline.unlisted.map(Row::Unlisted)), outline.notes.into_iter().peekable());
    for (save, step) in (outline.first_save..=u32::MAX).zip(outline.times) {
        time = time.wrapping_add_signed(step);
        rows.push(Row::Save(save, Heading { time, note: notes.next_if(|it| it.0 == save).map(|it| it.1) }));
    }
    let (mut parts, mut likenesses, mut keys_so_far) = (Vec::new(), Likenesses::default(), 0usize);
    for (gap, age, index, growth) in
        itertools::izip!(outline.part_gaps, outline.part_ages, outline.part_indexes, outline.part_growths)
    {
        keys_so_far = keys_so_far.saturating_add(gap);
        let (key, last_save) = keys.get(keys_so_far.wrapping_sub(1)).ok_or_else(malformed)?;
        let length = likenesses.add(nodes, change, key)?.wrapping_add(growth) as usize;
        parts.push((key.clone(), Part { save: last_save.wrapping_sub(age), index }, length));
    }
    let mut values = values.open(&likenesses.all, BLOCK_WEIGHT + MAX_VALUE)?;
    for (key, part, length) in parts {
        let value = (length <= values.len()).then(|| values.split_to(length)).ok_or_else(malformed)?;
        rows.push(Row::Part(key, part, value));
    }
    rows.extend(keys.into_iter().map(|(key, last_save)| Row::Key(key, last_save)));
    Ok(rows)
}

/// The block's keys, each with its last save.
fn keys_in(nodes: &dyn Nodes, outline: &Outline, change: Change) -> Result<Vec<(Bytes, u32)>> {
    let from = |source: Source| {
        let (tree, mut next) = (sources(change)[source as usize], 0u64);
        let gaps = outline.keys.iter().filter(|it| *it % 3 == source as u64).map(|it| it / 3);
        let ranks = Vec::from_iter(gaps.map(|gap| {
            next = next.saturating_add(gap + 1);
            next - 1
        }));
        if next > tree.len() {
            return Err(malformed());
        }
        Ok(tree.select_entries(nodes, &ranks)?.into_iter().map(|(key, _)| key).collect_vec())
    };
    let mut found = [from(Source::New)?, from(Source::Old)?, outline.spelt_keys.clone()].map(Vec::into_iter);
    let mut last_save = 0u32;
    let keys = outline.keys.iter().zip(&outline.last_saves).map(|(place, step)| {
        last_save = last_save.wrapping_add_signed(*step);
        Ok((found[(place % 3) as usize].next().ok_or_else(malformed)?, last_save))
    });
    keys.collect()
}

fn malformed() -> Error {
    Error::Malformed("block of saves".into())
}

#[test]
fn a_receiver_builds_the_very_same_trees() -> Result<()> {
    use larch_history::saves::samples::{any_saves, session};
    let session = &session();
    for seed in 0..300 {
        let (saves, change, _) = any_saves(session, seed);
        let blocks = blocks_of(session, saves, change, 1000, [1, 700, 1 << 20][seed as usize % 3])?;
        assert_eq!(from_blocks(session, blocks, change, 1000)?, saves, "seed {seed}");
    }
    Ok(())
}
