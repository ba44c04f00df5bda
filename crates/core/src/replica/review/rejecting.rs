//! An operator's rejection of a held commit. It drops a written value only if the operator has named that: by its
//! saves, in a run of commits, or by a commit that leaves no choice.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::{
    BranchHead, Change, CommitId, HeldCommit, Inbox, MOST_PARENTS, MOST_RETRACTED, Mark, Measured, Purpose,
    Reason, Retraction, Rules, SaveSpan, Slip, Stint, Summary, Undone, Work, held,
};
use larch_records::streams::BATCH_WEIGHT;
use larch_store::{Batch, Session};
use larch_tree::{KeyRange, Tree};

use super::HoldReason;
use super::accepting::run_between;
use super::dividing::{Divided, Divider, Division, Withdrawn};
use super::doubles::may_have_copies;
use super::evidence::{Evidence, Write};
use super::holding::{Reviewer, Verdict};
use super::limits::Effect;
use super::rejections::{Rejection, Unheard};
use super::splits::is_superseded;
use crate::replica::commits::Commits;
use crate::replica::copies::life;
use crate::replica::save_times::SaveTimes;
use crate::replica::{Lock, Policy};
use crate::tables::INBOX;
use crate::{Error, Replica, Result};

/// What [`Review::reject_some`](super::Review::reject_some) is to withdraw.
#[derive(Clone, Debug)]
pub struct Rejecting {
    /// Every write of these saves of the commit. With `None`, the span that Larch [proposes](super::HeldWork::proposal),
    /// and the same in the crew's commits that are held behind it, as long as those lose only deletions.
    pub saves: Option<SaveSpan>,
    /// Every write of the crew's held commits, from the first up to this one. `saves` can narrow the first.
    pub through: Option<CommitId>,
    /// Only the writes to these keys.
    pub range: KeyRange,
    /// What to tell the crew.
    pub why: String,
    /// Say what would go and what would stay, and reject nothing.
    pub dry_run: bool,
}

impl Default for Rejecting {
    fn default() -> Rejecting {
        Rejecting { saves: None, through: None, range: KeyRange::ALL, why: String::new(), dry_run: false }
    }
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
    /// The crew's commits whose new keys stand, and may be copies of the records that return, as in a renumbering.
    pub may_have_copies: Vec<CommitId>,
    /// What goes and what stays in each of the rejected commits.
    pub divisions: Vec<Division>,
}

/// Under any other `reason`, the operator would have rejected the replaced saves too.
pub(super) fn may_erase_saves(held: &HeldCommit, reason: HoldReason) -> bool {
    matches!(reason, HoldReason::Deletes(_) | HoldReason::Edits(_))
        && !held.commit.carries_saves()
        && held.marks.len() < held.commit.summary.edits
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
    let (range, why) = (which.range.clone(), &which.why);
    let _turn = (!which.dry_run).then(|| depot.lock(Lock::Mainline)).transpose()?;
    let session = depot.session()?;
    let reviewer = Reviewer::new(depot, &session)?;
    let (evidence, verdict) = (&reviewer.evidence, reviewer.verdict()?);
    let refuse = |reason: &str| Err(Error::Invalid(format!("commit {} {reason}", id.short())));
    let Some(first) = evidence.sight.find(id)? else { return refuse("is not one that this depot holds") };
    let author = first.author().to_owned();
    match verdict.holds.get(&id) {
        Some(hold) if hold.commit == id => {}
        Some(hold) => {
            return refuse(&format!("only waits behind {}; decide about that", hold.commit.short()));
        }
        None if is_rejected(evidence, &first, range.clone())? => {
            return Ok(Rejected { author, ..Rejected::default() });
        }
        None if evidence.mainline.ledger.has_merged(&session, id)? => {
            return refuse("has merged already; `larch revert` takes it back");
        }
        None => return refuse("is not one that this depot holds"),
    }
    if !evidence.mainline.ledger.covers(&session, first.ledger)? {
        return refuse("rests on mainline work that this depot has yet to merge; sync with the other depots");
    }
    let run = with_followers(&session, &[id])?;
    let plan = plan(evidence, &verdict, id, &run, which)?;
    let targets = plan.divisions.iter().map(|it| it.commit).collect_vec();
    let Some(&lowest) = targets.first() else {
        return match is_rejected(evidence, &first, range)? {
            true => Ok(Rejected { author, ..Rejected::default() }),
            false if which.saves.is_some() => {
                refuse("has no write from those saves that is left to reject in that range")
            }
            false => refuse("has no held write in that range"),
        };
    };
    let commits = targets.len() as u64;
    let mut reason =
        Reason::from(Purpose::Rejects(Work { author: author.clone(), first: lowest.into(), commits }));
    if !why.is_empty() {
        reason.message = format!("{}: {why}", reason.message);
    }
    let mut may_hide_saves = false;
    for hold in targets.iter().filter_map(|id| verdict.holds.get(id)) {
        may_hide_saves |= may_erase_saves(&held(&session, hold.commit)?, hold.reason);
    }
    let advised = format!(
        "{} (any uncommitted saves that those edits replaced are gone too, so check their keys)",
        reason.message
    );
    if may_hide_saves && Summary::check_message(&advised).is_ok() {
        reason.message = advised;
    }
    Summary::check_message(&reason.message)?;
    let may_have_copies = may_have_copies(&session, &run, plan.marks, &plan.divisions)?;
    let rejection =
        (!which.dry_run).then(|| commit_beside_the_branch(depot, evidence, reason, &plan)).transpose()?;
    let (keys, divisions) = (plan.marks.len(), plan.divisions);
    Ok(Rejected {
        rejection,
        author,
        commits,
        keys,
        may_hide_saves,
        may_have_copies,
        divisions,
        ..Rejected::default()
    })
}

/// Whether some of the commit's writes in `range` are rejected, and none of that kind is left there.
fn is_rejected(evidence: &Evidence, held: &HeldCommit, range: KeyRange) -> Result<bool> {
    let rejections = rejections_over(evidence, std::slice::from_ref(held))?;
    let (unheard, mut has_some) = (evidence.unheard_by(held, &rejections)?, false);
    for write in evidence.writes(held, range).take_while(|_| !unheard.is_empty()) {
        let write = write?;
        let (key, effect) = (&write.key, write.effect);
        if evidence.is_rejected(held.id, key, &unheard)? {
            has_some = true;
        } else if unheard.iter().filter_map(|it| it.rest).any(|it| effect.counts_for(it))
            && !is_superseded(evidence.sight.session, held, key)?
            && !evidence.beside_slips(held, &write, &unheard)?.is_apart
        {
            return Ok(false);
        }
    }
    Ok(has_some)
}

/// The contents of a rejection.
#[derive(Default)]
struct Plan {
    marks: Tree,
    /// Leads back to the states that earlier saves had left, at the keys that are [cut](Mark::Cut).
    change: Change,
    slips: Vec<Slip>,
    divisions: Vec<Division>,
}

impl Plan {
    /// Also withdraws those writes of `commit`. No commit in the plan is higher.
    fn withdraw(&mut self, session: &Session, commit: CommitId, mut writes: Vec<Withdrawn>) -> Result<()> {
        writes.sort_by(|left, right| left.key.cmp(&right.key));
        writes.dedup_by(|left, right| left.key == right.key);
        let earlier = self.marks.get_many(session, &writes.iter().map(|it| it.key.clone()).collect_vec())?;
        let (mut marks, mut updates) = (Vec::new(), Vec::new());
        for (Withdrawn { key, cut }, earlier) in writes.into_iter().zip(earlier) {
            let earlier = earlier.map(|mark| Mark::read(&mark));
            let targets = earlier.iter().flat_map(Mark::targets).copied().chain([commit]).dedup().collect();
            marks.push((
                key,
                match (earlier, cut) {
                    (Some(Mark::Cut(_, save)), _) => Mark::Cut(targets, save),
                    (None, Some((save, update))) => {
                        updates.extend((update.old != update.new).then_some(update));
                        Mark::Cut(targets, save)
                    }
                    _ => Mark::Withdraw(targets),
                },
            ));
        }
        (self.marks, self.change) =
            (Mark::add(session, self.marks, marks)?, self.change.with(session, &updates)?);
        Ok(())
    }
}

/// What it takes to reject `first` and its followers, which make up the `run`.
///
/// A follower that writes a rejected key again may be the crew's own repair, so it is left for another decision,
/// with all that come after it. So is one that waits for something else as well, or that would lose a value and is not
/// named.
fn plan(
    evidence: &Evidence,
    verdict: &Verdict,
    first: CommitId,
    run: &[HeldCommit],
    which: &Rejecting,
) -> Result<Plan> {
    let (session, ledger, range) = (evidence.sight.session, evidence.mainline.ledger, &which.range);
    let (mut plan, mut covered) = (Plan::default(), BTreeSet::new());
    let named = which.through.map(|last| run_between(session, first, last)).transpose()?;
    let is_meant = |id| named.as_ref().map_or(id == first || which.saves.is_none(), |it| it.contains(&id));
    let commits = run.iter().filter(|it| is_meant(it.id)).cloned().collect_vec();
    let rejections = rejections_over(evidence, &commits)?;
    'commits: for held in commits.iter().cloned() {
        let unheard = evidence.unheard_by(&held, &rejections)?;
        let is_repair = |write: &Write| {
            !write.targets().is_empty() && write.targets().iter().all(|it| covered.contains(it))
        };
        if held.id != first {
            for parent in held.commit.parents.iter().filter(|it| !covered.contains(*it)) {
                if !ledger.lists(session, *parent)? {
                    continue 'commits;
                }
            }
            for write in unrejected(evidence, &held, range.clone(), &unheard).filter_ok(|it| !is_repair(it)) {
                if plan.marks.get(session, &write?.key)?.is_some() {
                    continue 'commits;
                }
            }
            if !ledger.covers(session, held.ledger)? {
                continue;
            }
        }
        if let Some(reason) =
            verdict.holds.get(&held.id).filter(|it| it.commit == held.id).map(|it| it.reason)
        {
            let all = SaveSpan { first: 0, last: held.save_log(session)?.count() - 1 };
            let saves = which.saves.filter(|_| held.id == first).or(named.as_ref().map(|_| all));
            let divider = Divider::new(evidence, &held, reason, &unheard, saves)?;
            let (earlier, earlier_change) = (plan.marks, plan.change);
            let is_exempt = |write: &Write| {
                // A wipe puts back the keys that the crew had just added.
                let may_be_wiped =
                    matches!(write.mark, Some(Mark::PutBack(_))) && write.effect == Effect::Deletes;
                Ok(is_repair(write) && !may_be_wiped
                    || write.is_idle() && earlier.get(session, &write.key)?.is_some())
            };
            let (mut batch, mut weight) = (Vec::new(), 0);
            let divided = divider.divide(range, is_exempt, |write| {
                weight +=
                    write.key.len() + write.cut.as_ref().map_or(size_of::<Withdrawn>(), |it| it.1.weight());
                batch.push(write);
                if weight >= BATCH_WEIGHT {
                    weight = 0;
                    plan.withdraw(session, held.id, std::mem::take(&mut batch))?;
                }
                Ok(())
            })?;
            if let Some(Divided { division, drops_values, must_be_named }) = divided {
                if held.id == first && must_be_named {
                    return Err(span_is_not_named(&division, divider.span_to_suggest()));
                }
                if held.id != first && saves.is_none() && (drops_values || must_be_named) {
                    (plan.marks, plan.change) = (earlier, earlier_change);
                    continue;
                }
                plan.withdraw(session, held.id, batch)?;
                plan.slips.extend(divider.slip().filter(|_| plan.slips.len() < MOST_RETRACTED));
                plan.divisions.push(division);
            }
        }
        covered.insert(held.id);
    }
    Ok(plan)
}

fn span_is_not_named(Division { commit, saves, .. }: &Division, suggested: Option<SaveSpan>) -> Error {
    let (id, suggested) = (commit.short(), suggested.unwrap_or(*saves));
    Error::Invalid(format!(
        "the slip in commit {id} may be saves {saves}, but good edits could be among those, so nothing is rejected. \
         Look with `larch show {id} --saves`, and name the span, as with `--saves {suggested}`"
    ))
}

fn unrejected(
    evidence: &Evidence,
    held: &HeldCommit,
    range: KeyRange,
    unheard: &[Unheard],
) -> impl Iterator<Item = Result<Write>> {
    let unless_rejected = |it: Write| Ok((!evidence.is_rejected(held.id, &it.key, unheard)?).then_some(it));
    evidence.writes(held, range).map(move |write| unless_rejected(write?)).flatten_ok()
}

/// A rejection of part of a commit waits behind the rest. So it is not made on `main`, which would show the held work
/// and wait with it.
fn commit_beside_the_branch(
    depot: &Replica,
    Evidence { sight, mainline, .. }: &Evidence,
    Reason { message, purpose }: Reason,
    &Plan { marks, change, ref slips, ref divisions }: &Plan,
) -> Result<CommitId> {
    let (session, now, mut batch) = (sight.session, depot.now(), Batch::default());
    let tips = sight.latest(divisions.iter().map(|it| it.commit))?;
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
    let saves = (Measured { change, counts: change.counts(session)?, bulk: false }, marks);
    let undone = Undone::by(sight, &purpose, &saves.0, marks)?;
    let rules = rules.with(&Retraction { slips: slips.clone(), undone });
    let held = head.seal(session, &depot.identity(session)?, summary, Vec::new(), rules, saves)?;
    held.commit.check_form()?;
    Commits::store(&mut batch, &held);
    Commits::share(&mut batch, held.id);
    session.commit(batch)?;
    Ok(held.id)
}
