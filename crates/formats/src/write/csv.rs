//! A table with a column for each field of the values, or just `key` and `value` if they have no fields.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io::Write;

use super::{Part, Source, Writer, fold_parts};
use crate::json::{Record, text_of};
use crate::key::id_of;
use crate::spelling::sheet;
use crate::{PROVISIONAL, Result};

/// As many as a spreadsheet can hold.
const MAX_COLUMNS: usize = 16_384;

pub(super) fn write(mut writer: Writer<impl Source, impl Write + Send>) -> Result<u64> {
    let mut survey = Survey::default();
    fold_parts(writer.source, Survey::add_entry, |part| {
        survey.add(part);
        Ok(())
    })?;
    let table = survey.columns(&writer.layout.columns);
    let plain = ["key".into(), "value".into()];
    let mark = writer.source.has_conflicts().then_some(PROVISIONAL);
    let names = table.as_ref().map_or(&plain[..], |table| &table.names).iter().map(|name| &name[..]);
    let mut header = Vec::new();
    write_row(&mut header, names.chain(mark).map(guarded));
    writer.out.write_all(&header)?;
    let row = |part: &mut Part, key: &[u8], value: &[u8], is_provisional: bool| {
        let as_text = |bytes| str::from_utf8(bytes).map(guarded).map_err(|_| "is not text");
        let mark = mark.map(|_| if is_provisional { "provisional" } else { "" }.into());
        let Some(table) = &table else {
            write_row(&mut part.text, [as_text(key)?, as_text(value)?].into_iter().chain(mark));
            return Ok(());
        };
        let (key, cells) = (as_text(key)?, Record::parse(value).ok_or("is not a JSON object")?.into_cells());
        // A long number may lose digits in any column but the key's.
        let is_long_key =
            |name: &String, json: &str| *name == table.key && !json.starts_with('"') && json.len() > 11;
        let cell = |name: &String| match cells.get(&name[..]) {
            Some(json) if !is_long_key(name, json) => cell(json),
            _ if *name == table.key => key.clone(),
            _ => "".into(),
        };
        write_row(&mut part.text, table.names.iter().map(cell).chain(mark));
        Ok(())
    };
    writer.write_entries(row, 0)
}

fn cell(json: &str) -> Cow<'_, str> {
    let text = text_of(json).unwrap_or(json.into());
    if json.starts_with('"') && sheet::needs_guard(&text) { format!("'{text}").into() } else { text }
}

fn guarded(text: &str) -> Cow<'_, str> {
    if sheet::needs_guard(text) { format!("'{text}").into() } else { text.into() }
}

/// RFC 4180.
fn write_row<'a>(out: &mut Vec<u8>, cells: impl Iterator<Item = Cow<'a, str>>) {
    for (column, cell) in cells.enumerate() {
        if column > 0 {
            out.push(b',');
        }
        if cell.bytes().any(|byte| matches!(byte, b',' | b';' | b'\t' | b'"' | b'\r' | b'\n')) {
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

struct Table {
    names: Vec<String>,
    /// The column that shows the key: a field that holds it, or else one of its own.
    key: String,
}

/// What a first pass learns of the values.
#[derive(Default)]
struct Survey {
    names: BTreeSet<String>,
    /// The fields that have held the key in every record so far. Absent before the first.
    key_fields: Option<Vec<String>>,
    /// How many more values are JSON objects than are not.
    lead_of_records: i64,
}

impl Survey {
    fn add_entry(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        let Some(cells) = Record::parse(value).map(Record::into_cells) else {
            self.lead_of_records -= 1;
            return Ok(());
        };
        self.lead_of_records += 1;
        for name in cells.keys() {
            if !self.names.contains(&name[..]) {
                self.names.insert(name.to_string());
            }
        }
        let key = String::from_utf8_lossy(key);
        let is_key = |json: &str| {
            text_of(json)
                .is_ok_and(|text| text.trim() == key || (key.trim() == key && id_of(&text) == id_of(&key)))
        };
        let holds_key = |name: &str| cells.get(name).is_some_and(|json| is_key(json));
        let names =
            self.key_fields.get_or_insert_with(|| cells.keys().map(|name| name.to_string()).collect());
        names.retain(|name| holds_key(name));
        Ok(())
    }

    fn add(&mut self, later: Survey) {
        self.lead_of_records += later.lead_of_records;
        if self.names.len() < MAX_COLUMNS {
            self.names.extend(later.names);
        }
        match (&mut self.key_fields, later.key_fields) {
            (Some(names), Some(later)) => names.retain(|name| later.contains(name)),
            (names @ None, later) => *names = later,
            (Some(_), None) => {}
        }
    }

    /// Columns come in the `order` of the file that they were imported from. Failing that the key is first.
    fn columns(mut self, order: &[String]) -> Option<Table> {
        if self.lead_of_records <= 0 || self.names.len() >= MAX_COLUMNS {
            return None;
        }
        // Just `key,value` would be read back as keys and values.
        let mut own = String::from(if self.names.iter().eq(["value"]) { "_key" } else { "key" });
        while self.names.contains(&own) {
            own.insert(0, '_');
        }
        let key = self.key_fields?.into_iter().next().unwrap_or(own);
        let mut names: Vec<_> = order.iter().filter_map(|name| self.names.take(name)).collect();
        if !names.contains(&key) {
            self.names.remove(&key);
            names.insert(0, key.clone());
        }
        names.extend(self.names);
        Some(Table { names, key })
    }
}
