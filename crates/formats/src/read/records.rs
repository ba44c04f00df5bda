//! A JSON record, such as a GeoJSON feature, as an edit: one field is the key, and the whole is the value.

use serde_json::value::RawValue;

use super::Parsed;
use super::text::NOT_UTF8;
use crate::error::excerpt;
use crate::json::{self, Object};

/// Adds the record `text`, or notes that it has no id. `crs` goes to a record that has none of its own.
pub(super) fn add(
    parsed: &mut Parsed,
    row: u64,
    text: &[u8],
    key_field: Option<&str>,
    crs: Option<&RawValue>,
) -> Result<(), String> {
    str::from_utf8(text).map_err(|_| NOT_UTF8)?;
    let invalid = |error| json::problem(&error);
    let mut record = Object::parse(text).map_err(|error| locate(text, &error))?;
    let properties = if record.is_feature() { record.object("properties") } else { None };
    let fields = properties.as_ref().unwrap_or(&record);
    let own_id = |field| if field == "id" { record.get("id") } else { None };
    let id = key_field.and_then(|field| fields.get(field).or_else(|| own_id(field))).unwrap_or("null");
    if id.starts_with(['{', '[']) {
        return Err(format!("the field {:?} must hold text or a number", key_field.unwrap_or_default()));
    }
    let id = json::text_of(id).map_err(invalid)?;
    if id.trim().is_empty() {
        let is_property = |field| record.object("properties").is_some_and(|all| all.get(field).is_some());
        if !record.is_feature() && key_field.is_some_and(is_property) {
            return Err(
                r#"its id is among "properties", but it lacks "type": "Feature", spelt just so"#.into()
            );
        }
        if parsed.fields.is_empty() {
            let names = fields.0.iter().map(|(name, _)| name.to_string());
            parsed.fields =
                names.chain(own_id("id").filter(|_| properties.is_some()).map(|_| "id".into())).collect();
        }
        parsed.missing.push(row);
        return Ok(());
    }
    if let (Some(crs), Err(at)) = (crs, record.0.binary_search_by(|(name, _)| name[..].cmp("crs"))) {
        record.0.insert(at, ("crs".into(), crs));
    }
    let mut value = Vec::with_capacity(text.len());
    record.write_canonical(&mut value).map_err(invalid)?;
    parsed.chunk.push(row, id.trim().as_bytes(), Some(&value)).map_err(|error| error.to_string())
}

/// Quotes the text at the fault, since a whole collection may be on one line.
fn locate(text: &[u8], error: &serde_json::Error) -> String {
    if text.trim_ascii_start().starts_with(b"[") {
        return "this is an array, not a record. Read one array of records with --format geojson".into();
    }
    let line = text.split(|&byte| byte == b'\n').nth(error.line().saturating_sub(1)).unwrap_or_default();
    let near = &line[error.column().saturating_sub(20).min(line.len())..];
    format!("{}, near `{}`", json::problem(error), excerpt(near))
}
