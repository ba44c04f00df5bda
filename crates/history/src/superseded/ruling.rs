//! What else must change when a conflict over a split or join is resolved, so that no land is lost or doubled.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;

use super::family::Family;
use super::{Lineage, Succession, Use, Uses, is_same_land, lineage_key};
use crate::{Error, Result, State};

/// The states that follow from resolving some conflicts. It reads keys through `state`, and then through its own writes.
pub struct Ruling<'a, F> {
    state: F,
    uses: &'a Uses<'a>,
    author: &'a str,
    pub writes: BTreeMap<Bytes, State>,
    /// The uses of the sides that it has given to records.
    placed: BTreeMap<(String, Option<Bytes>), BTreeSet<Use>>,
    /// The work that goes, though the conflict did not show it, in words.
    pub dropped: BTreeSet<String>,
}

/// One decision on a family.
struct Decision<'a> {
    /// The key whose lineage was resolved.
    asked: &'a str,
    before: &'a Family,
    after: Family,
    carriers: BTreeSet<String>,
}

impl<'a, F: Fn(&[u8]) -> Result<State>> Ruling<'a, F> {
    pub fn new(state: F, uses: &'a Uses<'a>, author: &'a str) -> Self {
        let (writes, placed, dropped) = Default::default();
        Ruling { state, uses, author, writes, placed, dropped }
    }

    pub fn state(&self, key: &[u8]) -> Result<State> {
        self.writes.get(key).cloned().map_or_else(|| (self.state)(key), Ok)
    }

    /// Resolves the lineage of `key` for `chosen`. Its changes stand, with all that they rest on. The key's other changes
    /// are taken back, with all that rests on them.
    pub fn resolve(&mut self, key: &str, chosen: &Lineage) -> Result<()> {
        let before = self.uses.family(key, |key| self.state(key))?;
        let (sides, winners) = (before.sides(key), chosen.ids().cloned().collect_vec());
        if !winners.is_empty() && !sides.iter().any(|side| side.ids().take(winners.len()).eq(&winners)) {
            return Err(Error::Invalid(format!(
                "the lineage of {key:?} can be resolved only for one of its sides"
            )));
        }
        let is_shared = |id: &String| sides.iter().all(|side| side.ids().contains(id));
        let losers = before.at(key).filter(|it| it.is_listed_at(key) && !winners.contains(&it.id));
        let (losers, mut after) = (losers.map(|it| it.id.clone()).collect(), before.clone());
        if !after.decide(winners.iter().filter_map(|id| before.known(key, Some(id))).collect(), losers) {
            return Err(cannot_stand(key));
        }

        let is_shown = |change: &Succession| sides.iter().any(|side| side.ids().contains(&change.id));
        let mut keys = BTreeSet::from([key]);
        for change in before.changes.values() {
            let (stood, stands) = (before.stands(change), after.stands(change));
            if stood != stands || is_shown(change) && !is_shared(&change.id) {
                before.require_in_reach(change)?;
                keys.extend(change.keys().map(String::as_str));
            }
            let is_told_whole = sides.iter().any(|side| side.changes.iter().any(|it| it.id == change.id));
            if !stood && stands && !self.may_stand_again([&before, &after], change)? {
                return Err(cannot_stand(key));
            }
            if stood && !stands && !is_told_whole {
                self.dropped.insert(format!("the change by which {}", change.in_words()));
            }
        }
        let decision = Decision { asked: key, before: &before, carriers: after.carriers_of_edits(), after };
        for key in keys {
            let record = self.state(key.as_bytes())?;
            if let Some(now) = decision.after.use_now(key) {
                self.settle_record(&decision, key, &now)?;
            }
            let has_changed = !self.state(key.as_bytes())?.reads_like(&record);
            self.settle_lineage(&decision, key, has_changed)?;
        }
        Ok(())
    }

    /// Follows up the choice of a value for a record that was in conflict. If that is of another use than the key's
    /// lineage says, then which changes stand is a conflict too.
    pub fn keep_side(&mut self, key: &str, chosen: &Option<Bytes>) -> Result<()> {
        let is_one_outline = self.state(key.as_bytes())?.values().all(|it| is_same_land(it, chosen));
        let family = match self.uses.family(key, |key| self.state(key)) {
            // A device needs no relatives of a lot to choose between edits that leave its outline alone.
            Err(Error::NotHeld(_)) if is_one_outline => return Ok(()),
            Ok(family) if is_one_outline && !family.is_whole() => return Ok(()),
            family => family?,
        };
        if self.overrule_old_rivals(&family, key, chosen)? {
            return Ok(());
        }
        let (uses, now) = (self.uses_of(&family, key, chosen)?, family.use_now(key));
        // Where an edit agrees with what a change left, the edit is what was chosen.
        let is_an_edit = |it: &&Use| family.maker(it).is_none_or(|change| change.after(key) != *chosen);
        let uses =
            uses.iter().max_set_by_key(|it| (is_an_edit(it), !is_an_edit(it) && now.as_ref() == Some(it)));
        if uses.is_empty() {
            return Err(needs_a_depot(key));
        }
        let mut lineage = self.state(&lineage_key(key))?;
        let settled = now.filter(|_| !lineage.is_conflict());
        if uses.iter().all(|found| settled.as_ref() == Some(found))
            && let Some(deleted) = self.uses.hidden_deletion(&family, key)?
            && settled.as_ref() != Some(&deleted)
        {
            if deleted.is_some() && family.maker(&deleted).is_none() {
                self.drop_an_undone_deletion(key);
            } else {
                let other = family.lineage_to(key, &deleted).value();
                let noted = Lineage::read(lineage.value()).with_late_side(&None, deleted).value();
                self.writes.insert(lineage_key(key), State::Settled(noted).joined(&other, self.author));
                return Ok(());
            }
        }
        for found in uses.into_iter().filter(|found| settled.as_ref() != Some(found)) {
            if found.is_some() && family.maker(found).is_none() {
                chosen.as_ref().map_or(Ok(()), |_| Err(cannot_stand(key)))?;
                self.drop_an_undone_deletion(key);
                continue;
            }
            // Only its parents' lineages can offer a change of Larch 0.4.
            if let Some(parent) =
                family.maker(found).filter(|it| !it.is_listed_at(key)).and_then(|it| it.parents().next())
            {
                if !family.sides(parent).iter().flat_map(Lineage::ids).any(|id| Some(id) == found.as_ref()) {
                    let (stored, side) =
                        (self.state(&lineage_key(parent))?, family.lineage_to(parent, found));
                    self.writes.insert(lineage_key(parent), stored.joined(&side.value(), self.author));
                }
                continue;
            }
            let side = family.lineage_to(key, found);
            let last = |side: &Lineage| family.known(key, side.last_id());
            if !family.sides(key).iter().any(|other| last(other) == last(&side)) {
                // Once it is settled, nothing else tells a van that the absence is that lot's deletion.
                let side = if chosen.is_none() { side.with_late_side(chosen, found.clone()) } else { side };
                lineage = lineage.joined(&side.value(), self.author);
                self.writes.insert(lineage_key(key), lineage.clone());
            }
        }
        if let ([only], false) = (family.sides(key), lineage.is_conflict())
            && !only.late_sides.is_empty()
        {
            let cleared = Lineage { late_sides: BTreeMap::new(), ..only.clone() };
            self.writes.insert(lineage_key(key), State::Settled(cleared.value()));
        }
        Ok(())
    }

    fn drop_an_undone_deletion(&mut self, key: &str) {
        self.dropped.insert(format!("the deletion of {key}, which was a piece of an undone change"));
    }

    /// Changes of Larch 0.4 that gave a child the same key conflict only in that record. So choosing its side takes the
    /// others back. False if the key has no such rivals.
    fn overrule_old_rivals(&mut self, family: &Family, key: &str, chosen: &Option<Bytes>) -> Result<bool> {
        let found = family.undisputed(key).0;
        let rivals = family.enders(key, &found).filter(|it| family.stands(it)).collect_vec();
        let is_in_a_lineage = |it: &&Succession| it.parents().any(|key| family.sides(key).len() > 1);
        if rivals.len() < 2
            || rivals.iter().any(|it| it.is_listed_at(key))
            || rivals.iter().all(is_in_a_lineage)
        {
            return Ok(false);
        }
        let Ok(winner) = rivals.iter().filter(|it| is_same_land(&it.after(key), chosen)).exactly_one() else {
            return Err(Error::Invalid(format!(
                "several splits or joins gave a child the key {key:?}, and nothing tells which of them that side is of; \
                 revert all but one"
            )));
        };
        for loser in rivals.iter().filter(|it| it.id != winner.id) {
            let Some(parent) = loser.parents().next() else { continue };
            self.resolve(parent, &family.lineage_to(parent, &family.use_before(loser, parent)))?;
            self.dropped.insert(format!("the change by which {}", loser.in_words()));
        }
        self.writes.remove(key.as_bytes());
        Ok(true)
    }

    /// Whether a change that is to stand again would bring back no edit that was reverted with it, and hide no later one.
    fn may_stand_again(&self, [family, after]: [&Family; 2], change: &Succession) -> Result<bool> {
        let is_reverted =
            |key: &String| family.sides(key).iter().any(|side| side.reverted.contains(&change.id));
        let is_reverted = change.parents().any(is_reverted);
        for key in change.keys().filter(|key| is_reverted && change.is_listed_at(key)) {
            let made = Some(change.id.clone());
            let mut is_built_on = after.enders(key, &made).any(|it| after.stands(it));
            for side in self.state(key.as_bytes())?.values().filter(|_| change.folded.includes(key)) {
                is_built_on |= self.uses_of(family, key, side)?.contains(&made);
            }
            if change.folded.includes(key) && !is_built_on {
                return Ok(false);
            }
            let found = family.use_before(change, key);
            let is_there = family.maker(&found).is_none_or(|maker| family.stands(maker));
            let rival = family.enders(key, &found).find(|it| family.stands(it));
            let has_it = match rival {
                Some(rival) => rival.before(key) == change.before(key),
                None if is_there => {
                    let mut own = Vec::new();
                    for side in self.state(key.as_bytes())?.values() {
                        own.extend(self.uses_of(family, key, side)?.contains(&found).then(|| side.clone()));
                    }
                    own.is_empty() || own.contains(&change.before(key))
                }
                None => true,
            };
            if !has_it {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn uses_of(&self, family: &Family, key: &str, value: &Option<Bytes>) -> Result<BTreeSet<Use>> {
        if let Some(uses) = self.placed.get(&(key.to_owned(), value.clone())) {
            return Ok(uses.clone());
        }
        let is_listed = |id: &String| family.sides(key).iter().all(|side| side.ids().contains(id));
        let on_record = |found: Use| match found {
            Some(id) if is_listed(&id) => family.known(key, Some(&id)),
            other => other,
        };
        Ok(self.uses.of(family, key, value)?.into_iter().map(on_record).collect())
    }

    /// Leaves the key with its values for the use `now`. Any other value that is somebody's edit stays, as a side.
    fn settle_record(&mut self, decision: &Decision, key: &str, now: &Use) -> Result<()> {
        let (state, due) = (self.state(key.as_bytes())?, decision.values_for(key, now));
        let (mut own, mut strays, mut loses_a_deletion) = (Vec::new(), Vec::new(), false);
        for side in state.values() {
            let uses = self.uses_of(decision.before, key, side)?;
            // It may be somebody's deletion, which must not be dropped, or a change's, which must not pass for one.
            if side.is_none() && uses.is_empty() && (state.is_conflict() || !due.contains(side)) {
                return Err(needs_a_depot(key));
            }
            let is_an_edit =
                uses.is_empty() || uses.iter().any(|it| it != now && !decision.accounts_for(key, it, side));
            if uses.contains(now) || due.contains(side) {
                own.push(side.clone());
                loses_a_deletion |= is_an_edit && side.is_none() && !uses.is_empty();
            } else if is_an_edit {
                strays.push(side.clone());
            }
            self.placed.insert((key.to_owned(), side.clone()), uses);
        }
        // A change that has fallen may hold an edit that was saved in its commit, and that no side has.
        let base = state.base().filter(|_| state.is_conflict());
        let mut restored = decision.found_by_losers(key, now);
        restored.retain(|value| base.as_ref().is_some_and(|base| base != value) && !own.contains(value));
        let uncovered = match decision.only_reverted(key, now).filter(|_| own.is_empty()) {
            Some(change) => self.uses.before_the_revert_of(change, key)?,
            None => None,
        };
        if own.is_empty() && decision.found_by_losers(key, now).is_empty() {
            decision.after.maker(now).map_or(Ok(()), |maker| decision.after.require_in_reach(maker))?;
        }
        own.extend(if own.is_empty() { uncovered.map_or(due, |value| vec![value]) } else { restored });
        let is_noted_as_deleted =
            !state.is_conflict() && decision.before.late_use(key, &None).as_ref() == Some(now);
        if !own.contains(&None)
            && (is_noted_as_deleted || state == State::Settled(None) && self.uses.was_also_deleted(key)?)
        {
            own.push(None);
        }
        self.dropped.extend(decision.drops_a_deletion_of(key).then(|| format!("the deletion of {key}")));
        if key != decision.asked {
            if loses_a_deletion && state.is_conflict() {
                return Ok(());
            }
            self.dropped.extend(decision.drops_an_edit_of(key).then(|| format!("an edit of {key}")));
        }
        self.dropped.extend(loses_a_deletion.then(|| format!("the deletion of {key}")));
        for value in &own {
            let placed = self.placed.entry((key.to_owned(), value.clone())).or_insert([now.clone()].into());
            // An absence that a van cannot place may still be somebody's deletion.
            if value.is_some() || !placed.is_empty() {
                *placed = [now.clone()].into();
            }
        }
        let sides = [own, strays].concat();
        let joined = sides.iter().fold(state.clone(), |state, side| state.joined(side, self.author));
        let left = joined.without(&state.values().filter(|side| !sides.contains(side)).collect_vec());
        // No commit can just take some sides out of a conflict.
        if left != state && (!left.is_conflict() || joined != state) {
            self.writes.insert(key.to_owned().into(), left);
        }
        Ok(())
    }

    /// What a van that resolves the record could not tell. If the absence is also somebody's deletion, it stands for that.
    fn use_of_an_absence(&self, decision: &Decision, key: &str, side: &Option<Bytes>) -> Option<Use> {
        let uses = self.placed.get(&(key.to_owned(), None)).filter(|_| side.is_none())?;
        let now = decision.after.use_now(key)?;
        let deletions = uses.iter().filter(|it| **it != now && !decision.accounts_for(key, it, side));
        // A fallen change's absence can stay as a side, since no commit can just take one out.
        let made = if uses.contains(&now) { Some(&now) } else { uses.iter().exactly_one().ok() };
        deletions.at_most_one().ok()?.or(made).cloned()
    }

    fn settle_lineage(&mut self, decision: &Decision, key: &str, has_new_record: bool) -> Result<()> {
        let (family, stored) = (&decision.after, self.state(&lineage_key(key))?);
        let (sides, is_decided) = (family.sides(key), family.use_now(key).is_some() || key == decision.asked);
        let mut lineage = family.lineage_to(key, &family.undisputed(key).0);
        for change in family.at(key).filter(|it| !family.stands(it)) {
            lineage.note_overruled(key, change);
        }
        let reverted = sides.iter().flat_map(|side| &side.reverted).filter(|id| family.fallen.contains(*id));
        lineage.reverted = reverted.cloned().collect();
        let record = self.state(key.as_bytes())?;
        for side in record.values().filter(|_| record.is_conflict() || !is_decided) {
            let used = family.late_use(key, side).or_else(|| self.use_of_an_absence(decision, key, side));
            lineage = used.into_iter().fold(lineage, |it, used| it.with_late_side(side, used));
        }
        // The last change may owe its standing to this ruling, and then cannot be reverted alone.
        let leaves_no_trace = |it: &Succession| match (decision.before.stands(it), family.stands(it)) {
            (false, true) => Some(&it.id) != lineage.last_id(),
            (true, false) => sides.iter().any(|side| side.overruled.contains(it)),
            _ => false,
        };
        let upholds = family.at(key).any(leaves_no_trace);
        let count = sides.iter().filter_map(|side| side.retold).max();
        let next = Some(count.unwrap_or(0).wrapping_add(1));
        let state = match sides {
            [only] if is_decided => {
                lineage.retold = count;
                if upholds || lineage == *only && has_new_record {
                    lineage.retold = next;
                }
                State::Settled(lineage.value())
            }
            _ if is_decided => {
                State::Settled(Lineage { retold: next.filter(|_| upholds), ..lineage }.value())
            }
            // One more side keeps the conflict open, if another replica meanwhile chooses a change that has fallen.
            [_, _, ..] if family.at(key).any(|it| family.stands(it) != decision.before.stands(it)) => {
                stored.clone().joined(&lineage.value(), self.author)
            }
            _ => return Ok(()),
        };
        self.writes.extend((state != stored).then(|| (lineage_key(key), state)));
        Ok(())
    }
}

impl Decision<'_> {
    fn has_just_fallen(&self, change: &Succession) -> bool {
        self.before.stands(change) && !self.after.stands(change)
    }

    /// What the changes that fall now had found under the key, in that use.
    fn found_by_losers(&self, key: &str, found: &Use) -> Vec<Option<Bytes>> {
        let losers = self.after.enders(key, found).filter(|it| self.has_just_fallen(it));
        let values =
            |it: &Succession| [Some(it.before(key)), it.folded.deleted.contains(key).then_some(None)];
        losers.flat_map(values).flatten().unique().collect()
    }

    /// The key's only reverted change, if that alone has ended the use, and the use has stood all along.
    fn only_reverted(&self, key: &str, found: &Use) -> Option<&String> {
        let reverted = self.after.sides(key).iter().flat_map(|side| &side.reverted).all_equal_value().ok()?;
        let ender = self.after.enders(key, found).exactly_one().ok()?;
        let has_stood = self.before.maker(found).is_none_or(|it| self.before.stands(it));
        (ender.id == *reverted && has_stood).then_some(reverted)
    }

    /// What the key is to have in that use, if it has no value for it. There are several if the changes disagree.
    fn values_for(&self, key: &str, now: &Use) -> Vec<Option<Bytes>> {
        let (found, family) = (self.found_by_losers(key, now), &self.after);
        if !found.is_empty() {
            return found;
        }
        if let Some(maker) = family.maker(now) {
            return vec![maker.after(key)];
        }
        let is_reverted = |id| family.sides(key).iter().any(|side| side.reverted.contains(id));
        let enders = family.enders(key, now).min_set_by_key(|it| is_reverted(&it.id));
        enders.into_iter().map(|it| it.before(key)).pad_using(1, |_| None).unique().collect()
    }

    /// Whether nobody's work is lost if `value` goes, which the key had in a use that is not its present one.
    fn accounts_for(&self, key: &str, found: &Use, value: &Option<Bytes>) -> bool {
        let (family, maker) = (&self.after, self.after.maker(found));
        let is_as_made = maker.is_some_and(|it| it.after(key) == *value);
        match family.enders(key, found).find(|it| family.stands(it)) {
            Some(next) => {
                next.before(key) == *value || is_as_made && (value.is_none() || next.before(key).is_some())
            }
            None => {
                let holds_an_edit =
                    |it: &Succession| it.folded.edited.contains(key) || self.carriers.contains(&it.id);
                is_as_made && (value.is_none() || !maker.is_some_and(holds_an_edit))
            }
        }
    }

    /// Whether a change that falls now may have deleted a lot that its rival has moved, or whose maker has fallen.
    fn drops_a_deletion_of(&self, key: &str) -> bool {
        let family = &self.after;
        let mut losers =
            family.at(key).filter(|it| self.has_just_fallen(it) && it.folded.deleted.contains(key));
        losers.any(|loser| {
            let found = family.use_before(loser, key);
            family.enders(key, &found).any(|it| family.stands(it))
                || family.maker(&found).is_some_and(|it| !family.stands(it))
        })
    }

    /// Whether a change that falls now had found the key otherwise than the rival that stands, or than it was made.
    fn drops_an_edit_of(&self, key: &str) -> bool {
        let family = &self.after;
        family.at(key).filter(|it| self.has_just_fallen(it)).any(|loser| {
            let (found, had) = (family.use_before(loser, key), loser.before(key));
            let was_deleted =
                family.maker(&found).is_some_and(|it| !family.stands(it) && it.after(key).is_some());
            was_deleted && had.is_none()
                || family.enders(key, &found).any(|it| family.stands(it) && it.before(key) != had)
        })
    }
}

fn needs_a_depot(key: &str) -> Error {
    Error::Invalid(format!(
        "{key:?} has stood for different lots, and only a depot can tell which of them that side is of; resolve it on a \
         depot"
    ))
}

fn cannot_stand(key: &str) -> Error {
    Error::Invalid(format!(
        "that side of {key:?} rests on work that was taken back, or that has lost a conflict over another record; copy \
         what you need from it, and choose another side"
    ))
}
