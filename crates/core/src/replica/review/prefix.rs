//! How much of a crew's waiting work may merge: the longest start of it whose net effect passes the policy.

use std::collections::BTreeMap;

use super::limits::{Load, Totals};
use super::net::{ByDate, Entry};
use super::{HoldReason, ReviewPolicy};

/// One of the crew's waiting commits.
pub struct Waiting<'a> {
    pub date: u64,
    /// How many keys the crew had before it.
    pub keys: u64,
    pub entry: &'a Entry,
    /// The position of the last commit that one rejection names along with it, or else its own.
    pub tied_to: usize,
}

/// What the crew's waiting work is judged against.
pub struct Limits<'a> {
    pub policy: &'a ReviewPolicy,
    pub is_named: bool,
    /// What has merged on each date that could pass a limit.
    pub merged: BTreeMap<u64, Totals>,
}

#[derive(Default)]
pub struct Split {
    /// The lengths of the starts that pass, ascending. The commits between two of them must merge together.
    pub passing: Vec<usize>,
    /// Why commits beyond the longest are held, by position. The first has a reason, unless it is tied to one that has.
    pub reasons: BTreeMap<usize, HoldReason>,
    /// A commit that is held only for the totals of the work before it. It is judged afresh once that has merged.
    pub deferred: Option<usize>,
}

/// The run so far.
#[derive(Default)]
struct Tally {
    standing: ByDate,
    /// What stood at the end of the last start that passed.
    passed: ByDate,
    rejected: ByDate,
    /// What had been rejected before the commit of each date's last standing edit. A slip counts only against later commits.
    rejected_beneath: BTreeMap<u64, Load>,
    /// How many keys the crew had on each date, before the run's deletions.
    keys: BTreeMap<u64, u64>,
    doubts: i64,
}

impl Limits<'_> {
    pub fn split(&self, run: &[Waiting]) -> Split {
        let (mut split, mut tally) = (Split::default(), Tally::default());
        let (mut start, mut judged, mut tied_to, mut first_fault) = (0, 0, 0, None);
        for (at, Waiting { date, keys, entry, tied_to: tie }) in run.iter().enumerate() {
            // Keys that are added after a wipe do not make it a smaller share.
            if entry.open.plus(entry.rejected).deleted > 0 && self.fault(&tally, *date).is_none() {
                let deleted = tally.standing.on(*date).plus(tally.rejected.on(*date)).deleted;
                tally.keys.insert(*date, keys.saturating_add(deleted));
            }
            tally.standing.follow(entry);
            for (&date, _) in entry.gained.0.iter().filter(|(_, load)| load.replaced() > 0) {
                tally.rejected_beneath.insert(date, tally.rejected.on(date));
            }
            tally.rejected.add(*date, entry.rejected);
            tally.doubts += entry.doubts;
            tied_to = tied_to.max(*tie);
            if tied_to > at {
                continue;
            }
            let fault = tally.standing.0.keys().find_map(|&date| self.fault(&tally, date));
            if fault.is_none() && tally.doubts == 0 {
                (start, first_fault, tally.passed) = (at + 1, None, tally.standing.clone());
                split.passing.push(start);
                split.reasons.clear();
            }
            for (position, Waiting { date, entry, .. }) in
                run[..=at].iter().enumerate().skip(judged.max(start))
            {
                let limit = self.fault(&tally, *date).filter(|reason| entry.open.counts_for(*reason));
                // A later date's work gets a decision of its own, unless it can merge only along with the first commit.
                let reason = limit.or(entry.doubt.filter(|_| judged <= start || *date == run[start].date));
                split.reasons.extend(reason.map(|reason| (position, reason)));
                first_fault = first_fault.or(reason).or(fault).or(entry.doubt);
            }
            judged = at + 1;
        }
        // A commit that is tied to a held one waits for that, and needs no decision of its own.
        let waits = !split.reasons.is_empty() && run[start].tied_to > start;
        if let Some(reason) = first_fault.filter(|_| !waits && !split.reasons.contains_key(&start)) {
            split.reasons.insert(start, reason);
            split.deferred = (start > 0).then_some(start);
        }
        split
    }

    /// What keeps out the work of that date which has come since the last start that passed.
    fn fault(&self, tally: &Tally, date: u64) -> Option<HoldReason> {
        let standing = tally.standing.on(date);
        if self.is_named {
            return (standing != Load::default()).then_some(HoldReason::Member);
        }
        let new = standing.minus(tally.passed.on(date));
        let (passed, keys) = (standing.minus(new), tally.keys.get(&date).copied().unwrap_or_default());
        let earlier = passed.plus(tally.rejected_beneath.get(&date).copied().unwrap_or_default());
        let before = self.policy.totals_after(*self.merged.get(&date)?, earlier, passed.deleted, keys);
        self.policy.passed_limit(before, new, keys.saturating_sub(earlier.deleted))
    }
}
