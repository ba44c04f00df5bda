//! Working out which commits of the inbox are held. It depends on what is here, and not on the order that it came in.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_store::Session;
use larch_trust::Role;

use super::days::{Days, date_of};
use super::evidence::Evidence;
use super::limits::{Load, Totals};
use super::{Edition, FreshStarts, Hold, HoldReason, ReviewPolicy, Vouched};
use crate::history::{CommitId, HeldCommit, Inbox, Purpose, Sight};
use crate::replica::current;
use crate::tables::{APPROVED, INBOX};
use crate::{Replica, Result};

#[derive(Default)]
pub struct Verdict {
    /// Each commit that must wait for an operator, with its own hold or one that it is behind.
    pub holds: BTreeMap<CommitId, Hold>,
    /// Commits that pass a limit by themselves, and that another depot has let through.
    pub approved: BTreeSet<CommitId>,
    /// Commits that may merge only along with those that withdraw their writes, each with the highest of those.
    pub bound: BTreeMap<CommitId, CommitId>,
}

impl Verdict {
    /// The commits that are held in their own right, lowest first.
    pub fn causes(&self) -> impl Iterator<Item = &Hold> {
        self.holds.iter().filter(|(id, hold)| **id == hold.commit).map(|(_, hold)| hold)
    }
}

pub struct Reviewer<'a> {
    replica: &'a Replica,
    pub(super) evidence: Evidence<'a>,
    policy: ReviewPolicy,
}

/// Commits that could all merge, if none of them were held.
struct Candidates {
    ids: BTreeSet<CommitId>,
    /// Those of them that some depot has merged, in a ledger all of which could merge with them.
    vouched: OnceCell<BTreeSet<CommitId>>,
}

impl<'a> Reviewer<'a> {
    pub fn new(replica: &'a Replica, session: &'a Session) -> Result<Reviewer<'a>> {
        let mainline = current(session)?.mainline;
        let sight = Sight::new(session, &[]).within(mainline.ledger);
        let evidence = Evidence { sight, mainline, findings: &replica.0.findings };
        Ok(Reviewer { replica, evidence, policy: Edition::policy_in(session)? })
    }

    /// Judges the inbox. A withdrawal counts only if it can merge too, so each hold that is found may lead to more.
    pub fn verdict(&self) -> Result<Verdict> {
        let (session, ledger) = (self.evidence.sight.session, self.evidence.mainline.ledger);
        let (inbox, mut holds) = (INBOX.keys(session)?, BTreeMap::new());
        loop {
            let held = holds.keys().copied().collect();
            let Inbox { ready, waiting, .. } = Inbox::sort_holding(session, ledger, inbox.clone(), &held)?;
            let mut verdict = self.judge(&ready)?;
            if verdict.holds.is_empty() {
                for (held, needs) in waiting {
                    let behind = needs.iter().find_map(|id| holds.get(id)).cloned();
                    holds.extend(behind.map(|hold| (held.id, hold)));
                }
                return Ok(Verdict { holds, ..verdict });
            }
            holds.append(&mut verdict.holds);
        }
    }

    /// Finds those of the ascending `commits` that would be held even if all the others merged.
    pub(super) fn judge(&self, commits: &[HeldCommit]) -> Result<Verdict> {
        let mut verdict = Verdict::default();
        let is_rejection = |held: &HeldCommit| Purpose::of(&held.commit).rejected().is_some();
        if self.policy.is_off() && !commits.iter().any(is_rejection) {
            return Ok(verdict);
        }
        let all = Candidates { ids: commits.iter().map(|held| held.id).collect(), vouched: OnceCell::new() };
        let mut by_author: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for held in commits.iter().filter(|held| held.commit.certificate.role() == Role::Van) {
            by_author.entry(held.author()).or_default().push(held);
        }
        for (author, own) in by_author {
            self.judge_author(author, &own, &all, &mut verdict)?;
        }
        Ok(verdict)
    }

    fn judge_author(
        &self,
        author: &str,
        own: &[&HeldCommit],
        all: &Candidates,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let Evidence { sight, mainline, .. } = &self.evidence;
        let (is_named, heavy_days) = (self.policy.members.contains(author), self.heavy_days(author, own)?);
        let mut rejections = Vec::new();
        for it in self.evidence.rejections_of(author)? {
            let counts = all.ids.contains(&it.id) || sight.has_merged(mainline.ledger, it.id)?;
            rejections.extend(counts.then_some(it));
        }
        if !is_named && heavy_days.is_empty() && rejections.is_empty() {
            return Ok(());
        }
        let mut withdrawers: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let ids =
            heavy_days.values().flatten().copied().chain(own.iter().map(|it| it.id)).sorted().collect_vec();
        for id in ids.iter().copied().chain(rejections.iter().map(|it| it.id)) {
            for target in self.evidence.withdrawn_by(&*sight.commit(id)?)? {
                withdrawers.entry(target).or_default().push(id);
            }
        }
        let unmerged = withdrawers.iter().filter(|(id, _)| all.ids.contains(id));
        verdict.bound.extend(unmerged.filter_map(|(id, by)| Some((*id, *by.iter().max()?))));

        let fresh_starts = FreshStarts::read(sight.session)?.commits();
        let mut days: BTreeMap<u64, RunningDay> = BTreeMap::new();
        for id in ids {
            let held = &*sight.commit(id)?;
            let (date, keys) = (date_of(&held.commit.summary), self.evidence.keys_before(held));
            let mut day = heavy_days.contains_key(&date).then(|| days.entry(date).or_default());
            let before = day.as_mut().map(|day| day.seen_by(id, sight, &self.policy)).transpose()?;
            let withdrawers = withdrawers.get(&id).map_or(&[][..], Vec::as_slice);
            let mut is_approved = APPROVED.has(sight.session, &id)?;
            if !is_approved && all.ids.contains(&id) && !self.policy.is_off() {
                let unheard = self.evidence.unheard_by(held, &rejections)?;
                let (load, follows_rejected) = self.evidence.standing(held, withdrawers, &unheard)?;
                let passed_limit = before.and_then(|before| self.policy.passed_limit(before, load, keys));
                let reason = (is_named && load != Load::default()).then_some(HoldReason::Member);
                match reason.or(passed_limit).or(follows_rejected.then_some(HoldReason::FollowsRejected)) {
                    Some(_) if self.is_vouched(id, all)? => {
                        // A smaller one may have merged only because totals had started afresh before it there.
                        is_approved = self.policy.passed_limit(Totals::default(), load, keys).is_some();
                        verdict.approved.extend(is_approved.then_some(id));
                    }
                    Some(reason) => {
                        verdict.holds.insert(id, Hold { commit: id, author: author.into(), reason });
                    }
                    None => {}
                }
            }
            if let Some(day) = day {
                let load = self.evidence.standing(held, &[], &[])?.0;
                let is_held = verdict.holds.contains_key(&id);
                let standing =
                    if is_held { 0 } else { self.evidence.standing(held, withdrawers, &[])?.0.deleted };
                let is_approved = is_approved || fresh_starts.contains(&id);
                day.add(Counted { id, load, standing, keys, is_approved }, &self.policy);
            }
        }
        Ok(())
    }

    /// The dates on which one of `own` could pass a limit, each with the author's merged commits of that date.
    fn heavy_days(&self, author: &str, own: &[&HeldCommit]) -> Result<BTreeMap<u64, Vec<CommitId>>> {
        let (mut dates, mut heavy) = (BTreeMap::new(), BTreeMap::new());
        for held in own {
            let (load, date) = (Load::at_most(&held.commit.summary), date_of(&held.commit.summary));
            let (sum, fewest_keys) = dates.entry(date).or_insert((Load::default(), u64::MAX));
            (*sum, *fewest_keys) = (sum.plus(load), self.evidence.keys_before(held).min(*fewest_keys));
        }
        for (date, (load, keys)) in dates.into_iter().filter(|(_, (load, _))| load.replaced() > 0) {
            let day = Days::find(self.evidence.sight.session, author, date)?;
            if self.policy.may_hold(day.map_or(load, |day| load.plus(day.at_most)), keys) {
                let merged = day.map(|day| self.evidence.merged_on(author, date, day)).transpose()?;
                heavy.insert(date, merged.unwrap_or_default());
            }
        }
        Ok(heavy)
    }

    fn is_vouched(&self, id: CommitId, all: &Candidates) -> Result<bool> {
        if let Some(vouched) = all.vouched.get() {
            return Ok(vouched.contains(&id));
        }
        let (session, ledger) = (self.evidence.sight.session, self.evidence.mainline.ledger);
        let mut vouched = BTreeSet::new();
        for theirs in self.read_ledgers()? {
            let others =
                theirs.iter().filter(|it| !all.ids.contains(it)).map(|it| ledger.lists(session, *it));
            if !others.process_results(|mut listed| listed.contains(&false))? {
                vouched.extend(theirs);
            }
        }
        Ok(all.vouched.get_or_init(|| vouched).contains(&id))
    }

    /// What mainline lacks of each ledger that some depot is known to have had.
    ///
    /// Depots tell each other their ledgers, and each commit names one. But no depot has signed that, so the word of a
    /// member whose work is all reviewed does not count.
    fn read_ledgers(&self) -> Result<Vec<Vec<CommitId>>> {
        let (sight, ledger) = (&self.evidence.sight, self.evidence.mainline.ledger);
        let mut ledgers = Vouched::all(sight.session, ledger, &*self.replica.roster(sight.session)?)?;
        let mut compared = BTreeSet::new();
        for id in INBOX.keys(sight.session)? {
            let held = sight.commit(id)?;
            // A footing's ledger was never any depot's.
            let counts = !self.policy.members.contains(held.author())
                && !held.commit.rules.has::<crate::history::Footing>();
            if counts && compared.insert(held.commit.ledger) {
                ledgers.push(ledger.difference(sight.session, held.ledger)?.gained);
            }
        }
        Ok(ledgers)
    }
}

/// A commit as it adds to its day, even if its writes have since been withdrawn.
#[derive(Clone, Copy)]
struct Counted {
    id: CommitId,
    load: Load,
    /// How many of its deletions reach mainline.
    standing: u64,
    keys: u64,
    is_approved: bool,
}

impl Counted {
    fn after(&self, before: Totals, policy: &ReviewPolicy) -> Totals {
        if self.is_approved {
            Totals::default()
        } else {
            policy.totals_after(before, self.load, self.standing, self.keys)
        }
    }
}

/// One author's commits of one date, taken lowest first. Each counts only those that it had seen.
#[derive(Default)]
struct RunningDay {
    commits: Vec<Counted>,
    /// Those that the last had not seen, and the totals of all the others.
    unseen: Vec<CommitId>,
    totals: Totals,
}

impl RunningDay {
    /// The totals before the next commit. Nearly always it has seen what the last one saw, and that one too.
    fn seen_by(&mut self, id: CommitId, sight: &Sight, policy: &ReviewPolicy) -> Result<Totals> {
        let follows_last = self.commits.last().map_or(Ok(true), |last| sight.saw(id, last.id))?;
        let sees_more = self.unseen.iter().map(|&other| sight.saw(id, other));
        if !follows_last || sees_more.process_results(|mut seen| seen.contains(&true))? {
            (self.unseen, self.totals) = Default::default();
            for other in &self.commits {
                match sight.saw(id, other.id)? {
                    true => self.totals = other.after(self.totals, policy),
                    false => self.unseen.push(other.id),
                }
            }
        }
        Ok(self.totals)
    }

    fn add(&mut self, commit: Counted, policy: &ReviewPolicy) {
        self.totals = commit.after(self.totals, policy);
        self.commits.push(commit);
    }
}
