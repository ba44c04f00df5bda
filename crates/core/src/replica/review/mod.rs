//! Review before mainline: depots hold a crew's work that looks like a slip, until an operator accepts or rejects it.
//!
//! A held commit stays in the inbox, so it is kept and passed between depots like any other. The
//! [`Gate`](super::commits::Gate) asks the [`Reviewer`] before every merge. `docs/reference/review.md` gives the rules.

mod accepting;
mod choosing;
mod clauses;
mod days;
mod dividing;
mod doubles;
mod evidence;
mod fields;
mod fresh_starts;
mod holding;
mod late_rejections;
mod limits;
mod net;
mod picking;
mod prefix;
mod refills;
mod rejecting;
mod rejections;
mod runs;
mod signed_holds;
mod telling;
mod totals;
mod vouching;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
pub use larch_history::FieldCounts;
use larch_history::{CommitId, HeldCommit, Summary, held};
pub use larch_records::{Hold, HoldReason};
use larch_store::{Batch, Session};
use larch_tree::KeyRange;

pub(crate) use self::accepting::approve;
pub use self::choosing::PolicyChange;
pub(crate) use self::clauses::Clause;
pub(crate) use self::days::Days;
pub use self::dividing::Division;
pub(crate) use self::evidence::Findings;
pub use self::fresh_starts::FreshStarts;
pub(crate) use self::holding::{Reviewer, Verdict};
pub use self::limits::ReviewPolicy;
pub(crate) use self::limits::{Effect, Load};
pub(crate) use self::picking::{LaterWrites, Repeated, Since};
use self::rejecting::rejections_over;
pub use self::rejecting::{Rejected, Rejecting};
use self::rejections::RejectedWrites;
pub(crate) use self::signed_holds::SignedHold;
pub use self::telling::{HeardHolds, Notices, TakenBack};
pub(crate) use self::vouching::Vouched;
use super::dates::arrivals::Order;
use super::mainline::Move;
use crate::tables::{APPROVED, HOLDS, INBOX, plain_record};
use crate::{Error, Replica, Result};

crate::tables::own_tables!();

plain_record!(ReviewPolicy);

/// A held commit, with what an operator needs to judge it.
#[derive(Clone, Debug)]
pub struct HeldWork {
    /// Which it is, and why it is held.
    pub hold: Hold,
    /// Its time and message.
    pub summary: Summary,
    /// How many keys it adds, deletes and changes.
    pub keys: FieldCounts,
    /// What it does to each field of the records that it changes. There are at most 200.
    pub fields: BTreeMap<String, FieldCounts>,
    /// How many commits wait behind it, and are not held themselves.
    pub waiting: u64,
    /// Always true, since every crew that can sync is told of holds and rejections. It was false for a crew of Larch 0.2.
    pub is_crew_told: bool,
    /// Whether the commit does not list all its saves, as when an earlier release made it. Rejecting it then also
    /// withdraws any saves that the slip replaced. If the crew runs `undo` first, those come back.
    pub may_hide_saves: bool,
    /// The deletions that [`Review::reject`] would withdraw of this commit, and what would stay. If the deletions of some
    /// saves pass a limit alone, those are proposed. Otherwise all are, if the hold is mostly about them. A split or join is never proposed.
    pub proposal: Option<Division>,
}

/// A replica's part in review. Any replica knows the policy, and only a depot does the rest.
///
/// ```
/// use larchdb::{PolicyChange, ReviewPolicy};
///
/// # let dir = tempfile::tempdir()?;
/// # let depot = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?;
/// let review = depot.review();
/// review.set_policy(PolicyChange { deletes: Some(500), ..PolicyChange::default() })?;
/// for work in review.held()? {
///     review.reject(work.hold.commit, larchdb::KeyRange::ALL, "The district is still there")?;
/// }
/// assert!(review.set_policy(ReviewPolicy::OFF)?.is_off());
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone, Copy)]
pub struct Review<'a>(pub(super) &'a Replica);

impl Review<'_> {
    /// The fleet's policy, as this replica last heard.
    pub fn policy(self) -> Result<ReviewPolicy> {
        self.0.recall_if_restored()?;
        ReviewPolicy::in_force(&self.0.session()?)
    }

    /// Changes the fleet's policy, and merges any held work that the new one lets through. Other depots learn of it as
    /// they sync.
    pub fn set_policy(self, change: impl Into<PolicyChange>) -> Result<ReviewPolicy> {
        self.0.require_depot()?;
        self.0.recall_decisions()?;
        let policy = change.into().sign(self.0)?;
        if HOLDS.all(&self.0.session()?).next().is_some() {
            self.0.integrate_the_rest(None)?;
        }
        Ok(policy)
    }

    /// The commit that `name` stands for: a full id, or the start of one that is here.
    pub fn commit(self, name: &str) -> Result<CommitId> {
        name.parse().or_else(|invalid| super::revision::find_commit(&self.0.session()?, name)?.ok_or(invalid))
    }

    /// The commits that this depot holds, oldest first. [`Replica::accept`] lets one through.
    pub fn held(self) -> Result<Vec<HeldWork>> {
        self.held_among(|_| true)
    }

    /// What [`held`](Review::held) says of one commit, if that is held in its own right.
    pub fn held_commit(self, commit: CommitId) -> Result<Option<HeldWork>> {
        Ok(self.held_among(|it| it == commit)?.pop())
    }

    /// What operators' rejections have left of a commit's `updates`.
    #[doc(hidden)]
    pub fn unrejected<T>(
        self,
        commit: CommitId,
        updates: impl Iterator<Item = Result<crate::Update>>,
        read: impl FnOnce(&mut dyn Iterator<Item = Result<crate::Update>>) -> Result<T>,
    ) -> Result<T> {
        let session = self.0.session()?;
        let (reviewer, held) = (Reviewer::new(self.0, &session)?, held(&session, commit)?);
        let rejected = RejectedWrites::of(
            &reviewer.evidence,
            &held,
            &rejections_over(&reviewer.evidence, std::slice::from_ref(&held))?,
        );
        read(&mut updates.map(|it| rejected.left_of(it?)).flatten_ok())
    }

    fn held_among(self, is_wanted: impl Fn(CommitId) -> bool) -> Result<Vec<HeldWork>> {
        self.0.require_depot()?;
        let session = self.0.session()?;
        let reviewer = Reviewer::new(self.0, &session)?;
        let verdict = reviewer.verdict()?;
        let under = verdict.holds.values().counts_by(|hold| hold.commit);
        let wanted = verdict.causes().filter(|hold| is_wanted(hold.commit));
        let wanted: Vec<_> = wanted.map(|hold| held(&session, hold.commit)).try_collect()?;
        let rejections = rejections_over(&reviewer.evidence, &wanted)?;
        let describe = |hold: &Hold| {
            let held = held(&session, hold.commit)?;
            let counts = held
                .commit
                .summary
                .tally
                .map_or_else(|| held.change.counts(&session).map(|it| it.tally), Ok)?;
            let keys = Summary { tally: Some(counts), ..held.commit.summary.clone() }.counts();
            let keys = RejectedWrites::of(&reviewer.evidence, &held, &rejections).left()?.unwrap_or(keys);
            let proposal = Rejecting::default()
                .divider(&reviewer.evidence, &held, Some(hold.reason), &rejections)?
                .divide(true)?;
            let proposal = proposal.filter(|it| it.goes != FieldCounts::default());
            Ok(HeldWork {
                is_crew_told: true,
                proposal,
                may_hide_saves: rejecting::may_erase_saves(&held),
                hold: hold.clone(),
                keys,
                fields: if keys.changed > 0 {
                    fields::count(&session, held.change)?
                } else {
                    BTreeMap::new()
                },
                summary: held.commit.summary,
                waiting: under[&hold.commit] as u64 - 1,
            })
        };
        verdict.causes().filter(|hold| is_wanted(hold.commit)).map(describe).collect()
    }

    /// Withdraws the [proposed](HeldWork::proposal) deletions of `commit` in `range`, and those that continue them in its
    /// author's later commits. Review then judges what is left. The crew is told `why`.
    ///
    /// It never drops a written value, and fails with [`Error::Invalid`] if there is no deletion to withdraw. To withdraw
    /// values, [name their saves](Rejecting::saves). Repeating it changes nothing.
    pub fn reject(self, commit: CommitId, range: KeyRange, why: &str) -> Result<Rejected> {
        self.reject_some(commit, &Rejecting { range, why: why.into(), ..Rejecting::default() })
    }

    /// The same for another span of saves, for a run of commits, or as a dry run.
    pub fn reject_some(self, commit: CommitId, which: &Rejecting) -> Result<Rejected> {
        let merge = || (!which.dry_run).then(|| self.0.integrate_the_rest(None)).transpose();
        merge()?;
        let session = self.0.session()?;
        let summary = crate::tables::COMMITS.get(&session, &commit)?.map(|held| held.commit.summary);
        let (author, date) = summary.map(|it| (it.author.clone(), days::date_of(&it))).unwrap_or_default();
        let earlier = Days::find(&session, &author, date)?.map(|day| day.at_most).unwrap_or_default();
        let has_earlier = match HOLDS.get(&session, &commit)?.map(|hold| hold.reason) {
            Some(HoldReason::Deletes(_)) => earlier.deleted > 0,
            Some(HoldReason::Edits(_)) => earlier.replaced() > 0,
            _ => false,
        };
        let rejected = rejecting::reject(self.0, commit, which)?;
        merge()?;
        let still_held = self.holds()?.iter().filter(|it| it.author == author).count() as u64;
        Ok(Rejected { still_held, merged_since: has_earlier.then(|| date * super::days(1)), ..rejected })
    }

    /// On a van, the times in the last week that another member rejected or reverted its work, oldest first.
    pub fn taken_back(self) -> Result<Vec<TakenBack>> {
        let session = self.0.session()?;
        let mut all = Notices::read(&session, self.0.name(), self.0.now())?;
        if super::migration::replaced_saves::has_tags(&session)? {
            for notice in all.iter_mut().filter(|it| it.is_rejection) {
                notice.message += ". Saves that were replaced before the upgrade are only on this van, under its \
                                   tags named replaced-by-…. `larch scan TAG` lists them";
            }
        }
        Ok(all)
    }

    /// On a van, the holds that its work waits for, when a depot last said. On a depot, all that it has found.
    pub fn holds(self) -> Result<Vec<Hold>> {
        let session = &self.0.session()?;
        let mut holds = HeardHolds::awaited(self.0, session)?;
        for item in HOLDS.all(session).filter_ok(|(id, hold)| *id == hold.commit) {
            let (id, hold) = item?;
            holds.extend(INBOX.has(session, &id)?.then_some(hold));
        }
        Ok(holds)
    }

    /// Refuses a merge that gives the default branch another crew's work which would be held. All later work here would
    /// wait with it. The branch would have those `pending` commits, of which it has just `gained` some.
    pub(super) fn check_merge(
        self,
        session: &Session,
        pending: &BTreeSet<CommitId>,
        gained: &BTreeSet<CommitId>,
    ) -> Result<()> {
        let stored = |id| crate::tables::COMMITS.get(session, id).transpose();
        let others = |ids| Iterator::filter_map(ids, stored).filter_ok(|it| it.author() != self.0.name());
        if others(gained.iter()).next().is_none() {
            return Ok(());
        }
        let reviewer = Reviewer::new(self.0, session)?;
        let mut unmerged = Vec::new();
        for held in others(pending.iter()) {
            let held = held?;
            unmerged
                .extend((!reviewer.evidence.mainline.ledger.has_merged(session, held.id)?).then_some(held));
        }
        match reviewer.judge(&unmerged)?.causes().find(|hold| gained.contains(&hold.commit)) {
            None => Ok(()),
            Some(Hold { commit, author, reason }) => Err(Error::Invalid(format!(
                "commit {} by {author} is one that depots hold for review, because {reason}. All later work on this \
                 branch would wait with it, so it is not merged; to look at it, merge it into a local branch",
                commit.short()
            ))),
        }
    }

    /// Why the merged commit `slip` might have been held, had it not come along with the `repair` that took it back.
    pub(super) fn unjudged_for(
        self,
        session: &Session,
        slip: CommitId,
        repair: &HeldCommit,
    ) -> Result<Option<HoldReason>> {
        let (order, mainline) = (Order::read(session)?, super::current(session)?.mainline);
        let summary = mainline.ledger.summary(session, slip)?.filter(|it| it.author == repair.author());
        let Some(summary) = summary else { return Ok(None) };
        if repair.ledger.has_merged(session, slip)?
            || order.arrival_of(session, slip)? != order.arrival_of(session, repair.id)?
            || APPROVED.has(session, &slip)?
        {
            return Ok(None);
        }
        let day = Days::find(session, &summary.author, days::date_of(&summary))?;
        let (policy, load) = (self.policy()?, day.map_or(Load::of(&summary), |it| it.at_most));
        Ok(match policy.members.contains(&summary.author) {
            true => Some(HoldReason::Member),
            false => policy.passed_limit(Default::default(), load, mainline.version.contents.len()),
        })
    }

    /// Adds to `batch`, which moves mainline, what review needs to know of the commits that it gains.
    pub(super) fn follow(self, session: &Session, batch: &mut Batch, moved: &Move) -> Result<()> {
        let (old, new) = (moved.old.ledger, moved.new.ledger);
        if self.0.duties().merges {
            Days::follow(session, batch, old, new)?;
        }
        Notices::follow(session, batch, (old, new), self.0.now())
    }
}
