//! Finding and keeping the ledgers that commits name.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_core::replica::{commit_if_any, current};
use larch_history::{Commit, CommitId, HeldCommit, KeptLedger, Ledger};
use larch_store::{Batch, Session};
use larch_tree::{Edit, Hash, KeyRange};

use super::Exchange;
use crate::{Result, tables};

/// The ledger `to` is the ledger `from` with these commits merged.
pub struct Recipe {
    pub from: Hash,
    pub commits: Vec<CommitId>,
    pub to: Hash,
}

/// A van skips ticks, but has the mainlines around each. A tick's ledger is likeliest the earlier one's with the lowest
/// commits of the step, either with or without those that came late from an old mainline.
fn ledger_of_a_tick(session: &Session, root: Hash, length: u64) -> Result<Option<Ledger>> {
    const MOST_ADDED: u64 = 4096;
    let kept: Vec<_> = tables::RETAINED.all(session).map_ok(|(_, it)| it.mainline.ledger).try_collect()?;
    let mut pairs = kept.into_iter().sorted_by_key(Ledger::len).tuple_windows();
    let around = pairs.find(|(earlier, later)| earlier.len() < length && length < later.len());
    let Some((earlier, later)) = around.filter(|(earlier, _)| length - earlier.len() <= MOST_ADDED) else {
        return Ok(None);
    };
    let next_height = earlier.next_height(session, &[])?.to_be_bytes();
    for range in [KeyRange::from(next_height..), KeyRange::ALL] {
        let added = earlier.0.diff(session, later.0, range).take((length - earlier.len()) as usize);
        let guess = Ledger(earlier.0.apply(session, added.map_ok(Edit::from))?);
        if guess.hash() == root {
            return Ok(Some(guess));
        }
    }
    Ok(None)
}

/// The commit's ledger of that `length`, if it is `nearest` with the lowest of the `unmerged` commits. That is usual for
/// a backlog that one depot merged as it was made. Those that `nearest` lists are taken out of `unmerged`.
pub fn ledger_from_earlier_commits(
    session: &Session,
    (commit, length): (&Commit, u64),
    nearest: Ledger,
    unmerged: &mut BTreeMap<CommitId, HeldCommit>,
) -> Result<Option<Ledger>> {
    let lower = unmerged.keys().copied().take_while(|id| id.height < commit.height).collect_vec();
    let mut added = Vec::new();
    for id in lower {
        if nearest.lists(session, id)? {
            unmerged.remove(&id);
        } else if nearest.len() + (added.len() as u64) < length {
            added.push(unmerged[&id].clone());
        } else {
            break;
        }
    }
    let has_its_length = nearest.len() + added.len() as u64 == length;
    let guess = has_its_length.then(|| nearest.with(session, &added)).transpose()?;
    Ok(guess.filter(|it| it.hash() == commit.ledger))
}

impl Exchange {
    /// Stores the ledger of each recipe whose start and commits are here. Gives the roots that need no recipe any more.
    pub fn rebuild_ledgers<'a>(&self, recipes: impl Iterator<Item = &'a Recipe>) -> Result<BTreeSet<Hash>> {
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        let (mut made, mut done) =
            (BTreeMap::from([(Ledger::default().hash(), Ledger::default())]), BTreeSet::new());
        for Recipe { from, commits, to } in recipes {
            if tables::LEDGERS.has(&session, to)? {
                done.insert(*to);
                continue;
            }
            let start = made.get(from).map_or_else(|| self.ledger_in(&session, *from), |it| Ok(Some(*it)))?;
            let Some(start) = start else { continue };
            let found = commits.iter().map(|id| tables::COMMITS.if_here(&session, id));
            let Some(commits) = found.collect::<Result<Option<Vec<_>>>>()? else { continue };
            let ledger = start.with(&session, &commits)?;
            if ledger.hash() == *to {
                tables::LEDGERS.keep(&mut batch, to, ledger);
                made.insert(*to, ledger);
            }
            done.insert(*to);
        }
        commit_if_any(&session, batch).map(|()| done)
    }

    /// Checks and stores a ledger that was built from `nearest`. The last of `sessions` holds it.
    pub fn keep_ledger(
        &self,
        sessions: &[Session],
        commit: &Commit,
        ledger: Ledger,
        nearest: Ledger,
    ) -> Result<(Session, Ledger)> {
        let (session, mut batch) = (&sessions[sessions.len() - 1], Batch::default());
        commit.check_ledger(session, ledger, nearest)?;
        tables::LEDGERS.keep(&mut batch, &commit.ledger, ledger);
        session.commit(batch)?;
        Ok(self.kept_ledger(commit)?.unwrap_or_else(|| (session.clone(), ledger)))
    }

    pub fn kept_ledger(&self, commit: &Commit) -> Result<Option<(Session, Ledger)>> {
        let session = self.replica.session()?;
        let Some(ledger) = self.ledger_in(&session, commit.ledger)? else { return Ok(None) };
        commit.check_ledger(&session, ledger, ledger)?;
        Ok(Some((session, ledger)))
    }

    /// The commit's ledger, which has `length` entries, if it is here or can be guessed from mainline's.
    pub fn ledger_for(&self, session: &Session, commit: &Commit, length: u64) -> Result<Option<Ledger>> {
        if let Some(kept) = self.ledger_in(session, commit.ledger)? {
            return Ok(Some(kept));
        }
        let (own, lower) =
            (current(session)?.mainline.ledger.0, KeyRange::from(..commit.height.to_be_bytes()));
        let part = (own.count(session, lower.clone())? == length).then(|| own.slice(session, &lower.into()));
        match part.transpose()?.map(Ledger).filter(|it| it.hash() == commit.ledger) {
            None if !self.replica.duties().keeps_history => ledger_of_a_tick(session, commit.ledger, length),
            found => Ok(found),
        }
    }

    fn ledger_in(&self, session: &Session, root: Hash) -> Result<Option<Ledger>> {
        Ok(tables::LEDGERS.get(session, &root)?.map(|kept| kept.ledger))
    }

    /// Ledgers only grow, so the nearest is the one closest in length.
    pub fn nearest_ledger(&self, session: &Session, previous: Option<Hash>, length: u64) -> Result<Ledger> {
        let mut nearest = current(session)?.mainline.ledger;
        // A depot keeps too many to look through.
        let roots = if self.replica.duties().keeps_history {
            Vec::from_iter(previous)
        } else {
            tables::LEDGERS.whole.keys(session)?
        };
        for root in roots {
            if let Some(KeptLedger { ledger }) = tables::LEDGERS.get(session, &root)?
                && ledger.len().abs_diff(length) < nearest.len().abs_diff(length)
            {
                nearest = ledger;
            }
        }
        Ok(nearest)
    }
}
