//! A new depot takes its source's arrivals as its own, so that old dates can be read once the source has gone.
//!
//! Each page is stored aside as it comes, so a clone that is cut goes on from there.

use std::collections::BTreeMap;

use itertools::Itertools;
use larch_history::{CommitId, Ledger, Mainline};
use larch_records::limits::limits;
use larch_records::tagged;
use larch_store::{Batch, Session};
use larch_tree::{Edit, Hash, KeyRange, Tree};
use larch_trust::PublicKey;
use serde::{Deserialize, Serialize};

use super::arrivals::{Arrival, Order, Placed};
use crate::replica::heirs::{Ancestry, Heir};
use crate::replica::lapses::{self, Lapse};
use crate::replica::timeline::Timeline;
use crate::replica::{Lock, current};
use crate::tables::{
    ARRIVAL_LEDGERS, ARRIVAL_MICROS, ARRIVALS, COPIED_ARRIVALS, COPIED_PLACES, ORDER, Stored, TOTALS,
    plain_record,
};
use crate::{Error, Replica, Result};

crate::tables::own_tables!();

const COMMITS_PER_WRITE: usize = 1 << 14;

tagged! {
    /// All that a depot has filed under an arrival's number.
    #[derive(Clone, PartialEq)]
    pub struct ArrivalRecord {
        1 => number: u64,
        2 => arrival: Arrival,
        3 => micros: Option<u64>,
        4 => ledger: Option<Hash>,
    }
}

plain_record!(ArrivalRecord);

tagged! {
    pub struct ArrivalsPage {
        1 => arrivals: Vec<ArrivalRecord>,
        /// All of the depot's.
        2 => lapses: Vec<Lapse>,
        3 => ancestry: Ancestry,
        /// As [`Timeline::last_cloned`].
        4 => cloned: u64,
    }
}

impl ArrivalRecord {
    fn read(session: &Session, number: u64) -> Result<Option<ArrivalRecord>> {
        let Some(arrival) = ARRIVALS.get(session, &number)? else { return Ok(None) };
        let (micros, ledger) =
            (ARRIVAL_MICROS.get(session, &number)?, ARRIVAL_LEDGERS.get(session, &!number)?);
        Ok(Some(ArrivalRecord { number, arrival, micros, ledger }))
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

/// A page for the depot with that key, which so becomes an [heir](crate::replica::heirs).
pub fn arrivals_from(source: &Replica, heir: PublicKey, first: u64) -> Result<ArrivalsPage> {
    source.despite_full_disk(|| source.note_heir(heir))?;
    let session = source.session()?;
    let numbers = (first..=Order::read(&session)?.arrivals()).take(limits().commits_packed_at_once);
    Ok(ArrivalsPage {
        arrivals: numbers.map(|number| ArrivalRecord::read(&session, number)).flatten_ok().try_collect()?,
        lapses: lapses::all(&session)?,
        ancestry: Ancestry::read(&session)?,
        cloned: Timeline::last_cloned(&session)?,
    })
}

pub fn places_after(session: &Session, after: Option<Placed>) -> Result<Vec<Placed>> {
    Order::read(session)?.places_after(session, after).take(limits().commits_packed_at_once).collect()
}

/// How much of its source's dates a clone has stored aside.
#[derive(Clone, Serialize, Deserialize)]
pub struct CopiedPlaces {
    source: PublicKey,
    /// How many of `COPIED_ARRIVALS` count.
    arrivals: u64,
    order: Order,
    last_placed: Option<Placed>,
}

impl CopiedPlaces {
    fn none(source: PublicKey) -> CopiedPlaces {
        CopiedPlaces { source, arrivals: 0, order: Order::default(), last_placed: None }
    }
}

impl Stored for CopiedPlaces {
    fn trees(&mut self) -> Vec<&mut Tree> {
        self.order.trees()
    }
}

/// What a page of arrivals has brought about.
pub enum Arrivals {
    NeedMore,
    /// They lead to the clone's mainline.
    Complete,
    /// The source has no unbroken record that leads there.
    Unavailable,
}

/// One attempt to copy the dates up to the clone's mainline.
pub struct Inheritance {
    session: Session,
    mainline: Mainline,
    copied: CopiedPlaces,
    is_resumed: bool,
    last: Option<ArrivalRecord>,
    lapses: Vec<Lapse>,
    ancestry: Ancestry,
    cloned: u64,
}

impl Inheritance {
    pub fn resume(session: Session, source: PublicKey) -> Result<Inheritance> {
        let copied = COPIED_PLACES.get(&session, &())?.filter(|it| it.source == source);
        let copied = copied.unwrap_or(CopiedPlaces::none(source));
        Ok(Inheritance {
            mainline: current(&session)?.mainline,
            last: COPIED_ARRIVALS.get(&session, &copied.arrivals)?,
            is_resumed: copied.arrivals > 0,
            session,
            copied,
            lapses: Vec::new(),
            ancestry: Ancestry::default(),
            cloned: 0,
        })
    }

    /// A page begins with the last arrival that is here, which shows whether the source has been restored since.
    pub fn first_of_next_page(&self) -> u64 {
        self.copied.arrivals.max(1)
    }

    pub fn add_arrivals(&mut self, page: ArrivalsPage) -> Result<Arrivals> {
        if self.copied.arrivals > 0 && page.arrivals.first() != self.last.as_ref() {
            return Ok(self.start_again());
        }
        let (had, mut batch) = (self.copied.arrivals, Batch::default());
        for record in page.arrivals {
            if !self.reaches_mainline() && record.number == self.copied.arrivals + 1 {
                COPIED_ARRIVALS.set(&mut batch, &record.number, &record);
                (self.copied.arrivals, self.last) = (record.number, Some(record));
            }
        }
        (self.lapses, self.ancestry, self.cloned) = (page.lapses, page.ancestry, page.cloned);
        self.note_progress(batch)?;
        Ok(match (self.reaches_mainline(), self.copied.arrivals > had) {
            (true, _) => Arrivals::Complete,
            (false, true) => Arrivals::NeedMore,
            // An earlier attempt may have had a later mainline.
            (false, false) if self.is_resumed => self.start_again(),
            (false, false) => Arrivals::Unavailable,
        })
    }

    fn start_again(&mut self) -> Arrivals {
        (self.copied, self.last, self.is_resumed) = (CopiedPlaces::none(self.copied.source), None, false);
        Arrivals::NeedMore
    }

    fn reaches_mainline(&self) -> bool {
        self.last.as_ref().is_some_and(|it| it.arrival.mainline == self.mainline.id())
    }

    pub fn last_placed(&self) -> Option<Placed> {
        self.copied.last_placed
    }

    /// False if the page had nothing to add.
    pub fn add_places(&mut self, page: Vec<Placed>) -> Result<bool> {
        let (copied, mut places) = (&mut self.copied, BTreeMap::new());
        for placed in page.into_iter().filter(|it| it.arrival <= copied.arrivals) {
            if Some(placed) > copied.last_placed
                && self.mainline.ledger.has_merged(&self.session, placed.id)?
            {
                copied.last_placed = Some(placed);
                places.insert(placed.id, placed.place());
            }
        }
        if places.is_empty() {
            return Ok(false);
        }
        copied.order.place(&self.session, places)?;
        self.note_progress(Batch::default())?;
        Ok(true)
    }

    fn note_progress(&self, mut batch: Batch) -> Result<()> {
        COPIED_PLACES.set(&mut batch, &(), &self.copied);
        Ok(self.session.commit(batch)?)
    }

    /// Puts them in place of the clone's own arrivals. The last of those stays, and tells when it was cloned.
    /// False if a step that was being stored has moved mainline meanwhile.
    pub fn store(self, clone: &Replica) -> Result<bool> {
        let undated = self.undated()?;
        let _turn = clone.lock(Lock::Mainline)?;
        let (session, mut batch) = (clone.session()?, Batch::default());
        let own = Order::read(&session)?;
        let Some(last) = ArrivalRecord::read(&session, own.arrivals())? else { return Ok(true) };
        if last.arrival.mainline != self.mainline.id() {
            return Ok(false);
        }
        let (count, heir) = (self.copied.arrivals + 1, Heir { key: clone.key(), until: last.arrival.time });
        let copied = (1..count).rev().map(|number| {
            let missing = || Error::Malformed(format!("clone: it lacks its source's date number {number}"));
            COPIED_ARRIVALS.get(&session, &number)?.ok_or_else(missing)
        });
        let mut dates = Vec::new();
        for record in [Ok(ArrivalRecord { number: count, ..last })].into_iter().chain(copied) {
            let record = record?;
            dates.push(record.arrival.time);
            // An earlier attempt may have come this far.
            if ArrivalRecord::read(&session, record.number)?.as_ref() != Some(&record) {
                record.write(&mut batch);
            }
            // Those beyond its own count for nothing yet, so they need not be stored with the rest.
            if record.number > own.arrivals() {
                batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
            }
        }
        dates.reverse();
        (count + 1..=own.arrivals()).for_each(|number| remove_arrival(&mut batch, number));
        Timeline::inherit(&session, &mut batch, &dates, self.cloned.min(count))?;
        // Of those that start together, the last one stays.
        for lapse in self.lapses.iter().sorted_by_key(|it| it.end) {
            lapses::add(&session, &mut batch, lapse)?;
        }
        self.ancestry.store_for(&mut batch, heir, self.copied.source);
        TOTALS.keys(&session)?.iter().for_each(|key| TOTALS.remove(&mut batch, key));
        ORDER.set(&mut batch, &(), &self.copied.order.in_place_of(&own, count, undated));
        session.commit(batch)?;
        Ok(true)
    }

    /// The commits for which the source has no dates either.
    fn undated(&self) -> Result<Ledger> {
        let (session, mut undated) = (&self.session, Ledger::default());
        if self.copied.order.placed() == self.mainline.ledger.len() {
            return Ok(undated);
        }
        for some in &self.mainline.ledger.0.range(session, KeyRange::ALL).chunks(COMMITS_PER_WRITE) {
            let mut entries = Vec::new();
            for entry in some {
                let (key, summary) = entry?;
                if !summary.is_empty() && !self.copied.order.lists(session, CommitId::from_bytes(&key)?)? {
                    entries.push(Ok(Edit::put(key, summary)));
                }
            }
            undated = Ledger(undated.0.apply(session, entries)?);
        }
        Ok(undated)
    }
}

/// For a clone that is finishing. Until then, a further attempt can use them.
pub fn forget_copied_dates(session: &Session, batch: &mut Batch) -> Result<()> {
    COPIED_PLACES.remove(batch, &());
    for item in COPIED_ARRIVALS.all(session) {
        COPIED_ARRIVALS.remove(batch, &item?.0);
        batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
    }
    Ok(())
}
