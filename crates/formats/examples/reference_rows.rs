//! Prints the reference parcels as JSON Lines, in key order: `reference_rows COUNT`.

use std::io::{BufWriter, Write, stdout};

use larch_formats::write_json_bytes;
use larch_workload::{Kind, Workload};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let count = std::env::args().nth(1).ok_or("say how many rows")?.parse()?;
    let mut out = BufWriter::with_capacity(1 << 20, stdout());
    for (key, value) in Workload::new(Kind::Scattered, count, 1).records(0..count) {
        let mut row = vec![b'{'];
        write_json_bytes(&mut row, "key", &key);
        row.push(b',');
        write_json_bytes(&mut row, "value", &value);
        row.extend_from_slice(b"}\n");
        out.write_all(&row)?;
    }
    Ok(out.flush()?)
}
