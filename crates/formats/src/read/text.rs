//! Turns a file's bytes into UTF-8.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};

use crate::{Error, Result};

/// How much of a file is looked at to learn its format and to find a table's header.
const HEAD_BYTES: u64 = 256 << 10;

pub(super) const NOT_UTF8: &str = "the text is not UTF-8, or not in the encoding that was named. Name its encoding, such as --encoding windows-1252 \
    for a file from Excel in western Europe or the Americas, or save it again as UTF-8";

/// Files that are often given in place of their export.
const NOT_TEXT: [(&[u8], &str); 6] = [
    (b"PK\x03\x04", "a spreadsheet or a zip archive: save it as CSV, or unpack it"),
    (b"\xd0\xcf\x11\xe0", "an Excel workbook: save it as CSV"),
    (b"\x1f\x8b", "compressed with gzip: pipe it through zcat, and import -"),
    (b"\x28\xb5\x2f\xfd", "compressed with zstd: pipe it through zstdcat, and import -"),
    (b"SQLite format 3\0", "a GeoPackage or SQLite database: read it with --format gpkg"),
    (b"\0\0\x27\x0a", "a shapefile: export it as GeoJSON"),
];

/// The start of the text, and a reader of the rest. UTF-8 passes unchecked, for the parsers to check.
pub(super) fn decode<R: Read>(mut input: R, label: Option<&str>) -> Result<(Vec<u8>, impl Read + use<R>)> {
    let unknown = |label| Error::File(format!("{label:?} is not an encoding; try windows-1252 or utf-16le"));
    let encoding =
        label.map(|label| Encoding::for_label_no_replacement(label.as_bytes()).ok_or_else(|| unknown(label)));
    let mut start = Vec::new();
    input.by_ref().take(3).read_to_end(&mut start)?;
    let named = encoding.transpose()?.unwrap_or(UTF_8);
    let (encoding, mark) = Encoding::for_bom(&start).unwrap_or((named, 0));
    let input = BufReader::new(io::Cursor::new(start.split_off(mark)).chain(input));
    let decoder = (encoding != UTF_8).then(|| encoding.new_decoder_without_bom_handling());
    let mut text = Decoded { input, decoder, ready: io::Cursor::default(), has_ended: false };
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

/// Text as UTF-8. Bytes that its encoding does not allow become one that UTF-8 does not, for a parser to locate.
struct Decoded<R> {
    input: R,
    decoder: Option<Decoder>,
    ready: io::Cursor<Vec<u8>>,
    has_ended: bool,
}

impl<R: BufRead> Read for Decoded<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let Some(decoder) = &mut self.decoder else { return self.input.read(out) };
        while self.ready.fill_buf()?.is_empty() && !self.has_ended {
            let bytes = self.input.fill_buf()?;
            self.has_ended = bytes.is_empty();
            let mut text = vec![0; 3 * bytes.len() + 16];
            let (result, read, written) =
                decoder.decode_to_utf8_without_replacement(bytes, &mut text, self.has_ended);
            text.truncate(written);
            text.extend(matches!(result, DecoderResult::Malformed(..)).then_some(0xff));
            self.input.consume(read);
            self.ready = io::Cursor::new(text);
        }
        self.ready.read(out)
    }
}
