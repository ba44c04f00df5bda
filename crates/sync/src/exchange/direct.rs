//! Direct steps: one delta for a van that stored steps serve badly or not at all.
//!
//! It leads to the head, unless it only has to bring a van back to the steps that its neighbours take.

use std::cell::Cell;
use std::collections::VecDeque;

use itertools::Itertools;
use larch_core::replica::{BYTES_PER_EDIT, current, retained};
use larch_history::{CommitId, Ledger, Mainline, MainlineId, Version, rewind};
use larch_records::limits::limits;
use larch_store::{Batch, Session};
use larch_transfer::Parcel;
use larch_tree::KeyRange;
use tracing_mutex::parkinglot::Mutex;

use super::Exchange;
use super::net_change::guess_bytes;
use super::no_delta::NoDelta;
use super::publish::SMALL_COPY;
use super::route::{Holdings, Route, STEP_OVERHEAD, Steps};
use super::step::blend::{Bases, Second};
use super::step::{Claim, Step, keep_step};
use crate::tables::{HEAD, STEPS};
use crate::{Error, Result};

/// A van does not wait for a step that might save fewer bytes than this.
const LEAST_SAVING: u64 = 2048;
const MOST_REMEMBERED: usize = 1024;

/// The deltas of the latest direct steps. One that is forgotten can only cost a van time.
#[derive(Default)]
pub struct DirectSteps(Mutex<VecDeque<Parcel>>);

impl DirectSteps {
    pub fn has(&self, parcel: Parcel) -> bool {
        self.0.lock().contains(&parcel)
    }

    fn note(&self, parcel: Parcel) {
        let mut all = self.0.lock();
        all.truncate(MOST_REMEMBERED - 1);
        all.push_front(parcel);
    }
}

/// The most that a direct step may take in place of `bytes` over one link. Stored steps are ready, so it must
/// save a sixth. `None` if that is less than asking for it costs.
pub fn budget_against(bytes: u64) -> Option<u64> {
    (bytes / 6 >= STEP_OVERHEAD).then(|| bytes - bytes / 6)
}

/// The same for a van that has a `route`, and would wait for the step.
pub fn budget_worth_a_wait(route: &Route) -> Option<u64> {
    if route.wears_the_disk {
        return Some(route.bytes);
    }
    budget_against(route.time).filter(|budget| route.time - budget >= LEAST_SAVING)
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

    /// Stores a step from `base`, if that beats `stored`. It draws on the van's `own` commit, if given.
    /// If there can be no such step, says why.
    pub fn add_direct_step(
        &self,
        base: Base,
        own: Option<CommitId>,
        stored: Option<&Route>,
        neighbours: u8,
    ) -> Result<Result<(), NoDelta>> {
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        let head = HEAD.get(&session, &())?.map(|head| retained(&session, head.claim.to)).transpose()?;
        let Some(head) = head.flatten() else { return Ok(Err(NoDelta::NothingShared)) };
        let (id, ledger) = match base {
            Base::Rebuilt(id, ledger) => (id, Some(ledger)),
            Base::Retained(id) => (id, retained(&session, id)?.map(|it| it.ledger)),
        };
        let is_astray = neighbours > 0 && stored.and_then(Route::start) != Some(id);
        let (target, stored) = match ledger.filter(|_| is_astray) {
            Some(ledger) => match self.way_back(&session, ledger, head, stored)? {
                Some(way) => way,
                None => return Ok(Ok(())),
            },
            None => (head, stored.cloned()),
        };
        let stored = stored.as_ref();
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
            Some(route) if is_rebuilt || bases.second.is_some() => budget_against(route.time),
            Some(route) => {
                promising_budget(&session, (base.id(), base.ledger, Some(base.version)), target, route)?
            }
        };
        let Some(budget) = budget else { return Ok(Ok(())) };
        if let Some(step) = self.step_within(&session, &mut batch, bases, target, budget)? {
            step.claim.parcel.inspect(|parcel| self.direct_steps.note(*parcel));
            session.commit(batch)?;
        }
        Ok(Ok(()))
    }

    /// The first mainline on the usual way to the `head` that has all of `ledger`, and the `stored` route as far as there.
    /// `None` if no direct step could beat that, so that the van's mainline is not worth rebuilding.
    fn way_back(
        &self,
        session: &Session,
        ledger: Ledger,
        head: Mainline,
        stored: Option<&Route>,
    ) -> Result<Option<(Mainline, Option<Route>)>> {
        let ends = match stored {
            Some(route) => route.steps.iter().map(|step| step.claim).collect_vec(),
            None => {
                let all: Vec<_> = STEPS.all(session).map_ok(|(_, kept)| kept.step.claim).try_collect()?;
                all.into_iter().sorted_by_key(|claim| claim.commits).collect()
            }
        };
        let is_possible = head.ledger.covers(session, ledger)?;
        for (at, claim) in ends.iter().enumerate().filter(|(_, it)| is_possible && it.commits >= ledger.len())
        {
            let Some(end) = retained(session, claim.to)? else { continue };
            if !end.ledger.covers(session, ledger)?
                || stored.is_none() && self.chain(session, claim.to, head.id())?.is_none()
            {
                continue;
            }
            let Some(route) = stored.map(|route| route.as_far_as(at)) else {
                return Ok(Some((end, None)));
            };
            let share = ledger.edits_until(session, end.ledger)? as f64 / route.edits().max(1) as f64;
            let bytes: u64 = route.steps.iter().filter_map(|it| it.claim.parcel).map(|it| it.bytes).sum();
            let may_pay =
                budget_against(route.time).is_some_and(|budget| share * (bytes as f64) < budget as f64);
            return Ok(may_pay.then_some((end, Some(route))));
        }
        Ok(Some((head, stored.cloned())))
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
