//! How commits of Larch 0.1 merge: a key holds the values of the writes that no other write to it has seen.
//! The ids of stored mainlines rest on every detail here, so none of it may change.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::json::Object;

use super::settle::Act;
use super::sight::Sight;
use super::{CommitId, State};
use crate::Result;

/// Deeper objects merge whole, which bounds the work on any value.
const MOST_DEPTH: usize = 8;

/// What one commit did to one field. `None` is a field that is not there.
#[derive(Clone, Copy)]
struct FieldWrite<'a> {
    commit: CommitId,
    old: Option<&'a [u8]>,
    new: Option<&'a [u8]>,
}

/// The state that the `latest` writes give. `writes` gives, ascending, at least those that one of them had not seen.
pub fn settle(sight: &Sight, latest: &[Act], writes: impl FnOnce() -> Result<Vec<Act>>) -> Result<State> {
    let state = State::from_sides(latest.iter().flat_map(|act| act.new.sides(Some(&act.author))));
    let mut merges_fields = state.is_conflict();
    for act in latest {
        merges_fields &= sight.commit(act.id)?.commit.merges_fields;
    }
    if !merges_fields {
        return Ok(state);
    }
    let mut diverging = Vec::new();
    for write in writes()? {
        let seen = latest.iter().map(|act| sight.saw(act.id, write.id));
        diverging.extend(seen.process_results(|mut seen| seen.contains(&false))?.then_some(write));
    }
    let merged = merge_fields(sight, &diverging)?;
    Ok(merged.map_or(state, |value| State::Settled(Some(value))))
}

/// `None` if two writes changed one field differently.
fn merge_fields(sight: &Sight, writes: &[Act]) -> Result<Option<Bytes>> {
    let settled = writes.iter().map(|act| match (&act.old, &act.new) {
        (State::Settled(old), State::Settled(new)) => {
            Some(FieldWrite { commit: act.id, old: old.as_deref(), new: new.as_deref() })
        }
        _ => None,
    });
    let Some(writes) = settled.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let merged = merge(sight, &writes, 0)?.flatten();
    Ok(merged.filter(|value| value.len() <= larch_tree::MAX_VALUE).map(Bytes::from))
}

fn merge(sight: &Sight, writes: &[FieldWrite], depth: usize) -> Result<Option<Option<Vec<u8>>>> {
    let changes = writes.iter().filter(|write| write.old != write.new).copied().collect_vec();
    let deciding = if changes.is_empty() { writes } else { &changes };
    let latest = sight.latest(deciding.iter().map(|write| write.commit))?;
    let values = deciding.iter().filter(|write| latest.contains(&write.commit)).map(|write| write.new);
    if let Ok(value) = values.clone().all_equal_value() {
        return Ok(Some(value.map(<[u8]>::to_vec)));
    }
    let parse = |text| Object::parse(text?).ok().filter(|_| depth < MOST_DEPTH);
    let objects = deciding.iter().map(|write| Some((write.commit, parse(write.old)?, parse(write.new)?)));
    let Some(objects) = objects.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let index =
        |object: &Object<'_>, name: &str| object.0.binary_search_by(|(own, _)| own.as_ref().cmp(name)).ok();

    // Fields keep the order of the text that they first appear in.
    let in_order =
        objects.iter().flat_map(|(_, _, new)| new.0.iter().sorted_by_key(|(_, value)| value.get().as_ptr()));
    let mut members = Vec::new();
    for name in in_order.map(|(name, _)| name).unique() {
        let field = |object: &'_ Object<'_>| index(object, name);
        let writes = objects.iter().map(|(commit, old, new)| FieldWrite {
            commit: *commit,
            old: field(old).map(|at| old.0[at].1.get().as_bytes()),
            new: field(new).map(|at| new.0[at].1.get().as_bytes()),
        });
        let Some(value) = merge(sight, &writes.collect_vec(), depth + 1)? else { return Ok(None) };
        let quoted = serde_json::Value::from(name.as_ref()).to_string();
        members.extend(value.map(|value| [quoted.as_bytes(), b":", &value].concat()));
    }
    Ok(Some(Some([b"{", &members.join(&b',')[..], b"}"].concat())))
}
