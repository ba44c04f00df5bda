//! The rarer bugs that seeds have found, each as a script, because a seed's meaning changes with the code.
//! A script is held to all the same checks as a seed.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use larch_workload::Random;
use larchdb::{Edit, Role, Settings};
use tokio::time::sleep;

use crate::crew::Task;
use crate::scenario::{Plan, stage};
use crate::wire::Break;
use crate::world::{Shared, World};
use crate::{Verbosity, on_a_new_thread, simulate, trace};

const TOO_MANY_FOR_A_RUN: u64 = 70;

/// Machines are numbered from the founder, depots first.
pub fn fleet(depots: u64, vans: u64, serving_vans_in_four: u64) -> Plan {
    Plan { depots, vans, serving_vans_in_four, imported_keys: 3, ..Plan::default() }
}

/// Runs `script` once for each variation, side by side, and requires that `event` happened in at least one.
pub fn rehearse(
    plan: impl Fn() -> Plan + Sync,
    variations: Range<u64>,
    event: &str,
    script: impl AsyncFn(&Shared, u64) + Sync,
) {
    let play = &|variation, verbosity| {
        let act = async |world: &Shared| script(world, variation).await;
        on_a_new_thread(|| simulate(verbosity, || stage(plan(), Random::new(variation), act)))
    };
    let outcomes = std::thread::scope(|scope| {
        let runs =
            Vec::from_iter(variations.map(|it| scope.spawn(move || (it, play(it, Verbosity::Silent)))));
        Vec::from_iter(runs.into_iter().map(|run| run.join().unwrap()))
    });
    let mut has_happened = false;
    for (variation, outcome) in outcomes {
        outcome.violation.is_some().then(|| play(variation, Verbosity::Trace));
        assert_eq!(outcome.violation, None, "in variation {variation}");
        has_happened |= outcome.counts.keys().any(|kind| kind.contains(event));
    }
    assert!(has_happened, "the script no longer leads to {event:?}");
}

pub async fn then<T>(world: &Shared, seconds: f64, action: impl FnOnce(&mut World) -> T) {
    action(&mut world.borrow_mut());
    sleep(Duration::from_secs_f64(seconds)).await;
}

impl World {
    pub fn commit(&mut self, index: usize, key: &str, value: impl ToString) {
        let replica = self.machines[index].replica.clone().unwrap();
        let edit = Edit::put(key.to_owned(), value.to_string());
        self.save(index, replica.default_branch(), vec![edit]).unwrap();
        self.work(index, Task::Commit);
    }

    /// The same, with so many more keys. With [`TOO_MANY_FOR_A_RUN`], the commit travels alone.
    fn commit_with(&mut self, index: usize, key: &str, value: &str, more: u64) {
        let replica = self.machines[index].replica.clone().unwrap();
        let keys = (0..more).map(|number| format!("{value}/{number}")).chain([key.into()]);
        let edits = keys.map(|key| Edit::put(key, value.to_owned())).collect();
        self.save(index, replica.default_branch(), edits).unwrap();
        self.work(index, Task::Commit);
    }

    fn collect_a_day_later(&mut self, index: usize) {
        self.machines[index].clock_error.store(24 * 3600, Relaxed);
        let replica = self.machines[index].replica.clone().unwrap();
        replica.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
        replica.gc().unwrap();
        replica.give_up_all_copies().unwrap();
    }

    fn fail_disk_after(&mut self, index: usize, operations: u64) {
        self.machines[index].is_ailing = true;
        self.machines[index].disk.fail_after(operations);
    }
}

#[test]
fn a_commit_that_a_peer_once_failed_to_send_is_asked_for_again() {
    rehearse(
        || fleet(1, 1, 4),
        0..24,
        "fails at fetching a commit",
        async |world, variation| {
            let (more, operations) =
                if variation < 4 { (0, variation) } else { (TOO_MANY_FOR_A_RUN, variation - 4) };
            then(world, 5.0, |_| ()).await;
            then(world, 0.0, |it| it.commit_with(1, "key", "value", more)).await;
            // A large commit is packed before anybody asks, so the disk must fail then and again at the request.
            for _ in 0..if more > 0 { 200 } else { 0 } {
                then(world, 0.005, |it| it.fail_disk_after(1, operations)).await;
            }
            then(world, 5.0, |it| it.fail_disk_after(1, operations)).await;
        },
    );
}

#[test]
fn a_mainline_outlives_the_depot_that_signed_it() {
    rehearse(
        || fleet(1, 1, 0),
        0..2,
        "is revoked",
        async |world, _| {
            then(world, 5.0, |it| it.commit(0, "key", "value")).await;
            then(world, 20.0, |it| it.enlist(Role::Depot)).await;
            then(world, 5.0, |it| it.revoke_at(2, 0)).await;
        },
    );
}

#[test]
fn a_van_renewed_by_a_depot_that_is_then_retired_stays_a_member() {
    rehearse(
        || fleet(1, 1, 0),
        0..2,
        "is revoked",
        async |world, _| {
            then(world, 20.0, |it| it.enlist(Role::Depot)).await;
            then(world, 0.0, |it| it.stop(0, Break::Reset)).await;
            then(world, 0.0, |it| it.machines[2].clock_error.store(2 * 365 * 24 * 3600, Relaxed)).await;
            then(world, 5.0, |it| it.sync(1, 2)).await;
            then(world, 0.0, |it| it.boot(0)).await;
            then(world, 0.0, |it| it.revoke_at(0, 2)).await;
            then(world, 0.0, |it| it.commit(1, "key", "value")).await;
        },
    );
}

#[test]
fn a_van_that_collects_between_steps_keeps_following_its_relay() {
    rehearse(
        || Plan { remote_vans_in_three: 3, ..fleet(1, 2, 4) },
        0..2,
        "reaches",
        async |world, _| {
            then(world, 10.0, |_| ()).await;
            then(world, 0.0, |it| it.stop(2, Break::Reset)).await;
            for value in 0..2 {
                then(world, 5.0, |it| it.commit(0, "key", value)).await;
            }
            then(world, 10.0, |it| it.boot(2)).await;
            for van in [1, 2] {
                then(world, 1.0, |it| it.collect_a_day_later(van)).await;
            }
            then(world, 5.0, |it| it.commit(0, "key", "last")).await;
        },
    );
}

/// This aims at the race, but is not known to reproduce it. Every seed checks each finished clone too.
#[test]
fn a_depot_cloned_while_mainline_moves_has_every_change() {
    rehearse(
        || fleet(1, 0, 0),
        0..120,
        "clone: succeeds",
        async |world, variation| {
            then(world, 5.0, |it| it.commit(0, "key", "early")).await;
            then(world, 0.005 * variation as f64, |it| it.enlist(Role::Depot)).await;
            then(world, 5.0, |it| (it.commit(0, "key", "late"), it.work(0, Task::Integrate))).await;
        },
    );
}

#[test]
fn a_depots_clone_finishes_though_its_source_is_restored_meanwhile() {
    rehearse(
        || fleet(1, 0, 0),
        0..12,
        "the copy is ahead of its source",
        async |world, _| {
            then(world, 5.0, |_| ()).await;
            then(world, 0.0, |it| it.enlist(Role::Depot)).await;
            while world.borrow().machines[1].invitation.is_none() {
                then(world, 0.0001, |_| ()).await;
            }
            then(world, 0.0, |it| (it.back_up(0), it.commit(0, "key", "lost"), it.work(0, Task::Integrate)))
                .await;
            let reached = crate::trace::count("node: reaches");
            while crate::trace::count("node: reaches") < reached + 2 && !world.borrow().machines[1].is_member
            {
                then(world, 0.001, |_| ()).await;
            }
            then(world, 0.0, |it| it.restore(0)).await;
        },
    );
}

/// The relay has the mainline and has dropped the commit, so only the depot can say that it is wanted.
#[test]
fn a_restored_depot_gets_a_commit_back_through_a_relay() {
    rehearse(
        || Plan { remote_vans_in_three: 3, ..fleet(1, 2, 4) },
        0..4,
        "a van tells depots of a mainline that they lack",
        async |world, _| {
            then(world, 20.0, |_| ()).await;
            then(world, 0.0, |it| it.back_up(0)).await;
            then(world, 320.0, |it| it.commit(2, "key", "value")).await;
            then(world, 0.0, |it| it.collect_a_day_later(1)).await;
            then(world, 0.0, |it| it.restore(0)).await;
        },
    );
}

#[test]
fn depots_agree_when_a_commit_in_the_middle_of_a_chain_is_written_off_and_turns_up() {
    rehearse(
        || fleet(2, 1, 0),
        0..64,
        "written off",
        async |world, variation| {
            let (more, operations) =
                if variation < 40 { (0, variation) } else { (TOO_MANY_FOR_A_RUN, variation - 40) };
            then(world, 10.0, |_| ()).await;
            for (key, value) in [("key", "first"), ("other", "middle"), ("key", "last")] {
                then(world, 0.0, |it| it.commit_with(2, key, value, more)).await;
            }
            then(world, 0.0, |it| (it.stop(1, Break::Reset), it.sync(2, 0))).await;
            then(world, 5.0, |it| it.fail_disk_after(2, operations)).await;
            then(world, 1.0, |it| it.write_off(0, "commits are written off", |_| true).is_ok()).await;
            then(world, 0.0, |it| (it.stop(0, Break::Reset), it.boot(1))).await;
            then(world, 10.0, |it| it.sync(2, 1)).await;
            then(world, 0.0, |it| it.boot(0)).await;
        },
    );
}

/// Steps come quicker than a server looks at its disk, and each rewrites every leaf.
#[test]
fn a_van_with_little_room_collects_between_steps() {
    rehearse(
        || fleet(1, 1, 4),
        0..1,
        "so it is collected first",
        async |world, _| {
            let rewrite = |it: &mut World, round: u8| {
                let edit = |number: u64| {
                    let mut random = Random::new(number);
                    let noise = (0..50).flat_map(|_| random.bits().to_le_bytes());
                    Edit::put(format!("{number:04}"), Vec::from_iter(noise.chain([round])))
                };
                it.save(0, "main", (0..3000).map(edit).collect()).unwrap();
                it.work(0, Task::Commit);
            };
            then(world, 60.0, |it| rewrite(it, 0)).await;
            let disk = world.borrow().machines[1].disk.clone();
            disk.set_capacity(Some(disk.used_bytes() + (4 << 20)));
            for round in 1..8 {
                then(world, 1.5, |it| rewrite(it, round)).await;
            }
            then(world, 5.0, |_| ()).await;
            assert!(world.borrow().machines.iter().all(|it| it.known.commits.len() == 9));
            assert_eq!(trace::count("node: fails"), 0);
        },
    );
}

/// The write-off and the commit of the saves are equally high, so either may come first in the log.
#[test]
fn a_write_off_keeps_a_depots_unsealed_saves() {
    rehearse(
        || fleet(1, 1, 0),
        0..8,
        "writes off beside saves",
        async |world, variation| {
            then(world, 10.0, |_| ()).await;
            then(world, 5.0, |it| (it.back_up(0), it.commit(0, "lost", "value"))).await;
            then(world, 10.0, |it| it.sync(1, 0)).await;
            then(world, 0.0, |it| (it.collect_a_day_later(1), it.commit(1, "later", "value"))).await;
            then(world, 10.0, |it| it.restore(0)).await;
            for value in 0..3 {
                then(world, 5.0, |it| it.commit(0, "key", value)).await;
            }
            then(world, 10.0, |it| it.sync(1, 0)).await;
            then(world, 5.0, |it| {
                it.save(0, "main", vec![Edit::put("unsealed", variation.to_string())]).unwrap();
                let written_off = it.write_off(0, "operator: writes off beside saves", |_| true);
                it.judge(0, written_off);
            })
            .await;
        },
    );
}

/// Each van passes the depot over in its turn, and the other then seems to be a way home that lacks nothing.
#[test]
fn vans_that_are_linked_to_each_other_still_report_a_mainline_that_their_depot_lost() {
    rehearse(
        || Plan { most_extra_links: 2, ..fleet(1, 2, 4) },
        0..6,
        "a van tells depots of a mainline that they lack",
        async |world, variation| {
            then(world, 10.0, |_| ()).await;
            then(world, 0.0, |it| it.back_up(0)).await;
            then(world, 10.0, |it| it.commit(0, "lost", "with the depot")).await;
            then(world, 0.0, |it| (1..3).for_each(|van| it.collect_a_day_later(van))).await;
            then(world, 0.0, |it| it.stop(2, Break::Reset)).await;
            then(world, 12.0 + 3.0 * variation as f64, |it| it.restore_as(0, true)).await;
            then(world, 0.0, |it| it.boot(2)).await;
        },
    );
}
