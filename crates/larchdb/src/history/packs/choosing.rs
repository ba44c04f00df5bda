//! Which commits to pack next: those of an old ledger that the last such ledger lacked.

use std::ops::Bound;

use itertools::Itertools;
use larch_store::Session;
use larch_tree::{KeyRange, Tree};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::history::{CommitId, Ledger, Stored};
use crate::limits::limits;
use crate::tables::{COMMITS, MAINLINE, PACKING};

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
    // A ledger that a commit names is kept in any case, so the goal takes no room.
    let goal = match newest.at_rank(session, old.min(newest.len() - 1))? {
        _ if old == newest.len() => Some(newest),
        Some((id, _)) => COMMITS.if_here(session, &id)?.map(|held| held.ledger),
        None => None,
    };
    Ok(goal.filter(|goal| goal.len() >= least).map(|goal| Packing { goal, ..packing }))
}
