//! The textbook merge, to measure against: one heap, with the first record of every run.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};

use super::chunk::Record;
use super::spill::Spill;

pub(super) struct Merge {
    spill: Arc<Spill>,
    unopened: Vec<Range<u64>>,
    heap: BinaryHeap<Head>,
    window: u64,
}

struct Head {
    rest: Range<u64>,
    window: Bytes,
}

impl Merge {
    pub fn new(spill: Arc<Spill>, runs: Vec<Range<u64>>, memory: usize) -> Merge {
        let window = (memory / runs.len().max(1)).clamp(28 << 10, 2 << 20) as u64;
        Merge { spill, unopened: runs, heap: BinaryHeap::new(), window }
    }

    fn round(&mut self) -> io::Result<Vec<Bytes>> {
        let read = |rest: &Range<u64>| {
            self.spill.read(rest.start, (rest.end - rest.start).min(self.window) as usize)
        };
        for rest in std::mem::take(&mut self.unopened) {
            self.heap.push(Head { window: read(&rest)?, rest });
        }
        let mut chunks = Vec::new();
        while chunks.len() < 64 && !self.heap.is_empty() {
            let mut chunk = Vec::with_capacity(140 << 10);
            while let Some(mut head) = self.heap.peek_mut().filter(|_| chunk.len() < 128 << 10) {
                let length = Record::first(&head.window).map_or(0, |record| record.0.len());
                chunk.extend_from_slice(&head.window[..length]);
                head.window.advance(length);
                head.rest.start += length as u64;
                if head.rest.is_empty() {
                    PeekMut::pop(head);
                } else if Record::first(&head.window).is_none() {
                    head.window = read(&head.rest)?;
                }
            }
            chunks.push(chunk.into());
        }
        Ok(chunks)
    }
}

impl Iterator for Merge {
    type Item = io::Result<Vec<Bytes>>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.heap.is_empty() || !self.unopened.is_empty()).then(|| self.round())
    }
}

impl Ord for Head {
    fn cmp(&self, other: &Head) -> Ordering {
        Record(&other.window).order().cmp(&Record(&self.window).order())
    }
}

impl PartialOrd for Head {
    fn partial_cmp(&self, other: &Head) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head {
    fn eq(&self, other: &Head) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Head {}
