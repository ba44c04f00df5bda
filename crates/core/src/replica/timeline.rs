//! Which arrival was current at a time, and the times for which this replica cannot say.

use std::ops::{Range, RangeInclusive};

use larch_store::{Batch, Session};
use larch_trust::FleetId;
use serde::{Deserialize, Serialize};

use super::dates::arrivals::Order;
use super::heirs::Ancestry;
use super::lapses;
use crate::tables::{ARRIVALS, IDENTITY, JOINED_WITH, TIMELINE, plain_record};
use crate::{Error, Result};

crate::tables::own_tables!();

/// Where the dates of arrivals are not simply a full record in ascending order.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    /// The arrivals that are dated before the one that they followed. Each begins a run of ascending dates.
    setbacks: Vec<u64>,
    /// The last arrival of a clone's first copy, or of its source's if it has that one's dates. Larch 0.3.0 did not note it.
    cloned: Option<u64>,
}
plain_record!(Timeline);

pub(super) fn date_of(session: &Session, number: u64) -> Result<u64> {
    Ok(ARRIVALS.get(session, &number)?.map_or(0, |it| it.time))
}

/// The first of a run that is dated `time` or later, or else the run's end.
fn first_from(session: &Session, mut run: Range<u64>, time: u64) -> Result<u64> {
    while !run.is_empty() {
        let middle = run.start.midpoint(run.end);
        run = if date_of(session, middle)? < time { middle + 1..run.end } else { run.start..middle };
    }
    Ok(run.start)
}

impl Timeline {
    pub fn read(session: &Session) -> Result<Timeline> {
        if let Some(stored) = TIMELINE.get(session, &())? {
            return Ok(stored);
        }
        let (mut timeline, mut last) = (Timeline::default(), 0);
        for item in ARRIVALS.all(session) {
            let (number, arrival) = item?;
            timeline.setbacks.extend((arrival.time < last).then_some(number));
            last = arrival.time;
        }
        Ok(timeline)
    }

    /// Notes the `dates` of new arrivals, which are numbered from `first`.
    pub fn extend(session: &Session, batch: &mut Batch, first: u64, dates: &[u64]) -> Result<()> {
        // A device that becomes a full van counts from 1 again.
        let timeline = if first == 1 { Timeline::default() } else { Timeline::read(session)? };
        timeline.store_with(session, batch, first, dates)
    }

    /// Starts again with the `dates` of a source, whose own first copy ended with the arrival `cloned`.
    pub fn inherit(session: &Session, batch: &mut Batch, dates: &[u64], cloned: u64) -> Result<()> {
        Timeline { cloned: Some(cloned), ..Timeline::default() }.store_with(session, batch, 1, dates)
    }

    fn store_with(self, session: &Session, batch: &mut Batch, first: u64, dates: &[u64]) -> Result<()> {
        let mut timeline = self;
        let mut last = date_of(session, first - 1)?;
        for (number, &date) in (first..).zip(dates) {
            timeline.setbacks.extend((date < last).then_some(number));
            last = date;
        }
        if TIMELINE.get(session, &())?.as_ref() != Some(&timeline) {
            TIMELINE.set(batch, &(), &timeline);
        }
        Ok(())
    }

    /// Notes that all arrivals so far were a clone's first copy, unless they are inherited.
    pub fn note_clone(session: &Session, batch: &mut Batch) -> Result<()> {
        let timeline = Timeline::read(session)?;
        let cloned = timeline.cloned.or(Some(Order::read(session)?.arrivals()));
        TIMELINE.set(batch, &(), &Timeline { cloned, ..timeline });
        Ok(())
    }

    /// A step of the upgrade. Larch 0.4.0 took the arrivals that a depot had inherited for its first copy. Unless they
    /// began on the founder, the first of them was one.
    pub(super) fn count_inherited_arrivals(session: &Session, batch: &mut Batch) -> Result<()> {
        let own = IDENTITY.get(session, &())?;
        if let Some((own, source)) = own.zip(Ancestry::read(session)?.first_source()) {
            let cloned = Some((FleetId::founded_by(source) != own.certificate.fleet()).into());
            TIMELINE.set(batch, &(), &Timeline { cloned, ..Timeline::read(session)? });
        }
        Ok(())
    }

    /// The last arrival that tells only when a copy was made, and not when its commits were first taken, or 0.
    pub fn last_cloned(session: &Session) -> Result<u64> {
        let noted = TIMELINE.get(session, &())?.and_then(|it| it.cloned);
        Ok(noted.unwrap_or(JOINED_WITH.has(session, &())?.into()))
    }

    fn runs(&self, arrivals: u64) -> Vec<Range<u64>> {
        let bounds = [&[1][..], &self.setbacks, &[arrivals + 1]].concat();
        bounds.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    /// The arrivals that are dated within `times`, newest first.
    pub fn within(session: &Session, times: &Range<u64>) -> Result<Vec<RangeInclusive<u64>>> {
        let runs = Timeline::read(session)?.runs(Order::read(session)?.arrivals());
        let part = |run: Range<u64>| {
            Ok(first_from(session, run.clone(), times.start)?..=first_from(session, run, times.end)? - 1)
        };
        runs.into_iter().rev().map(part).collect()
    }

    /// The number of the arrival that was current at the end of the second `time`, or 0 if that is before them all.
    ///
    /// A clock that went back has passed some times twice. One reading is then the arrival with the nearest date, and
    /// another is the one that leaves the fewest arrivals on the wrong side of `time`. They must agree.
    pub fn current_at(session: &Session, time: u64) -> Result<u64> {
        lapses::require_none_at(session, time)?;
        let newest = Order::read(session)?.arrivals();
        let (mut nearest, mut reached) = ((0, 0), 0);
        let (mut votes, mut likeliest) = (0, (0, 0));
        for run in Timeline::read(session)?.runs(newest) {
            let next = first_from(session, run.clone(), time.saturating_add(1))?;
            votes += i128::from(next - run.start);
            if next > run.start {
                let last = (date_of(session, next - 1)?, next - 1);
                // Steps that follow at once, and are dated earlier still, had come by then too.
                if last > nearest || reached + 1 == run.start {
                    reached = next - 1;
                }
                (nearest, likeliest) = (nearest.max(last), likeliest.max((votes, next - 1)));
            }
            votes -= i128::from(run.end - next);
        }
        if reached != likeliest.1 {
            return Err(Error::UnknownDate("its clock was set back, and passed that time twice".into()));
        }
        // A date from before the first arrival says nothing, so such a step counts from the one after it.
        let is_undated = reached < newest && date_of(session, reached)? < date_of(session, 1)?;
        Ok(if is_undated { nearest.1 } else { reached })
    }
}
