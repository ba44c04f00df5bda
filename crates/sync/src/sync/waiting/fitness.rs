//! Whether a depot is fit to serve and to lead, by its own judgement.
//!
//! No delay is wrong in itself, since machines and nights differ. So a depot that is slow asks the others how they fare,
//! and calls itself unfit only if at least half of them are far quicker. Its members then have somewhere to go, and
//! never all go to the one depot that is idle. A depot that cannot keep up with the furthest sends away more of its
//! devices the further it falls behind, so it stops as soon as it has shed enough.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use larch_core::replica::KnownDepots;
use larch_records::encoding::digest;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::Role;
use crate::sync::Node;
use crate::sync::link::message::{Request, ask};
use crate::sync::link::peer::Peer;
use crate::sync::link::pulse::BEAT;
use crate::sync::view::View;

/// Not a whole second, which could fall in step with whatever stops the process.
const READ_EVERY: Duration = Duration::from_millis(700);
/// A delay counts once it has shown in so many readings in a row.
const READINGS: usize = 4;
/// Shorter delays hold nobody up.
const NOTICED: Delays =
    Delays { write: Duration::from_millis(50), queue: Duration::from_secs(1), lag: Duration::from_secs(6) };
/// Devices come in waves, which reach the depots some seconds apart. So a queue counts for this long after it has gone.
const WAVE: Duration = Duration::from_secs(10);
/// A shorter wait costs a device less than a move.
const WORTH_LEAVING: Duration = Duration::from_secs(4);
/// A disk is slow once so many probes in a row have been, or fewer that took this long in all.
const SLOW_RUN: (usize, Duration) = (6, Duration::from_secs(3));
const FAR_QUICKER: u32 = 4;
/// A depot that has sent its members away looks better for that alone.
const SLOW_FOR_AT_LEAST: Duration = Duration::from_secs(15);
/// People are not told of a trouble that the fleet has got round in less than this.
const UNHEALTHY_AFTER: Duration = Duration::from_secs(10);

/// What a replica says of itself, from the best to the worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fitness {
    #[default]
    Sound,
    /// Work waits here, but would wait as long elsewhere.
    Busy,
    /// It has lost most of the other depots, which probably have each other.
    CutOff,
    /// Its mainline is well behind those of the other depots.
    Lagging,
    /// It has too many devices to answer them, or to keep up beside them. Only those that should leave are told, and the rest hear `Busy`.
    Overloaded,
    /// Its disk or its processor is far slower than the other depots'.
    Slow,
    /// Its disk hangs, or fails every write.
    Stalled,
}

impl fmt::Display for Fitness {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Fitness::Sound => "it is sound",
            Fitness::Busy => "it is as busy as the other depots",
            Fitness::CutOff => "it is cut off from the other depots",
            Fitness::Lagging => "it lags behind the other depots",
            Fitness::Overloaded => "it has more members than it can serve",
            Fitness::Slow => "it is far slower than the other depots",
            Fitness::Stalled => "its disk is not working",
        })
    }
}

/// How long things take at a depot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Delays {
    /// The smallest durable write, with its waits for a processor and for the log.
    pub write: Duration,
    /// The middle one of the devices' calls that are open.
    pub queue: Duration,
    /// Since half of the other depots had more commits than this one has now.
    pub lag: Duration,
}

impl Delays {
    fn each(self, other: Delays, pick: fn(Duration, Duration) -> Duration) -> Delays {
        Delays {
            write: pick(self.write, other.write),
            queue: pick(self.queue, other.queue),
            lag: pick(self.lag, other.lag),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Verdict {
    fitness: Fitness,
    /// If overloaded: how many depots are to share its members with it.
    helpers: u8,
    /// How many in 256 of its devices should leave, since it does not keep up with the furthest depot.
    shed: u16,
}

/// For a depot with `ours` commits that is `lag` behind the furthest of the `others`. At first it is no more than
/// would double the load of those that keep up.
fn share_to_shed(lag: Duration, ours: u64, others: &[u64]) -> u16 {
    let halfway = ours.midpoint(others.iter().copied().max().unwrap_or(0));
    let ahead = others.iter().filter(|&&it| it > halfway).count();
    let share = lag.div_duration_f32(NOTICED.lag) * ahead as f32 / (others.len() + 1 - ahead) as f32;
    if lag < NOTICED.lag { 0 } else { (256.0 * share.min(1.0)).round() as u16 }
}

impl Verdict {
    /// From a depot's least delays of late, and the greatest of each other depot that answers.
    fn of(own: Delays, others: &[Delays], is_cut_off: bool) -> Verdict {
        let quicker = |delay: fn(&Delays) -> Duration| {
            let count = others.iter().filter(|it| delay(it) * FAR_QUICKER < delay(&own)).count();
            if delay(&own) >= delay(&NOTICED) && 2 * count >= others.len() { count } else { 0 }
        };
        let (fitness, helpers) = match (quicker(|it| it.write), quicker(|it| it.queue)) {
            (1.., _) => (Fitness::Slow, 0),
            (_, helpers @ 1..) if own.queue >= WORTH_LEAVING => (Fitness::Overloaded, helpers as u8),
            _ if own.lag >= NOTICED.lag => (Fitness::Lagging, 0),
            _ if is_cut_off => (Fitness::CutOff, 0),
            _ if own.queue >= NOTICED.queue => (Fitness::Busy, 0),
            _ => (Fitness::Sound, 0),
        };
        Verdict { fitness, helpers, shed: 0 }
    }

    /// A member's `lot` never changes, so a depot that stays overloaded does not go on to empty itself.
    fn told_to_member(self, lot: u8) -> Fitness {
        let stays = u32::from(lot) * (u32::from(self.helpers) + 1) < 256;
        if self.fitness == Fitness::Overloaded && stays { Fitness::Busy } else { self.fitness }
    }

    fn told_to_device(self, lot: u8) -> Fitness {
        let is_shed = u16::from(lot) + self.shed >= 256;
        self.told_to_member(lot).max(if is_shed { Fitness::Overloaded } else { Fitness::Sound })
    }

    fn at_worst(self) -> Fitness {
        self.told_to_device(u8::MAX)
    }
}

/// How long the latest tests of the disk took.
#[derive(Default)]
pub struct Probes {
    newest_first: VecDeque<Duration>,
    begun: Option<Instant>,
}

impl Probes {
    pub fn begin(&mut self, now: Instant) {
        self.begun = Some(now);
    }

    pub fn end(&mut self, now: Instant) {
        self.newest_first.truncate(SLOW_RUN.0 - 1);
        self.begun.take().into_iter().for_each(|begun| self.newest_first.push_front(now - begun));
    }

    pub fn was_last_slow(&self) -> bool {
        self.newest_first.front().is_some_and(|&it| it >= NOTICED.write)
    }

    /// The least that a write takes, if that is certainly slow.
    fn at_best(&self, now: Instant) -> Duration {
        let under_way = self.begun.map(|it| now - it).filter(|&it| it >= NOTICED.write);
        let all = under_way.into_iter().chain(self.newest_first.iter().copied());
        let run = all.take_while(|&it| it >= NOTICED.write).collect_vec();
        let is_certain = run.len() >= SLOW_RUN.0 || run.iter().sum::<Duration>() >= SLOW_RUN.1;
        run.into_iter().min().filter(|_| is_certain).unwrap_or_default()
    }

    /// What a write usually takes, or has just taken if that is more.
    fn at_worst(&self, now: Instant) -> Duration {
        let usual = self.newest_first.iter().copied().sorted_unstable().nth(self.newest_first.len() / 2);
        let latest = [self.newest_first.front().copied(), self.begun.map(|it| now - it)];
        latest.into_iter().chain([usual]).flatten().max().unwrap_or_default()
    }
}

/// A depot's latest readings, and what it has made of them.
#[derive(Default)]
pub struct Checkup {
    readings: VecDeque<Delays>,
    verdict: Verdict,
    slow_until: Option<Instant>,
    busy_until: Option<Instant>,
    /// How long devices were waiting at each reading of the last wave, whether they had been put off or had queued.
    waits: VecDeque<(Instant, Duration)>,
    /// The first and the last of the verdicts in a row that found it unfit.
    unfit: Option<(Instant, Instant)>,
}

impl Checkup {
    /// Gives the least of each delay in the latest readings.
    fn note(&mut self, reading: Delays) -> Delays {
        self.readings.push_front(reading);
        self.readings.resize(READINGS, Delays::default());
        Delays { lag: reading.lag, ..self.readings.iter().fold(reading, |all, &it| all.each(it, Ord::min)) }
    }

    fn note_wait(&mut self, now: Instant, wait: Duration) {
        self.waits.retain(|&(at, _)| now - at < WAVE);
        self.waits.push_back((now, wait));
    }

    /// The greatest of each delay of late, with those of `now`.
    fn worst(&self, now: Delays) -> Delays {
        let queue = self.waits.iter().map(|&(_, wait)| wait).fold(now.queue, Ord::max);
        self.readings.iter().fold(Delays { queue, ..now }, |all, &it| all.each(it, Ord::max))
    }

    /// Says whether that changes what peers are told.
    fn conclude(&mut self, now: Instant, mut verdict: Verdict) -> bool {
        let is_unfit = verdict.at_worst() >= Fitness::Lagging;
        self.unfit = is_unfit.then(|| (self.unfit.map_or(now, |(first, _)| first), now));
        if verdict.fitness == Fitness::Slow {
            self.slow_until = Some(now + SLOW_FOR_AT_LEAST);
        } else if self.slow_until.is_some_and(|until| now < until) {
            verdict = self.verdict;
        } else if verdict.fitness == Fitness::Busy {
            self.busy_until = Some(now + WAVE);
        } else if self.busy_until.is_some_and(|until| now < until) {
            verdict.fitness = verdict.fitness.max(Fitness::Busy);
        }
        std::mem::replace(&mut self.verdict, verdict) != verdict
    }

    pub fn is_unhealthy(&self) -> bool {
        self.unfit.is_some_and(|(first, last)| last - first >= UNHEALTHY_AFTER)
    }
}

/// How many commits the other depots have had, as far back as this one lacks some.
#[derive(Default)]
struct Lag(VecDeque<(Instant, u64)>);

impl Lag {
    fn note(&mut self, now: Instant, ours: u64, theirs: u64) -> Duration {
        if self.0.back().is_none_or(|&(_, last)| theirs > last) {
            self.0.push_back((now, theirs));
        }
        self.0.retain(|&(_, then)| ours < then.min(theirs));
        self.0.front().map_or(Duration::ZERO, |&(at, _)| now - at)
    }
}

/// `met` counts the other depots that this one has been linked to, so a fleet need not link every pair.
fn is_cut_off(answering: usize, met: usize) -> bool {
    2 * (answering + 1) < met + 1
}

/// Whether some commits wait to be merged, or to be fetched from the `depots`.
fn has_work(view: &View, depots: &[Arc<Peer>]) -> bool {
    view.unheld().nth(view.strays).is_some() || depots.iter().any(|it| !it.state().has_nothing_to_pull())
}

impl Node {
    pub(in crate::sync) fn fitness(&self) -> Fitness {
        if self.vitals.is_disk_down() { Fitness::Stalled } else { self.vitals.checkup.lock().verdict.fitness }
    }

    pub(in crate::sync) fn fitness_told_to(&self, peer: &Peer) -> Fitness {
        let Checkup { verdict, unfit, .. } = *self.vitals.checkup.lock();
        if self.vitals.is_disk_down() || peer.is_depot() || verdict.at_worst() != Fitness::Overloaded {
            return self.fitness();
        }
        let lot = digest("larch lot", &(self.replica.name(), peer.name())).0[0];
        match unfit {
            _ if !peer.is_device() => verdict.told_to_member(lot),
            // Devices would otherwise move from one overloaded depot to the next.
            Some((first, _)) if peer.since > first => verdict.at_worst(),
            _ => verdict.told_to_device(lot),
        }
    }

    /// The greatest of each delay of late, for another depot to compare its own with.
    pub(in crate::sync) fn worst_delays(&self) -> Delays {
        let write = self.vitals.probes.lock().at_worst(Instant::now());
        let now = Delays { write, queue: self.vitals.queue(), lag: Duration::ZERO };
        self.vitals.checkup.lock().worst(now)
    }

    /// The tasks of its links may all be waiting for the disk, so this does not leave the telling to them.
    pub(in crate::sync) fn tell_fitness(&self) {
        let view = self.view();
        for peer in self.peers().into_iter().chain(self.slicing.linked_devices()) {
            if peer.told.lock().news_sent > 0 {
                self.announce(&peer, &view);
            }
        }
        self.wake();
    }

    /// A depot's task.
    pub(in crate::sync) async fn judge_own_fitness(&self) -> Infallible {
        let (mut behind_middle, mut behind_ticks, mut met) =
            (Lag::default(), Lag::default(), BTreeSet::new());
        loop {
            let due = Instant::now() + READ_EVERY;
            sleep(READ_EVERY).await;
            let (view, mut depots) = (self.view(), self.linked(Role::Depot));
            depots.retain(|it| !it.is_brief && !it.state().conduct.is_silent);
            met.extend(depots.iter().map(|it| it.name().to_owned()));
            met.retain(|name| view.roster.depots().any(|it| it.name() == name));
            // After a restart it knows only that it has met one, and takes the fleet to have had the rest.
            let has_lost_all = depots.is_empty() && view.has_met_a_depot;
            let met = if has_lost_all { view.roster.depots().count().saturating_sub(1) } else { met.len() };

            let commits = depots.iter().map(|it| it.state().commits_merged()).sorted_unstable().collect_vec();
            let middle = commits.get(commits.len() / 2).copied().unwrap_or(0);
            let lag = behind_middle.note(Instant::now(), view.commits, middle);
            // Only ticks count, since followers end a large step well after their leader however few devices they have.
            let ticks = depots.iter().map(|it| it.state().conduct.ticked_to).max();
            let ticks = ticks.filter(|_| has_work(&view, &depots)).unwrap_or(0);
            let shed =
                share_to_shed(behind_ticks.note(Instant::now(), view.commits, ticks), view.commits, &commits);
            // A timer that is late shows a wait for the processor.
            let reading = Delays { write: due.elapsed(), queue: self.vitals.queue(), lag };
            let wait = reading.queue.max(self.rush_so_far());
            self.vitals.checkup.lock().note_wait(Instant::now(), wait);
            let mut own = self.vitals.checkup.lock().note(reading);
            own.write = own.write.max(self.vitals.probes.lock().at_best(Instant::now()));
            let mut others = Vec::new();
            if own.write >= NOTICED.write || own.queue >= WORTH_LEAVING {
                let answers = depots.iter().map(|it| timeout(2 * BEAT, ask(&it.caller, &Request::Delays)));
                let answers = join_all(answers).await.into_iter();
                others.extend(answers.map(|it| it.ok().and_then(Result::ok).unwrap_or(own)));
            }
            let verdict = Verdict { shed, ..Verdict::of(own, &others, is_cut_off(depots.len(), met)) };
            let said = self.vitals.checkup.lock().verdict.at_worst();
            if self.vitals.checkup.lock().conclude(Instant::now(), verdict) {
                if verdict.at_worst() != said {
                    tracing::info!("this depot says that {}", verdict.at_worst());
                }
                self.tell_fitness();
            }
        }
    }

    /// Stores that this depot has met another, so that a restart does not end its being cut off.
    pub(in crate::sync) async fn remember_meeting(&self) -> crate::Result<()> {
        let has_several = |view: &View| view.roster.depots().nth(2).is_some();
        self.until(None, |it| (!it.has_met_a_depot && has_several(it)).then(|| self.depots().pop())?).await;
        self.write(|node| KnownDepots::note_meeting(&node.replica.session()?)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn writes(milliseconds: u64) -> Delays {
        Delays { write: Duration::from_millis(milliseconds), ..Delays::default() }
    }

    fn queues(seconds: u64) -> Delays {
        Delays { queue: Duration::from_secs(seconds), ..Delays::default() }
    }

    #[test]
    fn a_depot_is_slow_only_if_half_of_the_others_are_far_quicker() {
        let fitness = |own, others: &[u64]| {
            Verdict::of(writes(own), &Vec::from_iter(others.iter().copied().map(writes)), false).fitness
        };
        assert_eq!(fitness(90, &[1, 1]), Fitness::Slow);
        assert_eq!(fitness(90, &[1, 90]), Fitness::Slow);
        for (own, others) in [(90, &[][..]), (90, &[30, 30]), (90, &[1, 90, 90]), (20, &[1, 1])] {
            assert_eq!(fitness(own, others), Fitness::Sound, "{own} against {others:?}");
        }
    }

    #[test]
    fn an_overloaded_depot_keeps_its_share_and_a_busy_fleet_moves_nobody() {
        let leaving = |others: &[Delays]| {
            let verdict = Verdict::of(queues(8), others, false);
            assert!(verdict.fitness >= Fitness::Busy);
            (0..=255).filter(|&lot| verdict.told_to_member(lot) == Fitness::Overloaded).count()
        };
        assert_eq!(leaving(&[queues(0)]), 128);
        assert_eq!(leaving(&[queues(0); 7]), 224);
        assert_eq!(leaving(&[queues(3); 7]), 0);
        assert_eq!(leaving(&[queues(0), queues(8), queues(8)]), 0);
    }

    #[test]
    fn a_wave_that_reaches_two_depots_some_seconds_apart_moves_nobody() {
        let (mut checkups, start) = (<[Checkup; 2]>::default(), Instant::now());
        let said = (0..30).map(|second: u64| {
            let now = start + Duration::from_secs(second);
            let own =
                [0, 8].map(|begins| queues(second.checked_sub(begins).filter(|&it| it < 12).unwrap_or(0)));
            let [_, later] = [0, 1].map(|it| {
                checkups[it].note_wait(now, own[it].queue);
                checkups[it].note(own[it])
            });
            let verdict = Verdict::of(later, &[checkups[0].worst(own[0])], false);
            checkups[1].conclude(now, verdict);
            checkups[1].verdict.fitness
        });
        let changes = Vec::from_iter(said.enumerate().dedup_by(|one, next| one.1 == next.1));
        assert_eq!(changes, [(0, Fitness::Sound), (12, Fitness::Busy), (29, Fitness::Sound)]);
    }

    #[test]
    fn followers_that_lag_together_shed_more_the_further_they_fall_behind() {
        let leaving = |seconds, others: &[u64]| {
            let verdict = Verdict {
                shed: share_to_shed(Duration::from_secs(seconds), 1000, others),
                ..Verdict::default()
            };
            (0..=255).filter(|&lot| verdict.told_to_device(lot) == Fitness::Overloaded).count()
        };
        assert_eq!([5, 6, 12, 18].map(|it| leaving(it, &[900, 1100, 5000])), [0, 85, 171, 256]);
        assert_eq!(leaving(6, &[4900, 5000, 5000]), 256);
    }

    #[test]
    fn one_slow_write_counts_for_nothing_and_a_verdict_outlasts_a_quick_one() {
        let (mut checkup, start) = (Checkup::default(), Instant::now());
        let mut after = |second, milliseconds| {
            let verdict = Verdict::of(checkup.note(writes(milliseconds)), &[writes(1)], false);
            checkup.conclude(start + Duration::from_secs(second), verdict);
            (checkup.verdict.fitness, checkup.is_unhealthy())
        };
        assert!((0..20).all(|second| after(second, second % 4 * 900) == (Fitness::Sound, false)));
        assert_eq!(after(20, 900), (Fitness::Slow, false));
        assert_eq!(after(30, 900), (Fitness::Slow, true));
        assert_eq!(after(44, 1), (Fitness::Slow, false));
        assert_eq!(after(45, 1), (Fitness::Sound, false));
    }

    #[test]
    fn a_disk_is_slow_only_after_a_run_of_slow_probes() {
        let at_best = |probes: &[u64], under_way: u64| {
            let (mut all, now) = (Probes::default(), Instant::now());
            for &milliseconds in probes {
                all.begin(now);
                all.end(now + Duration::from_millis(milliseconds));
            }
            all.begin(now);
            all.at_best(now + Duration::from_millis(under_way)).as_millis()
        };
        assert_eq!(at_best(&[700, 1, 700, 700, 100, 700], 0), 0);
        assert_eq!(at_best(&[1, 90, 95, 99, 90, 95, 99], 0), 90);
        assert_eq!([2000, 3000].map(|it| at_best(&[1], it)), [0, 3000]);
    }

    #[test]
    fn a_depot_that_keeps_up_a_step_behind_does_not_lag() {
        let lag_after = |ours: fn(u64) -> u64| {
            let (mut lag, start) = (Lag::default(), Instant::now());
            (0..60).map(|it| lag.note(start + Duration::from_secs(it), ours(it), it + 1)).max().unwrap()
        };
        assert_eq!(lag_after(|second| second), Duration::ZERO);
        assert_eq!(lag_after(|second| second / 2), Duration::from_secs(30));
    }

    #[test]
    fn only_the_smaller_side_of_a_split_is_cut_off() {
        assert!(is_cut_off(0, 2) && is_cut_off(2, 7));
        assert!(!is_cut_off(0, 1) && !is_cut_off(1, 2) && !is_cut_off(3, 7) && !is_cut_off(4, 7));
    }
}
