//! Sorts as many records as fit in memory. It makes the runs, and it also merges them.

use bytes::Bytes;
use rayon::prelude::*;

use super::chunk::Record;

/// Below this, threads cost more than they save.
const PARALLEL_BYTES: usize = 1 << 20;
/// Output chunks are small, so that an edit that is still in use keeps little memory alive.
const RECORDS_PER_CHUNK: usize = 512;
/// What sorting needs for each record, beyond the record.
pub(super) const BYTES_PER_RECORD: usize = 2 * size_of::<Slot>();

/// A record with the first bytes in which keys differ, so that few comparisons have to visit it.
#[derive(Clone, Copy)]
struct Slot<'a> {
    lead: u128,
    record: Record<'a>,
}

/// The records of `chunks`, in order. Chunks that are in order already are returned as they are.
pub(super) fn sort(mut chunks: Vec<Bytes>) -> Vec<Bytes> {
    chunks.retain(|chunk| !chunk.is_empty());
    let parallel = chunks.iter().map(Bytes::len).sum::<usize>() >= PARALLEL_BYTES;
    let spans = map(parallel, &chunks, |chunk| Span::of(chunk));
    let Some(span) = spans.into_iter().flatten().reduce(Span::then).filter(|span| !span.in_order) else {
        return chunks;
    };
    let shared = span.lowest.key().iter().zip(span.highest.key()).take_while(|(a, b)| a == b).count();
    let slots_of = |chunk| Record::all(chunk).map(move |record| Slot { lead: lead(record, shared), record });
    let compare =
        |a: &Slot, b: &Slot| a.lead.cmp(&b.lead).then_with(|| a.record.order().cmp(&b.record.order()));
    let mut slots: Vec<Slot>;
    if parallel {
        slots = chunks.par_iter().flat_map_iter(|chunk| slots_of(&chunk[..])).collect();
        // The merge sort, unlike the quicksort, has no long serial first pass and profits from runs.
        slots.par_sort_by(compare);
    } else {
        slots = chunks.iter().flat_map(|chunk| slots_of(&chunk[..])).collect();
        slots.sort_by(compare);
    }
    map(parallel, &slots.chunks(RECORDS_PER_CHUNK).collect::<Vec<_>>(), |slots| gather(slots))
}

fn map<'a, T: Sync, R: Send>(parallel: bool, items: &'a [T], f: impl Fn(&'a T) -> R + Sync + Send) -> Vec<R> {
    if parallel { items.par_iter().map(f).collect() } else { items.iter().map(f).collect() }
}

fn lead(record: Record, shared: usize) -> u128 {
    let rest = &record.key()[shared..];
    let mut lead = [0; 16];
    let length = rest.len().min(lead.len());
    lead[..length].copy_from_slice(&rest[..length]);
    u128::from_be_bytes(lead)
}

fn gather(slots: &[Slot]) -> Bytes {
    let mut chunk = Vec::with_capacity(slots.iter().map(|slot| slot.record.0.len()).sum());
    slots.iter().for_each(|slot| chunk.extend_from_slice(slot.record.0));
    chunk.into()
}

/// The extremes of some consecutive records.
struct Span<'a> {
    lowest: Record<'a>,
    highest: Record<'a>,
    in_order: bool,
}

impl<'a> Span<'a> {
    fn of(chunk: &'a [u8]) -> Option<Span<'a>> {
        Record::all(chunk).map(|one| Span { lowest: one, highest: one, in_order: true }).reduce(Span::then)
    }

    fn then(self, next: Span<'a>) -> Span<'a> {
        if self.highest.order() <= next.lowest.order() {
            return Span {
                lowest: self.lowest,
                highest: next.highest,
                in_order: self.in_order && next.in_order,
            };
        }
        Span {
            lowest: std::cmp::min_by_key(self.lowest, next.lowest, |record| record.order()),
            highest: std::cmp::max_by_key(self.highest, next.highest, |record| record.order()),
            in_order: false,
        }
    }
}
