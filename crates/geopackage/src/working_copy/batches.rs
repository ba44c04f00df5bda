//! Working on a layer's rows with all cores, while one thread talks to SQLite.

use rayon::prelude::*;

const BATCH_BYTES: usize = 4 << 20;
/// Fewer rows are not worth another thread.
const ROWS_PER_TASK: usize = 128;
/// What a row takes besides its values.
const ROW_BYTES: usize = 256;

/// Maps `rows` in order, a batch at a time.
pub fn map_in_batches<T: Send, U: Send>(
    rows: impl Iterator<Item = T>,
    bytes_of: impl Fn(&T) -> usize,
    map: impl Fn(T) -> U + Sync,
) -> impl Iterator<Item = U> {
    let mut rows = rows.fuse();
    let batches = std::iter::from_fn(move || {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES
            && let Some(row) = rows.next()
        {
            bytes += ROW_BYTES + bytes_of(&row);
            batch.push(row);
        }
        (!batch.is_empty())
            .then(|| batch.into_par_iter().with_min_len(ROWS_PER_TASK).map(&map).collect::<Vec<_>>())
    });
    batches.flatten()
}

#[test]
fn every_row_comes_once_and_in_order_whatever_its_size() {
    for (count, bytes) in [(0, 0), (1, 0), (50_000, 0), (5, BATCH_BYTES)] {
        assert!(map_in_batches(0..count, |_| bytes, |row| row + 1).eq(1..count + 1));
    }
}
