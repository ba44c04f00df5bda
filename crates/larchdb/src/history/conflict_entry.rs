//! How a conflict is stored. Long values go in a tree of their own, and so does a list of sides that is
//! too long for an entry. So no merge can fail for its size.

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Hash, MAX_VALUE, Nodes, Tree};
use serde::{Deserialize, Serialize};

use super::{Side, State};
use crate::encoding::{decode, digest, encode};
use crate::{Error, Result};

pub const LONGEST_INLINE: usize = 4096;
/// Starts an entry that holds only the names of its parts. No conflict has that few sides.
const IN_PARTS: u8 = 0;

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SideValue {
    Absent,
    Inline(Bytes),
    Long(Hash),
}

/// Each side, after its authors.
pub type Entry = Vec<(Vec<String>, SideValue)>;

/// The sides that `entry` lists, unless it is in parts. Encoding them gives its bytes back.
pub fn sides_in(entry: &[u8]) -> Option<Entry> {
    decode(entry).ok().filter(|sides: &Entry| !sides.is_empty() && encode(sides) == entry)
}

/// The entry for `sides`. Each long value goes to `put_long`, with its name in the tree of long sides.
pub fn write(key: &[u8], sides: &[Side], mut put_long: impl FnMut(Bytes, Bytes)) -> Bytes {
    let mut set_apart = |value: Bytes| {
        let name = digest("larch long side", &(key, Hash::of(&value)));
        put_long(Bytes::copy_from_slice(&name.0), value);
        name
    };
    let mut store = |value: &Option<Bytes>| match value {
        None => SideValue::Absent,
        Some(value) if value.len() <= LONGEST_INLINE => SideValue::Inline(value.clone()),
        Some(value) => SideValue::Long(set_apart(value.clone())),
    };
    let entry =
        encode(&sides.iter().map(|side| (side.authors.clone(), store(&side.value))).collect::<Entry>());
    if entry.len() <= MAX_VALUE {
        return entry;
    }
    // Sides are distinct and ascend, so no two parts are the same.
    let parts: Vec<_> = entry.chunks(MAX_VALUE).map(|part| set_apart(entry.slice_ref(part))).collect();
    encode(&(IN_PARTS, parts))
}

pub fn read(nodes: &dyn Nodes, long_sides: Tree, entry: &[u8]) -> Result<State> {
    let side = |(authors, value)| {
        let value = match value {
            SideValue::Absent => None,
            SideValue::Inline(value) => Some(value),
            SideValue::Long(name) => Some(long(nodes, long_sides, name)?),
        };
        Ok(Side { value, authors })
    };
    let (sides, _) = assemble(nodes, long_sides, entry)?;
    require_distinct(long_values(&sides))?;
    Ok(State::from_sides(sides.into_iter().map(side).collect::<Result<Vec<_>>>()?))
}

/// The names of all that `entry` has in the tree of long sides.
pub fn long_names(nodes: &dyn Nodes, long_sides: Tree, entry: &[u8]) -> Result<Vec<Bytes>> {
    let (sides, parts) = assemble(nodes, long_sides, entry)?;
    Ok(long_values(&sides).chain(parts).map(|name| Bytes::copy_from_slice(&name.0)).collect())
}

fn long_values(sides: &Entry) -> impl Iterator<Item = Hash> {
    sides.iter().filter_map(|(_, value)| match value {
        SideValue::Long(name) => Some(*name),
        SideValue::Absent | SideValue::Inline(_) => None,
    })
}

/// An entry that named one long value many times could load any amount for a few bytes.
fn require_distinct(mut names: impl Iterator<Item = Hash>) -> Result<()> {
    if names.all_unique() { Ok(()) } else { Err(Error::Malformed("conflict: a side is repeated".into())) }
}

/// The list of sides, and the names of the parts that it was cut into.
fn assemble(nodes: &dyn Nodes, long_sides: Tree, entry: &[u8]) -> Result<(Entry, Vec<Hash>)> {
    let Some(names) = entry.strip_prefix(&[IN_PARTS]) else { return Ok((decode(entry)?, Vec::new())) };
    let names: Vec<Hash> = decode(names)?;
    require_distinct(names.iter().copied())?;
    let parts = names.iter().map(|name| long(nodes, long_sides, *name));
    Ok((decode(&parts.collect::<Result<Vec<_>>>()?.concat())?, names))
}

fn long(nodes: &dyn Nodes, long_sides: Tree, name: Hash) -> Result<Bytes> {
    long_sides.get(nodes, &name.0)?.ok_or(Error::Malformed("conflict: a side is missing".into()))
}
