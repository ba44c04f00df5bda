//! A van need not download what it has uploaded. Its branch is the mainline that its commits alone would make.

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use super::Exchange;
use super::direct::budget_against;
use super::route::Route;
use super::step::Step;
use crate::history::{BranchHead, CommitId, HeldCommit, Ledger, Mainline, MainlineId, Retained, tables};
use crate::replica::{base_for, held, retained};
use crate::tables::{HEAD, OWN_BASE, PACKED};
use crate::{Error, Result};

const MOST_OWN_COMMITS: usize = 1024;

/// A van's branch, as a place for a step to start from.
#[derive(Clone, Serialize, Deserialize)]
pub struct OwnWork {
    pub start: MainlineId,
    /// The ledger of the mainline that the branch rests on.
    ledger: Hash,
    commits: Vec<CommitId>,
    /// What it took to send those.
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
        let new = as_mainline(&session, &branch, &own)?;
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

    /// The default branch, if its commits that mainline lacks took at least `least_bytes` to send.
    pub fn own_work(&self, session: &Session, least_bytes: u64) -> Result<Option<(OwnWork, Mainline)>> {
        let Some((branch, pending)) = self.pending_work(session)? else { return Ok(None) };
        let mut bytes = 0;
        for held in &pending {
            if tables::INBOX.has(session, &held.id)? {
                bytes += PACKED.get(session, &held.id)?.map_or(0, |packed| packed.parcel.bytes);
            }
        }
        if bytes < least_bytes || pending.len() > MOST_OWN_COMMITS {
            return Ok(None);
        }
        let mainline = as_mainline(session, &branch, &pending)?;
        let commits = pending.iter().map(|held| held.id).collect();
        Ok(Some((
            OwnWork { start: mainline.id(), ledger: branch.mainline.ledger.hash(), commits, bytes },
            mainline,
        )))
    }

    fn pending_work(&self, session: &Session) -> Result<Option<(BranchHead, Vec<HeldCommit>)>> {
        let branch = tables::BRANCHES.get(session, &self.replica.default_branch().into())?;
        let Some(branch) = branch else { return Ok(None) };
        let pending = branch.pending(session, &[])?.into_iter().map(|id| held(session, id)).try_collect()?;
        Ok(Some((branch, pending)))
    }
}

fn as_mainline(session: &Session, branch: &BranchHead, pending: &[HeldCommit]) -> Result<Mainline> {
    Ok(Mainline { version: branch.sealed, ledger: branch.mainline.ledger.with(session, pending)? })
}

impl OwnWork {
    /// On a depot: the branch's ledger, if `route` would send enough of its commits back to be worth avoiding.
    pub fn ledger_to_start_from(&self, session: &Session, route: &Route) -> Result<Option<Ledger>> {
        let ledger_of = |id| Ok::<_, crate::Error>(retained(session, id)?.map(|mainline| mainline.ledger));
        let is_much =
            budget_against(route.bytes).is_some_and(|budget| route.bytes.saturating_sub(self.bytes) < budget);
        let (Some(start), Some(head), Some(under)) =
            (route.start(), HEAD.get(session, &())?, tables::LEDGERS.get(session, &self.ledger)?)
        else {
            return Ok(None);
        };
        if !is_much || start == self.start || self.commits.len() > MOST_OWN_COMMITS {
            return Ok(None);
        }
        let (before, after) =
            (ledger_of(start)?.unwrap_or_default(), ledger_of(head.claim.to)?.unwrap_or_default());
        let (mut commits, mut is_on_route) = (Vec::new(), false);
        for &id in &self.commits {
            if !after.has_merged(session, id)? {
                return Ok(None);
            }
            is_on_route |= !before.has_merged(session, id)?;
            commits.push(held(session, id)?);
        }
        is_on_route.then(|| under.ledger.with(session, &commits)).transpose()
    }
}

/// Keeps a branch that a step starts from, until mainline next moves.
pub fn keep_own_base(session: &Session, mainline: Mainline) -> Result<()> {
    let mut batch = Batch::default();
    OWN_BASE.set(&mut batch, &(), &Retained { mainline, ..Retained::default() });
    Ok(session.commit(batch)?)
}

pub fn own_base(session: &Session) -> Result<Option<Mainline>> {
    Ok(OWN_BASE.get(session, &())?.map(|kept| kept.mainline))
}
