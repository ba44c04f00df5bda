//! A JSON record, such as a GeoJSON feature, as an edit: one field is the key, and the whole is the value.

use std::borrow::Cow;

use larch_tree::MAX_VALUE;
use serde_json::value::RawValue;

use super::text::NOT_UTF8;
use super::{Parsed, check_is_record};
use crate::error::excerpt;
use crate::json::{self, Object, Record, without_nan};
use crate::key::KeyPattern;
use crate::marks::mark_named;
use crate::spelling::Kind;
use crate::spelling::geometry::has_broken_outline;
use crate::{Format, Marks, STAMP, Stamp, geometry};

/// What a record may have in a file besides its value.
const MOST_MARK_BYTES: usize = 1 << 20;

/// What a collection says of its features' coordinate system. It overrules what they say themselves, since
/// a program that reprojects them copies their own `crs` unread.
#[derive(Clone)]
pub(super) enum Declared {
    Degrees,
    Other(Box<RawValue>),
}

/// Adds the record `text`, or notes that it has no id. With no stamp, it `has_guards` if its file was a CSV export.
pub(super) fn add(
    parsed: &mut Parsed,
    row: u64,
    text: &[u8],
    key: Option<&KeyPattern>,
    crs: Option<&Declared>,
    has_guards: bool,
) -> Result<(), String> {
    if text.len() > MAX_VALUE && least_stored_bytes(text) > MAX_VALUE + MOST_MARK_BYTES {
        return Err("it is too long: a value can have 64 MiB at most".into());
    }
    let invalid = |error| json::problem(&error);
    let mut record: Object = match serde_json::from_str(str::from_utf8(text).map_err(|_| NOT_UTF8)?) {
        Ok(record) => record,
        Err(error) => {
            return add(
                parsed,
                row,
                &without_nan(text).ok_or_else(|| locate(text, &error))?,
                key,
                crs,
                has_guards,
            );
        }
    };
    let properties = if record.is_feature() { record.object("properties") } else { None };
    let fields = properties.as_ref().unwrap_or(&record);
    let stamp = stamp_among(fields)?;
    check_is_record(stamp, fields.0.iter().map(|(name, _)| &name[..]))?;
    let has_guards = stamp.map_or(has_guards, |stamp| stamp.export.format == Format::Csv);
    let Some(id) = key.map(|key| id(key, fields, &record, stamp, has_guards)).transpose()?.flatten() else {
        let is_property = |field| record.object("properties").is_some_and(|all| all.get(field).is_some());
        if !record.is_feature() && key.is_some_and(|key| key.fields().any(is_property)) {
            return Err(
                r#"its id is among "properties", but it lacks "type": "Feature", spelt just so"#.into()
            );
        }
        if parsed.fields.is_empty() {
            let names = fields.0.iter().map(|(name, _)| name.to_string());
            parsed.fields =
                names.chain(record.get("id").filter(|_| properties.is_some()).map(|_| "id".into())).collect();
        }
        parsed.missing.push(row);
        return Ok(());
    };
    parsed.note_columns(
        fields.0.iter().map(|(name, _)| name.strip_prefix('\'').filter(|_| has_guards).unwrap_or(name)),
    );
    for (name, json) in &fields.0 {
        if matches!(Kind::of(json.get()), Some(Kind::Number | Kind::Truth))
            && !parsed.typed_columns.contains(&name[..])
        {
            parsed.typed_columns.insert(name.to_string());
        }
        if stamp.is_some()
            && !matches!(Kind::of(json.get()), None | Some(Kind::Structure))
            && !parsed.unlisted_columns.contains(&name[..])
        {
            parsed.unlisted_columns.insert(name.to_string());
        }
    }
    parsed.has_features |= record.is_feature();
    parsed.has_geometry |= record.get("geometry").is_some_and(|geometry| geometry != "null");
    if let Some(json) = record.get("geometry").filter(|_| record.is_feature()) {
        match geometry::inspect(json) {
            Ok(true) if stamp.is_none() && has_broken_outline(json) => {
                parsed.open_outlines.push(id.to_string())
            }
            inspected => parsed.has_broken_geometry |= inspected.is_err(),
        }
    }
    let is_marked = has_guards || fields.0.iter().any(|(name, _)| mark_named(name).is_some());
    if let Some(crs) = crs {
        record.0.retain(|(name, _)| name != "crs");
        if let Declared::Other(crs) = crs {
            record.0.insert(record.0.partition_point(|(name, _)| &name[..] < "crs"), ("crs".into(), crs));
        }
    }
    let mut value = Vec::with_capacity(text.len());
    record.write_canonical(&mut value).map_err(invalid)?;
    let mut marks = Marks::with(stamp);
    if is_marked && let Some(mut unmarked) = Record::parse(&value) {
        unmarked.fields.retain(|name, _| mark_named(name).is_none());
        if has_guards {
            drop_guards(&mut unmarked, &mut marks);
        }
        value = unmarked.into_json().into();
    }
    parsed.add_record(row, &id, &value, &marks)
}

/// Parsing a wide record takes many times its size, so one that cannot fit is refused first.
fn least_stored_bytes(text: &[u8]) -> usize {
    let escapes = memchr::memchr_iter(b'\\', text).count();
    text.iter().filter(|byte| !byte.is_ascii_whitespace()).count().saturating_sub(r"u0000".len() * escapes)
}

fn stamp_among(fields: &Object) -> Result<Option<Stamp>, String> {
    let stamp = fields.0.iter().find(|(name, _)| mark_named(name) == Some(STAMP));
    let cell = json::text_of(stamp.map_or("null", |(_, json)| json.get()));
    Stamp::in_cell(&cell.map_err(|error| json::problem(&error))?)
}

/// Whether the first of these records that has a stamp of its own was exported as CSV.
pub(super) fn are_from_a_table<'a>(records: impl Iterator<Item = &'a [u8]>) -> bool {
    let stamp_of = |text: &[u8]| {
        let mended = without_nan(text);
        let record = Object::parse(mended.as_deref().unwrap_or(text)).ok()?;
        let properties = record.object("properties").filter(|_| record.is_feature());
        stamp_among(properties.as_ref().unwrap_or(&record)).ok()?
    };
    let first = records.filter(|text| Stamp::may_be_in(text)).find_map(stamp_of);
    first.is_some_and(|stamp| stamp.export.format == Format::Csv)
}

fn drop_guards(record: &mut Record, marks: &mut Marks) {
    let fields = std::mem::take(&mut record.fields).into_iter();
    record.fields.extend(fields.map(|(name, json)| (without_guard(name), json)));
    for (field, json) in record.fields.values_mut().enumerate().filter(|(_, json)| json.starts_with("\"'")) {
        json.to_mut().remove(1);
        marks.note_guard(field);
    }
}

fn without_guard(text: Cow<'_, str>) -> Cow<'_, str> {
    text.strip_prefix('\'').map(|rest| Cow::Owned(rest.into())).unwrap_or(text)
}

/// `None` if a field of the key is absent or blank. The field `id` may be a feature's own.
fn id<'a>(
    key: &KeyPattern,
    fields: &Object<'a>,
    record: &Object<'a>,
    stamp: Option<Stamp>,
    has_guards: bool,
) -> Result<Option<Cow<'a, str>>, String> {
    let text = |field: &str| {
        let json = fields.get(field).or_else(|| record.get("id").filter(|_| field == "id")).unwrap_or("null");
        if json.starts_with(['{', '[']) {
            return Err(format!("the field {field:?} must hold text or a number"));
        }
        let text = json::text_of(json).map_err(|error| json::problem(&error))?;
        Ok(if has_guards { without_guard(text) } else { text })
    };
    Ok(key.key_of(key.fields().map(text).collect::<Result<_, _>>()?, stamp))
}

/// Quotes the text at the fault, since a whole collection may be on one line.
fn locate(text: &[u8], error: &serde_json::Error) -> String {
    if text.trim_ascii_start().starts_with(b"[") {
        return "this is an array, not a record. Read one array of records with --format geojson".into();
    }
    let line = text.split(|&byte| byte == b'\n').nth(error.line().saturating_sub(1)).unwrap_or_default();
    let near = &line[error.column().saturating_sub(20).min(line.len())..];
    if line[error.column().saturating_sub(1).min(line.len())..].starts_with(b"Infinity") {
        return format!("JSON has no Infinity: write null or a number, near `{}`", excerpt(near));
    }
    format!("{}, near `{}`", json::problem(error), excerpt(near))
}
