//! Reads and encodes a range of entries on all cores, each core taking a part of the range.

use std::ops::Bound;

use bytes::Bytes;
use larch_tree::KeyRange;

use crate::pipeline::{PIECE_BYTES, convert};
use crate::{Result, SidesDigest};

/// A part of usual records makes about one piece.
const KEYS_PER_PART: u64 = 1024;
/// Parts are cut by keys, so one of large values must be stopped by its bytes.
const MAX_PART_BYTES: usize = 8 * PIECE_BYTES;

/// A key and its value, as a scan of a tree gives them.
pub type Entry = larch_tree::Result<(Bytes, Bytes)>;

/// Entries that do not change, and that many threads can read at once.
pub trait Source: Sync {
    /// Ascending ranges that hold all the entries between them, about `keys` in each.
    fn parts(&self, keys: u64) -> impl Iterator<Item = larch_tree::Result<KeyRange>>;

    /// The entries in a part, or in the tail of one, ascending.
    fn entries(&self, range: KeyRange) -> impl Iterator<Item = Entry>;

    /// Whether any of the entries is the provisional value of a key in conflict, or a guess.
    fn has_conflicts(&self) -> bool {
        false
    }

    /// The ids of the splits and joins that this key has been a parent in, oldest first.
    fn lineage(&self, _key: &str) -> larch_tree::Result<Vec<String>> {
        Ok(Vec::new())
    }

    /// A digest of this key's sides, if it is in conflict. A guess has [`GUESSED`](crate::GUESSED).
    fn sides(&self, _key: &[u8]) -> larch_tree::Result<Option<SidesDigest>> {
        Ok(None)
    }
}

/// Folds runs of entries in parallel, gives the results to `sink` in order, and counts the entries.
pub fn fold_parts<T: Default + Send>(
    source: &impl Source,
    fold: impl Fn(&mut T, &[u8], &[u8]) -> Result<()> + Sync,
    mut sink: impl FnMut(T) -> Result<()> + Send,
) -> Result<u64> {
    let fold_some = |range: KeyRange, is_alone: bool| {
        let (mut part, mut bytes) = (Folded { result: T::default(), count: 0, rest: None }, 0);
        for entry in source.entries(range.clone()) {
            let (key, value) = entry?;
            bytes += key.len() + value.len();
            // Dozens of parts wait their turn, so a huge value is taken only by the one whose turn it is.
            if bytes > MAX_PART_BYTES && (part.count > 0 || !is_alone) {
                part.rest = Some(KeyRange { start: Bound::Included(key), end: range.end });
                break;
            }
            fold(&mut part.result, &key, &value)?;
            part.count += 1;
        }
        Ok(part)
    };
    let (mut parts, mut count) = (source.parts(KEYS_PER_PART), 0);
    let next = || Ok(parts.next().transpose()?.map(|part| (part, PIECE_BYTES)));
    let start = |part| fold_some(part, false);
    convert(next, start, |mut part| {
        loop {
            count += part.count;
            if part.count > 0 {
                sink(part.result)?;
            }
            let Some(rest) = part.rest else { return Ok(()) };
            part = fold_some(rest, true)?;
        }
    })?;
    Ok(count)
}

struct Folded<T> {
    result: T,
    count: u64,
    /// What is left of the part.
    rest: Option<KeyRange>,
}
