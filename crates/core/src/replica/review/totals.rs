//! How much of its limits a crew has used on one date, with the work that has been let through.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_history::{Arrears, CommitId, HeldCommit};

use super::days::{Days, date_of};
use super::evidence::Evidence;
use super::limits::{Load, Totals};
use super::net::ByDate;
use super::refills::MissedReverts;
use super::rejections::Rejection;
use super::{FreshStarts, ReviewPolicy};
use crate::Result;
use crate::replica::commits::Commits;
use crate::replica::dates::arrivals::Order;
use crate::tables::APPROVED;

pub struct Counting<'a> {
    pub evidence: &'a Evidence<'a>,
    pub policy: &'a ReviewPolicy,
    pub author: &'a str,
}

impl Counting<'_> {
    /// The dates on which one of the `waiting` commits could pass a limit. Only summaries are read.
    pub fn heavy_dates(&self, waiting: &[&HeldCommit]) -> Result<Vec<u64>> {
        let (mut dates, mut heavy) = (BTreeMap::new(), Vec::new());
        for held in waiting {
            let summary = &held.commit.summary;
            let (sum, fewest_keys) = dates.entry(date_of(summary)).or_insert((Load::default(), u64::MAX));
            *sum = sum.plus(Load::at_most(summary, held.marks.len()));
            *fewest_keys = self.evidence.keys_before(held).min(*fewest_keys);
        }
        for (date, (load, keys)) in dates {
            let day = Days::find(self.evidence.sight.session, self.author, date)?;
            let whole = day.map_or(load, |it| load.plus(it.at_most));
            let may_hold = |refills: u64| {
                let [load, whole] = [load, whole]
                    .map(|it| it.plus(Load { overwritten: refills.min(it.added), ..Load::default() }));
                load.replaced() > 0 && self.policy.may_hold(whole, keys)
            };
            let most_refills = || -> Result<u64> {
                let of_date = waiting.iter().copied().filter(|it| date_of(&it.commit.summary) == date);
                let new = MissedReverts::by(self.evidence, &of_date.collect_vec())?;
                let old = MissedReverts::by_merged(self.evidence, || self.merged_on(date))?;
                Ok(new.records().saturating_add(old.records()))
            };
            heavy.extend((may_hold(0) || may_hold(u64::MAX) && may_hold(most_refills()?)).then_some(date));
        }
        Ok(heavy)
    }

    /// The last of the `decided` commits of that date which an operator must have accepted. It passes a limit by itself,
    /// and along with all since the last that may have been accepted. Any other may have merged as totals began afresh.
    pub fn accepted_elsewhere(
        &self,
        date: u64,
        decided: &[&HeldCommit],
        rejections: &[Rejection],
    ) -> Result<Option<CommitId>> {
        let session = self.evidence.sight.session;
        let is_over = |held: &HeldCommit, load| {
            self.policy.passed_limit(Totals::default(), load, self.evidence.keys_before(held)).is_some()
        };
        let fresh_starts = FreshStarts::read(session)?.commits();
        // Each comes with whether it is known to have been accepted.
        let candidates =
            decided.iter().enumerate().rev().filter(|(_, it)| date_of(&it.commit.summary) == date);
        let candidates = candidates.map(|(at, held)| -> Result<_> {
            let is_known = fresh_starts.contains(&held.id) || APPROVED.has(session, &held.id)?;
            let may_be = is_known
                || is_over(held, Load::at_most(&held.commit.summary, held.marks.len()))
                    && is_over(held, self.net(date, &[held], rejections)?.0)
                    && self.evidence.targets_of(held)?.iter().all(|id| decided.iter().all(|it| it.id != *id));
            Ok(may_be.then_some((at, is_known)))
        });
        let mut candidates = candidates.flatten_ok();
        let mut next = candidates.next().transpose()?;
        while let Some((at, is_known)) = next {
            let held = decided[at];
            if is_known {
                return Ok((!APPROVED.has(session, &held.id)?).then_some(held.id));
            }
            next = candidates.next().transpose()?;
            let since = &decided[next.map_or(0, |(before, _)| before + 1)..];
            if is_over(held, self.net(date, since, rejections)?.0)
                && is_over(held, self.net(date, decided, rejections)?.0)
            {
                return Ok(Some(held.id));
            }
        }
        Ok(None)
    }

    /// The totals of that date's merged and `decided` commits, since the last that an operator accepted.
    pub fn totals(
        &self,
        date: u64,
        decided: &[&HeldCommit],
        approved: &BTreeSet<CommitId>,
        ready: &BTreeSet<CommitId>,
    ) -> Result<Totals> {
        let (evidence, session) = (self.evidence, self.evidence.sight.session);
        let decided = decided.iter().filter(|it| date_of(&it.commit.summary) == date).map(|it| it.id);
        let (fresh_starts, mut counted) = (&FreshStarts::read(session)?.commits() | approved, Vec::new());
        for id in self.merged_on(date)?.into_iter().chain(decided).sorted().rev() {
            if fresh_starts.contains(&id) || APPROVED.has(session, &id)? {
                break;
            }
            counted.push(id);
        }
        let rejections = Commits::rejections_of(session, self.author)?;
        let in_force =
            |&id: &CommitId| Ok(ready.contains(&id) || evidence.mainline.ledger.has_merged(session, id)?);
        let in_force = rejections.iter().map(in_force).collect::<Result<Vec<_>>>()?;
        let reverts = (evidence.restoring_reverts()?, Arrears::exist(session)?);
        let question = ("totals", self.policy, &counted, &rejections, in_force, reverts);
        evidence.findings.get_or(question, u64::MAX, || {
            self.steps_of(&counted)?.into_iter().try_fold(Totals::default(), |totals, step| {
                let step: Vec<_> = step.into_iter().map(|id| evidence.sight.commit(id)).try_collect()?;
                let step = step.iter().map(|it| &**it).collect_vec();
                let (standing, rejected) =
                    self.net(date, &step, &evidence.rejections_over(&step, &rejections, ready)?)?;
                let deleting = step.iter().filter(|it| Load::of(&it.commit.summary).deleted > 0);
                let keys = deleting.map(|it| evidence.keys_before(it)).max().unwrap_or_default();
                Ok(self.policy.totals_after(totals, standing.plus(rejected), standing.deleted, keys))
            })
        })
    }

    fn merged_on(&self, date: u64) -> Result<Vec<CommitId>> {
        let day = Days::find(self.evidence.sight.session, self.author, date)?;
        day.map_or(Ok(Vec::new()), |day| self.evidence.merged_on(self.author, date, day))
    }

    /// `commits` by the step of mainline that took them, each with the writes that it took back in that step. Work is
    /// netted only within a step, or a slow wipe of the morning's new keys would come to nothing.
    fn steps_of(&self, commits: &[CommitId]) -> Result<Vec<BTreeSet<CommitId>>> {
        let (sight, ledger) = (&self.evidence.sight, self.evidence.mainline.ledger);
        let (order, mut steps) = (Order::read(sight.session)?, BTreeMap::<_, BTreeSet<_>>::new());
        let step_of = |id| -> Result<_> {
            Ok((!sight.has_merged(ledger, id)?, order.place_of(sight.session, id)?.arrival))
        };
        for &id in commits {
            let number = step_of(id)?;
            let step = steps.entry(number).or_default();
            step.insert(id);
            for target in self.evidence.targets_of(&*sight.commit(id)?)? {
                let is_own = sight.find(target)?.is_some_and(|it| it.author() == self.author);
                step.extend((is_own && step_of(target)? == number).then_some(target));
            }
        }
        Ok(steps.into_values().collect())
    }

    /// What the ascending `run` leaves standing on that date, and what has been rejected of it.
    fn net(&self, date: u64, run: &[&HeldCommit], rejections: &[Rejection]) -> Result<(Load, Load)> {
        let ids = run.iter().map(|it| it.id).collect_vec();
        let over = rejections.iter().map(|it| (it.held.id, it.is_in_force)).collect_vec();
        let reverts = MissedReverts::by(self.evidence, run)?.ids();
        let edits = run.iter().map(|it| it.commit.summary.edits).fold(0, u64::saturating_add);
        self.evidence.findings.get_or(("net", date, ids, over, reverts), edits, || {
            let (mut standing, mut rejected) = (ByDate::default(), ByDate::default());
            for (held, entry) in run.iter().zip(self.evidence.entries(run, rejections)?.values()) {
                standing.follow(entry);
                rejected.add(date_of(&held.commit.summary), entry.rejected);
            }
            Ok((standing.on(date), rejected.on(date)))
        })
    }
}
