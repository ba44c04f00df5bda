//! What else must change when a conflict between splits or joins is resolved, so that no land is lost or doubled.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;

use super::family::Family;
use super::{Lineage, Succession, is_rather, is_same_land, lineage_key};
use crate::settle::is_a_disputed_deletion;
use crate::{Error, Result, State};

/// The writes that follow from resolving some lineages. It reads keys through `state`, and then through its own writes.
pub struct Ruling<F> {
    state: F,
    /// For each key, the parents in dispute whose changes lead to it. No lineage points back from a child to a change
    /// that stands, so only this finds a rival that cut the same piece.
    disputes_over: BTreeMap<String, Vec<String>>,
    /// The keys of the families that have been [audited](Ruling::audit).
    audited: BTreeSet<String>,
    pub writes: BTreeMap<Bytes, Option<Bytes>>,
    /// A side to add to each lineage that stays in conflict, since no commit can remove just some sides. It says which
    /// changes have fallen, and keeps the conflict open if another replica chooses one of them meanwhile.
    pub joins: BTreeMap<Bytes, Option<Bytes>>,
    /// The sides to add after those writes, wherever a key cannot hold just the land that is due.
    pub doubts: BTreeMap<Bytes, Vec<Option<Bytes>>>,
}

fn ids<'a>(changes: impl IntoIterator<Item = &'a Succession>) -> BTreeSet<String> {
    changes.into_iter().map(|change| change.id.clone()).collect()
}

impl<F: Fn(&[u8]) -> Result<State>> Ruling<F> {
    pub fn new(state: F) -> Self {
        let (disputes_over, audited, writes, joins, doubts) = Default::default();
        Ruling { state, disputes_over, audited, writes, joins, doubts }
    }

    /// Takes in all the `parents` whose lineage is in conflict.
    pub fn note_disputes(&mut self, parents: Vec<String>) -> Result<()> {
        let mut met = BTreeSet::new();
        for parent in parents {
            let mut waiting = vec![parent.clone()];
            while let Some(key) = waiting.pop() {
                let disputes = self.disputes_over.entry(key.clone()).or_default();
                disputes.extend((disputes.last() != Some(&parent)).then(|| parent.clone()));
                match met.insert(key.clone()).then(|| self.lineages(&key)) {
                    None | Some(Err(Error::NotHeld(_))) => {}
                    Some(sides) => waiting.extend(sides?.iter().flat_map(Lineage::keys).cloned()),
                }
            }
        }
        Ok(())
    }

    /// Resolves the lineage of `parent` for `chosen`. The changes on its other sides are taken back.
    pub fn resolve(&mut self, parent: &str, chosen: &Lineage) -> Result<()> {
        let ((mut family, mut in_question), sides) = (self.family_of(parent)?, self.lineages(parent)?);
        let (had_fallen, disputed) =
            (family.fallen.clone(), ids(sides.iter().flat_map(|side| &side.changes)));
        if !ids(&chosen.changes).is_subset(&disputed) {
            return Err(Error::Invalid(format!(
                "the lineage of {parent:?} can be resolved only for one of its sides"
            )));
        }
        let mut try_side = |side: &Lineage| {
            family.take_back(&(&had_fallen | &disputed) - &ids(&side.changes));
            side.changes
                .iter()
                .all(|it| family.stands_alone(it) || !(&had_fallen | &family.fallen).contains(&it.id))
        };
        let has_sound_side = sides.iter().any(&mut try_side);
        if !try_side(chosen) {
            if has_sound_side {
                return Err(Error::Invalid(format!(
                    "that change of {parent:?} has lost a conflict over another record; choose another side"
                )));
            }
            family.take_back(&had_fallen | &(&disputed - &ids(&chosen.changes)));
        }

        in_question.extend(&had_fallen ^ &family.fallen);
        self.writes.insert(lineage_key(parent), None);
        let carriers = family.carriers_of_edits();
        for key in in_question.iter().flat_map(|id| family.changes[id].keys()).unique() {
            self.settle_record(&family, key, &carriers)?;
            self.settle_lineage(&family, key)?;
        }
        self.audited.remove(parent);
        self.audit(parent)
    }

    /// Once a family has no dispute left, each of its keys has the land that is due, or an edit, or is in conflict. Merging
    /// alone does not see to that, since a commit that deletes a key and makes it again has no write of it.
    pub fn audit(&mut self, member: &str) -> Result<()> {
        if self.audited.contains(member) {
            return Ok(());
        }
        let (mut family, disputed) = self.family_of(member)?;
        self.audited.extend(family.changes.values().flat_map(Succession::keys).cloned());
        if !disputed.is_empty() {
            return Ok(());
        }
        family.take_back(family.had_fallen.clone());
        let carriers = family.carriers_of_edits();
        let baseless = family.fallen.difference(&family.had_fallen);
        for key in baseless.flat_map(|id| family.changes[id].keys()).unique() {
            self.settle_record(&family, key, &carriers)?;
            self.settle_lineage(&family, key)?;
        }
        for key in family.changes.values().flat_map(Succession::keys).unique() {
            let sides = self.values(key)?;
            let mut due = family.lands(key, &sides);
            due.extend(due.is_empty().then_some(None));
            // A revert may have taken the creation of a parent back with its split.
            let may_be_uncreated =
                sides == [None] && family.writers(key).all(|it| family.reverted.contains(&it.id));
            if !due.iter().all(|land| sides.contains(land))
                && !may_be_uncreated
                && sides.iter().all(|side| family.explains(key, side, &carriers))
            {
                self.doubts.insert(key.clone().into(), due);
                self.settle_lineage(&family, key)?;
            }
        }
        Ok(())
    }

    /// Follows up the choice of a side in the conflict that a record `was` in. If that side was written without knowing
    /// of a split or join of the record, then whether that change stands is a conflict too.
    pub fn keep_side(&mut self, key: &str, was: &State, chosen: &Option<Bytes>) -> Result<()> {
        let Ok([mut lineage]) = <[Lineage; 1]>::try_from(self.lineages(key)?) else { return Ok(()) };
        if !(lineage.overruled.is_empty() && lineage.related.is_empty())
            && let Some(change) = self.fallen_maker(key, was, chosen)?
        {
            return self.offer_again(key, &change);
        }
        let Some(last) = lineage.changes.last() else { return Ok(()) };
        let mut due = last.after(key);
        if due.is_none() && chosen.is_some() {
            // A later change may have used the key again.
            let lands = self.family_of(key)?.0.lands(key, std::slice::from_ref(chosen));
            due = lands.into_iter().find_or_first(|land| is_same_land(land, chosen)).flatten();
        }
        if is_same_land(chosen, &due) {
            if due.is_none() && is_a_disputed_deletion(was) {
                lineage.changes.pop();
                self.doubts.insert(lineage_key(key), vec![lineage.value()]);
            }
            return Ok(());
        }
        let replacing = |value: &Option<Bytes>| {
            lineage.changes.iter().rposition(|it| is_same_land(&it.before(key), value))
        };
        let has_lost_to_it = was.values().any(|side| is_same_land(side, &due));
        let older_base = was.base().filter(|base| has_lost_to_it && !is_same_land(base, &due));
        let by_side = replacing(chosen)
            .or_else(|| replacing(&older_base?))
            .or((has_lost_to_it && due.is_none()).then(|| lineage.changes.len() - 1));
        let mut by_outline = (None, due);
        for (at, replaced) in lineage.changes.iter().map(|it| it.before(key)).enumerate().rev() {
            if is_rather(chosen, &replaced, &by_outline.1) {
                by_outline = (Some(at), replaced);
            }
        }
        let first_unseen = by_side.filter(|_| was.holds(chosen)).or(by_outline.0);
        if let Some(first_unseen) = first_unseen {
            lineage.changes.truncate(first_unseen);
            self.doubts.insert(lineage_key(key), vec![lineage.value()]);
        }
        Ok(())
    }

    /// The fallen change that had put the `chosen` land under `key`, if that was chosen over the land that is due.
    /// An overruled child that takes no other land's key is only a leftover.
    fn fallen_maker(&self, key: &str, was: &State, chosen: &Option<Bytes>) -> Result<Option<Succession>> {
        let (family, _) = self.family_of(key)?;
        let due = family.lands(key, &was.values().cloned().collect_vec()).into_iter().next().flatten();
        if chosen.is_none()
            || is_same_land(chosen, &due)
            || !was.values().any(|side| is_same_land(side, &due))
        {
            return Ok(None);
        }
        let likeness = |change: &&Succession| {
            let made = change.after(key);
            let is_its_edit = was.holds(chosen) && was.base().is_some_and(|base| is_same_land(&base, &made));
            [is_same_land(chosen, &made), is_its_edit, is_rather(chosen, &made, &due)]
        };
        let counts =
            |it: &Succession| family.reverted.contains(&it.id) || due.is_some() && !family.stands(it);
        let makers = family.writers(key).filter(|it| counts(it) && it.after(key).is_some());
        Ok(makers.filter(|it| likeness(it).contains(&true)).max_by_key(likeness).cloned())
    }

    /// Gives the lineage of each parent a side on which `change` is made again, with all that it had rested on.
    fn offer_again(&mut self, key: &str, change: &Succession) -> Result<()> {
        let (family, mut sides) = (self.family_of(key)?.0, BTreeMap::<String, Lineage>::new());
        for change in family.with_fallen_forebears(change) {
            let as_it_found = |key: &str| {
                if let Some(remade) = sides.get(key) {
                    return Ok(remade.clone());
                }
                let mut lineage = self.lineages(key)?.pop().unwrap_or_default();
                let last = lineage.changes.iter().position(|it| Some(&it.id) == change.follows(key));
                lineage.changes.truncate(last.map_or(0, |at| at + 1));
                Ok(lineage)
            };
            let again = Succession::new(change.from.clone(), change.into.clone(), as_it_found)?;
            let side = |key: &String| Ok((key.clone(), as_it_found(key)?.then(&again)));
            let remade = again.parents().map(side).collect::<Result<Vec<_>>>()?;
            sides.extend(remade);
        }
        self.doubts.extend(sides.into_iter().map(|(key, side)| (lineage_key(&key), vec![side.value()])));
        Ok(())
    }

    /// Follows up the revert of `change`. Other commits may still hold its pieces, as an `undo` or an equal change does.
    /// Its parents come back only if one of those `upheld` it, since a revert may have taken their creation too.
    /// By field, the children that were `edited` since have left those edits on whatever land now has their keys.
    pub fn follow_revert(
        &mut self,
        change: &Succession,
        upheld: bool,
        edited: &BTreeSet<String>,
    ) -> Result<()> {
        let Some(parent) = change.parents().next() else { return Ok(()) };
        let (mut family, _) = self.family_of(parent)?;
        family.take_back(family.had_fallen.clone());
        let carriers = family.carriers_of_edits();
        for key in change.keys().filter(|key| !family.lineage(key).1) {
            let sides = self.values(key)?;
            let lands = family.lands(key, &sides);
            let due = lands.first().cloned().flatten();
            if sides.iter().all(|side| family.explains(key, side, &carriers)) {
                if upheld || sides != [None] {
                    self.settle_record(&family, key, &carriers)?;
                }
            } else if lands.len() < 2
                && (edited.contains(key)
                    || sides.iter().all(|side| is_rather(side, &change.after(key), &due)))
            {
                self.doubts.insert(key.clone().into(), vec![due]);
            }
        }
        Ok(())
    }

    /// A parent in dispute, if `key` shows only because of that: one crew has split or joined it, and another has cut the
    /// same piece.
    pub fn dispute_that_shows(&self, key: &str) -> Result<Option<String>> {
        let Some(parent) = self.disputes_over.get(key).and_then(|all| all.first()) else { return Ok(None) };
        let ((family, _), sides) = (self.family_of(key)?, self.values(key)?);
        let is_a_piece = family.writers(key).any(|it| it.before(key).is_none());
        Ok((is_a_piece && family.lands(key, &sides).is_empty()).then(|| parent.clone()))
    }

    fn values(&self, key: impl AsRef<[u8]>) -> Result<Vec<Option<Bytes>>> {
        let key = key.as_ref();
        match self.writes.get(key) {
            Some(written) => Ok(vec![written.clone()]),
            None => Ok((self.state)(key)?.values().chain(self.joins.get(key)).cloned().collect()),
        }
    }

    fn lineages(&self, key: &str) -> Result<Vec<Lineage>> {
        self.values(lineage_key(key))?.iter().map(|side| Lineage::read_whole(side.as_ref())).collect()
    }

    /// It comes with the ids of the changes that some conflict of lineage names.
    fn family_of(&self, parent: &str) -> Result<(Family, BTreeSet<String>)> {
        let (mut family, mut in_question) = (Family::default(), BTreeSet::new());
        let (mut waiting, mut met) = (vec![parent.to_owned()], BTreeSet::new());
        while let Some(key) = waiting.pop() {
            let sides = if met.insert(key.clone()) { self.lineages(&key)? } else { continue };
            let is_conflict = sides.len() > 1;
            waiting.extend(self.disputes_over.get(&key).into_iter().flatten().cloned());
            for Lineage { changes, overruled, reverted, related, .. } in sides {
                family.reverted.extend(reverted);
                waiting.extend(related);
                family.fallen.extend(ids(&overruled));
                for change in changes.into_iter().chain(overruled) {
                    waiting.extend(change.keys().cloned());
                    in_question.extend(is_conflict.then(|| change.id.clone()));
                    family.add(change);
                }
            }
        }
        family.had_fallen.clone_from(&family.fallen);
        Ok((family, in_question))
    }

    /// A value that no split, join or ruling has put there is somebody's edit, and stays. If it may stand for other
    /// land than is due, it stays as one side of a conflict.
    fn settle_record(&mut self, family: &Family, key: &str, carriers: &BTreeSet<String>) -> Result<()> {
        let (sides, name) = (self.values(key)?, Bytes::from(key.to_owned()));
        // Resolving its own lineage will settle it.
        if family.lineage(key).1 {
            return Ok(());
        }
        let due = match family.lands(key, &sides).into_iter().at_most_one() {
            Ok(land) => land.flatten(),
            Err(lands) => {
                self.doubts.insert(name, lands.collect());
                return Ok(());
            }
        };
        if !self.writes.contains_key(&name) && is_a_disputed_deletion(&(self.state)(&name)?) {
            self.doubts.insert(name, vec![due]);
            return Ok(());
        }
        let (explained, edits): (Vec<_>, Vec<_>) =
            sides.iter().partition(|side| family.explains(key, side, carriers));
        let is_like = |edit: &Option<Bytes>, land: &Option<Bytes>| {
            is_same_land(edit, land) || is_rather(edit, land, &due)
        };
        let may_be_misplaced_by =
            |edit: &Option<Bytes>, change: &Succession| match (family.stands(change), change.after(key)) {
                (true, _) => is_like(edit, &change.before(key)) && edit.is_some(),
                (false, made) => made.is_some() && (is_like(edit, &made) || !explained.contains(&&made)),
            };
        let is_doubtful = edits.iter().any(|edit| {
            !is_same_land(edit, &due)
                && (due.is_none() || family.writers(key).any(|it| may_be_misplaced_by(edit, it)))
        });
        let is_claimed = family.writers(key).any(|change| family.stands(change));
        self.doubts.remove(&name);
        match edits[..] {
            [] => _ = self.writes.insert(name, due),
            _ if sides.contains(&due) && (is_claimed || is_doubtful) => {}
            _ if is_doubtful => _ = self.doubts.insert(name, vec![due]),
            [edit] => _ = self.writes.insert(name, edit.clone()),
            _ => {}
        }
        Ok(())
    }

    fn settle_lineage(&mut self, family: &Family, parent: &str) -> Result<()> {
        let ((mut lineage, is_disputed), key) = (family.lineage(parent), lineage_key(parent));
        if !is_disputed {
            if let State::Settled(stored) = (self.state)(&key)? {
                let stored = Lineage::read(stored.as_ref());
                lineage.retold = stored.retold;
                if lineage == stored && !(self.state)(parent.as_bytes())?.values().eq(&self.values(parent)?) {
                    lineage.retell();
                }
            }
            self.joins.remove(&key);
            self.writes.insert(key, lineage.value());
            return Ok(());
        }
        let sides = self.lineages(parent)?;
        if !ids(&lineage.overruled).is_subset(&ids(sides.iter().flat_map(|it| &it.overruled)))
            || !lineage.related.iter().all(|key| sides.iter().any(|it| it.related.contains(key)))
        {
            self.joins.insert(key, lineage.value());
        }
        Ok(())
    }
}
