//! How a conflict is stored. Long values go in a tree of their own, so that any number of the
//! largest values can collide on one key without passing the limit on an entry.

use bytes::Bytes;
use larch_tree::{Hash, Nodes, Tree};
use serde::{Deserialize, Serialize};

use super::{Side, State};
use crate::encoding::{decode, digest, encode};
use crate::{Error, Result};

const LONGEST_INLINE: usize = 4096;

#[derive(Serialize, Deserialize)]
enum SideValue {
    Absent,
    Inline(Bytes),
    Long(Hash),
}

type Entry = Vec<(Vec<String>, SideValue)>;

/// The entry for `sides`. Each long value goes to `put_long`, with its name in the tree of long sides.
pub fn write(key: &[u8], sides: &[Side], mut put_long: impl FnMut(Bytes, Bytes)) -> Bytes {
    let mut store = |value: &Option<Bytes>| match value {
        None => SideValue::Absent,
        Some(value) if value.len() <= LONGEST_INLINE => SideValue::Inline(value.clone()),
        Some(value) => {
            let name = digest("larch long side", &(key, Hash::of(value)));
            put_long(Bytes::copy_from_slice(&name.0), value.clone());
            SideValue::Long(name)
        }
    };
    encode(&sides.iter().map(|side| (side.authors.clone(), store(&side.value))).collect::<Entry>())
}

pub fn read(nodes: &dyn Nodes, long_sides: Tree, entry: &[u8]) -> Result<State> {
    let side = |(authors, value)| {
        let value = match value {
            SideValue::Absent => None,
            SideValue::Inline(value) => Some(value),
            SideValue::Long(name) => Some(
                long_sides
                    .get(nodes, &name.0)?
                    .ok_or(Error::Malformed("conflict: a side is missing".into()))?,
            ),
        };
        Ok(Side { value, authors })
    };
    Ok(State::from_sides(decode::<Entry>(entry)?.into_iter().map(side).collect::<Result<Vec<_>>>()?))
}

/// The names of the long values that `entry` refers to.
pub fn long_names(entry: &[u8]) -> Result<impl Iterator<Item = Bytes> + use<>> {
    Ok(decode::<Entry>(entry)?.into_iter().filter_map(|(_, value)| match value {
        SideValue::Long(name) => Some(Bytes::copy_from_slice(&name.0)),
        SideValue::Absent | SideValue::Inline(_) => None,
    }))
}
