//! Where the nodes of a block of rows lie, in about two bytes for each.

use std::ops::Range;

use super::Row;

/// Rows are read at least this many at a time, which costs little more than reading one.
pub(super) const BLOCK_ROWS: usize = 128;

/// A block of rows, less their fingerprints and those of nodes that are gone.
pub(super) struct Spans {
    /// A bit for each row that has a node.
    live: u128,
    lengths: Box<[u16]>,
    offsets: Offsets,
}

enum Offsets {
    /// Each entry follows the last, from here on, as bulk writes and compaction leave them.
    From(u32),
    /// A log has frames between its entries, and mending adds entries out of order.
    Each(Box<[u32]>),
}

impl Spans {
    pub fn of(rows: impl Iterator<Item = Row>) -> Spans {
        let (mut live, mut spans) = (0, Vec::with_capacity(BLOCK_ROWS));
        for (index, row) in rows.enumerate().filter(|(_, row)| row.len > 0) {
            live |= 1 << index;
            spans.push(row.span());
        }
        let offsets = match spans.array_windows().all(|[left, right]| left.end == right.start) {
            true => Offsets::From(spans.first().map_or(0, |first| first.start)),
            false => Offsets::Each(spans.iter().map(|span| span.start).collect()),
        };
        Spans { live, lengths: spans.iter().map(|span| span.len() as u16).collect(), offsets }
    }

    /// The bytes of the file that hold the node of that row. They are none if it is gone.
    pub fn get(&self, index: usize) -> Range<u32> {
        if self.live >> index & 1 == 0 {
            return 0..0;
        }
        let before = (self.live & ((1 << index) - 1)).count_ones() as usize;
        let start = match &self.offsets {
            Offsets::From(first) => {
                first + self.lengths[..before].iter().map(|&it| u32::from(it)).sum::<u32>()
            }
            Offsets::Each(offsets) => offsets[before],
        };
        start..start + u32::from(self.lengths[before])
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn any_rows_give_their_own_spans() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for _ in 0..2000 {
            let (gone, astray) = (rng.random::<f64>(), [0.0, 0.01, 1.0][rng.random_range(0..3)]);
            let mut end = [0, u32::MAX - 100_000][rng.random_range(0..2)];
            let rows = Vec::from_iter((0..rng.random_range(0..=BLOCK_ROWS)).map(|_| {
                let offset = if rng.random_bool(astray) { rng.random() } else { end };
                let row =
                    Row { offset, len: if rng.random_bool(gone) { 0 } else { rng.random() }, fingerprint: 1 };
                end = row.span().end;
                row
            }));
            let spans = Spans::of(rows.iter().copied());
            for index in 0..BLOCK_ROWS {
                let row = rows.get(index).filter(|row| row.len > 0);
                assert_eq!(spans.get(index), row.map_or(0..0, Row::span));
            }
        }
    }
}
