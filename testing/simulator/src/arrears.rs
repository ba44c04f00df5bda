//! New depots that take their older commits later, and that lose their sources or their power meanwhile.
//!
//! All the usual checks hold, so every mainline that such a depot merges must be the one that any other would.

use std::time::Duration;

use larch_workload::Random;
use larchdb::{Limits, Role};
use tokio::time::sleep;

use crate::crew::Task;
use crate::faults::Fault;
use crate::machine::Machine;
use crate::scenario::{Plan, stage};
use crate::trace;
use crate::wire::Break;
use crate::world::{Shared, World};

const FAULTS: [Fault; 7] =
    [Fault::Cut, Fault::Split, Fault::Kill, Fault::Power, Fault::FailedWrite, Fault::Slow, Fault::RestoreVan];
const ROUNDS: usize = 4;
const ACTIONS_IN_A_ROUND: usize = 25;
const MOST_DEPOTS: usize = 3;
/// Less than a round trip, so that a fault can come before any of the history.
const LOOK_EVERY: Duration = Duration::from_millis(40);

pub async fn play(seed: u64) {
    let mut random = Random::new(seed);
    let limits = Limits {
        commits_left_for_later: random.pick(&[2, 4]),
        commits_in_a_tier: 2,
        unpacked_commits: random.pick(&[0, 2, Limits::REAL.unpacked_commits]),
        commits_packed_at_once: random.pick(&[1, 2, 4]),
        ..Limits::REAL
    };
    limits.simulate();
    if seed % 8 == 7 {
        return crate::review::play(seed).await;
    }
    let usual = Plan::new(&mut random);
    let plan = Plan {
        depots: random.pick(&[1, 2]),
        serving_vans_in_four: random.pick(&[3, 4]),
        tasks: [usual.tasks.clone(), vec![Task::Commit; 4]].concat(),
        faults: FAULTS.into_iter().filter(|_| random.below(3) == 0).collect(),
        longest_gap_ms: 6000,
        episode: None,
        is_episode_slow: false,
        ..usual
    };
    let act =
        async |world: &Shared| tokio::select! { biased; () = work(world) => {}, () = harass(world) => {} };
    stage(plan, random, act).await;
}

async fn work(world: &Shared) {
    let mut absent = None;
    for _ in 0..ROUNDS {
        for _ in (0..ACTIONS_IN_A_ROUND).take_while(|_| !trace::has_failed()) {
            let gap = world.borrow_mut().act();
            sleep(gap).await;
        }
        let world = &mut *world.borrow_mut();
        absent.take().inspect(|&depot| world.boot(depot));
        absent = world.change_a_depot();
    }
    absent.inspect(|&depot| world.borrow_mut().boot(depot));
}

/// Strikes each time that a depot is newly in arrears.
async fn harass(world: &Shared) {
    let mut struck = Vec::new();
    loop {
        sleep(LOOK_EVERY).await;
        let world = &mut *world.borrow_mut();
        let lacking = world.all(|it| it.is_running() && it.known.lacks_history);
        for &depot in lacking.iter().filter(|it| !struck.contains(*it)) {
            match world.random.below(6) {
                0 => world.kill(depot),
                1 => world.plan_disk_fault(depot, Fault::Power, 60),
                2 => {}
                3 => {
                    trace::note("fault: the sources of history lose power", "");
                    let others =
                        world.all(|it| it.role == Role::Depot && it.is_on && !it.known.lacks_history);
                    others.into_iter().for_each(|source| world.cut_power(source));
                }
                _ => {
                    let duration = world.some_time(150_000);
                    world.part_depots(duration);
                }
            }
        }
        struck = lacking;
    }
}

impl World {
    /// Adds one, restores one, or stops one and gives it. The manual says to keep every depot while any lacks history.
    fn change_a_depot(&mut self) -> Option<usize> {
        let depots = self.all(|it| it.role == Role::Depot);
        let is_whole = |it: &Machine| it.is_running() && !it.known.lacks_history;
        let (are_all_whole, depot) =
            (depots.iter().all(|&it| is_whole(&self.machines[it])), self.any_working_depot()?);
        match self.random.below(4) {
            draw if depots.len() == 1 || draw == 0 && depots.len() < MOST_DEPOTS => self.enlist(Role::Depot),
            1 if are_all_whole && self.machines[depot].backup.is_some() => self.restore(depot),
            _ => {
                self.stop(depot, Break::Reset);
                return Some(depot);
            }
        }
        None
    }
}
