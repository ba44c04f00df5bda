//! Secrets as one line of text, with a checksum.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::keys::{digest, shorten};

fn checksum(purpose: &str, body: &[u8]) -> [u8; 4] {
    shorten(digest(purpose, &[body]))
}

pub fn write(f: &mut fmt::Formatter, prefix: &str, purpose: &str, value: &impl Serialize) -> fmt::Result {
    let mut bytes = postcard::to_stdvec(value).map_err(|_| fmt::Error)?;
    bytes.extend(checksum(purpose, &bytes));
    write!(f, "{prefix}{}", URL_SAFE_NO_PAD.encode(bytes))
}

/// Ignores what editors and mail add: a byte order mark, spaces and line breaks.
pub fn read<T: DeserializeOwned>(text: &str, prefix: &str, purpose: &str) -> Option<T> {
    let line: String = text.chars().filter(|&c| !c.is_whitespace() && c != '\u{feff}').collect();
    let bytes = URL_SAFE_NO_PAD.decode(line.strip_prefix(prefix)?).ok()?;
    let (body, sum) = bytes.split_last_chunk()?;
    postcard::from_bytes(body).ok().filter(|_| checksum(purpose, body) == *sum)
}

/// `message` with any invitation or recovery key in it cut down to its prefix. One that is given in place of a
/// file's name, or of any other argument, would otherwise be quoted in an error and end up in a log.
pub fn without_secrets(message: &str) -> String {
    let mut hidden = message.to_owned();
    for prefix in [crate::invitation::PREFIX, crate::recovery::PREFIX] {
        let mut parts = hidden.split(prefix);
        let first = parts.next().unwrap_or_default().to_owned();
        hidden = parts.fold(first, |all, part| {
            let rest = part.trim_start_matches(|c: char| c.is_ascii_alphanumeric() || "-_".contains(c));
            format!("{all}{prefix}…{rest}")
        });
    }
    hidden
}
