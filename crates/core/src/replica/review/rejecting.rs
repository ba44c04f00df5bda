//! An operator's rejection of held work. It withdraws the writes that its arguments name, and a value only if they name
//! its save or its commit.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{
    BranchHead, Change, CommitId, HeldCommit, Inbox, MOST_PARENTS, Mark, Measured, NamedSaves, Purpose,
    Reason, Retraction, Rules, SaveSpan, SavedWrite, Selection, Stint, Summary, Undone, Work, held,
};
use larch_store::{Batch, Session};
use larch_tree::{KeyRange, Tree};

use super::accepting::run_between;
use super::dividing::{Divider, Division, Withdrawn};
use super::doubles::may_have_copies;
use super::evidence::Evidence;
use super::holding::{Reviewer, Verdict};
use super::rejections::Rejection;
use super::runs::does_nothing;
use super::{FieldCounts, HoldReason};
use crate::replica::commits::Commits;
use crate::replica::copies::life;
use crate::replica::save_times::SaveTimes;
use crate::replica::{Lock, Policy};
use crate::tables::INBOX;
use crate::{Error, Replica, Result};

/// What [`Review::reject_some`](super::Review::reject_some) is to withdraw. With none of `saves`, `through` and
/// `only_deletions`, that is the [proposed](super::HeldWork::proposal) deletions, and those that continue them in the
/// crew's later held commits.
#[derive(Clone, Debug)]
pub struct Rejecting {
    /// Every write of these saves of the commit.
    pub saves: Option<SaveSpan>,
    /// Every write of the crew's commits, from the first up to this one. `saves` can narrow the first.
    pub through: Option<CommitId>,
    /// Only the deletions, apart from those of splits and joins.
    pub only_deletions: bool,
    /// Only the writes to these keys.
    pub range: KeyRange,
    /// None of the writes to these keys.
    pub except: BTreeSet<Bytes>,
    /// What to tell the crew.
    pub why: String,
    /// Say what would go and what would stay, and reject nothing.
    pub dry_run: bool,
    /// Fill in [`Rejected::writes`].
    pub list_writes: bool,
}

impl Default for Rejecting {
    fn default() -> Rejecting {
        Rejecting {
            saves: None,
            through: None,
            only_deletions: false,
            range: KeyRange::ALL,
            except: BTreeSet::new(),
            why: String::new(),
            dry_run: false,
            list_writes: false,
        }
    }
}

impl Rejecting {
    fn is_plain(&self) -> bool {
        self.saves.is_none() && self.through.is_none() && !self.only_deletions
    }

    fn selection(&self, saves: Option<SaveSpan>) -> Selection {
        Selection {
            saves: saves.map(|it| vec![it]),
            range: self.range.clone(),
            except: self.except.clone(),
            only_deletions: self.only_deletions || self.is_plain(),
        }
    }

    /// For the commit that the operator named, which may be held for a `reason`.
    pub(super) fn divider<'a>(
        &self,
        evidence: &'a Evidence<'a>,
        held: &'a HeldCommit,
        reason: Option<HoldReason>,
        rejections: &[Rejection],
    ) -> Result<Divider<'a>> {
        let mut divider = Divider::new(evidence, held, rejections, self.selection(self.saves))?;
        if self.is_plain() && !divider.narrow_to_wipes()? {
            divider.selected.selection.saves = (!is_about_deletions(held, reason)).then(Vec::new);
        }
        Ok(divider)
    }
}

/// A few deletions beside a wrong import are not what the operator is after.
fn is_about_deletions(held: &HeldCommit, reason: Option<HoldReason>) -> bool {
    let FieldCounts { deleted, changed, .. } = held.commit.summary.counts();
    matches!(reason, None | Some(HoldReason::Deletes(_))) || deleted > changed
}

/// What [`Review::reject`](super::Review::reject) did.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rejected {
    /// The commit that withdraws the writes. `None` if they had been rejected already, and in a dry run.
    pub rejection: Option<CommitId>,
    /// Whose work it was.
    pub author: String,
    /// How many commits it withdraws writes of.
    pub commits: u64,
    /// At how many keys.
    pub keys: u64,
    /// How many of the author's commits are still held.
    pub still_held: u64,
    /// If some of the author's work of that day had merged before the limit was passed: when the day began, in Unix seconds.
    pub merged_since: Option<u64>,
    /// Whether the work [may have hidden saves](super::HeldWork::may_hide_saves). The crew is asked to check its keys.
    pub may_hide_saves: bool,
    /// The crew's commits whose new keys are not withdrawn, and may be copies of the records that return, as in a renumbering.
    pub may_have_copies: Vec<CommitId>,
    /// What goes and what stays in each of the rejected commits.
    pub divisions: Vec<Division>,
    /// Each write that goes, by key, if [`Rejecting::list_writes`] asked for them.
    pub writes: Vec<SavedWrite>,
}

/// Whether the commit may have folded a value into a later save that replaced it, and kept no trace.
pub(super) fn may_erase_saves(held: &HeldCommit) -> bool {
    !held.commit.carries_saves() && held.marks.len() < held.commit.summary.edits
}

/// `firsts`, with the commits of the inbox that descend from one of them and have the same author. Lowest first.
pub(super) fn with_followers(session: &Session, firsts: &[CommitId]) -> Result<Vec<HeldCommit>> {
    let (mut under, mut found) = (BTreeSet::<(CommitId, String)>::new(), Vec::new());
    let firsts = BTreeSet::from_iter(firsts);
    for id in INBOX.keys(session)? {
        let held = held(session, id)?;
        let at =
            |&parent: &CommitId| under.range((parent, String::new())..).take_while(move |it| it.0 == parent);
        let mut authors = BTreeSet::from_iter(held.commit.parents.iter().flat_map(at).map(|it| it.1.clone()));
        authors.extend(firsts.contains(&id).then(|| held.author().into()));
        found.extend(authors.contains(held.author()).then_some(held));
        under.extend(authors.into_iter().map(|author| (id, author)));
    }
    Ok(found)
}

/// The rejections that concern `commits`. One that waits only behind held work is in force.
pub(super) fn rejections_over(evidence: &Evidence, commits: &[HeldCommit]) -> Result<Vec<Rejection>> {
    let session = evidence.sight.session;
    let inbox =
        Inbox::sort_holding(session, evidence.mainline.ledger, INBOX.keys(session)?, &BTreeSet::new())?;
    let ready = inbox.ready.iter().map(|it| it.id).collect();
    evidence.rejections_over(&commits.iter().collect_vec(), &Commits::rejections(session)?, &ready)
}

pub fn reject(depot: &Replica, id: CommitId, which: &Rejecting) -> Result<Rejected> {
    let _turn = (!which.dry_run).then(|| depot.lock(Lock::Mainline)).transpose()?;
    let session = depot.session()?;
    let reviewer = Reviewer::new(depot, &session)?;
    let (evidence, verdict) = (&reviewer.evidence, reviewer.verdict()?);
    let Some(first) = evidence.sight.find(id)? else { return refuse(id, "is not one that this depot holds") };
    let (author, run) = (first.author().to_owned(), with_followers(&session, &[id])?);
    let rejections =
        rejections_over(evidence, if run.is_empty() { std::slice::from_ref(&first) } else { &run })?;
    let reason = verdict.reason_for(id);
    let divider = which.divider(evidence, &first, reason, &rejections)?;
    let is_spent = divider.withdrawn()?.next().transpose()?.is_none();
    let is_repeated = is_spent && divider.names_any()?;
    if is_repeated && (which.through.is_none() || reason.is_none()) {
        return Ok(Rejected { author, ..Rejected::default() });
    }
    require_held(evidence, &verdict, &first)?;
    let division = divider.divide(which.is_plain())?;
    if which.is_plain() {
        require_a_safe_proposal(&session, &first, division.as_ref())?;
    }
    let followers = followers(evidence, &verdict, &run, which, &rejections, &divider)?;
    let (mut dividers, mut divisions) = (vec![divider], Vec::from_iter(division));
    for follower in followers {
        divisions.extend(follower.divide(which.is_plain())?);
        dividers.push(follower);
    }
    dividers.iter().try_for_each(Divider::require_whole_splits)?;
    let Some(lowest) = divisions.first() else {
        return match is_repeated {
            true => Ok(Rejected { author, ..Rejected::default() }),
            false => refuse(id, "has no write among those that were named"),
        };
    };
    let commits = divisions.len() as u64;
    let mut reason =
        Reason::from(Purpose::Rejects(Work { author: author.clone(), first: lowest.commit.into(), commits }));
    if !which.why.is_empty() {
        reason.message = format!("{}: {}", reason.message, which.why);
    }
    let may_hide_saves = dividers.iter().any(|it| may_erase_saves(it.selected.held));
    let advised = format!(
        "{} (any uncommitted saves that those edits replaced are gone too, so check their keys)",
        reason.message
    );
    if may_hide_saves && Summary::check_message(&advised).is_ok() {
        reason.message = advised;
    }
    Summary::check_message(&reason.message)?;
    let mut rejected = Rejected { author, commits, may_hide_saves, divisions, ..Rejected::default() };
    let marks = marks_of(&session, &dividers, which.list_writes, &mut rejected)?;
    rejected.may_have_copies = may_have_copies(&session, &run, marks, &rejected.divisions)?;
    if !which.dry_run {
        let Selection { only_deletions, .. } = which.selection(None);
        let saves = which.saves.unwrap_or(SaveSpan::ALL);
        let is_narrowed = !only_deletions && !which.selection(None).has_every_key();
        let rule = NamedSaves { narrowed: is_narrowed.then_some((id.into(), saves)) };
        let tips = evidence.sight.latest(rejected.divisions.iter().map(|it| it.commit))?;
        rejected.rejection = Some(commit_beside_the_branch(depot, evidence, (reason, rule), tips, marks)?);
    }
    Ok(rejected)
}

fn refuse<T>(id: CommitId, reason: &str) -> Result<T> {
    Err(Error::Invalid(format!("commit {} {reason}", id.short())))
}

fn require_held(evidence: &Evidence, verdict: &Verdict, held: &HeldCommit) -> Result<()> {
    let (session, ledger, id) = (evidence.sight.session, evidence.mainline.ledger, held.id);
    match verdict.holds.get(&id) {
        Some(hold) if hold.commit != id => {
            refuse(id, &format!("only waits for {}; decide about that", hold.commit.short()))
        }
        Some(_) if ledger.covers(session, held.ledger)? => Ok(()),
        Some(_) => {
            refuse(id, "rests on mainline work that this depot has yet to merge; sync with the other depots")
        }
        None if ledger.has_merged(session, id)? => {
            refuse(id, "has merged already; `larch revert` takes it back")
        }
        None => refuse(id, "is not one that this depot holds"),
    }
}

/// Withdrawing a deletion brings the record back. Anything else may lose a value, so the operator must name it.
fn require_a_safe_proposal(session: &Session, held: &HeldCommit, proposal: Option<&Division>) -> Result<()> {
    let id = held.id.short();
    if proposal.is_none_or(|it| it.goes == FieldCounts::default()) {
        let sizes = held.save_log(session)?.counts()?;
        let all = SaveSpan { first: 0, last: sizes.len() as u32 - 1 };
        let largest = sizes.iter().position_max_by_key(|it| it.edits).unwrap_or_default();
        let choice = match all.last {
            0 => "`--saves 0`".into(),
            _ => format!("`--saves {largest}` for its largest save, or `--saves {all}` for all"),
        };
        return Err(Error::Invalid(format!(
            "a plain `reject` withdraws only a wipe, and commit {id} has none there, so nothing is rejected. Look with \
             `larch show {id} --saves`, and name the span that is to go, as with {choice}. `--except KEY` spares a good row"
        )));
    } else if may_erase_saves(held) {
        return Err(Error::Invalid(format!(
            "commit {id} does not list its saves, so rejecting it would erase any uncommitted values that its deletions \
             replaced. Have the crew `undo` the slip, which keeps those. To withdraw the deletions even so, add `--deletions`"
        )));
    }
    Ok(())
}

/// The later commits of the `run` that lose writes along with the `first`.
///
/// A plain rejection goes on only into commits that a limit holds too, and leaves a crew's reverts alone.
fn followers<'a>(
    evidence: &'a Evidence<'a>,
    verdict: &Verdict,
    run: &'a [HeldCommit],
    which: &Rejecting,
    rejections: &[Rejection],
    first: &Divider,
) -> Result<Vec<Divider<'a>>> {
    let (session, ledger, id) = (evidence.sight.session, evidence.mainline.ledger, first.selected.held.id);
    let named = which.through.map(|last| run_between(session, id, last)).transpose()?.unwrap_or_default();
    let (mut free, mut dividers) = (BTreeSet::from([id]), Vec::new());
    for held in run.iter().filter(|it| it.id != id && (which.is_plain() || named.contains(&it.id))) {
        // The rejection will rest on the commit, and would wait for whatever else that waits for.
        let parents =
            held.commit.parents.iter().filter(|it| !free.contains(*it)).map(|it| ledger.lists(session, *it));
        let waits = parents.process_results(|mut all| all.contains(&false))?
            || !ledger.covers(session, held.ledger)?;
        if waits && named.contains(&held.id) {
            return refuse(
                held.id,
                "also waits for other work; end the run before it, or decide about that work first",
            );
        } else if waits {
            continue;
        }
        free.insert(held.id);
        let mut divider = Divider::new(evidence, held, rejections, which.selection(None))?;
        let reason = verdict.reason_for(held.id);
        let is_taken = !which.is_plain()
            || matches!(reason, Some(HoldReason::Deletes(_) | HoldReason::Edits(_)))
                && !may_erase_saves(held)
                && !matches!(Purpose::of(&held.commit), Purpose::Reverts(_) | Purpose::RevertsSome(_))
                && match first.selected.selection.saves {
                    Some(_) => divider.narrow_to_wipes()?,
                    None => is_about_deletions(held, reason),
                };
        dividers.extend((is_taken && !does_nothing(held)).then_some(divider));
    }
    Ok(dividers)
}

/// The marks that withdraw what the ascending `dividers` name. Notes the keys in `rejected`.
fn marks_of(
    session: &Session,
    dividers: &[Divider],
    list_writes: bool,
    rejected: &mut Rejected,
) -> Result<Tree> {
    let place = |it: &Result<Withdrawn>| it.as_ref().ok().map(|it| (it.writes.key.clone(), it.writes.commit));
    let each: Vec<_> = dividers.iter().map(Divider::withdrawn).try_collect()?;
    each.into_iter().kmerge_by(|left, right| place(left) < place(right)).process_results(|all| {
        let by_key = all.chunk_by(|it| it.writes.key.clone());
        let marks = by_key.into_iter().map(|(key, all)| -> Result<_> {
            let all = all.collect_vec();
            rejected.keys += u64::from(all.iter().any(Withdrawn::has_an_effect));
            for it in all.iter().filter(|_| list_writes) {
                rejected.writes.extend(it.writes.listed(&it.fresh)?);
            }
            let named = all.into_iter().map(|Withdrawn { writes, all, .. }| {
                (writes.commit, if all == writes.saves { Vec::new() } else { all })
            });
            Ok((key, Mark::withdrawing(named)))
        });
        marks.process_results(|marks| Mark::add(session, Tree::EMPTY, marks))?
    })?
}

/// A rejection of part of a commit waits behind the rest. So it is not made on `main`, which would show the held work
/// and wait with it.
fn commit_beside_the_branch(
    depot: &Replica,
    Evidence { sight, mainline, .. }: &Evidence,
    (Reason { message, purpose }, named): (Reason, NamedSaves),
    tips: Vec<CommitId>,
    marks: Tree,
) -> Result<CommitId> {
    let (session, now, mut batch) = (sight.session, depot.now(), Batch::default());
    let mut head = BranchHead { tips, ..BranchHead::at(*mainline) };
    if head.tips.len() > MOST_PARENTS {
        return Err(Error::Invalid(format!("reject work of at most {MOST_PARENTS} branches at a time")));
    }
    let summary = Summary {
        author: depot.name().into(),
        branch: depot.default_branch().into(),
        message,
        // A commit of this life that the branch lacks would prove the replica to be a copy.
        life: !life(session)?,
        ..SaveTimes::with(None, now).dates(session, &head.tips, &[], now)?
    };
    let stint = Stint::new((depot.environment().random)(), depot.default_branch(), &head);
    let rules = purpose.added_to(Rules::usual(Policy::read(session)?.merges_fields).with(&stint));
    let change = Change::default();
    let saves = (Measured { change, counts: change.counts(session)?, bulk: false }, marks);
    let undone = Undone::by(sight, &purpose, &saves.0, marks)?;
    let rules = rules.with(&Retraction::from(undone)).with(&named);
    let held = head.seal(session, &depot.identity(session)?, summary, Vec::new(), rules, saves)?;
    held.commit.check_form()?;
    Commits::store(&mut batch, &held);
    Commits::share(&mut batch, held.id);
    session.commit(batch)?;
    Ok(held.id)
}
