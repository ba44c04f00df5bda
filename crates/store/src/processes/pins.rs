//! What each process tells the collector that it is using.
//!
//! A process owns a slot: a page of the lock file, whose number it keeps locked while it lives. The first word is the oldest
//! log position that any of its sessions reads. The rest is a bitmap of pinned segments, indexed by id
//! modulo its length; a collision only keeps a segment for longer.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;

use super::LockFile;
use super::lock_file::LOCKABLE;
use crate::log::Position;
use crate::segment::SegmentId;
use crate::{Lock, Result, SharedWords};

const BITMAP_WORDS: usize = 511;
/// Slots made ahead, for the processes that must open a full disk.
const READY_SLOTS: u64 = 3;

fn bit_of(segment: SegmentId) -> usize {
    segment.0 as usize % (BITMAP_WORDS * 64)
}

/// Counts holders, and reports whether this was the last.
fn release<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K) -> bool {
    let Entry::Occupied(mut count) = counts.entry(key) else { return false };
    *count.get_mut() -= 1;
    *count.get() == 0 && count.remove() == 0
}

#[derive(Default)]
struct Counts {
    bits: BTreeMap<usize, usize>,
    positions: BTreeMap<Position, usize>,
}

/// This process's slot.
pub(crate) struct Pins {
    page: Box<dyn SharedWords>,
    counts: Mutex<Counts>,
    file: Arc<LockFile>,
    slot: u64,
}

impl Pins {
    /// Whether any other process has the store open. The caller holds the door.
    pub fn are_others_present(file: &LockFile) -> Result<bool> {
        Ok(file.locks.is_held_by_another(1..LOCKABLE / 2)?)
    }

    /// Takes the first free slot. The caller holds the door.
    pub fn claim(file: &Arc<LockFile>) -> Result<Arc<Pins>> {
        let mut slot = 1;
        while !file.locks.try_lock(slot, Lock::Exclusive)? {
            slot += 1;
        }
        let _ = file.extend_to(1 + READY_SLOTS);
        let page = file
            .extend_to(slot + 1)
            .and_then(|()| file.map(slot))
            .inspect_err(|_| _ = file.locks.unlock(slot))?;
        page.words().iter().for_each(|word| word.store(0, SeqCst));
        page.words()[0].store(u64::MAX, SeqCst);
        Ok(Arc::new(Pins { page, counts: Mutex::default(), file: file.clone(), slot }))
    }

    /// Keeps a segment whole.
    pub fn segment(self: &Arc<Self>, segment: SegmentId) -> Pin {
        self.pin(segment, None)
    }

    /// Keeps a log whole, and whatever its records reach from `position` on.
    pub fn snapshot(self: &Arc<Self>, position: Position) -> Pin {
        self.pin(position.log, Some(position))
    }

    fn pin(self: &Arc<Self>, segment: SegmentId, position: Option<Position>) -> Pin {
        let (bit, words) = (bit_of(segment), self.page.words());
        let mut counts = self.counts.lock();
        if let Some(position) = position {
            *counts.positions.entry(position).or_default() += 1;
            words[0].fetch_min(position.to_word(), SeqCst);
        }
        *counts.bits.entry(bit).or_default() += 1;
        words[1 + bit / 64].fetch_or(1 << (bit % 64), SeqCst);
        Pin { pins: self.clone(), segment, position }
    }
}

pub(crate) struct Pin {
    pins: Arc<Pins>,
    pub segment: SegmentId,
    position: Option<Position>,
}

impl Drop for Pin {
    fn drop(&mut self) {
        let (bit, words) = (bit_of(self.segment), self.pins.page.words());
        let mut counts = self.pins.counts.lock();
        if release(&mut counts.bits, bit) {
            words[1 + bit / 64].fetch_and(!(1 << (bit % 64)), SeqCst);
        }
        if self.position.is_some_and(|position| release(&mut counts.positions, position)) {
            words[0]
                .store(counts.positions.keys().next().map_or(u64::MAX, |oldest| oldest.to_word()), SeqCst);
        }
    }
}

/// The pins of all living processes together.
pub(crate) struct Pinned {
    pub oldest: Position,
    bitmap: [u64; BITMAP_WORDS],
}

impl Pinned {
    /// The caller holds the door, so no slot is half claimed.
    pub fn read(Pins { file, slot: own, .. }: &Pins) -> Result<Pinned> {
        let mut pinned = Pinned { oldest: Position::from_word(u64::MAX), bitmap: [0; BITMAP_WORDS] };
        for slot in 1..file.pages()? {
            if slot != *own && !file.locks.is_held_by_another(slot..slot + 1)? {
                continue;
            }
            let page = file.map(slot)?;
            pinned.oldest = pinned.oldest.min(Position::from_word(page.words()[0].load(SeqCst)));
            for (all, own) in pinned.bitmap.iter_mut().zip(&page.words()[1..]) {
                *all |= own.load(SeqCst);
            }
        }
        Ok(pinned)
    }

    pub fn contains(&self, segment: SegmentId) -> bool {
        let bit = bit_of(segment);
        self.bitmap[bit / 64] & (1 << (bit % 64)) != 0
    }
}
