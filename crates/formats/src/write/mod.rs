//! Writes entries as a file.

mod csv;
mod geojson;
mod jsonl;

use std::io::Write;

use bytes::Bytes;

pub use jsonl::write_json_bytes;

use crate::error::excerpt;
use crate::pipeline::{PIECE_BYTES, convert};
use crate::{Error, Format, Result};

/// A key and its value, as a scan of a tree gives them.
pub type Entry = larch_tree::Result<(Bytes, Bytes)>;

/// Writes the entries that `scan` gives, and returns how many there were.
///
/// `scan` may be called twice, and must give the same entries each time: a table's header depends on all
/// of its rows. Reading the file back gives the same entries, if they were read from that format.
pub fn write<I: Iterator<Item = Entry>>(
    format: Format,
    scan: impl Fn() -> I,
    mut out: impl Write + Send,
) -> Result<u64> {
    let count = match format {
        Format::JsonLines => encode_all(scan(), jsonl::row, |text| Ok(out.write_all(&text)?))?,
        Format::Csv => csv::write(scan, &mut out)?,
        Format::GeoJson => geojson::write(scan(), &mut out)?,
    };
    out.flush()?;
    Ok(count)
}

/// Folds runs of entries in parallel, and gives the results to `sink` in order.
fn encode_all<T: Default + Send>(
    mut entries: impl Iterator<Item = Entry>,
    encode: impl Fn(&mut T, &[u8], &[u8]) -> Result<()> + Sync,
    sink: impl FnMut(T) -> Result<()> + Send,
) -> Result<u64> {
    let (mut count, mut ended) = (0, false);
    let piece = || {
        let (mut piece, mut size) = (Vec::new(), 0);
        while size < PIECE_BYTES && !ended {
            match entries.next().transpose()? {
                Some(entry) => {
                    size += size_of_val(&entry) + entry.0.len() + entry.1.len();
                    piece.push(entry);
                }
                None => ended = true,
            }
        }
        count += piece.len() as u64;
        Ok((size > 0).then_some((piece, size)))
    };
    let fold = |piece: Vec<(Bytes, Bytes)>| {
        let mut folded = T::default();
        piece.iter().try_for_each(|(key, value)| encode(&mut folded, key, value)).map(|()| folded)
    };
    convert(piece, fold, sink)?;
    Ok(count)
}

fn unfit(key: &[u8], problem: &'static str) -> Error {
    Error::Unfit { key: excerpt(key), problem }
}
