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
    fn makers(&self, change: &Succession, key: &str) -> Vec<&Succession> {
        let all = self.writers(key).filter(|maker| maker.id != change.id && maker.after(key).is_some());
        let (in_turn, mut others): (Vec<_>, Vec<_>) =
            all.partition(|maker| maker.last_afterwards(key) == change.follows(key));
        // A change that used a free key outlives the one that had freed it, which the lineage then no longer lists.
        others.retain(|maker| {
            maker.before(key).is_none()
                && maker.follows(key).is_some_and(|id| self.had_fallen.contains(id))
                && is_same_land(&maker.after(key), &change.before(key))
        });
        if in_turn.is_empty() && change.follows(key).is_some() { others } else { in_turn }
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
        self.makers(change, key).into_iter().filter(is_related).max_set_by_key(fit)
    }

    /// Whether that parent is there to be replaced, once the changes that are `done` have been made.
    fn has_parent(&self, change: &Succession, key: &str, done: impl Fn(&Succession) -> bool) -> bool {
        let makers = self.likeliest_makers(change, key);
        change.follows(key).and_then(|id| self.changes.get(id)).is_none_or(&done)
            && (makers.is_empty() || makers.into_iter().any(done))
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

    /// Whether a split, a join or a ruling has put `side` under the key, and not somebody's edit.
    pub fn explains(&self, key: &str, side: &Option<Bytes>, carriers: &BTreeSet<String>) -> bool {
        self.writers(key).any(|change| {
            (*side == change.after(key) && (side.is_none() || !carriers.contains(&change.id)))
                || (*side == change.before(key) && (side.is_some() || self.had_fallen.contains(&change.id)))
        })
    }

    /// Takes these changes back, and all that one crew could not have made without them.
    pub fn take_back(&mut self, ids: BTreeSet<String>) {
        self.fallen = ids;
        loop {
            let possible = self.replay(|change| self.stands(change));
            let standing = self.changes.values().filter(|change| self.stands(change));
            let mut baseless = standing.clone().filter(|it| !possible.contains(&it.id)).collect_vec();
            if baseless.is_empty() {
                baseless.extend(standing.into_iter().find(|change| self.is_out_of_turn(change)));
            }
            if baseless.is_empty() {
                return;
            }
            let baseless = baseless.into_iter().map(|change| change.id.clone()).collect_vec();
            self.fallen.extend(baseless);
        }
    }

    /// The ids of the `allowed` changes that find their parents, if they are made in some order from the first parcels.
    fn replay(&self, allowed: impl Fn(&Succession) -> bool) -> BTreeSet<&String> {
        let (mut done, mut waiting) = (BTreeSet::new(), self.changes.values().collect_vec());
        while let Some(change) = waiting.pop() {
            if !done.contains(&change.id)
                && allowed(change)
                && change.parents().all(|key| self.has_parent(change, key, |it| done.contains(&it.id)))
            {
                done.insert(&change.id);
                waiting.extend(change.keys().flat_map(|key| self.writers(key)));
            }
        }
        done
    }

    /// Whether `change` gives a child a key as it was in another course of events. It has then only found its parents
    /// because a rival cut the very same pieces, and belongs with the side that lost.
    fn is_out_of_turn(&self, change: &Succession) -> bool {
        change.new_keys().any(|(key, freed_by)| {
            let is_next = |it: &Succession| it.replaces_child_of(change, &key);
            let is_made_twice = |next: &Succession| is_next(next) && self.makers(next, &key).len() > 1;
            freed_by.is_some_and(|id| self.fallen.contains(&id) && self.may_descend(change, &id))
                || (self.writers(&key).any(is_made_twice)
                    && !self.replay(|it| self.stands(it) && !is_next(it)).contains(&change.id))
        })
    }

    fn may_descend(&self, change: &Succession, ancestor: &String) -> bool {
        let (mut met, mut waiting) = (BTreeSet::new(), vec![change]);
        while let Some(change) = waiting.pop() {
            let makers = change.parents().flat_map(|key| self.likeliest_makers(change, key));
            waiting.extend(makers.filter(|maker| met.insert(&maker.id)));
        }
        met.contains(ancestor)
    }

    /// `change`, after the fallen changes that it could not be made without.
    pub fn with_fallen_forebears<'a>(&'a self, change: &'a Succession) -> Vec<&'a Succession> {
        let (mut chain, mut met) = (Vec::new(), BTreeSet::from([&change.id]));
        let mut path = vec![change];
        while let Some(&change) = path.last() {
            let followed = change.keys().filter_map(|key| self.changes.get(change.follows(key)?));
            let makers = change.parents().filter_map(|key| {
                self.likeliest_makers(change, key).into_iter().find_or_first(|it| self.stands(it))
            });
            match followed.chain(makers).find(|it| !self.stands(it) && met.insert(&it.id)) {
                Some(forebear) => path.push(forebear),
                None => chain.extend(path.pop()),
            }
        }
        chain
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

    /// The land that the key should hold: what a standing change put there or a fallen one gives back, unless a standing
    /// change took it away. Each comes as one of `sides`, where that is among the values that it has had.
    pub fn lands(&self, key: &str, sides: &[Option<Bytes>]) -> Vec<Option<Bytes>> {
        let (takers, fallen): (Vec<_>, Vec<_>) =
            self.writers(key).filter(|it| it.before(key).is_some()).partition(|it| self.stands(it));
        let taken =
            BTreeSet::from_iter(takers.iter().flat_map(|it| self.likeliest_makers(it, key)).map(|it| &it.id));
        // Each land's values, by the change that made it. One that has fallen knows what it replaced, with any edits.
        let mut lands = BTreeMap::<Option<&String>, Vec<_>>::new();
        for change in fallen.into_iter().filter(|it| self.has_parent(it, key, |it| self.stands(it))) {
            let makers = self.likeliest_makers(change, key);
            if makers.is_empty() && !self.has_rival_at(change, key) {
                lands.entry(None).or_default().push(change.before(key));
            }
            for maker in makers {
                lands.entry(Some(&maker.id)).or_default().push(change.before(key));
            }
        }
        for maker in self.writers(key).filter(|it| it.after(key).is_some()) {
            lands.entry(Some(&maker.id)).or_default().push(maker.after(key));
        }
        lands.retain(|maker, _| maker.is_none_or(|id| !self.fallen.contains(id) && !taken.contains(id)));
        let shown = |values: Vec<_>| values.into_iter().find_or_first(|value| sides.contains(value));
        lands.into_values().filter_map(shown).unique().collect()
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
