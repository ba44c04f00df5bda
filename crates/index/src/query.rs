//! What is indexed, and what is asked.

use std::borrow::Cow;
use std::fmt;

use larch_formats::json::{Object, Record, quoted, text_of};
use larch_geometry::{Bounds, Place};
use serde::{Deserialize, Serialize};

use crate::Rect;

/// What an index is of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// Where each record's geometry lies.
    Place,
    /// The field of this name, in JSON records and in the properties of features.
    Field(String),
}

impl fmt::Display for Subject {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Subject::Place => out.write_str("place"),
            Subject::Field(name) => write!(out, "field {name}"),
        }
    }
}

/// What a row of a table would show.
fn cell<'a>(record: &'a Record, name: &str) -> Option<Cow<'a, str>> {
    text_of(record.fields.get(name).map(|json| &json[..]).or_else(|| record.member(name))?).ok()
}

impl Subject {
    /// The one that a command names: `place` alone, or `field` with a name.
    pub fn named(kind: &str, field: Option<String>) -> Result<Subject, &'static str> {
        match (kind, field) {
            ("place", None) => Ok(Subject::Place),
            ("field", Some(name)) => Ok(Subject::Field(name)),
            _ => Err("an index is of `place`, with no name, or of a `field`, with its name"),
        }
    }

    /// What an entry must cover for `value` to be found, unless no query can match it.
    pub(crate) fn rect(&self, value: &[u8]) -> Option<Rect> {
        match self {
            Subject::Place => Some(Rect::from(Place::of(value)?.bounds()?).widened()),
            Subject::Field(name) => Some(Rect::of_text(&cell(&Record::parse(value)?, name)?)),
        }
    }

    /// The entry that a key needs for its `new` value, unless the one for its `old` value serves.
    pub fn stray(&self, old: Option<&[u8]>, new: Option<&[u8]>) -> Option<Rect> {
        let new = new?;
        if *self == Subject::Place
            && let Some(old) = old.and_then(Place::of)
            && old.is_spelt_like(Place::of(new)?)
        {
            return None;
        }
        let new = self.rect(new)?;
        old.and_then(|old| self.rect(old)).is_none_or(|old| old.union(new) != old).then_some(new)
    }
}

/// Which records to find. They must meet every condition.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Query {
    /// A box or a point that the record's geometry must touch.
    pub area: Option<Bounds>,
    /// Fields, each with the text that it must have. A number or a truth is its JSON text, and null is empty.
    pub fields: Vec<(String, String)>,
}

impl Query {
    /// One of its [`fields`](Query::fields), from text such as `owner=Ines` or `{"owner":"Ines"}`. The first form
    /// is refused if it looks like a comparison, such as `year>=2000`, which would find nothing.
    pub fn parse_field(text: &str) -> Result<(String, String), String> {
        if text.starts_with('{') {
            let [field] =
                Query::parse_fields(text)?.try_into().map_err(|_| "give one field in each condition")?;
            return Ok(field);
        }
        let (name, text) = text.split_once('=').ok_or("give a field and its text, such as owner=Ines")?;
        if name.contains(['<', '>']) || name.ends_with(['!', '~', '^', '*', ' ']) || text.starts_with('=') {
            return Err(format!(
                "only equal text can be found, as in owner=Ines, with no other operator and no space before the =. \
                 If the field is {name:?} and its text is {text:?}, give {{{}:{}}}",
                quoted(name),
                quoted(text)
            ));
        }
        Ok((name.into(), text.into()))
    }

    /// All of them, from a JSON object.
    pub fn parse_fields(json: &str) -> Result<Vec<(String, String)>, String> {
        let unreadable = |error| format!("the fields to find are no JSON object: {error}");
        let fields = Object::parse(json.as_bytes()).map_err(unreadable)?.0.into_iter();
        fields
            .map(|(name, json)| Ok((name.into(), text_of(json.get()).map_err(unreadable)?.into())))
            .collect()
    }

    /// Whether a value meets it.
    pub fn matches(&self, value: &[u8]) -> bool {
        let has_fields = |record: Record| {
            self.fields.iter().all(|(name, text)| cell(&record, name).is_some_and(|cell| cell == *text))
        };
        (self.fields.is_empty() || Record::parse(value).is_some_and(has_fields))
            && self.area.is_none_or(|area| Place::of(value).is_some_and(|place| place.touches(area)))
    }

    /// For each condition, the index that can help, and what to look for in it.
    pub fn conditions(&self) -> impl Iterator<Item = (Subject, Rect)> {
        let fields =
            self.fields.iter().map(|(name, text)| (Subject::Field(name.clone()), Rect::of_text(text)));
        self.area.map(|area| (Subject::Place, area.into())).into_iter().chain(fields)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_comparison_is_refused_and_any_field_can_still_be_named() {
        for text in
            ["year>=2000", "year<=2", "year!=0", "year==1", "year = 1", "a~=b", "year>2", "a>1,b=2", "{}"]
        {
            assert!(Query::parse_field(text).is_err(), "{text}");
        }
        for (text, name, cell) in [
            ("land use=a=b", "land use", "a=b"),
            ("depth=<5", "depth", "<5"),
            (r#"{"year>":"=2"}"#, "year>", "=2"),
        ] {
            assert_eq!(Query::parse_field(text), Ok((name.into(), cell.into())));
        }
    }
}
