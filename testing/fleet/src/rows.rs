//! The JSON Lines rows that `larch` imports and exports.

use anyhow::{Context, Result};
use base64::{Engine, prelude::BASE64_STANDARD};
use serde::Deserialize;

/// A key and its value.
pub type Entry = (Vec<u8>, Vec<u8>);

/// Appends a row that sets `key`, or deletes it.
pub fn write_row(out: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>) -> Result<()> {
    write_field(out, "{\"key", key)?;
    match value {
        Some(value) => write_field(out, ",\"value", value)?,
        None => out.extend_from_slice(b",\"delete\":true"),
    }
    out.extend_from_slice(b"}\n");
    Ok(())
}

fn write_field(out: &mut Vec<u8>, opening: &str, bytes: &[u8]) -> serde_json::Result<()> {
    out.extend_from_slice(opening.as_bytes());
    match str::from_utf8(bytes) {
        Ok(text) => {
            out.extend_from_slice(b"\":");
            serde_json::to_writer(out, text)
        }
        Err(_) => {
            out.extend_from_slice(b"_base64\":");
            serde_json::to_writer(out, &BASE64_STANDARD.encode(bytes))
        }
    }
}

/// A row of `export`, `diff --json` or `conflicts --json`, or one side of a conflict.
#[derive(Deserialize)]
pub struct Row {
    key: Option<String>,
    key_base64: Option<String>,
    #[serde(alias = "new")]
    value: Option<String>,
    #[serde(alias = "new_base64")]
    value_base64: Option<String>,
    #[serde(default)]
    pub sides: Vec<Row>,
}

impl Row {
    pub fn parse(line: &[u8]) -> Result<Row> {
        serde_json::from_slice(line).with_context(|| format!("larch printed {}", line.escape_ascii()))
    }

    pub fn take_key(&mut self) -> Result<Vec<u8>> {
        bytes(self.key.take(), self.key_base64.take())?.context("a row has no key")
    }

    pub fn into_value(self) -> Result<Option<Vec<u8>>> {
        bytes(self.value, self.value_base64)
    }

    pub fn into_entry(mut self) -> Result<Entry> {
        Ok((self.take_key()?, self.into_value()?.context("a row has no value")?))
    }
}

fn bytes(text: Option<String>, base64: Option<String>) -> Result<Option<Vec<u8>>> {
    Ok(text.map(String::into_bytes).or(base64.map(|text| BASE64_STANDARD.decode(text)).transpose()?))
}

/// The non-empty lines of a program's output, as rows.
pub fn parse_all(output: &str) -> impl Iterator<Item = Result<Row>> {
    output.lines().filter(|line| !line.is_empty()).map(|line| Row::parse(line.as_bytes()))
}
