//! The keys of a block's conflicts, by their ranks in trees that the receiver has.

use bytes::Bytes;
use itertools::{Itertools, izip};
use larch_delta::Effort;
use larch_history::conflict_entry::LONGEST_INLINE;
use larch_tree::{Difference, Nodes, Tree};

use super::copies::Contents;
use super::outline::Known;
use super::{Room, malformed};
use crate::Result;

/// A delta against each of the [`trees`]. A key goes as its deletion from the first that has it, and is spelled otherwise.
pub type Keys = [Vec<Bytes>; 4];

/// The old conflicts are few, so a rank among them costs least.
fn trees(old_conflicts: Tree, contents: Contents) -> [Tree; 4] {
    [old_conflicts, contents.after, contents.before, Tree::EMPTY]
}

pub fn write(
    old_conflicts: Tree,
    contents: Contents,
    changes: &[Difference],
    known: &[Known],
    effort: Effort,
) -> Result<Keys> {
    let mut lists: [Vec<Difference>; 4] = Default::default();
    for (change, known) in changes.iter().zip(known) {
        let (key, held) = (change.key.clone(), [&change.old, &known.after, &known.before]);
        match held.into_iter().find_position(|value| value.is_some()) {
            Some((tree, old)) => lists[tree].push(Difference { key, old: old.clone(), new: None }),
            None => lists[3].push(Difference { key, old: None, new: Some(Bytes::new()) }),
        }
    }
    let mut keys = Keys::default();
    for (blocks, tree, list) in izip!(&mut keys, trees(old_conflicts, contents), lists) {
        *blocks =
            larch_delta::encode(contents.nodes, tree, list.into_iter().map(Ok), effort).try_collect()?;
    }
    Ok(keys)
}

/// The keys, ascending.
pub fn read(old_conflicts: Tree, contents: Contents, keys: Keys, room: &mut Room) -> Result<Vec<Bytes>> {
    let (nodes, mut all): (&dyn Nodes, _) = (contents.nodes, Vec::new());
    for (blocks, tree) in keys.into_iter().zip(trees(old_conflicts, contents)) {
        for change in larch_delta::decode(nodes, tree, blocks.into_iter().map(Ok)) {
            room.take(2 * LONGEST_INLINE)?;
            all.push(Bytes::copy_from_slice(&change?.key));
        }
    }
    all.sort();
    if all.iter().tuple_windows().any(|(one, next)| one == next) { Err(malformed()) } else { Ok(all) }
}
