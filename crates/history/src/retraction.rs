//! Rules 15 and 17: what a commit says of the work that it takes back, besides its marks.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use itertools::Itertools;
use larch_tree::{KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::purpose::ShortId;
use super::rules::Rule;
use super::{Change, Commit, CommitId, Mark, Measured, Purpose, Sight};
use crate::{Error, Result};

/// The most commits that an [`Undone`] names, so that it fits among a commit's rules.
const MOST_RETRACTED: usize = 400;

/// Under this rule a rejection may mark a key with [`Mark::Cut`]. Merging reads none of the rule's data.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Retraction {
    /// Where Larch 0.4 took the slips to be, in the commits that also had other saves.
    slips: Vec<(ShortId, SaveSpan, SlipKind)>,
    pub undone: Undone,
}

impl From<Undone> for Retraction {
    fn from(undone: Undone) -> Retraction {
        Retraction { slips: Vec::new(), undone }
    }
}

impl Rule for Retraction {
    const TAG: u32 = 15;
}

impl Retraction {
    /// The saves that a rejection of Larch 0.4 took for the slip in `target`.
    pub fn slip_in(&self, target: CommitId) -> SaveSpan {
        self.slips.iter().find(|it| it.0 == target.into()).map_or(SaveSpan::ALL, |it| it.1)
    }

    pub fn of(commit: &Commit) -> Retraction {
        // A commit whose rules do not decode is refused as it arrives.
        commit.rules.get().ok().flatten().unwrap_or_default()
    }
}

/// Rule 17, under which a commit may mark a key with [`Mark::Omit`]. The author's own undo of just those saves then
/// counts as no write. A rejection that cancels a withdrawal leaves it the targets that are rejected too. Merging reads none of the rule's data.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct NamedSaves {
    /// If a rejection took only some keys of the saves that it named: the first commit, with its saves. Review holds
    /// the other keys of those saves, and of the rejection's later commits.
    pub narrowed: Option<(ShortId, SaveSpan)>,
}

impl Rule for NamedSaves {
    const TAG: u32 = 17;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum SlipKind {
    Deletions,
    Edits,
}

/// Consecutive saves of one commit, written as `4` or `4-20`. A commit numbers its saves from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveSpan {
    /// The number of the first.
    pub first: u32,
    /// The number of the last, which is included.
    pub last: u32,
}

impl SaveSpan {
    #[doc(hidden)]
    pub const ALL: SaveSpan = SaveSpan { first: 0, last: u32::MAX };

    /// Whether that save is one of them.
    pub fn contains(self, save: u32) -> bool {
        (self.first..=self.last).contains(&save)
    }

    #[doc(hidden)]
    pub fn joined(self, other: SaveSpan) -> SaveSpan {
        SaveSpan { first: self.first.min(other.first), last: self.last.max(other.last) }
    }
}

impl fmt::Display for SaveSpan {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}", [self.first, self.last].iter().dedup().format("-"))
    }
}

impl FromStr for SaveSpan {
    type Err = Error;

    fn from_str(text: &str) -> Result<SaveSpan> {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        match (first.trim().parse(), last.trim().parse()) {
            (Ok(first), Ok(last)) if first <= last => Ok(SaveSpan { first, last }),
            _ => Err(Error::Invalid(format!("{text:?} is not a span of saves, such as 4 or 4-20"))),
        }
    }
}

/// How many keys are added, deleted and changed.
pub type EditCounts = [u64; 3];

/// How a commit's withdrawals alter the totals of edits. The ledger has this, so a van counts as a depot does.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Undone {
    /// The part of the commit's own summary that only mirrors what it withdraws.
    pub own: EditCounts,
    pub targets: Vec<(ShortId, Correction)>,
}

/// What one commit's withdrawals make of another's edits.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Correction {
    pub gone: EditCounts,
    /// What stands in their place, or stands again.
    pub restored: EditCounts,
    /// A revert also takes the saves that a rejection had kept.
    pub is_revert: bool,
    /// A checksum of the keys. Two depots that reject the same edits give equal corrections, which count once.
    keys: u32,
}

impl Undone {
    /// For a commit that is about to be made with that `change` and those `marks`.
    pub fn by(
        sight: &Sight,
        purpose: &Purpose,
        &Measured { change, counts, .. }: &Measured,
        marks: Tree,
    ) -> Result<Undone> {
        // A summary has at least as many edits as the commit has marks.
        let (nodes, mut own) = (sight.session, [0, 0, marks.len().saturating_sub(counts.edits)]);
        let mut targets = BTreeMap::<CommitId, Correction>::new();
        for entry in marks.range(nodes, KeyRange::ALL) {
            let (key, mark) = entry.map(|(key, mark)| (key, Mark::read(&mark)))?;
            if mark.targets().is_empty() {
                continue;
            }
            // Whether the key was there before and after, if the change has it.
            let edit = |change: Change| -> Result<Option<[bool; 2]>> {
                let [old, new] =
                    [change.before, change.after].map(|it| it.contents.get_unloaded(nodes, &key));
                let [old, new] = [old?.is_some(), new?.is_some()];
                let is_edit = old != new || change.touches(nodes, std::slice::from_ref(&key))? == [true];
                Ok(is_edit.then_some([old, new]))
            };
            let (mirrored, [a, b, c, d, ..]) = (edit(change)?, larch_tree::Hash::of(&key).0);
            let mut correct = |id, gone, restored| {
                let correction = targets.entry(id).or_default();
                count(&mut correction.gone, gone);
                count(&mut correction.restored, restored);
                correction.is_revert = mark.withdraws_all_of(id)
                    && matches!(purpose, Purpose::Reverts(_) | Purpose::RevertsSome(_));
                correction.keys ^= u32::from_le_bytes([a, b, c, d]);
            };
            let mut is_accounted_for = false;
            for &id in mark.targets() {
                let Some(target) = sight.find(id)? else { continue };
                let (theirs, their_mark) = (edit(target.change)?, Mark::of(nodes, target.marks, &key)?);
                let beneath = their_mark.as_ref().map_or(&[][..], Mark::targets);
                let mut kept = None;
                if !mark.withdraws_all_of(id)
                    && let Some(writes) = target.writes_to(nodes, &key)?
                {
                    let standing = writes.standing_despite(std::slice::from_ref(&mark));
                    if standing == writes.saves.len() {
                        continue;
                    }
                    let state = writes.state_after(standing)?;
                    kept =
                        (state != writes.old).then(|| [&writes.old, &state].map(|it| it.value().is_some()));
                }
                is_accounted_for = true;
                correct(id, theirs.filter(|_| beneath.is_empty()), kept);
                for id in
                    beneath.iter().filter(|id| purpose.rejected().is_some() && !mark.targets().contains(id))
                {
                    correct(*id, None, sight.find(*id)?.map(|it| edit(it.change)).transpose()?.flatten());
                }
            }
            count(&mut own, mirrored.filter(|_| is_accounted_for));
        }
        let size = |it: &Correction| it.gone.iter().chain(&it.restored).sum::<u64>();
        let largest = targets
            .into_iter()
            .filter(|it| size(&it.1) > 0)
            .k_largest_by_key(MOST_RETRACTED, |it| (size(&it.1), it.0));
        Ok(Undone { own, targets: largest.map(|(id, it)| (id.into(), it)).collect() })
    }
}

fn count([added, deleted, changed]: &mut EditCounts, was_there: Option<[bool; 2]>) {
    match was_there {
        Some([false, true]) => *added += 1,
        Some([true, false]) => *deleted += 1,
        Some(_) => *changed += 1,
        None => {}
    }
}
