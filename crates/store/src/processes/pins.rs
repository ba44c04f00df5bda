//! What each process tells the collector that it is using.
//!
//! A process owns a slot: a page of the lock file, whose number it keeps locked while it lives. The first word is the oldest
//! log position that any of its sessions reads. The rest is a bitmap of pinned segments, indexed by id
//! modulo its length; a collision only keeps a segment for longer.
//!
//! If a full disk refuses a change to the page, the process pins everything instead, with a lock, which needs no room.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;

use super::LockFile;
use super::lock_file::LOCKABLE;
use crate::log::Position;
use crate::segment::SegmentId;
use crate::{Lock, Result, SharedWords};

const BITMAP_WORDS: usize = 511;
/// Slots made ahead, for the processes that must open a full disk.
const READY_SLOTS: u64 = 3;
/// The byte of the lock file that such a process shares. No slot has that number.
const EVERYTHING: u64 = 0;

/// The byte that the owner of `slot` locks to name its edition. It lies above every slot and below the named locks.
fn edition_byte(edition: u16, slot: u64) -> u64 {
    LOCKABLE / 4 + (u64::from(edition) << 32) + slot
}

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
    of_everything: usize,
}

/// This process's slot.
pub(crate) struct Pins {
    page: Box<dyn SharedWords>,
    counts: Mutex<Counts>,
    file: Arc<LockFile>,
    slot: u64,
}

impl Pins {
    /// Whether any other process has the store open. The answer holds only while the caller holds the door.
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
        let cleared = |page: Box<dyn SharedWords>| {
            (0..=BITMAP_WORDS).try_for_each(|index| {
                page.update(index, &|_| if index == 0 { u64::MAX } else { 0 }).map(drop)
            })?;
            Ok(page)
        };
        let page = file
            .extend_to(slot + 1)
            .and_then(|()| file.map(slot))
            .and_then(cleared)
            .inspect_err(|_| _ = file.locks.unlock(slot))?;
        Ok(Arc::new(Pins { page, counts: Mutex::default(), file: file.clone(), slot }))
    }

    pub fn name_edition(&self, edition: u16) -> Result<()> {
        Ok(self.file.locks.try_lock(edition_byte(edition, self.slot), Lock::Shared).map(drop)?)
    }

    /// Whether every other process has named `edition`. The caller holds the door.
    pub fn are_all_of(&self, edition: u16) -> Result<bool> {
        let is_held = |byte: u64| self.file.locks.is_held_by_another(byte..byte + 1);
        for slot in 1..self.file.pages()? {
            if is_held(slot)? && !is_held(edition_byte(edition, slot))? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Keeps a segment whole.
    pub fn segment(self: &Arc<Self>, segment: SegmentId) -> Result<Pin> {
        self.pin(segment, None)
    }

    /// Keeps a log whole, and whatever its records reach from `position` on.
    pub fn snapshot(self: &Arc<Self>, position: Position) -> Result<Pin> {
        self.pin(position.log, Some(position))
    }

    fn pin(self: &Arc<Self>, segment: SegmentId, position: Option<Position>) -> Result<Pin> {
        let (bit, mut counts) = (bit_of(segment), self.counts.lock());
        let written = position
            .map_or(Ok(0), |position| self.page.update(0, &|oldest| oldest.min(position.to_word())))
            .and_then(|_| self.page.update(1 + bit / 64, &|bits| bits | 1 << (bit % 64)));
        if written.is_err() {
            // Nothing locks that byte exclusively.
            self.file.locks.try_lock(EVERYTHING, Lock::Shared)?;
            counts.of_everything += 1;
        }
        if let Some(position) = position {
            *counts.positions.entry(position).or_default() += 1;
        }
        *counts.bits.entry(bit).or_default() += 1;
        Ok(Pin { pins: self.clone(), segment, position, is_of_everything: written.is_err() })
    }
}

pub(crate) struct Pin {
    pins: Arc<Pins>,
    pub segment: SegmentId,
    position: Option<Position>,
    is_of_everything: bool,
}

/// A pin that cannot be taken off the page only keeps its nodes for longer.
impl Drop for Pin {
    fn drop(&mut self) {
        let (bit, Pins { page, counts, file, .. }) = (bit_of(self.segment), &*self.pins);
        let mut counts = counts.lock();
        if release(&mut counts.bits, bit) {
            _ = page.update(1 + bit / 64, &|bits| bits & !(1 << (bit % 64)));
        }
        if self.position.is_some_and(|position| release(&mut counts.positions, position)) {
            let oldest = counts.positions.keys().next().map_or(u64::MAX, |oldest| oldest.to_word());
            _ = page.update(0, &|_| oldest);
        }
        counts.of_everything -= usize::from(self.is_of_everything);
        if self.is_of_everything && counts.of_everything == 0 {
            _ = file.locks.unlock(EVERYTHING);
        }
    }
}

/// The pins of all living processes together.
pub(crate) struct Pinned {
    pub oldest: Position,
    pub is_everything: bool,
    bitmap: [u64; BITMAP_WORDS],
}

impl Pinned {
    /// The caller holds the door, so no slot is half claimed.
    pub fn read(Pins { file, slot: own, counts, .. }: &Pins) -> Result<Pinned> {
        let is_everything =
            counts.lock().of_everything > 0 || file.locks.is_held_by_another(EVERYTHING..EVERYTHING + 1)?;
        let mut pinned =
            Pinned { oldest: Position::from_word(u64::MAX), is_everything, bitmap: [0; BITMAP_WORDS] };
        for slot in 1..file.pages()? {
            if slot != *own && !file.locks.is_held_by_another(slot..slot + 1)? {
                continue;
            }
            let page = file.map(slot)?;
            pinned.oldest = pinned.oldest.min(Position::from_word(page.load(0)));
            for (index, all) in (1..).zip(&mut pinned.bitmap) {
                *all |= page.load(index);
            }
        }
        Ok(pinned)
    }

    pub fn contains(&self, segment: SegmentId) -> bool {
        let bit = bit_of(segment);
        self.bitmap[bit / 64] & (1 << (bit % 64)) != 0
    }
}
