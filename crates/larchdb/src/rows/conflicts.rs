//! Rows about open conflicts.

use std::collections::BTreeMap;

use larch_core::dates::date_in_utc;

use super::{Row, side_row, sides_row, value_row};
use crate::{Conflict, ConflictSummary, Error, Result, StoredConflict};

/// An open conflict, with nothing but its sides' values and authors.
pub fn conflict_row(conflict: &Conflict) -> Row {
    sides_row(Row::new().bytes("key", &conflict.key), &conflict.sides)
}

/// How much to say of a conflict's sides, besides their values and authors.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Detail {
    /// Nothing.
    Plain,
    /// Their times, and any lineage in words.
    Times,
    /// Also their commits, and the base.
    Origins,
}

/// Adds a conflict's sides to `row` one at a time, as [`Row::write_rows`] does.
pub fn write_sides<E: From<Error>>(
    row: Row,
    conflict: &StoredConflict,
    detail: Detail,
    write: impl FnMut(Vec<u8>) -> Result<(), E>,
) -> Result<Row, E> {
    let row = row.write_rows("sides", side_rows(conflict, detail)?.map(|side| Ok(side?)), write)?;
    Ok(with_base(row, conflict, detail)?)
}

/// One line of a list of conflicts.
pub fn listed_conflict_row(conflict: &StoredConflict, detail: Detail) -> Result<Row> {
    let sides = side_rows(conflict, detail)?;
    let row =
        itertools::process_results(sides, |all| Row::new().bytes("key", &conflict.key).rows("sides", all));
    with_base(row?, conflict, detail)
}

fn side_rows(conflict: &StoredConflict, detail: Detail) -> Result<impl Iterator<Item = Result<Row>>> {
    let mut times = if detail >= Detail::Times { conflict.times()? } else { Vec::new() }.into_iter();
    Ok(conflict.sides().map(move |side| {
        let side = side?;
        let Some(time) = times.next() else { return Ok(side_row(&side)) };
        let row = side_row(&side).with("time", time);
        let row = side.in_words(&conflict.key).into_iter().fold(row, |row, it| row.with("lineage", it));
        Ok(if detail == Detail::Origins { row.with("commits", &side.commits) } else { row })
    }))
}

fn with_base(row: Row, conflict: &StoredConflict, detail: Detail) -> Result<Row> {
    let base = if detail == Detail::Origins { conflict.base()? } else { None };
    Ok(base.into_iter().fold(row, |row, base| row.row("base", value_row(Row::new(), base.as_ref()))))
}

/// How many conflicts there are, by author, field and date.
pub fn conflict_summary_row(it: &ConflictSummary) -> Row {
    let dates = BTreeMap::from_iter(it.days.iter().map(|(&day, count)| (date_in_utc(day), count)));
    let row = Row::new().with("conflicts", it.conflicts).with("authors", &it.authors);
    row.with("fields", &it.fields).with("dates", dates)
}
