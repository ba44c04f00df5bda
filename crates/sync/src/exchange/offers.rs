//! Which commits a replica gives to its peers.

use larch_core::replica::commits::{CommitState, Commits};
use larch_core::replica::{current, retained};
use larch_history::{CommitId, HeldCommit, MainlineId};
use larch_records::limits::limits;
use larch_store::Session;

use super::Exchange;
use crate::{Result, tables};

/// The most mainlines that one question may name.
pub const MOST_ASKED: usize = 64;

impl Exchange {
    /// A commit that a peer asks for. Local work is given only if it `is_sought` by the depots.
    pub fn commit_to_give(
        &self,
        session: &Session,
        id: CommitId,
        is_sought: bool,
    ) -> Result<Option<HeldCommit>> {
        let Some(held) = tables::COMMITS.get(session, &id)? else { return Ok(None) };
        // The merge that shared it may have been undone since it was offered. If it has only been barred
        // since, the peer is left to judge it.
        let is_shared = Commits::read(session)?.state(id)? != CommitState::Local;
        Ok((is_shared || is_sought).then_some(held))
    }

    /// The newest commits of mainline whose changes are still here, lowest first. A depot that lacks older ones too
    /// finds that these wait for them, and seeks them by name.
    pub fn merged_commits_held(&self) -> Result<Vec<CommitId>> {
        let session = self.replica.session()?;
        let ledger = current(&session)?.mainline.ledger;
        let merged = |id| Ok(ledger.has_merged(&session, id)?.then_some(id));
        let held =
            tables::COMMITS.keys(&session)?.into_iter().rev().map(merged).filter_map(Result::transpose);
        let mut newest = held.take(limits().offered_again).collect::<Result<Vec<_>>>()?;
        newest.reverse();
        Ok(newest)
    }

    /// The current mainline, and those `among` that are kept here.
    pub fn mainlines_held(&self, among: Vec<MainlineId>) -> Result<Vec<MainlineId>> {
        let session = self.replica.session()?;
        let mut held = vec![current(&session)?.mainline.id()];
        for id in among.into_iter().take(MOST_ASKED) {
            held.extend(retained(&session, id)?.filter(|_| !held.contains(&id)).map(|_| id));
        }
        Ok(held)
    }
}
