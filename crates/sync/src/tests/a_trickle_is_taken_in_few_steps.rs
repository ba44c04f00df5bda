//! A van that stays linked while crews come in one by one takes their work in joined steps, unless someone waits.

use std::time::Duration;

use larch_core::replica::current;
use larch_records::limits::Limits;
use tokio::time::sleep;

use super::a_stream_is_only_a_head_start::{is_level, link, until};
use super::no_wait_lasts_for_ever::{running, simulate};
use super::support::*;
use crate::sync::{CloneOptions, Node};
use crate::{Access, Edit, Goal, KeyRange, Replica};

/// Runs `after` at the end of so many commits, which come 5 s apart.
fn trickle(commits: usize, after: impl AsyncFnOnce(&Node, &Replica, &Replica)) {
    // Each step is then as sparse as a crew's day among 200 million keys.
    Limits { keys_per_parent: 1, ..Limits::REAL }.simulate();
    let fleet = Fleet::with_keys(16_100);
    let van = fleet.van("early");
    let access = Access { only: Some(KeyRange::from(..key(10)).into()), is_read_only: false };
    let (invitation, dir) =
        (fleet.depot.invite_limited("tablet", &access).unwrap(), fleet.dir.path().join("tablet"));
    let tablet =
        Replica::clone_from(&fleet.served.address, dir, &invitation, CloneOptions::default()).unwrap();
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    simulate(async {
        let node = running(&van);
        link(&node, &running(&depot));
        for commit in 0..commits {
            let edit = |n| Edit::put(key(n * 16 + commit % 16), noise(n + commit * 1000, 4));
            home(&depot).save((0..1000).map(edit)).unwrap();
            home(&depot).commit("").unwrap();
            sleep(Duration::from_secs(5)).await;
            assert!(commit >= 16 || is_level(&van, &depot), "the first steps are taken at once");
        }
        assert!(!is_level(&van, &depot));
        after(&node, &depot, &tablet).await;
        assert!(node.health().unwrap().failures.is_empty());
    });
}

#[test]
fn the_van_catches_up_once_the_fleet_is_quiet() {
    trickle(40, async |van, depot, _| {
        sleep(Duration::from_secs(60)).await;
        until("the van caught up", || is_level(van.replica(), depot)).await;
        let steps = current(&van.replica().session().unwrap()).unwrap().number;
        assert!(steps <= 25, "{steps} steps");
    });
}

#[test]
fn a_device_that_links_ends_the_rest() {
    trickle(20, async |van, depot, tablet| {
        link(&running(tablet), van);
        sleep(Duration::from_secs(16)).await;
        assert!(is_level(van.replica(), depot));
    });
}

#[test]
fn a_wait_ends_the_rest_at_once() {
    trickle(20, async |van, depot, _| {
        let _wait = van.replica().start_wait(Goal::Current).unwrap();
        sleep(Duration::from_secs(1)).await;
        assert!(is_level(van.replica(), depot));
    });
}
