//! The file formats, and how each is recognised.

use std::path::Path;
use std::str::FromStr;

/// A kind of file that Larch reads and writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// One JSON object on each line.
    JsonLines,
    /// A table with a header row.
    Csv,
    /// A feature collection, or a sequence of features.
    GeoJson,
    /// The same to read, but written with one feature on each line and no collection.
    GeoJsonLines,
    /// The same with the byte 0x1E before each feature, as RFC 8142 has it.
    GeoJsonSeq,
    /// A layer of features in an SQLite file. It is no stream, so another crate reads and writes it.
    GeoPackage,
}

impl Format {
    /// The format that a file's extension names, if it names one.
    pub fn of_path(path: &Path) -> Option<Format> {
        path.extension()?.to_str()?.parse().ok()
    }

    /// The format of text that starts with `head`.
    pub(crate) fn of_text(head: &[u8], has_key_field: bool) -> Format {
        let mentions = |word: &[u8]| memchr::memmem::find(head, word).is_some();
        let head = head.trim_ascii_start();
        let ending = line_ending(head);
        let first_line = head.split(|&byte| byte == ending).next().unwrap_or_default();
        match head.first() {
            None => Format::JsonLines,
            Some(b'{') if mentions(b"\"FeatureCollection\"") => Format::GeoJson,
            Some(b'{') if has_key_field && !first_line.trim_ascii_end().ends_with(b"}") => Format::GeoJson,
            Some(b'{') => Format::JsonLines,
            Some(b'[' | 0x1e) => Format::GeoJson,
            Some(_) => Format::Csv,
        }
    }
}

/// The byte that ends the lines of JSON that starts with `head`. A CR inside a value is only white space.
pub(crate) fn line_ending(head: &[u8]) -> u8 {
    let first_line = head.trim_ascii_start().split(|&byte| byte == b'\n').next().unwrap_or_default();
    let mut parts = first_line.trim_ascii_end().splitn(2, |&byte| byte == b'\r');
    match (parts.next(), parts.next()) {
        (Some(row), Some(_)) if serde_json::from_slice::<serde::de::IgnoredAny>(row).is_ok() => b'\r',
        _ => b'\n',
    }
}

impl FromStr for Format {
    type Err = String;

    fn from_str(name: &str) -> Result<Format, String> {
        match name.to_ascii_lowercase().as_str() {
            "jsonl" | "ndjson" => Ok(Format::JsonLines),
            "csv" | "tsv" => Ok(Format::Csv),
            "geojson" => Ok(Format::GeoJson),
            "geojsonl" => Ok(Format::GeoJsonLines),
            "geojsons" | "geojsonseq" => Ok(Format::GeoJsonSeq),
            "gpkg" | "geopackage" => Ok(Format::GeoPackage),
            _ => Err("the formats are jsonl, csv, geojson, geojsonl, geojsons and gpkg".into()),
        }
    }
}
