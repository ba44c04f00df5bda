//! GeoJSON: feature collections, sequences of features, and plain arrays of records.

use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use larch_tree::MAX_VALUE;
use serde_json::value::RawValue;

use super::scanner::Scanner;
use super::{Intake, Parsed, records};
use crate::json::{self, Object};
use crate::pipeline::{PIECE_BYTES, convert};
use crate::{Error, Result};

pub(super) fn read(input: impl Read, key_field: Option<&str>, intake: &mut Intake) -> Result<()> {
    let mut features = Features { scanner: Scanner::new(input), place: Place::Top, count: 0, crs: None };
    convert(|| features.piece(), |piece| parse(&piece, key_field), |parsed| intake.add(parsed))
}

#[derive(Default)]
struct Piece {
    text: Vec<u8>,
    features: Vec<Feature>,
}

struct Feature {
    number: u64,
    line: u64,
    text: Range<usize>,
    crs: Option<Arc<RawValue>>,
}

fn parse(piece: &Piece, key_field: Option<&str>) -> Result<Parsed> {
    let mut parsed = Parsed::with_capacity(piece.text.len());
    for Feature { number, line, text, crs } in &piece.features {
        records::add(&mut parsed, *number, &piece.text[text.clone()], key_field, crs.as_deref())
            .map_err(|problem| Error::row(*line, format!("feature {number}: {problem}")))?;
    }
    Ok(parsed)
}

#[derive(Clone, Copy)]
enum Place {
    Top,
    List { in_collection: bool, at_start: bool },
}

struct Features<R> {
    scanner: Scanner<R>,
    place: Place,
    count: u64,
    /// The coordinate system of the collection being read, unless it is GeoJSON's own.
    crs: Option<Arc<RawValue>>,
}

impl<R: Read> Features<R> {
    fn piece(&mut self) -> Result<Option<(Piece, usize)>> {
        let mut piece = Piece::default();
        while piece.text.len() + piece.features.len() * size_of::<Feature>() < PIECE_BYTES {
            let start = piece.text.len();
            let Some(line) = self.next(&mut piece.text)? else { break };
            self.count += 1;
            let text = start..piece.text.len();
            piece.features.push(Feature { number: self.count, line, text, crs: self.crs.clone() });
        }
        let size = piece.text.len().max(PIECE_BYTES);
        Ok((!piece.features.is_empty()).then_some((piece, size)))
    }

    /// Appends the next feature to `out`, and returns the line that it starts on.
    fn next(&mut self, out: &mut Vec<u8>) -> Result<Option<u64>> {
        loop {
            match self.place {
                Place::Top if self.scanner.peek()?.is_none() => return Ok(None),
                Place::Top if self.scanner.eat(b'[')? => {
                    self.place = Place::List { in_collection: false, at_start: true };
                }
                Place::Top => {
                    let line = self.scanner.line;
                    if let Some(feature) = self.top_object()? {
                        out.extend(feature);
                        return Ok(Some(line));
                    }
                }
                Place::List { in_collection, .. } if self.scanner.eat(b']')? => {
                    if in_collection {
                        self.finish_collection()?;
                    }
                    (self.place, self.crs) = (Place::Top, None);
                }
                Place::List { in_collection, at_start } => {
                    if !at_start {
                        self.scanner.expect(b',')?;
                    }
                    self.place = Place::List { in_collection, at_start: false };
                    self.scanner.peek()?;
                    let line = self.scanner.line;
                    self.scanner.value(out)?;
                    return Ok(Some(line));
                }
            }
        }
    }

    /// Reads an object up to the start of its features. If it has none it is a feature, and is returned.
    fn top_object(&mut self) -> Result<Option<Vec<u8>>> {
        let line = self.scanner.line;
        self.scanner.expect(b'{')?;
        let mut text = vec![b'{'];
        loop {
            let start = text.len();
            self.name(&mut text)?;
            if &text[start..] == b"\"features\":" && self.scanner.eat(b'[')? {
                text.extend(b"[]}");
                self.crs = foreign_crs(&text, line)?;
                self.place = Place::List { in_collection: true, at_start: true };
                return Ok(None);
            }
            self.member_value(&mut text)?;
            if !self.scanner.eat(b',')? {
                self.scanner.expect(b'}')?;
                text.push(b'}');
                return Ok(Some(text));
            }
            text.push(b',');
        }
    }

    /// Reads the members that follow a collection's features.
    fn finish_collection(&mut self) -> Result<()> {
        let line = self.scanner.line;
        let mut text = br#"{"features":[]"#.to_vec();
        while self.scanner.eat(b',')? {
            text.push(b',');
            self.name(&mut text)?;
            self.member_value(&mut text)?;
        }
        self.scanner.expect(b'}')?;
        text.push(b'}');
        let problem = "\"crs\" comes after the features that it applies to: move it before \"features\"";
        foreign_crs(&text, line)?.map_or(Ok(()), |_| Err(Error::row(line, problem)))
    }

    fn name(&mut self, text: &mut Vec<u8>) -> Result<()> {
        if self.scanner.peek()? != Some(b'"') {
            return Err(self.scanner.unexpected("a name in double quotes"));
        }
        self.scanner.value(text)?;
        text.push(b':');
        self.scanner.expect(b':')
    }

    fn member_value(&mut self, text: &mut Vec<u8>) -> Result<()> {
        if text.len() > 4 * MAX_VALUE {
            return Err(Error::row(
                self.scanner.line,
                "the object is too long: a value can have 64 MiB at most",
            ));
        }
        self.scanner.value(text)
    }
}

/// The `crs` of a collection, unless it only names longitude and latitude on WGS 84, which is the default.
fn foreign_crs(collection: &[u8], line: u64) -> Result<Option<Arc<RawValue>>> {
    let invalid = |error| Error::row(line, json::problem(&error));
    let collection = Object::parse(collection).map_err(invalid)?;
    if collection.get("type") == Some("\"Topology\"") || collection.get("geometryType").is_some() {
        return Err(Error::File("the file is Esri JSON or TopoJSON: export it as GeoJSON".into()));
    }
    let Some(crs) = collection.get("crs").filter(|&crs| crs != "null") else { return Ok(None) };
    let name = collection.object("crs").and_then(|crs| crs.object("properties")?.get("name"));
    if name.is_some_and(|name| ["CRS84\"", ":4326\"", "/4326\""].iter().any(|end| name.ends_with(end))) {
        return Ok(None);
    }
    if crs.len() > 4096 {
        return Err(Error::row(line, "\"crs\" is too long to be kept with every feature"));
    }
    Ok(Some(RawValue::from_string(crs.into()).map_err(invalid)?.into()))
}
