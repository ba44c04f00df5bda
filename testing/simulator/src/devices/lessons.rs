//! What a served device does over time, each as a script on the simulated clock.

use std::time::Duration;

use larch_workload::Random;
use larchdb::{Access, Coverage, Edit, Goal, KeyRange, Replica, Role};

use super::{Device, form, until_all_have_joined};
use crate::lessons::then;
use crate::scenario::Plan;
use crate::wire::Break;
use crate::world::{Shared, World};
use crate::{Verbosity, on_a_new_thread, simulate, trace};

/// Runs `script` with one served device, which holds district 0 and is the last machine. A remote one reaches two vans.
fn with_a_device(depots: u64, is_remote: bool, widens: bool, script: impl AsyncFn(&Shared, Replica) + Sync) {
    let play = async || {
        let (vans, serving_vans_in_four) = (if is_remote { 2 } else { 0 }, 4);
        let plan = Plan {
            depots,
            vans,
            serving_vans_in_four,
            has_fixed_addresses: true,
            imported_keys: 2,
            ..Plan::default()
        };
        let world = form(plan, Random::new(1)).await;
        let device =
            Device { first_keys: Coverage::from(KeyRange::prefix(b"0/")), access: Access::default(), widens };
        world.borrow_mut().add_device(device, true, is_remote);
        until_all_have_joined(&world).await;
        let device = replica(&world, (depots + vans) as usize);
        script(&world, device).await;
    };
    let outcome = on_a_new_thread(|| simulate(Verbosity::Silent, play));
    assert!(outcome.violation.is_none(), "{:?}", outcome.violation);
}

fn replica(world: &Shared, index: usize) -> Replica {
    world.borrow().machines[index].replica.clone().unwrap()
}

fn commit(replica: &Replica, edits: impl IntoIterator<Item = Edit>) {
    let home = replica.branch(replica.default_branch()).unwrap();
    home.save(edits).unwrap();
    home.commit("").unwrap();
}

fn shows(replica: &Replica, key: &str, value: &str) -> bool {
    replica.snapshot("main").unwrap().get(key).unwrap().is_some_and(|it| it == value)
}

fn bytes_of(world: &Shared, index: usize) -> u64 {
    world.borrow().connections_of(index).map(|it| it.wire.carried()).sum()
}

fn depot_of(world: &Shared, device: usize) -> usize {
    let world = world.borrow();
    let linked = world.machines[device].node.as_ref().unwrap().peer_statuses().remove(0).name;
    world.all(|it| it.name == linked)[0]
}

#[test]
fn an_idle_link_lasts_on_five_heartbeats_a_minute_whatever_happens_elsewhere() {
    // With TLS, each is 27 bytes.
    const HEARTBEAT_BYTES: u64 = 5;
    with_a_device(1, false, false, async |world, _| {
        then(world, 100.0, |_| ()).await;
        let before = (bytes_of(world, 1), trace::count("node: disconnects"));
        for minute in 0..10 {
            commit(&replica(world, 0), [Edit::put("1/00", minute.to_string())]);
            then(world, 60.0, |_| ()).await;
        }
        assert_eq!(
            (bytes_of(world, 1) - before.0, trace::count("node: disconnects")),
            (50 * HEARTBEAT_BYTES, before.1)
        );
    });
}

#[test]
fn it_leaves_a_silent_depot_in_half_a_minute() {
    with_a_device(2, false, false, async |world, device| {
        then(world, 100.0, |_| ()).await;
        let own = depot_of(world, 2);
        commit(&replica(world, 1 - own), [Edit::put("0/00", "new")]);
        then(world, 30.0, |it| it.stop(own, Break::Silence)).await;
        assert!(shows(&device, "0/00", "new"));
    });
}

#[test]
fn it_leaves_a_depot_that_is_cut_off_from_the_others() {
    with_a_device(3, false, false, async |world, device| {
        then(world, 10.0, |_| ()).await;
        let own = depot_of(world, 3);
        let other = (own + 1) % 3;
        let cut_off = |it: &mut World| {
            it.machines[own].is_cut_off = true;
            let is_to_a_depot =
                |ends: [usize; 2]| ends.iter().all(|&end| it.machines[end].role == Role::Depot);
            it.connections_of(own)
                .filter(|link| is_to_a_depot(link.ends))
                .for_each(|link| link.wire.cut(Break::Reset));
        };
        then(world, 1.0, cut_off).await;
        commit(&device, [Edit::put("0/01", "device's")]);
        commit(&replica(world, other), [Edit::put("0/00", "depot's")]);
        then(world, 50.0, |_| ()).await;
        assert_eq!(depot_of(world, 3), own);
        then(world, 30.0, |_| ()).await;
        assert!(shows(&device, "0/00", "depot's") && shows(&replica(world, other), "0/01", "device's"));
    });
}

#[test]
fn it_leaves_a_cut_off_depot_that_has_restarted() {
    with_a_device(3, false, false, async |world, _| {
        then(world, 100.0, |_| ()).await;
        let own = depot_of(world, 3);
        then(world, 1.0, |it| (0..3).for_each(|depot| it.stop(depot, Break::Reset))).await;
        world.borrow_mut().machines[own].is_cut_off = true;
        then(world, 40.0, |it| it.boot(own)).await;
        assert_eq!(depot_of(world, 3), own);
        then(world, 100.0, |it| (0..3).filter(|&depot| depot != own).for_each(|depot| it.boot(depot))).await;
        assert_ne!(depot_of(world, 3), own);
    });
}

#[test]
fn its_correction_replaces_a_second_write_of_the_value_that_it_showed() {
    with_a_device(1, false, false, async |world, device| {
        let depot = replica(world, 0);
        depot.create_branch("second", "main").unwrap().put("0/00", "wrong").unwrap();
        commit(&depot, [Edit::put("0/00", "wrong")]);
        then(world, 20.0, |_| ()).await;
        depot.branch("main").unwrap().merge("second").unwrap();
        then(world, 60.0, |_| ()).await;
        commit(&device, [Edit::put("0/00", "corrected")]);
        then(world, 20.0, |_| ()).await;
        assert!(shows(&depot, "0/00", "corrected"));
    });
}

#[test]
fn its_wait_ends_through_a_van_only_once_a_depot_has_answered() {
    with_a_device(1, true, false, async |world, device| {
        then(world, 10.0, |it| it.stop(0, Break::Reset)).await;
        commit(&device, [Edit::put("0/01", "device's")]);
        let waits = [Goal::Delivered, Goal::Current].map(|goal| device.start_wait(goal).unwrap());
        let are_over = || waits.each_ref().map(|wait| wait.at_most(Duration::ZERO).unwrap());
        then(world, 20.0, |_| ()).await;
        assert_eq!(are_over(), [false; 2]);
        then(world, 60.0, |it| it.boot(0)).await;
        assert!(are_over() == [true; 2] && shows(&device, "0/01", "device's"));
    });
}

#[test]
#[should_panic(expected = "it is still a device")]
fn a_widening_van_becomes_full_though_it_has_a_local_branch() {
    with_a_device(1, false, true, async |world, van| {
        van.create_branch("draft", "main").unwrap();
        then(world, 120.0, |_| ()).await;
        assert!(!van.scope().is_partial().unwrap(), "it is still a device");
    });
}
