//! Which blocks come after a run of a step, so that their leaves can be read while it ends.

use std::ops::Range;

use bytes::Bytes;
use larch_delta::Ahead;
use larch_transfer::{Parcel, Shelf};

use super::sections::CONTENTS;
use super::step::Claim;

/// A smaller step hardly waits for the disk.
const FEWEST_EDITS: u64 = 8192;
/// Enough of a parcel for several blocks of small records.
const BYTES_LOOKED_AT: u64 = 2 << 20;

/// `rest` is what has arrived of the parcel of `step`, beyond the run.
pub fn of_run(shelf: &Shelf, step: Claim, rest: Range<u64>, next: Option<Claim>) -> Option<Ahead> {
    let parcel_of = |step: Claim| step.parcel.filter(|_| step.edits >= FEWEST_EDITS);
    let parcel = parcel_of(step)?;
    if rest.start < parcel.bytes {
        return Some(Ahead { blocks: first_contents(shelf, parcel, rest)?, after: None });
    }
    let next = parcel_of(next.filter(|next| next.from == step.to)?).filter(|next| shelf.has(*next))?;
    let start_of = |parcel: Parcel| first_contents(shelf, parcel, 0..parcel.bytes);
    Some(Ahead { blocks: start_of(next)?, after: Some(start_of(parcel)?) })
}

/// Any failure is met again, and reported, when the blocks are applied.
fn first_contents(shelf: &Shelf, parcel: Parcel, bytes: Range<u64>) -> Option<Vec<Bytes>> {
    let blocks =
        shelf.blocks_within(parcel, bytes.start..bytes.end.min(bytes.start + BYTES_LOOKED_AT)).ok()?;
    let contents = blocks.map_while(Result::ok).filter(|block| block.first() == Some(&CONTENTS));
    Some(contents.map(|block| block.slice(1..)).collect())
}
