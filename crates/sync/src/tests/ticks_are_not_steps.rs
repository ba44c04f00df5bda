//! Busy depots merge several times a second, and give their vans few steps, the same on every depot.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use itertools::Itertools;
use larch_core::replica::succession::Stride;
use larch_core::replica::{current, next_step};
use larch_history::{MainlineId, integrate};
use larch_store::MemoryDisk;
use tokio::time::sleep;

use super::a_stream_is_only_a_head_start::{is_level, link, until};
use super::no_wait_lasts_for_ever::{running, simulate};
use super::support::*;
use crate::exchange::Exchange;
use crate::sync::{CloneOptions, clone_over};
use crate::tables::STEPS;
use crate::{Edit, Environment, Goal, Replica, Role, tables};

struct Day {
    depots: [Replica; 2],
    /// One for each depot.
    vans: [Replica; 2],
    crew: Replica,
}

fn day() -> Day {
    let in_memory = || Environment { disk: Arc::new(MemoryDisk::new()), ..Environment::default() };
    let first = Replica::init_in(in_memory(), "/depot".as_ref(), "depot-1").unwrap();
    home(&first).save((0..100).map(|number| Edit::put(key(number), "0"))).unwrap();
    let served = serve(&first, &[]);
    let join = |name: &str, role| {
        let invitation = first.invite(name, role).unwrap();
        let connect = async |key| Ok(larch_net::dial(&served.address, &key).await?);
        let cloning = clone_over(in_memory(), "/it".as_ref(), &invitation, CloneOptions::default(), connect);
        tokio::runtime::Runtime::new().unwrap().block_on(cloning).unwrap()
    };
    let (second, crew) = (join("depot-2", Role::Depot), join("crew", Role::Van));
    Day { vans: ["van-1", "van-2"].map(|name| join(name, Role::Van)), depots: [first, second], crew }
}

fn commits(replica: &Replica) -> u64 {
    current(&replica.session().unwrap()).unwrap().mainline.ledger.len()
}

fn steps(depot: &Replica) -> BTreeSet<(MainlineId, MainlineId)> {
    let session = depot.session().unwrap();
    STEPS.all(&session).map_ok(|(_, it)| (it.step.claim.from, it.step.claim.to)).try_collect().unwrap()
}

/// Commits four times a second, and looks each time.
async fn work(crew: &Replica, quarters: Range<usize>, mut look: impl FnMut()) {
    for number in quarters {
        commit_edit(&home(crew), Edit::put(key(number % 7), format!("edit {number}")));
        sleep(Duration::from_millis(250)).await;
        look();
    }
}

#[test]
fn depots_are_fresh_and_their_vans_get_few_steps_and_the_same() {
    let Day { depots, vans, crew } = day();
    let (before, first) = (depots.each_ref().map(steps), commits(&depots[0]));
    simulate(async {
        let (nodes, followers) = (depots.each_ref().map(running), vans.each_ref().map(running));
        link(&nodes[1], &nodes[0]);
        link(&running(&crew), &nodes[1]);
        std::iter::zip(&followers, &nodes).for_each(|(van, depot)| drop(link(van, depot)));
        sleep(Duration::from_secs(1)).await;
        let (mut made, mut taken) = (first, BTreeSet::new());
        work(&crew, 0..160, || {
            made += 1;
            assert!(depots.iter().all(|depot| commits(depot) + 2 >= made), "a depot is not fresh");
            assert!(vans.iter().all(|van| commits(van) + 4 * 11 >= made), "a van has had no step");
            taken.insert(commits(&vans[1]));
        })
        .await;
        sleep(Duration::from_millis(1500)).await;
        assert!(vans.iter().all(|van| commits(van) == made), "the fleet is quiet, and a van still waits");
        assert!(taken.len() <= 20, "{} steps", taken.len());
        let [ours, theirs] = [0, 1].map(|at| &steps(&depots[at]) - &before[at]);
        assert_eq!(ours, theirs);
        let files = nodes[0].shelf.list().unwrap().len();
        assert!(files <= ours.len() + 5, "{files} files for {} steps", ours.len());
        assert!(nodes.iter().chain(&followers).all(|node| node.health().unwrap().failures.is_empty()));
    });
}

#[test]
fn a_van_that_waits_ends_the_step_on_every_depot() {
    let Day { depots, vans: [_, van], crew } = day();
    simulate(async {
        let nodes = depots.each_ref().map(running);
        link(&nodes[1], &nodes[0]);
        link(&running(&crew), &nodes[0]);
        link(&running(&van), &nodes[1]);
        work(&crew, 0..80, || ()).await;
        // The depots would now gather for some seconds more.
        for next in 80..200 {
            if commits(&van) + 4 == commits(&depots[1]) {
                break;
            }
            work(&crew, next..next + 1, || ()).await;
        }
        let (_wait, wanted) = (van.start_wait(Goal::Current).unwrap(), commits(&depots[1]));
        assert!(commits(&van) < wanted);
        work(&crew, 200..204, || ()).await;
        assert!(commits(&van) >= wanted);
        let reached = current(&van.session().unwrap()).unwrap().mainline.id();
        assert!(steps(&depots[0]).iter().any(|(_, to)| *to == reached));
    });
}

#[test]
fn a_depot_that_was_away_makes_the_steps_and_skips_the_ticks() {
    let Day { depots: [leader, late], crew, .. } = day();
    let (before, first) = (steps(&leader), current(&late.session().unwrap()).unwrap().number);
    simulate(async {
        let node = running(&leader);
        link(&running(&crew), &node);
        work(&crew, 0..80, || ()).await;
        sleep(Duration::from_secs(2)).await;
        link(&running(&late), &node);
        until("the depot caught up", || is_level(&late, &leader)).await;
        let merges = current(&late.session().unwrap()).unwrap().number - first;
        assert!(merges <= (&steps(&leader) - &before).len() as u64, "{merges} merges");
    });
}

#[test]
fn ticks_are_published_after_a_restart_and_are_then_dropped() {
    let (dir, clock) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(1_900_000_000)));
    let now = clock.clone();
    let environment = Environment { clock: Arc::new(move || now.load(Relaxed)), ..Environment::default() };
    let depot = Replica::init_in(environment, &dir.path().join("depot"), "depot").unwrap();
    let strides =
        [[Stride::Step; 1].as_slice(), &[Stride::Tick; 20], &[Stride::Step], &[Stride::Tick; 20]].concat();
    for (number, stride) in strides.into_iter().enumerate() {
        commit_edit(&home(&depot), Edit::put(key(number), "1"));
        depot
            .advance_mainline_with(stride, |session, old| next_step(session, old, u64::MAX), integrate)
            .unwrap();
    }
    let retained = || {
        depot.gc().unwrap();
        let session = depot.session().unwrap();
        Vec::from_iter(tables::RETAINED.all(&session).map(|it| it.unwrap().1.mainline.ledger.len()).sorted())
    };
    clock.fetch_add(700, Relaxed);
    Exchange::open(&depot).unwrap().publish_all().unwrap();
    assert_eq!(steps(&depot).len(), 4);
    assert_eq!(retained(), [1, 21, 22, 42]);
}

#[test]
fn a_tick_that_only_brings_back_a_commit_that_was_written_off_is_published() {
    let fleet = Fleet::with_keys(3);
    let (lost, survivor, hasty) =
        (fleet.van("van-1"), fleet.van("van-2"), fleet.join("depot-2", Role::Depot));
    home(&lost).put(key(1), "lost").unwrap();
    fleet.sync(&lost);
    fleet.sync(&survivor);
    home(&survivor).put(key(2), "built on it").unwrap();
    let served = serve(&hasty, &[]);
    survivor.sync(&served.address).unwrap();
    let Fleet { depot, served: first, dir: _dir } = fleet;
    drop((served, first));
    hasty.write_off(&hasty.status().unwrap().waiting[0].needs).unwrap();
    simulate(async {
        let (node, before) = (running(&hasty), commits(&hasty));
        sleep(Duration::from_secs(5)).await;
        // So that the depot is not idle, and its next merge is a tick.
        commit_edit(&home(&hasty), Edit::put(key(0), "just now"));
        until("the depot merged its own commit", || commits(&hasty) > before).await;
        link(&running(&depot), &node);
        let has_it = || text(&hasty.snapshot("main").unwrap(), &key(1)).is_some_and(|it| it == "lost");
        until("the depots had the commit", || has_it() && is_level(&depot, &hasty)).await;
    });
}
