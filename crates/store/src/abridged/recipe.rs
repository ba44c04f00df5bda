//! One tree, as its differences from another that has nearly all of its entries.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Edit, KeyRange, Nodes, Tree};
use serde::{Deserialize, Serialize};

use crate::Result;

/// Making the tree again rewrites about a leaf for each word of ranks, and for each entry of its own.
const MOST_LEAVES: usize = 64;
/// So that a record stays inside a leaf of the catalog.
const MOST_OWN_BYTES: usize = 1024;
const EDITS_ON_ONE_THREAD: usize = 1000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Recipe {
    /// The fuller tree's entries from this rank on are left out.
    end: u64,
    /// So are these, as a bit for each of the 64 ranks from some multiple of 64.
    left_out: BTreeMap<u64, [u8; 8]>,
    /// The entries that the fuller tree lacks, or has with other values.
    own: BTreeMap<Bytes, Bytes>,
}

impl Recipe {
    /// `None` if the two differ in too many places before the end of `tree`.
    pub fn of(nodes: &dyn Nodes, tree: Tree, fuller: Tree) -> Result<Option<Recipe>> {
        let Some((last, _)) = tree.range(nodes, KeyRange::ALL).next_back().transpose()? else {
            return Ok(None);
        };
        let (mut recipe, mut lacking, mut bytes) = (Recipe::default(), Vec::new(), 0);
        recipe.end = fuller.count(nodes, up_to(last.clone()))?;
        if recipe.end.abs_diff(tree.len()) > 64 * MOST_LEAVES as u64 {
            return Ok(None);
        }
        for difference in fuller.diff(nodes, tree, up_to(last)) {
            let difference = difference?;
            let Some(value) = difference.new else {
                lacking.push(difference.key);
                continue;
            };
            bytes += difference.key.len() + value.len();
            if bytes > MOST_OWN_BYTES {
                return Ok(None);
            }
            recipe.own.insert(difference.key, value);
        }
        for rank in fuller.ranks(nodes, &lacking)? {
            recipe.left_out.entry(rank / 64).or_default()[rank as usize % 64 / 8] |= 1 << (rank % 8);
        }
        Ok(Some(recipe).filter(|it| it.left_out.len() + it.own.len() <= MOST_LEAVES))
    }

    fn keeps(&self, rank: u64) -> bool {
        let word = self.left_out.get(&(rank / 64)).map_or(0, |word| u64::from_le_bytes(*word));
        rank < self.end && word >> (rank % 64) & 1 == 0
    }

    pub fn make(&self, nodes: &dyn Nodes, fuller: Tree) -> Result<Tree> {
        let ranks = self.left_out.keys().flat_map(|word| word * 64..self.end.min(word * 64 + 64));
        let ranks = ranks.filter(|rank| !self.keeps(*rank)).collect_vec();
        let mut tree = match fuller.select_entries(nodes, self.end.checked_sub(1).as_slice())?.pop() {
            Some((last, _)) => fuller.slice(nodes, &up_to(last).into())?,
            None => Tree::EMPTY,
        };
        // In small parts, since whoever is reading may hold a lock that the pool's threads would wait for.
        for some in ranks.chunks(EDITS_ON_ONE_THREAD) {
            let keys = fuller.select_entries(nodes, some)?.into_iter().map(|(key, _)| key);
            tree = tree.apply(nodes, keys.map(|key| Ok(Edit::delete(key))))?;
        }
        Ok(tree.apply(nodes, self.own.iter().map(|(key, value)| Ok(Edit::put(key.clone(), value.clone()))))?)
    }

    /// One value of the tree, without making it.
    pub fn get(&self, nodes: &dyn Nodes, fuller: Tree, key: &[u8]) -> Result<Option<larch_tree::Value>> {
        if let Some(own) = self.own.get(key) {
            return Ok(Some(larch_tree::Value::Small(own.clone())));
        }
        let found = fuller.ranks_and_values(nodes, &[Bytes::copy_from_slice(key)])?.pop();
        Ok(found.and_then(|(rank, value)| value.filter(|_| self.keeps(rank))))
    }
}

fn up_to(last: Bytes) -> KeyRange {
    KeyRange { start: Bound::Unbounded, end: Bound::Included(last) }
}
