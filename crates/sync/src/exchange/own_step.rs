//! A van need not download what it has uploaded. It works a step out, or asks for one that draws on its commits.

use itertools::Itertools;
use larch_core::replica::{held, retained};
use larch_history::{BranchHead, CommitId, HeldCommit, Mainline, MainlineId};
use larch_store::Session;
use serde::{Deserialize, Serialize};

use super::Exchange;
use super::direct::budget_against;
use super::route::Route;
use super::runs::Small;
use super::step::Step;
use super::step::blend::Second;
use crate::tables::PACKED;
use crate::{Error, Result, tables};

const MOST_OWN_COMMITS: usize = 1024;

/// The commits of a van's branch that its mainline lacks.
#[derive(Clone, Serialize, Deserialize)]
pub struct OwnWork {
    /// Lowest first.
    commits: Vec<CommitId>,
    /// What it took to send them.
    bytes: u64,
}

impl Exchange {
    /// Moves to `head` if it is the default branch's mainline with exactly that branch's commits.
    pub fn derive_step(&self, head: &Step) -> Result<bool> {
        let session = self.replica.session()?;
        let Some((branch, pending)) = self.pending_work(&session)? else { return Ok(false) };
        if branch.mainline.ledger.len() + pending.len() as u64 != head.claim.commits {
            return Ok(false);
        }
        let new =
            Mainline { version: branch.sealed, ledger: branch.mainline.ledger.with(&session, &pending)? };
        if new.id() != head.claim.to {
            return Ok(false);
        }
        // Encoding gives the depot's own bytes, so the step can still be relayed.
        let room = self.replica.room().for_a_parcel()?;
        let parcel =
            head.claim.parcel.filter(|it| branch.mainline.id() == head.claim.from && it.bytes <= room);
        let encoded = parcel.map(|_| self.encode_step(&session, branch.mainline, new, head.claim.edits));
        let has_parcel = encoded.transpose()?.is_some_and(|parcel| Some(parcel) == head.claim.parcel);
        self.arrive(branch.mainline, new, head, has_parcel).map(|()| true)
    }

    /// The default branch's commits that mainline lacks, if they took at least `least_bytes` to send.
    pub fn own_work(&self, session: &Session, least_bytes: u64) -> Result<Option<OwnWork>> {
        let Some((_, pending)) = self.pending_work(session)? else { return Ok(None) };
        let mut bytes = 0;
        for held in &pending {
            if tables::INBOX.has(session, &held.id)? {
                bytes += match PACKED.get(session, &held.id)? {
                    Some(packed) => packed.parcel.bytes,
                    None => Small::read(session, held)?.map_or(0, |small| small.likely_bytes()),
                };
            }
        }
        let commits = pending.iter().map(|held| held.id).take(MOST_OWN_COMMITS).collect();
        Ok((bytes >= least_bytes).then_some(OwnWork { commits, bytes }))
    }

    fn pending_work(&self, session: &Session) -> Result<Option<(BranchHead, Vec<HeldCommit>)>> {
        let branch = tables::BRANCHES.get(session, &self.replica.default_branch().into())?;
        let Some(branch) = branch else { return Ok(None) };
        let pending = branch.pending(session, &[])?.into_iter().map(|id| held(session, id)).try_collect()?;
        Ok(Some((branch, pending)))
    }
}

impl OwnWork {
    /// The names by which a step may draw on these commits.
    pub fn names(&self) -> impl Iterator<Item = MainlineId> {
        self.commits.iter().take(MOST_OWN_COMMITS).map(|&id| Second::Commits(id).id())
    }

    /// Whether a step that draws on these commits could beat a route of so many `bytes`, which takes that [`time`](Route::time).
    pub fn is_much_of(&self, bytes: u64, time: u64) -> bool {
        budget_against(time).is_some_and(|budget| bytes.saturating_sub(self.bytes) < budget)
    }

    /// On a depot: the newest of the commits that `route` would send back, if that is worth avoiding.
    pub fn to_draw_on(&self, session: &Session, route: &Route) -> Result<Option<CommitId>> {
        let is_much = self.is_much_of(route.bytes, route.time);
        let Some((start, last)) = route.start().zip(route.steps.last()).filter(|_| is_much) else {
            return Ok(None);
        };
        let ledger_of = |id| Ok::<_, Error>(retained(session, id)?.unwrap_or_default().ledger);
        let (before, after) = (ledger_of(start)?, ledger_of(last.claim.to)?);
        for &id in self.commits.iter().take(MOST_OWN_COMMITS).rev() {
            if after.has_merged(session, id)? {
                return Ok((!before.has_merged(session, id)?).then_some(id));
            }
        }
        Ok(None)
    }
}
