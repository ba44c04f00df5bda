//! What an import leaves behind of a GeoPackage, since it stores only one layer's values.

use itertools::Itertools;
use rusqlite::Connection;

use crate::read::Table;
use crate::{Result, layer};

/// Each kind of rule, with a query for the columns of a table that have it.
const RULES: [(&str, &str); 4] = [
    ("date or time type", "SELECT name FROM pragma_table_xinfo(?) WHERE upper(type) IN ('DATE', 'DATETIME')"),
    ("NOT NULL", "SELECT name FROM pragma_table_xinfo(?) WHERE [notnull]"),
    (
        "UNIQUE",
        "SELECT part.name FROM pragma_index_list(?) AS list, pragma_index_info(list.name) AS part WHERE list.[unique] AND part.name NOTNULL",
    ),
    ("default", "SELECT name FROM pragma_table_xinfo(?) WHERE dflt_value NOTNULL"),
];
const DOMAINS: (&str, &str) = (
    "pick-list or range",
    "SELECT column_name FROM gpkg_data_columns WHERE table_name = ? COLLATE NOCASE AND constraint_name NOTNULL",
);

/// A note of the rules that the table has for its columns.
pub(crate) fn rules(file: &Connection, table: &Table) -> Result<Option<String>> {
    let mut dropped = Vec::new();
    for (rule, query) in
        RULES.into_iter().chain(layer::has_table(file, "gpkg_data_columns")?.then_some(DOMAINS))
    {
        let mut query = file.prepare(query)?;
        let columns: Vec<String> = query.query_map([&table.name], |row| row.get(0))?.try_collect()?;
        let fields = columns.iter().filter(|column| table.position(column).is_some());
        dropped.extend(listed(fields).map(|fields| format!("the {rule} of {fields}")));
    }
    Ok((!dropped.is_empty()).then(|| {
        format!("only values are stored, so Larch neither checks nor exports {}", dropped.join("; "))
    }))
}

/// A note of the tables with no geometry that were passed over when `table` was chosen unasked.
pub(crate) fn other_tables(file: &Connection, table: &Table) -> Result<Option<String>> {
    let names = Table::names(file, "attributes")?;
    Ok(listed(names.iter().filter(|name| **name != table.name))
        .map(|others| format!("only the layer {:?} is read; to import {others}, give --layer", table.name)))
}

fn listed<'a>(names: impl Iterator<Item = &'a String>) -> Option<String> {
    let list =
        names.filter(|name| !name.starts_with("larch_")).unique().map(|name| format!("{name:?}")).join(", ");
    (!list.is_empty()).then_some(list)
}
