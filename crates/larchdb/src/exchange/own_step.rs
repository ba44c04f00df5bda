//! A van need not download what it has uploaded. It works a step out, or asks for one that draws on its commits.

use itertools::Itertools;
use larch_store::Session;
use serde::{Deserialize, Serialize};

use super::Exchange;
use super::direct::budget_against;
use super::route::Route;
use super::step::Step;
use super::step::blend::Second;
use crate::history::{BranchHead, CommitId, HeldCommit, Mainline, MainlineId, tables};
use crate::replica::{base_for, held, retained};
use crate::tables::PACKED;
use crate::{Error, Result};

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
    /// Takes `step` without its delta, if it leads to `base` with the next of this van's own commits and no others.
    pub fn derive_step(&self, base: MainlineId, step: &Step) -> Result<bool> {
        let (session, claim) = (self.replica.session()?, step.claim);
        let Some((base, (branch, pending))) = retained(&session, base)?.zip(self.pending_work(&session)?)
        else {
            return Ok(false);
        };
        let is_new = |held: HeldCommit| Ok((!base.ledger.lists(&session, held.id)?).then_some(held));
        let (all, count) = (pending.len(), claim.commits.saturating_sub(base.ledger.len()) as usize);
        let own = pending.into_iter().map(is_new).flatten_ok().take(count).collect::<Result<Vec<_>>>()?;
        let tips = own.iter().map(|held| held.id).collect_vec();
        let branch = if own.is_empty() || own.len() < count {
            return Ok(false);
        } else if branch.mainline == base && count == all {
            branch
        } else if HeldCommit::edits_in(&own) == claim.edits && base_for(&session, &[base], &tips)?.is_some() {
            match BranchHead::at(base).joined(&session, &[], base, &tips) {
                Err(Error::MissingChange(_)) => return Ok(false),
                joined => joined?,
            }
        } else {
            return Ok(false);
        };
        let new = Mainline { version: branch.sealed, ledger: base.ledger.with(&session, &own)? };
        if new.id() != claim.to {
            return Ok(false);
        }
        tracing::debug!(to = ?claim.to, "a step of this van's own commits is worked out");
        // Encoding gives the depot's own bytes, so the step can still be relayed.
        let parcel = claim.parcel.filter(|_| base.id() == claim.from);
        let encoded = parcel.map(|_| self.encode_step(&session, base, new, claim.edits));
        let has_parcel = encoded.transpose()?.is_some_and(|parcel| Some(parcel) == claim.parcel);
        self.arrive(base, new, step, has_parcel).map(|()| true)
    }

    /// The default branch's commits that mainline lacks, if they took at least `least_bytes` to send.
    pub fn own_work(&self, session: &Session, least_bytes: u64) -> Result<Option<OwnWork>> {
        let Some((_, pending)) = self.pending_work(session)? else { return Ok(None) };
        let mut bytes = 0;
        for held in &pending {
            if tables::INBOX.has(session, &held.id)? {
                bytes += PACKED.get(session, &held.id)?.map_or(0, |packed| packed.parcel.bytes);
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

    /// On a depot: the newest of the commits that `route` would send back, if that is worth avoiding.
    pub fn to_draw_on(&self, session: &Session, route: &Route) -> Result<Option<CommitId>> {
        let is_much =
            budget_against(route.bytes).is_some_and(|budget| route.bytes.saturating_sub(self.bytes) < budget);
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
