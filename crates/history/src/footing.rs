//! Rule 8: what a device's commit counts as having seen, when no depot has the ledger that it names.
//!
//! A *footing* is an empty commit of a depot's. It names the device's commit, and its own ledger is a part of the lost
//! one. In any mainline that has footings for a commit, the ledger of the highest takes the place of that commit's, even
//! on a depot that has the real one. So the result still depends only on the set of commits.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_store::Session;
use serde::{Deserialize, Serialize};

use super::rules::Rule;
use super::{Commit, CommitId, Ledger};
use crate::Result;
use crate::tables::FOOTINGS;

/// Names the commit that gets the footing.
#[derive(Serialize, Deserialize)]
pub struct Footing(pub CommitId);

impl Rule for Footing {
    const TAG: u32 = 8;
}

impl Footing {
    /// The commit that `commit` is a footing for.
    pub fn given_by(commit: &Commit) -> Option<CommitId> {
        // A commit whose rules do not decode is refused as it arrives.
        commit.rules.get().ok().flatten().map(|Footing(id)| id)
    }

    /// The footings for `id` that have been stored here, ascending.
    pub fn all_for(session: &Session, id: CommitId) -> Result<Vec<CommitId>> {
        FOOTINGS.starting_with(session, &id.to_bytes()).map_ok(|((_, footing), ())| footing).collect()
    }

    pub fn all(session: &Session) -> Result<BTreeSet<CommitId>> {
        FOOTINGS.all(session).map_ok(|((_, footing), ())| footing).collect()
    }

    pub(super) fn are_any(session: &Session) -> Result<bool> {
        Ok(FOOTINGS.all(session).next().transpose()?.is_some())
    }

    /// The commits of the `earlier` ledger that have a further footing in the `later` one.
    pub(super) fn given_between(session: &Session, earlier: Ledger, later: Ledger) -> Result<Vec<CommitId>> {
        let mut found = Vec::new();
        for (id, footing) in FOOTINGS.keys(session)? {
            if !earlier.has_merged(session, footing)?
                && later.has_merged(session, footing)?
                && earlier.has_merged(session, id)?
            {
                found.push(id);
            }
        }
        Ok(found)
    }
}
