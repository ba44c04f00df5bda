//! Falling back to an earlier base for bulk commits.
//!
//! A bundle has a bulk commit as a difference from some mainline, and one for an unknown recipient must guess which.
//! Each reply that shows the guess to be wrong makes the next one shorter. That ends, since everyone has the empty one.

use std::collections::BTreeSet;

use larch_core::replica::current;
use larch_core::replica::custody::InCommon;
use larch_history::{CommitId, MainlineId};
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::contents::{for_anyone, mainline_or_nothing};
use super::header::Header;
use crate::tables::{BULK, BULK_BASE, plain_record};
use crate::{Replica, Result};

crate::tables::own_tables!();

plain_record!(BulkBase);

/// It counts for as long as bundles carry any of `commits`.
#[derive(Clone, Serialize, Deserialize)]
pub struct BulkBase {
    commits: BTreeSet<CommitId>,
    /// `None` for the empty mainline.
    pub(super) mainline: Option<MainlineId>,
}

impl BulkBase {
    /// The one for a bundle of `commits`, if any of them has failed to arrive.
    pub(super) fn read(session: &Session, commits: &BTreeSet<CommitId>) -> Result<Option<BulkBase>> {
        Ok(BULK_BASE.get(session, &())?.filter(|it| !it.commits.is_disjoint(commits)))
    }

    /// Learns from a bundle that has been applied, and that had the commits `carried`.
    pub(super) fn learn(replica: &Replica, reply: &Header, carried: &BTreeSet<CommitId>) -> Result<()> {
        let (session, outlook) = (replica.session()?, &reply.outlook);
        let Some((_, answered)) = outlook.answers.as_ref().filter(|(asker, _)| asker == replica.name())
        else {
            return Ok(());
        };
        // A van that was left behind is about to be sent this replica's mainline.
        if outlook.left_behind_by > 0 || BULK.all(&session).next().is_none() {
            return Ok(());
        }
        let next = for_anyone(replica, &session)?;
        let guess = next.bulk_base;
        let is_untried = guess == current(&session)?.mainline && guess.id() != *answered;
        if is_untried || reply.mainlines.contains(&guess.id()) {
            return Ok(());
        }
        let common = InCommon::among(&session, &reply.mainlines, &outlook.ledgers)?;
        let mut commits = BTreeSet::new();
        for id in next.commits.iter().filter(|held| held.commit.bulk).map(|held| held.id) {
            let is_needed = outlook.sought.contains_key(&id) || !common.ledger.has_merged(&session, id)?;
            commits.extend((is_needed && !carried.contains(&id)).then_some(id));
        }
        if commits.is_empty() || guess.ledger.len() == 0 {
            return Ok(());
        }
        let is_shorter = mainline_or_nothing(&session, common.mainline)?.ledger.len() < guess.ledger.len();
        let mut batch = Batch::default();
        BULK_BASE.set(
            &mut batch,
            &(),
            &BulkBase { commits, mainline: common.mainline.filter(|_| is_shorter) },
        );
        Ok(session.commit(batch)?)
    }
}
