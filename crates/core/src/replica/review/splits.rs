//! A rejection takes all of a split or join, or none of it.

use bytes::Bytes;
use itertools::Itertools;
use larch_history::HeldCommit;
use larch_history::superseded::{Lineage, lineage_key};
use larch_store::Session;

use crate::Result;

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
