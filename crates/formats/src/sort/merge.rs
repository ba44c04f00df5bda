//! Merges any number of runs in one pass, a slice of the key space at a time.
//!
//! A heap would put every record through one thread. Instead each round reads a window of every run,
//! takes all that cannot be preceded by anything unread, and sorts that on all cores.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use larch_tree::MAX_KEY;
use rayon::prelude::*;

use super::chunk::{HEADER, MAX_INLINE, Record};
use super::pile;
use super::spill::Spill;

/// A window is refilled when half is used, and must then still hold a whole record.
const MIN_WINDOW: usize = 3 * (HEADER + MAX_KEY + MAX_INLINE);
const MAX_WINDOW: usize = 2 << 20;

pub(super) struct Merge {
    spill: Arc<Spill>,
    cursors: Vec<Cursor>,
    window: usize,
}

struct Cursor {
    /// The part of the run that is not yet taken. It starts with `window`.
    rest: Range<u64>,
    window: Bytes,
    /// Where the last record of `window` starts, counted back from its end.
    last_length: usize,
}

impl Merge {
    pub fn new(spill: Arc<Spill>, runs: Vec<Range<u64>>, memory: usize) -> Merge {
        let window = (memory / runs.len().max(1)).clamp(MIN_WINDOW, MAX_WINDOW);
        let cursors = runs.into_iter().map(|rest| Cursor { rest, window: Bytes::new(), last_length: 0 });
        Merge { spill, cursors: cursors.collect(), window }
    }

    fn round(&mut self) -> io::Result<Vec<Bytes>> {
        self.cursors.par_iter_mut().try_for_each(|cursor| cursor.refill(&self.spill, self.window))?;
        let unfinished = self.cursors.iter().filter(|cursor| cursor.has_unread());
        let bound =
            unfinished.map(|cursor| cursor.last().order()).min().map(|(key, row)| (key.to_vec(), row));
        let bound = bound.as_ref().map(|(key, row)| (&key[..], *row));
        let taken = self.cursors.par_iter_mut().map(|cursor| cursor.take_through(bound)).collect();
        self.cursors.retain(|cursor| !cursor.rest.is_empty());
        Ok(pile::sort(taken))
    }
}

impl Iterator for Merge {
    type Item = io::Result<Vec<Bytes>>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.cursors.is_empty()).then(|| self.round().inspect_err(|_| self.cursors.clear()))
    }
}

impl Cursor {
    fn has_unread(&self) -> bool {
        self.rest.start + (self.window.len() as u64) < self.rest.end
    }

    fn last(&self) -> Record<'_> {
        Record(&self.window[self.window.len() - self.last_length..])
    }

    fn refill(&mut self, spill: &Spill, window: usize) -> io::Result<()> {
        if self.has_unread() && self.window.len() < window / 2 {
            let length = (self.rest.end - self.rest.start).min(window as u64);
            self.window = spill.read(self.rest.start, length as usize)?;
            let lengths = Record::all(&self.window).map(|record| record.0.len());
            let (whole, last) = lengths.fold((0, 0), |(whole, _), length| (whole + length, length));
            if whole == 0 {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "its contents have changed"));
            }
            self.window.truncate(whole);
            self.last_length = last;
        }
        Ok(())
    }

    fn take_through(&mut self, bound: Option<(&[u8], u64)>) -> Bytes {
        let length = match bound {
            Some(bound) if bound < self.last().order() => {
                let due = Record::all(&self.window).take_while(|record| record.order() <= bound);
                due.map(|record| record.0.len()).sum()
            }
            _ => self.window.len(),
        };
        self.rest.start += length as u64;
        self.window.copy_to_bytes(length)
    }
}
