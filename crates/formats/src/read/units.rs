//! A row of units, such as `id,m2,m`, under a table's header.

use super::header::Header;
use super::table::{Rows, Table};
use crate::spelling::number;

pub(super) const REFUSAL: &str = "this looks like a row of units: it has text in every column that otherwise holds \
    numbers. Leave it out with --totals skip, or import it as a record with --totals keep";

/// So many rows of numbers show what a column holds.
const FEWEST_ROWS: usize = 3;
const MOST_ROWS: usize = 100;

/// The line of the first row, if it has text in two or more columns of numbers, and a number in none.
pub(super) fn find(head: &[u8], header: &Header) -> Option<u64> {
    let (mut table, mut rows) = (Table::new(head, header.delimiter), Rows::default());
    (0..MOST_ROWS).take_while(|_| table.read_row(&mut rows).unwrap_or(false)).for_each(drop);
    let body: Vec<_> = rows.iter().filter(|(line, _)| *line > header.line).collect();
    let ((line, first), rest) = body.split_first()?;
    let text = |cells: &[&[u8]], column: usize| {
        let cell = String::from_utf8_lossy(cells.get(column)?);
        Some(header.guards.take_off(cell.trim()).replace(',', ".")).filter(|text| !text.is_empty())
    };
    let is_number = |text: &String| number::parse(text).is_some();
    let holds_numbers = |column: &usize| {
        let texts: Vec<_> = rest.iter().filter_map(|(_, cells)| text(cells, *column)).collect();
        texts.len() >= FEWEST_ROWS && texts.iter().all(is_number)
    };
    let has_id = header.key.iter().flatten().all(|&column| text(first, column).is_some());
    let is_exported = header.stamp.is_some_and(|column| text(first, column).is_some());
    let units: Vec<_> =
        (0..first.len()).filter(holds_numbers).filter_map(|column| text(first, column)).collect();
    (has_id && !is_exported && units.len() >= 2 && !units.iter().any(is_number)).then_some(*line)
}
