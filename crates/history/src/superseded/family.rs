//! Changes that are linked by their keys. Which of them stand decides what each of those keys holds.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;

use super::{Entries, Folded, Lineage, Succession, Use, is_same_land, lineage_key, reaches_further};
use crate::{Error, Result, State};

#[derive(Clone, Default)]
pub struct Family {
    pub changes: BTreeMap<String, Succession>,
    /// The sides of each key's lineage.
    pub lineages: BTreeMap<String, Vec<Lineage>>,
    /// For each key, the changes that free or fill it, each with the use that it found.
    steps: BTreeMap<String, BTreeMap<String, Use>>,
    /// The ids of the changes that do not stand.
    pub fallen: BTreeSet<String>,
    /// The keys whose lineage this replica does not hold, or may not see. No decision here may touch their changes.
    out_of_reach: BTreeSet<String>,
}

impl Family {
    /// All that the lineage of `key` leads to, in the version that `state` reads.
    pub fn of(key: &str, state: impl Fn(&[u8]) -> Result<State>) -> Result<Family> {
        Family::with_kin(key, state, |_| Ok(Vec::new()))
    }

    /// The same, where `kin` gives a key's relatives that its lineage does not name.
    pub fn with_kin(
        first: &str,
        state: impl Fn(&[u8]) -> Result<State>,
        kin: impl Fn(&str) -> Result<Vec<String>>,
    ) -> Result<Family> {
        let (mut family, mut waiting) = (Family::default(), vec![first.to_owned()]);
        while let Some(key) = waiting.pop() {
            if family.lineages.contains_key(&key) {
                continue;
            }
            let read = |stored: State| stored.values().map(|it| Lineage::read_whole(it.as_ref())).collect();
            let sides: Vec<_> = match state(&lineage_key(&key)).and_then(read) {
                Err(Error::NotHeld(_)) if key != first => {
                    family.out_of_reach.insert(key.clone());
                    Vec::new()
                }
                sides => sides?,
            };
            waiting.extend(sides.iter().flat_map(Lineage::keys).cloned().chain(kin(&key)?));
            for change in sides.iter().flat_map(|side| side.changes.iter().chain(&side.overruled)) {
                family.changes.entry(change.id.clone()).or_insert_with(|| change.clone());
            }
            family.lineages.insert(key, sides);
        }
        family.add_distant_origins()?;
        for change in family.changes.values() {
            for key in change.keys() {
                family.steps.entry(key.clone()).or_default().insert(change.id.clone(), None);
            }
        }
        let fallen = family.changes.values().filter(|it| !family.is_said_to_stand(it));
        family.fallen = fallen.map(|it| it.id.clone()).collect();
        let found =
            |key: &String| family.at(key).map(|it| (it.id.clone(), family.find_use(it, key))).collect();
        family.steps = family.steps.keys().map(|key| (key.clone(), found(key))).collect();
        Ok(family)
    }

    /// Adds the changes that only a lineage out of reach has whole, with empty values. One that is in dispute is refused.
    fn add_distant_origins(&mut self) -> Result<()> {
        let on_record = BTreeSet::from_iter(self.changes.keys().cloned());
        for (key, sides) in &self.lineages {
            let origins = sides.iter().flat_map(|side| side.origins.iter().map(move |it| (side, it)));
            for (side, origin) in origins.filter(|(_, it)| self.out_of_reach.contains(&it.parent)) {
                if !sides.iter().all(|side| side.ids().contains(&origin.id)) {
                    return Err(reaches_further());
                }
                if on_record.contains(&origin.id) {
                    continue;
                }
                let change = self.changes.entry(origin.id.clone()).or_insert_with(|| Succession {
                    id: origin.id.clone(),
                    into: Entries::default(),
                    from: Entries([(origin.parent.clone(), Bytes::new())].into()),
                    follows: BTreeMap::new(),
                    marks_children: true,
                    folded: Folded::default(),
                });
                change.into.0.insert(key.clone(), Bytes::new());
                let earlier = side.ids().take_while(|id| **id != origin.id).last();
                change.follows.extend(earlier.map(|id| (key.clone(), id.clone())));
            }
        }
        Ok(())
    }

    pub fn is_whole(&self) -> bool {
        self.out_of_reach.is_empty()
    }

    /// Refuses a change that has a key out of reach.
    pub fn require_in_reach(&self, change: &Succession) -> Result<()> {
        if change.keys().any(|key| self.out_of_reach.contains(key)) { Err(reaches_further()) } else { Ok(()) }
    }

    /// A settled lineage counts for more than the sides of a conflict, which may be out of date.
    fn is_said_to_stand(&self, change: &Succession) -> bool {
        let all = change.keys().filter(|key| change.is_listed_at(key)).map(|key| &self.lineages[key]);
        let settled = all.clone().filter(|sides| sides.len() == 1).flatten();
        let overrules = |side: &Lineage| side.overruled.iter().any(|it| it.id == change.id);
        match settled.clone().next() {
            Some(_) => !settled.clone().any(overrules) && settled.flat_map(Lineage::ids).contains(&change.id),
            None => !all.flatten().any(overrules),
        }
    }

    /// The use of `key` that `change` ended.
    fn find_use(&self, change: &Succession, key: &str) -> Use {
        let followed = change.follows.get(key);
        // A change of Larch 0.4 is not in its children's lineages, so the next one follows what it had followed.
        let makers = self.at(key).filter(|it| !it.is_listed_at(key) && it.follows.get(key) == followed);
        let makers = makers.filter(|it| {
            change.is_listed_at(key)
                && (self.stands(it)
                    || !self.stands(change) && change.before(key).is_some()
                    || is_same_land(&it.after(key), &change.before(key)))
        });
        match makers.max_by_key(|it| (it.after(key) == change.before(key), self.stands(it))) {
            Some(maker) => Some(maker.id.clone()),
            // It could also outlive the one that had freed its child's key.
            None if !change.is_listed_at(key) && self.stands(change) => {
                self.known(key, followed).filter(|id| !self.fallen.contains(id))
            }
            // It lost for resting on a change that was undone.
            None if !self.stands(change)
                && !self.sides(key).iter().flat_map(Lineage::ids).any(|id| Some(id) == followed) =>
            {
                followed.cloned()
            }
            None => self.known(key, followed),
        }
    }

    /// That use, or the last before it whose change is on record, since a user may have deleted the lineage that had it.
    /// An unknown change that only some sides list was undone, and its use is given as it is.
    pub fn known(&self, key: &str, id: Option<&String>) -> Use {
        let id = id?;
        let (with, without): (Vec<_>, Vec<_>) =
            self.sides(key).iter().partition(|side| side.ids().contains(id));
        if !with.is_empty() && !without.is_empty() {
            return Some(id.clone());
        }
        let earlier = with.into_iter().take(1).flat_map(Lineage::ids).take_while(|it| *it != id);
        earlier.chain([id]).filter(|it| self.changes.contains_key(*it)).last().cloned()
    }

    pub fn sides(&self, key: &str) -> &[Lineage] {
        self.lineages.get(key).map_or(&[], |sides| sides)
    }

    /// The use for which a file has written that side of the key's record, if one has.
    pub fn late_use(&self, key: &str, side: &Option<Bytes>) -> Option<Use> {
        self.sides(key).iter().find_map(|it| it.late_use(side))
    }

    /// The changes that free or fill the key.
    pub fn at(&self, key: &str) -> impl Iterator<Item = &Succession> + Clone + use<'_> {
        self.steps.get(key).into_iter().flat_map(BTreeMap::keys).map(|id| &self.changes[id])
    }

    /// The changes that ended that use of the key.
    pub fn enders<'a>(&'a self, key: &str, ended: &'a Use) -> impl Iterator<Item = &'a Succession> + use<'a> {
        let steps = self.steps.get(key).into_iter().flatten();
        steps.filter(move |(_, found)| *found == ended).map(|(id, _)| &self.changes[id])
    }

    pub fn use_before(&self, change: &Succession, key: &str) -> Use {
        self.steps.get(key).and_then(|steps| steps.get(&change.id)).cloned().flatten()
    }

    pub fn stands(&self, change: &Succession) -> bool {
        !self.fallen.contains(&change.id)
    }

    pub fn maker(&self, made: &Use) -> Option<&Succession> {
        self.changes.get(made.as_ref()?)
    }

    /// The use that the standing changes leave the key with. `None` if rivals among them still dispute it, or if one
    /// rests on a fallen change.
    pub fn use_now(&self, key: &str) -> Option<Use> {
        let (last, count) = self.undisputed(key);
        (count == self.at(key).filter(|it| self.stands(it)).count()).then_some(last)
    }

    /// The last use that no standing changes dispute, and how many of them lead to it.
    pub fn undisputed(&self, key: &str) -> (Use, usize) {
        let (mut last, mut count) = (None, 0);
        while let Some(next) =
            self.enders(key, &last).filter(|it| self.stands(it)).exactly_one().ok().map(|it| it.id.clone())
        {
            (last, count) = (Some(next), count + 1);
        }
        (last, count)
    }

    /// The lineage of just the changes that lead to that use.
    pub fn lineage_to(&self, key: &str, last: &Use) -> Lineage {
        let back = std::iter::successors(self.maker(last), |it| self.maker(&self.use_before(it, key)));
        let changes = back.take(self.changes.len()).filter(|it| it.is_listed_at(key)).collect_vec();
        changes.into_iter().rev().fold(Lineage::default(), |lineage, change| lineage.then(key, change))
    }

    /// Has those changes stand, with all that they rest on, and the `losers` fall, with all that rests on them. So do the
    /// rivals of any change that had fallen and now stands. False if the winners rest on a loser, or on an undone change.
    pub fn decide(&mut self, winners: Vec<String>, mut losers: Vec<String>) -> bool {
        let (mut waiting, mut kept) = (winners, BTreeSet::new());
        while let Some(id) = waiting.pop() {
            let Some(change) = self.changes.get(&id) else { return false };
            if !kept.insert(id.clone()) {
                continue;
            }
            let is_revived = self.fallen.remove(&id);
            for key in change.keys() {
                let found = self.use_before(change, key);
                let rivals = self.enders(key, &found).filter(|it| is_revived && it.id != id);
                losers.extend(rivals.map(|it| it.id.clone()));
                waiting.extend(found);
            }
        }
        let mut met = BTreeSet::new();
        while let Some(id) = losers.pop() {
            if met.insert(id.clone()) {
                let made = Some(id.clone());
                let later = self.changes[&id].keys().flat_map(|key| self.enders(key, &made));
                losers.extend(later.map(|it| it.id.clone()));
                self.fallen.insert(id);
            }
        }
        met.is_disjoint(&kept)
    }

    /// The values that the key is known to have had in each use: as a change left it, and as the next found it.
    pub fn known_values(&self, key: &str) -> Vec<(Use, Option<Bytes>)> {
        let both = |it: &Succession| {
            [(self.use_before(it, key), it.before(key)), (Some(it.id.clone()), it.after(key))]
        };
        self.at(key).flat_map(both).collect()
    }

    /// The fallen changes whose children carry an edit of an earlier child that has fallen too. It is nowhere else.
    pub fn carriers_of_edits(&self) -> BTreeSet<String> {
        let mut carriers = BTreeSet::new();
        loop {
            let carries = |change: &Succession, key: &str| {
                self.maker(&self.use_before(change, key)).is_some_and(|maker| {
                    !self.stands(maker)
                        && (maker.after(key) != change.before(key)
                            || maker.folded.edited.contains(key)
                            || carriers.contains(&maker.id))
                })
            };
            let mut others =
                self.changes.values().filter(|it| !self.stands(it) && !carriers.contains(&it.id));
            match others.find(|it| it.parents().any(|key| carries(it, key))) {
                Some(change) => carriers.insert(change.id.clone()),
                None => return carriers,
            };
        }
    }
}
