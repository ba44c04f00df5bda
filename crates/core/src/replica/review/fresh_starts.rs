//! Where operators have started crews' totals afresh. Depots tell each other, so that all count a day alike.
//!
//! This lets no commit through. An accepted one may need a rejection of part of it, so it waits for a whole ledger.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_history::CommitId;
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use crate::replica::{Lock, commit_if_any};
use crate::tables::{FRESH_STARTS, plain_record};
use crate::{Replica, Result};

plain_record!(FreshStarts);

/// Only those of the last day or two matter, and they travel in the first message of a link.
const MOST_KEPT: usize = 256;

/// The last commits of the latest acceptances, each after the time of its acceptance.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FreshStarts(BTreeSet<(u64, CommitId)>);

impl FreshStarts {
    pub(super) fn after(commits: impl Iterator<Item = CommitId>, now: u64) -> FreshStarts {
        FreshStarts(commits.map(|id| (now, id)).collect())
    }

    pub fn read(session: &Session) -> Result<FreshStarts> {
        Ok(FRESH_STARTS.get(session, &())?.unwrap_or_default())
    }

    pub(super) fn commits(&self) -> BTreeSet<CommitId> {
        self.0.iter().map(|(_, id)| *id).collect()
    }

    pub fn are_among(&self, known: &FreshStarts) -> bool {
        self.0.is_subset(&known.0)
    }

    pub fn store(&self, depot: &Replica) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let _turn = depot.lock(Lock::Policy)?;
        let (session, mut batch) = (depot.session()?, Batch::default());
        let known = FreshStarts::read(&session)?;
        let all = FreshStarts(known.0.union(&self.0).copied().tail(MOST_KEPT).collect());
        if all != known {
            FRESH_STARTS.set(&mut batch, &(), &all);
        }
        commit_if_any(&session, batch)
    }
}
