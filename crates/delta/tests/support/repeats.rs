//! Values that repeat one another from afar, which zstd's long window finds.

use larch_workload::Random;

use super::records::{Fields, Records, ordered_key, random_bytes, words};

/// Each with a number of rows that fills a few blocks.
pub const SHAPES: [(&str, Records, u64); 8] = [
    ("blobs from a pool", pooled(|fields, _, _| blob(fields, 1000, 600)), 50_000),
    ("blobs from a pool of 6 MB", pooled(|fields, _, _| blob(fields, 1500, 4000)), 10_000),
    ("blobs behind a header", pooled(|fields, key, _| [key, &blob(fields, 300, 3000)].concat()), 10_000),
    ("large files in turn", pooled(|_, _, row| random_bytes(&mut Random::new(row % 20), 300_000)), 100),
    ("ids from a pool", pooled(|fields, _, _| blob(fields, 60_000, 20)), 200_000),
    ("lists of ids", pooled(|fields, _, _| (0..100).flat_map(|_| blob(fields, 100_000, 16)).collect()), 8000),
    ("hex blobs from a pool", pooled(|fields, _, _| hex::encode(blob(fields, 4000, 200)).into()), 50_000),
    ("texts from a pool", pooled(text), 30_000),
];

/// A few large values that all share one blob, which is quick to encode and fills several blocks.
pub const ONE_BLOB: Records = pooled(|fields, key, _| [key, &blob(fields, 1, 40_000)].concat());

const fn pooled(value: fn(&mut Fields, &[u8], u64) -> Vec<u8>) -> Records {
    Records { key: ordered_key, value }
}

fn blob(fields: &mut Fields, choices: u64, length: usize) -> Vec<u8> {
    random_bytes(&mut Random::new(fields.next(100).below(choices)), length)
}

fn text(fields: &mut Fields, _: &[u8], _: u64) -> Vec<u8> {
    words(&mut Random::new(fields.next(100).below(3000)), 200, 8000).into()
}

/// Each record keeps a random part of its own, and takes the other from another record.
pub fn attachments_passed_on(count: u64) -> anyhow::Result<super::Case> {
    let edition = |step: u64| {
        let part = |seed: u64, length| random_bytes(&mut Random::new(seed), length);
        let record = |row: u64| [part(count + row, 400), part((row * step + step / 2) % count, 100)].concat();
        (0..count).map(|row| (row.to_be_bytes().into(), record(row))).collect()
    };
    super::Case::between(edition(1), &edition(997))
}
