//! Loose values as patches, each against a reference that both ends have.

use bytes::Bytes;
use itertools::Itertools;
use larch_delta::Effort;
use larch_tree::{Difference, Edit, MemoryNodes, Tree};

use super::{Room, malformed};
use crate::Result;

/// The blocks for `values`, each of which comes after its reference.
pub fn write(values: Vec<(Bytes, Bytes)>, effort: Effort) -> Result<Vec<Bytes>> {
    let (memory, base) = numbered(values.iter().map(|(reference, _)| reference.clone()))?;
    let patches = values.into_iter().zip(0..).map(|((reference, value), number)| {
        Ok(Difference { key: key_of(number), old: Some(reference), new: Some(value) })
    });
    Ok(larch_delta::encode(&memory, base, patches, effort).try_collect()?)
}

/// The value for each of `references`. One that is just its reference is no change, and so is not sent.
pub fn read(
    mut references: Vec<Bytes>,
    blocks: Vec<Bytes>,
    room: &mut Room,
) -> Result<impl Iterator<Item = Bytes> + use<>> {
    room.take(references.iter().map(Bytes::len).sum())?;
    let (memory, base) = numbered(references.iter().cloned())?;
    for patch in larch_delta::decode(&memory, base, blocks.into_iter().map(Ok)) {
        let Difference { key, new, .. } = patch?;
        let number = key[..].try_into().ok().map(u32::from_be_bytes);
        let (slot, value) =
            number.and_then(|it| references.get_mut(it as usize)).zip(new).ok_or_else(malformed)?;
        room.take(value.len())?;
        *slot = value;
    }
    Ok(references.into_iter())
}

fn numbered(values: impl Iterator<Item = Bytes>) -> Result<(MemoryNodes, Tree)> {
    let memory = MemoryNodes::new();
    let entries = values.zip(0..).map(|(value, number)| Ok(Edit::put(key_of(number), value)));
    let tree = Tree::EMPTY.apply(&memory, entries)?;
    Ok((memory, tree))
}

pub fn key_of(number: u32) -> Bytes {
    Bytes::copy_from_slice(&number.to_be_bytes())
}
