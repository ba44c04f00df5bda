//! Choosing a side for one field of a record, which must cost no edit to another.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::json::FieldChoice;

use super::StoredConflict;
use super::filter::is_in_field;
use crate::{Result, State};

/// The record that has `field` from the `side` at that position, and every side's edits to other fields, if there is one.
/// Where fields `have_merged` already, any other in which the sides differ is in dispute too.
pub(super) fn with_field_from(
    conflict: &StoredConflict,
    field: &str,
    side: usize,
    have_merged: bool,
) -> Result<Option<Bytes>> {
    let sides: Vec<_> = (0..conflict.authors().count()).map(|it| conflict.value_of(it)).try_collect()?;
    // A side that equals the base has put something back, and nothing shows what.
    let base = match conflict.base()?.filter(|base| !have_merged && !sides.contains(base)) {
        Some(base) if all_parted_at(conflict, &base)? => Some(base),
        _ => None,
    };
    let choice = FieldChoice { side, covers: &|path| is_in_field(path, field) };
    let record =
        choice.decide(base.as_ref().map(Option::as_deref), &sides.iter().map(Option::as_deref).collect_vec());
    Ok(record.map(Into::into))
}

/// Whether no two writers shared a value that came after `base`. If two did, one's correction of that value looks like no
/// edit, and the other's copy of it looks like one.
fn all_parted_at(conflict: &StoredConflict, base: &Option<Bytes>) -> Result<bool> {
    let found = conflict.states_before_its_writes()?;
    Ok(match found.len() {
        // The base is where these two parted, unless one had seen both sides of an earlier conflict.
        2 => !found.iter().flatten().any(State::is_conflict),
        _ => found.iter().all(|state| state.as_ref().and_then(State::base).as_ref() == Some(base)),
    })
}
