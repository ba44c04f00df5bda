//! Reading what commits do, key by key.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{CommitId, HeldCommit, KeysHeld, Mainline, Mark, Sight, State, Update};
use larch_records::encoding::{decode, digest, encode};
use larch_tree::Hash;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::days::{Day, date_of};
use super::limits::Effect;
use super::runs::KnownRuns;
use crate::Result;

/// A smaller commit is read again more cheaply than it is remembered.
const FEWEST_EDITS_REMEMBERED: u64 = 64;
const MOST_REMEMBERED: usize = 4096;

/// Answers that never change. A hold lasts for many steps of mainline, and each judges it again.
#[derive(Default)]
pub struct Findings {
    answers: Mutex<BTreeMap<Hash, Bytes>>,
    pub(super) runs: KnownRuns,
}

impl Findings {
    pub(super) fn get_or<T: Serialize + DeserializeOwned>(
        &self,
        question: impl Serialize,
        edits: u64,
        work_out: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        if edits < FEWEST_EDITS_REMEMBERED {
            return work_out();
        }
        let question = digest("larch review finding", &question);
        if let Some(known) = self.answers.lock().get(&question) {
            return decode(known);
        }
        let answer = work_out()?;
        let mut known = self.answers.lock();
        if known.len() == MOST_REMEMBERED {
            known.clear();
        }
        known.insert(question, encode(&answer));
        Ok(answer)
    }
}

/// What one commit does to one key, by the states that its author saw.
pub struct Write {
    pub key: Bytes,
    pub old: State,
    pub new: State,
    pub mark: Option<Mark>,
    pub effect: Effect,
}

impl Write {
    pub fn new(Update { key, old, new }: Update, mark: Option<Mark>) -> Write {
        larch_records::work::note(1);
        let effect = match (old.value(), new.value()) {
            (Some(_), None) => Effect::Deletes,
            // Withdrawing a deletion undoes somebody's work, which a new key does not.
            (None, Some(_)) if mark.as_ref().is_none_or(|it| it.targets().is_empty()) => Effect::Adds,
            // A child that was made and deleted takes nothing from mainline.
            (None, None) if mark == Some(Mark::Join) => Effect::Adds,
            _ => Effect::Overwrites,
        };
        Write { key, old, new, mark, effect }
    }

    /// Whether the commit does nothing to the key, though its saves may have.
    pub fn is_idle(&self) -> bool {
        self.mark.is_none() && self.old == self.new
    }

    /// The commits whose writes it withdraws.
    pub fn targets(&self) -> &[CommitId] {
        self.mark.as_ref().map_or(&[], Mark::targets)
    }
}

pub struct Evidence<'a> {
    pub sight: Sight<'a>,
    pub mainline: Mainline,
    pub findings: &'a Findings,
    pub(super) restoring_reverts: OnceCell<Vec<CommitId>>,
}

impl Evidence<'_> {
    pub fn write(&self, held: &HeldCommit, key: &Bytes) -> Result<Write> {
        let session = self.sight.session;
        let [old, new] = [held.change.before, held.change.after].map(|it| it.state(session, key));
        Ok(Write::new(Update { key: key.clone(), old: old?, new: new? }, Mark::of(session, held.marks, key)?))
    }

    /// The commits of which `held` withdraws any write.
    pub fn targets_of(&self, held: &HeldCommit) -> Result<BTreeSet<CommitId>> {
        self.findings.get_or(("targets", held.id), held.marks.len(), || {
            Mark::all_targets(self.sight.session, held.marks)
        })
    }

    /// How many keys its author had before it. Commits that delete nothing, and those of earlier releases, do not say.
    pub fn keys_before(&self, held: &HeldCommit) -> u64 {
        let signed = held.commit.rules.get::<KeysHeld>().ok().flatten();
        signed.map_or(self.mainline.version.contents.len(), |KeysHeld(keys)| keys)
    }

    /// The merged commits that make up one of `author`'s days.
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
