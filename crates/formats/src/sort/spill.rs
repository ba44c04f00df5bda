//! The temporary file of a sort. It has no name, so nothing is left of it after a crash.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;

use super::chunk::Record;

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
    pub fn add(&mut self, spill: &Spill, sorted: &[Bytes]) -> io::Result<()> {
        let first = sorted.first().and_then(|chunk| Record::first(chunk));
        let last = sorted.last().and_then(|chunk| Record::all(chunk).last());
        let (Some(first), Some(last)) = (first, last) else { return Ok(()) };
        let extent = spill.append(sorted)?;
        match self.extents.last_mut() {
            Some(run) if run.end == extent.start && Record(&self.last).order() <= first.order() => {
                run.end = extent.end;
            }
            _ => self.extents.push(extent),
        }
        self.last = last.0.to_vec();
        Ok(())
    }
}
