//! Times reading and sorting a file, with no store behind it: `time_reading FILE [KEY_FIELD]`.

use std::fs::File;
use std::time::Instant;

use larch_formats::{ReadOptions, read};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let file = File::open(arguments.next().ok_or("name a file")?)?;
    let options = ReadOptions { key: arguments.next(), ..ReadOptions::default() };
    let start = Instant::now();
    let import = read(file, &options, &std::env::temp_dir())?;
    let read_time = start.elapsed();
    let (mut keys, mut last) = (0u64, None);
    for edit in import.edits {
        let key = Some(edit?.key);
        assert!(last < key, "the keys must ascend");
        (keys, last) = (keys + 1, key);
    }
    println!("{keys} keys: read in {read_time:.2?}, merged in {:.2?}", start.elapsed() - read_time);
    Ok(())
}
