//! Edits to several keys that make sense only together, so that a rejection takes all of one or none.

use std::collections::HashMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::Session;
use larch_tree::{Hash, Tree};

use crate::Result;
use crate::encoding::digest;
use crate::history::superseded::{Lineage, lineage_key};
use crate::history::{HeldCommit, Mark, Update};

/// A few new keys can have the values of deleted ones by chance.
const FEWEST_MOVED: usize = 8;

/// The lineage key of `key`, if the commit splits or joins that record, and whether it leaves any of the children.
fn succession(session: &Session, held: &HeldCommit, key: &[u8]) -> Result<Option<(Bytes, bool)>> {
    let Ok(name) = str::from_utf8(key).map(lineage_key) else { return Ok(None) };
    let (after, names) = (held.change.after.contents, std::slice::from_ref(&name));
    let Some(lineage) = after.get(session, &name)? else { return Ok(None) };
    if held.change.touches(session, names)? == [false] {
        return Ok(None);
    }
    let Some(last) = Lineage::read(Some(&lineage)).changes.into_iter().last() else {
        return Ok(Some((name, true)));
    };
    let children = last.into.0.keys().flat_map(|child| [child.clone().into(), lineage_key(child)]);
    let children = children.filter(|it| *it != name).sorted().collect_vec();
    Ok(Some((name, after.get_many_unloaded(session, &children)?.iter().any(Option::is_some))))
}

/// Whether the commit splits or joins the record at `key`. Its children merge, so the record must not come back.
pub fn is_superseded(session: &Session, held: &HeldCommit, key: &[u8]) -> Result<bool> {
    Ok(succession(session, held, key)?.is_some_and(|(_, has_children)| has_children))
}

/// The lineage that must go if `key` comes back, since the commit split the record and then deleted every child.
pub fn childless_lineage(session: &Session, held: &HeldCommit, key: &[u8]) -> Result<Option<Bytes>> {
    Ok(succession(session, held, key)?.and_then(|(name, has_children)| (!has_children).then_some(name)))
}

/// The ascending keys to which the commit moved the records whose deletions `marks` withdraw. If those keys merged,
/// each record would be there twice.
pub fn moved_to(session: &Session, held: &HeldCommit, marks: Tree) -> Result<Vec<Bytes>> {
    let counts = held.commit.summary.counts();
    if counts.added.min(counts.deleted) < FEWEST_MOVED as u64 {
        return Ok(Vec::new());
    }
    let name = |value: &Bytes| digest("larch moved record", value);
    let mut by_value = HashMap::<Hash, (Vec<Bytes>, usize)>::new();
    for update in held.change.updates(session) {
        let Update { key, old, new } = update?;
        if let (None, Some(value)) = (old.value(), new.value()) {
            by_value.entry(name(value)).or_default().0.push(Bytes::copy_from_slice(&key));
        }
    }
    for update in held.change.updates(session) {
        let Update { key, old, new } = update?;
        if let (Some(value), None) = (old.value(), new.value())
            && let Some((_, returning)) = by_value.get_mut(&name(value))
            && Mark::of(session, marks, &key)?.is_some_and(|it| it.targets().contains(&held.id))
        {
            *returning += 1;
        }
    }
    let paired = by_value.into_values().filter(|(added, returning)| added.len() == *returning);
    let moved = paired.flat_map(|(added, _)| added).sorted().collect_vec();
    Ok(if moved.len() < FEWEST_MOVED { Vec::new() } else { moved })
}
