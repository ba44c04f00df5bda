//! A JSON record as a set of fields. A feature's are its properties and its own members.

use std::borrow::Cow;
use std::collections::BTreeMap;

use super::{Object, quoted};

/// Names, each with the JSON text of its value.
pub type Fields<'a> = BTreeMap<Cow<'a, str>, Cow<'a, str>>;

/// A JSON object, whose values keep their text.
#[derive(Clone, Default)]
pub struct Record<'a> {
    /// The members of a plain object, or the properties of a feature.
    pub fields: Fields<'a>,
    /// A feature's geometry, `id` and the like. A plain object has none.
    pub members: Option<Fields<'a>>,
}

impl<'a> Record<'a> {
    /// `None` unless the value is an object.
    pub fn parse(value: &'a [u8]) -> Option<Record<'a>> {
        let fields = |object: Object<'a>| -> Fields<'a> {
            object.0.into_iter().map(|(name, json)| (name, json.get().into())).collect()
        };
        let record = Object::parse(value).ok()?;
        let properties = match record.get("properties") {
            _ if !record.is_feature() => None,
            None | Some("null") => Some(Fields::new()),
            Some(_) => record.object("properties").map(fields),
        };
        let mut members = fields(record);
        Some(match properties {
            Some(properties) => {
                members.retain(|name, _| name != "type" && name != "properties");
                Record { fields: properties, members: Some(members) }
            }
            None => Record { fields: members, members: None },
        })
    }

    /// The JSON of a feature's own member.
    pub fn member(&self, name: &str) -> Option<&str> {
        self.members.as_ref()?.get(name).map(|json| &json[..])
    }

    /// What a row of a table shows. A property hides a member of the same name, but the geometry has a second column to go to.
    pub fn into_cells(mut self) -> Fields<'a> {
        for (name, json) in self.members.unwrap_or_default() {
            let name =
                if name == "geometry" && self.fields.contains_key(&name) { "WKT".into() } else { name };
            self.fields.entry(name).or_insert(json);
        }
        self.fields
    }

    /// The record, with its members in order of name.
    pub fn into_json(self) -> String {
        self.written(|mut members| {
            members.insert("type".into(), "\"Feature\"".into());
            object(&members)
        })
    }

    /// GDAL knows a sequence of features by how it starts, and otherwise reads only the first.
    pub(crate) fn into_json_with_type_first(self) -> String {
        self.written(|members| format!(r#"{{"type":"Feature",{}"#, &object(&members)[1..]))
    }

    fn written(self, with_type: impl FnOnce(Fields) -> String) -> String {
        let Some(mut members) = self.members else { return object(&self.fields) };
        members.entry("geometry".into()).or_insert("null".into());
        members.insert("properties".into(), object(&self.fields).into());
        with_type(members)
    }
}

pub(super) fn object(fields: &Fields) -> String {
    let mut json = String::from("{");
    for (name, value) in fields {
        json.extend([if json.len() > 1 { "," } else { "" }, &quoted(name), ":", value]);
    }
    json + "}"
}
