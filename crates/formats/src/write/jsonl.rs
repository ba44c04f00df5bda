//! Larch's own rows, which can hold any entry.

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::json::write_string;
use crate::{GUESSED, STAMP, Stamp};

pub(super) fn row(out: &mut Vec<u8>, key: &[u8], value: &[u8], stamp: Stamp) {
    out.push(b'{');
    write_json_bytes(out, "key", key);
    out.push(b',');
    write_json_bytes(out, "value", value);
    out.extend_from_slice(match stamp.sides {
        Some(GUESSED) => b",\"provisional\":true,",
        Some(_) => b",\"conflict\":true,",
        None => b",",
    });
    write_json_bytes(out, STAMP, stamp.to_string().as_bytes());
    out.extend_from_slice(b"}\n");
}

/// How JSON carries bytes that are not UTF-8.
pub fn base64_of(bytes: &[u8]) -> String {
    BASE64_STANDARD.encode(bytes)
}

/// Appends the JSON member `"name":"text"`, or `"name_base64":"..."` if `bytes` are not UTF-8.
pub fn write_json_bytes(out: &mut Vec<u8>, name: &str, bytes: &[u8]) {
    out.push(b'"');
    out.extend_from_slice(name.as_bytes());
    match str::from_utf8(bytes) {
        Ok(text) => {
            out.extend_from_slice(b"\":");
            write_string(out, text);
        }
        Err(_) => {
            out.extend_from_slice(b"_base64\":");
            write_string(out, &base64_of(bytes));
        }
    }
}
