//! How a conflict is stored. Long values go in a tree of their own, and so does a list of sides that is
//! too long for an entry. So no merge can fail for its size.

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_records::encoding::{decode, digest, encode};
use larch_records::work;
use larch_tree::{Hash, MAX_VALUE, Nodes, Tree};
use serde::{Deserialize, Serialize};

use super::{Side, Sides, State};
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

/// Starts a label that is not an author, as no member's name can.
pub const NOT_AN_AUTHOR: char = '@';
pub const BASE: &str = "@base";
const BASE_AND_SIDE: &str = "@base too";

/// Each value after its labels: a side's authors, and then its commits. The base has a label of its own, and comes
/// last unless it is a side too. An entry of 0.1 is one that has only authors.
pub type Entry = Vec<(Vec<String>, SideValue)>;

/// The sides that `entry` lists, unless it is in parts. Encoding them gives its bytes back.
pub fn sides_in(entry: &[u8]) -> Option<Entry> {
    decode(entry).ok().filter(|sides: &Entry| !sides.is_empty() && encode(sides) == entry)
}

/// A value's name in the tree of long sides.
pub fn long_name(key: &[u8], value: &[u8]) -> Hash {
    digest("larch long side", &(key, Hash::of(value)))
}

/// The entry for `sides`. Each long value goes to `put_long`, with its name in the tree of long sides.
pub fn write(key: &[u8], sides: &Sides, mut put_long: impl FnMut(Bytes, Bytes)) -> Bytes {
    let mut set_apart = |value: Bytes| {
        let name = long_name(key, &value);
        put_long(Bytes::copy_from_slice(&name.0), value);
        name
    };
    let mut store = |value: &Option<Bytes>| match value {
        None => SideValue::Absent,
        Some(value) if value.len() <= LONGEST_INLINE => SideValue::Inline(value.clone()),
        Some(value) => SideValue::Long(set_apart(value.clone())),
    };
    let label = |side: &Side| {
        let commits = side.commits.iter().map(|commit| format!("{NOT_AN_AUTHOR}{commit}"));
        let base = (sides.base() == Some(&side.value)).then(|| BASE_AND_SIDE.into());
        side.authors.iter().cloned().chain(commits).chain(base).collect_vec()
    };
    let mut entry: Entry = sides.iter().map(|side| (label(side), store(&side.value))).collect();
    let base = sides.base().filter(|base| sides.iter().all(|side| side.value != **base));
    entry.extend(base.map(|base| (vec![BASE.into()], store(base))));
    let entry = encode(&entry);
    if entry.len() <= MAX_VALUE {
        return entry;
    }
    // Sides are distinct and ascend, so no two parts are the same.
    let parts: Vec<_> = entry.chunks(MAX_VALUE).map(|part| set_apart(entry.slice_ref(part))).collect();
    encode(&(IN_PARTS, parts))
}

pub fn read(nodes: &dyn Nodes, long_sides: Tree, entry: &[u8]) -> Result<State> {
    let Unloaded { sides, base } = Unloaded::read(nodes, long_sides, entry)?;
    let mut base_value = None;
    let mut load = |(side, stored): (Side, SideValue)| {
        let is_base = base.as_ref() == Some(&stored);
        let value = stored.load(nodes, long_sides)?;
        if is_base {
            base_value = Some(value.clone());
        }
        Ok(Side { value, ..side })
    };
    let state = State::from_sides(sides.into_iter().map(&mut load).collect::<Result<Vec<_>>>()?);
    let base = base.map(|base| base_value.map_or_else(|| base.load(nodes, long_sides), Ok)).transpose()?;
    Ok(state.with_base(base))
}

/// A conflict whose long values have not been read.
pub struct Unloaded {
    /// Each side's labels, and its value.
    pub sides: Vec<(Side, SideValue)>,
    pub base: Option<SideValue>,
}

impl Unloaded {
    pub fn read(nodes: &dyn Nodes, long_sides: Tree, entry: &[u8]) -> Result<Unloaded> {
        let (entry, _) = assemble(nodes, long_sides, entry)?;
        work::note(entry.len());
        require_distinct(long_values(&entry))?;
        let (mut sides, mut base) = (Vec::new(), None);
        for (mut labels, value) in entry {
            if labels == [BASE] {
                base = Some(value);
                continue;
            }
            if labels.pop_if(|label| label == BASE_AND_SIDE).is_some() {
                base = Some(value.clone());
            }
            let (authors, commits) =
                labels.into_iter().partition_map(|label| match label.strip_prefix(NOT_AN_AUTHOR) {
                    Some(commit) => Either::Right(commit.to_owned()),
                    None => Either::Left(label),
                });
            sides.push((Side { value: None, authors, commits }, value));
        }
        Ok(Unloaded { sides, base })
    }
}

impl SideValue {
    pub fn load(self, nodes: &dyn Nodes, long_sides: Tree) -> Result<Option<Bytes>> {
        Ok(match self {
            SideValue::Absent => None,
            SideValue::Inline(value) => Some(value),
            SideValue::Long(name) => Some(long(nodes, long_sides, name)?),
        })
    }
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
