//! A JSON record as a row of a table sees it.

use std::borrow::Cow;

use serde_json::value::RawValue;

use super::Object;

pub(crate) struct Cell<'a> {
    pub name: Cow<'a, str>,
    pub json: &'a RawValue,
    /// It belongs to a feature itself, as the geometry does, and not to its properties.
    pub is_outer: bool,
}

pub(crate) struct Cells<'a> {
    /// In order of name.
    pub cells: Vec<Cell<'a>>,
    pub is_feature: bool,
}

impl<'a> Cells<'a> {
    /// The members of a JSON object. Those of a feature are its properties and its other members, unless
    /// a name is among both.
    pub fn of(value: &'a [u8]) -> Option<Cells<'a>> {
        let cell = |is_outer| move |(name, json)| Cell { name, json, is_outer };
        let record = Object::parse(value).ok()?;
        if let Some(properties) = record.object("properties").filter(|_| record.is_feature()) {
            let outer = record.0.iter().filter(|(name, _)| name != "type" && name != "properties");
            if outer.clone().all(|(name, _)| properties.get(name).is_none()) {
                let mut cells: Vec<_> = properties.0.into_iter().map(cell(false)).collect();
                cells.extend(outer.cloned().map(cell(true)));
                cells.sort_by(|a, b| a.name.cmp(&b.name));
                return Some(Cells { cells, is_feature: true });
            }
        }
        Some(Cells { cells: record.0.into_iter().map(cell(false)).collect(), is_feature: false })
    }
}
