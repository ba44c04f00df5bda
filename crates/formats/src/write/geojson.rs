//! A feature collection, with one feature on each line.

use std::io::Write;

use super::{Source, fold_parts, unfit};
use crate::Result;
use crate::json::Object;

pub(super) fn write(source: &impl Source, out: &mut (impl Write + Send)) -> Result<u64> {
    let first =
        source.parts(1).next().transpose()?.and_then(|part| source.entries(part).next()).transpose()?;
    // GIS programs look for the coordinate system only on the collection.
    let crs = match &first {
        Some((key, value)) => crs_of(key, value)?.map(str::to_owned),
        None => None,
    };
    let member = crs.as_ref().map(|crs| format!("\"crs\":{crs},")).unwrap_or_default();
    write!(out, "{{\"type\":\"FeatureCollection\",{member}\"features\":[")?;
    let feature = |text: &mut Vec<u8>, key: &[u8], value: &[u8]| {
        if crs_of(key, value)? != crs.as_deref() {
            return Err(unfit(key, "has another coordinate system than the features before it"));
        }
        text.extend_from_slice(b",\n");
        text.extend_from_slice(value);
        Ok(())
    };
    let mut leading_comma = 1;
    let count =
        fold_parts(source, feature, |text| Ok(out.write_all(&text[std::mem::take(&mut leading_comma)..])?))?;
    out.write_all(b"\n]}\n")?;
    Ok(count)
}

fn crs_of<'a>(key: &[u8], value: &'a [u8]) -> Result<Option<&'a str>> {
    let feature = Object::parse(value).ok().filter(Object::is_feature);
    Ok(feature.ok_or_else(|| unfit(key, "is not a GeoJSON feature"))?.get("crs"))
}
