//! The fast methods: edits as patches, in streams of like things under zstd.

mod container;
pub mod copies;
pub mod frames;
mod patch;

use bytes::Bytes;
use larch_tree::{Difference, Nodes, Tree};

pub use container::{Reader, Stream, Streams, put_varint, take_sized};
pub use frames::Search;

use crate::block::Budget;
use crate::error::require;
use crate::keys::{KeyTrail, common_prefix};
use crate::sites::{self, Action, Site, Step};
use crate::{Error, Result};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Layout {
    /// Keys apart from values, and values as patches.
    Columns,
    /// Each new key before its value, and values whole: for values that repeat their keys or
    /// each other more than their old selves.
    Rows,
}

impl Layout {
    fn key_stream(self) -> Stream {
        if self == Layout::Rows { Stream::Wholes } else { Stream::KeyTails }
    }
}

pub fn zigzag(number: i64) -> u64 {
    ((number << 1) ^ (number >> 63)) as u64
}

pub fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

pub fn write(steps: &[Step], sites: &[Site], changes: &[Difference], layout: Layout) -> Streams {
    let mut streams = Streams::default();
    let (mut trail, mut next_rank, mut last_source) = (KeyTrail::default(), 0, 0);
    for ((step, site), change) in steps.iter().zip(sites).zip(changes) {
        streams.put_number(Stream::Actions, step.action as u64);
        streams.put_number(Stream::Gaps, step.rank - next_rank);
        next_rank = step.next_rank();
        if step.action.has_source() {
            streams.put_number(Stream::Gaps, zigzag(step.source.wrapping_sub(last_source) as i64));
            last_source = step.source;
        }
        if step.action.adds_key() {
            write_key(&mut streams, &trail, site, &change.key, layout);
        }
        trail.follow(site, &change.key);
        if let Some(new) = change.new.as_ref().filter(|_| step.action.sends_value()) {
            streams.put_patch(if layout == Layout::Rows { &[] } else { patch_base(site) }, new);
        }
    }
    streams
}

pub fn read(
    nodes: &dyn Nodes,
    base: Tree,
    streams: &Streams,
    layout: Layout,
    budget: &mut Budget,
) -> Result<Vec<Difference>> {
    let mut reader = streams.reader();
    let steps = read_steps(&mut reader, budget)?;
    let mut trail = KeyTrail::default();
    let mut changes = Vec::with_capacity(steps.len());
    for site in &sites::read(nodes, base, &steps, &[], budget)? {
        let key = match site.action.adds_key() {
            true => read_key(&mut reader, &trail, site, layout)?.into(),
            false => site.key.clone(),
        };
        trail.accept(site, &key, budget)?;
        let new = match site.action.sends_value() {
            true => reader.patched(patch_base(site), budget)?.into(),
            false => Bytes::new(),
        };
        changes.push(site.change(key, new));
    }
    require(reader.is_finished(), "a stream has bytes left over")?;
    Ok(changes)
}

/// What a value is patched against. zstd does better on a whole insert than a patch on a short neighbour.
fn patch_base(site: &Site) -> &[u8] {
    if site.action == Action::Update { &site.value } else { &[] }
}

pub fn read_steps(reader: &mut Reader, budget: &mut Budget) -> Result<Vec<Step>> {
    let actions = reader.rest(Stream::Actions);
    budget.spend_on_edits(actions.len())?;
    let mut steps = Vec::with_capacity(actions.len());
    let (mut next_rank, mut source) = (0u64, 0u64);
    for &action in actions {
        let action = Action::from_code(action.into())?;
        let rank = next_rank.saturating_add(reader.number(Stream::Gaps)?);
        if action.has_source() {
            source = source.wrapping_add_signed(unzigzag(reader.number(Stream::Gaps)?));
        }
        let step = Step { rank, action, source, pattern: None };
        next_rank = step.next_rank();
        steps.push(step);
    }
    Ok(steps)
}

/// A key is 0 if it is renamed like the last move. Otherwise it is one more than the number of
/// bytes to drop from the end of its floor, and a tail to add.
fn write_key(streams: &mut Streams, trail: &KeyTrail, site: &Site, key: &[u8], layout: Layout) {
    if trail.renamed(site).is_some_and(|renamed| renamed == key) {
        return streams.put_number(Stream::KeyShapes, 0);
    }
    let floor = trail.floor(site);
    let kept = common_prefix(floor, key);
    streams.put_number(Stream::KeyShapes, (1 + floor.len() - kept) as u64);
    streams.put_number(Stream::KeyShapes, (floor.len() ^ key.len()) as u64);
    streams.put(layout.key_stream(), &key[kept..]);
}

fn read_key(reader: &mut Reader, trail: &KeyTrail, site: &Site, layout: Layout) -> Result<Vec<u8>> {
    let impossible = || Error::Malformed("a key cannot be rebuilt");
    let Some(dropped) = reader.size(Stream::KeyShapes)?.checked_sub(1) else {
        return trail.renamed(site).ok_or_else(impossible);
    };
    let floor = trail.floor(site);
    let kept = floor.len().checked_sub(dropped).ok_or_else(impossible)?;
    let added = (reader.size(Stream::KeyShapes)? ^ floor.len()).checked_sub(kept).ok_or_else(impossible)?;
    Ok([&floor[..kept], reader.take(layout.key_stream(), added)?].concat())
}
