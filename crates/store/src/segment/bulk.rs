//! Large writes, which go to segments of this process's own and never hold up the log.
//!
//! Segments are sealed in order, and a node whose child is in an unsealed one is written here too.
//! So a tree whose root is anywhere else needs nothing from here to be durable.

use std::collections::VecDeque;
use std::sync::Arc;

use larch_tree::Place;
use parking_lot::Mutex;

use super::{Entry, MAX_ORDINALS, Row, SegmentId, split, write_footer};
use crate::directory::Directory;
use crate::processes::{Pin, Pins, Shared};
use crate::reserve::Reserve;
use crate::{DiskFile, Options, Result};

/// Each time this much is appended it starts for the disk, so that sealing finds little left to write.
const WRITE_BEHIND: u32 = 2 << 20;

#[derive(Clone)]
struct Unsealed {
    /// Shared with every session that wrote to it.
    pin: Arc<Pin>,
    file: Arc<dyn DiskFile>,
    end: u32,
    rows: Vec<Row>,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Open,
    Full,
    /// A sync was begun. If the segment is still here, it failed.
    Sealing,
}

pub(crate) struct Bulk {
    directory: Directory,
    shared: Arc<Shared>,
    pins: Arc<Pins>,
    reserve: Reserve,
    options: Options,
    unsealed: Mutex<VecDeque<Unsealed>>,
    sealing: Mutex<()>,
}

impl Bulk {
    pub fn new(reserve: Reserve, shared: Arc<Shared>, pins: Arc<Pins>) -> Bulk {
        let Reserve { directory, options, .. } = reserve.clone();
        Bulk {
            directory,
            shared,
            pins,
            reserve,
            options,
            unsealed: Mutex::default(),
            sealing: Mutex::default(),
        }
    }

    /// Appends entries to one segment. They stay for as long as the pin does.
    pub fn append(&self, entries: &[Entry]) -> Result<(Arc<Pin>, Vec<Place>)> {
        let mut unsealed = self.unsealed.lock();
        let segment = match unsealed.back_mut() {
            Some(segment) if segment.state == State::Open => segment,
            _ => {
                self.reserve.provide_for(0)?;
                let (pin, file) = SegmentId::create_bulk(&self.directory, &self.shared, &self.pins)?;
                unsealed.push_back_mut(Unsealed {
                    pin: pin.into(),
                    file,
                    end: 0,
                    rows: Vec::new(),
                    state: State::Open,
                })
            }
        };
        let start = segment.end;
        let places = segment.append(entries)?;
        let (pin, file, end) = (segment.pin.clone(), segment.file.clone(), segment.end);
        let is_full = end >= self.options.segment_bytes || segment.rows.len() >= MAX_ORDINALS / 2;
        if is_full {
            segment.state = State::Full;
        }
        // The disk has had a whole segment's time to write the one before, so sealing that seldom waits.
        let earlier = unsealed.iter().nth_back(1).filter(|_| is_full).map(|earlier| earlier.pin.segment);
        drop(unsealed);
        let [from, to] = [start, end].map(|offset| u64::from(offset - offset % WRITE_BEHIND));
        if from < to {
            file.start_sync(from, to - from);
        }
        earlier.map_or(Ok(()), |earlier| self.seal_through(earlier))?;
        Ok((pin, places))
    }

    /// The last unsealed segment that holds one of `places`.
    pub fn last_holding(&self, places: impl Iterator<Item = Place>) -> Option<SegmentId> {
        let mut ids = places.map(|place| split(place).0).filter(|id| !id.is_log()).peekable();
        ids.peek()?;
        let unsealed = self.unsealed.lock();
        ids.filter(|id| unsealed.iter().any(|segment| segment.pin.segment == *id)).max()
    }

    pub fn locate(&self, id: SegmentId, ordinal: usize) -> Option<(Arc<dyn DiskFile>, Row)> {
        let unsealed = self.unsealed.lock();
        let segment = unsealed.iter().find(|segment| segment.pin.segment == id)?;
        Some((segment.file.clone(), segment.rows.get(ordinal).copied().unwrap_or_default()))
    }

    /// Makes `last` and every segment before it durable. Other threads go on writing meanwhile.
    pub fn seal_through(&self, last: SegmentId) -> Result<()> {
        let _sealing = self.sealing.lock();
        while let Some(segment) = self.begin_sealing(last) {
            let id = segment.pin.segment;
            if !self.directory.holds(&id.name(), segment.file.identity()?)? {
                return Err(self.directory.displaced(&id.name()));
            }
            if segment.state == State::Sealing {
                self.write_again(&segment)?;
            }
            self.reserve.provide_for(segment.end)?;
            write_footer(&*segment.file, id, segment.end, &segment.rows, 0)?;
            self.directory.sync_segments()?;
            self.unsealed.lock().pop_front();
        }
        Ok(())
    }

    fn begin_sealing(&self, last: SegmentId) -> Option<Unsealed> {
        let mut unsealed = self.unsealed.lock();
        // One whose sync failed may never be sealed, and must not stop later writers once its own have gone.
        while unsealed
            .pop_front_if(|first| first.state == State::Sealing && Arc::strong_count(&first.pin) == 1)
            .is_some()
        {}
        let first = unsealed.front_mut().filter(|first| first.pin.segment <= last)?;
        let before = first.clone();
        first.state = State::Sealing;
        Some(before)
    }

    /// After a failed sync the system no longer knows which pages it has not written.
    fn write_again(&self, segment: &Unsealed) -> Result<()> {
        let id = segment.pin.segment;
        let bytes = crate::directory::read_range(&*segment.file, 0, segment.end)?;
        for (ordinal, row) in segment.rows.iter().enumerate() {
            let stored = &bytes[row.offset as usize..][..row.len.into()];
            if !Entry::is_intact(stored, row.fingerprint, id.place(ordinal)) {
                return Err(self
                    .directory
                    .corrupt(&id.name(), "the disk lost writes that were not yet saved"));
            }
        }
        Ok(segment.file.write_at(&bytes, 0)?)
    }

    /// Unpins the segments whose writers have all gone, which leaves them to the collector.
    pub fn abandon_unused(&self) {
        let _sealing = self.sealing.lock();
        self.unsealed.lock().retain(|segment| Arc::strong_count(&segment.pin) > 1);
    }
}

impl Unsealed {
    fn append(&mut self, entries: &[Entry]) -> Result<Vec<Place>> {
        let places: Vec<Place> =
            (self.rows.len()..).take(entries.len()).map(|n| self.pin.segment.place(n)).collect();
        let mut bytes = Vec::with_capacity(entries.iter().map(|entry| usize::from(entry.size())).sum());
        entries.iter().zip(&places).for_each(|(entry, place)| entry.write(*place, &mut bytes));
        self.file.write_at(&bytes, self.end.into())?;
        for entry in entries {
            self.rows.push(Row { offset: self.end, len: entry.size(), fingerprint: entry.fingerprint });
            self.end += u32::from(entry.size());
        }
        Ok(places)
    }
}
