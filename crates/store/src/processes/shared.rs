//! The words that every process of a store sees. The first process to open the store sets them.
//!
//! A change can fail on a full disk. Whoever then stops, and lets go of its locks, leaves what a killed process would.

use std::io;
use std::sync::Arc;

use super::LockFile;
use crate::log::Position;
use crate::{Result, SharedWords};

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
    /// The number of the lock file itself, which shows when another store's was copied over it.
    Owner,
    /// Stands for the file `head` as this store last wrote it, once all its files were durable. It outlasts the
    /// processes, and whoever copies or restores the store changes that file.
    OwnHead,
    /// The same for the directory's path.
    OwnPath,
    /// The position of the mirror's slot for the next sync, or zero. It changes under the sync lock.
    FreeSlot,
}

/// The first page of the lock file.
pub(crate) struct Shared {
    page: Box<dyn SharedWords>,
    pub file: Arc<LockFile>,
}

impl Shared {
    /// The caller holds the door.
    pub fn open(file: &Arc<LockFile>, is_first: bool) -> Result<Shared> {
        if is_first {
            file.prepare_for_sharing()?;
        }
        file.extend_to(1)?;
        let shared = Shared { page: file.map(0)?, file: file.clone() };
        if is_first {
            shared.set(Word::Owner, file.id.inode)?;
        }
        Ok(shared)
    }

    pub fn is_own(&self) -> bool {
        self.get(Word::Owner) == self.file.id.inode
    }

    pub fn get(&self, word: Word) -> u64 {
        self.page.load(word as usize)
    }

    /// Returns the value before.
    pub fn update(&self, word: Word, change: impl Fn(u64) -> u64) -> io::Result<u64> {
        self.page.update(word as usize, &change)
    }

    pub fn set(&self, word: Word, value: u64) -> io::Result<()> {
        self.update(word, |_| value).map(drop)
    }

    /// Adds one, and returns the value before.
    pub fn increment(&self, word: Word) -> io::Result<u64> {
        self.update(word, |old| old.wrapping_add(1))
    }

    pub fn position(&self, word: Word) -> Position {
        Position::from_word(self.get(word))
    }

    /// Moves a position forward, never back.
    pub fn advance(&self, word: Word, to: Position) -> io::Result<()> {
        self.update(word, |old| old.max(to.to_word())).map(drop)
    }
}
