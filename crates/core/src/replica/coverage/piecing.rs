//! Piecing a lost ledger together from the commits that a depot has.
//!
//! A commit is higher than all that its ledger lists. So that ledger is the commits below it, less any that were still on
//! their way then, which are mostly the highest. The root proves the result, so nothing is guessed.

use std::collections::BTreeMap;

use itertools::Itertools;
use larch_history::{Commit, CommitId, HeldCommit, Ledger, held};
use larch_store::Session;
use larch_tree::{Edit, Hash, KeyRange};

use crate::Result;
use crate::replica::current;
use crate::tables::{HOLDS, INBOX};

/// Only so many of the highest commits are ever left out.
const MOST_IN_DOUBT: usize = 12;
/// Enough for any three of those, or any choice among eight.
const MOST_TRIES: usize = 320;

/// For one pass over commits whose ledgers are lost.
#[derive(Default)]
pub struct Piecing {
    /// Mainline's ledger with the inbox.
    known: Option<Ledger>,
    tried: BTreeMap<Hash, Option<Ledger>>,
}

impl Piecing {
    /// The commit's ledger, which has all of `sure`, if the commits here and those that are `arriving` make it.
    pub fn ledger_of(
        &mut self,
        session: &Session,
        commit: &Commit,
        sure: Ledger,
        arriving: impl Iterator<Item = HeldCommit>,
    ) -> Result<Option<Ledger>> {
        if let Some(tried) = self.tried.get(&commit.ledger) {
            return Ok(*tried);
        }
        let known = self.known.map_or_else(|| with_the_inbox(session), Ok)?;
        self.known = Some(known);
        let lower = KeyRange::from(..commit.height.to_be_bytes()).into();
        let all = Ledger(known.with(session, &arriving.collect_vec())?.0.slice(session, &lower)?);
        let found = without_some(session, all, sure, commit.ledger)?;
        self.tried.insert(commit.ledger, found);
        Ok(found)
    }
}

fn with_the_inbox(session: &Session) -> Result<Ledger> {
    let mut ledger = current(session)?.mainline.ledger;
    for some in INBOX.keys(session)?.chunks(1 << 12) {
        let unheld = |id: &CommitId| (!HOLDS.has(session, id)?).then(|| held(session, *id)).transpose();
        ledger = ledger.with(session, &some.iter().map(unheld).flatten_ok().collect::<Result<Vec<_>>>()?)?;
    }
    Ok(ledger)
}

/// Leaves out ever more of the highest commits that `sure` lacks, until the ledger has that `root`.
fn without_some(session: &Session, all: Ledger, sure: Ledger, root: Hash) -> Result<Option<Ledger>> {
    let mut in_doubt = Vec::new();
    let unsure = all.len().saturating_sub(sure.len()).min(MOST_IN_DOUBT as u64) as usize;
    for commit in all.commits(session, &[]).rev() {
        if in_doubt.len() == unsure {
            break;
        }
        let id = commit?.0;
        in_doubt.extend((!sure.lists(session, id)?).then_some(id));
    }
    for left_out in in_doubt.into_iter().powerset().take(MOST_TRIES) {
        let edits = left_out.iter().rev().map(|id| Ok(Edit::delete(id.to_bytes())));
        let ledger = Ledger(all.0.apply(session, edits)?);
        if ledger.hash() == root {
            return Ok(Some(ledger));
        }
    }
    Ok(None)
}
