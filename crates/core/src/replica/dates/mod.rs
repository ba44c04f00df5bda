//! Mainline as it stood at a date. A date means when this replica's mainline took the work, by this replica's clock.

pub mod arrivals;
pub mod inherited_dates;
pub mod old_places;
pub mod totals;

use std::time::{SystemTime, UNIX_EPOCH};

use itertools::Itertools;
use larch_history::{
    BranchHead, HeldCommit, Ledger, Mainline, MainlineId, Retained, Slice, Whole, earlier_version, held,
    is_on_a_depot,
};
use larch_store::{Batch, Session};
use larch_tree::KeyRange;

use self::arrivals::Order;
use super::coverage::Bounds;
use super::timeline::Timeline;
use super::{Snapshot, current, retained};
use crate::dates::parse_moment;
use crate::tables::{ARRIVAL_LEDGERS, ARRIVAL_MICROS, ARRIVALS, IDENTITY, LEDGERS, PACKED_LEDGERS, RETAINED};
use crate::{Error, Result};

crate::tables::own_tables!();

const COMMITS_PER_WRITE: usize = 1 << 14;
const ARRIVALS_PER_SEARCH: u64 = 4096;

/// Notes the dates of the arrivals of `mainlines`. They are numbered from `first`.
pub(super) fn note(session: &Session, batch: &mut Batch, first: u64, mainlines: &[Retained]) -> Result<()> {
    Timeline::extend(session, batch, first, &mainlines.iter().map(|it| it.arrived).collect_vec())?;
    // A replica's clock gives whole seconds. Where it is the machine's, that has the rest.
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    // A clone has no identity yet, and may be a depot's.
    let is_van = IDENTITY.has(session, &())? && !is_on_a_depot(session)?;
    for (number, Retained { mainline, arrived, .. }) in (first..).zip(mainlines) {
        if now.as_secs() == *arrived {
            ARRIVAL_MICROS.set(batch, &number, &now.subsec_micros().into());
        } else if ARRIVAL_MICROS.has(session, &number)? {
            ARRIVAL_MICROS.remove(batch, &number);
        }
        if !is_van {
            ARRIVAL_LEDGERS.set(batch, &!number, &mainline.ledger.hash());
        }
    }
    Ok(())
}

/// The number of the arrival that was current so many `micros` into a `second`, or else at its end.
fn arrival_at(session: &Session, second: u64, micros: Option<u64>) -> Result<u64> {
    let mut number = Timeline::current_at(session, second)?;
    if micros.is_some() {
        super::lapses::require_none_during(session, second)?;
    }
    while let Some(micros) = micros
        && ARRIVALS.get(session, &number)?.is_some_and(|it| it.time == second)
    {
        let unknown = || Error::UnknownDate("it knows that time only to the second".into());
        if ARRIVAL_MICROS.get(session, &number)?.ok_or_else(unknown)? <= micros {
            break;
        }
        number -= 1;
    }
    Ok(number)
}

/// A mainline that is kept, or that this depot has ever had and can make again.
pub(super) fn any_mainline(session: &Session, id: MainlineId) -> Result<Option<Mainline>> {
    let kept = retained(session, id)?;
    if kept.is_some() || !is_on_a_depot(session)? {
        return Ok(kept);
    }
    match arrival_of(session, id)?.map(|number| Dated { number, id }.whole(session)).transpose() {
        Err(Error::NotRetained(_)) => Ok(None),
        made => made,
    }
}

/// The ledger of a mainline that this depot, or the one that it was cloned from, has had.
pub fn ledger_once_had(session: &Session, id: MainlineId) -> Result<Option<Ledger>> {
    arrival_of(session, id)?.map_or(Ok(None), |number| ledger_of_arrival(session, number))
}

fn arrival_of(session: &Session, id: MainlineId) -> Result<Option<u64>> {
    // Newest first, so the search takes far less than making that mainline does.
    for first in (0..=Order::read(session)?.arrivals() / ARRIVALS_PER_SEARCH).rev() {
        for item in ARRIVALS.from(session, &(first * ARRIVALS_PER_SEARCH)).take(ARRIVALS_PER_SEARCH as usize)
        {
            let (number, arrival) = item?;
            if arrival.mainline == id {
                return Ok(Some(number));
            }
        }
    }
    Ok(None)
}

/// The mainline that a commit was made on, if it is kept or this depot can make it again. Another depot may have made it.
pub(super) fn mainline_under(session: &Session, held: &HeldCommit) -> Result<Option<Mainline>> {
    let kept = retained(session, held.commit.mainline)?;
    if kept.is_some()
        || !is_on_a_depot(session)?
        || !current(session)?.mainline.ledger.covers(session, held.ledger)?
    {
        return Ok(kept);
    }
    made_again(session, held.ledger, held.commit.mainline)
}

fn made_again(session: &Session, ledger: Ledger, id: MainlineId) -> Result<Option<Mainline>> {
    let version = earlier_version(session, nearest_after(session, ledger)?, ledger, KeyRange::ALL)?;
    Ok(Some(Mainline { version, ledger }).filter(|it| it.id() == id))
}

/// The mainline that was current at some date.
pub struct Dated {
    number: u64,
    pub id: MainlineId,
}

impl Dated {
    /// `None` unless `revision` is meant as one, such as `main@2027-03-01T18:00:00Z`.
    pub fn named(session: &Session, revision: &str) -> Result<Option<Dated>> {
        let Some(date) = revision.strip_prefix("main@").filter(|_| revision != super::overnight::EVENING)
        else {
            return Ok(None);
        };
        let (second, micros) = parse_moment(date)?;
        let number = arrival_at(session, second, micros)?;
        let too_early = || Error::UnknownDate("that is before the first mainline that it had".into());
        let arrival = ARRIVALS.get(session, &number)?.ok_or_else(too_early)?;
        Ok(Some(Dated { number, id: arrival.mainline }))
    }

    /// If it has been dropped, a depot makes it again and checks it against its id.
    pub fn whole(&self, session: &Session) -> Result<Mainline> {
        if let Some(kept) = retained(session, self.id)? {
            return Ok(kept);
        }
        made_again(session, self.ledger(session)?, self.id)?.ok_or_else(|| self.cannot_be_made())
    }

    /// Makes just the keys in `range` again.
    pub fn part(&self, session: Session, range: KeyRange) -> Result<Snapshot> {
        let (ledger, newest, coverage) =
            (self.ledger(&session)?, current(&session)?.mainline, range.clone().into());
        let later = Mainline { version: newest.version.slice(&session, &coverage)?, ..newest };
        let mainline = Mainline { version: earlier_version(&session, later, ledger, range)?, ledger };
        let of = Whole { id: self.id, ..Whole::describing(&session, mainline)? };
        let mut part = Snapshot::new(session, BranchHead::at(mainline));
        part.bounds = Bounds::of_slice(Slice { of, coverage });
        Ok(part)
    }

    fn ledger(&self, session: &Session) -> Result<Ledger> {
        if !is_on_a_depot(session)? {
            return Err(Error::NotRetained("the mainline of that date".into()));
        }
        ledger_of_arrival(session, self.number)?.ok_or_else(|| self.cannot_be_made())
    }

    fn cannot_be_made(&self) -> Error {
        Error::NotRetained(format!("mainline {:?}, which this depot cannot make again,", self.id))
    }
}

/// The ledger that a depot had after the arrival of that `number`, if it can be made again. It starts from the last one
/// up to there that is kept.
pub(super) fn ledger_of_arrival(session: &Session, number: u64) -> Result<Option<Ledger>> {
    ledger_made_from(session, number, number)
}

/// The same, starting from the last one that is kept up to the `earlier` arrival.
pub(super) fn ledger_made_from(session: &Session, earlier: u64, number: u64) -> Result<Option<Ledger>> {
    let order = Order::read(session)?;
    let (mut start, mut ledger) = (0, order.undated());
    for item in ARRIVAL_LEDGERS.from(session, &!earlier) {
        let (key, root) = item?;
        if let Some(kept) = LEDGERS.get(session, &root)?.or(PACKED_LEDGERS.get(session, &root)?) {
            (start, ledger) = (!key, kept.ledger);
            break;
        }
    }
    let root = ARRIVAL_LEDGERS.get(session, &!number)?;
    if start < number && root.is_none() && order.taken_by(session, number..=number).next().is_none() {
        return Ok(None);
    }
    for ids in &order.taken_by(session, start + 1..=number).chunks(COMMITS_PER_WRITE) {
        ledger = ledger.with(session, &ids.map(|id| held(session, id?)).collect::<Result<Vec<_>>>()?)?;
    }
    let is_right = root.is_none_or(|root| root == ledger.hash());
    Ok(is_right.then_some(ledger))
}

/// The earliest retained mainline that has all of `ledger`.
fn nearest_after(session: &Session, ledger: Ledger) -> Result<Mainline> {
    let later =
        RETAINED.all(session).map_ok(|(_, it)| it).filter_ok(|it| it.mainline.ledger.len() > ledger.len());
    match later.process_results(|later| later.min_by_key(|it| it.number))?.map(|it| it.mainline) {
        Some(nearest) if ledger.gained_since(session, nearest.ledger).next().transpose()?.is_none() => {
            Ok(nearest)
        }
        _ => Ok(current(session)?.mainline),
    }
}
