//! The frames that a log is made of.
//!
//! ```text
//! kind: 2 bits, length: 30 bits | durable: u32 | body checksum: u64 | header checksum: u64 | body
//! ```
//!
//! The body's checksum is seeded with that of the frame before, so a frame that outlived its predecessor
//! in a crash never attaches to another. The header's is seeded with the position, so a header can be
//! recognised alone. `durable` says how much of this log had been synced when the frame was written.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::mirror::{Mirror, Reflection};
use crate::DiskFile;
use crate::catalog::Update;
use crate::correct::corrected_by_a_bit;
use crate::segment::SegmentId;

pub(super) const HEADER: usize = 24;
const LENGTH_BITS: u32 = 30;
/// Opening after a crash tries to correct a frame of up to this length, which takes a second or two.
const LONGEST_CORRECTED: usize = 64 << 10;

/// A point in the sequence of logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub log: SegmentId,
    pub offset: u32,
}

impl Position {
    pub fn to_word(self) -> u64 {
        u64::from(self.log.0) << 32 | u64::from(self.offset)
    }

    pub fn from_word(word: u64) -> Position {
        Position { log: SegmentId((word >> 32) as u32), offset: word as u32 }
    }

    pub fn at(self, offset: u32) -> Position {
        Position { offset, ..self }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    /// A node's fingerprint, then its entry.
    Node,
    /// A [`Commit`].
    Commit,
    /// Nothing but the header, to record how much is durable.
    Mark,
    /// A mark with a body, which holds the slots of a [`Mirror`].
    Mirror,
}

impl Kind {
    fn tag(self) -> u32 {
        match self {
            Kind::Node => 1,
            Kind::Commit => 2,
            Kind::Mark | Kind::Mirror => 3,
        }
    }

    fn of(tag: u32, len: u32) -> Option<Kind> {
        match (tag, len) {
            (1, _) => Some(Kind::Node),
            (2, _) => Some(Kind::Commit),
            (3, 0) => Some(Kind::Mark),
            (3, _) => Some(Kind::Mirror),
            _ => None,
        }
    }

    /// A mirror's body keeps changing, so it counts as empty.
    pub fn checksum(self, body: &[u8], chain: u64) -> u64 {
        xxh3_64_with_seed(if self == Kind::Mirror { &[] } else { body }, chain)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Commit {
    /// No segment that this commit reaches has this number or a higher one.
    pub next_segment: u64,
    pub update: Update,
}

impl Commit {
    /// A fold's twin follows the rest, where a release that knows of none passes over it.
    pub fn encode(&self) -> postcard::Result<Vec<u8>> {
        let twin = self.update.fold.map(|fold| fold.twin).filter(|twin| !twin.is_empty());
        twin.iter().try_fold(postcard::to_stdvec(self)?, |body, twin| postcard::to_extend(twin, body))
    }

    pub fn decode(body: &[u8]) -> postcard::Result<Commit> {
        let (mut commit, rest): (Commit, _) = postcard::take_from_bytes(body)?;
        if let Some(fold) = commit.update.fold.as_mut().filter(|_| !rest.is_empty()) {
            fold.twin = postcard::from_bytes(rest)?;
        }
        Ok(commit)
    }
}

pub(super) struct Header {
    pub kind: Kind,
    pub len: usize,
    durable: u32,
    pub checksum: u64,
}

impl Header {
    fn read(file: &dyn DiskFile, at: Position) -> std::io::Result<Option<Header>> {
        let mut bytes = [0; HEADER];
        file.read_patiently(&mut bytes, at.offset.into())?;
        Ok(Header::parse(&bytes, at))
    }

    pub fn parse(bytes: &[u8], at: Position) -> Option<Header> {
        let (fields, rest) = bytes.split_first_chunk::<16>()?;
        let [a, b, c, d, e, f, g, h, checksum @ ..] = *fields;
        let tagged = u32::from_le_bytes([a, b, c, d]);
        let (len, durable) = (tagged % (1 << LENGTH_BITS), u32::from_le_bytes([e, f, g, h]));
        let kind = Kind::of(tagged >> LENGTH_BITS, len)?;
        (durable <= at.offset
            && *rest.first_chunk()? == xxh3_64_with_seed(fields, at.to_word()).to_le_bytes())
        .then_some(Header { kind, len: len as usize, durable, checksum: u64::from_le_bytes(checksum) })
    }
}

pub(super) fn first_frame_end(file: &dyn DiskFile, log: SegmentId) -> std::io::Result<Option<Position>> {
    let start = Cursor::start(log).at;
    Ok(Header::read(file, start)?.map(|header| start.at((HEADER + header.len) as u32)))
}

pub(super) struct Frame<'a> {
    pub kind: Kind,
    pub body: &'a [u8],
    /// Just after the frame.
    pub after: Cursor,
}

/// The point between two frames.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    pub at: Position,
    chain: u64,
    /// Where the frame before begins.
    last_frame: u32,
}

impl Cursor {
    pub fn start(log: SegmentId) -> Cursor {
        Cursor { at: Position { log, offset: 0 }, chain: 0, last_frame: 0 }
    }

    /// Where the frame with that checksum ends.
    pub fn after(checksum: u64, at: Position) -> Cursor {
        Cursor { at, chain: checksum, last_frame: 0 }
    }

    fn pass(&mut self, body_len: usize, checksum: u64) {
        self.last_frame = self.at.offset;
        self.at.offset += (HEADER + body_len) as u32;
        self.chain = checksum;
    }

    /// Whether `file` still has the header of the frame that led here.
    pub fn follows_a_frame_in(&self, file: &dyn DiskFile) -> std::io::Result<bool> {
        Ok(Header::read(file, self.at.at(self.last_frame))?
            .is_some_and(|header| header.checksum == self.chain))
    }

    /// Appends a frame to `out`.
    pub fn write(&mut self, out: &mut Vec<u8>, kind: Kind, durable: u32, body: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        out.extend([0; HEADER]);
        body(out);
        let (header, body) = out[start..].split_at_mut(HEADER);
        let checksum = kind.checksum(body, self.chain);
        header[..4].copy_from_slice(&(kind.tag() << LENGTH_BITS | body.len() as u32).to_le_bytes());
        header[4..8].copy_from_slice(&durable.to_le_bytes());
        header[8..16].copy_from_slice(&checksum.to_le_bytes());
        let own = xxh3_64_with_seed(&header[..16], self.at.to_word());
        header[16..].copy_from_slice(&own.to_le_bytes());
        self.pass(body.len(), checksum);
    }

    /// Decides where a log ends, for opening and salvage alike. `unsure` is what follows the part that is known to have been
    /// durable, with the mirror laid over it. It is cut back to its sound frames. Says whether any had to be corrected.
    ///
    /// The sign that a commit was acknowledged may not have reached the disk, so rot must not pass for a tear.
    pub fn cut_at_the_end(self, unsure: &mut Vec<u8>) -> bool {
        let (mut end, mut is_corrected) = (self, false);
        let place = |cursor: Cursor| (cursor.at.offset - self.at.offset) as usize;
        loop {
            end = end.frames(&unsure[place(end)..], 0).last().map_or(end, |frame| frame.after);
            if end.correct_frame(&mut unsure[place(end)..]).is_none() {
                unsure.truncate(place(end));
                return is_corrected;
            }
            is_corrected = true;
        }
    }

    /// Makes the unsound frame at the front of `bytes` sound, if one wrong bit is all that spoils it.
    fn correct_frame(&self, bytes: &mut [u8]) -> Option<()> {
        let (header, rest) =
            bytes.split_at_mut_checked(HEADER).filter(|(header, _)| **header != [0; HEADER])?;
        let Some(Header { len, checksum, .. }) = Header::parse(header, self.at) else {
            header.copy_from_slice(&corrected_by_a_bit(header, |it| Header::parse(it, self.at).is_some())?);
            return Some(());
        };
        let body = rest.get_mut(..len).filter(|_| len <= LONGEST_CORRECTED)?;
        body.copy_from_slice(&corrected_by_a_bit(body, |it| xxh3_64_with_seed(it, self.chain) == checksum)?);
        Some(())
    }

    /// The sound frames at the front of `bytes`. A node that ends by `trusted` counts as sound whatever
    /// it holds: it cannot be torn, and rot in it is found, and mended, like rot in any other node.
    pub fn frames(mut self, mut bytes: &[u8], trusted: u32) -> impl Iterator<Item = Frame<'_>> {
        std::iter::from_fn(move || {
            let header = Header::parse(bytes, self.at)?;
            let (body, rest) = bytes[HEADER..].split_at_checked(header.len)?;
            let seed = self.chain;
            self.pass(body.len(), header.checksum);
            bytes = rest;
            let is_trusted = header.kind == Kind::Node && self.at.offset <= trusted;
            (is_trusted || header.kind.checksum(body, seed) == header.checksum).then_some(Frame {
                kind: header.kind,
                body,
                after: self,
            })
        })
    }
}

/// The lengths in which a log is read. Fresh memory costs more than reading into it, so they stay small.
pub(super) fn read_lengths() -> impl Iterator<Item = u32> {
    (12..17).map(|bits| 1 << bits).chain(std::iter::repeat(128 << 10))
}

/// What the headers of a log say, even those past a damaged one.
pub(super) struct Survey {
    /// How much is known to have been durable.
    pub durable: u32,
    /// The length without the zeros at the end.
    pub used: u32,
    /// No frame goes past this, though one may end in zeros.
    pub frames_end: u32,
    /// Where the last frame ends whose header calls it a commit.
    pub last_commit_end: u32,
    mirror: Option<Mirror>,
    /// The last syncs that the mirror has whole, ascending.
    reflections: Vec<Reflection>,
}

impl Survey {
    fn from(start: Position) -> Survey {
        let (durable, frames_end) = (start.offset, start.offset);
        Survey { durable, used: 0, frames_end, last_commit_end: 0, mirror: None, reflections: Vec::new() }
    }

    pub fn of(file: &dyn DiskFile, size: u32, start: Position) -> std::io::Result<Survey> {
        let mut survey = Survey::from(start);
        let (mut bytes, mut from) = (Vec::new(), 0);
        for length in read_lengths() {
            if from >= size {
                break;
            }
            // Reads overlap, so that any header that starts in this one is whole.
            bytes.resize((length + HEADER as u32).min(size - from) as usize, 0);
            file.read_exact_at(&mut bytes, from.into())?;
            survey.add(&bytes, start.at(from), length);
            from += length;
        }
        survey.frames_end = survey.frames_end.min(size);
        if let Some(body) = survey.mirror.map(Mirror::body).filter(|body| body.end <= size) {
            bytes.resize(body.len(), 0);
            file.read_exact_at(&mut bytes, body.start.into())?;
            survey.add_mirror(&bytes, start.log);
        }
        Ok(survey)
    }

    /// The same for a log that has been read.
    pub fn of_bytes(bytes: &[u8], start: Position) -> Survey {
        let mut survey = Survey::from(start);
        survey.add(bytes, start.at(0), bytes.len() as u32);
        let body = survey.mirror.map(Mirror::body).unwrap_or_default();
        survey.add_mirror(bytes.get(body.start as usize..body.end as usize).unwrap_or_default(), start.log);
        survey
    }

    fn add_mirror(&mut self, body: &[u8], log: SegmentId) {
        self.reflections = Reflection::all(body, log);
        self.durable = self.durable.max(self.reflections.last().map_or(0, |it| it.from));
    }

    pub fn mirrored_end(&self) -> u32 {
        self.reflections.last().map_or(0, Reflection::end)
    }

    /// Mends `bytes`, which are the log's from `start` on, with the mirror's copies. Says where that first changed one.
    pub fn lay_mirror_over(&self, bytes: &mut Vec<u8>, start: u32) -> Option<u32> {
        self.reflections.iter().filter_map(|it| it.lay_over(bytes, start)).min()
    }

    fn add(&mut self, bytes: &[u8], from: Position, length: u32) {
        let used = used_bytes(bytes) as u32;
        if used > 0 {
            self.used = from.offset + used;
        }
        let mut offset = self.frames_end.max(from.offset);
        while offset < from.offset + used.min(length) {
            match Header::parse(&bytes[(offset - from.offset) as usize..], from.at(offset)) {
                Some(header) => {
                    offset += (HEADER + header.len) as u32;
                    (self.frames_end, self.durable) = (offset, self.durable.max(header.durable));
                    match header.kind {
                        Kind::Commit => self.last_commit_end = offset,
                        Kind::Mirror => {
                            self.mirror = Some(Mirror::with_body(offset - header.len as u32..offset))
                        }
                        Kind::Node | Kind::Mark => {}
                    }
                }
                None => offset += 1,
            }
        }
    }
}

/// The length without the zeros at the end.
fn used_bytes(bytes: &[u8]) -> usize {
    let blank_blocks = bytes.rchunks_exact(64).take_while(|block| **block == [0; 64]).count();
    bytes[..bytes.len() - 64 * blank_blocks].iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)
}
