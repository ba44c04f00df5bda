//! Finding a key in a leaf by one byte of its hash, which reads no other key.

use fearless_simd::{Level, dispatch, prelude::*, u8x64};
use xxhash_rust::xxh3::xxh3_64;

use super::Node;

/// A leaf with more entries has no tags.
pub(super) const MOST_TAGS: usize = 64;

/// A byte of the hash of each key of a leaf.
#[derive(Clone)]
pub(super) struct Tags([u8; MOST_TAGS]);

#[inline(always)]
fn tag_of(key: &[u8]) -> u8 {
    xxh3_64(key) as u8
}

impl Tags {
    pub fn of(leaf: &Node) -> Tags {
        let mut tags = [0; MOST_TAGS];
        (0..leaf.entry_count()).for_each(|index| tags[index] = tag_of(leaf.key(index)));
        Tags(tags)
    }

    /// The entries that may have `key`, ascending. Some may lie beyond the leaf's last.
    #[inline(always)]
    pub fn candidates(&self, key: &[u8]) -> impl Iterator<Item = usize> {
        let tag = tag_of(key);
        let mut matches = dispatch!(Level::baseline(), simd => {
            u8x64::from_slice(simd, &self.0).simd_eq(u8x64::splat(simd, tag)).to_bitmask()
        });
        std::iter::from_fn(move || {
            let index = (matches != 0).then_some(matches.trailing_zeros() as usize)?;
            matches &= matches - 1;
            Some(index)
        })
    }
}
