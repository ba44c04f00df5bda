//! Making [footings](crate::history::Footing), on a depot.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Tree;

use crate::history::{
    BranchHead, Commit, CommitId, Footing, HeldCommit, Ledger, Mainline, Rules, Stint, Summary,
};
use crate::replica::advancing::LONGEST_LOST_CHAIN;
use crate::replica::commits::{Commits, Gate};
use crate::replica::copies::life;
use crate::replica::current;
use crate::tables::{COMMITS, INBOX, LEDGERS};
use crate::{Error, Replica, Result};

/// A footing travels apart from its commit, and is given so many seconds to follow it.
const FOOTING_FOLLOWS_WITHIN: u64 = 600;

/// The footing by which `commit` counts as having seen `ledger`. The caller stores it.
pub fn footing_for(
    depot: &Replica,
    session: &Session,
    commit: &Commit,
    ledger: Ledger,
) -> Result<HeldCommit> {
    let highest =
        current(session)?.mainline.ledger.next_height(session, &[])?.saturating_add(LONGEST_LOST_CHAIN);
    if !(ledger.next_height(session, &commit.parents)?..=highest).contains(&commit.height) {
        return Err(commit.mismatch("height"));
    }
    let (id, mut head) = (commit.id(), BranchHead::at(Mainline { ledger, ..Mainline::default() }));
    let summary = Summary {
        author: depot.name().into(),
        branch: depot.default_branch().into(),
        time: depot.now(),
        message: message_for(id),
        // A commit of this life that the branch lacks would prove the replica to be a copy.
        life: !life(session)?,
        ..Summary::default()
    };
    let stint = Stint::new((depot.environment().random)(), &id.to_string(), &head);
    let (rules, nothing) =
        (Rules::default().with(&stint).with(&Footing(id)), (head.saves(session)?, Tree::EMPTY));
    head.seal(session, &depot.identity(session)?, summary, Vec::new(), rules, nothing)
}

fn message_for(id: CommitId) -> String {
    format!("Let {} merge, whose mainline is lost", id.short())
}

/// The footings in `ledger` for the commits that are kept here without their own. A ledger has only their messages.
pub fn footings_of_kept(session: &Session, ledger: Ledger) -> Result<Vec<CommitId>> {
    let kept =
        COMMITS.all(session).filter_map_ok(|(id, held)| held.lacks_its_ledger().then(|| message_for(id)));
    let messages: BTreeSet<_> = kept.try_collect()?;
    if messages.is_empty() {
        return Ok(Vec::new());
    }
    ledger
        .commits(session, &[])
        .filter_map_ok(|(id, it)| messages.contains(&it.message).then_some(id))
        .collect()
}

/// Whether a footing for the commit is in mainline or on its way there.
pub fn has_footing(session: &Session, id: CommitId) -> Result<bool> {
    let commits = Commits::read(session)?;
    for footing in Footing::all_for(session, id)? {
        if commits.state(footing)?.is_admitted() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The commit, if it is a *stray*: one in the inbox that has come with neither its ledger nor a footing.
pub fn stray(session: &Session, id: CommitId) -> Result<Option<HeldCommit>> {
    let held = if INBOX.has(session, &id)? { COMMITS.get(session, &id)? } else { None };
    Ok(match held {
        Some(held) if held.lacks_its_ledger() && !has_footing(session, id)? => Some(held),
        _ => None,
    })
}

/// A commit that lacks its ledger, with that ledger, if it is here after all.
pub fn with_its_ledger(session: &Session, held: &HeldCommit) -> Result<Option<HeldCommit>> {
    let kept = if held.lacks_its_ledger() { LEDGERS.get(session, &held.commit.ledger)? } else { None };
    let Some(ledger) = kept.map(|it| it.ledger) else { return Ok(None) };
    held.commit.check_ledger(session, ledger, ledger)?;
    Ok(Some(HeldCommit { ledger, ..held.clone() }))
}

/// Lets the strays merge whose footings seem lost too. Their devices may be gone, so they count as having seen nothing.
pub fn place_strays(depot: &Replica) -> Result<()> {
    let (session, mut made) = (depot.session()?, Vec::new());
    let is_overdue = |held: &HeldCommit| held.arrived.abs_diff(depot.now()) >= FOOTING_FOLLOWS_WITHIN;
    for id in INBOX.keys(&session)? {
        let Some(held) = stray(&session, id)?.filter(is_overdue) else { continue };
        match footing_for(depot, &session, &held.commit, Ledger::default()) {
            Err(error @ Error::Malformed(_)) => tracing::debug!(%error, "a commit can be given no footing"),
            footing => made.push(footing?),
        }
    }
    if made.is_empty() { Ok(()) } else { Gate::keep(depot, &session, Batch::default(), &made) }
}
