//! A new depot takes its source's arrivals as its own, so that old dates can be read once the source has gone.

use std::collections::BTreeMap;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Hash;

use super::arrivals::{Arrival, Order, Placed};
use super::timeline::Timeline;
use super::{Lock, current};
use crate::history::{Ledger, Mainline, held};
use crate::limits::limits;
use crate::tables::{ARRIVAL_LEDGERS, ARRIVAL_MICROS, ARRIVALS, LAPSES, ORDER, TOTALS};
use crate::tagged::tagged;
use crate::{Replica, Result};

const COMMITS_PER_WRITE: usize = 1 << 14;

tagged! {
    /// All that a depot has filed under an arrival's number.
    pub struct ArrivalRecord {
        1 => number: u64,
        2 => arrival: Arrival,
        3 => micros: Option<u64>,
        4 => ledger: Option<Hash>,
    }
}

tagged! {
    pub struct ArrivalsPage {
        1 => arrivals: Vec<ArrivalRecord>,
        /// All of the depot's [lapses](super::lapses).
        2 => lapses: Vec<(u64, u64)>,
    }
}

impl ArrivalRecord {
    fn read(session: &Session, (number, arrival): (u64, Arrival)) -> Result<ArrivalRecord> {
        let (micros, ledger) =
            (ARRIVAL_MICROS.get(session, &number)?, ARRIVAL_LEDGERS.get(session, &!number)?);
        Ok(ArrivalRecord { number, arrival, micros, ledger })
    }

    fn write(&self, batch: &mut Batch) {
        remove_arrival(batch, self.number);
        ARRIVALS.set(batch, &self.number, &self.arrival);
        self.micros.iter().for_each(|micros| ARRIVAL_MICROS.set(batch, &self.number, micros));
        self.ledger.iter().for_each(|root| ARRIVAL_LEDGERS.set(batch, &!self.number, root));
    }
}

fn remove_arrival(batch: &mut Batch, number: u64) {
    ARRIVALS.remove(batch, &number);
    ARRIVAL_MICROS.remove(batch, &number);
    ARRIVAL_LEDGERS.remove(batch, &!number);
}

pub fn arrivals_from(session: &Session, first: u64) -> Result<ArrivalsPage> {
    let count = (first..=Order::read(session)?.arrivals()).take(limits().commits_packed_at_once).count();
    let arrivals = ARRIVALS.from(session, &first).take(count).map(|it| ArrivalRecord::read(session, it?));
    Ok(ArrivalsPage { arrivals: arrivals.try_collect()?, lapses: LAPSES.all(session).try_collect()? })
}

pub fn places_after(session: &Session, after: Option<Placed>) -> Result<Vec<Placed>> {
    Order::read(session)?.places_after(session, after).take(limits().commits_packed_at_once).collect()
}

/// The pages that a clone has had. Nothing is stored until it has them all.
pub struct Inheritance {
    session: Session,
    mainline: Mainline,
    arrivals: Vec<ArrivalRecord>,
    lapses: Vec<(u64, u64)>,
    order: Order,
    last_placed: Option<Placed>,
}

impl Inheritance {
    pub fn begin(session: Session) -> Result<Inheritance> {
        let (arrivals, lapses, order, last_placed) = Default::default();
        Ok(Inheritance {
            mainline: current(&session)?.mainline,
            session,
            arrivals,
            lapses,
            order,
            last_placed,
        })
    }

    /// The number of the next arrival, unless the last was that of the clone's mainline.
    pub fn next_arrival(&self) -> Option<u64> {
        let has_all = self.arrivals.last().is_some_and(|it| it.arrival.mainline == self.mainline.id());
        (!has_all).then_some(self.arrivals.len() as u64 + 1)
    }

    /// False if the page had nothing to add.
    pub fn add_arrivals(&mut self, page: ArrivalsPage) -> bool {
        let had = self.arrivals.len();
        for record in page.arrivals {
            if self.next_arrival() == Some(record.number) {
                self.arrivals.push(record);
            }
        }
        self.lapses = page.lapses;
        self.arrivals.len() > had
    }

    pub fn last_placed(&self) -> Option<Placed> {
        self.last_placed
    }

    /// False if the page had nothing to add.
    pub fn add_places(&mut self, page: Vec<Placed>) -> Result<bool> {
        let (mut places, had) = (BTreeMap::new(), self.last_placed);
        for placed in page.into_iter().filter(|it| it.arrival <= self.arrivals.len() as u64) {
            if self.mainline.ledger.has_merged(&self.session, placed.id)? {
                self.last_placed = self.last_placed.max(Some(placed));
                places.insert(placed.id, placed.place());
            }
        }
        self.order.place(&self.session, places)?;
        Ok(self.last_placed > had)
    }

    /// Puts them in place of the clone's own arrivals. The last of those stays, and tells when it was cloned.
    /// False if a step that was being stored has moved mainline meanwhile.
    pub fn store(self, clone: &Replica) -> Result<bool> {
        let undated = self.undated()?;
        let _turn = clone.lock(Lock::Mainline)?;
        let (session, mut batch, mut arrivals) = (clone.session()?, Batch::default(), self.arrivals);
        let own = Order::read(&session)?;
        let Some(last) = arrivals_from(&session, own.arrivals())?.arrivals.pop() else { return Ok(true) };
        if last.arrival.mainline != self.mainline.id() {
            return Ok(false);
        }
        let count = arrivals.len() as u64 + 1;
        arrivals.push(ArrivalRecord { number: count, ..last });
        for record in arrivals.iter().rev() {
            record.write(&mut batch);
            // Those beyond its own count for nothing yet, so they need not be stored with the rest.
            if record.number > own.arrivals() {
                batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
            }
        }
        (count + 1..=own.arrivals()).for_each(|number| remove_arrival(&mut batch, number));
        Timeline::extend(&session, &mut batch, 1, &arrivals.iter().map(|it| it.arrival.time).collect_vec())?;
        self.lapses.iter().for_each(|(start, end)| LAPSES.set(&mut batch, start, end));
        TOTALS.keys(&session)?.iter().for_each(|key| TOTALS.remove(&mut batch, key));
        ORDER.set(&mut batch, &(), &self.order.in_place_of(&own, count, undated));
        session.commit(batch)?;
        Ok(true)
    }

    /// The commits for which the source has no dates either.
    fn undated(&self) -> Result<Ledger> {
        let (session, mut undated) = (&self.session, Ledger::default());
        if self.order.placed() == self.mainline.ledger.len() {
            return Ok(undated);
        }
        for some in &self.mainline.ledger.commits(session, &[]).chunks(COMMITS_PER_WRITE) {
            let mut commits = Vec::new();
            for commit in some {
                let (id, _) = commit?;
                if !self.order.lists(session, id)? {
                    commits.push(held(session, id)?);
                }
            }
            undated = undated.with(session, &commits)?;
        }
        Ok(undated)
    }
}
