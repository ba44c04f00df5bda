//! An edited value, in the type and the spelling of its column.

use serde_json::value::RawValue;

use crate::error::excerpt;
use crate::json::{Object, quoted, text_of, write_value};
use crate::spelling::{Kind, date, gdal_list, items, number, python, sheet, truth, wkt};

/// A table's cell takes the type that it `had`, or else its `column`'s.
pub(super) fn from_cell(
    name: &str,
    json: &str,
    had: Option<&str>,
    column: Option<&str>,
) -> Result<String, String> {
    let cell = text_of(json).map_err(|error| error.to_string())?;
    if had.and_then(|had| text_of(had).ok()).is_some_and(|had| sheet::is_cut_short(&cell, &had)) {
        return Err(format!("a spreadsheet has cut {name:?} short. Edit so long a value in another program"));
    }
    let mut examples = [had, column].into_iter().flatten().filter(|json| *json != "null").peekable();
    let Some(&first) = examples.peek() else { return Ok(json.into()) };
    examples.find_map(|example| read(&cell, example)).ok_or_else(|| {
        let holds = match Kind::of(first) {
            Some(Kind::Number) => "a number such as 1234.5",
            Some(Kind::Truth) => "true or false",
            Some(Kind::Structure) => "a JSON object or array",
            _ => "dates such as 2007-03-14",
        };
        misfit(name, holds, &cell)
    })
}

fn misfit(name: &str, holds: &str, cell: &str) -> String {
    format!(
        "{name:?} holds {holds}, but the file has {:?}. Correct the cell, or put an apostrophe before it in an \
         export to store it as text. --as-text stores every cell of the file as text",
        excerpt(cell.as_bytes())
    )
}

fn read(cell: &str, example: &str) -> Option<String> {
    match Kind::of(example)? {
        Kind::Text => {
            Some(quoted(date::respell(cell, &text_of(example).ok()?).ok()?.as_deref().unwrap_or(cell)))
        }
        _ if matches!(cell.trim(), "" | "NaN" | "nan") => Some("null".into()),
        Kind::Truth => truth(cell).map(str::to_owned),
        Kind::Structure if cell.starts_with('(') => list(cell, example),
        Kind::Structure => canonical(cell)
            .or_else(|| canonical(&python::to_json(cell)?))
            .filter(|json| json.starts_with(['[', '{'])),
        kind => {
            canonical(cell).filter(|json| Kind::of(json) == Some(kind)).map(|json| whole_like(json, example))
        }
    }
}

/// A list as GDAL writes it. One whose items have commas cannot be told apart.
fn list(cell: &str, example: &str) -> Option<String> {
    let (count, texts) = gdal_list(cell)?;
    let example = items(example).and_then(|items| items.first().copied()).unwrap_or("\"\"");
    let items: Vec<_> =
        texts.split(',').take_while(|_| count > 0).map(|text| read(text, example)).collect::<Option<_>>()?;
    (items.len() == count).then(|| format!("[{}]", items.join(",")))
}

/// Valid JSON in the one spelling in which Larch stores it.
pub fn canonical(text: &str) -> Option<String> {
    let (value, mut json) = (serde_json::from_str::<&RawValue>(text).ok()?, Vec::new());
    write_value(&mut json, value.get(), 1).ok()?;
    String::from_utf8(json).ok()
}

fn whole_like(json: String, example: &str) -> String {
    json.strip_suffix(".0").filter(|_| number::is_whole(example)).map_or_else(|| json.clone(), str::to_owned)
}

/// A JSON value has its own type, which stands unless programs are known to put it for the `example`'s.
pub(super) fn from_json(json: &str, example: Option<&str>) -> String {
    let restyled = example.and_then(|example| match (Kind::of(json)?, Kind::of(example)?) {
        (Kind::Number, Kind::Number | Kind::Truth) => read(json, example),
        (Kind::Text, Kind::Text | Kind::Structure) => {
            read(&text_of(json).ok()?, example).filter(|new| new != "null")
        }
        _ => None,
    });
    restyled.unwrap_or_else(|| json.into())
}

/// A `crs` from a cell, which shows an object as JSON and a name as it is.
pub(super) fn crs(json: &str) -> Option<String> {
    let cell = text_of(json).ok().filter(|cell| !cell.trim().is_empty())?;
    Some(canonical(&cell).filter(|json| json.starts_with('{')).unwrap_or_else(|| json.into()))
}

/// A geometry from a field that holds GeoJSON or well-known text.
pub(super) fn geometry(name: &str, json: &str) -> Result<String, String> {
    let cell = text_of(json).map_err(|error| error.to_string())?;
    let is_geometry =
        |json: &String| Object::parse(json.as_bytes()).is_ok_and(|object| object.get("type").is_some());
    match cell.trim() {
        "" => Ok("null".into()),
        text => canonical(text).filter(is_geometry).or_else(|| wkt::to_geojson(text)).ok_or_else(|| {
            misfit(name, "a JSON object for a geometry, or well-known text with no curves or measures", text)
        }),
    }
}
