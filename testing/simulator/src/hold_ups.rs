//! Scripts on links that are laid by hand, in which one peer or one backlog must not hold up the rest.

use std::time::Duration;

use larchdb::sync::{Link, Node};
use larchdb::{Edit, Replica};

use crate::crew::Task;
use crate::lessons::{fleet, rehearse, then};
use crate::wire::{Break, Shape, Wire};
use crate::world::{Shared, World};

const FAST: Shape = Shape { delay: Duration::from_millis(5), bytes_per_second: 12_000_000 };
const THIN: Shape = Shape { delay: Duration::from_millis(25), bytes_per_second: 32_000 };
const FAR: Shape = Shape { delay: Duration::from_millis(300), ..FAST };

impl World {
    fn replica_of(&self, index: usize) -> Replica {
        self.machines[index].replica.clone().unwrap()
    }

    /// A van is served from its first such link on.
    fn attend(&mut self, index: usize, link: Link) {
        if self.machines[index].node.is_none() {
            let node = Node::new(&self.replica_of(index), std::sync::Arc::new(drop)).unwrap();
            self.machines[index].node = Some(node.clone());
            self.spawn_on(index, async move { match node.run().await {} });
        }
        let node = self.machines[index].node.clone().unwrap();
        self.spawn_on(index, async move { drop(node.converse(link).await) });
    }

    fn call(&mut self, from: usize, to: usize, shape: Shape) -> (Wire, Link) {
        let (wire, [near, far]) = Wire::new(shape);
        self.attend(to, Link::over(far, self.machines[from].key));
        (wire, Link::over(near, self.machines[to].key))
    }

    fn lay(&mut self, from: usize, to: usize, shape: Shape) -> Wire {
        let (wire, link) = self.call(from, to, shape);
        self.attend(from, link);
        wire
    }

    fn commit_noise(&mut self, index: usize, key: String, bytes: usize) {
        let value = Vec::from_iter((0..bytes).map(|_| self.random.below(256) as u8));
        self.save(index, self.replica_of(index).default_branch(), vec![Edit::put(key, value)]).unwrap();
        self.work(index, Task::Commit);
    }
}

fn has(world: &Shared, index: usize, key: &str) -> bool {
    world.borrow().replica_of(index).status().unwrap().mainline.contains(key).unwrap()
}

/// One `sync`. Gives the bytes that it sent.
async fn sync(world: &Shared, from: usize, to: usize, shape: Shape) -> u64 {
    let (wire, link) = world.borrow_mut().call(from, to, shape);
    let node = Node::brief(&world.borrow().replica_of(from), std::sync::Arc::new(drop)).unwrap();
    let (done, ended) = tokio::sync::oneshot::channel();
    world.borrow_mut().spawn_on(from, async move { drop(done.send(node.exchange(link).await)) });
    ended.await.unwrap().unwrap();
    wire.delivered(0)
}

/// Runs `script` while the first depot commits at every `pause` seconds.
async fn beside_a_busy_depot<T>(world: &Shared, pause: f64, script: impl Future<Output = T>) -> T {
    let busy = async {
        for number in 0u64.. {
            then(world, pause, |it| it.commit(0, "busy", number)).await;
        }
    };
    tokio::select! { biased; done = script => done, () = busy => unreachable!() }
}

/// No machine has any link but those that `script` lays.
fn apart(depots: u64, vans: u64, script: impl AsyncFn(&Shared) + Sync) {
    rehearse(
        || fleet(depots, vans, 0),
        0..1,
        "connects",
        async |world, _| {
            then(world, 30.0, |_| ()).await;
            then(world, 1.0, |it| {
                it.machines.iter_mut().for_each(|machine| machine.is_cut_off = true);
                it.connections.iter().for_each(|connection| connection.wire.cut(Break::Reset));
            })
            .await;
            script(world).await;
            for index in 0..(depots + vans) as usize {
                then(world, 0.0, |it| it.machines[index].is_cut_off = false).await;
                then(world, 0.0, |it| it.machines[index].disk.set_capacity(None)).await;
                then(world, 0.0, |it| it.stop(index, Break::Reset)).await;
                then(world, 0.0, |it| it.boot(index)).await;
            }
        },
    );
}

fn leave_free(world: &mut World, index: usize, bytes: u64) {
    world.machines[index].is_ailing = true;
    let disk = &world.machines[index].disk;
    disk.set_capacity(Some(disk.used_bytes() + bytes));
}

#[test]
fn a_van_between_two_level_depots_finishes_one_step() {
    apart(2, 1, async |world| {
        for depot in [0, 1] {
            then(world, 20.0, |it| it.commit_noise(depot, "scan".into(), 300_000)).await;
        }
        then(world, 25.0, |it| [0, 1].map(|depot| it.lay(2, depot, THIN))).await;
        assert!(has(world, 2, "scan"));
    });
}

#[test]
fn work_goes_round_a_full_neighbour() {
    apart(1, 4, async |world| {
        let (tight, near, middle, crew) = (1, 2, 3, 4);
        then(world, 0.0, |it| leave_free(it, tight, 1 << 20)).await;
        then(world, 0.0, |it| it.commit_noise(crew, "scan".into(), 2 << 20)).await;
        let links = [(tight, 0), (near, 0), (middle, near), (crew, tight), (crew, middle)];
        then(world, 60.0, |it| links.map(|(from, to)| it.lay(from, to, FAST))).await;
        assert!(has(world, 0, "scan"));
    });
}

#[test]
fn refused_commits_leave_places_for_their_carriers_own() {
    apart(1, 2, async |world| {
        let (crew, carrier) = (1, 2);
        for number in 0..400 {
            then(world, 0.0, |it| it.commit_noise(crew, format!("scan/{number}"), 40_000)).await;
        }
        sync(world, crew, carrier, FAST).await;
        then(world, 0.0, |it| leave_free(it, 0, 40 << 20)).await;
        then(world, 10.0, |it| it.lay(carrier, 0, FAST)).await;
        then(world, 20.0, |it| it.commit(carrier, "note", "own")).await;
        assert!(has(world, 0, "note") && !has(world, 0, "scan/200"));
    });
}

#[test]
fn a_depot_with_a_thin_link_to_its_leader_merges_for_its_vans() {
    apart(2, 1, async |world| {
        then(world, 5.0, |it| [it.lay(1, 0, THIN), it.lay(2, 1, FAST)]).await;
        then(world, 5.0, |it| it.commit_noise(0, "scan".into(), 4 << 20)).await;
        then(world, 60.0, |it| it.commit(2, "note", "seen")).await;
        assert!(has(world, 2, "note") && !has(world, 1, "scan"));
    });
}

#[test]
fn two_lost_depots_keep_no_claim_on_commits_that_a_third_has() {
    apart(4, 0, async |world| {
        then(world, 1.0, |it| [it.lay(1, 0, FAST), it.lay(2, 0, FAST)]).await;
        // Small commits, since the pieces of a large one can come from any peer that has them.
        for number in 0..100 {
            then(world, 0.1, |it| it.commit_noise(0, format!("scan/{number}"), 3000)).await;
        }
        let mut wires = Vec::new();
        for lost in [0, 1] {
            then(world, 1.0, |it| wires.push(it.lay(3, lost, THIN))).await;
        }
        // By the end of this the fetch has gone to the second, which is silent too.
        then(world, 6.0, |_| wires.iter().for_each(|wire| wire.cut(Break::Silence))).await;
        then(world, 3.0, |it| it.lay(3, 2, FAST)).await;
        assert!(has(world, 3, "scan/99"));
    });
}

#[test]
fn a_depot_that_is_behind_a_busy_leader_asks_for_few_plans() {
    const MISSED: u64 = 1000;
    apart(2, 0, async |world| {
        for number in 0..MISSED {
            then(world, 0.05, |it| it.commit(0, &format!("note/{number}"), "seen")).await;
        }
        let wire = world.borrow_mut().lay(1, 0, Shape { bytes_per_second: 12_000, ..THIN });
        let catch_up = async {
            while !has(world, 1, &format!("note/{}", MISSED - 1)) {
                assert!(wire.delivered(1) < 800 * MISSED);
                then(world, 1.0, |_| ()).await;
            }
        };
        beside_a_busy_depot(world, 2.0, catch_up).await;
    });
}

#[test]
fn a_sync_with_a_busy_depot_lists_none_of_the_vans_past() {
    apart(1, 1, async |world| {
        for number in 0..400 {
            then(world, 0.0, |it| it.commit(1, &format!("note/{number}"), "seen")).await;
        }
        sync(world, 1, 0, FAST).await;
        let syncs = async {
            for number in 0..8 {
                then(world, 0.37, |it| it.commit(1, "today", number)).await;
                assert!(sync(world, 1, 0, FAR).await < 8000);
            }
        };
        beside_a_busy_depot(world, 0.2, syncs).await;
    });
}

#[test]
fn a_sync_with_a_busy_van_brings_its_mainline() {
    apart(1, 6, async |world| {
        then(world, 10.0, |it| it.commit_noise(0, "note".into(), 100_000)).await;
        // A new van has no steps from the others' mainline.
        then(world, 120.0, |it| it.enlist(larchdb::Role::Van)).await;
        then(world, 1.0, |it| it.lay(7, 0, FAST)).await;
        let syncs = async {
            for van in 1..7 {
                sync(world, van, 7, Shape { delay: FAR.delay, ..THIN }).await;
                assert!(has(world, van, "note"));
            }
        };
        beside_a_busy_depot(world, 1.0, syncs).await;
    });
}

#[test]
fn the_choice_to_merge_by_field_passes_between_vans() {
    apart(1, 2, async |world| {
        then(world, 1.0, |it| it.replica_of(0).set_merges_fields(true).unwrap()).await;
        then(world, 20.0, |it| [it.lay(1, 0, FAST), it.lay(2, 1, FAST)]).await;
        assert!(world.borrow().replica_of(2).merges_fields().unwrap());
    });
}
