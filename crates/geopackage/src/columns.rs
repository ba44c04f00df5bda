//! A feature's properties as the cells of a row, and back.

use larch_formats::feature::{canonical, quoted, text_of};
use rusqlite::types::{Value, ValueRef};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

/// Programs that hold whole numbers in doubles would change any larger one.
const LARGEST_EXACT: u64 = 1 << 53;

/// What a column holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// Only nulls, so far.
    #[default]
    Empty,
    Truth,
    Integer,
    Real,
    /// Some of each of those.
    Number,
    Text,
    /// JSON that is no string, shown as text: lists, objects and very long numbers.
    Json,
}

impl Kind {
    pub fn of(json: &str) -> Kind {
        match json.as_bytes()[0] {
            b'n' => Kind::Empty,
            b't' | b'f' => Kind::Truth,
            b'"' => Kind::Text,
            _ if json.parse::<i64>().is_ok_and(|whole| whole.unsigned_abs() <= LARGEST_EXACT) => {
                Kind::Integer
            }
            _ if json.contains(['.', 'e', 'E']) && json.parse().is_ok_and(f64::is_finite) => Kind::Real,
            _ => Kind::Json,
        }
    }

    /// That of a column which another program has made.
    pub fn declared(sql: &str) -> Kind {
        match &sql.to_ascii_uppercase()[..] {
            "BOOLEAN" => Kind::Truth,
            "REAL" | "DOUBLE" | "FLOAT" => Kind::Real,
            whole if whole.contains("INT") => Kind::Integer,
            _ => Kind::Text,
        }
    }

    /// The narrowest kind that holds both.
    pub fn with(self, other: Kind) -> Kind {
        match (self, other) {
            (Kind::Empty, kind) | (kind, Kind::Empty) => kind,
            _ if self == other => self,
            (Kind::Integer | Kind::Real | Kind::Number, Kind::Integer | Kind::Real | Kind::Number) => {
                Kind::Number
            }
            (Kind::Text, _) | (_, Kind::Text) => Kind::Text,
            _ => Kind::Json,
        }
    }

    pub fn sql(self) -> &'static str {
        match self {
            Kind::Truth => "BOOLEAN",
            Kind::Integer => "INTEGER",
            Kind::Real | Kind::Number => "REAL",
            Kind::Empty | Kind::Text | Kind::Json => "TEXT",
        }
    }

    /// How a column of this kind shows `json`.
    pub fn cell(self, json: &str) -> Value {
        match self {
            _ if json == "null" => Value::Null,
            Kind::Truth => Value::Integer((json == "true").into()),
            Kind::Integer => json.parse().map_or(Value::Null, Value::Integer),
            Kind::Real | Kind::Number => json.parse().map_or(Value::Null, Value::Real),
            _ => Value::Text(text_of(json).unwrap_or(json.into()).into()),
        }
    }

    /// The JSON for a cell of such a column, in place of `had`.
    pub fn json(self, cell: ValueRef, had: &str) -> Result<String, &'static str> {
        Ok(match cell {
            ValueRef::Null => "null".into(),
            _ if self == Kind::Truth && means(cell, "true") => "true".into(),
            _ if self == Kind::Truth && means(cell, "false") => "false".into(),
            ValueRef::Integer(whole) => whole.to_string(),
            ValueRef::Real(real) if !real.is_finite() => return Err("is not a finite number"),
            ValueRef::Real(real) if self == Kind::Integer => real.to_string(),
            ValueRef::Real(real) => format!("{real:?}"),
            ValueRef::Text(bytes) => {
                let text = str::from_utf8(bytes).map_err(|_| "is not UTF-8")?;
                let was = if had == "null" { self } else { Kind::of(had) };
                let stays_json = !matches!(was, Kind::Text | Kind::Empty) && is_json(text);
                if stays_json { text.trim_ascii().into() } else { quoted(text) }
            }
            ValueRef::Blob(_) => return Err("holds bytes, which a feature cannot"),
        })
    }
}

pub fn is_json(text: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(text).is_ok()
}

/// Whether `cell` still says `json`, though a program may have changed its column's type.
pub fn means(cell: ValueRef, json: &str) -> bool {
    let kind = Kind::of(json);
    let is_number = |number: f64| match kind {
        Kind::Truth => number == f64::from(json == "true"),
        _ => text_of(json).is_ok_and(|text| text.parse() == Ok(number)),
    };
    match cell {
        ValueRef::Null => kind == Kind::Empty,
        ValueRef::Integer(whole) if whole.unsigned_abs() >= LARGEST_EXACT => {
            json.trim_matches('"').parse() == Ok(whole)
        }
        ValueRef::Integer(whole) => is_number(whole as f64),
        ValueRef::Real(real) => is_number(real),
        ValueRef::Text(bytes) => str::from_utf8(bytes).is_ok_and(|text| match kind {
            Kind::Empty => false,
            Kind::Text => {
                let stored = text_of(json).unwrap_or(json.into());
                // GDAL ends a text at a NUL.
                stored == text || stored.split('\0').next() == Some(text)
            }
            Kind::Truth => text.eq_ignore_ascii_case(json),
            // Programs drop leading zeros, and never add them.
            Kind::Integer | Kind::Real | Kind::Number => is_json(text) && text.parse().is_ok_and(is_number),
            Kind::Json => {
                text == json
                    || (is_json(text) && canonical(text).is_some_and(|it| Some(it) == canonical(json)))
            }
        }),
        ValueRef::Blob(_) => false,
    }
}
