//! Prints a workload as JSON Lines for `larch import`: its base, or an endless series of steps.
//!
//! `model_rows KIND KEYS` prints the base. `model_rows KIND KEYS EDITS` prints steps of so many edits, each on top
//! of those before it, and each followed by an empty line.

use std::collections::HashMap;
use std::io::{self, BufWriter, Write};
use std::sync::mpsc::sync_channel;

use base64::prelude::*;
use larch_workload::Workload;
use serde_json::json;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, kind, keys, edits @ ..] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: model_rows KIND KEYS [EDITS]".into());
    };
    let workload = Workload::new(kind.parse()?, keys.parse()?, 1);
    let out = &mut BufWriter::with_capacity(1 << 20, io::stdout().lock());
    let Some(edits) = edits.first() else {
        write_base(out, workload)?;
        return Ok(out.flush()?);
    };

    let mut edited: HashMap<Vec<u8>, Option<Vec<u8>>> = HashMap::new();
    for step in 0.. {
        let current = |key: &[u8]| edited.get(key).cloned().unwrap_or_else(|| workload.base_value(key));
        for change in workload.day(0, step, edits.parse()?, current) {
            write_row(out, &change.key, change.new.as_deref())?;
            edited.insert(change.key, change.new);
        }
        writeln!(out)?;
        out.flush()?;
    }
    Ok(())
}

/// Several threads make the rows, since one would take longer than the import does.
fn write_base(out: &mut impl Write, workload: Workload) -> io::Result<()> {
    const THREADS: u64 = 8;
    const ROWS: u64 = 20_000;
    let start = |thread| {
        let (sender, made) = sync_channel(1);
        std::thread::spawn(move || {
            (thread * ROWS..workload.keys).step_by((THREADS * ROWS) as usize).try_for_each(|first| {
                let (mut records, mut text) =
                    (workload.records(first..workload.keys.min(first + ROWS)), Vec::new());
                let written = records.try_for_each(|(key, value)| write_row(&mut text, &key, Some(&value)));
                sender.send(written.map(|()| text))
            })
        });
        made
    };
    let threads = Vec::from_iter((0..THREADS).map(start));
    let mut turns = threads.iter().cycle().take(workload.keys.div_ceil(ROWS) as usize);
    turns.try_for_each(|made| out.write_all(&made.recv().map_err(io::Error::other)??))
}

fn write_row(out: &mut impl Write, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
    let field = |name: &str, bytes: &[u8]| match str::from_utf8(bytes) {
        Ok(text) => format!("\"{name}\":{}", json!(text)),
        Err(_) => format!("\"{name}_base64\":\"{}\"", BASE64_STANDARD.encode(bytes)),
    };
    let change = value.map_or_else(|| "\"delete\":true".into(), |value| field("value", value));
    writeln!(out, "{{{},{change}}}", field("key", key))
}
