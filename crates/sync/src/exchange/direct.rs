//! Direct steps: one delta to the head, for a van that stored steps serve badly or not at all.

use std::cell::Cell;

use itertools::Itertools;
use larch_core::replica::{BYTES_PER_EDIT, current, retained};
use larch_history::{CommitId, Ledger, Mainline, MainlineId, Version, rewind};
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use larch_tree::KeyRange;

use super::Exchange;
use super::net_change::guess_bytes;
use super::no_delta::NoDelta;
use super::publish::SMALL_COPY;
use super::route::{Holdings, Route, STEP_OVERHEAD, Steps};
use super::step::blend::{Bases, Second};
use super::step::{Claim, Step, keep_step};
use crate::tables::HEAD;
use crate::{Error, Result};

/// A van does not wait for a step that might save fewer bytes than this.
const LEAST_SAVING: u64 = 2048;

/// The most that a direct step may take in place of `bytes`. Stored steps are shared with other vans, so it must
/// save a sixth. `None` if that is less than asking for it costs.
pub fn budget_against(bytes: u64) -> Option<u64> {
    (bytes / 6 >= STEP_OVERHEAD).then(|| bytes - bytes / 6)
}

/// The same for a van that has a `route`, and would wait for the step.
pub fn budget_worth_a_wait(route: &Route) -> Option<u64> {
    if route.wears_the_disk {
        return Some(route.bytes);
    }
    budget_against(route.bytes).filter(|budget| route.bytes - budget >= LEAST_SAVING)
}

/// Where a direct step starts.
#[derive(Clone, Copy)]
pub enum Base {
    Retained(MainlineId),
    /// A mainline that this depot has dropped, or never had because depots merged apart.
    Rebuilt(MainlineId, Ledger),
}

impl Exchange {
    /// The stored route for a van, unless it is new and the route would take it through a long history.
    pub fn stored_route(&self, holdings: &Holdings) -> Result<Option<Route>> {
        let session = self.replica.session()?;
        let keys = current(&session)?.mainline.version.contents.len();
        let is_worse_than_a_copy = |route: &Route| {
            route.start() == Some(Mainline::default().id()) && keys > SMALL_COPY && route.edits() / 2 > keys
        };
        Ok(self.route_to_head(&session, holdings, Steps::All)?.filter(|route| !is_worse_than_a_copy(route)))
    }

    /// Stores a step from `base` to the head, if that beats `stored`. It draws on the van's `own` commit, if given.
    /// If there can be no such step, says why.
    pub fn add_direct_step(
        &self,
        base: Base,
        own: Option<CommitId>,
        stored: Option<&Route>,
    ) -> Result<Result<(), NoDelta>> {
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        let head = HEAD.get(&session, &())?.map(|head| retained(&session, head.claim.to)).transpose()?;
        let Some(target) = head.flatten() else { return Ok(Err(NoDelta::NothingShared)) };
        let is_rebuilt = matches!(base, Base::Rebuilt(..));
        // Rebuilding is dear, so where steps lead from that very mainline the guess comes first.
        if let (Base::Rebuilt(id, ledger), Some(route), None) = (base, stored, own)
            && route.start() == Some(id)
            && promising_budget(&session, (id, ledger, None), target, route)?.is_none()
        {
            return Ok(Ok(()));
        }
        let base = match self.find_base(&session, base, target)? {
            Ok(base) => base,
            Err(reason) => return Ok(Err(reason)),
        };
        // Whatever made the stored route start elsewhere can serve this step too.
        let other = stored.filter(|it| it.allowed == Steps::All).and_then(Route::start);
        let other =
            other.filter(|id| *id != base.id()).map(|id| retained(&session, id)).transpose()?.flatten();
        let edits = base.ledger.edits_until(&session, target.ledger)?;
        let bases = match own {
            Some(tip) => Bases { start: base, second: Some(Second::Commits(tip)) },
            None => Bases::drawing_on(&session, base, other, target, edits)?,
        };
        let budget = match stored {
            None => Some(u64::MAX),
            // Rebuilding has cost more than encoding will, and a guess cannot see what picks save.
            Some(route) if route.wears_the_disk => Some(route.bytes),
            Some(route) if is_rebuilt || bases.second.is_some() => budget_against(route.bytes),
            Some(route) => {
                promising_budget(&session, (base.id(), base.ledger, Some(base.version)), target, route)?
            }
        };
        let Some(budget) = budget else { return Ok(Ok(())) };
        if self.step_within(&session, &mut batch, bases, target, budget)?.is_some() {
            session.commit(batch)?;
        }
        Ok(Ok(()))
    }

    fn find_base(
        &self,
        session: &Session,
        base: Base,
        target: Mainline,
    ) -> Result<Result<Mainline, NoDelta>> {
        let (id, ledger) = match base {
            Base::Rebuilt(id, ledger) => (id, ledger),
            Base::Retained(id) => {
                return Ok(match retained(session, id)? {
                    None => Err(NoDelta::NothingShared),
                    Some(base) if base.ledger.len() == 0 && target.version.contents.len() > SMALL_COPY => {
                        Err(NoDelta::NothingShared)
                    }
                    Some(base) if base.ledger.len() > target.ledger.len() => Err(NoDelta::LacksCommits),
                    Some(base) => Ok(base),
                });
            }
        };
        let difference = ledger.difference(session, target.ledger)?;
        if !difference.lost.is_empty() {
            return Ok(Err(NoDelta::LacksCommits));
        }
        if !difference.written_off.is_empty() {
            return Ok(Err(NoDelta::NotRebuilt));
        }
        let (undone, keys) = (difference.gained, target.version.contents.len());
        let rounds = undone.len().div_ceil(limits().undone_at_once) as u64;
        let rewritten = ledger.edits_until(session, target.ledger)?.min(keys.saturating_mul(rounds));
        if rewritten.saturating_mul(BYTES_PER_EDIT) > self.replica.room().space()?.spare() {
            return Ok(Err(NoDelta::TooFarBack));
        }
        tracing::debug!(?id, commits = undone.len(), "a van's mainline is rebuilt");
        let rebuilt = match rewind(session, target, ledger, &undone) {
            Err(Error::MissingChange(_) | Error::HistoryToCome(_)) => return Ok(Err(NoDelta::NotRebuilt)),
            rebuilt => rebuilt?,
        };
        if rebuilt.id() != id {
            tracing::debug!(?id, "a rebuilt mainline is not the van's");
            return Ok(Err(NoDelta::NotRebuilt));
        }
        Ok(Ok(rebuilt))
    }

    /// Encodes, signs and keeps a step, but gives up once it would cost `budget` bytes.
    pub(super) fn step_within(
        &self,
        session: &Session,
        batch: &mut Batch,
        bases: Bases,
        to: Mainline,
        budget: u64,
    ) -> Result<Option<Step>> {
        let bytes = Cell::new(STEP_OVERHEAD);
        let blocks = bases.blocks(session, to)?.map(|block| {
            bytes.set(bytes.get() + block.as_ref().map_or(0, |it| it.len() as u64));
            if bytes.get() < budget { block } else { Err(larch_transfer::Error::Other("over budget".into())) }
        });
        let parcel = match self.put_within_room(blocks) {
            Err(_) if bytes.get() >= budget => return Ok(None),
            parcel => parcel?,
        };
        let edits =
            bases.start.version.diff(session, to.version, KeyRange::ALL).fold_ok(0, |count, _| count + 1)?;
        let claim =
            Claim { from: bases.id(), to: to.id(), commits: to.ledger.len(), edits, parcel: Some(parcel) };
        tracing::debug!(from = ?claim.from, to = ?claim.to, edits, parcel.bytes, "a direct step is built");
        let step = Step::sign(claim, &self.replica.identity(session)?);
        keep_step(batch, step, self.replica.now());
        Ok(Some(step))
    }
}

/// The budget for a direct step in place of `route`, if a guess at its size is within that.
fn promising_budget(
    session: &Session,
    (base, ledger, version): (MainlineId, Ledger, Option<Version>),
    target: Mainline,
    route: &Route,
) -> Result<Option<u64>> {
    let Some(budget) = budget_worth_a_wait(route) else { return Ok(None) };
    // A route from another start says nothing of the bytes for each edit from this one.
    if route.wears_the_disk
        || route.start() != Some(base) && ledger.edits_until(session, target.ledger)? <= route.edits()
    {
        return Ok(Some(budget));
    }
    let guess = guess_bytes(session, (ledger, version), target, route)?;
    Ok(Some(budget).filter(|budget| guess < *budget))
}
