//! A byte in each part of a replica's files. `crates/store/README.md` gives their layout.

use std::path::PathBuf;

use larch_store::{Disk, MemoryDisk};

#[derive(Debug)]
pub struct Spot {
    pub what: &'static str,
    pub path: PathBuf,
    pub offset: u64,
}

const HEADER: usize = 24;
const ROW: usize = 14;
const TRAILERS: usize = 32;

fn number(bytes: &[u8], at: usize) -> usize {
    bytes.get(at..).and_then(<[u8]>::first_chunk).map_or(0, |word| u32::from_le_bytes(*word) as usize)
}

pub fn spots(disk: &MemoryDisk) -> Vec<Spot> {
    let (mut found, mut random) = (Vec::new(), larch_workload::Random::new(1));
    let is_log = |path: &PathBuf| {
        path.starts_with("/replica/segments") && path.to_str().unwrap().ends_with(['0', '2', '4', '6', '8'])
    };
    let log = disk.files().into_iter().rfind(is_log).unwrap();
    for path in disk.files() {
        let bytes = disk.read(&path, u64::MAX).unwrap();
        let mut add = |what, start: usize, length: usize| {
            found.push(Spot { what, path: path.clone(), offset: start as u64 + random.below(length as u64) });
        };
        if path == log {
            let mut at = 0;
            while let tagged @ 0x4000_0000.. = number(&bytes, at) {
                let length = tagged % (1 << 30);
                add("header", at, HEADER);
                match tagged >> 30 {
                    1 => add("node", at + HEADER, length),
                    2 => add("commit", at + HEADER, length.saturating_sub(8).max(1)),
                    _ => {}
                }
                at += HEADER + length;
            }
        } else if path.starts_with("/replica/segments") {
            let tagged = number(&bytes, bytes.len() - TRAILERS);
            let (rows, is_thin) = (tagged % (1 << 31), tagged >> 31 == 1);
            let start = bytes.len() - TRAILERS - rows * (ROW + if is_thin { 4 } else { 0 });
            for (index, row) in (start..).step_by(ROW).take(rows).enumerate() {
                if let length @ 1.. = number(&bytes, row + 4) % (1 << 16) {
                    add("entry", number(&bytes, row), length);
                    add("row", row, ROW);
                    is_thin.then(|| add("ordinal", start + rows * ROW + 4 * index, 4));
                }
            }
            add("trailer", bytes.len() - TRAILERS, TRAILERS);
        } else if path.starts_with("/replica/parcels") && !bytes.is_empty() {
            add("delta", 0, bytes.len());
        } else if ["head", "acknowledged", "collected"].iter().any(|name| path.ends_with(name)) {
            add("small file", 0, 20);
        }
    }
    found
}
