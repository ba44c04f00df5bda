//! The words that every process of a store sees. The first process to open the store sets them.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use crate::directory::Directory;
use crate::directory::RUN;
use crate::log::Position;
use crate::{Access, DiskFile, Result, SharedWords};

const PAGE: usize = 4096;

#[derive(Clone, Copy)]
pub(crate) enum Word {
    /// The position up to which the log is durable, and so visible.
    Durable,
    /// The position after the last whole frame.
    End,
    /// Set during an append or a rotation, so that it stays set if that fails or dies.
    Appending,
    /// Set during a sync of the log, likewise.
    Syncing,
    /// The number of the next segment.
    NextSegment,
    /// Grows whenever a segment is replaced or removed.
    Rewrites,
    /// The position after the last mend that gave a node's children places. Sessions from before it
    /// may hold the old node, which names other places.
    Mended,
    /// How many processes wait for a lock. One that dies waiting costs only speed.
    Waiters,
    /// The position after the last commit, durable or not.
    LastCommit,
    /// The segment that is ready to be the next log, or zero. It changes under the append lock.
    Spare,
}

pub(crate) struct Shared(Box<dyn SharedWords>);

/// Maps one page of `file`.
pub(super) fn map_page(file: &dyn DiskFile) -> Result<Box<dyn SharedWords>> {
    // Real blocks, since touching a hole on a full disk is a signal and not an error.
    if file.size()? != PAGE as u64 {
        file.write_at(&[0; PAGE], 0)?;
        file.set_len(PAGE as u64)?;
    }
    Ok(file.share()?)
}

impl Shared {
    pub fn open(directory: &Directory) -> Result<Shared> {
        Ok(Shared(map_page(&*directory.open(&format!("{RUN}/shared"), Access::Create)?)?))
    }

    pub fn word(&self, word: Word) -> &AtomicU64 {
        &self.0.words()[word as usize]
    }

    pub fn get(&self, word: Word) -> u64 {
        self.word(word).load(SeqCst)
    }

    pub fn set(&self, word: Word, value: u64) {
        self.word(word).store(value, SeqCst);
    }

    /// Adds one, and returns the value before.
    pub fn increment(&self, word: Word) -> u64 {
        self.word(word).fetch_add(1, SeqCst)
    }

    pub fn position(&self, word: Word) -> Position {
        Position::from_word(self.get(word))
    }

    /// Moves a position forward, never back.
    pub fn advance(&self, word: Word, to: Position) {
        self.word(word).fetch_max(to.to_word(), SeqCst);
    }
}
