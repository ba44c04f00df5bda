//! The temporary file of a sort. It has no name, so nothing is left of it after a crash.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use larch_os::files::{AtOffset, punch_hole};
use rayon::prelude::*;

use super::chunk::Record;
use super::frame::{self, Frame};

/// Space is given back in stretches of at least this, which keeps the calls and the file's extents few.
const MIN_RELEASE: u64 = 1 << 20;

pub(super) struct Spill {
    file: File,
    end: AtomicU64,
}

impl Spill {
    pub fn create(dir: &Path) -> io::Result<Spill> {
        Ok(Spill { file: tempfile::tempfile_in(dir)?, end: AtomicU64::new(0) })
    }

    /// Writes `parts` end to end, and says where they went.
    pub fn append(&self, parts: &[Bytes]) -> io::Result<Range<u64>> {
        let length = parts.iter().map(|part| part.len() as u64).sum();
        let start = self.end.fetch_add(length, Ordering::Relaxed);
        let mut at = start;
        for part in parts {
            self.file.write_all_at(part, at)?;
            at += part.len() as u64;
        }
        Ok(start..at)
    }

    pub fn read(&self, at: u64, length: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, at)?;
        Ok(bytes.into())
    }

    /// Reads a large value, which cannot be read again.
    pub fn take_value(&self, at: u64, length: usize) -> io::Result<Bytes> {
        let stored = self.read(at, length)?;
        let frame = Frame::all(&stored).next().filter(|frame| frame.plain_length <= larch_tree::MAX_VALUE);
        let frame = frame.ok_or_else(frame::changed)?;
        let mut value = vec![0; frame.plain_length];
        frame.unpack(&mut value, &mut zstd::bulk::Decompressor::new()?)?;
        self.release(at..at + length as u64);
        Ok(value.into())
    }

    /// Gives the disk back a stretch that will not be read again, unless it is too short to bother.
    /// Says whether it was long enough.
    pub fn release(&self, used: Range<u64>) -> bool {
        let length = used.end - used.start;
        if length >= MIN_RELEASE {
            // A file system without holes frees the space when the sort ends.
            _ = punch_hole(&self.file, used.clone());
        }
        length >= MIN_RELEASE
    }
}

/// The sorted runs in a spill file.
#[derive(Default)]
pub(super) struct Runs {
    pub extents: Vec<Range<u64>>,
    /// The last record of the last run.
    last: Vec<u8>,
}

impl Runs {
    /// Writes sorted chunks. If they continue the last run they join it, so sorted input needs no merge.
    /// They are compressed if the file has reached `plain_limit`.
    pub fn add(&mut self, spill: &Spill, sorted: Vec<Bytes>, plain_limit: u64) -> io::Result<()> {
        let first = sorted.first().and_then(|chunk| Record::first(chunk));
        let last = sorted.last().and_then(|chunk| Record::all(chunk).last());
        let (Some(first), Some(last)) = (first, last) else { return Ok(()) };
        let continues = !self.last.is_empty() && Record(&self.last).order() <= first.order();
        self.last = last.0.to_vec();
        let compresses = spill.end.load(Ordering::Relaxed) >= plain_limit;
        let frames = sorted.into_par_iter().map(|chunk| frame::of_records(&chunk, compresses));
        let frames = frames.collect::<io::Result<Vec<_>>>()?;
        let extent = spill.append(&frames)?;
        match self.extents.last_mut() {
            Some(run) if continues && run.end == extent.start => run.end = extent.end,
            _ => self.extents.push(extent),
        }
        Ok(())
    }
}
