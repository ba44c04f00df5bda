//! Writing a large value as a tree of content-defined pieces, so that a small edit to it writes little.

use std::collections::HashMap;
use std::sync::OnceLock;

use bytes::Bytes;

use super::save::{Child, save};
use crate::{
    Edit, Hash, Link, Node, Nodes, Place, Result, Tree, Value,
    boundary::{self, WINDOW},
    node::{Draft, Entry, MAX_BODY, Run},
    nodes::read_all,
    threads::Threads,
};

const VALUES_PER_TASK: usize = 16;
/// A piece ends where this many top bits of the rolling hash are zero: on average 2 KiB past its least length.
const BOUNDARY_BITS: u32 = 11;
/// The rolling hash depends on this many bytes.
const ROLLING_BYTES: usize = 64;

/// The first outputs of SplitMix64 from seed 0.
const GEAR: [u64; 256] = {
    let mut table = [0; 256];
    let mut index = 0;
    while index < 256 {
        let mut mixed = (index as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        table[index] = mixed ^ mixed >> 31;
        index += 1;
    }
    table
};

/// Writes the values of `edits`, and returns their links in order.
pub(super) fn write_all(
    tree: Tree,
    nodes: &dyn Nodes,
    edits: &[Edit],
    threads: Threads,
) -> Result<Vec<Child>> {
    if edits.is_empty() {
        return Ok(Vec::new());
    }
    threads.flat_map(edits, VALUES_PER_TASK, |edits| {
        let old = old_parts(tree, nodes, &Vec::from_iter(edits.iter().map(|edit| edit.key.clone())))?;
        // A piece that cannot be read is written afresh, and so is all above it.
        let damage = OnceLock::new();
        let sound_piece = |node: &Node| {
            let place = *old.get(&node.hash())?;
            nodes.read(&node.link(place)).map_err(|error| damage.set(error)).ok().map(|_| place)
        };
        // Most values are one piece or two, so the pieces of many are written together.
        let values = Vec::from_iter(edits.iter().flat_map(|edit| &edit.value).map(|value| pieces(value)));
        let mut links =
            save(nodes, threads, &values.concat(), |piece| Draft::piece(piece), sound_piece, |_| None)?
                .into_iter();
        let mut damage = damage.into_inner();
        let is_sound = damage.is_none();
        let existing = |node: &Node| old.get(&node.hash()).copied().filter(|_| is_sound);
        let tops = values.iter().map(|own| {
            let top = join(nodes, links.by_ref().take(own.len()).collect(), &existing, threads)?;
            // The very same value would count as no change, and the damaged copy would stay.
            damage.take_if(|_| old.contains_key(&top.hash)).map_or(Ok(Child::new(&top, false)), Err)
        });
        tops.collect()
    })
}

/// Where the parts of the keys' old values are. No piece is read.
fn old_parts(tree: Tree, nodes: &dyn Nodes, sorted_keys: &[Bytes]) -> Result<HashMap<Hash, Place>> {
    let (mut places, mut level) = (HashMap::new(), Vec::new());
    for value in tree.get_many_unloaded(nodes, sorted_keys)? {
        if let Some(Value::Large(top)) = value {
            level.push(top);
        }
    }
    while !level.is_empty() {
        places.extend(level.iter().map(|link| (link.hash, link.place)));
        level.retain(Link::has_children);
        level = read_all(nodes, &level)?.iter().flat_map(|node| node.children()).collect();
    }
    Ok(places)
}

fn pieces(mut value: &[u8]) -> Vec<&[u8]> {
    std::iter::from_fn(|| value.split_off(..piece_length(value)).filter(|piece| !piece.is_empty())).collect()
}

/// Writes the levels above one value's pieces, and returns its top.
fn join(
    nodes: &dyn Nodes,
    mut links: Vec<Link>,
    existing: &(impl Fn(&Node) -> Option<Place> + Sync),
    threads: Threads,
) -> Result<Link> {
    while let [first, _, ..] = links[..] {
        let children: Vec<Child> = links.iter().map(|link| Child::new(link, false)).collect();
        let entries: Vec<Entry> = children.iter().map(|child| child.entry(&[])).collect();
        let sizes = entries
            .iter()
            .zip(&links)
            .map(|(entry, link)| (entry.size(), boundary::priority(&link.hash.0, 0)));
        let (runs, mut start) = (Vec::from_iter(entries.iter().map(Run::New)), 0);
        let cuts = boundary::cuts(&boundary::marks(sizes));
        let groups: Vec<&[Run]> =
            cuts.iter().map(|cut| &runs[std::mem::replace(&mut start, cut.after)..cut.after]).collect();
        links = save(nodes, threads, &groups, |group| Draft::of(first.level + 1, group), existing, |_| None)?;
    }
    Ok(links[0])
}

fn piece_length(rest: &[u8]) -> usize {
    if rest.len() <= MAX_BODY {
        return rest.len();
    }
    let roll = |hash: u64, &byte: &u8| (hash << 1).wrapping_add(GEAR[usize::from(byte)]);
    let mut hash = rest[WINDOW - ROLLING_BYTES..WINDOW].iter().fold(0, roll);
    let boundary = rest[WINDOW..MAX_BODY].iter().position(|byte| {
        hash = roll(hash, byte);
        hash >> (u64::BITS - BOUNDARY_BITS) == 0
    });
    boundary.map_or(MAX_BODY, |position| WINDOW + position + 1)
}
