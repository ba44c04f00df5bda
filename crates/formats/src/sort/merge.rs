//! Merges any number of runs in one pass, a slice of the key space at a time.
//!
//! A heap would put every record through one thread. Instead each round reads a window of every run,
//! takes all that cannot be preceded by anything unread, and sorts that on all cores.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use rayon::prelude::*;
use zstd::bulk::Decompressor;

use super::chunk::Record;
use super::frame::{self, Frame};
use super::pile;
use super::spill::Spill;

/// A window is refilled when half is used, by a frame at the least.
const MIN_WINDOW: usize = frame::MAX_PLAIN;
const MAX_WINDOW: usize = 2 << 20;

pub(super) struct Merge {
    spill: Arc<Spill>,
    cursors: Vec<Cursor>,
    window: usize,
}

struct Cursor {
    /// The run's space before this has been given back.
    released: u64,
    /// The frames that follow `window`.
    unread: Range<u64>,
    window: Bytes,
    /// Where the last record of `window` starts, counted back from its end.
    last_length: usize,
}

impl Merge {
    pub fn new(spill: Arc<Spill>, runs: Vec<Range<u64>>, memory: usize) -> Merge {
        let window = (memory / runs.len().max(1)).clamp(MIN_WINDOW, MAX_WINDOW);
        let cursors = runs.into_iter().map(|unread| Cursor {
            released: unread.start,
            unread,
            window: Bytes::new(),
            last_length: 0,
        });
        Merge { spill, cursors: cursors.collect(), window }
    }

    fn round(&mut self) -> io::Result<Vec<Bytes>> {
        self.cursors.par_iter_mut().try_for_each(|cursor| cursor.refill(&self.spill, self.window))?;
        let unfinished = self.cursors.iter().filter(|cursor| cursor.has_unread());
        let bound =
            unfinished.map(|cursor| cursor.last().order()).min().map(|(key, row)| (key.to_vec(), row));
        let bound = bound.as_ref().map(|(key, row)| (&key[..], *row));
        let taken = self.cursors.par_iter_mut().map(|cursor| cursor.take_through(bound)).collect();
        self.cursors.retain(|cursor| cursor.has_unread() || !cursor.window.is_empty());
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
        !self.unread.is_empty()
    }

    fn last(&self) -> Record<'_> {
        Record(&self.window[self.window.len() - self.last_length..])
    }

    fn refill(&mut self, spill: &Spill, window: usize) -> io::Result<()> {
        if !self.has_unread() || self.window.len() >= window / 2 {
            return Ok(());
        }
        let mut room = (window - self.window.len()).max(frame::MAX_PLAIN);
        let length = (self.unread.end - self.unread.start).min((room / 2).max(frame::MAX_STORED) as u64);
        let stored = spill.read(self.unread.start, length as usize)?;
        let fits = |frame: &Frame| room.checked_sub(frame.plain_length).map(|left| room = left).is_some();
        let frames: Vec<_> = Frame::all(&stored).take_while(fits).collect();

        let added: usize = frames.iter().map(|frame| frame.plain_length).sum();
        let mut plain = vec![0; self.window.len() + added];
        let (kept, mut free) = plain.split_at_mut(self.window.len());
        kept.copy_from_slice(&self.window);
        let places: Vec<_> =
            frames.iter().flat_map(|frame| free.split_off_mut(..frame.plain_length)).collect();
        frames
            .par_iter()
            .zip(places)
            .with_min_len(8)
            .try_for_each_init(Decompressor::default, |decompressor, (frame, place)| {
                frame.unpack(place, decompressor)
            })?;

        let last_frame = frames.last().map(|frame| &plain[plain.len() - frame.plain_length..]);
        let last = last_frame.and_then(|records| Record::all(records).last());
        self.last_length = last.ok_or_else(frame::changed)?.0.len();
        self.window = plain.into();
        self.unread.start += frames.iter().map(|frame| frame.stored_length() as u64).sum::<u64>();
        if spill.release(self.released..self.unread.start) {
            self.released = self.unread.start;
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
        self.window.copy_to_bytes(length)
    }
}
