//! Mainline as it stood at a date. A date means when this replica's mainline took the work, by this replica's clock.

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::KeyRange;

use super::arrivals::{Arrival, Order};
use super::coverage::Bounds;
use super::inherited_dates::InheritedDates;
use super::{Snapshot, current, retained};
use crate::history::{
    BranchHead, Ledger, Mainline, MainlineId, Retained, Slice, Whole, earlier_version, held, is_on_a_depot,
};
use crate::tables::{ARRIVAL_LEDGERS, ARRIVALS, DATES, FIRST_DATED, IDENTITY, LEDGERS, RETAINED};
use crate::{Error, Result, parse_time};

const COMMITS_PER_WRITE: usize = 1 << 14;
const ARRIVALS_PER_SEARCH: u64 = 4096;

/// Files the arrivals of `mainlines` under their dates. They are numbered from `first`.
pub(super) fn note(session: &Session, batch: &mut Batch, first: u64, mainlines: &[Retained]) -> Result<()> {
    if !FIRST_DATED.has(session, &())? {
        FIRST_DATED.set(batch, &(), &first);
    }
    // A clone has no identity yet, and may be a depot's.
    let is_van = IDENTITY.has(session, &())? && !is_on_a_depot(session)?;
    for (number, Retained { mainline, arrived, .. }) in (first..).zip(mainlines) {
        DATES.set(batch, &!arrived, &number);
        if !is_van {
            ARRIVAL_LEDGERS.set(batch, &!number, &mainline.ledger.hash());
        }
    }
    Ok(())
}

/// The arrival with the latest date up to `time`, and its number. So one that a wrong clock dated affects no other date.
pub(super) fn arrival_at(session: &Session, time: u64) -> Result<Option<(u64, Arrival)>> {
    let numbered = |number| ARRIVALS.get(session, &number).map(|it| it.map(|arrival| (number, arrival)));
    let mut found = DATES.from(session, &!time).next().map_or(Ok(None), |dated| numbered(dated?.1))?;
    // Larch 0.2 filed none by date, so its arrivals are read through.
    let first_dated = FIRST_DATED.get(session, &())?.unwrap_or(Order::read(session)?.arrivals() + 1);
    if let Some((_, last)) = numbered(first_dated - 1)?
        && found.is_none_or(|(_, it)| it.time < last.time)
    {
        for item in ARRIVALS.all(session).take(first_dated as usize - 1) {
            let (number, arrival) = item?;
            if arrival.time <= time && found.is_none_or(|(best, it)| (it.time, best) < (arrival.time, number))
            {
                found = Some((number, arrival));
            }
        }
    }
    Ok(found)
}

/// A mainline that is kept, or that this depot has ever had and can make again.
pub(super) fn any_mainline(session: &Session, id: MainlineId) -> Result<Option<Mainline>> {
    let kept = retained(session, id)?;
    if kept.is_some() || !is_on_a_depot(session)? {
        return Ok(kept);
    }
    // Newest first, so the search takes far less than making that mainline does.
    for first in (0..=Order::read(session)?.arrivals() / ARRIVALS_PER_SEARCH).rev() {
        for item in ARRIVALS.from(session, &(first * ARRIVALS_PER_SEARCH)).take(ARRIVALS_PER_SEARCH as usize)
        {
            let (number, arrival) = item?;
            if arrival.mainline == id {
                return match (Dated { number, is_inherited: false, id }).whole(session) {
                    Err(Error::NotRetained(_)) => Ok(None),
                    made => made.map(Some),
                };
            }
        }
    }
    Ok(None)
}

/// The mainline that was current at some date.
pub struct Dated {
    number: u64,
    /// Whether it is from before this depot was cloned.
    is_inherited: bool,
    pub id: MainlineId,
}

impl Dated {
    /// `None` unless `revision` is meant as one, such as `main@2027-03-01T18:00:00Z`.
    pub fn named(session: &Session, revision: &str) -> Result<Option<Dated>> {
        let Some(date) = revision.strip_prefix("main@").filter(|_| revision != super::overnight::EVENING)
        else {
            return Ok(None);
        };
        let too_early =
            || Error::NotFound { kind: "mainline that this replica has had", name: revision.into() };
        let time = parse_time(date)?;
        let ((number, arrival), is_inherited) = match arrival_at(session, time)? {
            Some(own) => (own, false),
            None => (InheritedDates::read(session)?.at(session, time)?.ok_or_else(too_early)?, true),
        };
        Ok(Some(Dated { number, is_inherited, id: arrival.mainline }))
    }

    /// If it has been dropped, a depot makes it again and checks it against its id.
    pub fn whole(&self, session: &Session) -> Result<Mainline> {
        if let Some(kept) = retained(session, self.id)? {
            return Ok(kept);
        }
        let ledger = self.ledger(session)?;
        let version = earlier_version(session, nearest_after(session, ledger)?, ledger, KeyRange::ALL)?;
        Some(Mainline { version, ledger })
            .filter(|it| it.id() == self.id)
            .ok_or_else(|| self.cannot_be_made())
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
        let ledger = match self.is_inherited {
            true => InheritedDates::read(session)?.ledger(session, self.number)?,
            false => ledger_of_arrival(session, self.number)?,
        };
        ledger.ok_or_else(|| self.cannot_be_made())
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
        if let Some(kept) = LEDGERS.get(session, &root)? {
            (start, ledger) = (!key, kept.ledger);
            break;
        }
    }
    if start < number && order.taken_by(session, number..=number).next().is_none() {
        return Ok(None);
    }
    for ids in &order.taken_by(session, start + 1..=number).chunks(COMMITS_PER_WRITE) {
        ledger = ledger.with(session, &ids.map(|id| held(session, id?)).collect::<Result<Vec<_>>>()?)?;
    }
    let is_right = ARRIVAL_LEDGERS.get(session, &!number)?.is_none_or(|root| root == ledger.hash());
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
