//! How a tier stores its lists of commits, for each key and for each author.

use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use larch_records::limits::limits;
use larch_tree::{Edit, Hash, KeyRange, Nodes, Tree};

use crate::{CommitId, Result};

/// The start of a commit's id: its height, and three bytes of its hash. The tier's ledger has the rest.
pub type ShortId = [u8; 7];

pub fn short(id: CommitId) -> ShortId {
    *id.to_bytes().first_chunk().expect("an id is longer")
}

/// Reverts and the like are also listed under this name, which no author can have.
pub const WITH_A_PURPOSE: &str = "\0";

#[derive(Clone, Copy, PartialEq)]
pub enum By {
    Key,
    Author,
}

/// A list is short ids, followed by one spare byte if more of them are in `pages`. So a key that is written all day
/// never makes a large value, and its recent writers are found without reading the rest.
#[derive(Clone, Copy, Default)]
pub struct Lists {
    pub by_key: Tree,
    pub by_author: Tree,
    /// Each is under the name of its list, its highest id, and its hash.
    pub pages: Tree,
}

impl Lists {
    pub fn tree(&self, by: By) -> Tree {
        if by == By::Key { self.by_key } else { self.by_author }
    }

    /// Adds lists under new, ascending names. Each is given as parts, which are lists or single short ids.
    pub fn extend(&mut self, nodes: &dyn Nodes, by: By, lists: Vec<(Bytes, Vec<Bytes>)>) -> Result<()> {
        let (mut edits, mut pages, per_page) = (Vec::new(), Vec::new(), limits().commits_in_a_tier);
        for (name, parts) in lists {
            let mut ids = parts.iter().flat_map(|part| ids_in(part)).copied().sorted().dedup().collect_vec();
            let is_long = ids.len() > per_page;
            if is_long {
                for page in std::mem::take(&mut ids).chunks(2 * per_page) {
                    let (highest, page) = (page[page.len() - 1], page.concat());
                    let key = [&pages_of(by, &name)[..], &highest, &Hash::of(&page).0].concat();
                    pages.push(Edit::put(key, page));
                }
            }
            let mut list = ids.concat();
            list.extend((is_long || parts.iter().any(|part| has_pages(part))).then_some(0));
            edits.push(Ok(Edit::put(name, list)));
        }
        pages.sort_by(|left, right| left.key.cmp(&right.key));
        self.pages = self.pages.apply(nodes, pages.into_iter().map(Ok))?;
        let tree = if by == By::Key { &mut self.by_key } else { &mut self.by_author };
        *tree = tree.apply(nodes, edits)?;
        Ok(())
    }

    /// The keys in `range` whose lists may have an id from `lowest` up.
    pub fn keys<'a>(
        &self,
        nodes: &'a dyn Nodes,
        range: KeyRange,
        lowest: ShortId,
    ) -> impl Iterator<Item = Result<Bytes>> + use<'a> {
        let is_wanted = move |list: &[u8]| has_pages(list) || ids_in(list).last() >= Some(&lowest);
        self.by_key.range(nodes, range).filter_ok(move |(_, list)| is_wanted(list)).map(|entry| Ok(entry?.0))
    }

    /// The ids from `lowest` up in the list of each of `sorted_names`.
    pub fn get(
        &self,
        nodes: &dyn Nodes,
        by: By,
        sorted_names: &[Bytes],
        lowest: ShortId,
    ) -> Result<Vec<Vec<ShortId>>> {
        let read = |(name, list): (&Bytes, Option<Bytes>)| {
            let list = list.unwrap_or_default();
            let mut ids = ids_in(&list).to_vec();
            if has_pages(&list) {
                let prefix = pages_of(by, name);
                let start = Bound::Included([&prefix[..], &lowest].concat().into());
                for page in self.pages.range(nodes, KeyRange { start, ..KeyRange::prefix(&prefix) }) {
                    ids.extend(ids_in(&page?.1));
                }
            }
            Ok(ids.into_iter().filter(|id| *id >= lowest).sorted().dedup().collect())
        };
        sorted_names.iter().zip(self.tree(by).get_many(nodes, sorted_names)?).map(read).collect()
    }
}

fn ids_in(list: &[u8]) -> &[ShortId] {
    list.as_chunks().0
}

fn has_pages(list: &[u8]) -> bool {
    !list.len().is_multiple_of(size_of::<ShortId>())
}

fn pages_of(by: By, name: &[u8]) -> Vec<u8> {
    [&[by as u8], &Hash::of(name).0[..]].concat()
}
