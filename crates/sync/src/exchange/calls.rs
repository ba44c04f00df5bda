//! What depots tell each other of their members' calls.
//!
//! Only a depot writes its own reports, and it numbers them. Another asks for those after the last number that it has
//! of each depot. So only changes travel, each once, and by way of any depot in reach.

use std::collections::BTreeMap;

use itertools::Itertools;
use larch_core::replica::commit_if_any;
use larch_history::{CommitId, MainlineId};
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use crate::tables::{BUNDLE_TIMES, CALL_REPORTS, REPORTERS, SIGHTINGS, plain_record};
use crate::{Replica, Result};

crate::tables::own_tables!();

plain_record!(CallReport, Reporter);

/// In seconds: how often a depot says that nothing has changed, or that a member has moved on a link that stays up.
const REPEAT_EVERY: u64 = 60;
const OUT_OF_TOUCH_AFTER: u64 = 3 * REPEAT_EVERY;
/// A link that stays up is reported again this often, so that one which a restored depot has forgotten lapses.
const CONFIRM_LINK_EVERY: u64 = 1800;
const MOST_IN_A_BATCH: usize = 1000;
/// Enough to say that a member has much to deliver.
pub const MOST_UNDELIVERED: usize = 16;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Contact {
    Linked,
    HungUp,
    Bundle,
}

/// A member's last call to one depot.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub contact: Contact,
    pub time: u64,
    /// Its mainline and the size of that. `None` for a bundle, and while a linked member keeps up with its depot.
    pub position: Option<(MainlineId, u64)>,
    /// The newest commits that it offered and did not deliver.
    pub undelivered: Vec<CommitId>,
    pub version: Option<String>,
    pub is_device: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CallReport {
    number: u64,
    call: Call,
}

/// How far one depot's reports are known here.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reporter {
    number: u64,
    as_of: u64,
    position: (MainlineId, u64),
}

/// The last number that the asker has of each depot.
pub type KnownReports = BTreeMap<String, u64>;

#[derive(Default, Serialize, Deserialize)]
pub struct CallBatch {
    /// The sender's. Each depot keeps all times by its own clock.
    clock: u64,
    depots: Vec<DepotReports>,
    pub has_more: bool,
}

#[derive(Serialize, Deserialize)]
struct DepotReports {
    depot: String,
    reporter: Reporter,
    by_member: Vec<(String, CallReport)>,
}

/// A depot whose recent calls this one does not know.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutOfTouch {
    /// Its name.
    pub depot: String,
    /// The time up to which its calls are known, if any are, in Unix seconds.
    pub known_until: Option<u64>,
}

fn key(depot: &str, member: &str) -> String {
    format!("{depot} {member}")
}

fn reports_of(session: &Session, depot: &str) -> Result<BTreeMap<String, CallReport>> {
    let prefix = key(depot, "");
    let stored = CALL_REPORTS.starting_with(session, prefix.as_bytes());
    stored.map_ok(|(key, report)| (key[prefix.len()..].to_owned(), report)).collect()
}

impl Call {
    fn is_news_after(&self, told: &Call) -> bool {
        let stays_linked = self.contact == Contact::Linked
            && *told == Call { time: told.time, position: told.position, ..self.clone() };
        match stays_linked {
            true if self.position == told.position => self.time.abs_diff(told.time) >= CONFIRM_LINK_EVERY,
            true => self.time.abs_diff(told.time) >= REPEAT_EVERY,
            false => self != told,
        }
    }
}

/// Numbers and stores those of this depot's `calls` that are news. `position` is its own.
pub fn report(depot: &Replica, calls: BTreeMap<String, Call>, position: (MainlineId, u64)) -> Result<()> {
    let (session, mut batch, name, now) =
        (depot.session()?, Batch::default(), depot.name().to_owned(), depot.now());
    let (last, told) = (REPORTERS.get(&session, &name)?, reports_of(&session, &name)?);
    // By starting from the time, a restored depot does not use a number twice.
    let mut number = last.as_ref().map_or(0, |it| it.number).max(now << 20);
    for (member, call) in calls {
        if told.get(&member).is_none_or(|told| call.is_news_after(&told.call)) {
            number = number.saturating_add(1);
            CALL_REPORTS.set(&mut batch, &key(&name, &member), &CallReport { number, call });
        }
    }
    if !batch.is_empty()
        || last.is_none_or(|it| it.position != position || now.abs_diff(it.as_of) >= REPEAT_EVERY)
    {
        REPORTERS.set(
            &mut batch,
            &name,
            &Reporter { number: number.saturating_add(1), as_of: now, position },
        );
    }
    commit_if_any(&session, batch)
}

pub fn known_reports(session: &Session) -> Result<KnownReports> {
    REPORTERS.all(session).map_ok(|(depot, it)| (depot, it.number)).collect()
}

impl CallBatch {
    pub fn after(replica: &Replica, known: &KnownReports) -> Result<CallBatch> {
        let (session, mut room) = (replica.session()?, MOST_IN_A_BATCH);
        let mut batch = CallBatch { clock: replica.now(), ..CallBatch::default() };
        for stored in REPORTERS.all(&session) {
            let (depot, mut reporter) = stored?;
            let last = known.get(&depot).copied().unwrap_or(0);
            if reporter.number <= last || batch.has_more {
                continue;
            }
            let newer = reports_of(&session, &depot)?.into_iter().filter(|(_, it)| it.number > last);
            let mut by_member = newer.sorted_by_key(|(_, it)| it.number).collect_vec();
            if let Some((_, first_left)) = by_member.get(room) {
                // The receiver's knowledge is no newer until it has the rest.
                (reporter.number, reporter.as_of, batch.has_more) = (first_left.number - 1, 0, true);
                by_member.truncate(room);
            }
            room -= by_member.len();
            batch.depots.push(DepotReports { depot, reporter, by_member });
        }
        Ok(batch)
    }

    pub fn store(self, replica: &Replica) -> Result<()> {
        let (session, mut batch, now) = (replica.session()?, Batch::default(), replica.now());
        // A small difference is the batch's time on its way.
        let ours = if now.abs_diff(self.clock) < REPEAT_EVERY { self.clock } else { now };
        let by_own_clock = |time: u64| ours.saturating_sub(self.clock.saturating_sub(time));
        for DepotReports { depot, mut reporter, by_member } in self.depots {
            let known = REPORTERS.get(&session, &depot)?;
            if known.as_ref().is_some_and(|it| it.number >= reporter.number) {
                continue;
            }
            reporter.as_of = match reporter.as_of {
                0 => known.map_or(0, |it| it.as_of),
                time => by_own_clock(time),
            };
            REPORTERS.set(&mut batch, &depot, &reporter);
            if depot == replica.name() {
                // This depot has lost reports, so the others have passed over any that it has made since.
                reports_of(&session, &depot)?
                    .keys()
                    .for_each(|it| CALL_REPORTS.remove(&mut batch, &key(&depot, it)));
            }
            for (member, mut report) in by_member {
                report.call.time = by_own_clock(report.call.time);
                CALL_REPORTS.set(&mut batch, &key(&depot, &member), &report);
            }
        }
        commit_if_any(&session, batch)
    }
}

/// Each member's newest call to a depot other than `own`, with that depot's name.
pub fn calls_elsewhere(session: &Session, own: &str) -> Result<BTreeMap<String, (String, Call)>> {
    let mut newest = BTreeMap::<String, (String, Call)>::new();
    let order = |call: &Call| (call.time, call.position.map(|it| it.1));
    for stored in REPORTERS.all(session).filter_ok(|(depot, _)| depot != own) {
        let (depot, reporter) = stored?;
        for (member, CallReport { mut call, .. }) in reports_of(session, &depot)? {
            if call.contact == Contact::Linked
                && reporter.as_of.saturating_sub(call.time) > CONFIRM_LINK_EVERY + OUT_OF_TOUCH_AFTER
            {
                call.contact = Contact::HungUp;
            } else if call.contact == Contact::Linked {
                call.time = call.time.max(reporter.as_of);
                call.position.get_or_insert(reporter.position);
            }
            if newest.get(&member).is_none_or(|(_, other)| order(other) < order(&call)) {
                newest.insert(member, (depot.clone(), call));
            }
        }
    }
    Ok(newest)
}

/// Those of `depots` whose reports have stopped coming.
pub fn out_of_touch<'a>(
    replica: &Replica,
    depots: impl Iterator<Item = &'a str>,
    reach: Reach,
) -> Result<Vec<OutOfTouch>> {
    let (session, mut found) = (replica.session()?, Vec::new());
    for depot in depots.filter(|it| *it != replica.name() && replica.duties().merges).map(String::from) {
        let known_until = REPORTERS.get(&session, &depot)?.map(|it| it.as_of).filter(|time| *time > 0);
        if reach == Reach::NoDepot
            || known_until.is_none_or(|it| replica.now().abs_diff(it) > OUT_OF_TOUCH_AFTER)
        {
            found.push(OutOfTouch { depot, known_until });
        }
    }
    Ok(found)
}

/// Whether reports can be arriving.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    NoDepot,
    PerhapsAll,
}

impl Replica {
    /// When each member last called, by link or bundle, in Unix seconds. A depot also knows of calls to other depots,
    /// except lately to those that are [out of touch](Replica::depots_out_of_touch).
    pub fn last_seen(&self) -> Result<BTreeMap<String, u64>> {
        let session = self.session()?;
        let elsewhere =
            calls_elsewhere(&session, self.name())?.into_iter().map(|(name, (_, it))| Ok((name, it.time)));
        let linked = SIGHTINGS.all(&session).map_ok(|(name, it)| (name, it.time));
        let bundled = BUNDLE_TIMES.all(&session).map_ok(|(name, it)| (name, it.0));
        // Of equal names, the last stays.
        elsewhere.chain(linked).chain(bundled).process_results(|all| all.sorted().collect())
    }

    /// On a depot, the other depots from which no report has come for three minutes.
    pub fn depots_out_of_touch(&self) -> Result<Vec<OutOfTouch>> {
        if !self.duties().merges {
            return Ok(Vec::new());
        }
        let roster = self.roster_once_recalled()?;
        out_of_touch(self, roster.depots().map(|it| it.name()).sorted().dedup(), Reach::PerhapsAll)
    }
}

#[cfg(test)]
mod tests {
    use larch_records::encoding::encode;

    use super::*;
    use crate::tests::support::Fleet;

    /// Gives the bytes that travelled.
    fn pass(from: &Replica, to: &Replica) -> Result<usize> {
        let batch = CallBatch::after(from, &known_reports(&to.session()?)?)?;
        let (bytes, has_more) = (encode(&batch).len(), batch.has_more);
        batch.store(to)?;
        Ok(bytes + if has_more { pass(from, to)? } else { 0 })
    }

    #[test]
    fn only_the_calls_that_changed_travel_in_a_fleet_of_20_800() -> Result<()> {
        let fleet = Fleet::with_keys(1);
        let [first, second, third] = ["a", "b", "c"].map(|name| fleet.join(name, crate::Role::Depot));
        let position = (MainlineId(crate::Hash::of(b"")), 1);
        let call = Call {
            contact: Contact::HungUp,
            time: first.now(),
            position: Some(position),
            undelivered: Vec::new(),
            version: Some("0.4.0".into()),
            is_device: true,
        };
        let mut calls = BTreeMap::from_iter((0..20_800).map(|it| (format!("tablet-{it}"), call.clone())));
        report(&first, calls.clone(), position)?;
        let whole = pass(&first, &second)?;
        pass(&second, &third)?;
        assert_eq!(calls_elsewhere(&third.session()?, "c")?.len(), 20_800);
        calls.insert("tablet-7".into(), Call { contact: Contact::Linked, ..call });
        report(&first, calls, position)?;
        let [change, nothing] = [pass(&first, &third)?, pass(&second, &third)?];
        println!("{whole} bytes for all, {change} for one, {nothing} for none");
        assert!(whole < 20_800 * 80 && change < 200 && nothing < 16);
        assert!(calls_elsewhere(&third.session()?, "c")?["tablet-7"].1.contact == Contact::Linked);
        Ok(())
    }
}
