//! Turns a file's bytes into UTF-8.

use std::io::Read;

use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;

use crate::{Error, Result};

/// How much of a file is looked at to learn its format and to find a table's header.
const HEAD_BYTES: u64 = 256 << 10;

pub(super) const NOT_UTF8: &str = "the text is not UTF-8. Name its encoding, such as --encoding windows-1252 \
    for a file from Excel in western Europe or the Americas, or save it again as UTF-8";

/// Files that are often given in place of their export.
const NOT_TEXT: [(&[u8], &str); 6] = [
    (b"PK\x03\x04", "a spreadsheet or a zip archive: save it as CSV, or unpack it"),
    (b"\xd0\xcf\x11\xe0", "an Excel workbook: save it as CSV"),
    (b"\x1f\x8b", "compressed with gzip: pipe it through zcat, and import -"),
    (b"\x28\xb5\x2f\xfd", "compressed with zstd: pipe it through zstdcat, and import -"),
    (b"SQLite format 3\0", "a GeoPackage or SQLite database: export it as GeoJSON or CSV"),
    (b"\0\0\x27\x0a", "a shapefile: export it as GeoJSON"),
];

/// The start of the text, and a reader of the rest. UTF-8 passes unchecked, for the parsers to check.
pub(super) fn decode<R: Read>(input: R, label: Option<&str>) -> Result<(Vec<u8>, impl Read + use<R>)> {
    let unknown = |label| Error::File(format!("{label:?} is not an encoding; try windows-1252 or utf-16le"));
    let encoding =
        label.map(|label| Encoding::for_label_no_replacement(label.as_bytes()).ok_or_else(|| unknown(label)));
    let mut text = DecodeReaderBytesBuilder::new()
        .encoding(encoding.transpose()?.filter(|&encoding| encoding != UTF_8))
        .bom_override(true)
        .utf8_passthru(true)
        .strip_bom(true)
        .build(input);
    let mut head = Vec::new();
    text.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
    if let Some((_, what)) = NOT_TEXT.iter().find(|(magic, _)| head.starts_with(magic)) {
        return Err(Error::File(format!("the file is {what}")));
    }
    if head.iter().take(4).any(|&byte| byte == 0) {
        let problem =
            "the file is not UTF-8 text. If it is UTF-16, add --encoding utf-16le or --encoding utf-16be";
        return Err(Error::File(problem.into()));
    }
    Ok((head, text))
}
