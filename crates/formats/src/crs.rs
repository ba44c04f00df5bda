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

/// The well-known text that stands in the place of the system's name, if one does.
pub fn definition_in(crs: &str) -> Option<String> {
    name_in(crs).filter(|name| is_definition(name))
}

fn is_definition(name: &str) -> bool {
    name.trim_end().ends_with(']')
}

fn name_in(crs: &str) -> Option<String> {
    let crs = Object::parse(crs.as_bytes()).ok()?;
    let properties = crs.object("properties")?;
    Some(match properties.get("code") {
        Some(code) => format!("{}:{}", text_of(crs.get("type")?).ok()?, text_of(code).ok()?),
        None => text_of(properties.get("name")?).ok()?.into_owned(),
    })
}

fn short_name(crs: &str) -> Option<String> {
    let name = name_in(crs)?.trim().to_ascii_uppercase();
    if is_definition(&name) {
        return Some(id_in_definition(&name).unwrap_or(name));
    }
    let code = name.rsplit([':', '/', '#']).next()?;
    let authority = name.strip_prefix("URN:OGC:DEF:CRS:").and_then(|rest| rest.split(':').next());
    Some(match (code, authority) {
        ("CRS84" | "CRS84H", _) => format!("OGC:{code}"),
        // A compound system names the authority once for each of its parts.
        _ if name.matches("EPSG").count() == 1 && !code.is_empty() => format!("EPSG:{code}"),
        (_, Some(authority)) => format!("{authority}:{code}"),
        _ => match name.strip_prefix("URN:OGC:DEF:CRS,CRS:") {
            Some(parts) => parts.replace(",CRS:", "+").replace("::", ":"),
            None => name,
        },
    })
}

/// The keyword and the items of a node of well-known text, such as `UNIT["metre",1]`.
fn node(text: &str) -> Option<(&str, Vec<&str>)> {
    let (keyword, inside) = text.strip_suffix(']')?.split_once('[')?;
    let (mut depth, mut is_quoted) = (0, false);
    let ends_item = |letter| {
        is_quoted ^= letter == '"';
        depth += if is_quoted { 0 } else { i32::from(letter == '[') - i32::from(letter == ']') };
        letter == ',' && depth == 0 && !is_quoted
    };
    Some((keyword.trim(), inside.split(ends_item).map(|item| item.trim().trim_matches('"')).collect()))
}

fn id_in_definition(text: &str) -> Option<String> {
    let own_id = |items: &[&str]| {
        let (_, id) = items.iter().filter_map(|it| node(it)).find(|it| matches!(it.0, "AUTHORITY" | "ID"))?;
        Some(id.get(..2)?.join(":"))
    };
    let (keyword, items) = node(text)?;
    own_id(&items).or_else(|| match (keyword, &items[..]) {
        ("COMPD_CS" | "COMPOUNDCRS", [_, flat, heights, ..]) => {
            Some(format!("{}+{}", own_id(&node(flat)?.1)?, own_id(&node(heights)?.1)?))
        }
        // GDAL writes this one with no id.
        ("GEOGCS", ["WGS 84", datum, ..]) if datum.starts_with("DATUM[\"WGS_1984\"") => {
            Some("OGC:CRS84".into())
        }
        _ => None,
    })
}
