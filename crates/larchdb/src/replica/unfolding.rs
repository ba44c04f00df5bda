//! Keeping the saves that a slip has replaced.
//!
//! A commit has only each key's last state and counts for one date. So rejecting a slip would also take the saves that it
//! had replaced. Once a commit turns out to be large enough for one, the log of moves still has those, and they get a
//! commit of their own beneath it.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::beneath::Noted;
use super::rescue::unless_damaged;
use super::review::{Edition, Load};
use super::{HeadEdit, days, undo};
use crate::history::superseded::parent_of;
use crate::history::{Change, HeldCommit, Update, Version, plain_record};
use crate::streams::batches;
use crate::tables::{COMMITS, OWN_DAY, SAVE_TIMES};
use crate::{Result, Role};

/// The message of a commit that is a part of the next one, as far as its crew knows.
const EARLIER_PART: &str = "Saves that were later replaced";
/// A smaller commit is taken for a slip only if it passes a limit of review.
const FEWEST_DELETIONS: u64 = 16;
const FEWEST_EDITS: u64 = 256;
/// A larger lookup would use the caller's rayon pool, and so could run another save while this one has the branch.
const MOST_IN_A_LOOKUP: usize = 512;
/// A slip must be noticed while the log still has its first save.
const MOVES_BETWEEN_LOOKS: u64 = undo::MOST_MOVES / 2;

/// What a van has committed on one date. Beyond a limit of review, even its smallest commit is held.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OwnDay {
    date: u64,
    load: Load,
}
plain_record!(OwnDay);

impl HeadEdit<'_> {
    /// Whether the saves so far need a commit before so many `more`: they are of another date, or the log would soon
    /// lose what a slip has replaced.
    pub(super) fn must_keep_saves(&self, more: u64) -> Result<bool> {
        let looks = |moves: u64| moves / MOVES_BETWEEN_LOOKS;
        let has_to_look = looks(self.head.moves) != looks(self.head.moves + more);
        let is_due = || {
            Ok((self.is_new_date()?
                || has_to_look && self.may_hide_saves()? && self.will_forget_a_replacement()?)
                && self.has_room_to_seal()?)
        };
        Ok(unless_damaged(is_due())? == Some(true))
    }

    /// Whether some key's last replacement may leave the log before the next look. A busy key's never does.
    fn will_forget_a_replacement(&self) -> Result<bool> {
        let saves = undo::unsealed_saves(&self.session, &self.name, self.head.moves)?;
        let (older, newer) = saves.split_at(saves.len().saturating_sub(MOVES_BETWEEN_LOOKS as usize / 2));
        let recent = newer.iter().flat_map(|&save| self.replacements(save).take(MOST_IN_A_LOOKUP));
        let recent: BTreeSet<_> = recent.map_ok(|it| it.key.to_vec()).try_collect()?;
        let old = older.iter().flat_map(|&save| self.replacements(save));
        old.process_results(|mut all| all.any(|it| !recent.contains(&it.key[..])))
    }

    /// Whether the unsealed saves were made on an earlier date.
    pub(super) fn is_new_date(&self) -> Result<bool> {
        let times = SAVE_TIMES.get(&self.session, &self.name)?.filter(|_| self.fresh.is_empty());
        Ok(times.is_some_and(|it| it.last / days(1) < self.replica.now() / days(1)))
    }

    /// The commit, after the one that was unfolded from it, if any. Its crew asked for one commit, and has only this id.
    /// A wipe stands alone, since taking it back must bring back what it deleted.
    pub(super) fn with_earlier_part(&self, last: HeldCommit) -> Result<Vec<HeldCommit>> {
        let [parent] = last.commit.parents[..] else { return Ok(vec![last]) };
        let summary = match COMMITS.get(&self.session, &parent)? {
            Some(held) => Some(held.commit.summary),
            None => self.head.mainline.ledger.summary(&self.session, parent)?,
        };
        let is_part = summary.is_some_and(|it| it.message == EARLIER_PART && it.author == last.author());
        let is_wipe = last.commit.summary.counts().deleted > last.commit.summary.edits / 2;
        Ok(if is_part && !is_wipe { vec![self.retained(parent)?, last] } else { vec![last] })
    }

    /// Commits the saves that a slip may have replaced, and leaves the rest unsealed.
    pub(super) fn unfold(&mut self) -> Result<()> {
        let Some(earlier) = unless_damaged(self.version_before_a_slip())?.flatten() else { return Ok(()) };
        let (rest, times) = (Change { before: earlier, after: self.head.working }, self.save_times()?);
        // A copy of the disk commits these saves on the same parents, so the first commit is its twin.
        self.noted = Some(Noted { stint: self.stint()?, times });
        (self.head.working, self.commits_before_the_moves) = (earlier, usize::MAX);
        self.commit_saves(EARLIER_PART.into(), Vec::new())?;
        self.head.working = match self.head.working {
            shown if shown == earlier => rest.after,
            shown => shown.apply(&self.session, rest.updates(&self.session).map_ok(|it| (it.key, it.new)))?,
        };
        (self.noted, self.commits_before_the_moves) = (Some(Noted { stint: None, times }), self.fresh.len());
        Ok(())
    }

    /// Counts this edit's commits towards the van's day.
    pub(super) fn note_own_day(&mut self) -> Result<()> {
        if self.replica.role() == Role::Van {
            let day = self.own_day()?;
            if day.load.replaced() > 0 {
                OWN_DAY.set(&mut self.batch, &(), &day);
            }
        }
        Ok(())
    }

    fn own_day(&self) -> Result<OwnDay> {
        let date = self.replica.now() / days(1);
        // A rejection also holds what follows a slip after midnight.
        let stored = OWN_DAY.get(&self.session, &())?.filter(|it| it.date == date || self.had_pending());
        let fresh = self.fresh.iter().map(|held| Load::of(&held.commit.summary));
        Ok(OwnDay { date, load: fresh.fold(stored.map(|it| it.load).unwrap_or_default(), Load::plus) })
    }

    fn unsealed(&self) -> Change {
        Change { before: self.head.sealed, after: self.head.working }
    }

    /// The last commit's version, with the last value that was replaced at each key.
    fn version_before_a_slip(&self) -> Result<Option<Version>> {
        if !(self.may_copy_saves && self.may_hide_saves()? && self.has_room_to_seal()?) {
            return Ok(None);
        }
        let (session, mut version) = (&self.session, self.head.sealed);
        for save in undo::unsealed_saves(session, &self.name, self.head.moves)? {
            // A split or join makes no sense in part.
            let keys: Vec<_> =
                save.updates(session).take(MOST_IN_A_LOOKUP).map_ok(|it| it.key).try_collect()?;
            version = match keys.len() < MOST_IN_A_LOOKUP && self.gives_a_lineage(save, &keys)? {
                true => version.apply(session, save.updates(session).map_ok(|it| (it.key, it.new)))?,
                false => version.apply(session, self.replacements(save).map_ok(|it| (it.key, it.old)))?,
            };
        }
        Ok(Some(version).filter(|it| ![self.head.sealed, self.head.working].contains(it)))
    }

    fn gives_a_lineage(&self, save: Change, keys: &[bytes::Bytes]) -> Result<bool> {
        let lineages = keys.iter().filter(|key| parent_of(key).is_some());
        let states = lineages.map(|key| save.after.state(&self.session, key));
        states.process_results(|mut all| all.any(|it| it.value().is_some()))
    }

    /// The updates with which `save` replaced a value that is in no commit.
    fn replacements(&self, save: Change) -> impl Iterator<Item = Result<Update>> {
        let (session, earlier) = (&self.session, Change { before: self.head.sealed, after: save.before });
        let updates = (earlier.before != earlier.after).then(|| save.updates(session)).into_iter().flatten();
        let updates = updates.filter_ok(|it| it.old.value().is_some() && !it.old.is_conflict());
        let found = batches(updates, Update::weight).map(move |batch| {
            let batch = batch?;
            let keys = batch.iter().map(|it| it.key.clone()).collect_vec();
            let parts = keys.chunks(MOST_IN_A_LOOKUP).map(|part| earlier.touches(session, part));
            let were_saved: Vec<_> = parts.flatten_ok().collect::<Result<_>>()?;
            Ok(batch.into_iter().zip(were_saved).filter_map(|(it, was_saved)| was_saved.then_some(it)))
        });
        found.flatten_ok()
    }

    /// Whether a van's saves have replaced each other, and are many enough for a slip or pass the day's limit.
    fn may_hide_saves(&self) -> Result<bool> {
        if self.replica.role() != Role::Van || !self.head.has_saves() || !self.has_only_logged_saves() {
            return Ok(false);
        }
        let (session, mut load) = (&self.session, Load::default());
        let saves = undo::unsealed_saves(session, &self.name, self.head.moves)?;
        let mut replacements = saves.into_iter().flat_map(|save| self.replacements(save)).peekable();
        if replacements.peek().is_none() {
            return Ok(false);
        }
        let deletes = replacements.process_results(|mut all| all.any(|it| it.new.value().is_none()))?;
        let (policy, so_far) = (Edition::policy_in(session)?, self.own_day()?.load);
        for update in self.unsealed().updates(session).filter_ok(|it| it.old.value().is_some()) {
            *if update?.new.value().is_none() { &mut load.deleted } else { &mut load.overwritten } += 1;
            let day = so_far.plus(load);
            let is_wipe =
                load.deleted >= FEWEST_DELETIONS || policy.deletes.is_some_and(|most| day.deleted > most);
            if deletes && is_wipe
                || load.replaced() >= FEWEST_EDITS
                || policy.edits.is_some_and(|most| day.replaced() > most)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A save must not fail for want of room for the commit's copy of the earlier ones.
    fn has_room_to_seal(&self) -> Result<bool> {
        let (room, updates) = (self.replica.room(), self.unsealed().updates(&self.session));
        let bytes = || updates.map_ok(|it| it.weight() as u64).sum::<Result<u64>>();
        Ok(!room.is_tight_with(0)? && !room.is_tight_with(2 * bytes()?)?)
    }
}
