//! Writes entries as a file.

mod csv;
mod geojson;
mod jsonl;
mod source;
mod survey;

use std::io::Write;

use bytes::Bytes;
pub use jsonl::{base64_of, write_json_bytes};
pub use source::{Entry, Source, fold_parts};

use crate::error::excerpt;
use crate::{Error, ExportId, Format, Layout, Result, Stamp};

/// How to write a file.
#[derive(Clone, Debug)]
pub struct WriteOptions {
    /// Its format, and what its rows' stamps name it by.
    pub export: ExportId,
    /// Its order of columns, or its collection's members.
    pub layout: Layout,
}

/// An entry that has no form in the format asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeftOut {
    /// Its key.
    pub key: Bytes,
    /// Why, as in "is not a GeoJSON feature".
    pub problem: &'static str,
}

/// Writes the entries of `source`, and returns how many it wrote. Reading the file back gives the same
/// entries, if they were read from that format.
///
/// Those that do not fit the format go to `left_out`, in order. It fails if none fits.
pub fn write(
    options: &WriteOptions,
    source: &impl Source,
    mut out: impl Write + Send,
    mut left_out: impl FnMut(LeftOut) -> Result<()> + Send,
) -> Result<u64> {
    let mut writer = Writer { source, options, out: &mut out, left_out: &mut left_out };
    let count = match options.export.format {
        Format::JsonLines => writer.write_entries(
            |part, key, value, stamp| {
                jsonl::row(&mut part.text, key, value, stamp);
                Ok(())
            },
            0,
        )?,
        Format::GeoPackage => return Err(Error::File("a GeoPackage cannot be written as a stream".into())),
        Format::Csv => csv::write(writer)?,
        Format::GeoJson => geojson::write_collection(writer)?,
        Format::GeoJsonLines => geojson::write_lines(writer, b"")?,
        Format::GeoJsonSeq => geojson::write_lines(writer, b"\x1e")?,
    };
    out.flush()?;
    Ok(count)
}

struct Writer<'a, S, W> {
    source: &'a S,
    options: &'a WriteOptions,
    out: W,
    left_out: &'a mut (dyn FnMut(LeftOut) -> Result<()> + Send),
}

#[derive(Default)]
struct Part {
    text: Vec<u8>,
    left_out: Vec<LeftOut>,
}

impl<S: Source, W: Write + Send> Writer<'_, S, W> {
    /// The first row goes without the `separator` bytes that start it.
    fn write_entries(
        &mut self,
        row: impl Fn(&mut Part, &[u8], &[u8], Stamp) -> Result<(), &'static str> + Sync,
        mut separator: usize,
    ) -> Result<u64> {
        let (source, has_conflicts, export) = (self.source, self.source.has_conflicts(), self.options.export);
        let add = |part: &mut Part, key: &[u8], value: &[u8]| {
            let sides = if has_conflicts { source.sides(key)? } else { None };
            if let Err(problem) = row(part, key, value, Stamp::new(export, key, value, sides)) {
                part.left_out.push(LeftOut { key: Bytes::copy_from_slice(key), problem });
            }
            Ok(())
        };
        let (mut unfit, mut first_unfit) = (0, None);
        let count = fold_parts(source, add, |part| {
            if !part.text.is_empty() {
                self.out.write_all(&part.text[std::mem::take(&mut separator)..])?;
            }
            unfit += part.left_out.len() as u64;
            first_unfit = first_unfit.take().or(part.left_out.first().cloned());
            part.left_out.into_iter().try_for_each(&mut self.left_out)
        })?;
        match first_unfit.filter(|_| unfit == count) {
            Some(LeftOut { key, problem }) => Err(Error::Unfit { key: excerpt(&key), problem }),
            None => Ok(count - unfit),
        }
    }
}
