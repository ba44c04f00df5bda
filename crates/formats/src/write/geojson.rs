//! Features, one on each line: in a collection, or alone.

use std::io::Write;

use itertools::Itertools;

use super::survey::Survey;
use super::{Part, Source, Writer};
use crate::json::{Object, Record, quoted};
use crate::marks::{KEY, PROVISIONAL};
use crate::{Result, STAMP, Stamp, crs};

/// A collection has the coordinate system of most of its first features.
const SAMPLE: usize = 1024;
const SAMPLE_BYTES: usize = 4 << 20;

const NO_FEATURE: &str = "is not a GeoJSON feature";

pub(super) fn write_collection(mut writer: Writer<impl Source, impl Write + Send>) -> Result<u64> {
    // GIS programs look for the coordinate system only on the collection.
    let named = usual_crs(writer.source)?;
    let system = crs::system(named.as_deref());
    let members = writer.options.layout.members.iter().map(|(name, json)| (&name[..], json));
    let members = members
        .chain(named.iter().map(|crs| ("crs", crs)))
        .map(|(name, json)| format!("{}:{json},", quoted(name)));
    write!(writer.out, "{{\"type\":\"FeatureCollection\",{}\"features\":[", members.format(""))?;
    let adds_key = needs_key(writer.source)?;
    let feature = |part: &mut Part, key: &[u8], value: &[u8], stamp: Stamp| {
        let own = crs_of(value).ok_or(NO_FEATURE)?;
        if own != named.as_deref() && crs::system(own) != system {
            return Err("has another coordinate system than the other features");
        }
        let text = as_written(value, adds_key.then_some(key), stamp, true)?;
        part.text.extend_from_slice(b",\n");
        part.text.extend_from_slice(&text);
        Ok(())
    };
    let count = writer.write_entries(feature, 1)?;
    writer.out.write_all(b"\n]}\n")?;
    Ok(count)
}

pub(super) fn write_lines(
    mut writer: Writer<impl Source, impl Write + Send>,
    before_each: &[u8],
) -> Result<u64> {
    let adds_key = needs_key(writer.source)?;
    let feature = |part: &mut Part, key: &[u8], value: &[u8], stamp: Stamp| {
        // GIS programs ignore the `crs` of a feature in a sequence, and would misplace it.
        if crs::system(crs_of(value).ok_or(NO_FEATURE)?).is_some() {
            return Err(
                "is not in WGS 84, so a .geojson or .gpkg file can hold it, but a GeoJSON sequence cannot",
            );
        }
        // A string has its line ends escaped, so any others are only white space.
        let text = as_written(value, adds_key.then_some(key), stamp, false)?;
        part.text.extend_from_slice(before_each);
        part.text.extend(text.iter().map(|&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte }));
        part.text.push(b'\n');
        Ok(())
    };
    writer.write_entries(feature, 0)
}

fn needs_key(source: &impl Source) -> Result<bool> {
    Ok(!Survey::of(source, |value| crs_of(value).is_some())?.has_key_field())
}

fn as_written(
    feature: &[u8],
    key: Option<&[u8]>,
    stamp: Stamp,
    drops_crs: bool,
) -> Result<Vec<u8>, &'static str> {
    let mut record = Record::parse(feature).ok_or(NO_FEATURE)?;
    if let Some(members) = record.members.as_mut().filter(|_| drops_crs) {
        members.remove("crs");
    }
    let key = key.map(str::from_utf8).transpose().map_err(|_| "has a key that is not text")?;
    let stamp_text = stamp.to_string();
    for (name, text) in
        [(KEY, key), (PROVISIONAL, stamp.sides.map(|_| "provisional")), (STAMP, Some(&stamp_text))]
    {
        record.fields.extend(text.map(|text| (name.into(), quoted(text).into())));
    }
    Ok(record.into_json_with_type_first().into_bytes())
}

fn usual_crs(source: &impl Source) -> Result<Option<String>> {
    let (mut names, mut bytes) = (Vec::new(), 0);
    for entry in source.parts(SAMPLE as u64).map_ok(|part| source.entries(part)).flatten_ok() {
        let (_, value) = entry??;
        if let Some(name) = crs_of(&value) {
            names.push((crs::system(name), name.map(str::to_owned)));
            bytes += value.len();
        }
        if names.len() == SAMPLE || bytes > SAMPLE_BYTES {
            break;
        }
    }
    let counts = names.iter().counts_by(|(system, _)| system);
    let usual = names.iter().rev().max_by_key(|(system, _)| counts[system]);
    Ok(usual.and_then(|(system, name)| system.as_ref().and(name.clone())))
}

/// A feature's `crs`, or `None` for a value that is no feature.
fn crs_of(value: &[u8]) -> Option<Option<&str>> {
    Some(Object::parse(value).ok().filter(Object::is_feature)?.get("crs"))
}
