//! One JSON object, written as it is built.

use std::fmt::Display;

use itertools::{Either, Itertools};
use larch_formats::{base64_of, write_json_bytes};
use serde::Serialize;

/// A JSON object whose members stay in the order that they were added.
pub struct Row(Vec<u8>);

impl Default for Row {
    fn default() -> Row {
        Row::new()
    }
}

impl Row {
    /// An empty object.
    pub fn new() -> Row {
        Row(Vec::with_capacity(256))
    }

    /// Adds a member.
    pub fn with(self, name: &str, value: impl Serialize) -> Row {
        let mut row = self.named(name);
        serde_json::to_writer(&mut row.0, &value).expect("strings, numbers and lists of them are JSON");
        row
    }

    /// Adds a value as its text.
    pub fn text(self, name: &str, value: impl Display) -> Row {
        self.with(name, format_args!("{value}"))
    }

    /// Adds a list of values as their texts.
    pub fn texts(self, name: &str, values: impl IntoIterator<Item = impl Display>) -> Row {
        self.with(name, values.into_iter().map(|value| value.to_string()).collect::<Vec<_>>())
    }

    /// Bytes that are not UTF-8 go under `NAME_base64`.
    pub fn bytes(self, name: &str, bytes: &[u8]) -> Row {
        let mut row = self.separated();
        write_json_bytes(&mut row.0, name, bytes);
        row
    }

    /// Adds a list of keys. Any that are not UTF-8 go in a second one, `NAME_base64`.
    pub fn keys(self, name: &str, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Row {
        let (texts, others): (Vec<_>, Vec<_>) = keys.into_iter().partition_map(|key| {
            String::from_utf8(key.as_ref().into())
                .map_or_else(|_| Either::Right(base64_of(key.as_ref())), Either::Left)
        });
        let row = self.with(name, texts);
        if others.is_empty() { row } else { row.with(&format!("{name}_base64"), others) }
    }

    /// Adds an object.
    pub fn row(self, name: &str, inner: Row) -> Row {
        let mut row = self.named(name);
        row.0.extend(inner.finish());
        row
    }

    /// Adds a list of objects.
    pub fn rows(self, name: &str, rows: impl IntoIterator<Item = Row>) -> Row {
        let mut row = self.named(name);
        row.0.push(b'[');
        for (index, inner) in rows.into_iter().enumerate() {
            row.0.extend((index > 0).then_some(b','));
            row.0.extend(inner.finish());
        }
        row.0.push(b']');
        row
    }

    /// [`rows`](Row::rows), for a list that may not fit in memory. The JSON so far goes to `write`, and the rest of it
    /// is the result.
    pub fn write_rows<E>(
        self,
        name: &str,
        rows: impl IntoIterator<Item = Result<Row, E>>,
        mut write: impl FnMut(Vec<u8>) -> Result<(), E>,
    ) -> Result<Row, E> {
        let mut start = self.named(name).0;
        start.push(b'[');
        write(start)?;
        for (index, inner) in rows.into_iter().enumerate() {
            if index > 0 {
                write(b",".into())?;
            }
            write(inner?.finish())?;
        }
        Ok(Row(b"]".into()))
    }

    /// The JSON, with no line ending.
    pub fn finish(mut self) -> Vec<u8> {
        self.0.extend_from_slice(if self.0.is_empty() { b"{}" } else { b"}" });
        self.0
    }

    /// Appends the JSON to `out`, as a line.
    pub fn write_line(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.finish());
        out.push(b'\n');
    }

    fn separated(mut self) -> Row {
        self.0.push(if self.0.is_empty() { b'{' } else { b',' });
        self
    }

    fn named(self, name: &str) -> Row {
        let mut row = self.separated();
        row.0.extend([b"\"", name.as_bytes(), b"\":"].into_iter().flatten());
        row
    }
}
