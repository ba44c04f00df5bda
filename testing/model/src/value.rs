//! The values that crews write, and their fields.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use itertools::Itertools;
use larchdb::{Bytes, Hash, State};

pub const FIELDS: usize = 3;
/// In place of the last field's letter: the record has no such field.
const NO_FIELD: u8 = b'_';
/// In place of the letters of both fields of `site`: the record has no such object.
const NO_SITE: u8 = b'~';
/// The fields that lie inside `site`.
pub const IN_SITE: Range<usize> = 1..FIELDS;

/// Texts that mean the same. Larch's own comparison is under test, so the model does not use it.
const SPELLINGS: [(&str, &str); 7] = [
    (":", ": "),
    ("A", r"\u0041"),
    ("B", r"\u0042"),
    ("p", r"\u0070"),
    ("q", r"\u0071"),
    ("x", r"\u0078"),
    ("y", r"\u0079"),
];

/// What a key can hold.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value {
    /// The key is not there. It prints as `-`.
    Absent,
    /// A JSON object with a letter in each field. `Axp` is `{"owner":"A","site":{"use":"x","zone":"p"}}`, and `A~~`
    /// is `{"owner":"A"}`.
    Record([u8; FIELDS]),
    /// Anything else. It has no fields, so it never merges.
    Opaque(Bytes),
}

/// What a key shows: one value, or the sides of a conflict.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sides(pub BTreeSet<Value>);

impl Value {
    /// The value that is stored as these bytes.
    pub fn read(stored: Option<&Bytes>) -> Value {
        let Some(stored) = stored else { return Value::Absent };
        let plain = plainly_spelt(stored);
        let letter = |offset: usize| plain.get(offset).copied().unwrap_or(NO_FIELD);
        let records =
            [[letter(10), letter(28), letter(39)], [letter(10), NO_SITE, NO_SITE]].map(Value::Record);
        let record = records.into_iter().find(|record| record.stored().as_ref() == Some(&plain));
        record.unwrap_or_else(|| Value::Opaque(stored.clone()))
    }

    /// The bytes to store, or `None` to delete.
    pub fn stored(&self) -> Option<Bytes> {
        match self {
            Value::Absent => None,
            Value::Opaque(bytes) => Some(bytes.clone()),
            Value::Record([owner, NO_SITE, _]) => {
                Some(format!(r#"{{"owner":"{}"}}"#, char::from(*owner)).into())
            }
            Value::Record(letters) => {
                let [owner, usage, zone] = letters.map(char::from);
                let zone =
                    if letters[2] == NO_FIELD { String::new() } else { format!(r#","zone":"{zone}""#) };
                Some(format!(r#"{{"owner":"{owner}","site":{{"use":"{usage}"{zone}}}}}"#).into())
            }
        }
    }

    /// The same JSON as another program would write it.
    pub(crate) fn respelt(&self) -> Option<Bytes> {
        let Some(stored) = self.stored().filter(|_| self.is_record()) else { return self.stored() };
        let text = String::from_utf8_lossy(&stored).into_owned();
        Some(SPELLINGS.iter().fold(text, |text, (plain, other)| text.replace(plain, other)).into())
    }

    /// A value as a step spells it. A dot in a record keeps that field of `shown`, as in `.y.`. An edit
    /// inside a `site` that is not there makes one.
    pub fn spelled(word: &str, shown: &Value) -> Value {
        let kept = if let Value::Record(letters) = shown { *letters } else { *b"Axp" };
        match <[u8; FIELDS]>::try_from(word.as_bytes()) {
            Ok(new) => {
                let laid = std::array::from_fn(|at| if new[at] == b'.' { kept[at] } else { new[at] });
                Value::Record(match laid {
                    [_, NO_SITE, NO_SITE] => laid,
                    [owner, NO_SITE, zone] => [owner, b'x', zone],
                    [owner, usage, NO_SITE] => [owner, usage, NO_FIELD],
                    _ => laid,
                })
            }
            Err(_) if word == "-" => Value::Absent,
            Err(_) => Value::Opaque(Bytes::copy_from_slice(word.as_bytes())),
        }
    }

    pub(crate) fn is_record(&self) -> bool {
        matches!(self, Value::Record(_))
    }

    /// Whether it has the object that `field` lies directly inside.
    pub(crate) fn has_room_for(&self, field: usize) -> bool {
        matches!(self, Value::Record([_, usage, _]) if *usage != NO_SITE || !IN_SITE.contains(&field))
    }

    /// Whether this [field](Value::field) of a record is not there.
    pub(crate) fn lacks_its_field(&self) -> bool {
        matches!(self, Value::Record(letters) if letters.contains(&NO_SITE) || letters.contains(&NO_FIELD))
    }

    /// A record with dots for all its other fields. Any other value, or a field past the last, is the whole.
    pub(crate) fn field(&self, field: usize) -> Value {
        match self {
            Value::Record(letters) if field < FIELDS => {
                Value::Record(std::array::from_fn(|at| if at == field { letters[at] } else { b'.' }))
            }
            whole => whole.clone(),
        }
    }
}

fn plainly_spelt(stored: &Bytes) -> Bytes {
    let Some(text) = str::from_utf8(stored).ok().filter(|it| it.starts_with('{')) else {
        return stored.clone();
    };
    SPELLINGS.iter().fold(text.to_owned(), |text, (plain, other)| text.replace(other, plain)).into()
}

impl Sides {
    /// Whether there is more than one.
    pub fn is_conflict(&self) -> bool {
        self.0.len() > 1
    }

    /// The value that a crew would start an edit from.
    pub fn last(&self) -> &Value {
        self.0.last().unwrap_or(&Value::Absent)
    }

    pub(crate) fn field(&self, field: usize) -> Sides {
        Sides(self.0.iter().map(|value| value.field(field)).collect())
    }
}

impl From<Value> for Sides {
    fn from(value: Value) -> Sides {
        Sides([value].into())
    }
}

impl From<&State> for Sides {
    fn from(state: &State) -> Sides {
        match state {
            State::Conflict(sides) => {
                Sides(sides.iter().map(|side| Value::read(side.value.as_ref())).collect())
            }
            settled => Value::read(settled.value()).into(),
        }
    }
}

impl fmt::Display for Value {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Value::Absent => write!(out, "-"),
            Value::Record(letters) => write!(out, "{}", letters.escape_ascii()),
            Value::Opaque(bytes) if bytes.len() > 60 => write!(out, "#{:.6}", Hash::of(bytes).to_string()),
            Value::Opaque(bytes) if bytes.is_empty() => write!(out, "\"\""),
            Value::Opaque(bytes) => write!(out, "{}", bytes.escape_ascii()),
        }
    }
}

impl fmt::Display for Sides {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}", self.0.iter().format("|"))
    }
}
