//! One simulated file: what readers see, what the platter holds, and what lies between.

use std::sync::Arc;

use rand::Rng;
use rand::seq::SliceRandom;

/// Writes tear at multiples of this. It is smaller than any real sector, which is the harsher test.
const TEAR: usize = 64;

#[derive(Clone)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

impl Change {
    fn apply(&self, file: &mut Arc<Vec<u8>>) {
        match self {
            Change::Write { offset, bytes } => write(Arc::make_mut(file), *offset, bytes),
            Change::Resize(len) => Arc::make_mut(file).resize(*len, 0),
        }
    }
}

fn write(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    if file.len() < end {
        file.resize(end, 0);
    }
    file[offset..end].copy_from_slice(bytes);
}

#[derive(Clone, Default)]
pub(super) struct Contents {
    visible: Arc<Vec<u8>>,
    durable: Arc<Vec<u8>>,
    unsynced: Vec<Change>,
    /// Offsets that cannot be read.
    pub bad_sectors: Vec<usize>,
}

impl Contents {
    pub fn bytes(&self) -> &[u8] {
        &self.visible
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.bad_sectors.retain(|bad| !(offset..offset + bytes.len()).contains(bad));
        self.change(Change::Write { offset, bytes: bytes.to_vec() });
    }

    pub fn resize(&mut self, len: usize) {
        self.change(Change::Resize(len));
    }

    fn change(&mut self, change: Change) {
        change.apply(&mut self.visible);
        self.unsynced.push(change);
    }

    pub fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            change.apply(&mut self.durable);
        }
    }

    pub fn forget_unsynced(&mut self) {
        self.unsynced.clear();
    }

    /// As on Linux, a failed sync marks the pages clean: they stay readable, and some are never written.
    pub fn fail_sync(&mut self, rng: &mut impl Rng) {
        let survival = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        if survival < 1.0 {
            self.unsynced.shuffle(rng);
        }
        for change in self.unsynced.drain(..) {
            if rng.random_bool(survival) {
                change.apply(&mut self.durable);
            } else if let Change::Write { offset, bytes } = change
                && survival > 0.0
            {
                let (first, rest) = bytes.split_at((TEAR - offset % TEAR).min(bytes.len()));
                let mut at = offset;
                for piece in std::iter::once(first).chain(rest.chunks(TEAR)) {
                    if rng.random_bool(survival) {
                        write(Arc::make_mut(&mut self.durable), at, piece);
                    }
                    at += piece.len();
                }
            }
        }
    }

    /// Unsynced writes are dropped, torn and reordered.
    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        self.fail_sync(rng);
        self.visible = self.durable.clone();
    }

    pub fn drop_cache(&mut self) {
        self.visible = self.durable.clone();
        self.unsynced.iter().for_each(|change| change.apply(&mut self.visible));
    }

    pub fn flip(&mut self, offset: usize) {
        for file in [&mut self.visible, &mut self.durable] {
            if let Some(byte) = Arc::make_mut(file).get_mut(offset) {
                *byte ^= 0x55;
            }
        }
    }
}
