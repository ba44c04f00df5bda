//! Making [footings](larch_history::Footing), on a depot.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_history::{
    BranchHead, Commit, CommitId, Footing, HeldCommit, Ledger, MOST_PARENTS, Mainline, Rules, Stint, Summary,
};
use larch_store::{Batch, Session};
use larch_tree::Tree;

use super::{LedgerSearch, Piecing, SureSight};
use crate::replica::advancing::LONGEST_LOST_CHAIN;
use crate::replica::commits::{Commits, Gate};
use crate::replica::copies::life;
use crate::replica::{current, inbox};
use crate::tables::{COMMITS, INBOX, LEDGERS};
use crate::{Error, Replica, Result};

/// A footing travels apart from its commit, and is given so many seconds to follow it.
const FOOTING_FOLLOWS_WITHIN: u64 = 600;
const MESSAGE_ENDS: &str = "merge, whose mainline is lost";
const WRITE_OFF: &str = "Write off lost footings";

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
    let rules = Rules::default().with(&Footing(commit.id()));
    empty_commit(depot, session, ledger, message_for(commit.id()), rules, Vec::new())
}

/// One that is on no branch, so that no user of the depot can hold it up.
fn empty_commit(
    depot: &Replica,
    session: &Session,
    ledger: Ledger,
    message: String,
    rules: Rules,
    writes_off: Vec<CommitId>,
) -> Result<HeldCommit> {
    let mut head = BranchHead::at(Mainline { ledger, ..Mainline::default() });
    let stint = Stint::new((depot.environment().random)(), &message, &head);
    let summary = Summary {
        author: depot.name().into(),
        branch: depot.default_branch().into(),
        time: depot.now(),
        message,
        // A commit of this life that the branch lacks would prove the replica to be a copy.
        life: !life(session)?,
        ..Summary::default()
    };
    let nothing = (head.saves(session)?, Tree::EMPTY);
    head.seal(session, &depot.identity(session)?, summary, writes_off, rules.with(&stint), nothing)
}

fn message_for(id: CommitId) -> String {
    format!("Let {} {MESSAGE_ENDS}", id.short())
}

/// Whether a ledger's entry is that of a footing, or of a depot's own write-off of some.
pub fn is_only_about_footings(summary: &Summary) -> bool {
    summary.edits == 0 && (summary.message.ends_with(MESSAGE_ENDS) || summary.message == WRITE_OFF)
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

pub fn has_strays(session: &Session) -> Result<bool> {
    let mut strays = INBOX.keys(session)?.into_iter().map(|id| stray(session, id)).flatten_ok();
    Ok(strays.next().transpose()?.is_some())
}

/// A commit that lacks its ledger, with that ledger, if it is here after all.
pub fn with_its_ledger(session: &Session, held: &HeldCommit) -> Result<Option<HeldCommit>> {
    let kept = if held.lacks_its_ledger() { LEDGERS.get(session, &held.commit.ledger)? } else { None };
    let Some(ledger) = kept.map(|it| it.ledger) else { return Ok(None) };
    held.commit.check_ledger(session, ledger, ledger)?;
    Ok(Some(HeldCommit { ledger, ..held.clone() }))
}

/// Ends every wait for a footing that is lost.
pub fn make_up_for_footings(depot: &Replica) -> Result<()> {
    place_strays(depot, INBOX.keys(&depot.session()?)?)?;
    SureSight::forget_spent(&depot.session()?)?;
    write_off_lost_footings(depot)
}

/// Whether a commit that `needs` those others lacks nothing but footings that its ledger lists.
pub fn awaits_only_footings(session: &Session, held: &HeldCommit, needs: &[CommitId]) -> Result<bool> {
    let mut has_one = false;
    for &id in needs {
        match held.ledger.summary(session, id)? {
            Some(summary) if is_only_about_footings(&summary) => has_one = true,
            None if held.ledger.has_written_off(session, id)? => {}
            _ => return Ok(false),
        }
    }
    Ok(has_one)
}

/// A van can supply a ledger that lists a footing which nobody has. That holds nobody's work, so no operator need decide.
fn write_off_lost_footings(depot: &Replica) -> Result<()> {
    let (session, mut lost) = (&depot.session()?, BTreeSet::new());
    let inbox = inbox(session)?;
    for (held, needs) in &inbox.waiting {
        if awaits_only_footings(session, held, needs)?
            && (LedgerSearch { depot, session }).is_lost(held.commit.ledger)?
        {
            for &id in needs {
                lost.extend((!COMMITS.has(session, &id)?).then_some(id));
            }
        }
    }
    let ledger = current(session)?.mainline.ledger;
    let highest = ledger.next_height(session, &[])?.saturating_add(LONGEST_LOST_CHAIN);
    lost.retain(|id| id.height <= highest && !inbox.ready.iter().any(|it| it.commit.writes_off.contains(id)));
    if lost.is_empty() {
        return Ok(());
    }
    let lost = lost.into_iter().take(MOST_PARENTS - 1).collect();
    let write_off = empty_commit(depot, session, ledger, WRITE_OFF.into(), Rules::default(), lost)?;
    Gate::keep(depot, session, Batch::default(), &[write_off])
}

/// Gives each stray among `commits` its ledger, which the other depots are asked for, or a footing once that is lost.
pub fn place_strays(depot: &Replica, commits: impl IntoIterator<Item = CommitId>) -> Result<()> {
    let (session, mut placed) = (&depot.session()?, Vec::new());
    let (search, mut lost_since) = (LedgerSearch { depot, session }, BTreeMap::new());
    let mut piecing = Piecing::default();
    for id in commits {
        let Some(held) = stray(session, id)? else { continue };
        let next = with_its_ledger(session, &held).and_then(|whole| {
            if whole.is_some() {
                return Ok(whole);
            }
            let root = held.commit.ledger;
            let since = lost_since.get(&root).map_or_else(|| search.lost_since(root), |it| Ok(*it))?;
            lost_since.insert(root, since);
            since.map_or(Ok(None), |since| make_up_for_ledger(&search, &mut piecing, held, since))
        });
        match next {
            Err(error @ Error::Malformed(_)) => tracing::debug!(%error, "a commit cannot be placed"),
            next => placed.extend(next?),
        }
    }
    if placed.is_empty() { Ok(()) } else { Gate::keep(depot, session, Batch::default(), &placed) }
}

/// The commit to store for a stray whose ledger has been lost `since` then. Only the depot that its device came to knows
/// what it had seen. If that one sends no footing, it may be gone too, so the stray counts as having seen nothing.
fn make_up_for_ledger(
    search: &LedgerSearch,
    piecing: &mut Piecing,
    stray: HeldCommit,
    since: u64,
) -> Result<Option<HeldCommit>> {
    let &LedgerSearch { depot, session } = search;
    let seen = match SureSight::of(session, stray.id)? {
        Some(sight) => sight.ledger(search, stray.author(), |id| COMMITS.get(session, &id))?,
        None if since.max(stray.arrived).abs_diff(depot.now()) >= FOOTING_FOLLOWS_WITHIN => Ledger::default(),
        None => return Ok(None),
    };
    let seen = match search.made_again(stray.commit.ledger)? {
        Some(ledger) => ledger,
        None => piecing.ledger_of(session, &stray.commit, seen, std::iter::empty())?.unwrap_or(seen),
    };
    if seen.hash() == stray.commit.ledger {
        stray.commit.check_ledger(session, seen, seen)?;
        return Ok(Some(HeldCommit { ledger: seen, ..stray }));
    }
    footing_for(depot, session, &stray.commit, seen).map(Some)
}
