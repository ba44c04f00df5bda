//! A van need not download what it has uploaded. Its branch is the mainline that its commits alone would make.

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use super::Exchange;
use super::direct::budget_against;
use super::route::Route;
use super::step::Step;
use crate::Result;
use crate::history::{BranchHead, CommitId, HeldCommit, Ledger, Mainline, MainlineId, Retained, tables};
use crate::replica::{held, retained};
use crate::tables::{HEAD, OWN_BASE, PACKED};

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
    /// Moves to `head` if it is the default branch's mainline with exactly that branch's commits.
    pub fn derive_step(&self, head: &Step) -> Result<bool> {
        let session = self.replica.session()?;
        let Some((branch, pending)) = self.pending_work(&session)? else { return Ok(false) };
        if branch.mainline.ledger.len() + pending.len() as u64 != head.claim.commits {
            return Ok(false);
        }
        let new = as_mainline(&session, &branch, &pending)?;
        if new.id() != head.claim.to {
            return Ok(false);
        }
        // Encoding gives the depot's own bytes, so the step can still be relayed.
        let parcel = head.claim.parcel.filter(|_| branch.mainline.id() == head.claim.from);
        let encoded = parcel.map(|_| self.encode_step(&session, branch.mainline, new, head.claim.edits));
        let has_parcel = encoded.transpose()?.is_some_and(|parcel| Some(parcel) == head.claim.parcel);
        self.arrive(branch.mainline, new, head, has_parcel).map(|()| true)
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

/// The trees that a step from `id` applies to.
pub fn step_base(session: &Session, id: MainlineId) -> Result<Option<Mainline>> {
    Ok(retained(session, id)?.or(own_base(session)?.filter(|base| base.id() == id)))
}
