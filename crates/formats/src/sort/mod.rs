//! An external sort: piles that fit in memory become sorted runs in one file, which one pass merges.

mod chunk;
mod frame;
mod merge;
mod pile;
mod sorted;
mod spill;

use std::io;
use std::mem::take;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use larch_tree::Edit;

pub(crate) use chunk::Chunk;
pub(crate) use sorted::Repeats;
pub use sorted::Sorted;

use crate::pipeline::PIECE_BYTES;
use crate::{Error, Marks, Result, Row};
use merge::Merge;
use spill::{Runs, Spill};

const DEFAULT_MEMORY: usize = 320 << 20;
/// Compressing costs time, and saves room that matters only once the file is about a gigabyte.
const PLAIN_PILES: u64 = 9;

/// Takes any number of edits in any order, and gives them back ascending, with the last for each key.
///
/// Input of up to about 100 MB stays in memory. More goes through a nameless temporary file, as does every
/// value over 8 KiB. Past its first gigabyte the file is compressed, and it shrinks as it is read.
/// Under 1 MB, no thread is started. A large sort waits
/// for work on rayon's pool, so do not feed or drain it from inside that pool.
pub struct Sorter {
    spill_dir: PathBuf,
    spill: Option<Arc<Spill>>,
    pile_limit: usize,
    /// Where single edits gather.
    open: Chunk,
    pushed: u64,
    pile: Vec<Bytes>,
    pile_bytes: usize,
    /// Sorts and writes the last pile while the next one fills.
    writer: Option<JoinHandle<io::Result<Runs>>>,
}

impl Sorter {
    /// A sorter that uses about 320 MiB, and puts its temporary file, if it needs one, in `spill_dir`.
    pub fn new(spill_dir: &Path) -> Sorter {
        Sorter::with_memory(spill_dir, DEFAULT_MEMORY)
    }

    /// A sorter that uses about `bytes` of memory.
    pub fn with_memory(spill_dir: &Path, bytes: usize) -> Sorter {
        Sorter {
            spill_dir: spill_dir.to_owned(),
            spill: None,
            // One pile fills while another is copied into order.
            pile_limit: bytes / 3,
            open: Chunk::default(),
            pushed: 0,
            pile: Vec::new(),
            pile_bytes: 0,
            writer: None,
        }
    }

    /// Adds an edit. A key or value over the limit is refused.
    pub fn push(&mut self, edit: Edit) -> Result<()> {
        self.push_row(Row { edit, marks: Marks::default() })
    }

    /// Adds an edit with its marks.
    pub fn push_row(&mut self, Row { edit, marks }: Row) -> Result<()> {
        let row = if marks.row == 0 { self.pushed } else { marks.row };
        self.open.push(row, &edit.key, edit.value.as_deref(), &marks)?;
        self.pushed += 1;
        if self.open.packed.len() >= PIECE_BYTES.min(self.pile_limit) {
            let full = take(&mut self.open);
            return self.push_chunk(full);
        }
        let mut open = take(&mut self.open);
        let moved = self.move_large_values(&mut open);
        self.open = open;
        moved.map_err(Error::Spill)
    }

    /// Ends the input.
    pub fn finish(self) -> Result<Sorted> {
        self.finish_with(Repeats::KeepLast)
    }

    pub(crate) fn push_chunk(&mut self, mut chunk: Chunk) -> Result<()> {
        self.move_large_values(&mut chunk).map_err(Error::Spill)?;
        self.pile_bytes += chunk.packed.len() + chunk.rows as usize * pile::BYTES_PER_RECORD;
        chunk.packed.shrink_to_fit();
        self.pile.push(chunk.packed.into());
        if self.pile_bytes >= self.pile_limit {
            self.write_pile().map_err(Error::Spill)?;
        }
        Ok(())
    }

    pub(crate) fn finish_with(mut self, repeats: Repeats) -> Result<Sorted> {
        let open = take(&mut self.open);
        self.push_chunk(open)?;
        if self.writer.is_none() {
            let chunks = std::iter::once(Ok(pile::sort(self.pile)));
            return Ok(Sorted::new(Box::new(chunks), self.spill, repeats));
        }
        let rounds = self.merge().map_err(Error::Spill)?;
        Ok(Sorted::new(Box::new(rounds), self.spill, repeats))
    }

    fn spill(&mut self) -> io::Result<Arc<Spill>> {
        match &self.spill {
            Some(spill) => Ok(spill.clone()),
            None => Ok(self.spill.insert(Arc::new(Spill::create(&self.spill_dir)?)).clone()),
        }
    }

    fn move_large_values(&mut self, chunk: &mut Chunk) -> io::Result<()> {
        for (row, key, marks, value) in take(&mut chunk.large) {
            let length = (value.len() as u32).to_le_bytes();
            let at = self.spill()?.append(&[value])?.start.to_le_bytes();
            chunk.pack(row, &key, chunk::APART, &marks, &[&at[..], &length[..]].concat());
        }
        Ok(())
    }

    fn written_runs(&mut self) -> io::Result<Runs> {
        self.writer.take().map_or(Ok(Runs::default()), join)
    }

    fn write_pile(&mut self) -> io::Result<()> {
        let (spill, mut runs, pile) = (self.spill()?, self.written_runs()?, take(&mut self.pile));
        self.pile_bytes = 0;
        let plain_limit = PLAIN_PILES * self.pile_limit as u64;
        let write = move || runs.add(&spill, pile::sort(pile), plain_limit).map(|()| runs);
        self.writer = Some(thread::Builder::new().spawn(write)?);
        Ok(())
    }

    /// Merges on a thread of its own, one round ahead of the reader.
    fn merge(&mut self) -> io::Result<impl Iterator<Item = io::Result<Vec<Bytes>>> + Send + use<>> {
        self.write_pile()?;
        let mut merge = Merge::new(self.spill()?, self.written_runs()?.extents, self.pile_limit / 2);
        let (sender, rounds) = mpsc::sync_channel(0);
        let merger =
            thread::Builder::new().spawn(move || _ = merge.try_for_each(|round| sender.send(round)))?;
        // A merger that panicked must not look like the end of the input.
        let mut merger = Some(merger);
        Ok(rounds.into_iter().chain(std::iter::from_fn(move || {
            join(merger.take()?);
            None
        })))
    }
}

fn join<T>(thread: JoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
