//! The workloads as files, for the command line and for the peers that are programs.

use std::io::{BufWriter, Write, stdout};

use anyhow::Result;
use base64::prelude::*;
use larch_workload::Kind;
use rayon::prelude::*;
use serde_json::json;

use crate::data;

const CHUNK: u64 = 1 << 14;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value = "scattered")]
    kind: Kind,
    #[arg(long)]
    keys: u64,
    /// Print a day of this many edits, not the base.
    #[arg(long)]
    edits: Option<usize>,
    /// Whose day it is.
    #[arg(long, default_value_t = 0)]
    van: u64,
}

fn write_row(out: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>) {
    let key = String::from_utf8_lossy(key);
    let row = match value.map(|value| (str::from_utf8(value), value)) {
        None => json!({ "key": key, "delete": true }),
        Some((Ok(text), _)) => json!({ "key": key, "value": text }),
        Some((_, bytes)) => json!({ "key": key, "value_base64": BASE64_STANDARD.encode(bytes) }),
    };
    writeln!(out, "{row}").expect("a vector takes any bytes");
}

pub fn run(options: &Options) -> Result<()> {
    let workload = data::workload(options.kind, options.keys);
    let mut out = BufWriter::new(stdout());
    if let Some(edits) = options.edits {
        let mut rows = Vec::new();
        for change in workload.day(options.van, 0, edits, |key| workload.base_value(key)) {
            write_row(&mut rows, &change.key, change.new.as_deref());
        }
        out.write_all(&rows)?;
        return Ok(out.flush()?);
    }
    let chunk = |&start: &u64| {
        let mut rows = Vec::new();
        for (key, value) in workload.records(start..options.keys.min(start + CHUNK)) {
            write_row(&mut rows, &key, Some(&value));
        }
        rows
    };
    for starts in Vec::from_iter((0..options.keys).step_by(CHUNK as usize)).chunks(32) {
        starts.par_iter().map(chunk).collect::<Vec<_>>().iter().try_for_each(|rows| out.write_all(rows))?;
    }
    Ok(out.flush()?)
}
