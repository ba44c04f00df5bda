//! Which work a policy holds. Nothing here reads a disk or a clock.

use std::collections::BTreeSet;

use larch_history::Summary;
use larch_records::HoldReason;
use serde::{Deserialize, Serialize};

/// In a large store, a whole district is a small share of the keys. So no share excuses more deletions than this, or
/// than ten times the policy's number if that is higher.
const MOST_DELETES_EXCUSED: u64 = 10_000;

/// Which work of crews the depots hold for an operator. Limits apply to one crew's saves of one date, in UTC.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReviewPolicy {
    /// Hold work that deletes more keys than this,
    pub deletes: Option<u64>,
    /// if that is also more than this percentage of the keys that the crew had, or than
    /// [`deletes_at_any_share`](ReviewPolicy::deletes_at_any_share).
    pub deletes_percent: u8,
    /// Hold work that deletes, overwrites or withdraws more keys than this.
    pub edits: Option<u64>,
    /// Hold all the work of these members.
    pub members: BTreeSet<String>,
}

/// What a new fleet starts with.
impl Default for ReviewPolicy {
    fn default() -> ReviewPolicy {
        ReviewPolicy { deletes: Some(1000), deletes_percent: 25, edits: Some(75_000), ..ReviewPolicy::OFF }
    }
}

/// What a commit does to one key.
#[derive(Clone, Copy, PartialEq)]
pub enum Effect {
    Adds,
    Deletes,
    Overwrites,
}

/// A commit's writes, counted by their effects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub added: u64,
    pub deleted: u64,
    pub overwritten: u64,
}

impl Effect {
    /// Whether a write with this effect is part of what is held against its commit.
    pub(crate) fn counts_for(self, reason: HoldReason) -> bool {
        Load::from(self).counts_for(reason)
    }
}

impl From<Effect> for Load {
    fn from(effect: Effect) -> Load {
        let count = |kind| u64::from(effect == kind);
        Load {
            added: count(Effect::Adds),
            deleted: count(Effect::Deletes),
            overwritten: count(Effect::Overwrites),
        }
    }
}

impl Load {
    pub(super) fn counts_for(self, reason: HoldReason) -> bool {
        match reason {
            HoldReason::Deletes(_) => self.deleted > 0,
            HoldReason::Edits(_) => self.replaced() > 0,
            _ => reason == HoldReason::Member && self != Load::default(),
        }
    }

    /// By its summary. That is exact for a commit with no marks, unless Larch 0.1 made it.
    pub fn of(Summary { edits, tally, .. }: &Summary) -> Load {
        let (added, deleted) = tally.map_or((0, *edits), |it| (it.added, it.deleted));
        Load { added, deleted, overwritten: edits.saturating_sub(added).saturating_sub(deleted) }
    }

    /// The same for a commit that may have so many `withdrawals`. A summary can take those for new keys.
    pub fn at_most(summary: &Summary, withdrawals: u64) -> Load {
        let load = Load::of(summary);
        Load { overwritten: load.overwritten.saturating_add(load.added.min(withdrawals)), ..load }
    }

    pub fn minus(self, other: Load) -> Load {
        Load {
            added: self.added.saturating_sub(other.added),
            deleted: self.deleted.saturating_sub(other.deleted),
            overwritten: self.overwritten.saturating_sub(other.overwritten),
        }
    }

    pub fn plus(self, other: Load) -> Load {
        Load {
            added: self.added.saturating_add(other.added),
            deleted: self.deleted.saturating_add(other.deleted),
            overwritten: self.overwritten.saturating_add(other.overwritten),
        }
    }

    /// How many values it does away with.
    pub fn replaced(self) -> u64 {
        self.deleted.saturating_add(self.overwritten)
    }
}

/// What one author has done on one date.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Totals {
    deleted: u64,
    /// Deletions that passed a limit by themselves count only if they stand, or the day's good edits would be held too.
    edits: u64,
}

impl ReviewPolicy {
    /// Holds nothing. A fleet that was founded by Larch 0.2 or earlier has this until it chooses another.
    pub const OFF: ReviewPolicy =
        ReviewPolicy { deletes: None, deletes_percent: 0, edits: None, members: BTreeSet::new() };

    /// Whether it holds nothing.
    pub fn is_off(&self) -> bool {
        self.deletes.is_none() && self.edits.is_none() && self.members.is_empty()
    }

    /// A policy that holds whatever either does.
    pub(crate) fn and(mut self, mut other: ReviewPolicy) -> ReviewPolicy {
        let mut members = std::mem::take(&mut self.members);
        members.extend(std::mem::take(&mut other.members));
        let both = [&self, &other].into_iter();
        let shares = both.clone().filter_map(|it| it.deletes.and(Some(it.deletes_percent)));
        ReviewPolicy {
            deletes: both.clone().filter_map(|it| it.deletes).min(),
            deletes_percent: shares.min().unwrap_or_default(),
            edits: both.filter_map(|it| it.edits).min(),
            members,
        }
    }

    /// More deletions than this are held, however small a share of the keys they are.
    pub fn deletes_at_any_share(&self) -> Option<u64> {
        let excused = |most: u64| most.saturating_mul(10).max(MOST_DELETES_EXCUSED);
        self.deletes.map(|most| if self.deletes_percent == 0 { most } else { excused(most) })
    }

    /// The limit that a commit with that `load` passes. Its author had `keys` just before it.
    pub(super) fn passed_limit(&self, before: Totals, load: Load, keys: u64) -> Option<HoldReason> {
        let after = self.totals_after(before, load, 0, keys);
        if after.edits > before.edits && self.is_too_much(after.edits) {
            return Some(HoldReason::Edits(before.edits + load.replaced()));
        }
        self.deletes_too_many(before, load, keys).then_some(HoldReason::Deletes(after.deleted))
    }

    /// The totals after such a commit, if `standing` of its deletions reach mainline.
    pub(super) fn totals_after(&self, before: Totals, load: Load, standing: u64, keys: u64) -> Totals {
        let counted = if self.deletes_too_many(before, load, keys) { standing } else { load.deleted };
        Totals { deleted: before.deleted + load.deleted, edits: before.edits + load.overwritten + counted }
    }

    fn deletes_too_many(&self, before: Totals, load: Load, keys: u64) -> bool {
        let deleted = before.deleted + load.deleted;
        load.deleted > 0
            && (self.is_wipe(deleted, keys.saturating_add(before.deleted)) || self.is_too_much(deleted))
    }

    /// Whether any commit could pass a limit, on a day with that `load` in all.
    pub(crate) fn may_hold(&self, load: Load, fewest_keys: u64) -> bool {
        self.is_wipe(load.deleted, fewest_keys) || self.is_too_much(load.replaced())
    }

    fn is_wipe(&self, deleted: u64, keys: u64) -> bool {
        self.deletes.is_some_and(|most| deleted > most)
            && u128::from(deleted) * 100 > u128::from(keys) * u128::from(self.deletes_percent)
            || self.deletes_at_any_share().is_some_and(|most| deleted > most)
    }

    fn is_too_much(&self, edits: u64) -> bool {
        self.edits.is_some_and(|most| edits > most)
    }
}

#[test]
fn the_default_policy_holds_a_wipe_and_no_ordinary_day() {
    let day = |mut keys: u64, commits: &[(u64, u64)]| {
        let mut totals = Totals::default();
        Vec::from_iter(commits.iter().map(|&(deleted, overwritten)| {
            let (policy, load) = (ReviewPolicy::default(), Load { added: 0, deleted, overwritten });
            let reason = policy.passed_limit(totals, load, keys);
            totals = policy.totals_after(totals, load, 0, keys);
            keys -= deleted;
            reason
        }))
    };
    let (deletes, edits) = (|n| Some(HoldReason::Deletes(n)), |n| Some(HoldReason::Edits(n)));
    assert_eq!(day(2_000_000_000, &[(5000, 45_000)]), [None]);
    assert_eq!(day(1001, &[(1000, 0), (1, 0)]), [None, deletes(1001)]);
    assert_eq!(day(8000, &[(1500, 0), (500, 0), (1, 0), (0, 9)]), [None, None, deletes(2001), None]);
    assert_eq!(day(2_000_000, &[(100_000, 500), (0, 10)]), [deletes(100_000), None]);
    assert_eq!(day(2_000_000, &[(10_000, 60_000), (0, 5000), (0, 1)]), [None, None, edits(75_001)]);
    assert_eq!(day(2_000_000_000, &[(10_000, 0), (1, 0)]), [None, deletes(10_001)]);
    assert_eq!(day(2_000_000, &[(100_000, 100_000)]), [edits(200_000)]);
}
