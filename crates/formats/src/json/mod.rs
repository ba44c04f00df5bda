//! JSON that keeps the text of its numbers, and the one spelling in which Larch stores it.

mod changes;
mod disputes;
mod meaning;
mod patch;
mod record;
mod width;

use std::borrow::Cow;
use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, Error as _, MapAccess, Visitor};
use serde_json::value::RawValue;

pub use changes::{FieldChange, changed_fields};
pub use disputes::{FieldChoice, disputed_fields, is_geometry_type};
pub use meaning::meaning;
pub use patch::patch;
pub use record::{Fields, Record};
pub use width::count_members;

const MAX_DEPTH: usize = 64;

/// The members of a JSON object, ordered by name, each with the text of its value.
pub struct Object<'a>(pub Vec<(Cow<'a, str>, &'a RawValue)>);

impl<'a> Object<'a> {
    /// Parses an object. One that has a name twice is refused.
    pub fn parse(text: &'a [u8]) -> serde_json::Result<Object<'a>> {
        // Checking the text once is quicker than having each member checked.
        str::from_utf8(text).map_or_else(|_| serde_json::from_slice(text), serde_json::from_str)
    }

    /// The JSON text of a member's value.
    pub fn get(&self, name: &str) -> Option<&'a str> {
        self.0.iter().find(|(member, _)| member == name).map(|(_, value)| value.get())
    }

    /// The object in a member, if it holds one.
    pub fn object(&self, name: &str) -> Option<Object<'a>> {
        Object::parse(self.get(name)?.as_bytes()).ok()
    }

    /// A row of a table may have that word as its `type` too, but its cells are all text.
    pub(crate) fn is_feature(&self) -> bool {
        let has = |name| self.get(name).is_some_and(|json| !json.starts_with('"'));
        self.get("type") == Some("\"Feature\"") && (has("properties") || has("geometry"))
    }

    /// Appends the object with no spaces, members in order of name, and only the escapes that JSON needs.
    pub(crate) fn write_canonical(&self, out: &mut Vec<u8>) -> serde_json::Result<()> {
        self.write_at_depth(out, 0)
    }

    fn write_at_depth(&self, out: &mut Vec<u8>, depth: usize) -> serde_json::Result<()> {
        write_list(out, *b"{}", &self.0, |out, (name, value)| {
            write_string(out, name);
            out.push(b':');
            write_value(out, value.get(), depth + 1)
        })
    }
}

pub(crate) fn write_value(out: &mut Vec<u8>, text: &str, depth: usize) -> serde_json::Result<()> {
    if depth > MAX_DEPTH {
        return Err(serde_json::Error::custom(format!("it is nested more than {MAX_DEPTH} levels deep")));
    }
    if text.starts_with('"') {
        write_string(out, &text_of(text)?);
    } else if !text.contains('"') {
        // Numbers and arrays of them, which is most of any geometry.
        out.extend(text.bytes().filter(|byte| !byte.is_ascii_whitespace()));
    } else if text.starts_with('{') {
        Object::parse(text.as_bytes())?.write_at_depth(out, depth)?;
    } else {
        let items: Vec<&RawValue> = serde_json::from_str(text)?;
        write_list(out, *b"[]", &items, |out, item| write_value(out, item.get(), depth + 1))?;
    }
    Ok(())
}

fn write_list<T>(
    out: &mut Vec<u8>,
    [open, close]: [u8; 2],
    items: &[T],
    write: impl Fn(&mut Vec<u8>, &T) -> serde_json::Result<()>,
) -> serde_json::Result<()> {
    out.push(open);
    for (index, item) in items.iter().enumerate() {
        if index > 0 {
            out.push(b',');
        }
        write(out, item)?;
    }
    out.push(close);
    Ok(())
}

/// Appends a JSON string. Stored values are spelled by this, so it must not vary with a library's version.
pub(crate) fn write_string(out: &mut Vec<u8>, text: &str) {
    out.reserve(text.len() + 2);
    out.push(b'"');
    let mut rest = text.as_bytes();
    while let Some(at) = rest.iter().position(|&byte| byte < b' ' || byte == b'"' || byte == b'\\') {
        out.extend_from_slice(&rest[..at]);
        match rest[at] {
            byte @ (b'"' | b'\\') => out.extend_from_slice(&[b'\\', byte]),
            b'\n' => out.extend_from_slice(b"\\n"),
            b'\r' => out.extend_from_slice(b"\\r"),
            b'\t' => out.extend_from_slice(b"\\t"),
            byte => out.extend_from_slice(format!("\\u{byte:04x}").as_bytes()),
        }
        rest = &rest[at + 1..];
    }
    out.extend_from_slice(rest);
    out.push(b'"');
}

/// Text as a JSON string.
pub fn quoted(text: &str) -> String {
    let mut json = Vec::new();
    write_string(&mut json, text);
    String::from_utf8(json).expect("escapes are ASCII")
}

/// What a cell would show for a JSON value: a string's contents, nothing for null, and otherwise the JSON.
pub fn text_of(value: &str) -> serde_json::Result<Cow<'_, str>> {
    match value {
        "null" => Ok("".into()),
        string if string.starts_with('"') => serde_json::from_str(string).map(|Text(text)| text),
        other => Ok(other.into()),
    }
}

/// Python writes a missing number as `NaN`, which JSON lacks. `None` if there is no such word.
pub(crate) fn without_nan(text: &[u8]) -> Option<Vec<u8>> {
    let (mut mended, mut rest, mut in_string) = (Vec::new(), text, false);
    while let Some(&byte) = rest.first() {
        if !in_string && let Some(after) = rest.strip_prefix(b"NaN") {
            mended.extend_from_slice(b"null");
            rest = after;
            continue;
        }
        in_string ^= byte == b'"';
        let (taken, after) = rest.split_at(if byte == b'\\' { rest.len().min(2) } else { 1 });
        mended.extend_from_slice(taken);
        rest = after;
    }
    (mended.len() > text.len()).then_some(mended)
}

/// A parser's message without its position, which is relative to a fragment of the file.
pub(crate) fn problem(error: &serde_json::Error) -> String {
    let message = error.to_string();
    let problem = message.rsplit_once(" at line ").map_or(&message[..], |(problem, _)| problem);
    // The message may quote a string of any length.
    problem.chars().take(200).collect()
}

/// A string that is borrowed unless it has escapes.
#[derive(Deserialize)]
pub(crate) struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

impl<'de> Deserialize<'de> for Object<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Object(Vec::with_capacity(8)))
    }
}

impl<'de> Visitor<'de> for Object<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((Text(name), value)) = map.next_entry()? {
            self.0.push((name, value));
        }
        self.0.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        match self.0.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            Some(pair) => Err(A::Error::custom(format!("the field {:?} appears twice", pair[0].0))),
            None => Ok(self),
        }
    }
}
