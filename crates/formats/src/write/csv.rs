//! A table with a column for each field of the values, or just `key` and `value` if they have no fields.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io::Write;

use super::{Source, fold_parts, unfit};
use crate::Result;
use crate::json::{Cells, text_of};

/// As many as a spreadsheet can hold.
const MAX_COLUMNS: usize = 16_384;

pub(super) fn write(source: &impl Source, out: &mut (impl Write + Send)) -> Result<u64> {
    let mut survey = Survey::default();
    fold_parts(source, Survey::add_entry, |part| {
        survey.add(part);
        Ok(())
    })?;
    let columns = survey.columns();
    let mut header = Vec::new();
    write_row(
        &mut header,
        columns.as_deref().unwrap_or(&["key".into(), "value".into()]).iter().map(|name| &name[..]),
    );
    out.write_all(&header)?;
    let row = |text: &mut Vec<u8>, key: &[u8], value: &[u8]| {
        let as_text = |bytes| str::from_utf8(bytes).map_err(|_| unfit(key, "is not text"));
        match columns.as_ref().zip(fields(value)) {
            Some((columns, fields)) => {
                let cell = |name: &String| {
                    fields.binary_search_by(|field| field.0[..].cmp(name)).ok().map(|at| &fields[at].1[..])
                };
                let first = cell(&columns[0]).map_or_else(|| as_text(key), Ok)?;
                write_row(
                    text,
                    [first].into_iter().chain(columns[1..].iter().map(|name| cell(name).unwrap_or(""))),
                );
            }
            None => write_row(text, [as_text(key)?, as_text(value)?].into_iter()),
        }
        Ok(())
    };
    fold_parts(source, row, |text| Ok(out.write_all(&text)?))
}

/// RFC 4180.
fn write_row<'a>(out: &mut Vec<u8>, cells: impl Iterator<Item = &'a str>) {
    for (column, cell) in cells.enumerate() {
        if column > 0 {
            out.push(b',');
        }
        if cell.bytes().any(|byte| matches!(byte, b',' | b'"' | b'\r' | b'\n')) {
            for between_quotes in cell.as_bytes().split(|&byte| byte == b'"') {
                out.push(b'"');
                out.extend_from_slice(between_quotes);
                out.push(b'"');
            }
        } else {
            out.extend_from_slice(cell.as_bytes());
        }
    }
    out.extend_from_slice(b"\r\n");
}

/// The names and the texts of a JSON object's cells, in order of name.
fn fields(value: &[u8]) -> Option<Vec<(Cow<'_, str>, Cow<'_, str>)>> {
    Cells::of(value)?
        .cells
        .into_iter()
        .map(|cell| Some((cell.name, text_of(cell.json.get()).ok()?)))
        .collect()
}

/// What a first pass learns of the values.
#[derive(Default)]
struct Survey {
    names: BTreeSet<String>,
    /// The fields that have held the key in every entry so far. Absent before the first.
    key_fields: Option<Vec<String>>,
    is_no_table: bool,
}

impl Survey {
    fn add_entry(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        let Some(fields) = fields(value) else {
            self.is_no_table = true;
            return Ok(());
        };
        for (name, _) in &fields {
            if !self.names.contains(&name[..]) {
                self.names.insert(name.to_string());
            }
        }
        let holding_key =
            fields.iter().filter(|(_, cell)| cell.trim().as_bytes() == key).map(|(name, _)| name);
        match &mut self.key_fields {
            Some(names) => names.retain(|name| holding_key.clone().any(|field| field == name)),
            None => self.key_fields = Some(holding_key.map(|name| name.to_string()).collect()),
        }
        Ok(())
    }

    fn add(&mut self, later: Survey) {
        self.is_no_table |= later.is_no_table || self.names.len() >= MAX_COLUMNS;
        if !self.is_no_table {
            self.names.extend(later.names);
        }
        match (&mut self.key_fields, later.key_fields) {
            (Some(names), Some(later)) => names.retain(|name| later.contains(name)),
            (names @ None, later) => *names = later,
            (Some(_), None) => {}
        }
    }

    /// The key's column first: a field that holds it, or else a column of its own.
    fn columns(mut self) -> Option<Vec<String>> {
        if self.is_no_table || self.names.len() >= MAX_COLUMNS {
            return None;
        }
        // Just `key,value` would be read back as keys and values.
        let mut own = String::from(if self.names.iter().eq(["value"]) { "_key" } else { "key" });
        while self.names.contains(&own) {
            own.insert(0, '_');
        }
        let first = self.key_fields?.into_iter().next().unwrap_or(own);
        self.names.remove(&first);
        Some([first].into_iter().chain(self.names).collect())
    }
}
