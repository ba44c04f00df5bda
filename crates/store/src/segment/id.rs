//! The names of segments, and of the nodes in them.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use larch_tree::Place;
use serde::{Deserialize, Serialize};

use crate::directory::{Directory, SEGMENTS};
use crate::processes::{Pin, Pins, Shared, Word};
use crate::{Access, DiskFile, Error, Result};

const ORDINAL_BITS: u32 = 20;
pub(crate) const MAX_ORDINALS: usize = 1 << ORDINAL_BITS;

/// Even for a segment that is or was a log, and odd for one of bulk writes. Ids only grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SegmentId(pub u32);

/// A place's segment and ordinal.
pub(crate) fn split(place: Place) -> (SegmentId, usize) {
    (SegmentId((place.0 >> ORDINAL_BITS) as u32), place.0 as usize % MAX_ORDINALS)
}

impl SegmentId {
    pub fn is_log(self) -> bool {
        self.0.is_multiple_of(2)
    }

    pub fn place(self, ordinal: usize) -> Place {
        Place(u64::from(self.0) << ORDINAL_BITS | ordinal as u64)
    }

    /// Its path within the store's directory.
    pub fn name(self) -> String {
        format!("{SEGMENTS}/{:010}", self.0)
    }

    pub fn parse(file_name: &str) -> Option<SegmentId> {
        file_name.parse().ok().filter(|id| format!("{id:010}") == file_name).map(SegmentId)
    }

    /// Creates an empty bulk segment, which is pinned before it exists.
    pub fn create_bulk(
        directory: &Directory,
        shared: &Shared,
        pins: &Arc<Pins>,
    ) -> Result<(Pin, Arc<dyn DiskFile>)> {
        create(directory, shared, 1, |id| pins.segment(id))
    }

    /// Creates an empty log. It needs no pin, since a collector waits for the lock that the caller holds.
    /// And it must have none: a pinned log is read for roots, and this one may never be finished.
    pub fn create_log(directory: &Directory, shared: &Shared) -> Result<(SegmentId, Arc<dyn DiskFile>)> {
        create(directory, shared, 0, Ok)
    }
}

fn create<T>(
    directory: &Directory,
    shared: &Shared,
    parity: u64,
    claim: impl Fn(SegmentId) -> Result<T>,
) -> Result<(T, Arc<dyn DiskFile>)> {
    loop {
        let id = u32::try_from(shared.increment(Word::NextSegment)?.saturating_mul(2) | parity)
            .map(SegmentId)
            .map_err(|_| io::Error::other("the store has used up its segment numbers: clone it"))?;
        let claimed = claim(id)?;
        match directory.open(&id.name(), Access::CreateNew) {
            // Left by a process that crashed before it committed.
            Err(Error::Io(error)) if error.kind() == ErrorKind::AlreadyExists => {}
            file => return Ok((claimed, file?)),
        }
    }
}
