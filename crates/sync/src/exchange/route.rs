//! The quickest way along stored steps, from any mainline that a van holds to the head.
//!
//! A van's neighbours take the usual steps too, so those come over all of its links. A direct step comes over one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_core::replica::steps::stored::StoredSteps;
use larch_core::replica::{current, retained};
use larch_history::MainlineId;
use larch_store::Session;
use larch_transfer::Parcel;
use larch_tree::Hash;
use larch_trust::Roster;

use super::Exchange;
pub use super::own_step::OwnWork;
use super::room::Room;
use super::step::Step;
use crate::tables::{BEFORE_LOSS, HEAD, PACKED, STEPS};
use crate::{Result, tables};

const MOST_STARTS: usize = 64;
/// Bounds what one request can cost the replica that answers it.
pub const MOST_HOLDINGS: usize = 256;
/// What a step costs on the wire beside its delta: its signed claim, and asking for it.
pub const STEP_OVERHEAD: u64 = 300;

/// A van is told this many steps at a time. A link that is often cut would otherwise carry little but their list.
pub const STEPS_IN_A_PAGE: usize = 16;

/// What a van has towards a later mainline.
#[derive(Clone, Default)]
pub struct Holdings {
    /// The mainlines that it holds, newest first.
    pub starts: Vec<MainlineId>,
    /// How many commits its own mainline has, or zero if that is not known. Much older volumes are not searched.
    pub commits: u64,
    /// How many bytes have arrived of each delta that it has not applied.
    pub arrived: BTreeMap<Hash, u64>,
    /// Its own commits, if it has just sent much.
    pub own_work: Option<OwnWork>,
    pub room: Option<Room>,
    /// The names of steps that it could not apply. After any, it is given only plain ones.
    pub failed: Vec<Hash>,
    /// How many other vans it trades pieces with.
    pub neighbours: u8,
}

/// Steps that join up.
#[derive(Clone)]
pub struct Route {
    start: MainlineId,
    /// The `bytes` and the `time` as far as the end of each step.
    costs: Vec<(u64, u64)>,
    pub allowed: Steps,
    pub steps: Vec<Step>,
    /// What is left to download.
    pub bytes: u64,
    /// How long that takes, as the bytes that one link carries meanwhile.
    pub time: u64,
    /// Whether the van has room for every step, however its edits lie.
    pub surely_fits: bool,
    /// Whether a direct step is worth making for the sake of the van's disk alone.
    pub wears_the_disk: bool,
    /// Whether any of its deltas may have to be taken out of a volume.
    pub is_old: bool,
}

impl Route {
    pub fn start(&self) -> Option<MainlineId> {
        self.steps.first().map(|_| self.start)
    }

    /// The steps to tell a van now. It asks for the rest from where they end, and does not list the mainlines on the
    /// way, so no step that draws on one is left out. A van that must go back from its `newest` weighs the whole route.
    pub fn first_page(mut self, newest: Option<&MainlineId>) -> Vec<Step> {
        let draws = |(earlier, later): (&Step, &Step)| earlier.claim.to != later.claim.from;
        let last_drawing = self.steps.iter().tuple_windows().positions(draws).last().map_or(0, |at| at + 2);
        if newest == Some(&self.start) {
            self.steps.truncate(STEPS_IN_A_PAGE.max(last_drawing));
        }
        self.steps
    }

    /// The same route, as far as the end of the step at `last`.
    pub fn as_far_as(&self, last: usize) -> Route {
        let (steps, costs) = (self.steps[..=last].to_vec(), self.costs[..=last].to_vec());
        Route { bytes: costs[last].0, time: costs[last].1, steps, costs, ..self.clone() }
    }

    pub fn edits(&self) -> u64 {
        self.steps.iter().map(|step| step.claim.edits).fold(0, u64::saturating_add)
    }
}

/// Which steps a route may have.
#[derive(Clone, Copy, PartialEq)]
pub enum Steps {
    /// Those that need only the mainline that they start from.
    Plain,
    /// Also those that draw on another, which is held or is on the way.
    All,
}

impl Holdings {
    pub fn at(start: MainlineId) -> Holdings {
        Holdings { starts: vec![start], ..Holdings::default() }
    }
}

/// How long so many bytes of the usual steps take, in the units of [`Route::time`].
pub fn shared_time(bytes: u64, neighbours: u8) -> u64 {
    bytes.div_ceil(1 + u64::from(neighbours))
}

impl Exchange {
    pub fn route_to_head(
        &self,
        session: &Session,
        holdings: &Holdings,
        steps: Steps,
    ) -> Result<Option<Route>> {
        HEAD.get(session, &())?
            .map_or(Ok(None), |head| self.cheapest_route(session, holdings, head.claim.to, steps))
    }

    pub fn chain(&self, session: &Session, from: MainlineId, to: MainlineId) -> Result<Option<Vec<Step>>> {
        Ok(self.cheapest_route(session, &Holdings::at(from), to, Steps::Plain)?.map(|route| route.steps))
    }

    fn cheapest_route(
        &self,
        session: &Session,
        holdings: &Holdings,
        to: MainlineId,
        allowed: Steps,
    ) -> Result<Option<Route>> {
        let (roster, mut stored) = (self.replica.roster(session)?, StoredSteps::read(session, &self.shelf)?);
        let found = self.search((&mut stored, &roster), (holdings, None), to, allowed)?;
        if found
            .as_ref()
            .is_some_and(|route| route.surely_fits && holdings.starts.first() == Some(&route.start))
        {
            return Ok(found);
        }
        // The volumes are kept by numbers of commits, so they must be searched for the van's mainlines.
        let fewest = found.as_ref().filter(|route| route.surely_fits).and_then(|route| route.steps.first());
        match stored
            .commits_of_any(&holdings.starts, fewest.map_or(holdings.commits, |step| step.claim.commits))?
        {
            None => Ok(found),
            commits => self.search((&mut stored, &roster), (holdings, commits), to, allowed),
        }
    }

    /// Dijkstra's search, from all the starts at once. Of equal routes, the one from the newest start wins.
    /// Room comes before time: if every route has a step that may not fit, the one that lacks the least wins.
    fn search(
        &self,
        (stored, roster): (&mut StoredSteps, &Roster),
        (holdings, commits_at_start): (&Holdings, Option<u64>),
        to: MainlineId,
        allowed: Steps,
    ) -> Result<Option<Route>> {
        let allowed = if holdings.failed.is_empty() { allowed } else { Steps::Plain };
        let starts = holdings.starts.iter().enumerate();
        let mut waiting: BTreeMap<_, Option<(MainlineId, Step)>> =
            starts.map(|(rank, &id)| ((0u64, 0u64, rank, id), None)).collect();
        let cost_of = |parcel: Parcel| {
            let arrived = holdings.arrived.get(&parcel.id).copied().unwrap_or(0);
            let bytes = parcel.bytes.saturating_sub(arrived).saturating_add(STEP_OVERHEAD);
            (
                bytes,
                if self.direct_steps.has(parcel) { bytes } else { shared_time(bytes, holdings.neighbours) },
            )
        };
        let mut reached_by = BTreeMap::new();
        while let Some(((lack, time, rank, at), last)) = waiting.pop_first() {
            if reached_by.contains_key(&at) {
                continue;
            }
            reached_by.insert(at, last);
            let way_back = || std::iter::successors(last, |(from, _)| reached_by[from]);
            if at == to {
                let mut steps = way_back().map(|(_, step)| step).collect_vec();
                steps.reverse();
                let is_spared = |room: Room| room.is_spared_by_joining(steps.iter().map(|step| &step.claim));
                let each = steps.iter().filter_map(|step| step.claim.parcel).map(cost_of);
                let costs = each.scan((0u64, 0u64), |sum, (bytes, time)| {
                    *sum = (sum.0.saturating_add(bytes), sum.1.saturating_add(time));
                    Some(*sum)
                });
                let costs = costs.collect_vec();
                return Ok(Some(Route {
                    wears_the_disk: holdings.neighbours == 0 && holdings.room.is_some_and(is_spared),
                    start: holdings.starts[rank],
                    allowed,
                    is_old: steps.first().is_some_and(|step| stored.may_be_bound(step)),
                    steps,
                    bytes: costs.last().map_or(0, |(bytes, _)| *bytes),
                    time,
                    costs,
                    surely_fits: lack == 0,
                }));
            }
            let held = || {
                let own = holdings.own_work.iter().flat_map(OwnWork::names);
                holdings.starts.iter().copied().chain(own).chain(way_back().map(|(from, _)| from))
            };
            let is_open = |step: &Step| {
                step.still_counts(roster)
                    && (holdings.failed.is_empty() || !holdings.failed.contains(&step.claim.name()))
                    && step.claim.is_open(at, held().take_while(|_| allowed == Steps::All))
            };
            let commits = last.map(|(_, step)| step.claim.commits).or(commits_at_start);
            for step in stored.from(at, commits)?.into_iter().filter(is_open) {
                if let Some(parcel) = step.claim.parcel {
                    // A step that has begun has some of its room already.
                    let room = holdings.room.filter(|_| !holdings.arrived.contains_key(&parcel.id));
                    let lack = lack.max(room.map_or(0, |room| room.lack_for(&step.claim)));
                    waiting.insert(
                        (lack, time.saturating_add(cost_of(parcel).1), rank, step.claim.to),
                        Some((at, step)),
                    );
                }
            }
        }
        Ok(None)
    }

    /// The deltas that this van has downloaded, in whole or in part, and not applied. The largest come first.
    pub fn unapplied_downloads(&self, session: &Session) -> Result<Vec<(Hash, u64)>> {
        let applied = STEPS.all(session).filter_map_ok(|(_, kept)| kept.step.claim.parcel);
        let named: BTreeSet<_> = applied
            .chain(PACKED.all(session).map_ok(|(_, it)| it.parcel))
            .map_ok(|it| it.id)
            .try_collect()?;
        let others = self.shelf.held_bytes()?.into_iter().filter(|(id, _)| !named.contains(id));
        Ok(others.sorted_by_key(|(_, bytes)| Reverse(*bytes)).take(MOST_STARTS).collect())
    }
}

/// The mainlines that this replica holds.
pub fn newest_first(session: &Session) -> Result<Vec<MainlineId>> {
    let all: Vec<_> =
        tables::RETAINED.all(session).map_ok(|(id, it)| (Reverse(it.number), id)).try_collect()?;
    let newest = all.into_iter().sorted().map(|(_, id)| id).take(MOST_STARTS);
    Ok(newest.chain(likeliest_starts(session)?).unique_by(|id| id.0).collect())
}

/// The mainlines that a route is likely to start from, apart from the newest.
pub fn likeliest_starts(session: &Session) -> Result<Vec<MainlineId>> {
    let before_losses = BEFORE_LOSS.keys(session)?.into_iter().take(MOST_STARTS);
    Ok([current(session)?.mainline.id()].into_iter().chain(before_losses).collect())
}

/// The edits that mainline has gained since `earlier`. None, if that is on another chain or is gone.
pub fn edits_beyond(session: &Session, earlier: MainlineId) -> Result<u64> {
    let ours = current(session)?.mainline.ledger;
    match retained(session, earlier)? {
        Some(earlier) if ours.covers(session, earlier.ledger)? => earlier.ledger.edits_until(session, ours),
        _ => Ok(0),
    }
}
