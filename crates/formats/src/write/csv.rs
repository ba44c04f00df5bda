//! A table with a column for each field of the values, or just `key` and `value` if they have no fields.

use std::borrow::Cow;
use std::io::Write;

use itertools::Itertools;

use super::survey::Survey;
use super::{Part, Source, Writer};
use crate::json::{Record, quoted, text_of};
use crate::key::{column_name, is_unfit_for_a_header};
use crate::marks::PROVISIONAL;
use crate::spelling::sheet;
use crate::{Result, STAMP, Stamp};

pub(super) fn write(mut writer: Writer<impl Source, impl Write + Send>) -> Result<u64> {
    let table = Survey::of(writer.source, |_| true)?.columns(&writer.options.layout.columns);
    let plain = ["key".into(), "value".into()];
    let mark = writer.source.has_conflicts().then_some(PROVISIONAL);
    let names = table.as_ref().map_or(&plain[..], |table| &table.names).iter().map(|name| &name[..]);
    let mut header = Vec::new();
    let namesakes = names.clone().counts_by(column_name);
    let heading = |name| match is_unfit_for_a_header(name)
        && (column_name(name).is_empty() || namesakes[&column_name(name)] > 1)
    {
        true => quoted(name).into(),
        false => guarded(name),
    };
    write_row(&mut header, names.chain(mark).chain([STAMP]).map(heading));
    writer.out.write_all(&header)?;
    let row = |part: &mut Part, key: &[u8], value: &[u8], mut stamp: Stamp| {
        stamp.is_whole = table.is_none();
        let as_text = |bytes| str::from_utf8(bytes).map(guarded).map_err(|_| "is not text");
        let mark = mark.map(|_| if stamp.sides.is_some() { "provisional" } else { "" }.into());
        // They come last, so that a row which is typed in can leave them out.
        let marks = mark.into_iter().chain([stamp.to_string().into()]);
        let Some(table) = &table else {
            write_row(&mut part.text, [as_text(key)?, as_text(value)?].into_iter().chain(marks));
            return Ok(());
        };
        let (key, cells) = (as_text(key)?, Record::parse(value).ok_or("is not a JSON object")?.into_cells());
        // A long number may lose digits in any column but the key's.
        let is_long_key =
            |name: &String, json: &str| *name == table.key && !json.starts_with('"') && json.len() > 11;
        let cell = |name: &String| match cells.get(&name[..]) {
            Some(json) if *name == table.key && json.starts_with('"') => {
                guarded(&text_of(json).unwrap_or_default()).into_owned().into()
            }
            Some(json) if !is_long_key(name, json) => cell(json),
            _ if *name == table.key => key.clone(),
            _ => "".into(),
        };
        write_row(&mut part.text, table.names.iter().map(cell).chain(marks));
        Ok(())
    };
    writer.write_entries(row, 0)
}

fn cell(json: &str) -> Cow<'_, str> {
    let text = text_of(json).unwrap_or(json.into());
    if json.starts_with('"') && sheet::needs_guard(&text) { format!("'{text}").into() } else { text }
}

fn guarded(text: &str) -> Cow<'_, str> {
    if sheet::needs_guard_whole(text) { format!("'{text}").into() } else { text.into() }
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
