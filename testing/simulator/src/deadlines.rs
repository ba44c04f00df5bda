//! Scripts in which a depot is slow or silent, and the fleet must get its work done in time anyway.

use std::time::Duration;

use larchdb::{Edit, Goal, Replica, Role};
use tokio::time::Instant;

use crate::crew::Task;
use crate::faults::Fault;
use crate::lessons::{fleet, rehearse, then};
use crate::scenario::Plan;
use crate::trace;
use crate::wire::Break;
use crate::world::{Shared, World};

const VANS: u64 = 4;
const EDITS: u64 = 800;

/// Two depots, and vans that all prefer the first, which leads.
fn two_depots() -> Plan {
    Plan { first_depots_first: true, ..fleet(2, VANS, 4) }
}

/// Every van commits. Returns how many seconds pass until all of them have all of it.
async fn night(world: &Shared) -> u64 {
    let vans = world.borrow().all(|it| it.role == Role::Van);
    let (started, before) = (Instant::now(), world.borrow().machines[vans[0]].known.commits.len());
    for &van in &vans {
        let world = &mut *world.borrow_mut();
        let edits = (0..EDITS).map(|number| Edit::put(format!("{van}-{number:04}"), "day")).collect();
        world.save(van, &format!("crew/{}", world.machines[van].name), edits).unwrap();
        world.work(van, Task::Commit);
    }
    let has_all =
        |it: &World| vans.iter().all(|&van| it.machines[van].known.commits.len() >= before + vans.len());
    while !has_all(&world.borrow()) && started.elapsed() < Duration::from_secs(600) {
        then(world, 0.5, |_| ()).await;
    }
    trace::note("phase: the night ends", format_args!("{:?}", started.elapsed()));
    started.elapsed().as_secs()
}

/// Waits until both ends have seen it.
async fn until_a_link_opens(world: &Shared) {
    let connected = trace::count("node: connects");
    while trace::count("node: connects") < connected + 2 {
        then(world, 0.1, |_| ()).await;
    }
}

#[test]
fn vans_leave_a_depot_that_is_slow() {
    rehearse(two_depots, 0..8, "a van moves to a better depot", async |world, _| {
        then(world, 30.0, |_| ()).await;
        then(world, 0.0, |it| it.slow_down(0, Duration::from_secs(600))).await;
        // The vans' patience, then the second depot's with its leader, and a few round trips.
        assert!(night(world).await <= 12 + 6 + 8);
    });
}

#[test]
fn a_fleet_that_is_slow_everywhere_gets_few_more_links() {
    const TRIAL: &str = "so this van tries another depot";
    rehearse(two_depots, 0..8, TRIAL, async |world, _| {
        then(world, 30.0, |_| ()).await;
        then(world, 0.0, |it| (0..2).for_each(|depot| it.slow_down(depot, Duration::from_secs(600)))).await;
        let seconds = night(world).await;
        let trials = trace::count(TRIAL);
        assert!(trials <= VANS * (1 + seconds / 24), "{trials} trials in {seconds} s");
    });
}

#[test]
fn a_leader_that_freezes_costs_less_than_its_links_take_to_close() {
    rehearse(two_depots, 0..8, "leader is passed over", async |world, _| {
        then(world, 30.0, |_| ()).await;
        then(world, 0.0, |it| it.pause(0, Duration::from_secs(60))).await;
        assert!(night(world).await < 15);
    });
}

/// A van asks the second depot for the dead leader's step, some seconds before that depot makes the same one.
#[test]
fn a_dead_leaders_van_finishes_its_step_at_a_depot_that_was_behind() {
    const QUEUED: &str = "path: a step is queued";
    rehearse(
        || Plan { vans: 2, ..two_depots() },
        0..4,
        QUEUED,
        async |world, _| {
            let (leader, author, reader) = (0, 2, 3);
            then(world, 30.0, |_| ()).await;
            then(world, 30.0, |it| it.part_depots(Duration::from_secs(120))).await;
            let queued = trace::count(QUEUED);
            then(world, 0.0, |it| it.save_photos(author, 1, 20_000)).await;
            then(world, 0.0, |it| it.work(author, Task::Commit)).await;
            while trace::count(QUEUED) == queued {
                then(world, 0.001, |_| ()).await;
            }
            then(world, 0.0, |it| it.pause(author, Duration::from_secs(6))).await;
            then(world, 19.0, |it| it.stop(leader, Break::Reset)).await;
            // A download with no source is given up after 20 s, and only then asked for afresh.
            assert!(world.borrow().has_work_of(reader, author));
            then(world, 0.0, |it| it.boot(leader)).await;
        },
    );
}

/// The depot with the lower name has fewer commits, so each has a reason to let the other lead.
#[test]
fn depots_do_not_wait_for_each_other_after_a_split() {
    rehearse(
        || fleet(2, 0, 0),
        0..8,
        "ledgers are compared",
        async |world, _| {
            then(world, 30.0, |it| it.machines[1].side = true).await;
            then(world, 19.0, |it| it.split(Duration::from_secs(20))).await;
            for (depot, key) in [(0, "one"), (1, "two"), (1, "three")] {
                then(world, 0.0, |it| it.commit(depot, key, "value")).await;
            }
            until_a_link_opens(world).await;
            // Up to eight round trips of 600 ms.
            then(world, 5.0, |_| ()).await;
            assert!(world.borrow().machines.iter().all(|it| it.known.commits.len() == 4));
        },
    );
}

/// Each side merges more than a step while they are apart. In most variations a fault then strikes as they rejoin.
#[test]
fn depots_rejoin_after_each_side_has_merged_much() {
    const FAULTS: [Option<Fault>; 4] = [None, Some(Fault::Kill), Some(Fault::Power), Some(Fault::Cut)];
    rehearse(
        || fleet(3, 0, 0),
        0..8,
        "merged apart are taken",
        async |world, variation| {
            then(world, 30.0, |it| it.machines[1].side = true).await;
            then(world, 19.0, |it| it.split(Duration::from_secs(50))).await;
            for (depot, first) in [(0, 0), (1, 1500), (0, 3000), (1, 4500)] {
                let edit = |number| Edit::put(format!("{number:04}"), format!("from {first}"));
                then(world, 2.0, |it| {
                    it.save(depot, "main", (first..first + 2 * EDITS).map(edit).collect()).unwrap();
                    it.work(depot, Task::Commit);
                })
                .await;
            }
            // Until the split ends, a link can open only within one side.
            then(world, 22.5, |_| ()).await;
            until_a_link_opens(world).await;
            then(world, 0.5 * variation as f64, |_| ()).await;
            let fault = FAULTS[variation as usize % FAULTS.len()];
            then(world, 15.0, |it| fault.map(|fault| it.inflict(fault))).await;
            let has_all = |it: &World| it.machines.iter().all(|it| it.known.commits.len() == 5);
            assert!(fault.is_some() || has_all(&world.borrow()));
        },
    );
}

/// A power cut that was planned strikes at some later write, which may be this command's. The crew then repeats it.
fn despite_power_cuts<T>(
    world: &Shared,
    index: usize,
    command: impl Fn(&Replica) -> larchdb::Result<T>,
) -> T {
    let world = &mut *world.borrow_mut();
    command(world.machines[index].replica.as_ref().unwrap()).unwrap_or_else(|error| {
        world.end_turn(index, "obeying its crew");
        assert!(!world.machines[index].is_on, "{error}");
        world.boot(index);
        command(world.machines[index].replica.as_ref().unwrap()).unwrap()
    })
}

/// In most variations a fault strikes while the van is paused.
#[test]
fn a_paused_van_moves_nothing_and_its_wait_ends_once_it_resumes() {
    const FAULTS: [Option<Fault>; 4] = [None, Some(Fault::Kill), Some(Fault::Power), Some(Fault::Cut)];
    const VAN: usize = 2;
    rehearse(two_depots, 0..8, "node: disconnects", async |world, variation| {
        let van = || world.borrow().machines[VAN].replica.clone().unwrap();
        let commits = || world.borrow().machines[VAN].known.commits.len();
        then(world, 30.0, |_| ()).await;
        van().set_link_rate("64kbit".parse().unwrap()).unwrap();
        van().pause().unwrap();
        then(world, 2.0, |_| ()).await;
        let before = commits();
        then(world, 0.0, |it| it.commit(VAN, "field", "value")).await;
        then(world, 5.0, |it| it.commit(1, "office", "value")).await;
        then(world, 60.0, |it| FAULTS[variation as usize % FAULTS.len()].map(|fault| it.inflict(fault)))
            .await;
        then(world, 30.0, |it| (0..it.machines.len()).for_each(|index| it.boot(index))).await;
        let mut wait = despite_power_cuts(world, VAN, |it| it.start_wait(Goal::Current));
        then(world, 30.0, |_| ()).await;
        assert!(!wait.at_most(Duration::ZERO).unwrap());
        assert_eq!((commits(), van().snapshot("main").unwrap().get("office").unwrap()), (before, None));
        despite_power_cuts(world, VAN, |van| van.resume());
        let mut starts = trace::count("machine: starts");
        for _ in 0..1200 {
            // A power cut may strike only now, at the van's next write, and ends the process that waits.
            let is_on = world.borrow().machines[VAN].is_on;
            if is_on && std::mem::replace(&mut starts, trace::count("machine: starts")) != starts {
                wait = van().start_wait(Goal::Current).unwrap();
            }
            if is_on && wait.at_most(Duration::ZERO).unwrap() {
                return assert_eq!(commits(), before + 2);
            }
            then(world, 0.1, |_| ()).await;
        }
        panic!("the wait did not end");
    });
}

#[test]
fn nothing_chases_a_depot_that_keeps_committing() {
    rehearse(
        || fleet(2, 1, 4),
        0..12,
        "sync: succeeds",
        async |world, _| {
            then(world, 5.0, |it| it.commit(2, "crew", "day")).await;
            let mut before = [0; 3];
            let ended = || ["wait: succeeds", "sync: succeeds", "clone: succeeds"].map(trace::count);
            for tick in 0..300 {
                if tick == 20 {
                    let world = &mut *world.borrow_mut();
                    before = ended();
                    world.start_wait(2, Goal::Current);
                    world.sync(1, 0);
                    world.enlist(Role::Depot);
                } else if tick > 20 && ended().iter().zip(before).all(|(now, before)| *now > before) {
                    return;
                }
                world.borrow_mut().commit(0, "office", tick);
                then(world, 0.15, |it| it.work(0, Task::Integrate)).await;
            }
            panic!("of the wait, the sync and the clone, {:?} have ended, from {before:?}", ended());
        },
    );
}

/// Small commits overtake the large ones that they need, so at most moments some commit waits.
#[test]
fn a_depot_does_not_call_a_busy_depots_commits_stuck() {
    rehearse(
        || fleet(2, 0, 0),
        0..3,
        "sync: succeeds",
        async |world, _| {
            then(world, 5.0, |_| ()).await;
            then(world, 0.0, |it| (it.machines[1].serves = false, it.kill(1), it.boot(1))).await;
            let mut random = larch_workload::Random::new(0);
            for tick in 0..60 {
                let length = if tick % 3 == 0 { 40_000 } else { 4 };
                let value = Vec::from_iter((0..length).map(|_| random.bits() as u8));
                world.borrow_mut().save(0, "main", vec![Edit::put("office", value)]).unwrap();
                then(world, 0.3, |it| (it.work(0, Task::Commit), it.sync(1, 0))).await;
            }
            then(world, 30.0, |_| ()).await;
            assert_eq!(trace::count("sync: says that commits are stuck"), 0);
            then(world, 0.0, |it| (it.machines[1].serves = true, it.kill(1), it.boot(1))).await;
        },
    );
}
