//! Volumes: hundreds of a depot's old steps, with one record and at most two files between them.
//!
//! Each file is a parcel. Its first block says where its steps start, its second has the steps, and theirs follow.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::MainlineId;
use larch_records::encoding::{decode, encode};
use larch_store::{Batch, Session};
use larch_transfer::parcels::Blocks;
use larch_transfer::{Parcel, Shelf};
use serde::{Deserialize, Serialize};

use super::step::Step;
use crate::Result;
use crate::tables::{VOLUMES, plain_record};

crate::tables::own_tables!();
plain_record!(Volume);

/// The small steps that both start and end in one stretch of a depot's mainlines.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Volume {
    /// The commits of the mainline where the stretch starts.
    pub commits_before: u64,
    /// The mainline where it ends, and that mainline's commits.
    pub end: MainlineId,
    pub commits: u64,
    /// The sum of `route_bytes` over all earlier volumes.
    pub bytes_before: u64,
    /// What a van fetches to go all through it.
    pub route_bytes: u64,
    /// When its newest step was stored.
    pub arrived: u64,
    /// The steps from each mainline to the next.
    pub chain: Parcel,
    /// The others, which only save bytes, and so are not kept for long.
    pub shortcuts: Option<Parcel>,
}

impl Volume {
    pub fn newest_first(session: &Session) -> impl Iterator<Item = Result<Volume>> + use<'_> {
        VOLUMES.all(session).map_ok(|(_, volume)| volume)
    }

    pub fn newest(session: &Session) -> Result<Option<Volume>> {
        Volume::newest_first(session).next().transpose()
    }

    /// The one that would have the steps to a mainline of so many `commits`.
    pub fn leading_to(session: &Session, commits: u64) -> Result<Option<Volume>> {
        let Some(before) = commits.checked_sub(1) else { return Ok(None) };
        let found = VOLUMES.from(session, &!before).next().transpose()?;
        Ok(found.map(|(_, volume)| volume).filter(|volume| commits <= volume.commits))
    }

    pub(super) fn keep(&self, batch: &mut Batch) {
        VOLUMES.set(batch, &!self.commits_before, self);
    }

    pub(super) fn forget(&self, batch: &mut Batch) {
        VOLUMES.remove(batch, &!self.commits_before);
    }

    pub fn bytes_to_end(&self) -> u64 {
        self.bytes_before + self.route_bytes
    }

    pub fn files(&self) -> impl Iterator<Item = Parcel> + use<> {
        [self.chain].into_iter().chain(self.shortcuts)
    }
}

/// Enough of a mainline's id to tell where a step may start.
pub type Start = [u8; 8];

pub fn start_of(id: MainlineId) -> Start {
    id.0.0.first_chunk().copied().unwrap_or_default()
}

/// Where a step's delta lies in a volume.
#[derive(Clone)]
pub struct Bound {
    file: Parcel,
    bytes: Range<u64>,
}

impl Bound {
    pub fn blocks(&self, shelf: &Shelf) -> Result<Blocks> {
        Ok(shelf.blocks_within(self.file, self.bytes.clone())?)
    }
}

/// Leaves out any step whose delta is gone or damaged.
pub(super) fn write(shelf: &Shelf, steps: &[Step]) -> Result<Parcel> {
    let (mut sound, mut deltas) = (Vec::new(), Vec::new());
    for (step, parcel) in steps.iter().filter_map(|step| Some((*step, step.claim.parcel?))) {
        if let Some(blocks) =
            unless_lost(shelf.blocks(parcel).and_then(Iterator::collect::<Result<Vec<_>, _>>))?
        {
            sound.push(step);
            deltas.extend(blocks);
        }
    }
    let starts = Bytes::from_iter(sound.iter().flat_map(|step| start_of(step.claim.from)));
    Ok(shelf.put([starts, encode(&sound)].into_iter().chain(deltas).map(Ok))?)
}

/// Whether a step of the `file` may start at any of the `mainlines`.
pub(super) fn may_start_at(shelf: &Shelf, file: Parcel, mainlines: &[MainlineId]) -> Result<bool> {
    let (starts, sought) =
        (first_blocks(shelf, file, 1)?.0.concat(), mainlines.iter().copied().map(start_of).collect_vec());
    Ok(starts.as_chunks().0.iter().any(|start| sought.contains(start)))
}

/// None, if the file is gone or damaged.
pub(super) fn steps_in(shelf: &Shelf, file: Parcel) -> Result<Vec<(Step, Bound)>> {
    let (blocks, mut end) = first_blocks(shelf, file, 2)?;
    let steps: Vec<Step> = blocks.get(1).map_or(Ok(Vec::new()), |list| decode(list))?;
    let placed = steps.into_iter().map(|step| {
        let start = end;
        end += step.claim.parcel.map_or(0, |parcel| parcel.bytes);
        (step, Bound { file, bytes: start..end })
    });
    Ok(placed.collect())
}

/// Also gives where they end.
fn first_blocks(shelf: &Shelf, file: Parcel, count: usize) -> Result<(Vec<Bytes>, u64)> {
    let read = |mut blocks: Blocks| Ok((blocks.by_ref().take(count).try_collect()?, blocks.position()));
    Ok(unless_lost(shelf.blocks(file).and_then(read))?.unwrap_or_default())
}

fn unless_lost<T>(outcome: larch_transfer::Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(larch_transfer::Error::NoSuchParcel(_) | larch_transfer::Error::DamagedParcel(_)) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}
