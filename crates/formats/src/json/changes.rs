//! Which fields of a JSON value changed.

use itertools::Itertools;

use super::Object;

/// Deeper objects are compared whole, which bounds the work on any value.
const MAX_DEPTH: usize = 4;

/// One field that differs between two JSON objects.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FieldChange<'a> {
    /// The names that lead to it, joined by dots.
    pub path: String,
    /// Its JSON text before, if it was there.
    pub old: Option<&'a str>,
    /// Its JSON text after, if it is there.
    pub new: Option<&'a str>,
}

/// The fields that differ, in order of name, or `None` unless both values are JSON objects.
///
/// ```
/// let changes = larch_formats::json::changed_fields(br#"{"a":{"b":1},"c":2}"#, br#"{"c":2,"a":{"b":1.0}}"#).unwrap();
/// assert_eq!((changes.len(), &changes[0].path[..], changes[0].new), (1, "a.b", Some("1.0")));
/// ```
pub fn changed_fields<'a>(old: &'a [u8], new: &'a [u8]) -> Option<Vec<FieldChange<'a>>> {
    compare(old, new, "", 1)
}

fn compare<'a>(old: &'a [u8], new: &'a [u8], prefix: &str, depth: usize) -> Option<Vec<FieldChange<'a>>> {
    let (old, new) = (Object::parse(old).ok()?, Object::parse(new).ok()?);
    let mut changes = Vec::new();
    for pair in old.0.iter().merge_join_by(&new.0, |old, new| old.0.cmp(&new.0)) {
        let name = &pair.clone().into_left().0;
        let (old, new) = pair.map_any(|old| old.1.get(), |new| new.1.get()).left_and_right();
        if old != new {
            let path = format!("{prefix}{name}");
            let nested = old.zip(new).filter(|(old, _)| depth < MAX_DEPTH && old.starts_with('{'));
            let inner = |(old, new): (&'a str, &'a str)| {
                compare(old.as_bytes(), new.as_bytes(), &format!("{path}."), depth + 1)
            };
            changes.extend(nested.and_then(inner).unwrap_or_else(|| vec![FieldChange { path, old, new }]));
        }
    }
    Some(changes)
}
