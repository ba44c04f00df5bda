//! Streams a reference workload into a new depot, at any size, and prints one crew's day as JSON Lines.
//!
//! `load_workload DIR KIND KEYS EDITS > day.jsonl`

use std::io::Write;

use base64::prelude::*;
use larch_workload::Workload;
use larchdb::{Edit, Replica};
use serde_json::json;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, dir, kind, keys, edits] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: load_workload DIR KIND KEYS EDITS".into());
    };
    let workload = Workload::new(kind.parse()?, keys.parse()?, 1);
    let depot = Replica::init(dir, "depot-1")?;
    let records = workload.records(0..workload.keys).map(|(key, value)| Ok(Edit::put(key, value)));
    depot.branch("main")?.import(records)?;
    depot.integrate()?;

    let mut out = std::io::stdout().lock();
    for change in workload.day(0, 0, edits.parse()?, |key| workload.base_value(key)) {
        let key = String::from_utf8(change.key)?;
        let row = match change.new.map(String::from_utf8) {
            Some(Ok(text)) => json!({"key": key, "value": text}),
            Some(Err(binary)) => {
                json!({"key": key, "value_base64": BASE64_STANDARD.encode(binary.as_bytes())})
            }
            None => json!({"key": key, "delete": true}),
        };
        writeln!(out, "{row}")?;
    }
    Ok(())
}
