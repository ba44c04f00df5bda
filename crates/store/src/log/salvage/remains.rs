//! Making a sound log out of what is left of a damaged one.
//!
//! Every node keeps its ordinal. Commits count up to the first that is lost, since the records of later ones could
//! make a state that never was.

use super::Later;
use crate::catalog::Update;
use crate::correct::corrected;
use crate::log::Position;
use crate::log::append::commit_frame;
use crate::log::frame::{Commit, Cursor, HEADER, Header, Kind};
use crate::segment::{Entry, split};
use crate::{Batch, Result};

/// The body for a node that is lost: no fingerprint, and no entry.
const BLANK: [u8; 8] = [0; _];

pub(super) struct Remains {
    bytes: Vec<u8>,
    cursor: Cursor,
    nodes: usize,
    /// How much has been passed over since the last node whose ordinal is known.
    skipped: usize,
    /// The ordinals that the commits so far may name, which no new node may have.
    named_nodes: usize,
    sequence: u64,
    next_segment: u64,
    /// Where the last frame that could be read ends, in the damaged log.
    pub reached: u32,
    /// Where the first frame begins that was not sound as it was found.
    pub first_damage: Option<u32>,
    /// Whether something was passed over, and no later commit has shown by its number that none was in it.
    pub may_lack_commit: bool,
    /// Whether a node was lost with its frame.
    pub has_blanks: bool,
    /// Whether a commit after such a node counts as one after a lost commit.
    doubts_blanks: bool,
    /// What the commits after a lost one say.
    pub later: Option<Later>,
}

impl Remains {
    /// What lies past `durable` may be torn, so it counts only as far as it is sound. `None` without a first frame.
    pub fn of(mut found: Vec<u8>, durable: Position, doubts_blanks: bool) -> Result<Option<Remains>> {
        let mut remains = Remains {
            bytes: Vec::new(),
            cursor: Cursor::start(durable.log),
            nodes: 0,
            skipped: 0,
            named_nodes: 0,
            sequence: 0,
            next_segment: 0,
            reached: 0,
            first_damage: None,
            may_lack_commit: false,
            has_blanks: false,
            doubts_blanks,
            later: None,
        };
        let (mut at, mut chain) = (0, Some(0));
        while (at as usize) < found.len() {
            let (position, is_durable) = (durable.at(at), at < durable.offset);
            if let Some(chain) = chain.filter(|_| position == durable) {
                let mut unsure = found.split_off(at as usize);
                Cursor::after(chain, durable).cut_at_the_end(&mut unsure);
                found.append(&mut unsure);
            }
            let rest = &found[at as usize..];
            let (frame, is_as_found) = Frame::read(rest, position, chain, is_durable);
            let length = frame.as_ref().map_or(1, |frame| HEADER + frame.header.len);
            (at, chain) = (at + length as u32, frame.as_ref().map(|frame| frame.header.checksum));
            let is_taken = match frame {
                Some(Frame { header, body: Some(body) }) => remains.take(header.kind, &body)?,
                _ => false,
            };
            match is_taken {
                true => remains.reached = at,
                false if position.offset == 0 => return Ok(None),
                false if is_durable => {
                    (remains.skipped, remains.may_lack_commit) = (remains.skipped + length, true)
                }
                false => break,
            }
            if !(is_taken && is_as_found) {
                remains.first_damage.get_or_insert(position.offset);
            }
        }
        Ok((remains.reached > 0).then_some(remains))
    }

    /// Whether a stretch was passed over after the last node, so that nothing tells if it held any.
    pub fn has_skipped(&self) -> bool {
        self.skipped > 0
    }

    fn take(&mut self, kind: Kind, body: &[u8]) -> Result<bool> {
        match kind {
            Kind::Node => Ok(self.take_node(body).is_some()),
            Kind::Commit => Commit::decode(body).map_or(Ok(false), |it| self.take_commit(it).map(|()| true)),
            Kind::Mark | Kind::Mirror => Ok(true),
        }
    }

    fn take_node(&mut self, body: &[u8]) -> Option<()> {
        if self.skipped > 0 {
            let (fingerprint, entry) = body.split_first_chunk()?;
            let (log, ordinal) = split(Entry::place_of(entry, u64::from_le_bytes(*fingerprint))?);
            (log == self.cursor.at.log && ordinal >= self.nodes).then_some(())?;
            self.fill_to(ordinal);
            (self.skipped, self.named_nodes) = (0, 0);
        }
        self.write_node(body);
        Some(())
    }

    fn take_commit(&mut self, Commit { next_segment, update }: Commit) -> Result<()> {
        self.next_segment = self.next_segment.max(next_segment);
        self.named_nodes = self.nodes + self.skipped / HEADER;
        let follows = update.sequence <= self.sequence + 1
            && update.fold.is_none_or(|fold| fold.sequence <= self.sequence);
        if self.bytes.is_empty()
            || follows && self.later.is_none() && !(self.doubts_blanks && self.has_blanks)
        {
            self.may_lack_commit &= update.sequence == 0;
            self.sequence = self.sequence.max(update.sequence);
            self.bytes.extend(commit_frame(&mut self.cursor, 0, next_segment, update)?);
        } else {
            let records = update.changes.into_iter().map(|(name, change)| (name, change.record));
            self.later.get_or_insert_default().extend(records);
        }
        Ok(())
    }

    fn write_node(&mut self, body: &[u8]) {
        self.cursor.write(&mut self.bytes, Kind::Node, 0, |out| out.extend(body));
        self.nodes += 1;
        self.has_blanks |= body == BLANK;
    }

    fn fill_to(&mut self, nodes: usize) {
        (self.nodes..nodes).for_each(|_| self.write_node(&BLANK));
    }

    /// The new log, which ends with `batch`. It says that all of it is durable.
    pub fn finish(mut self, batch: Batch) -> Result<Vec<u8>> {
        self.fill_to(self.named_nodes);
        let update =
            if batch.is_empty() { Update::default() } else { Update::numbered(self.sequence + 1, batch) };
        self.bytes.extend(commit_frame(&mut self.cursor, 0, self.next_segment, update)?);
        let durable = self.cursor.at.offset;
        self.cursor.write(&mut self.bytes, Kind::Mark, durable, |_| {});
        Ok(self.bytes)
    }
}

struct Frame {
    header: Header,
    /// `None` if it cannot be trusted.
    body: Option<Vec<u8>>,
}

impl Frame {
    /// The frame at the front of `bytes`, and whether it needed no correction. `chain` is the checksum of the
    /// frame before, if that is known.
    fn read(bytes: &[u8], at: Position, chain: Option<u64>, is_durable: bool) -> (Option<Frame>, bool) {
        let found = Header::parse(bytes, at);
        let mut is_as_found = found.is_some();
        let header = found.or_else(|| {
            let bytes = bytes.get(..HEADER).filter(|_| is_durable && chain.is_some())?;
            Header::parse(&corrected(bytes, |bytes| Header::parse(bytes, at).is_some())?, at)
        });
        let frame = header.map(|header| {
            let body = bytes[HEADER..].get(..header.len).and_then(|body| {
                let is_sound =
                    |body: &[u8]| chain.is_some_and(|it| header.kind.checksum(body, it) == header.checksum);
                // A durable node has a checksum of its own, and is mended like any other.
                if is_sound(body) || is_durable && header.kind != Kind::Commit {
                    return Some(body.to_vec());
                }
                is_as_found = false;
                (is_durable && chain.is_some()).then(|| corrected(body, is_sound))?
            });
            Frame { header, body }
        });
        (frame, is_as_found)
    }
}
