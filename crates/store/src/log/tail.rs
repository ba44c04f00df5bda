//! What one process has read of the current log.

use std::collections::VecDeque;
use std::sync::Arc;

use super::frame::{Commit, Cursor, Kind, Position, read_lengths};
use super::mirror::Mirror;
use crate::catalog::Catalog;
use crate::directory::{Directory, read_range};
use crate::segment::{MAX_FILE, Row, SegmentId};
use crate::{Access, DiskFile, Error, FileId, Options, Result};

/// A log holds at most about this many changes, which bounds the time to open it.
const MAX_CHANGES: usize = 8192;

pub(super) struct Tail {
    pub file: Arc<dyn DiskFile>,
    pub id: FileId,
    /// The file is at least this long, unless a rotation was cut short.
    pub known_size: u32,
    pub cursor: Cursor,
    pub rows: Vec<Row>,
    pub mirror: Option<Mirror>,
    /// With every commit that was appended, durable or not.
    pub newest: Arc<Catalog>,
    /// Where each commit that may not be durable ends, and the catalog before it.
    unsynced: VecDeque<(Position, Arc<Catalog>)>,
    pub next_segment: u64,
    /// Where the first frame, which holds the whole catalog, ends.
    pub checkpoint_end: u32,
    pub last_commit_end: u32,
    changes: usize,
}

impl Tail {
    pub fn open(directory: &Directory, log: SegmentId) -> Result<Tail> {
        let file =
            directory.open(&log.name(), if directory.is_read_only { Access::Read } else { Access::Write })?;
        Ok(Tail {
            id: file.identity()?,
            file,
            known_size: 0,
            cursor: Cursor::start(log),
            rows: Vec::new(),
            mirror: None,
            newest: Arc::default(),
            unsynced: VecDeque::new(),
            next_segment: 0,
            checkpoint_end: 0,
            last_commit_end: 0,
            changes: 0,
        })
    }

    pub fn end(&self) -> Position {
        self.cursor.at
    }

    /// Takes in the sound frames at the front of `bytes`, which begin at the cursor.
    pub fn accept(&mut self, bytes: &[u8], durable: Position) {
        let trusted = if durable.log == self.end().log { durable.offset } else { 0 };
        self.forget_synced(durable);
        for frame in self.cursor.frames(bytes, trusted) {
            let end = frame.after.at;
            match frame.kind {
                Kind::Node => {
                    let Some((fingerprint, entry)) = frame.body.split_first_chunk() else { return };
                    let (offset, len) = (end.offset - entry.len() as u32, entry.len() as u16);
                    self.rows.push(Row { offset, len, fingerprint: u64::from_le_bytes(*fingerprint) });
                }
                Kind::Commit => {
                    let Ok(commit) = Commit::decode(frame.body) else { return };
                    self.commit(commit, end, durable);
                }
                Kind::Mirror => {
                    self.mirror = Some(Mirror::with_body(end.offset - frame.body.len() as u32..end.offset))
                }
                Kind::Mark => {}
            }
            self.cursor = frame.after;
        }
    }

    fn commit(&mut self, commit: Commit, end: Position, durable: Position) {
        if end > durable {
            self.unsynced.push_back((end, self.newest.clone()));
        }
        if self.checkpoint_end == 0 {
            self.checkpoint_end = end.offset;
        }
        self.last_commit_end = end.offset;
        self.next_segment = commit.next_segment;
        self.changes += commit.update.changes.len();
        Arc::make_mut(&mut self.newest).apply(commit.update);
    }

    fn forget_synced(&mut self, durable: Position) {
        while self.unsynced.pop_front_if(|(end, _)| *end <= durable).is_some() {}
    }

    /// The catalog that readers may see.
    pub fn visible(&mut self, durable: Position) -> &Arc<Catalog> {
        self.forget_synced(durable);
        self.unsynced.front().map_or(&self.newest, |(_, before)| before)
    }

    /// Reads on to `end`, up to which the log is known to hold whole frames.
    pub fn read_to(&mut self, directory: &Directory, end: Position, durable: Position) -> Result<()> {
        let (mut bytes, mut at_least) = (Vec::new(), 0);
        for length in read_lengths() {
            let from = self.end();
            if from >= end {
                break;
            }
            let left = end.offset.min(MAX_FILE) - from.offset;
            let length = length.max(at_least).min(left);
            bytes.resize(length as usize, 0);
            self.file.read_exact_at(&mut bytes, from.offset.into())?;
            self.accept(&bytes, durable);
            // A frame that is not taken is longer than the read, or else unsound.
            match self.end() == from {
                true if length == left => break,
                true => at_least = length.saturating_mul(2),
                false => at_least = 0,
            }
        }
        self.require(directory, end)
    }

    pub fn require(&self, directory: &Directory, end: Position) -> Result<()> {
        if self.end() < end {
            return Err(self.corrupt(directory));
        }
        Ok(())
    }

    pub fn corrupt(&self, directory: &Directory) -> Error {
        directory.corrupt(&self.end().log.name(), "a frame of the log is unreadable")
    }

    /// The size of the file, which must reach `offset`.
    pub fn size_from(&self, directory: &Directory, offset: u32) -> Result<u32> {
        let size = u32::try_from(self.file.size()?).ok();
        size.filter(|size| (offset..=MAX_FILE).contains(size)).ok_or_else(|| self.corrupt(directory))
    }

    /// Whatever the file holds after the cursor.
    pub fn rest(&self, directory: &Directory) -> Result<Vec<u8>> {
        let from = self.end().offset;
        read_range(&*self.file, from, self.size_from(directory, from)? - from)
    }

    /// Whether it holds nothing that a new log would not.
    pub fn is_fresh(&self) -> bool {
        self.rows.is_empty() && self.last_commit_end == self.checkpoint_end
    }

    pub fn is_full(&self, options: &Options) -> bool {
        let end = self.end().offset;
        // A new log would repeat all the recent changes, so it is better to wait for their fold.
        if self.newest.needs_folding(options) {
            return end / 2 > self.checkpoint_end + options.log_bytes;
        }
        end > options.log_bytes || self.changes > MAX_CHANGES
    }
}
