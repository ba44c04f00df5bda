//! Filling a new GeoPackage. All cores make rows, and one inserts them.

use std::path::Path;

use bytes::Bytes;
use larch_formats::feature::{KEY, PROVISIONAL, Record, excerpt};
use larch_formats::{LeftOut, STAMP, Source, Stamp, WriteOptions, fold_parts};
use rusqlite::types::Value;

use crate::columns::Kind;
use crate::layer::{self, Writer};
use crate::legend::Legend;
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
    let survey = Survey::of(source, None, &options.layout.columns)?;
    let (is_needed, schema) = ([!survey.has_key_field(), source.has_conflicts(), true], survey.schema);
    let own = [KEY, PROVISIONAL, STAMP].into_iter().zip(is_needed);
    let own = Vec::from_iter(own.filter_map(|(name, is_needed)| is_needed.then_some((name, Kind::Text))));
    let mut file = layer::start_file(path)?;
    let mut writer = Writer::create(&file, &layer::name_for(file_name), &schema, &own)?;
    Legend::write(&file, &schema)?;
    let make = |key: &[u8], value: &[u8], feature: &Record| {
        let sides = if source.has_conflicts() { source.sides(key)? } else { None };
        let stamp = Stamp::new(options.export, key, value, sides).to_string();
        let own = [
            Some(String::from_utf8_lossy(key).into()),
            sides.map(|_| "provisional".into()),
            Some(stamp.clone()),
        ];
        let own = own.into_iter().zip(is_needed).filter(|(_, is_needed)| *is_needed);
        let row = schema.row(feature, own.map(|(text, _)| text.map_or(Value::Null, Value::Text)));
        Ok((row, stamp, Legend::json_among_text(&schema, feature)))
    };
    let (output, rows) = (&mut file, &mut writer);
    let insert = move |fid, (row, stamp, json): (_, String, Vec<&str>)| {
        json.iter().try_for_each(|column| Legend::note_json(output, column, &stamp))?;
        rows.add(output, fid, row)
    };
    let count = each_feature(source, (&schema, None), make, insert, left_out)?;
    writer.finish(&file)?;
    file.execute_batch("COMMIT")?;
    Ok(count)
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
