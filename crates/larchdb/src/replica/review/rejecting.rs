//! An operator's rejection of a held commit. It also covers its author's commits that wait behind it.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::{KeyRange, Tree};

use super::HoldReason;
use super::evidence::{Evidence, Write};
use super::holding::{Reviewer, Verdict};
use super::limits::Effect;
use super::rejections::{Rejection, Unheard};
use super::wholes::{childless_lineage, is_superseded, moved_to, start_of_move, with_many_new_keys};
use crate::history::{
    BranchHead, CommitId, HeldCommit, Inbox, MOST_PARENTS, Mark, Purpose, Reason, Rules, Stint, Summary,
    Work, held,
};
use crate::replica::commits::Commits;
use crate::replica::copies::life;
use crate::replica::save_times::SaveTimes;
use crate::replica::{Lock, Policy, replaced};
use crate::streams::batches;
use crate::tables::INBOX;
use crate::{Error, Replica, Result};

/// What [`Review::reject`](super::Review::reject) did.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rejected {
    /// The commit that withdraws the writes. `None` if they had been rejected already.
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
}

/// Under any other `reason`, the operator would have rejected the replaced saves too.
pub(super) fn may_erase_saves(held: &HeldCommit, reason: HoldReason) -> bool {
    matches!(reason, HoldReason::Deletes(_) | HoldReason::Edits(_)) && replaced::may_hide_saves(held)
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

pub fn reject(depot: &Replica, id: CommitId, range: KeyRange, why: &str) -> Result<Rejected> {
    let _turn = depot.lock(Lock::Mainline)?;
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
    let (marks, targets, may_have_copies) = withdrawals(evidence, &verdict, id, range.clone())?;
    let Some(&lowest) = targets.first() else {
        return match is_rejected(evidence, &first, range)? {
            true => Ok(Rejected { author, ..Rejected::default() }),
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
    // A van of 0.3 prints the message, and has no other way to be told.
    let advised = format!(
        "{} (any uncommitted saves that those edits replaced are gone too, so check their keys)",
        reason.message
    );
    if may_hide_saves && Summary::check_message(&advised).is_ok() {
        reason.message = advised;
    }
    let mut batch = Batch::default();
    let rejection = Some(commit_beside_the_branch(depot, &mut batch, evidence, targets, reason, marks)?);
    session.commit(batch)?;
    let keys = marks.len();
    Ok(Rejected { rejection, author, commits, keys, may_hide_saves, may_have_copies, ..Rejected::default() })
}

/// Whether some of the commit's writes in `range` are rejected, and none of that kind is left there.
fn is_rejected(evidence: &Evidence, held: &HeldCommit, range: KeyRange) -> Result<bool> {
    let rejections = rejections_over(evidence, std::slice::from_ref(held))?;
    let (unheard, mut has_some) = (evidence.unheard_by(held, &rejections)?, false);
    for write in evidence.writes(held, range).take_while(|_| !unheard.is_empty()) {
        let Write { key, effect, .. } = write?;
        if evidence.is_rejected(held.id, &key, &unheard)? {
            has_some = true;
        } else if unheard.iter().filter_map(|it| it.rest).any(|it| it.covers(effect))
            && !is_superseded(evidence.sight.session, held, &key)?
        {
            return Ok(false);
        }
    }
    Ok(has_some)
}

/// The marks that withdraw the held writes of `first` and its followers, the commits that made those, and the
/// commits that may still have copies of the records which return.
///
/// A follower that writes a rejected key again may be the crew's own repair, so it is left for another decision,
/// with all that come after it. So is one that waits for something else as well.
fn withdrawals(
    evidence: &Evidence,
    verdict: &Verdict,
    first: CommitId,
    range: KeyRange,
) -> Result<(Tree, Vec<CommitId>, Vec<CommitId>)> {
    let (session, ledger) = (evidence.sight.session, evidence.mainline.ledger);
    let (mut marks, mut covered, mut targets) = (Tree::EMPTY, BTreeSet::new(), Vec::new());
    let commits = with_followers(session, &[first])?;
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
                if marks.get(session, &write?.key)?.is_some() {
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
            let before = marks;
            let keys = unrejected(evidence, &held, range.clone(), &unheard).map(|write| {
                let write = write?;
                // A wipe puts back the keys that the crew had just added.
                let may_be_wiped =
                    matches!(write.mark, Some(Mark::PutBack(_))) && write.effect == Effect::Deletes;
                let is_held = reason.covers(write.effect)
                    && (may_be_wiped || !is_repair(&write))
                    && (reason == HoldReason::Member || !is_superseded(session, &held, &write.key)?)
                    || evidence.follows_rejected(&held, &write, unheard.iter().map(|it| it.rejection))?;
                let lineage = if is_held { childless_lineage(session, &held, &write.key)? } else { None };
                Ok(is_held.then_some(write.key).into_iter().chain(lineage))
            });
            marks = withdraw(session, marks, held.id, keys.flatten_ok())?;
            targets.extend((marks != before).then_some(held.id));
        }
        covered.insert(held.id);
    }
    let mut movers = commits;
    movers.retain(|it| covered.contains(&it.id));
    movers.extend(start_of_move(session, &held(session, first)?)?);
    let (returning, mut copiers) = (marks.len(), BTreeSet::new());
    for (id, keys) in moved_to(session, &movers, marks)? {
        // Another commit is only named. Whoever picked the deletions again would otherwise be left with no record.
        if targets.contains(&id) {
            marks = withdraw(session, marks, id, keys.into_iter().map(Ok))?;
        } else {
            copiers.insert(id);
        }
    }
    // Beside a move that is certain, even one new key may be a record that changed.
    let returning = if marks.len() > returning { 1 } else { returning };
    copiers.extend(with_many_new_keys(session, &movers, marks, returning)?);
    Ok((marks, targets, Vec::from_iter(copiers)))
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

/// `marks`, also withdrawing the writes of `commit` to `keys`. No commit in them is higher.
fn withdraw(
    session: &Session,
    marks: Tree,
    commit: CommitId,
    keys: impl Iterator<Item = Result<Bytes>>,
) -> Result<Tree> {
    batches(keys, |key| key.len() + size_of::<Mark>()).try_fold(marks, |marks, keys| {
        let keys = keys?.into_iter().sorted().dedup().collect_vec();
        let earlier = marks.get_many(session, &keys)?.into_iter().map(|it| it.map(|mark| Mark::read(&mark)));
        let widened = earlier.map(|it| {
            Mark::Withdraw(it.iter().flat_map(Mark::targets).copied().chain([commit]).dedup().collect())
        });
        Mark::add(session, marks, keys.into_iter().zip(widened))
    })
}

/// A rejection of part of a commit waits behind the rest. So it is not made on `main`, which would show the held work
/// and wait with it.
fn commit_beside_the_branch(
    depot: &Replica,
    batch: &mut Batch,
    Evidence { sight, mainline, .. }: &Evidence,
    targets: Vec<CommitId>,
    Reason { message, purpose }: Reason,
    marks: Tree,
) -> Result<CommitId> {
    Summary::check_message(&message)?;
    let (session, now) = (sight.session, depot.now());
    let mut head = BranchHead { tips: sight.latest(targets)?, ..BranchHead::at(*mainline) };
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
    let saves = (head.saves(session)?, marks);
    let held = head.seal(session, &depot.identity(session)?, summary, Vec::new(), rules, saves)?;
    held.commit.check_form()?;
    Commits::store(batch, &held);
    Commits::share(batch, held.id);
    Ok(held.id)
}
