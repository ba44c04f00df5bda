//! Choosing a side for one field of a record, which must cost no edit to another.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::json::FieldChoice;
use larch_history::past::Past;
use larch_history::{Sight, Version, is_on_a_depot};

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
    let Some(writers) = conflict.writers()? else { return Ok(false) };
    let (session, ledger) = (conflict.version.nodes(), conflict.version.head.mainline.ledger);
    let is_base = |version: Version| -> Result<bool> {
        Ok(version.state(session, &conflict.key)? == State::Settled(base.clone()))
    };
    let all = |tests: &mut dyn Iterator<Item = Result<bool>>| tests.process_results(|mut it| it.all(|is| is));
    if all(&mut writers.iter().map(|it| is_base(it.change.before)))? {
        return Ok(true);
    }
    // Only a depot can tell which earlier writes each had seen.
    if !is_on_a_depot(session)? || !all(&mut writers.iter().map(|it| ledger.has_merged(session, it.id)))? {
        return Ok(false);
    }
    let (sight, mut shared) = (Sight::new(session, &[]).within(ledger), Vec::new());
    for earlier in
        Past::merged(&sight, ledger)?.writers(&sight, std::slice::from_ref(&conflict.key))?.remove(0)
    {
        let seen: Vec<_> = writers.iter().map(|it| sight.saw(it.id, earlier)).try_collect()?;
        match seen.iter().filter(|has| **has).count() {
            0 | 1 => {}
            count if count == writers.len() => shared.push(earlier),
            _ => return Ok(false),
        }
    }
    all(&mut sight.latest(shared)?.into_iter().map(|id| is_base(sight.commit(id)?.change.after)))
}
