//! Splits and joins that are linked by their keys. Which of them stand decides what each of those keys holds.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;

use super::{Lineage, Succession, is_same_land};

#[derive(Default)]
pub struct Family {
    pub changes: BTreeMap<String, Succession>,
    /// The ids of the changes that write each key.
    writers: BTreeMap<String, BTreeSet<String>>,
    /// The ids of those that do not stand.
    pub fallen: BTreeSet<String>,
    /// Those that had fallen before this ruling.
    pub had_fallen: BTreeSet<String>,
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

    pub fn stands(&self, change: &Succession) -> bool {
        !self.fallen.contains(&change.id)
    }

    /// The changes that may have made the parent `key` of `change`, perhaps with another value.
    fn makers(&self, change: &Succession, key: &str) -> impl Iterator<Item = &Succession> + Clone {
        self.writers(key).filter(move |maker| {
            maker.after(key).is_some() && maker.last_afterwards(key) == change.follows(key)
        })
    }

    /// The makers that fit that parent best. One that fell earlier and made other land may only have had the same key.
    fn likeliest_makers(&self, change: &Succession, key: &str) -> Vec<&Succession> {
        let fit = |maker: &&Succession| {
            let (made, replaced) = (maker.after(key), change.before(key));
            (made == replaced, is_same_land(&made, &replaced))
        };
        let is_related = |maker: &&Succession| {
            fit(maker).1
                || !self.had_fallen.contains(&maker.id)
                || self.stands(maker)
                || self.had_fallen.contains(&change.id)
        };
        self.makers(change, key).filter(is_related).max_set_by_key(fit)
    }

    /// Whether that parent is there to be replaced.
    fn has_parent(&self, change: &Succession, key: &str) -> bool {
        let makers = self.likeliest_makers(change, key);
        change.follows(key).is_none_or(|id| !self.fallen.contains(id))
            && (makers.is_empty() || makers.iter().any(|maker| self.stands(maker)))
    }

    /// The fallen changes whose children carry an edit of an earlier child that has fallen too. It is nowhere else.
    pub fn carriers_of_edits(&self) -> BTreeSet<String> {
        let mut carriers = BTreeSet::new();
        loop {
            let carries = |change: &Succession, key: &str| {
                let has_edit = |maker: &Succession| {
                    maker.after(key) != change.before(key) || carriers.contains(&maker.id)
                };
                self.likeliest_makers(change, key).iter().any(|maker| !self.stands(maker) && has_edit(maker))
            };
            let mut others =
                self.changes.values().filter(|it| !self.stands(it) && !carriers.contains(&it.id));
            match others.find(|it| it.parents().any(|key| carries(it, key))) {
                Some(change) => carriers.insert(change.id.clone()),
                None => return carriers,
            };
        }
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
            let is_its_child = || {
                is_same_land(&later.before(key), &earlier.after(key)) || self.makers(later, key).count() == 1
            };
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
        let mut lineage = Lineage { overruled, reverted, related, ..Lineage::default() };
        while let Ok(next) =
            standing.iter().positions(|it| it.follows(key) == lineage.last_id()).exactly_one()
        {
            lineage.changes.push(standing.remove(next));
        }
        (lineage, !standing.is_empty())
    }
}
