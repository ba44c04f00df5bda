//! A second copy of a small sync's frames, in the log's own file, so that one sync can confirm them.
//!
//! After a power cut, frames that have rotted look just like frames that were torn. A large sync settles that with a
//! second sync, of `acknowledged`. A small one needs no verdict: recovery takes whichever copy is whole.
//!
//! The *mirror* is a frame whose body is two slots. Syncs take them in turn, so a torn one leaves the last intact.
//!
//! ```text
//! checksum: u64 | from: u32 | length: u32 | the log's bytes from there
//! ```

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Log, Position, read_head};
use crate::directory::FORMAT;
use crate::processes::Word;
use crate::segment::SegmentId;
use crate::{DiskFile, Result};

const SLOT_HEADER: usize = 16;
/// A process that makes fewer commits would save less than the mirror costs.
const COMMITS_BEFORE_A_MIRROR: u64 = 16;

/// Where a log's slots lie.
#[derive(Clone, Copy)]
pub(super) struct Mirror {
    start: u32,
    slot_bytes: u32,
}

impl Mirror {
    pub fn with_body(body: Range<u32>) -> Mirror {
        Mirror { start: body.start, slot_bytes: body.len() as u32 / 2 }
    }

    pub fn body(self) -> Range<u32> {
        self.start..self.start + 2 * self.slot_bytes
    }

    /// The slot for the sync after one that reached `end`, and used the slot `last` if any.
    pub fn next_slot(self, end: Position, last: Option<Position>) -> Option<Position> {
        let is_second = last.is_some_and(|last| last.offset == self.start);
        // `acknowledged` must vouch for a frame after the mirror. Damage that takes both copies then takes that too.
        (end.offset > self.body().end).then(|| end.at(self.start + u32::from(is_second) * self.slot_bytes))
    }

    /// Copies the frames between `from` and `end` into `slot`, if they fit and the disk lets it.
    pub fn reflect(self, file: &dyn DiskFile, slot: Position, from: Position, end: Position) -> Option<()> {
        (slot.log == from.log && from.log == end.log).then_some(())?;
        let length = end.offset.checked_sub(from.offset)?;
        (SLOT_HEADER + length as usize <= self.slot_bytes as usize).then_some(())?;
        let mut bytes = vec![0; SLOT_HEADER + length as usize];
        file.read_exact_at(&mut bytes[SLOT_HEADER..], from.offset.into()).ok()?;
        bytes[8..SLOT_HEADER].copy_from_slice([from.offset, length].map(u32::to_le_bytes).as_flattened());
        let checksum = xxh3_64_with_seed(&bytes[8..], from.log.0.into());
        bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        file.write_at(&bytes, slot.offset.into()).ok()
    }
}

/// The frames of one sync, as a slot has them.
pub(super) struct Reflection {
    /// All before this was durable when the slot was written.
    pub from: u32,
    frames: Vec<u8>,
}

impl Reflection {
    /// Those that are whole in a mirror's `body`.
    pub fn all(body: &[u8], log: SegmentId) -> Vec<Reflection> {
        let (first, second) = body.split_at(body.len() / 2);
        let mut all = Vec::from_iter([first, second].into_iter().filter_map(|it| Reflection::parse(it, log)));
        all.sort_by_key(|it| it.from);
        all
    }

    fn parse(slot: &[u8], log: SegmentId) -> Option<Reflection> {
        let (checksum, rest) = slot.split_first_chunk()?;
        let (from, rest) = rest.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let frames = rest.get(..u32::from_le_bytes(*length) as usize)?;
        (xxh3_64_with_seed(&slot[8..SLOT_HEADER + frames.len()], log.0.into()).to_le_bytes() == *checksum)
            .then(|| Reflection { from: u32::from_le_bytes(*from), frames: frames.to_vec() })
    }

    pub fn end(&self) -> u32 {
        self.from + self.frames.len() as u32
    }

    /// Puts its frames in their place in `bytes`, which are the log's from `start` on. Says where that first changed one.
    pub fn lay_over(&self, bytes: &mut Vec<u8>, start: u32) -> Option<u32> {
        let frames = self.frames.get(start.saturating_sub(self.from) as usize..)?;
        let at = self.from.saturating_sub(start) as usize;
        let changed = (0..frames.len()).find(|&it| bytes.get(at + it) != Some(&frames[it]))?;
        bytes.resize(bytes.len().max(at + frames.len()), 0);
        bytes[at..][..frames.len()].copy_from_slice(frames);
        Some(start + (at + changed) as u32)
    }
}

impl Log {
    /// Called after a commit. Gives the log a mirror if this process keeps saving.
    pub(super) fn lay_mirror_if_due(&self) -> Result<()> {
        let Log { directory, options, .. } = self;
        let is_due = || self.tail.lock().mirror.is_none();
        if self.commits.load(Relaxed) < COMMITS_BEFORE_A_MIRROR
            || !is_due()
            || directory.disk.free_bytes(&directory.root)? < options.log_bytes.into()
            // Earlier releases cannot read one.
            || read_head(directory)?.1 < FORMAT
        {
            return Ok(());
        }
        let appender = self.appender()?;
        if is_due() { appender.append_mirror(2 * options.log_step()) } else { Ok(()) }
    }

    /// The slot that this sync may use. None is free again until a sync has succeeded.
    pub(super) fn take_slot(&self) -> Result<Option<Position>> {
        let word = self.shared.update(Word::FreeSlot, |_| 0)?;
        Ok((word != 0).then(|| Position::from_word(word)))
    }
}
