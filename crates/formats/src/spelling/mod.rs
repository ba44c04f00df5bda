//! Tells a value that a program only respelt from one that somebody edited.
//!
//! The test has a direction. Programs drop leading zeros and digits past the fifteenth, and never add
//! them, so `7` may be a respelling of `007`, while `007` is an edit of `7`.

pub(crate) mod date;
pub(crate) mod geometry;
pub(crate) mod number;
pub(crate) mod python;
pub(crate) mod sheet;
pub(crate) mod wkt;

use itertools::Itertools;
use serde_json::value::RawValue;

use crate::json::{Object, text_of};
use crate::key::with_line_feeds;

/// Deeper values are compared as text, which bounds the work on any stored value.
const MAX_DEPTH: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    Text,
    Number,
    Truth,
    Structure,
}

impl Kind {
    /// Null has none.
    pub fn of(json: &str) -> Option<Kind> {
        match json.as_bytes().first()? {
            b'n' => None,
            b'"' => Some(Kind::Text),
            b't' | b'f' => Some(Kind::Truth),
            b'{' | b'[' => Some(Kind::Structure),
            _ => Some(Kind::Number),
        }
    }
}

/// Whether the JSON `new` is `old`, or what a program makes of it unasked. A table's cell is `untyped`:
/// it is a string whatever it holds, and is empty for null.
pub(crate) fn is_same(new: &str, old: &str, untyped: bool) -> bool {
    is_same_at(new, old, untyped, 0)
}

fn is_same_at(new: &str, old: &str, untyped: bool, depth: usize) -> bool {
    if new == old {
        return true;
    }
    let (Ok(new_text), Ok(old_text)) = (text_of(new), text_of(old)) else { return false };
    let (new_text, old_text) = (&new_text[..], &old_text[..]);
    match (Kind::of(new), Kind::of(old)) {
        _ if untyped && sheet::is_cut_short(new_text, old_text) => old_text.starts_with(new_text),
        (None, _) | (_, None) => untyped && new_text.is_empty() && old_text.is_empty(),
        (Some(kind), Some(Kind::Text)) => {
            let may_be_typed = untyped || kind != Kind::Text;
            (untyped && with_line_feeds(new_text) == with_line_feeds(old_text))
                || new_text == old_text
                || date::is_same(new_text, old_text, untyped)
                || (may_be_typed && sheet::may_become(old_text, new_text))
                // GDAL parses a string that holds JSON.
                || (kind == Kind::Structure && is_same_structure(new, old_text.trim(), depth))
        }
        (Some(Kind::Truth), Some(Kind::Number)) => false,
        (_, Some(Kind::Number)) => {
            let new = new_text.trim();
            !number::is_padded(new) && (number::is_same(new, old) || number::is_cut_to_decimals(new, old))
        }
        (_, Some(Kind::Truth)) => truth(new_text) == Some(old),
        (Some(Kind::Text), Some(Kind::Structure)) => {
            is_same_structure(new_text.trim(), old, depth)
                || is_same_list(new_text, old, depth)
                || (depth == 0
                    && python::to_json(new_text).is_some_and(|new| is_same_structure(&new, old, depth)))
                || python::is_rounded_array(new_text, old)
        }
        (_, Some(Kind::Structure)) => is_same_structure(new, old, depth),
    }
}

/// `true` or `false`, as GDAL, pandas or a spreadsheet writes it.
pub(crate) fn truth(text: &str) -> Option<&'static str> {
    match &text.trim().to_ascii_lowercase()[..] {
        "true" | "1" | "1.0" => Some("true"),
        "false" | "0" | "0.0" => Some("false"),
        _ => None,
    }
}

/// The JSON text of each item of an array.
pub fn items(array: &str) -> Option<Vec<&str>> {
    Some(serde_json::from_str::<Vec<&RawValue>>(array).ok()?.into_iter().map(RawValue::get).collect())
}

fn is_same_structure(new: &str, old: &str, depth: usize) -> bool {
    let same = |new, old| depth < MAX_DEPTH && is_same_at(new, old, false, depth + 1);
    if let (Ok(new), Ok(old)) = (Object::parse(new.as_bytes()), Object::parse(old.as_bytes())) {
        return new.0.iter().merge_join_by(&old.0, |new, old| new.0.cmp(&old.0)).all(|pair| {
            let (new, old) = pair.map_any(|new| new.1.get(), |old| old.1.get()).or("null", "null");
            same(new, old)
        });
    }
    items(new).zip(items(old)).is_some_and(|(new, old)| {
        new.len() == old.len() && new.into_iter().zip(old).all(|(new, old)| same(new, old))
    })
}

/// Where a format has no lists, GDAL writes `[1,2]` as `(2:1,2)`. This gives the count and the items.
pub(crate) fn gdal_list(text: &str) -> Option<(usize, &str)> {
    let (count, items) = text.strip_prefix('(')?.strip_suffix(')')?.split_once(':')?;
    Some((count.parse().ok()?, items))
}

/// Whether `new` is a list of just the single value `old`, in any of the ways that lists are written.
pub(crate) fn is_list_of(new: &str, old: &str) -> bool {
    !matches!(Kind::of(old), None | Some(Kind::Structure))
        && matches!(Kind::of(new), Some(Kind::Text | Kind::Structure))
        && is_same(new, &format!("[{old}]"), false)
}

fn is_same_list(new: &str, old: &str, depth: usize) -> bool {
    let compare = || {
        let (count, list) = gdal_list(new)?;
        let old = items(old).filter(|old| count == old.len())?;
        let texts: Vec<_> = old.iter().map(|item| text_of(item)).try_collect().ok()?;
        let same = |(new, old): (&str, &&str)| {
            depth < MAX_DEPTH && is_same_at(&crate::json::quoted(new), old, true, depth + 1)
        };
        Some(
            list == texts.join(",")
                || (list.split(',').count() == old.len() && list.split(',').zip(&old).all(same)),
        )
    };
    compare().unwrap_or(false)
}
