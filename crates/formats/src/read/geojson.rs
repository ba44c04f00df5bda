//! GeoJSON: feature collections, sequences of features, and plain arrays of records.

use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use larch_tree::MAX_VALUE;

use super::records::Declared;
use super::scanner::Scanner;
use super::{Intake, Parsed, records};
use crate::json::{self, Object};
use crate::key::KeyPattern;
use crate::pipeline::{PIECE_BYTES, convert};
use crate::{Error, Format, Layout, Result, crs};

const LATE_CRS: &str =
    "in a file of several collections, each must have one \"crs\", before its \"features\"";

const NO_COLLECTION: &str = "this object has a list called \"features\", but looks like a record. If it is a \
    collection, give it \"type\": \"FeatureCollection\". If not, put the records in one array, or read them as JSON Lines";

pub(super) fn read(
    input: impl Read,
    format: Format,
    key: Option<&KeyPattern>,
    intake: &mut Intake,
) -> Result<()> {
    let mut features = Features {
        scanner: Scanner::new(input),
        key,
        is_sequence: format != Format::GeoJson,
        opening: Looks::default(),
        place: Place::Top,
        count: 0,
        before_collection: 0,
        crs: None,
        late_crs: None,
        layout: Layout::default(),
    };
    let mut has_guards = None;
    let next = || {
        Ok(features.piece()?.map(|(piece, size)| {
            let texts = piece.features.iter().map(|feature| &piece.text[feature.text.clone()]);
            let has_guards = *has_guards.get_or_insert_with(|| records::are_from_a_table(texts));
            ((piece, has_guards), size)
        }))
    };
    convert(next, |(piece, has_guards)| parse(&piece, key, has_guards), |parsed| intake.add(parsed))?;
    (intake.layout, intake.late_crs) = (features.layout, features.late_crs);
    Ok(())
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
    crs: Option<Arc<Declared>>,
}

fn parse(piece: &Piece, key: Option<&KeyPattern>, has_guards: bool) -> Result<Parsed> {
    let mut parsed = Parsed::with_capacity(piece.text.len());
    for Feature { number, line, text, crs } in &piece.features {
        records::add(&mut parsed, *number, &piece.text[text.clone()], key, crs.as_deref(), has_guards)
            .map_err(|problem| Error::row(*line, format!("feature {number}: {problem}")))?;
    }
    Ok(parsed)
}

#[derive(Clone, Copy)]
enum Place {
    Top,
    List { in_collection: bool, at_start: bool },
}

/// What some members of an object with a list of `features` say of it.
#[derive(Clone, Copy, Default)]
struct Looks {
    is_collection: bool,
    has_other_type: bool,
    has_key: bool,
}

impl Looks {
    fn of(members: &[u8], key: Option<&KeyPattern>) -> Looks {
        let Ok(members) = Object::parse(members) else { return Looks::default() };
        let is_collection =
            members.get("type").map(|name| name.eq_ignore_ascii_case("\"FeatureCollection\""));
        let has_key = key.is_some_and(|key| key.fields().any(|field| members.get(field).is_some()));
        Looks {
            is_collection: is_collection == Some(true),
            has_other_type: is_collection == Some(false),
            has_key,
        }
    }
}

struct Features<'a, R> {
    scanner: Scanner<R>,
    key: Option<&'a KeyPattern>,
    is_sequence: bool,
    /// Of the members before the features that are being read.
    opening: Looks,
    place: Place,
    count: u64,
    /// How many features came before the collection being read.
    before_collection: u64,
    /// What that collection said before its features.
    crs: Option<Arc<Declared>>,
    /// What it said after them, as a WFS server does.
    late_crs: Option<String>,
    layout: Layout,
}

impl<R: Read> Features<'_, R> {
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
                Place::Top if self.late_crs.is_some() => return Err(Error::row(self.scanner.line, LATE_CRS)),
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
            if &text[start..] == b"\"features\":"
                && self.may_be_collection(&text)
                && self.scanner.eat(b'[')?
            {
                text.extend(b"[]}");
                self.crs = self.take_members(&text, line)?.map(Arc::new);
                self.before_collection = self.count;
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

    /// A record may have a member called `features` too.
    fn may_be_collection(&mut self, opening: &[u8]) -> bool {
        self.opening = Looks::of(&[opening, b"[]}"].concat(), self.key);
        self.opening.is_collection || !(self.opening.has_other_type || self.is_sequence)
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
        let (opening, closing) = (self.opening, Looks::of(&text, self.key));
        if !opening.is_collection
            && !closing.is_collection
            && (closing.has_other_type || opening.has_key || closing.has_key)
        {
            return Err(Error::row(line, NO_COLLECTION));
        }
        if let Some(Declared::Other(crs)) = self.take_members(&text, line)? {
            if self.before_collection > 0 || self.crs.is_some() {
                return Err(Error::row(line, LATE_CRS));
            }
            self.late_crs = Some(crs.get().into());
        }
        Ok(())
    }

    /// Keeps a collection's name and the like, and gives its `crs`.
    fn take_members(&mut self, collection: &[u8], line: u64) -> Result<Option<Declared>> {
        let invalid = |error| Error::row(line, json::problem(&error));
        let collection = Object::parse(collection).map_err(invalid)?;
        if collection.get("type") == Some("\"Topology\"") || collection.get("geometryType").is_some() {
            return Err(Error::File("the file is Esri JSON or TopoJSON: export it as GeoJSON".into()));
        }
        self.layout.keep_members(&collection);
        let Some(crs) = collection.get("crs").filter(|&crs| crs != "null") else { return Ok(None) };
        if crs::system(Some(crs)).is_none() {
            return Ok(Some(Declared::Degrees));
        }
        if crs.len() > 4096 {
            return Err(Error::row(line, "\"crs\" is too long to be kept with every feature"));
        }
        let mut canonical = Vec::new();
        json::write_value(&mut canonical, crs, 1).map_err(invalid)?;
        Ok(Some(Declared::Other(serde_json::from_slice(&canonical).map_err(invalid)?)))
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
