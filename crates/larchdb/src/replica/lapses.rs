//! The times whose steps a replica has lost by going back, and for which it refuses to say what mainline was.
//!
//! A copy in a new place knows at once, so its lapse runs from its last step until now. A disk image may take more steps
//! before it learns, and must then look for the gap among them.

use larch_store::{Batch, Session};

use super::arrivals::Order;
use super::copies::{is_backup, is_fresh_restore};
use super::current;
use super::timeline::date_of;
use crate::history::Ledger;
use crate::tables::{BACKED_UP_AT, LAPSE_UNPLACED, LAPSES};
use crate::{Error, Replica, Result, minute_in_utc};

/// The last time that a copy is sure to have seen.
fn known_until(session: &Session) -> Result<u64> {
    let last = date_of(session, Order::read(session)?.arrivals())?;
    // A time means the end of its second, and a copy may not have seen the end of its last.
    Ok(BACKED_UP_AT.get(session, &())?.unwrap_or(0).max(last).saturating_sub(1))
}

fn add(session: &Session, batch: &mut Batch, start: u64, end: u64) -> Result<()> {
    LAPSES.set(batch, &start, &end.max(LAPSES.get(session, &start)?.unwrap_or(0)));
    Ok(())
}

/// For a replica that finds `now` that it has gone back in time.
pub fn note(session: &Session, batch: &mut Batch, now: u64) -> Result<()> {
    BACKED_UP_AT.remove(batch, &());
    add(session, batch, known_until(session)? + 1, now)
}

/// For a disk image whose original was still at work at `time`.
pub fn note_around(session: &Session, batch: &mut Batch, time: u64) -> Result<()> {
    let last = last_by(session, Order::read(session)?.arrivals(), time)?;
    note_between(session, batch, last, last + 1)
}

/// The last arrival up to that `number` which is dated no later than `time`, or 0.
fn last_by(session: &Session, mut number: u64, time: u64) -> Result<u64> {
    while date_of(session, number)? > time {
        number -= 1;
    }
    Ok(number)
}

/// The time between two arrivals. [`note`] has dealt with any after the newest.
fn note_between(session: &Session, batch: &mut Batch, before: u64, after: u64) -> Result<()> {
    let after = after.min(Order::read(session)?.arrivals());
    let (start, end) = (date_of(session, before)? + 1, date_of(session, after)?);
    if start < end { add(session, batch, start, end) } else { Ok(()) }
}

/// Refuses a `time` whose steps may have been lost.
pub fn require_none_at(session: &Session, time: u64) -> Result<()> {
    // A copy notes its lapse only at its first write.
    if time > known_until(session)? && is_fresh_restore(session)? {
        let what = if is_backup(session)? { "is a backup" } else { "was copied or restored" };
        let end = minute_in_utc(known_until(session)?);
        return Err(Error::UnknownDate(format!("it {what}, and has no record of the time after {end}")));
    }
    for lapse in LAPSES.all(session) {
        let (start, end) = lapse?;
        if (start..end).contains(&time) {
            let [start, end] = [start, end].map(minute_in_utc);
            return Err(Error::UnknownDate(format!(
                "it was restored, and has no record of the time from {start} to {end}"
            )));
        }
    }
    Ok(())
}

impl Replica {
    /// For a salvage, which takes a later mainline back before the replica finds that it is like a copy.
    pub(super) fn note_lapse(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        note(&session, &mut batch, self.now())?;
        Ok(session.commit(batch)?)
    }

    /// Finds a disk image's lapse from the ledger of a mainline that it `lost`. The image started after each of those
    /// commits was sealed, and before it took any other.
    pub(crate) fn place_lapse(&self, lost: Ledger) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        let order = Order::read(&session)?;
        let difference = current(&session)?.mainline.ledger.difference(&session, lost)?;
        let mut parted = order.arrivals() + 1;
        for id in difference.lost {
            parted = parted.min(order.place_of(&session, id)?.arrival.unwrap_or(parted));
        }
        let (shared, mut sealed) = (parted.saturating_sub(1), 0);
        for id in difference.gained.into_iter().map(Ok).chain(order.taken_by(&session, shared..=shared)) {
            sealed = sealed.max(lost.summary(&session, id?)?.map_or(0, |it| it.sealed()));
        }
        note_between(&session, &mut batch, last_by(&session, shared, sealed)?, parted)?;
        LAPSE_UNPLACED.remove(&mut batch, &());
        Ok(session.commit(batch)?)
    }
}
