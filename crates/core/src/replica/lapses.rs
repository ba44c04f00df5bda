//! The times whose steps a replica has lost by going back, and for which it refuses to say what mainline was.
//!
//! A copy in a new place knows at once, so its lapse runs from its last step until now. A disk image may take more steps
//! before it learns, and must then look for the gap among them. So must a depot that has the [image's dates](super::heirs).

use std::ops::Range;

use itertools::Itertools;
use larch_history::Ledger;
use larch_store::{Batch, Session};

use super::copies::{is_backup, is_fresh_restore};
use super::dates::arrivals::Order;
use super::heirs::{self, Ancestry};
use super::steps::step::Step;
use super::timeline::date_of;
use super::{Lock, current};
use crate::tables::{BACKED_UP_AT, LAPSE_UNPLACED, LAPSES};
use crate::{Error, Replica, Result, minute_in_utc};

crate::tables::own_tables!();

/// The seconds whose ends a replica may have missed. It may also have missed the start of the next one.
pub type Lapse = Range<u64>;

/// Which depot has lost a mainline that it signed.
#[derive(Clone, Copy)]
pub enum LostBy {
    ThisDepot,
    /// One whose dates this depot has, up to that time.
    Ancestor {
        until: u64,
    },
}

/// The last time that a copy is sure to have seen.
fn known_until(session: &Session) -> Result<u64> {
    let last = date_of(session, Order::read(session)?.arrivals())?;
    // A time means the end of its second, and a copy may not have seen the end of its last.
    Ok(BACKED_UP_AT.get(session, &())?.unwrap_or(0).max(last).saturating_sub(1))
}

pub(super) fn add(session: &Session, batch: &mut Batch, lapse: &Lapse) -> Result<()> {
    LAPSES.set(batch, &lapse.start, &lapse.end.max(LAPSES.get(session, &lapse.start)?.unwrap_or(0)));
    Ok(())
}

/// Those that this replica has found, and those that others have found in the dates that it was cloned with.
pub(super) fn all(session: &Session) -> Result<Vec<Lapse>> {
    let found = LAPSES.all(session).map_ok(|(start, end)| start..end);
    found.chain(heirs::inherited_lapses(session)?.into_iter().map(Ok)).collect()
}

/// For a disk image that has found what it is, but not yet which time it lost.
pub(super) fn note_unplaced(batch: &mut Batch) {
    LAPSE_UNPLACED.set(batch, &(), &());
}

/// For a replica that finds `now` that it has gone back in time.
pub fn note(session: &Session, batch: &mut Batch, now: u64) -> Result<()> {
    super::backup::forget_backup_time(batch);
    add(session, batch, &(known_until(session)? + 1..now))
}

/// For a disk image whose original was still at work at `time`, and which had started by `started_by`.
pub fn note_around(session: &Session, batch: &mut Batch, time: u64, started_by: u64) -> Result<()> {
    // Steps in that very second may lie on either side of the gap.
    let last = last_by(session, Order::read(session)?.arrivals(), time)?;
    let before = last_by(session, last, time.saturating_sub(1))?;
    note_gap(session, batch, before..last + 1, time..started_by)
}

/// The last arrival up to that `number` which is dated no later than `time`, or 0.
fn last_by(session: &Session, mut number: u64, time: u64) -> Result<u64> {
    while date_of(session, number)? > time {
        number -= 1;
    }
    Ok(number)
}

/// Notes the time between two `arrivals`, of which the second may be yet to come. The image `started` in that range.
fn note_gap(session: &Session, batch: &mut Batch, arrivals: Range<u64>, started: Range<u64>) -> Result<()> {
    let has_ended = arrivals.end <= Order::read(session)?.arrivals();
    let end = if has_ended { date_of(session, arrivals.end)?.min(started.end) } else { started.end };
    let lapse = date_of(session, arrivals.start)?..end;
    heirs::pass_on(session, batch, &lapse, started.start)?;
    add(session, batch, &lapse)
}

/// Refuses a second at whose end steps may have been lost.
pub fn require_none_at(session: &Session, second: u64) -> Result<()> {
    require_none(session, second, |lapse| lapse.contains(&second))
}

/// Refuses a second in any part of which steps may have been lost.
pub fn require_none_during(session: &Session, second: u64) -> Result<()> {
    require_none(session, second, |lapse| touches(lapse, second))
}

fn touches(lapse: &Lapse, second: u64) -> bool {
    (lapse.start..=lapse.end).contains(&second)
}

fn require_none(session: &Session, second: u64, hides_it: impl Fn(&Lapse) -> bool) -> Result<()> {
    // A copy notes its lapse only at its first write.
    if second > known_until(session)? && is_fresh_restore(session)? {
        let what = if is_backup(session)? { "is a backup" } else { "was copied or restored" };
        let end = minute_in_utc(known_until(session)?);
        return Err(Error::UnknownDate(format!("it {what}, and has no record of the time after {end}")));
    }
    let Some(lapse) = all(session)?.into_iter().find(hides_it) else { return Ok(()) };
    let is_inherited = Ancestry::read(session)?.cloned_at().is_some_and(|cloned| second < cloned);
    let who = if is_inherited { "it or the depot whose dates it has" } else { "it" };
    let [start, end] = [lapse.start, lapse.end].map(minute_in_utc);
    Err(Error::UnknownDate(format!(
        "{who} was restored, and has no record of the time from {start} to {end}"
    )))
}

impl Replica {
    /// For a salvage, which takes a later mainline back before the replica finds that it is like a copy.
    pub(super) fn note_lapse(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        note(&session, &mut batch, self.now())?;
        Ok(session.commit(batch)?)
    }

    /// Whether a peer's `head`, which it has had since `taken`, shows a gap in this depot's dates that it has yet to find.
    #[doc(hidden)]
    pub fn unplaced_loss(&self, head: &Step, taken: Option<u64>) -> Result<Option<LostBy>> {
        let session = self.session()?;
        let is_unexplained = |taken| all(&session).map(|all| !all.iter().any(|it| touches(it, taken)));
        let lost_by = match taken {
            _ if head.signer() == self.key() && LAPSE_UNPLACED.has(&session, &())? => Some(LostBy::ThisDepot),
            Some(taken) if is_unexplained(taken)? => match Ancestry::read(&session)?.until(head.signer()) {
                Some(until) => (taken < until).then_some(LostBy::Ancestor { until }),
                None => (head.signer() == self.key()).then_some(LostBy::ThisDepot),
            },
            _ => None,
        };
        let may_have_had =
            || Order::read(&session)?.may_have_had(&session, head.claim.to, head.claim.commits);
        Ok(if lost_by.is_none() || may_have_had()? { None } else { lost_by })
    }

    /// Finds a disk image's lapse from the ledger of a mainline that it `lost`. The image started after each of those
    /// commits was sealed, and before it took any other.
    #[doc(hidden)]
    pub fn place_lapse(&self, lost: Ledger, lost_by: LostBy) -> Result<()> {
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
        match lost_by {
            // The peer's clock has jumped, and the ancestor made that mainline after the clone.
            LostBy::Ancestor { until } if sealed > until => return Ok(()),
            LostBy::Ancestor { .. } => {}
            LostBy::ThisDepot => LAPSE_UNPLACED.remove(&mut batch, &()),
        }
        let (_turn, arrivals) = (self.lock(Lock::Members)?, last_by(&session, shared, sealed)?..parted);
        note_gap(&self.session()?, &mut batch, arrivals, sealed..self.image_started_by(lost_by))?;
        Ok(session.commit(batch)?)
    }

    /// With no ledger to go by, the time at which a peer had `taken` the lost mainline has to serve.
    #[doc(hidden)]
    pub fn place_lapse_around(&self, taken: u64, lost_by: LostBy) -> Result<()> {
        let _turn = self.lock(Lock::Members)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        note_around(&session, &mut batch, taken, self.image_started_by(lost_by))?;
        Ok(session.commit(batch)?)
    }

    fn image_started_by(&self, lost_by: LostBy) -> u64 {
        match lost_by {
            LostBy::ThisDepot => self.now(),
            LostBy::Ancestor { until } => until,
        }
    }
}
