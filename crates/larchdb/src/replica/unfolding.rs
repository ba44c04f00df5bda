//! Giving a commit of their own to saves that were replaced before anything looked like a slip.
//!
//! The first saves of a slip that is made key by key look like any small corrections, so they [fold](super::folding).
//! Once the commit turns out to be one that an operator might take back, the log of moves still has what they replaced.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::beneath::Noted;
use super::folding::floor;
use super::rescue::unless_damaged;
use super::review::{Edition, Load};
use super::{HeadEdit, days, undo};
use crate::history::{Change, Version, plain_record};
use crate::tables::OWN_DAY;
use crate::{Result, Role};

/// A slip must be noticed while the log still has its first save.
const MOVES_BETWEEN_LOOKS: u64 = undo::MOST_MOVES / 2;

/// What a van has committed on one date. Beyond a limit of review, even its smallest commit is held.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OwnDay {
    date: u64,
    load: Load,
}
plain_record!(OwnDay);

/// The last save to a key, where that replaced a value which is in no commit.
struct Replacement {
    key: Bytes,
    /// It has that value.
    before: Version,
    /// The place of the save that wrote the value, among the small ones in the log.
    writer: Option<usize>,
}

struct Replaced {
    small_saves: Vec<Change>,
    replacements: Vec<Replacement>,
}

impl HeadEdit<'_> {
    /// Whether the saves must be sealed before so many `more`, or the log would soon lose some that need a commit.
    pub(super) fn must_unfold_before(&self, more: u64) -> Result<bool> {
        let looks = |moves: u64| moves / MOVES_BETWEEN_LOOKS;
        Ok(looks(self.head.moves) != looks(self.head.moves + more) && self.replaced_by_a_slip()?.is_some())
    }

    /// Commits the saves that a slip may have replaced, and leaves the rest unsealed.
    pub(super) fn unfold(&mut self) -> Result<()> {
        let Some(earlier) = unless_damaged(self.version_before_a_slip())?.flatten() else { return Ok(()) };
        let (rest, times) = (Change { before: earlier, after: self.head.working }, self.save_times()?);
        // A copy of the disk commits these saves on the same parents, so the first commit is its twin.
        self.noted = Some(Noted { stint: self.stint()?, times });
        (self.head.working, self.commits_before_the_moves) = (earlier, usize::MAX);
        self.commit_saves("Saves that were later replaced".into(), Vec::new())?;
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

    /// The last commit's version, with each replaced save. Those are whole, since a split makes no sense in part.
    fn version_before_a_slip(&self) -> Result<Option<Version>> {
        let Some(Replaced { small_saves, replacements }) = self.replaced_by_a_slip()? else {
            return Ok(None);
        };
        let (session, mut version) = (&self.session, self.head.sealed);
        for writer in BTreeSet::from_iter(replacements.iter().filter_map(|it| it.writer)) {
            version =
                version.apply(session, small_saves[writer].updates(session).map_ok(|it| (it.key, it.new)))?;
        }
        let states = replacements.iter().map(|it| Ok((it.key.clone(), it.before.state(session, &it.key)?)));
        version.apply(session, states).map(Some)
    }

    fn replaced_by_a_slip(&self) -> Result<Option<Replaced>> {
        if self.replica.role() != Role::Van || !self.head.has_saves() || !self.has_only_logged_saves() {
            return Ok(None);
        }
        let replaced = self.replaced()?;
        let is_due = !replaced.replacements.is_empty()
            && self.may_be_taken_back(&replaced.replacements)?
            && self.may_copy_saves
            && self.has_room_to_seal()?;
        Ok(is_due.then_some(replaced))
    }

    fn replaced(&self) -> Result<Replaced> {
        let (session, mut small_saves) = (&self.session, Vec::new());
        let (mut writers, mut last) = (BTreeMap::new(), BTreeMap::new());
        let saves = undo::unsealed_saves(session, &self.name, self.head.moves)?;
        for &save in saves.iter().filter(|_| saves.len() > 1) {
            // A larger save was given a commit to build on, if it replaced any.
            let most = floor(false) as usize;
            let keys: Vec<_> = save.updates(session).take(most).map_ok(|it| it.key).try_collect()?;
            if keys.len() == most {
                continue;
            }
            let were_saved =
                Change { before: self.head.sealed, after: save.before }.touches(session, &keys)?;
            for (key, was_saved) in keys.into_iter().zip(were_saved) {
                let writer = writers.insert(key.clone(), small_saves.len());
                last.insert(
                    key.clone(),
                    was_saved.then_some(Replacement { key, before: save.before, writer }),
                );
            }
            small_saves.push(save);
        }
        let mut replacements = Vec::new();
        for it in last.into_values().flatten() {
            let state = it.before.state(session, &it.key)?;
            replacements.extend((state.value().is_some() && !state.is_conflict()).then_some(it));
        }
        Ok(Replaced { small_saves, replacements })
    }

    /// Whether the saves are many enough for a slip, or pass a limit along with the day's commits.
    fn may_be_taken_back(&self, replacements: &[Replacement]) -> Result<bool> {
        let (session, mut load) = (&self.session, Load::default());
        let is_deleted = |it: &Replacement| Ok(self.head.working.state(session, &it.key)?.value().is_none());
        let deletes = replacements.iter().map(is_deleted).collect::<Result<Vec<_>>>()?.contains(&true);
        let (policy, so_far) = (Edition::policy_in(session)?, self.own_day()?.load);
        for update in self.unsealed().updates(session).filter_ok(|it| it.old.value().is_some()) {
            *if update?.new.value().is_none() { &mut load.deleted } else { &mut load.overwritten } += 1;
            let day = so_far.plus(load);
            let is_wipe =
                load.deleted >= floor(true) || policy.deletes.is_some_and(|most| day.deleted > most);
            if deletes && is_wipe
                || load.replaced() >= floor(false)
                || policy.edits.is_some_and(|most| day.replaced() > most)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
