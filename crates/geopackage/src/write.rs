//! Filling a new GeoPackage. All cores make rows, and one inserts them.

use std::path::Path;

use bytes::Bytes;
use larch_formats::feature::{KEY, PROVISIONAL, Record, excerpt};
use larch_formats::{LeftOut, STAMP, Source, Stamp, WriteOptions, fold_parts};
use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension};

use crate::columns::Kind;
use crate::layer::{self, Writer};
use crate::schema::{Schema, Survey, lies_in};
use crate::{Bounds, Result};

/// Writes the features of `source` into the empty file at `path`, each with a stamp, and counts them. The layer is named
/// after `file_name`.
pub fn export(
    (path, file_name): (&Path, Option<&str>),
    options: &WriteOptions,
    source: &impl Source,
    left_out: impl FnMut(LeftOut) + Send,
) -> Result<u64> {
    let Survey { schema, key_fields, .. } = Survey::of(source, None, &options.layout.columns)?;
    let is_needed = [key_fields.is_empty(), source.has_conflicts(), true];
    let own = [KEY, PROVISIONAL, STAMP].into_iter().zip(is_needed);
    let own = Vec::from_iter(own.filter_map(|(name, is_needed)| is_needed.then_some((name, Kind::Text))));
    let mut file = layer::start_file(path)?;
    let mut writer = Writer::create(&file, &layer::name_for(file_name), &schema, &own)?;
    let make = |key: &[u8], value: &[u8], feature: &Record| {
        let sides = if source.has_conflicts() { source.sides(key)? } else { None };
        let stamp = Stamp::new(options.export, key, value, sides).to_string();
        let own =
            [Some(String::from_utf8_lossy(key).into()), sides.map(|_| "provisional".into()), Some(stamp)];
        let own = own.into_iter().zip(is_needed).filter(|(_, is_needed)| *is_needed);
        Ok(schema.row(feature, own.map(|(text, _)| text.map_or(Value::Null, Value::Text))))
    };
    let (output, rows) = (&mut file, &mut writer);
    let count =
        each_feature(source, (&schema, None), make, move |fid, row| rows.add(output, fid, row), left_out)?;
    writer.finish(&file)?;
    for column in schema.columns.iter().filter(|column| column.name != column.field) {
        file.execute_batch(
            "CREATE TABLE IF NOT EXISTS gpkg_larch_fields (name TEXT PRIMARY KEY, field TEXT)",
        )?;
        file.execute("INSERT INTO gpkg_larch_fields VALUES (?, ?)", [&column.name, &column.field])?;
    }
    file.execute_batch("COMMIT")?;
    Ok(count)
}

/// The field that a column shows. An export notes those whose own names no column may have.
pub(crate) fn field_of(file: &Connection, column: &str) -> Result<String> {
    let noted =
        || file.query_row("SELECT field FROM gpkg_larch_fields WHERE name = ?", [column], |row| row.get(0));
    let field = if layer::has_table(file, "gpkg_larch_fields")? { noted().optional()? } else { None };
    Ok(field.unwrap_or_else(|| column.into()))
}

/// Gives `sink` what `make` makes of each feature that the layer shows, numbered from 1. It fails if no entry is a feature.
pub(crate) fn each_feature<T: Send>(
    source: &impl Source,
    (schema, area): (&Schema, Option<Bounds>),
    make: impl Fn(&[u8], &[u8], &Record) -> Result<T> + Sync,
    mut sink: impl FnMut(i64, T) -> Result<()> + Send,
    mut left_out: impl FnMut(LeftOut) + Send,
) -> Result<u64> {
    let add = |part: &mut Vec<Result<T, LeftOut>>, key: &[u8], value: &[u8]| {
        match schema.admit(key, value) {
            Ok(feature) if lies_in(&feature, area) => part.push(Ok(make(key, value, &feature)?)),
            Ok(_) => {}
            Err(problem) => part.push(Err(LeftOut { key: Bytes::copy_from_slice(key), problem })),
        }
        Ok(())
    };
    let (mut written, mut unfit, mut first_unfit) = (0, 0, None);
    let entries = fold_parts(source, add, |part| {
        for made in part {
            match made {
                Ok(made) => {
                    written += 1;
                    sink(written, made)?;
                }
                Err(entry) => {
                    unfit += 1;
                    first_unfit.get_or_insert_with(|| entry.clone());
                    left_out(entry);
                }
            }
        }
        Ok(())
    })?;
    match first_unfit.filter(|_| unfit == entries) {
        Some(LeftOut { key, problem }) => {
            Err(larch_formats::Error::Unfit { key: excerpt(&key), problem }.into())
        }
        None => Ok(written as u64),
    }
}
