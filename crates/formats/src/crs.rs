//! Which coordinate system a GeoJSON `crs` member names, however it is spelt.

use bytes::Bytes;

use crate::json::{Object, Record, text_of};

/// A name such as `EPSG:27700`, or `None` for longitude and latitude on WGS 84, which is GeoJSON's own.
pub fn system(crs: Option<&str>) -> Option<String> {
    let crs = crs.filter(|&crs| crs != "null")?;
    let name = short_name(crs).unwrap_or_else(|| crs.into());
    (!matches!(&name[..], "OGC:CRS84" | "OGC:CRS84H" | "CRS:84" | "EPSG:4326" | "EPSG:4979")).then_some(name)
}

/// The feature, in the system that its collection names.
pub(crate) fn assign(feature: &[u8], crs: &str) -> Option<Bytes> {
    let mut record = Record::parse(feature)?;
    record.members.as_mut()?.insert("crs".into(), crs.into());
    Some(record.into_json().into())
}

fn short_name(crs: &str) -> Option<String> {
    let crs = Object::parse(crs.as_bytes()).ok()?;
    let properties = crs.object("properties")?;
    let name = match properties.get("code") {
        Some(code) => format!("{}:{}", text_of(crs.get("type")?).ok()?, text_of(code).ok()?),
        None => text_of(properties.get("name")?).ok()?.into_owned(),
    };
    let name = name.trim().to_ascii_uppercase();
    let code = name.rsplit([':', '/', '#']).next()?;
    Some(match code {
        "CRS84" | "CRS84H" => format!("OGC:{code}"),
        // A compound system names the authority once for each of its parts.
        _ if name.matches("EPSG").count() == 1 && !code.is_empty() => format!("EPSG:{code}"),
        _ => name,
    })
}
