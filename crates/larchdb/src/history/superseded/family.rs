//! Splits and joins that are linked by their keys. Which of them stand decides what each of those keys holds.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;

use super::{Lineage, Succession};

#[derive(Default)]
pub struct Family {
    pub changes: BTreeMap<String, Succession>,
    /// The ids of the changes that write each key.
    writers: BTreeMap<String, BTreeSet<String>>,
    /// The ids of those that do not stand.
    pub fallen: BTreeSet<String>,
    pub reverted: BTreeSet<String>,
}

impl Family {
    pub fn add(&mut self, change: Succession) {
        for key in change.keys() {
            self.writers.entry(key.clone()).or_default().insert(change.id.clone());
        }
        self.changes.entry(change.id.clone()).or_insert(change);
    }

    pub fn writers(&self, key: &str) -> impl Iterator<Item = &Succession> + Clone {
        self.writers.get(key).into_iter().flatten().map(|id| &self.changes[id])
    }

    fn stands(&self, change: &Succession) -> bool {
        !self.fallen.contains(&change.id)
    }

    /// The changes that may have made the parent `key` of `change`, perhaps with another value.
    fn makers(&self, change: &Succession, key: &str) -> impl Iterator<Item = &Succession> + Clone {
        self.writers(key).filter(move |maker| {
            maker.after(key).is_some() && maker.last_afterwards(key) == change.follows(key)
        })
    }

    /// Whether that parent is there to be replaced. One that was edited after it was made is spared, and so still is.
    fn has_parent(&self, change: &Succession, key: &str) -> bool {
        let mut makers =
            self.makers(change, key).filter(|maker| maker.after(key) == change.before(key)).peekable();
        change.follows(key).is_none_or(|id| !self.fallen.contains(id))
            && (makers.peek().is_none() || makers.any(|maker| self.stands(maker)))
    }

    /// Takes just these changes back, and whatever was built on them.
    pub fn take_back(&mut self, ids: BTreeSet<String>) {
        self.fallen = ids;
        loop {
            let is_baseless =
                |it: &&Succession| self.stands(it) && !it.parents().all(|key| self.has_parent(it, key));
            let baseless =
                self.changes.values().filter(is_baseless).map(|change| change.id.clone()).collect_vec();
            if baseless.is_empty() {
                return;
            }
            self.fallen.extend(baseless);
        }
    }

    fn has_rival_at(&self, change: &Succession, key: &str) -> bool {
        let is_rival = |it: &Succession| {
            it.id != change.id && it.before(key).is_some() && it.follows(key) == change.follows(key)
        };
        self.writers(key).any(|other| self.stands(other) && is_rival(other))
    }

    pub fn stands_alone(&self, change: &Succession) -> bool {
        self.stands(change) && !change.parents().any(|key| self.has_rival_at(change, key))
    }

    /// What the key should hold in place of `sides`, unless rivals still dispute that.
    pub fn value(&self, key: &str, sides: &[Option<Bytes>]) -> Option<Option<Bytes>> {
        let standing = self.writers(key).filter(|change| self.stands(change));
        let replaces = |later: &Succession, earlier: &Succession| {
            let is_its_child =
                || later.before(key) == earlier.after(key) || self.makers(later, key).count() == 1;
            later.follows(key) == Some(&earlier.id)
                || (later.before(key).is_some()
                    && later.follows(key) == earlier.last_afterwards(key)
                    && is_its_child())
        };
        let newest = standing.clone().filter(|change| !standing.clone().any(|later| replaces(later, change)));
        let written = newest.map(|change| change.after(key)).unique().at_most_one().ok()?.flatten();
        // A change that has fallen knows the value that it replaced, with any edits.
        let was_next =
            |it: &&Succession| !self.stands(it) && self.has_parent(it, key) && !self.has_rival_at(it, key);
        let replaced = self.writers(key).filter(was_next).filter_map(|change| change.before(key));
        Some(replaced.chain(written).find_or_first(|value| sides.iter().flatten().contains(value)))
    }

    /// The key's lineage. If rivals still dispute it, this has the part that they share, and says so.
    pub fn lineage(&self, key: &str) -> (Lineage, bool) {
        let own = self.writers(key).filter(|change| change.before(key).is_some()).cloned();
        let (mut standing, overruled): (Vec<_>, Vec<_>) = own.partition(|change| self.stands(change));
        let reverted = overruled.iter().filter_map(|it| self.reverted.get(&it.id)).cloned().collect();
        let makers = self.writers(key).filter(|change| change.before(key).is_none() && !self.stands(change));
        let related = makers.flat_map(Succession::parents).cloned().collect();
        let mut lineage = Lineage { changes: Vec::new(), overruled, reverted, related };
        while let Ok(next) =
            standing.iter().positions(|it| it.follows(key) == lineage.last_id()).exactly_one()
        {
            lineage.changes.push(standing.remove(next));
        }
        (lineage, !standing.is_empty())
    }
}
