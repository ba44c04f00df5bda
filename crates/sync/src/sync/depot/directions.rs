//! Building a direct step for a van that asks the way to the head, where that beats the stored steps.
//!
//! Vans that start from the same mainline share that work. Others never wait for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::steps::stored::StoredSteps;
use larch_core::replica::{current, retained};
use larch_history::{CommitId, Ledger, MainlineId};
use larch_store::Session;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tracing_mutex::parkinglot::Mutex;

use crate::exchange::direct::{Base, budget_against, budget_worth_a_wait};
use crate::exchange::no_delta::NoDelta;
use crate::exchange::route::{Holdings, Route};
use crate::exchange::step::Step;
use crate::exchange::step::blend::Second;
use crate::sync::depot::Depot;
use crate::sync::link::directions::Directions;
use crate::sync::link::peer::Peer;
use crate::{Error, Result, Role, tables};

/// Direct steps that a depot builds at once.
const AT_ONCE: usize = 8;
const LONGEST_RUSH: Duration = Duration::from_secs(90);
/// Bytes a second.
const THIN_LINK: f64 = 250_000.0;
const MOST_REMEMBERED: usize = 4096;

/// A van's version that a direct step might start from.
#[derive(Clone, Copy)]
enum Start {
    Retained(MainlineId),
    /// A mainline that is not here. The van must be asked for its ledger.
    Unknown(MainlineId),
}

/// The direct steps that are being built or have been tried, by where they start.
pub struct Attempts {
    by_start: Mutex<BTreeMap<MainlineId, Arc<tokio::sync::Mutex<Option<Attempt>>>>>,
    builders: Arc<Semaphore>,
}

#[derive(Clone, Copy)]
struct Attempt {
    head: Option<MainlineId>,
    /// The time of the stored route that it was weighed against, or why it could not be.
    outcome: Result<u64, NoDelta>,
    /// A commit of the start that mainline lacked. Until that comes, the ledger is not worth fetching again.
    awaited: Option<CommitId>,
}

impl Attempt {
    /// Mainline moves all night, so a route is weighed again only once it has grown by a quarter.
    fn stands_for(&self, head: Option<MainlineId>, stored: Option<&Route>) -> bool {
        match (self.outcome, stored) {
            // A few more bytes may take back what the van had no room for.
            (Ok(_), Some(route)) if !route.surely_fits => self.head == head,
            (Ok(time), Some(route)) => route.time <= time.saturating_add(time / 4),
            (Ok(_), None) => false,
            (Err(_), _) => self.head == head,
        }
    }
}

impl Attempts {
    pub fn new() -> Attempts {
        Attempts { by_start: Mutex::default(), builders: Arc::new(Semaphore::new(AT_ONCE)) }
    }

    fn from(&self, start: MainlineId) -> Arc<tokio::sync::Mutex<Option<Attempt>>> {
        let mut all = self.by_start.lock();
        if all.len() >= MOST_REMEMBERED {
            all.retain(|_, attempt| attempt.try_lock().is_err());
        }
        all.entry(start).or_default().clone()
    }
}

/// A van's links stand idle while it waits. So one with neighbours waits for a mere shortcut no longer than its route would take.
fn patience(holdings: &Holdings, start: Start, stored: Option<&Route>) -> Duration {
    let (Start::Retained(id) | Start::Unknown(id)) = start;
    let route = stored.filter(|route| holdings.neighbours > 0 && route.start() == Some(id));
    route.map_or(Duration::MAX, |route| Duration::from_secs_f64(route.time as f64 / THIN_LINK))
}

impl Depot {
    pub(in crate::sync) async fn directions(
        &self,
        van: &Peer,
        holdings: Arc<Holdings>,
    ) -> Result<Directions> {
        let mut why_none = NoDelta::NothingShared;
        let mut stored = self.stored_route_for(&holdings).await?;
        let own = self.own_commit_on(stored.clone(), &holdings).await?;
        for start in self.direct_starts(van, &holdings, stored.as_ref(), own.is_some()).await? {
            let trying = self.try_direct(van, &holdings, start, own, stored.as_ref());
            let Ok(tried) = timeout(patience(&holdings, start, stored.as_ref()), trying).await else { break };
            match tried {
                Ok(outcome) => why_none = why_none.max(outcome.err().unwrap_or(why_none)),
                // A repair will mend this, and the van then gets its delta.
                Err(error)
                    if error.is_on_this_disk() && stored.is_none() && matches!(start, Start::Retained(_)) =>
                {
                    return Err(error);
                }
                Err(error) => {
                    self.report_failure("building a direct step", &error);
                    why_none = NoDelta::NotRebuilt;
                }
            }
            stored = self.stored_route_for(&holdings).await?;
            if stored.is_some() {
                break;
            }
        }
        let is_old = stored.as_ref().is_some_and(|route| route.is_old);
        let directions = Directions::along(stored, &holdings, why_none);
        if is_old {
            self.take_out_of_volumes(directions.steps.clone()).await?;
        }
        Ok(directions)
    }

    async fn take_out_of_volumes(&self, steps: Vec<Step>) -> Result<()> {
        let parcels: Vec<_> = steps.iter().filter_map(|step| step.claim.parcel).collect();
        self.work(move |node| StoredSteps::read(&node.replica.session()?, &node.shelf)?.take_out(&steps))
            .await?;
        parcels.into_iter().for_each(|parcel| self.swarm.tell_of(parcel));
        Ok(())
    }

    /// The van's newest commit that `stored` would send back to it, if much of that route is the van's own work.
    async fn own_commit_on(&self, stored: Option<Route>, holdings: &Holdings) -> Result<Option<CommitId>> {
        let Some((work, route)) = holdings.own_work.clone().zip(stored) else { return Ok(None) };
        self.work(move |node| work.to_draw_on(&node.replica.session()?, &route)).await
    }

    /// A van cannot announce a mainline whose signer's key is out, so it is then taken to be at its newest.
    fn mainline_of(&self, van: &Peer, holdings: &Holdings) -> Option<MainlineId> {
        let is_a_key_out = || self.view().roster.in_force().any(|it| it.who().role() == Role::Depot);
        let has_announced = van.state().head.is_some();
        if !has_announced && is_a_key_out() {
            return holdings.starts.first().copied();
        }
        Some(van.state().mainline()).filter(|own| holdings.starts.contains(own))
    }

    /// The van's mainlines that a direct step might start from, nearest first.
    async fn direct_starts(
        &self,
        van: &Peer,
        holdings: &Holdings,
        stored: Option<&Route>,
        has_own_work: bool,
    ) -> Result<Vec<Start>> {
        if stored.is_some_and(|route| budget_against(route.time).is_none()) {
            return Ok(Vec::new());
        }
        let own = self.mainline_of(van, holdings);
        let near_start = stored
            .and_then(Route::start)
            .filter(|it| [own, holdings.starts.first().copied()].contains(&Some(*it)));
        // Steps lead from where the van is. Only its own mainline can be rebuilt to improve on them, as it has that ledger.
        let (own, others) = match near_start {
            Some(start) if has_own_work => (Some(start), Vec::new()),
            Some(_) if stored.is_some_and(|route| route.steps.len() == 1) => return Ok(Vec::new()),
            Some(start) => {
                (own.filter(|id| *id == start && stored.and_then(budget_worth_a_wait).is_some()), vec![start])
            }
            None => (own, holdings.starts.clone()),
        };
        self.work(move |node| {
            let session = node.replica.session()?;
            let look_up =
                |id| Ok(retained(&session, id)?.map_or(Start::Unknown(id), |_| Start::Retained(id)));
            let others = others.into_iter().filter(|id| Some(*id) != own).map(look_up);
            let nearest_retained = others.into_iter().find(|it| !matches!(it, Ok(Start::Unknown(_))));
            own.map(look_up).into_iter().chain(nearest_retained).collect()
        })
        .await
    }

    async fn try_direct(
        &self,
        van: &Peer,
        holdings: &Arc<Holdings>,
        start: Start,
        own: Option<CommitId>,
        found: Option<&Route>,
    ) -> Result<Result<u64, NoDelta>> {
        let (Start::Retained(id) | Start::Unknown(id)) = start;
        let is_only_way = matches!(start, Start::Unknown(_)) && found.and_then(Route::start) != Some(id);
        let name = own.map_or(id, |tip| Second::Commits(tip).id());
        let (attempt, head) = (self.state.attempts.from(name), self.view().head.map(|head| head.claim.to));
        let earlier = *attempt.lock().await;
        if let Some(earlier) = earlier
            && earlier.stands_for(head, found)
        {
            return Ok(earlier.outcome);
        }
        if let Some(awaited) = earlier.and_then(|it| it.awaited) {
            let has_come = self.work(move |node| {
                let session = node.replica.session()?;
                current(&session)?.mainline.ledger.lists(&session, awaited)
            });
            if !has_come.await? {
                return Ok(Err(NoDelta::LacksCommits));
            }
        }
        if found.is_some_and(|route| route.wears_the_disk) {
            // Weeks of edits would take the cores from the night, which every other van is waiting for.
            timeout(LONGEST_RUSH, self.until_vans_are_served()).await.ok();
        }
        // The ledger is fetched with no lock held, since this van may be slow and others may start where it does.
        let mut sessions = Vec::new();
        let base = match start {
            Start::Retained(_) => Base::Retained(id),
            Start::Unknown(_) => match self.ledger_of(van, id, &mut sessions).await? {
                Some(ledger) => Base::Rebuilt(id, ledger),
                None => return Ok(Err(NoDelta::NothingShared)),
            },
        };
        let mut attempt = attempt.lock_owned().await;
        let stored = self.stored_route_for(holdings).await?;
        let is_built = stored.as_ref().is_some_and(|it| match own {
            Some(_) => it.steps.iter().any(|step| step.claim.draws_on(name)),
            None => it.start() == Some(id) && (is_only_way || it.steps.len() == 1),
        });
        let (time, neighbours) = (stored.as_ref().map_or(0, |route| route.time), holdings.neighbours);
        if let Some(earlier) = attempt.filter(|it| it.stands_for(head, stored.as_ref())) {
            return Ok(earlier.outcome);
        }
        // A van that has a route takes it rather than wait its turn.
        let builders = self.state.attempts.builders.clone();
        let turn = if stored.is_some() {
            builders.try_acquire_owned().ok()
        } else {
            builders.acquire_owned().await.ok()
        };
        let Some(turn) = turn.filter(|_| !is_built) else { return Ok(Ok(time)) };
        // The job keeps the lock, since it carries on if the van hangs up.
        self.work(move |node| {
            let outcome = node.add_direct_step(base, own, stored.as_ref(), neighbours)?.map(|()| time);
            let awaited = match (base, outcome) {
                (Base::Rebuilt(_, ledger), Err(NoDelta::LacksCommits)) => {
                    let session = node.replica.session()?;
                    ledger.difference(&session, current(&session)?.mainline.ledger)?.lost.pop()
                }
                _ => None,
            };
            *attempt = Some(Attempt { head, outcome, awaited });
            drop((turn, sessions));
            Ok(outcome)
        })
        .await
    }

    /// The ledger of the van's mainline, if that is still `id`.
    async fn ledger_of(
        &self,
        van: &Peer,
        id: MainlineId,
        sessions: &mut Vec<Session>,
    ) -> Result<Option<Ledger>> {
        let root = match self.borrow_start(van).await {
            Ok((theirs, root)) if theirs == id => root,
            Ok(_) => return Ok(None),
            // A clone's seed has no head to lend.
            Err(Error::Net(larch_net::Error::Refused(_))) if van.state().head.is_none() => return Ok(None),
            Err(error) => return Err(error),
        };
        let session = self.replica.session()?;
        let (known, ours) = (tables::LEDGERS.get(&session, &root)?, current(&session)?.mainline.ledger);
        sessions.push(session);
        Ok(Some(match known {
            Some(kept) => kept.ledger,
            None => Ledger(self.fetch_tree(van, root, ours.0, sessions).await?),
        }))
    }
}
