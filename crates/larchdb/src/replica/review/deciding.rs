//! An operator's decision about a held commit. It also covers its author's commits that wait behind it.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::{KeyRange, Tree};

use super::evidence::Evidence;
use super::holding::{Reviewer, Verdict};
use super::limits::Effect;
use super::{FreshStarts, HoldReason};
use crate::history::superseded::lineage_key;
use crate::history::{
    BranchHead, CommitId, HeldCommit, MOST_PARENTS, Mark, Purpose, Reason, Rules, Stint, Summary, Work, held,
};
use crate::replica::commits::{CommitState, Commits};
use crate::replica::copies::life;
use crate::replica::save_times::SaveTimes;
use crate::replica::{Lock, Policy, commit_if_any};
use crate::streams::batches;
use crate::tables::{APPROVED, INBOX};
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
}

/// `firsts`, with the commits of the inbox that descend from one of them and have the same author. Lowest first.
fn with_followers(session: &Session, firsts: &[CommitId]) -> Result<Vec<HeldCommit>> {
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

/// Marks `commits` as let through. Those that have merged meanwhile are left alone.
pub fn approve(depot: &Replica, session: &Session, commits: &[CommitId]) -> Result<()> {
    let (states, mut batch, mut held) = (Commits::read(session)?, Batch::default(), Vec::new());
    for &id in commits {
        match states.state(id)? {
            CommitState::Held => held.push(id),
            CommitState::Merged { .. } | CommitState::Inbox => {}
            _ => APPROVED.set(&mut batch, &id, &()),
        }
    }
    let mut last = BTreeSet::new();
    for held in with_followers(session, &held)? {
        APPROVED.set(&mut batch, &held.id, &());
        held.commit.parents.iter().for_each(|&parent| _ = last.remove(&(parent, held.author().to_owned())));
        last.insert((held.id, held.author().to_owned()));
    }
    commit_if_any(session, batch)?;
    FreshStarts::after(last.into_iter().map(|(id, _)| id), depot.now()).store(depot)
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
        None if is_rejected(evidence, &first)? => return Ok(Rejected { author, ..Rejected::default() }),
        None if evidence.mainline.ledger.has_merged(&session, id)? => {
            return refuse("has merged already; `larch revert` takes it back");
        }
        None => return refuse("is not one that this depot holds"),
    }
    if !evidence.mainline.ledger.covers(&session, first.ledger)? {
        return refuse("rests on mainline work that this depot has yet to merge; sync with the other depots");
    }
    let (marks, targets) = withdrawals(evidence, &verdict, id, range)?;
    let Some(&lowest) = targets.first() else { return refuse("has no held write in that range") };
    let commits = targets.len() as u64;
    let mut reason =
        Reason::from(Purpose::Rejects(Work { author: author.clone(), first: lowest.into(), commits }));
    if !why.is_empty() {
        reason.message = format!("{}: {why}", reason.message);
    }
    let rejection = commit_beside_the_branch(depot, evidence, targets, reason, marks)?;
    Ok(Rejected { rejection: Some(rejection), author, commits, keys: marks.len(), ..Rejected::default() })
}

fn is_rejected(evidence: &Evidence, held: &HeldCommit) -> Result<bool> {
    let rejects_it = |it: Arc<HeldCommit>| Ok(evidence.withdrawn_by(&it)?.contains(&held.id));
    let rejections = evidence.rejections_of(held.author())?.into_iter();
    rejections.map(rejects_it).process_results(|mut all| all.contains(&true))
}

/// The marks that withdraw the held writes of `first` and its followers, and the commits that made those.
///
/// A follower that writes a rejected key again may be the crew's own repair, so it is left for another decision,
/// with all that come after it. So is one that waits for something else as well.
fn withdrawals(
    evidence: &Evidence,
    verdict: &Verdict,
    first: CommitId,
    range: KeyRange,
) -> Result<(Tree, Vec<CommitId>)> {
    let (session, ledger) = (evidence.sight.session, evidence.mainline.ledger);
    let (mut marks, mut covered, mut targets) = (Tree::EMPTY, BTreeSet::new(), Vec::new());
    let rejections = evidence.rejections_of(evidence.sight.commit(first)?.author())?;
    'commits: for held in with_followers(session, &[first])? {
        if held.id != first {
            for parent in held.commit.parents.iter().filter(|it| !covered.contains(*it)) {
                if !ledger.lists(session, *parent)? {
                    continue 'commits;
                }
            }
            for write in
                evidence.writes(&held, range.clone()).filter_ok(|it| it.effect != Effect::TakesBackOwn)
            {
                if marks.get(session, &write?.key)?.is_some() {
                    continue 'commits;
                }
            }
            if !ledger.covers(session, held.ledger)? {
                continue;
            }
        }
        covered.insert(held.id);
        let Some(hold) = verdict.holds.get(&held.id).filter(|hold| hold.commit == held.id) else { continue };
        let (unheard, before) = (evidence.unheard_by(&held, &rejections)?, marks);
        let keys = evidence.writes(&held, range.clone()).map(|write| {
            let write = write?;
            let is_held = hold.reason.covers(write.effect)
                && (hold.reason == HoldReason::Member || !supersedes(session, &held, &write.key)?)
                || evidence.follows_rejected(&held, &write, &unheard)?;
            Ok::<_, Error>(is_held.then_some(write.key))
        });
        for keys in batches(keys.flatten_ok(), |key| key.len() + size_of::<Mark>()) {
            marks =
                Mark::add(session, marks, keys?.into_iter().map(|key| (key, Mark::Withdraw(vec![held.id]))))?;
        }
        targets.extend((marks != before).then_some(held.id));
    }
    Ok((marks, targets))
}

/// Whether the commit splits or joins the record at `key`. Its children merge, so the record must not come back.
fn supersedes(session: &Session, held: &HeldCommit, key: &[u8]) -> Result<bool> {
    let Ok(lineage) = str::from_utf8(key).map(lineage_key) else { return Ok(false) };
    Ok(held.change.after.contents.get(session, &lineage)?.is_some()
        && held.change.touches(session, &[lineage])? == [true])
}

/// A rejection of part of a commit waits behind the rest. So it is not made on `main`, which would show the held work
/// and wait with it.
fn commit_beside_the_branch(
    depot: &Replica,
    Evidence { sight, mainline, .. }: &Evidence,
    targets: Vec<CommitId>,
    Reason { message, purpose }: Reason,
    marks: Tree,
) -> Result<CommitId> {
    Summary::check_message(&message)?;
    let (session, mut batch, now) = (sight.session, Batch::default(), depot.now());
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
    Commits::store(&mut batch, &held);
    Commits::share(&mut batch, held.id);
    session.commit(batch)?;
    Ok(held.id)
}
