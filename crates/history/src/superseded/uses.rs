//! Which [`Use`] of its key a value was written for.
//!
//! A depot has every commit, so it looks up the lineage that the value's writer had seen. A van has only the values that
//! the changes record, and may be unable to tell.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;

use super::by_values::{ByValues, Write};
use super::family::Family;
use super::merging::{creates_a_feature, was_also_deleted};
use super::{Lineage, Succession, Use, is_a_feature, is_same_land, lineage_key};
use crate::past::{self, Past};
use crate::reader::KeyReader;
use crate::settle::{Act, Kind};
use crate::{
    BranchHead, Change, CommitId, HeldCommit, Mark, Result, Side, Sight, State, Update, Version, Writers,
    is_on_a_depot,
};

/// Answers for one branch.
pub struct Uses<'a> {
    sight: Sight<'a>,
    head: &'a BranchHead,
    is_on_a_depot: bool,
    /// The pending commits, and on a depot the merged ones. Few saves need them.
    commits: OnceCell<(Writers, Option<Past>)>,
}

/// One key's history.
struct Trail<'a> {
    uses: &'a Uses<'a>,
    family: &'a Family,
    key: &'a str,
    /// Ascending.
    acts: Vec<Act>,
    lineage_writers: BTreeSet<CommitId>,
}

impl<'a> Uses<'a> {
    /// `fresh` are commits that `session` does not hold yet.
    pub fn new(
        session: &'a larch_store::Session,
        fresh: &[HeldCommit],
        head: &'a BranchHead,
    ) -> Result<Self> {
        let sight = Sight::new(session, fresh).within(head.mainline.ledger);
        Ok(Uses { sight, head, is_on_a_depot: is_on_a_depot(session)?, commits: OnceCell::new() })
    }

    /// That of `key`, in the version that `state` reads.
    pub(super) fn family(&self, key: &str, state: impl Fn(&[u8]) -> Result<State>) -> Result<Family> {
        Family::with_kin(key, state, |key| self.unlisted_parents(key))
    }

    /// Larch 0.4 gave a child no lineage. If rival creations dispute the key, a depot looks for their parents in history.
    fn unlisted_parents(&self, key: &str) -> Result<Vec<String>> {
        let mut found = Vec::new();
        if !self.is_on_a_depot
            || !self.state(key.as_bytes()).map(|it| it.is_conflict() && it.base() == Some(None))?
        {
            return Ok(found);
        }
        for id in self.writers(&[key.to_owned().into()])?.into_iter().flatten() {
            found.extend(self.sight.unlisted_children(id)?.get(key.as_bytes()).cloned());
        }
        Ok(found)
    }

    fn writers(&self, sorted_keys: &[Bytes]) -> Result<Vec<BTreeSet<CommitId>>> {
        let (pending, merged) = match self.commits.get() {
            Some(commits) => commits,
            None => {
                let pending = Writers::direct(&self.sight, self.head.pending_in(&self.sight)?)?;
                let merged = self.is_on_a_depot.then(|| Past::merged(&self.sight, self.head.mainline.ledger));
                let merged = merged.transpose()?;
                self.commits.get_or_init(|| (pending, merged))
            }
        };
        let mut writers =
            pending.of(&self.sight, sorted_keys)?.into_iter().map(BTreeSet::from_iter).collect_vec();
        if let Some(merged) = merged {
            writers
                .iter_mut()
                .zip(merged.writers(&self.sight, sorted_keys)?)
                .for_each(|(all, more)| all.extend(more));
        }
        Ok(writers)
    }

    fn acts(&self, key: &Bytes) -> Result<Vec<Act>> {
        let reader = KeyReader::new(&self.sight, key);
        let whole = |id| {
            let act = reader.act(id)?;
            Ok(Act { old: reader.restore(act.old.clone())?, new: reader.restore(act.new.clone())?, ..act })
        };
        self.writers(std::slice::from_ref(key))?.into_iter().flatten().map(whole).collect()
    }

    fn state(&self, key: &[u8]) -> Result<State> {
        self.head.working.state(self.sight.session, key)
    }

    /// Whether only a depot can tell what choosing a side of the key would do. An undone or rejected change leaves no
    /// lineage, but merging names the commit that took it back on every side, and not its author.
    fn needs_a_depot(&self, key: &str) -> Result<bool> {
        let State::Conflict(sides) = self.state(key.as_bytes())? else { return Ok(false) };
        let is_on_all = |commit: &String| sides.iter().all(|side| side.commits.contains(commit));
        Ok(!self.is_on_a_depot
            && sides[0].commits.iter().any(is_on_all)
            && !sides[0].authors.iter().any(|author| sides.iter().all(|side| side.authors.contains(author)))
            && self.state(&lineage_key(key))? == State::Settled(None))
    }

    /// Those of `keys` that have a lineage, or are known to have had one.
    pub fn with_lineage(&self, keys: Vec<String>) -> Result<Vec<String>> {
        let (lineages, keys): (Vec<_>, Vec<_>) =
            keys.into_iter().map(|it| (lineage_key(&it), it)).sorted().unzip();
        let stored = self.head.working.contents.get_many_unloaded(self.sight.session, &lineages)?;
        let writers = if self.is_on_a_depot { self.writers(&lineages)? } else { Vec::new() };
        let mut are_hidden = Vec::new();
        for key in &keys {
            are_hidden.push(self.needs_a_depot(key)? || !self.unlisted_parents(key)?.is_empty());
        }
        let had_one = |at: usize| {
            stored[at].is_some() || are_hidden[at] || writers.get(at).is_some_and(|it| !it.is_empty())
        };
        Ok(keys.into_iter().enumerate().filter_map(|(at, key)| had_one(at).then_some(key)).collect())
    }

    /// The uses for which the key has `value`, as a side or in the place of its sides. There are several if writes to
    /// different lots agree, and none if this replica cannot tell.
    pub(super) fn of(&self, family: &Family, key: &str, value: &Option<Bytes>) -> Result<BTreeSet<Use>> {
        let state = self.state(key.as_bytes())?;
        let found = match (&state, self.state(&lineage_key(key))?) {
            (State::Settled(_), State::Settled(lineage)) => {
                [Lineage::read(lineage.as_ref()).last_id().cloned()].into()
            }
            (_, lineage) if self.is_on_a_depot => {
                self.trail(family, key)?.in_saves(state, &lineage, value)?
            }
            _ if self.needs_a_depot(key)? => return Ok(BTreeSet::new()),
            (_, lineage) => {
                let mut writes = BTreeMap::new();
                for side in state.sides(None).into_iter().filter(|side| !side.commits.is_empty()) {
                    let each = side.commits.iter().map(|commit| self.write_of(commit, key, &side));
                    writes.extend(each.collect::<Result<Option<_>>>()?.map(|all| (side.value, all)));
                }
                return Ok(ByValues { family, key, state: &state, lineage: &lineage, writes }.uses_of(value));
            }
        };
        Ok(found.into_iter().map(|it| with_unlisted_maker(family, key, it, value)).collect())
    }

    /// `None` unless this replica holds the commit, and that simply saved the side.
    fn write_of(&self, commit: &str, key: &str, side: &Side) -> Result<Option<Write>> {
        let (nodes, lineage) = (self.sight.session, lineage_key(key));
        let Some(HeldCommit { change, marks, .. }) = self.sight.find_short(commit)? else { return Ok(None) };
        let updates: Vec<_> = change.updates_of(nodes, &[key.to_owned().into(), lineage])?.try_collect()?;
        let is_marked = Mark::of(nodes, marks, key.as_bytes())?.is_some();
        let [Some(Update { old: State::Settled(old), new: State::Settled(new), .. }), lineage] = &updates[..]
        else {
            return Ok(None);
        };
        Ok(match lineage.as_ref().map(|it| &it.new) {
            _ if is_marked || *new != side.value => None,
            None => old.clone().map(Write::Over),
            Some(State::Settled(made)) => {
                Some(Write::InAChange(Lineage::read(made.as_ref()).last_id().cloned()))
            }
            Some(State::Conflict(_)) => None,
        })
    }

    fn trail(&'a self, family: &'a Family, key: &'a str) -> Result<Trail<'a>> {
        let lineage_writers = self.writers(&[lineage_key(key)])?.into_iter().flatten().collect();
        Ok(Trail { uses: self, family, key, acts: self.acts(&key.to_owned().into())?, lineage_writers })
    }

    /// Whether all the sides of the key's conflict are of one lot, so that their fields may be mixed.
    pub fn are_one_lot(&self, key: &[u8]) -> Result<bool> {
        let (Ok(key), State::Conflict(sides)) = (str::from_utf8(key), self.state(key)?) else {
            return Ok(true);
        };
        if sides.iter().all(|side| is_same_land(&side.value, &sides[0].value)) {
            return Ok(true);
        }
        let may_be_land = sides.iter().filter_map(|side| side.value.as_ref()).any(is_a_feature);
        if !may_be_land && self.state(&lineage_key(key))? == State::Settled(None) {
            return Ok(true);
        }
        let family = match self.family(key, |key| self.state(key)) {
            Err(crate::Error::NotHeld(_)) => return Ok(false),
            family => family?,
        };
        let uses: Vec<_> = sides.iter().map(|side| self.of(&family, key, &side.value)).try_collect()?;
        if !uses.iter().all(|it| it.len() == 1 && *it == uses[0]) {
            return Ok(false);
        }
        let acts = if self.is_on_a_depot { self.acts(&key.to_owned().into())? } else { Vec::new() };
        let writers =
            acts.iter().filter(|act| sides.iter().any(|side| side.commits.contains(&act.id.short())));
        for act in acts.iter().filter(|act| act.is_plain()) {
            if creates_a_feature(&self.sight, &*self.sight.commit(act.id)?, key.as_bytes(), act)? {
                let knows = writers.clone().map(|it| Ok(it.id == act.id || self.sight.saw(it.id, act.id)?));
                if !knows.collect::<Result<Vec<_>>>()?.iter().all_equal() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Whether somebody deleted the absent `parent` while another split or joined it, as far as this replica can see.
    /// Merging finds the rest.
    pub(super) fn was_also_deleted(&self, parent: &str) -> Result<bool> {
        let key = Bytes::from(parent.to_owned());
        let writers = self.writers(std::slice::from_ref(&key))?.into_iter().flatten().collect_vec();
        was_also_deleted(&self.sight, &key, &writers)
    }

    /// The use of a lot that a crew deleted before it drew another there, unaware of a change of the first or of its revert.
    /// No side of their conflict shows that deletion.
    pub(super) fn hidden_deletion(&self, family: &Family, key: &str) -> Result<Option<Use>> {
        if !self.is_on_a_depot {
            return Ok(None);
        }
        let trail = self.trail(family, key)?;
        let named = self.state(key.as_bytes())?.sides(None).into_iter().filter(|it| it.value.is_some());
        let (named, acts) = (named.flat_map(|side| side.commits).collect_vec(), &trail.acts);
        let standing = acts.iter().filter(|act| !acts.iter().any(|it| it.targets.contains(&act.id)));
        let (changes, others): (Vec<_>, Vec<_>) = standing
            .filter(|act| act.is_plain() && act.old.value().is_some())
            .partition(|act| act.lot.has_lineage);
        let writers = acts.iter().filter(|act| named.contains(&act.id.short()));
        let reverts = acts.iter().filter(|act| act.lot.takes_a_use_back);
        let reverts = reverts.flat_map(|it| it.targets.iter().map(|&target| (it.id, target))).collect_vec();
        for (act, writer) in others.into_iter().cartesian_product(writers) {
            let deletes = act.is_a_deletion()
                || creates_a_feature(&self.sight, &*self.sight.commit(act.id)?, key.as_bytes(), act)?;
            if !deletes || act.id != writer.id && !self.sight.saw(writer.id, act.id)? {
                continue;
            }
            let mut is_unaware = false;
            for change in &changes {
                is_unaware |= !self.sight.saw(writer.id, change.id)? && !self.sight.saw(change.id, act.id)?;
            }
            for &(revert, change) in &reverts {
                is_unaware |= self.sight.saw(act.id, change)? && !self.sight.saw(writer.id, revert)?;
            }
            if is_unaware {
                return Ok(trail.in_write(act, (&trail.lineage_after(act.id)?, false), &None)?.pop_last());
            }
        }
        Ok(None)
    }

    /// What the key had before the commit that made `change` and was reverted. That may have edited it first.
    pub(super) fn before_the_revert_of(&self, change: &String, key: &str) -> Result<Option<Option<Bytes>>> {
        let acts = if self.is_on_a_depot { self.acts(&key.to_owned().into())? } else { Vec::new() };
        let mut makers = Vec::new();
        let lists_it = |version: Version| -> Result<bool> {
            let lineage = version.state(self.sight.session, &lineage_key(key))?;
            Ok(lineage.values().any(|it| Lineage::read(it.as_ref()).ids().contains(change)))
        };
        for act in acts.iter().filter(|act| act.lot.has_lineage) {
            let Change { before, after } = self.sight.commit(act.id)?.change;
            makers.extend((lists_it(after)? && !lists_it(before)?).then_some(act.id));
        }
        let is_a_revert = |act: &&Act| act.kind == Kind::Withdraw && act.lot.takes_a_use_back;
        let revert =
            acts.iter().filter(is_a_revert).rfind(|act| act.targets.iter().any(|it| makers.contains(it)));
        let first = acts.iter().find(|act| revert.is_some_and(|it| it.targets.contains(&act.id)));
        // What follows a revert may be its cancelling.
        let first = first.filter(|act| act.targets.is_empty());
        let Some(first) = first.filter(|act| !act.old.is_conflict()) else { return Ok(None) };
        let mut writers = BTreeSet::new();
        for act in &acts {
            writers.extend((act.id != first.id && self.sight.saw(first.id, act.id)?).then_some(act.id));
        }
        // An edit that it had found may have been reverted since.
        let is_of_those =
            |act: &&Act| !writers.contains(&act.id) && act.targets.iter().any(|it| writers.contains(it));
        // Then the change that had made the lot was reverted, and stands only because it was made again.
        if acts.iter().filter(is_of_those).any(|act| act.lot.takes_a_use_back) {
            return Ok(None);
        }
        let withdrawals = acts.iter().filter(is_of_those).map(|act| act.id).collect_vec();
        if withdrawals.is_empty() {
            return Ok(Some(first.old.value().cloned()));
        }
        writers.extend(withdrawals);
        let state = past::settled(&self.sight, &key.to_owned().into(), &writers)?;
        Ok((!state.is_conflict()).then(|| state.value().cloned()))
    }

    /// The changes that were sides of the key's lineage when somebody resolved that.
    pub(super) fn once_disputed(&self, key: &str) -> Result<Vec<Succession>> {
        let acts = if self.is_on_a_depot { self.acts(&lineage_key(key))? } else { Vec::new() };
        let sides = acts
            .iter()
            .filter(|act| act.is_plain() && act.old.is_conflict())
            .flat_map(|act| act.old.values());
        Ok(sides.flat_map(|side| Lineage::read(side.as_ref()).changes).collect())
    }
}

impl Trail<'_> {
    /// For the branch's `state` and `lineage`, which may owe something to saves that are in no commit yet.
    fn in_saves(&self, state: State, lineage: &State, value: &Option<Bytes>) -> Result<BTreeSet<Use>> {
        let (nodes, sealed) = (self.uses.sight.session, self.uses.head.sealed);
        let old = sealed.state(nodes, self.key.as_bytes())?;
        let mut found = BTreeSet::new();
        for value in sides_like(&state, value) {
            let late = self.family.late_use(self.key, value);
            found.extend(if let Some(late) = late.filter(|_| value.is_some() || !old.holds(value)) {
                [late].into()
            } else if old == state || state.is_conflict() && old.holds(value) {
                self.in_state(&old, value, Act::DRAFT)?
            } else {
                let update = Update { key: Bytes::new(), old: old.clone(), new: state.clone() };
                let rules = sealed.state(nodes, &lineage_key(self.key))? != *lineage;
                self.in_write(&Act::draft("", Some(update), None), (lineage, rules), value)?
            });
        }
        Ok(found)
    }

    /// For a `state` that the commit `viewer` found.
    fn in_state(&self, state: &State, value: &Option<Bytes>, viewer: CommitId) -> Result<BTreeSet<Use>> {
        let (seen, mut found) = (self.seen_by(viewer)?, BTreeSet::new());
        for value in sides_like(state, value) {
            // A file's deletion may agree with a split's.
            let late = self.family.late_use(self.key, value);
            found.extend(late.clone());
            if late.is_some() && value.is_some() {
                continue;
            }
            let labels =
                state.sides(None).into_iter().filter(|it| it.value == *value).flat_map(|it| it.commits);
            let labels = labels.collect_vec();
            // A revert is named on the side that it uncovered, but did not write that.
            let is_named = |act: &&Act| labels.contains(&act.id.short()) && !act.lot.takes_a_use_back;
            let mut writers = seen.iter().copied().filter(is_named).collect_vec();
            if writers.is_empty() {
                writers = may_have_written(&seen, value);
            }
            // By field, a side also names the writes that gave it only fields on which all sides agree.
            let mut latest = BTreeSet::from_iter(self.uses.sight.latest(writers.iter().map(|act| act.id))?);
            // A join that only restates an absence replaces no other deletion.
            if value.is_none() && !labels.is_empty() {
                let others = writers.iter().filter(|act| act.kind != Kind::Join);
                latest.extend(self.uses.sight.latest(others.map(|act| act.id))?);
            }
            writers.retain(|act| latest.contains(&act.id) && !(late.is_some() && act.adds_sides()));
            // With no write that stands, the key is as it was before any change.
            found.extend((writers.is_empty() && late.is_none()).then_some(None));
            for act in writers {
                let rules = self.lineage_writers.contains(&act.id);
                found.extend(self.in_write(act, (&self.lineage_after(act.id)?, rules), value)?);
            }
        }
        Ok(found)
    }

    /// For a `value` that is credited to `act`. Its commit left that lineage, and `wrote` it or not.
    fn in_write(
        &self,
        act: &Act,
        (lineage, wrote): (&State, bool),
        value: &Option<Bytes>,
    ) -> Result<BTreeSet<Use>> {
        let key = self.key;
        // A disputed deletion has the record that it found as a side.
        if (act.is_a_deletion() || act.joins_a_deletion()) && value.is_some() {
            return self.in_state(&act.old, value, act.id);
        }
        // A ruling may since have cleared what a file noted there.
        let late = lineage.values().find_map(|side| Lineage::read(side.as_ref()).late_use(value));
        if let Some(late) = late.filter(|_| wrote && act.adds_sides()) {
            return Ok([late].into());
        }
        let uses = lineage.values().map(|side| Lineage::read(side.as_ref()).last_id().cloned());
        let uses = BTreeSet::from_iter(uses);
        // Its own change may since have been taken off the record.
        let changes = lineage.values().flat_map(|side| Lineage::read(side.as_ref()).changes).collect_vec();
        let made_it = |made: &Use| {
            let maker = self.family.maker(made).or(changes.iter().find(|it| Some(&it.id) == made.as_ref()));
            maker.map_or(made.is_some(), |change| change.after(key) == *value)
        };
        if uses.len() == 1 {
            Ok(uses)
        } else if wrote && !act.old.holds(value) && uses.iter().any(made_it) {
            Ok(uses.into_iter().filter(made_it).collect())
        } else {
            self.in_state(&act.old, value, act.id)
        }
    }

    fn seen_by(&self, viewer: CommitId) -> Result<Vec<&Act>> {
        let saw = |id| Ok(viewer == Act::DRAFT || self.uses.sight.saw(viewer, id)?);
        self.acts.iter().map(|act| saw(act.id).map(|saw| saw.then_some(act))).flatten_ok().collect()
    }

    fn lineage_after(&self, commit: CommitId) -> Result<State> {
        let (sight, mut writers) = (&self.uses.sight, BTreeSet::new());
        for &writer in &self.lineage_writers {
            writers.extend((writer == commit || sight.saw(commit, writer)?).then_some(writer));
        }
        past::settled(sight, &lineage_key(self.key), &writers)
    }
}

/// Among the standing `acts`. A record that merging has made is no write's value, and may owe something to any of them.
fn may_have_written<'a>(acts: &[&'a Act], value: &Option<Bytes>) -> Vec<&'a Act> {
    let in_force = acts.iter().filter(|act| !acts.iter().any(|later| later.targets.contains(&act.id)));
    let withdrawn = BTreeSet::from_iter(in_force.flat_map(|act| &act.targets));
    let mut found = acts.to_vec();
    found.retain(|act| act.targets.is_empty() && !withdrawn.contains(&act.id));
    // A piece that its own commit deleted is a join that changes nothing.
    let only_keeps_it = |act: &Act| act.adds_sides() && act.old.holds(value) && act.old != act.new;
    let gives_it = |act: &&Act| act.new.holds(value) && !only_keeps_it(act);
    if value.is_none() || found.iter().any(gives_it) {
        found.retain(gives_it);
    }
    found
}

/// The sides of `state` that `value` may have been made from.
pub(super) fn sides_like<'a>(state: &'a State, value: &Option<Bytes>) -> Vec<&'a Option<Bytes>> {
    state
        .values()
        .max_set_by_key(|side| (*side == value, is_same_land(side, value), side.is_some() == value.is_some()))
}

/// A change of Larch 0.4 is not in its children's lineages, so what was written on it seems to be of the use before.
fn with_unlisted_maker(family: &Family, key: &str, found: Use, value: &Option<Bytes>) -> Use {
    let makers = family.enders(key, &found).filter(|it| !it.is_listed_at(key));
    let makers = makers.filter(|it| value.is_some() || family.stands(it));
    let likeliest = makers.max_by_key(|it| (is_same_land(&it.after(key), value), family.stands(it)));
    likeliest.map(|it| it.id.clone()).or_else(|| found.clone())
}
