//! A side's labels as places in the ledger, which the receiver has by then. An id is noise to any codec.

use std::collections::{BTreeSet, HashMap};
use std::ops::Bound;

use itertools::Itertools;
use larch_history::conflict_entry::NOT_AN_AUTHOR;
use larch_history::{CommitId, Ledger};
use larch_tree::{KeyRange, Nodes};

use super::outline::Item;
use super::{Room, malformed};
use crate::Result;

/// Places count from the ledger's end, where the night's commits are.
pub struct Writers<'a> {
    nodes: &'a dyn Nodes,
    ledger: Ledger,
    places: HashMap<String, Option<u64>>,
    commits: HashMap<u64, Option<(CommitId, String)>>,
}

impl<'a> Writers<'a> {
    pub fn new(nodes: &'a dyn Nodes, ledger: Ledger) -> Writers<'a> {
        Writers { nodes, ledger, places: HashMap::new(), commits: HashMap::new() }
    }

    /// `item` with places for its labels, if those give them back exactly.
    pub fn shorten(&mut self, item: Item) -> Result<Item> {
        let Item::Side(source, labels) = item else { return Ok(item) };
        let commits = labels.iter().filter_map(|label| label.strip_prefix(NOT_AN_AUTHOR));
        let places: Vec<_> = commits.map(|commit| self.place_of(commit)).flatten_ok().try_collect()?;
        let is_exact =
            !places.is_empty() && self.labels(&places, &mut Room(usize::MAX))?.as_ref() == Some(&labels);
        Ok(if is_exact { Item::Written(source, places) } else { Item::Side(source, labels) })
    }

    pub fn lengthen(&mut self, item: Item, room: &mut Room) -> Result<Item> {
        let Item::Written(source, places) = item else { return Ok(item) };
        Ok(Item::Side(source, self.labels(&places, room)?.ok_or_else(malformed)?))
    }

    /// The place of the first commit that is not below the short id `commit`.
    fn place_of(&mut self, commit: &str) -> Result<Option<u64>> {
        if !self.places.contains_key(commit) {
            let start = commit.split_once('-').and_then(|(height, digits)| {
                Some([&height.parse::<u32>().ok()?.to_be_bytes()[..], &hex::decode(digits).ok()?].concat())
            });
            let from = |start: Vec<u8>| KeyRange { start: Bound::Included(start.into()), ..KeyRange::ALL };
            let place = start.map(|start| self.ledger.0.count(self.nodes, from(start))).transpose()?;
            self.places.insert(commit.into(), place);
        }
        Ok(self.places[commit])
    }

    fn labels(&mut self, places: &[u64], room: &mut Room) -> Result<Option<Vec<String>>> {
        let (mut authors, mut commits) = (BTreeSet::new(), Vec::new());
        for &place in places {
            if !self.commits.contains_key(&place) {
                let rank = self.ledger.len().checked_sub(place).filter(|_| place > 0);
                let found = rank.map(|rank| self.ledger.at_rank(self.nodes, rank)).transpose()?.flatten();
                self.commits.insert(place, found.map(|(id, summary)| (id, summary.author)));
            }
            let Some((id, author)) = &self.commits[&place] else { return Ok(None) };
            room.take(author.len() + 3 * size_of::<String>())?;
            authors.insert(author.clone());
            commits.push(format!("{NOT_AN_AUTHOR}{}", id.short()));
        }
        Ok(Some(authors.into_iter().chain(commits).collect()))
    }
}
