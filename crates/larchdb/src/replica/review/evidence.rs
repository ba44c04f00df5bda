//! Reading what commits do, key by key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Hash, KeyRange};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::days::{Day, date_of};
use super::limits::{Effect, Load};
use crate::Result;
use crate::encoding::{decode, digest, encode};
use crate::history::{CommitId, HeldCommit, KeysHeld, Mainline, Mark, Purpose, Sight};
use crate::replica::commits::Commits;

/// A smaller commit is read again more cheaply than it is remembered.
const FEWEST_EDITS_REMEMBERED: u64 = 256;
const MOST_REMEMBERED: usize = 4096;

/// Answers that never change. A hold lasts for many steps of mainline, and each judges it again.
#[derive(Default)]
pub struct Findings(Mutex<BTreeMap<Hash, Bytes>>);

impl Findings {
    fn get_or<T: Serialize + DeserializeOwned>(
        &self,
        question: impl Serialize,
        edits: u64,
        work_out: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        if edits < FEWEST_EDITS_REMEMBERED {
            return work_out();
        }
        let question = digest("larch review finding", &question);
        if let Some(known) = self.0.lock().get(&question) {
            return decode(known);
        }
        let answer = work_out()?;
        let mut known = self.0.lock();
        if known.len() == MOST_REMEMBERED {
            known.clear();
        }
        known.insert(question, encode(&answer));
        Ok(answer)
    }
}

pub struct Write {
    pub key: Bytes,
    pub effect: Effect,
    /// The commits whose writes it withdraws.
    pub targets: Vec<CommitId>,
}

pub struct Evidence<'a> {
    pub sight: Sight<'a>,
    pub mainline: Mainline,
    pub findings: &'a Findings,
}

impl Evidence<'_> {
    pub fn writes(&self, held: &HeldCommit, range: KeyRange) -> impl Iterator<Item = Result<Write>> {
        held.writes(self.sight.session, range).map(move |write| {
            let (key, update, targets) = write?;
            let effect = match update.map(|it| (it.old.value().is_some(), it.new.value().is_some())) {
                _ if self.are_own_and_pending(held, &targets)? => Effect::TakesBackOwn,
                Some((false, true)) => Effect::Adds,
                Some((true, false)) => Effect::Deletes,
                _ => Effect::Overwrites,
            };
            Ok(Write { key, effect, targets })
        })
    }

    fn are_own_and_pending(&self, held: &HeldCommit, targets: &[CommitId]) -> Result<bool> {
        for &target in targets {
            if self.sight.has_merged(held.ledger, target)?
                || self.sight.find(target)?.is_some_and(|it| it.author() != held.author())
            {
                return Ok(false);
            }
        }
        Ok(!targets.is_empty())
    }

    /// The commits that `held` rejects, or that it takes back before its author has seen them in mainline.
    pub fn withdrawn_by(&self, held: &HeldCommit) -> Result<BTreeSet<CommitId>> {
        if held.marks.is_empty() {
            return Ok(BTreeSet::new());
        }
        self.findings.get_or(("withdrawn", held.id), held.marks.len(), || {
            let (is_rejection, mut found) = (Purpose::of(&held.commit).rejected().is_some(), BTreeSet::new());
            for entry in held.marks.range(self.sight.session, KeyRange::ALL) {
                let mark = Mark::read(&entry?.1);
                if is_rejection || self.are_own_and_pending(held, mark.targets())? {
                    found.extend(mark.targets());
                }
            }
            Ok(found)
        })
    }

    /// The rejections of `author`'s work that are here.
    pub fn rejections_of(&self, author: &str) -> Result<Vec<Arc<HeldCommit>>> {
        let ids = Commits::rejections_of(self.sight.session, author)?;
        ids.into_iter().map(|id| self.sight.find(id)).flatten_ok().collect()
    }

    /// Those of `rejections` that `held` had not heard of, if it was made on any pending work.
    pub fn unheard_by(&self, held: &HeldCommit, rejections: &[Arc<HeldCommit>]) -> Result<Vec<CommitId>> {
        let mut unheard = Vec::new();
        for rejection in rejections.iter().filter(|_| !held.commit.parents.is_empty()) {
            unheard.extend((!self.sight.saw(held.id, rejection.id)?).then_some(rejection.id));
        }
        Ok(unheard)
    }

    /// Whether the write was made over a pending one that any of the `unheard` rejections withdraws.
    pub fn follows_rejected(&self, held: &HeldCommit, write: &Write, unheard: &[CommitId]) -> Result<bool> {
        for &rejection in unheard.iter().filter(|_| write.targets.is_empty()) {
            for target in self.targets_at(&*self.sight.commit(rejection)?, &write.key)? {
                if target.height < held.id.height && self.sight.descends_from(held, target)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn targets_at(&self, held: &HeldCommit, key: &[u8]) -> Result<Vec<CommitId>> {
        Ok(Mark::of(self.sight.session, held.marks, key)?.map_or(Vec::new(), |mark| mark.targets().into()))
    }

    /// The writes of `held` that `withdrawers` leave standing, and whether any of them follows a rejected one.
    pub fn standing(
        &self,
        held: &HeldCommit,
        withdrawers: &[CommitId],
        unheard: &[CommitId],
    ) -> Result<(Load, bool)> {
        let summary = &held.commit.summary;
        if held.marks.is_empty() && summary.tally.is_some() && withdrawers.is_empty() && unheard.is_empty() {
            return Ok((Load::at_most(summary), false));
        }
        self.findings.get_or(("standing", held.id, withdrawers, unheard), summary.edits, || {
            let (mut load, mut follows_rejected) = (Load::default(), false);
            for write in self.writes(held, KeyRange::ALL) {
                let write = write?;
                if !self.is_withdrawn(held, &write.key, withdrawers)? {
                    load.count(write.effect);
                    follows_rejected = follows_rejected || self.follows_rejected(held, &write, unheard)?;
                }
            }
            Ok((load, follows_rejected))
        })
    }

    fn is_withdrawn(&self, held: &HeldCommit, key: &[u8], withdrawers: &[CommitId]) -> Result<bool> {
        for &withdrawer in withdrawers {
            let withdrawer = self.sight.commit(withdrawer)?;
            let targets = self.targets_at(&withdrawer, key)?;
            // Only a rejection can withdraw a withdrawal.
            if targets.contains(&held.id)
                && (withdrawer.author() != held.author()
                    || self.are_own_and_pending(&withdrawer, &targets)?
                        && self.targets_at(held, key)?.is_empty())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// How many keys its author had before it. Commits that delete nothing, and those of earlier releases, do not say.
    pub fn keys_before(&self, held: &HeldCommit) -> u64 {
        let signed = held.commit.rules.get::<KeysHeld>().ok().flatten();
        signed.map_or(self.mainline.version.contents.len(), |KeysHeld(keys)| keys)
    }

    /// The merged commits that make up one of `author`'s days, with any that only add keys after the first of those.
    pub fn merged_on(&self, author: &str, date: u64, day: Day) -> Result<Vec<CommitId>> {
        self.findings.get_or(("merged", author, day), u64::MAX, || {
            let merged = self.mainline.ledger.commits(self.sight.session, &[]).rev();
            let recent = merged.take_while(|it| !matches!(it, Ok((id, _)) if id.height < day.lowest_height));
            recent
                .filter_map_ok(|(id, it)| (it.author == author && date_of(&it) == date).then_some(id))
                .collect()
        })
    }
}
