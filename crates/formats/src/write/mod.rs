//! Writes entries as a file.

mod csv;
mod geojson;
mod jsonl;
mod source;

use std::io::Write;

pub use jsonl::write_json_bytes;
pub use source::{Entry, Source, fold_parts};

use crate::error::excerpt;
use crate::{Error, Format, Result};

/// Writes the entries of `source`, and returns how many there were. Reading the file back gives the same
/// entries, if they were read from that format.
pub fn write(format: Format, source: &impl Source, mut out: impl Write + Send) -> Result<u64> {
    let count = match format {
        Format::JsonLines => fold_parts(source, jsonl::row, |text| Ok(out.write_all(&text)?))?,
        Format::Csv => csv::write(source, &mut out)?,
        Format::GeoJson => geojson::write(source, &mut out)?,
    };
    out.flush()?;
    Ok(count)
}

fn unfit(key: &[u8], problem: &'static str) -> Error {
    Error::Unfit { key: excerpt(key), problem }
}
