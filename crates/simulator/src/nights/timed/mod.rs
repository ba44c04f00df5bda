//! Runs that ask how long a night takes, and what a fault adds to it.
//!
//! The links and the day's bytes are real. Its values are large and few, and work takes no time, so only the links count.

mod mishap;
pub(super) mod ring;

use std::time::Duration;

use itertools::Itertools;
use larch_workload::Random;
use larchdb::{CommitId, Edit, Limits, Replica, Result};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

pub use self::mishap::Mishap;
use self::ring::{DEPOTS, LINK_RATE, Ring};
use super::fleet::{Fleet, Shared};
use super::schedule::Layout;
use super::{LONGEST_NIGHT, PAUSE};
use crate::audit::holds;
use crate::{Check, Violation, jobs, trace};

/// Each value stands for so many edits of 17 bytes.
const EDITS_IN_A_VALUE: u64 = 500;
const VALUE_BYTES: u64 = 17 * EDITS_IN_A_VALUE;
const VALUES_IN_A_COMMIT: u64 = 10_000 / EDITS_IN_A_VALUE;
const LOOK_EVERY: Duration = Duration::from_millis(250);
const NOTE_LINKS_EVERY: Duration = Duration::from_secs(2);

/// A night of three depots and a ring of vans.
#[derive(Clone, Copy, Debug)]
pub struct Timed {
    /// How many vans are in the ring.
    pub vans: usize,
    /// How many crews' days are merged, with those of the ring.
    pub crews: usize,
    /// What goes wrong, and when.
    pub mishap: Option<(Mishap, Duration)>,
}

impl Timed {
    /// How long three links need for the day's values.
    pub fn need(self) -> Duration {
        Duration::from_secs(self.crews as u64 * VALUES_IN_A_COMMIT * VALUE_BYTES) / (3 * LINK_RATE)
    }

    /// The most seconds that a van lost against a `good` night: of those that were cut off, of their neighbours, and
    /// of the others.
    pub fn losses(self, times: &[Duration], good: &[Duration]) -> [f64; 3] {
        let (ring, mut worst) = (Ring { vans: self.vans }, [0.0f64; 3]);
        let is_cut_off = |van| self.mishap.is_some_and(|(mishap, _)| mishap.cuts_off(ring, van));
        for ((van, time), good) in ring.vans().zip(times).zip(good) {
            let is_beside = ring.neighbours(van).into_iter().any(is_cut_off);
            let kind = if is_cut_off(van) { 0 } else { 2 - usize::from(is_beside) };
            worst[kind] = worst[kind].max(time.as_secs_f64() - good.as_secs_f64());
        }
        worst
    }

    pub(crate) async fn play(self, seed: u64) {
        if let Err(error) = self.play_night(Random::new(seed)).await {
            trace::violate(Violation { check: Check::HeadsAreWhole, detail: error.to_string() });
        }
    }

    async fn play_night(self, mut random: Random) -> Result<()> {
        jobs::set_pace(random.clone().fork(0), 0);
        Limits { smallest_step: Limits::REAL.smallest_step / EDITS_IN_A_VALUE, ..Limits::REAL }.simulate();
        let ring = Ring { vans: self.vans };
        let shared = Fleet::form(Layout::of(ring), random.clone().fork(1)).await?;
        let keys_at = |machine| shared.borrow().replica(machine).snapshot("main").map(|it| it.len());
        let all_keys = keys_at(0)? + self.crews as u64 * VALUES_IN_A_COMMIT;
        shared.borrow_mut().begin_day();
        (0..DEPOTS).try_for_each(|depot| shared.borrow_mut().start(depot))?;
        let mut commits = vec![Vec::new(); ring.crowds().end];
        for (crew, van) in ring.vans().chain(ring.crowds().cycle()).take(self.crews).enumerate() {
            commits[van].push(work_a_day(&shared.borrow().replica(van), crew, &mut random)?);
        }
        sleep(PAUSE).await;

        trace::note("phase: the night begins", "");
        (DEPOTS..ring.crowds().end).try_for_each(|van| shared.borrow_mut().start(van))?;
        let leave =
            |crowd: usize| spawn_local(leave_once_sent(shared.clone(), crowd, commits[crowd].clone()));
        let mut tasks = ring.crowds().map(leave).collect_vec();
        if let Some((mishap, at)) = self.mishap {
            let strike = mishap.strike(shared.clone(), ring);
            tasks.push(spawn_local(async move { (sleep(at).await, strike.await).1 }));
        }
        spawn_local(note_how_full_links_are(shared.clone(), ring));
        let (started, mut times) = (Instant::now(), vec![None; self.vans]);
        let vans = ring.vans().collect_vec();
        while times.contains(&None) || !shared.borrow().agrees(&vans)? {
            if started.elapsed() > LONGEST_NIGHT || trace::has_failed() {
                trace::violate(Violation { check: Check::Converges, detail: format!("{self:?}") });
                return Ok(());
            }
            sleep(LOOK_EVERY).await;
            for (van, time) in ring.vans().zip(&mut times).filter(|(_, time)| time.is_none()) {
                *time = (keys_at(van)? == all_keys).then(|| started.elapsed());
            }
        }
        for task in tasks {
            task.await.expect("the trace's hook has recorded any panic")?;
        }
        trace::time(times.into_iter().flatten().collect());
        Ok(())
    }
}

fn work_a_day(van: &Replica, crew: usize, random: &mut Random) -> Result<CommitId> {
    let branch = van.branch(van.default_branch())?;
    let mut value = || (0..VALUE_BYTES / 4).flat_map(|_| (random.bits() as u32).to_le_bytes()).collect_vec();
    branch.save((0..VALUES_IN_A_COMMIT).map(|key| Edit::put(format!("crew-{crew:04}-{key:02}"), value())))?;
    Ok(branch.commit("")?.expect("the save has changed the branch"))
}

async fn leave_once_sent(shared: Shared, crowd: usize, mut commits: Vec<CommitId>) -> Result<()> {
    let is_safe =
        |id: &mut CommitId| (0..DEPOTS).filter(|&it| holds(&shared.borrow().replica(it), *id)).count() > 1;
    while !commits.is_empty() {
        if commits.pop_if(is_safe).is_none() {
            sleep(LOOK_EVERY).await;
        }
    }
    shared.borrow_mut().stop(crowd)
}

/// A digit for each van, in tenths.
async fn note_how_full_links_are(shared: Shared, ring: Ring) {
    let full = 3 * u64::from(LINK_RATE) * NOTE_LINKS_EVERY.as_secs();
    loop {
        let before = ring.vans().map(|van| shared.borrow().received(van)).collect_vec();
        sleep(NOTE_LINKS_EVERY).await;
        let tenths =
            |(van, before): (usize, u64)| (10 * (shared.borrow().received(van) - before) / full).min(9);
        trace::speak_as("");
        trace::note("cost: how full the links are", ring.vans().zip(before).map(tenths).join(""));
    }
}
