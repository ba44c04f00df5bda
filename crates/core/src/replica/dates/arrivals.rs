//! When this replica took each mainline, and so each commit. Only a van in a large fleet [forgets](super::old_places) any of it.
//!
//! A ledger cannot say this, because it must be the same whatever the order of merging.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};

use bytes::Bytes;
use itertools::Itertools;
use larch_history::{CommitId, Ledger, MainlineId, Retained};
use larch_store::{Batch, Session};
use larch_tree::{Edit, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::replica::{Lock, Replica, current};
use crate::tables::{ARRIVALS, NEXT_FORGOTTEN, ORDER, ORDERS_ASIDE, Stored, UNDATED_UNTIL, plain_record};

/// A new replica's first mainline brings every commit at once.
const COMMITS_PER_WRITE: usize = 1 << 16;

/// A mainline, and when it became this replica's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// The mainline.
    pub mainline: MainlineId,
    /// Unix seconds by this replica's clock.
    pub time: u64,
}
plain_record!(Arrival);

/// The commits that this replica's mainline has taken, in that order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Order {
    arrivals: u64,
    /// The latest that any of them was [sealed](crate::Summary::sealed).
    pub last_sealed: u64,
    /// Has a key for each commit: its place, and then its id.
    #[serde(skip)]
    by_place: Tree,
    /// Each commit's place: the number of its arrival, and then when it was sealed.
    #[serde(skip)]
    places: Tree,
    /// Commits of which nothing says when they came, unless they have places too. They go by height.
    #[serde(skip)]
    undated: Ledger,
}

/// Where a commit stands in the [`Order`]. An undated one has neither part, and comes before all others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub arrival: Option<u64>,
    sealed: Option<u64>,
}

const PLACE_BYTES: usize = 16;

/// A commit with its place, as one depot tells it to another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Placed {
    pub arrival: u64,
    sealed: u64,
    pub id: CommitId,
}

impl Placed {
    pub(in crate::replica) fn place(&self) -> Vec<u8> {
        [self.arrival, self.sealed].map(u64::to_be_bytes).concat()
    }
}

impl Stored for Order {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.by_place, &mut self.places, &mut self.undated.0]
    }
}

impl Order {
    pub fn read(session: &Session) -> Result<Order> {
        // Only a new replica has none, or a read-only one of format 1.
        ORDER
            .get(session, &())?
            .map_or_else(|| Ok(Order::starting_after(current(session)?.mainline.ledger)), Ok)
    }

    pub fn starting_after(undated: Ledger) -> Order {
        Order { undated, ..Order::default() }
    }

    /// Starts a new order after the current mainline, and keeps the one that cannot be read.
    pub fn set_aside(session: &Session, batch: &mut Batch) -> Result<()> {
        let unread = Order::read(session)?;
        ORDERS_ASIDE.set(batch, &unread.arrivals, &unread);
        UNDATED_UNTIL.remove(batch, &());
        NEXT_FORGOTTEN.remove(batch, &());
        ORDER.set(batch, &(), &unread.restarted_after(current(session)?.mainline.ledger));
        Ok(())
    }

    /// This order with no places. The `ledger` has all of its commits.
    pub fn restarted_after(&self, ledger: Ledger) -> Order {
        Order { arrivals: self.arrivals, last_sealed: self.last_sealed, ..Order::starting_after(ledger) }
    }

    /// These places of so many `arrivals`, for the commits that an `old` order has.
    pub(in crate::replica) fn in_place_of(self, old: &Order, arrivals: u64, undated: Ledger) -> Order {
        Order { arrivals, last_sealed: old.last_sealed, undated, ..self }
    }

    /// Oldest first.
    pub(in crate::replica) fn places_after<'a>(
        &self,
        session: &'a Session,
        after: Option<Placed>,
    ) -> impl Iterator<Item = Result<Placed>> + use<'a> {
        let key_of = |it: Placed| Bound::Excluded([it.place(), it.id.to_bytes()].concat().into());
        let later = KeyRange { start: after.map_or(Bound::Unbounded, key_of), end: Bound::Unbounded };
        self.by_place.range(session, later).map(|entry| {
            let key = entry?.0;
            let (place, id) = key.split_at(PLACE_BYTES.min(key.len()));
            let [arrival, sealed] =
                [place.first_chunk(), place.last_chunk()].map(|it| it.copied().map_or(0, u64::from_be_bytes));
            Ok(Placed { arrival, sealed, id: CommitId::from_bytes(id)? })
        })
    }

    /// The number of the arrival that brought the commit which has so many `later` ones.
    pub fn arrival_before(&self, session: &Session, later: u64) -> Result<Option<u64>> {
        let Some(rank) = self.by_place.len().checked_sub(later + 1) else { return Ok(None) };
        let entry = self.by_place.select_entries(session, &[rank])?.pop();
        Ok(entry.and_then(|(key, _)| key.first_chunk().copied().map(u64::from_be_bytes)))
    }

    /// How many commits have places.
    pub fn placed(&self) -> u64 {
        self.places.len()
    }

    /// This order without some of its oldest places, up to the arrival of that `number`, which brought `ledger`.
    pub fn without_oldest(mut self, session: &Session, number: u64, ledger: Ledger) -> Result<Order> {
        let old = self.by_place.range(session, (..&(number + 1).to_be_bytes()[..]).into());
        let keys: Vec<_> = old.take(COMMITS_PER_WRITE).map_ok(|(key, _)| key).try_collect()?;
        let ids = keys.iter().map(|key| key.slice(PLACE_BYTES.min(key.len())..)).sorted();
        self.places = self.places.apply(session, ids.map(|id| Ok(Edit::delete(id))))?;
        self.by_place = self.by_place.apply(session, keys.into_iter().map(|key| Ok(Edit::delete(key))))?;
        Ok(Order { undated: std::cmp::max_by_key(self.undated, ledger, Ledger::len), ..self })
    }

    /// This order, continued by the one that was started in its place.
    fn followed_by(mut self, session: &Session, later: &Order) -> Result<Order> {
        for tree in [self.by_place, self.places, self.undated.0] {
            tree.range(session, KeyRange::ALL).try_for_each(|entry| entry.map(drop))?;
        }
        for entries in &later.places.range(session, KeyRange::ALL).chunks(COMMITS_PER_WRITE) {
            let placed = entries.map(|entry| {
                let (id, place) = entry?;
                Ok::<_, crate::Error>((CommitId::from_bytes(&id)?, place.to_vec()))
            });
            self.place(session, placed.try_collect()?)?;
        }
        Ok(Order { arrivals: later.arrivals, last_sealed: later.last_sealed, ..self })
    }

    /// Notes that `mainlines` became current in turn, after the one that had the ledger `old`.
    pub fn record(
        mut self,
        session: &Session,
        batch: &mut Batch,
        mut old: Ledger,
        mainlines: &[Retained],
    ) -> Result<()> {
        crate::replica::dates::note(session, batch, self.arrivals + 1, mainlines)?;
        let mut placed = BTreeMap::new();
        for Retained { mainline, arrived, .. } in mainlines {
            self.arrivals += 1;
            ARRIVALS.set(batch, &self.arrivals, &Arrival { mainline: mainline.id(), time: *arrived });
            for gained in mainline.ledger.gained_since(session, old) {
                let (id, summary) = gained?;
                // 0.1 dated a commit by its author's clock alone, so only heights order those safely.
                let sealed = if summary.is_format_1() { 0 } else { summary.sealed() };
                self.last_sealed = self.last_sealed.max(sealed);
                placed.insert(id, Placed { arrival: self.arrivals, sealed, id }.place());
                if placed.len() == COMMITS_PER_WRITE {
                    self.place(session, std::mem::take(&mut placed))?;
                }
            }
            old = mainline.ledger;
        }
        self.place(session, placed)?;
        ORDER.set(batch, &(), &self);
        Ok(())
    }

    pub(in crate::replica) fn place(
        &mut self,
        session: &Session,
        placed: BTreeMap<CommitId, Vec<u8>>,
    ) -> Result<()> {
        let ids = placed.keys().map(|id| Bytes::from(id.to_bytes())).collect_vec();
        let mut edits = Vec::new();
        for (id, place, earlier) in
            itertools::izip!(&ids, placed.values(), self.places.get_many(session, &ids)?)
        {
            // A commit that was written off and turned up again has only its newer place.
            edits.extend(earlier.map(|earlier| Edit::delete([&earlier[..], id].concat())));
            edits.push(Edit::put([&place[..], id].concat(), ""));
        }
        edits.sort_by(|left, right| left.key.cmp(&right.key));
        self.by_place = self.by_place.apply(session, edits.into_iter().map(Ok))?;
        let places = ids.into_iter().zip(placed.into_values()).map(|(id, place)| Ok(Edit::put(id, place)));
        self.places = self.places.apply(session, places)?;
        Ok(())
    }

    /// Whether [`newest_first`](Order::newest_first) lists the commit.
    pub fn lists(&self, session: &Session, id: CommitId) -> Result<bool> {
        Ok(self.places.get(session, &id.to_bytes())?.is_some() || self.undated.has_merged(session, id)?)
    }

    /// Whether a `mainline` of so many `commits` was ever current here, or is too old to tell.
    pub fn may_have_had(&self, session: &Session, mainline: MainlineId, commits: u64) -> Result<bool> {
        if commits <= self.undated.len() {
            return Ok(true);
        }
        for number in (1..=self.arrivals).rev() {
            if ARRIVALS.get(session, &number)?.is_none_or(|it| it.mainline == mainline) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// How many commits mainline has taken since `time`.
    pub fn taken_since(&self, session: &Session, time: u64) -> Result<u64> {
        let mut earlier = self.arrivals;
        while ARRIVALS.get(session, &earlier)?.is_some_and(|it| it.time >= time) {
            earlier -= 1;
        }
        let first = Bytes::copy_from_slice(&(earlier + 1).to_be_bytes());
        Ok(self.by_place.count(session, KeyRange { start: Bound::Included(first), end: Bound::Unbounded })?)
    }

    /// How many mainlines have been current here.
    pub fn arrivals(&self) -> u64 {
        self.arrivals
    }

    pub fn undated(&self) -> Ledger {
        self.undated
    }

    /// The commits that the arrivals of those `numbers` brought, oldest first.
    pub fn taken_by<'a>(
        &self,
        session: &'a Session,
        numbers: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = Result<CommitId>> + use<'a> {
        let [start, end] = [*numbers.start(), numbers.end() + 1].map(u64::to_be_bytes);
        let entries = self.by_place.range(session, (&start[..]..&end[..]).into());
        entries.map(|entry| CommitId::from_bytes(entry?.0.get(PLACE_BYTES..).unwrap_or_default()))
    }

    /// The first `count` commits that have places, newest first, each with the number of its arrival.
    pub fn first_placed<'a>(
        &self,
        session: &'a Session,
        count: u64,
    ) -> Result<impl Iterator<Item = Result<(CommitId, u64)>> + use<'a>> {
        let next =
            if count < self.placed() { self.by_place.select_many(session, &[count])?.pop() } else { None };
        let end = next.map_or(Bound::Unbounded, |(key, _)| Bound::Excluded(key));
        Ok(self.by_place.range(session, KeyRange { start: Bound::Unbounded, end }).rev().map(|entry| {
            let key = entry?.0;
            let id = CommitId::from_bytes(key.get(PLACE_BYTES..).unwrap_or_default())?;
            Ok((id, key.first_chunk().copied().map_or(0, u64::from_be_bytes)))
        }))
    }

    /// The mainline that brought the commit.
    pub fn arrival_of(&self, session: &Session, id: CommitId) -> Result<Option<Arrival>> {
        self.place_of(session, id)?.arrival.map_or(Ok(None), |number| ARRIVALS.get(session, &number))
    }

    pub fn place_of(&self, session: &Session, id: CommitId) -> Result<Place> {
        let place = self.places.get(session, &id.to_bytes())?.unwrap_or_default();
        let [arrival, sealed] =
            [place.first_chunk(), place.last_chunk()].map(|it| it.copied().map(u64::from_be_bytes));
        Ok(Place { arrival, sealed })
    }

    /// Every commit, or those that follow `after`, which must be one of them.
    pub fn newest_first<'a>(
        &self,
        session: &'a Session,
        after: Option<CommitId>,
    ) -> Result<impl Iterator<Item = Result<CommitId>> + use<'a>> {
        let below = |key: Vec<u8>| KeyRange { start: Bound::Unbounded, end: Bound::Excluded(key.into()) };
        let (dated, undated) = match after.map(CommitId::to_bytes) {
            None => (KeyRange::ALL, KeyRange::ALL),
            Some(id) => match self.places.get(session, &id)? {
                Some(place) => (below([&place[..], &id].concat()), KeyRange::ALL),
                None => (below(Vec::new()), below(id)),
            },
        };
        let dated = self.by_place.range(session, dated).rev();
        let dated = dated.map(|entry| CommitId::from_bytes(entry?.0.get(PLACE_BYTES..).unwrap_or_default()));
        let places = self.places;
        let undated = self.undated.0.range(session, undated).rev().map(move |entry| {
            let (id, summary) = entry?;
            let is_undated = !summary.is_empty() && places.get(session, &id)?.is_none();
            is_undated.then(|| CommitId::from_bytes(&id)).transpose()
        });
        Ok(dated.chain(undated.flatten_ok()))
    }
}

impl Replica {
    /// Joins the orders that were set aside to the present one, newest first, for as long as they can be read.
    pub(in crate::replica) fn take_back_order(&self) -> Result<()> {
        for number in ORDERS_ASIDE.keys(&self.session()?)?.into_iter().rev() {
            let _turn = self.lock(Lock::Mainline)?;
            let (session, mut batch) = (self.session()?, Batch::default());
            if let Some(earlier) = ORDERS_ASIDE.get(&session, &number)? {
                ORDER.set(&mut batch, &(), &earlier.followed_by(&session, &Order::read(&session)?)?);
                ORDERS_ASIDE.remove(&mut batch, &number);
                session.commit(batch)?;
            }
        }
        self.date_if_undated()
    }
}

/// For a replica whose mainlines so far were not the fleet's.
pub(in crate::replica) fn forget_arrivals(session: &Session, batch: &mut Batch) -> Result<()> {
    ARRIVALS.keys(session)?.iter().for_each(|number| ARRIVALS.remove(batch, number));
    Ok(())
}

/// Stops waiting for an order that could not be read.
pub(in crate::replica) fn give_up_order(batch: &mut Batch, last_arrival: u64) {
    ORDERS_ASIDE.remove(batch, &last_arrival);
}
