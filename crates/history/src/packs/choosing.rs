//! Which commits to pack next: those of an old ledger that the last such ledger lacked.

use std::ops::Bound;

use itertools::Itertools;
use larch_records::limits::limits;
use larch_store::Session;
use larch_tree::{KeyRange, Tree};
use serde::{Deserialize, Serialize};

use crate::tables::{COMMITS, MAINLINE, PACKING, Stored};
use crate::{CommitId, Ledger, Result};

const CANDIDATE_GOALS: usize = 8;

/// How far packing has got. If it is lost, every commit is looked at once more.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Packing {
    /// Each of its commits has been packed, or found too large.
    #[serde(skip)]
    done: Ledger,
    /// So have those of this one, up to `reached`.
    #[serde(skip)]
    goal: Ledger,
    reached: Option<CommitId>,
}

impl Packing {
    pub fn commits_done(&self) -> u64 {
        self.done.len()
    }
}

impl Stored for Packing {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.done.0, &mut self.goal.0]
    }
}

pub fn is_due(session: &Session) -> Result<bool> {
    Ok(with_goal(session)?.is_some())
}

/// The commits of one round, ascending, and how far packing has got once they are dealt with.
pub fn next_to_pack(session: &Session) -> Result<Option<(Vec<CommitId>, Packing)>> {
    let Some(Packing { done, goal, reached }) = with_goal(session)? else { return Ok(None) };
    let start = reached.map_or(Bound::Unbounded, |id| Bound::Excluded(id.to_bytes().into()));
    let rest = done.0.diff(session, goal.0, KeyRange { start, end: Bound::Unbounded });
    let most = limits().commits_packed_at_once;
    let ids: Vec<_> = rest.take(most).map(|it| CommitId::from_bytes(&it?.key)).try_collect()?;
    let reached = ids.last().copied().filter(|_| ids.len() == most);
    Ok(Some((ids, Packing { done: if reached.is_some() { done } else { goal }, goal, reached })))
}

/// `None` until enough commits have grown old.
fn with_goal(session: &Session) -> Result<Option<Packing>> {
    let (packing, limits) = (PACKING.get(session, &())?.unwrap_or_default(), limits());
    if packing.reached.is_some() {
        return Ok(Some(packing));
    }
    let newest = MAINLINE.get(session, &())?.map_or(Ledger::default(), |it| it.mainline.ledger);
    let (old, least) = (
        newest.len().saturating_sub(limits.unpacked_commits),
        packing.done.len() + limits.commits_packed_at_once as u64,
    );
    if old < least {
        return Ok(None);
    }
    let goal = if old == newest.len() { Some(newest) } else { fullest_ledger_near(session, newest, old)? };
    Ok(goal.filter(|goal| goal.len() >= least).map(|goal| Packing { goal, ..packing }))
}

/// A ledger that a commit names is kept in any case, so it takes no room as a goal. Any one commit may have been made
/// far behind mainline, so this looks at a few.
fn fullest_ledger_near(session: &Session, newest: Ledger, rank: u64) -> Result<Option<Ledger>> {
    let mut ledgers = Vec::new();
    for rank in (0..=rank).rev().take(CANDIDATE_GOALS) {
        if let Some((id, _)) = newest.at_rank(session, rank)? {
            ledgers.extend(COMMITS.if_here(session, &id)?.map(|held| held.ledger));
        }
    }
    Ok(ledgers.into_iter().max_by_key(|it| it.len()))
}
