//! Reading one cell as the type that its field has.

use serde_json::value::RawValue;

use crate::json::{text_of, write_string, write_value};

/// Spreadsheets keep this many digits of a number.
const SPREADSHEET_DIGITS: usize = 15;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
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

    pub fn name(self) -> &'static str {
        match self {
            Kind::Text => "text",
            Kind::Number => "a number such as 1234.5",
            Kind::Truth => "true or false",
            Kind::Structure => "a JSON object or array",
        }
    }

    /// The JSON for `cell`, if it can be of this kind.
    pub fn read(self, cell: &str) -> Option<Vec<u8>> {
        let mut json = Vec::new();
        match self {
            Kind::Text => write_string(&mut json, cell),
            _ if cell.trim().is_empty() => json.extend_from_slice(b"null"),
            _ => {
                let cell = if self == Kind::Truth { &cell.to_ascii_lowercase() } else { cell };
                let value: &RawValue = serde_json::from_str(cell).ok()?;
                Kind::of(value.get()).filter(|kind| *kind == self)?;
                write_value(&mut json, value.get(), 1).ok()?;
            }
        }
        Some(json)
    }
}

/// Whether `cell` is what an export shows for `json`, or what a spreadsheet makes of that unasked.
pub(super) fn shows(cell: &str, json: &str) -> bool {
    let Ok(shown) = text_of(json) else { return false };
    cell == shown
        || (shown.contains('\r') && cell == shown.replace("\r\n", "\n").replace('\r', "\n"))
        || match Kind::of(json) {
            Some(Kind::Number) => is_same_number(cell.trim(), json),
            Some(Kind::Truth) => cell.trim().eq_ignore_ascii_case(json),
            _ => false,
        }
}

fn is_same_number(cell: &str, stored: &str) -> bool {
    let (Ok(new), Ok(old)) = (cell.parse::<f64>(), stored.parse::<f64>()) else { return false };
    let cut_off = if digits(stored) > SPREADSHEET_DIGITS { 1e-14 * old.abs() } else { 0.0 };
    digits(cell) <= SPREADSHEET_DIGITS && old.is_finite() && (new - old).abs() <= cut_off
}

fn digits(number: &str) -> usize {
    let mantissa = number.split(['e', 'E']).next().unwrap_or(number);
    mantissa.trim_matches(['-', '+', '0', '.']).bytes().filter(u8::is_ascii_digit).count()
}
