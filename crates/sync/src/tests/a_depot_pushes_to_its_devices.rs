//! A linked device is sent what changes in its ranges, and nothing else. Time is simulated.

use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::current;
use larch_history::Ledger;
use larch_history::deletions::KnownDeletions;
use larch_workload::Random;
use tokio::time::sleep;

use super::a_stream_is_only_a_head_start::{link, until};
use super::no_wait_lasts_for_ever::{link_to, running, simulate};
use super::support::*;
use crate::exchange::slices::{RecentCommits, is_of_own_mainline};
use crate::sync::{CloneOptions, Node, Traffic};
use crate::{Access, Coverage, Edit, Goal, KeyRange, Replica, Role};

fn keys(numbers: std::ops::Range<usize>) -> Coverage {
    KeyRange::from(key(numbers.start)..key(numbers.end)).into()
}

fn device(fleet: &Fleet, name: &str, only: &Coverage) -> Replica {
    let (invitation, dir) = (fleet.depot.invite(name, Role::Van).unwrap(), fleet.dir.path().join(name));
    Replica::clone_only(&fleet.served.address, dir, &invitation, only, CloneOptions::default()).unwrap()
}

fn linked(replica: &Replica, server: &Node) -> Node {
    let node = running(replica);
    link(&node, server);
    node
}

fn shows(replica: &Replica, number: usize, value: &str) -> bool {
    text(&home(replica).snapshot().unwrap(), &key(number)).as_deref() == Some(value)
}

fn is_a_slice(device: &Replica, depot: &Replica) -> bool {
    let (slice, mut whole) = (main_of(device), states(&main_of(depot)));
    whole.retain(|key, _| slice.coverage().unwrap().contains(key));
    states(&slice) == whole
}

fn traffic(device: &Node) -> Traffic {
    device.peer_statuses()[0].traffic
}

async fn sync_once(replica: &Replica, server: &Node) {
    Node::brief(replica, Arc::new(drop)).unwrap().exchange(link_to(replica, server)).await.unwrap();
}

#[test]
fn a_save_reaches_a_colleague_unasked_and_costs_other_devices_nothing() {
    let fleet = Fleet::with_keys(100);
    let [author, colleague, other] = [("author", 0), ("colleague", 0), ("other", 50)]
        .map(|(name, at)| device(&fleet, name, &keys(at..at + 10)));
    drop(fleet.served);
    simulate(async {
        let depot = running(&fleet.depot);
        let nodes = [&author, &colleague, &other].map(|it| linked(it, &depot));
        sleep(Duration::from_secs(3)).await;
        let (before, others_mainline) = (nodes.each_ref().map(traffic), main_of(&other).origin().mainline);
        home(&author).put(key(1), "new").unwrap();
        until("the colleague has it", || shows(&colleague, 1, "new")).await;
        until("the author knows that it has merged", || is_a_slice(&author, &fleet.depot)).await;
        sleep(Duration::from_secs(2)).await;
        // That is only its word that it is ready for the next.
        assert!(traffic(&nodes[1]).sent - before[1].sent < 32);
        assert_eq!((traffic(&nodes[2]), main_of(&other).origin().mainline), (before[2], others_mainline));
    });
}

#[test]
fn pushes_keep_a_limited_device_of_many_ranges_equal_to_its_part_of_mainline() {
    let fleet = Fleet::with_keys(3000).without_review();
    let only = Coverage::from_iter((0..30).flat_map(|it| keys(it * 100..it * 100 + 50).ranges()));
    let invitation =
        fleet.depot.invite_limited("tablet", &Access { only: Some(only.clone()), is_read_only: false });
    let (address, dir) = (&fleet.served.address, fleet.dir.path().join("tablet"));
    let tablet = Replica::clone_from(address, dir, &invitation.unwrap(), CloneOptions::default()).unwrap();
    drop(fleet.served);
    simulate(async {
        let (node, mut random) = (linked(&tablet, &running(&fleet.depot)), Random::new(1));
        let mut deleted = Vec::new();
        for turn in 0..12 {
            // Both write this key, with values so long that its conflict keeps them apart.
            let contested = |by: usize| Edit::put(key(turn * 100), noise(turn * 2 + by, 9000));
            let scattered =
                [(); 20].map(|()| Edit::put(key(random.below(1500) as usize * 2 + 1), turn.to_string()));
            deleted.push(key(turn * 100 + 2).into());
            home(&fleet.depot)
                .save(scattered.into_iter().chain([contested(0), Edit::delete(key(turn * 100 + 2))]))
                .unwrap();
            home(&fleet.depot).commit("").unwrap();
            home(&tablet).save([contested(1)]).unwrap();
            until("the two have merged", || main_of(&fleet.depot).conflict_count() == turn as u64 + 1).await;
            until("the device has the slice", || is_a_slice(&tablet, &fleet.depot)).await;
            let session = fleet.depot.session().unwrap();
            let cut_afresh = current(&session).unwrap().mainline.version.slice(&session, &only).unwrap();
            assert_eq!(
                current(&tablet.session().unwrap()).unwrap().mainline.version.roots(),
                cut_afresh.roots()
            );
        }
        let session = tablet.session().unwrap();
        let known = KnownDeletions::of(&session, Default::default()).unwrap();
        assert_eq!(known.among(&session, &deleted).unwrap().len(), 12);
        assert!(node.health().unwrap().failures.is_empty());
    });
}

#[test]
fn a_conflict_reaches_a_device_without_the_sides_that_it_has() {
    let fleet = Fleet::with_keys(10).without_review();
    let edit_all = |replica: &Replica, turn: u8| {
        home(replica)
            .save((0..10).map(|it| Edit::put(key(it), [noise(it, 500), vec![turn]].concat())))
            .unwrap();
    };
    edit_all(&fleet.depot, 0);
    fleet.depot.integrate().unwrap();
    let tablet = device(&fleet, "tablet", &keys(0..10));
    edit_all(&fleet.depot, 1);
    edit_all(&tablet, 2);
    let received = fleet.sync(&tablet).traffic.received;
    assert!(main_of(&tablet).conflict_count() == 10 && is_a_slice(&tablet, &fleet.depot));
    assert!(received < 10 * 500, "{received}");
}

#[test]
fn devices_that_name_one_unknown_ledger_share_the_search_for_it() {
    let [one, many] = [1, 12].map(|count| {
        let fleet = Fleet::with_keys(10);
        let depots = ["depot-2", "depot-3"].map(|name| fleet.join(name, Role::Depot));
        home(&fleet.depot).put(key(1), "only at the first depot").unwrap();
        fleet.depot.integrate().unwrap();
        let devices =
            Vec::from_iter((0..count).map(|it| device(&fleet, &format!("tablet-{it}"), &keys(0..10))));
        // They know the devices, so that only the search crosses their link.
        let facts =
            Vec::from_iter(fleet.depot.roster(&fleet.depot.session().unwrap()).unwrap().facts().cloned());
        depots.iter().for_each(|depot| depot.learn(facts.clone()).unwrap());
        simulate(async {
            let [second, third] = depots.each_ref().map(running);
            link(&third, &second);
            sleep(Duration::from_secs(10)).await;
            let before = traffic(&third).received;
            devices.iter().for_each(|it| _ = linked(it, &second));
            sleep(Duration::from_secs(1)).await;
            traffic(&third).received - before
        })
    });
    assert!(0 < one && many < 2 * one, "{one} grew to {many}");
}

#[test]
fn a_device_that_cannot_use_a_push_asks_instead() {
    let fleet = Fleet::with_keys(100);
    let tablet = device(&fleet, "tablet", &keys(0..10));
    drop(fleet.served);
    simulate(async {
        let depot = running(&fleet.depot);
        linked(&tablet, &depot);
        sleep(Duration::from_secs(3)).await;
        // Another process moves it on, so it no longer holds the slice that its link has.
        home(&fleet.depot).put(key(50), "elsewhere").unwrap();
        sync_once(&tablet, &depot).await;
        assert_eq!(main_of(&tablet).origin().mainline, main_of(&fleet.depot).origin().mainline);
        for value in ["first", "second"] {
            home(&fleet.depot).put(key(1), value).unwrap();
            until("the device has it", || shows(&tablet, 1, value)).await;
        }
    });
}

#[test]
fn a_device_hears_when_its_van_has_caught_up_with_it() {
    let fleet = Fleet::with_keys(100);
    let (tablet, van) = (device(&fleet, "tablet", &keys(0..10)), fleet.van("van"));
    home(&fleet.depot).put(key(50), "the van lacks this").unwrap();
    fleet.sync(&tablet);
    drop(fleet.served);
    home(&fleet.depot).put(key(1), "first").unwrap();
    simulate(async {
        let van = running(&van);
        linked(&tablet, &van);
        sleep(Duration::from_secs(10)).await;
        link(&van, &running(&fleet.depot));
        until("the device has it", || shows(&tablet, 1, "first")).await;
        home(&fleet.depot).put(key(1), "second").unwrap();
        until("the van tells it of the next", || shows(&tablet, 1, "second")).await;
    });
}

#[test]
fn a_wait_for_delivery_does_not_wait_for_a_download() {
    let fleet = Fleet::with_keys(10).without_review();
    let tablet = device(&fleet, "tablet", &keys(0..5000));
    drop(fleet.served);
    home(&fleet.depot).save((10..4000).map(|it| Edit::put(key(it), noise(it, 300)))).unwrap();
    fleet.depot.integrate().unwrap();
    tablet.set_link_rate("128kbit".parse().unwrap()).unwrap();
    simulate(async {
        linked(&tablet, &running(&fleet.depot));
        sleep(Duration::from_secs(3)).await;
        home(&tablet).put(key(1), "saved meanwhile").unwrap();
        let wait = tablet.start_wait(Goal::Delivered).unwrap();
        until("it is delivered", || wait.at_most(Duration::ZERO).unwrap()).await;
        until("it has merged", || shows(&fleet.depot, 1, "saved meanwhile")).await;
        assert_eq!(main_of(&tablet).len(), 10);
    });
}

#[test]
fn the_index_of_recent_commits_finds_each_one_that_concerns_a_device() {
    let dir = tempfile::tempdir().unwrap();
    let depot = Replica::init(dir.path().join("depot"), "depot").unwrap();
    let ledger = || current(&depot.session().unwrap()).unwrap().mainline.ledger;
    home(&depot).save((0..1000).map(|it| Edit::put(key(it), "old"))).unwrap();
    depot.integrate().unwrap();
    let (mut ledgers, mut commits) = (vec![ledger()], Vec::new());
    for turn in 0..30 {
        // A summary lists the deletions of only the short ones.
        let count = if turn % 3 == 0 { 25 } else { 1 };
        home(&depot).save((0..count).map(|it| Edit::delete(key(turn * 30 + it)))).unwrap();
        commits.push(home(&depot).commit("").unwrap().unwrap());
        depot.integrate().unwrap();
        ledgers.push(ledger());
    }
    let (recent, session, mut random) = (RecentCommits::default(), depot.session().unwrap(), Random::new(1));
    assert!(ledgers.iter().all(|&it| is_of_own_mainline(&session, it, ledgers[30]).unwrap()));
    let with_a_gap = ledgers[20].0.apply(&session, [Ok(Edit::delete(commits[3].to_bytes()))]).unwrap();
    assert!(!is_of_own_mainline(&session, Ledger(with_a_gap), ledgers[30]).unwrap());
    for _ in 0..200 {
        let [a, b, turn] = [31, 31, 30].map(|limit| random.below(limit) as usize);
        let (old, new) = (a.min(b), a.max(b));
        let found = |author, keys: &Coverage| {
            let found = recent.concerning(&session, [ledgers[old], ledgers[new]], author, keys).unwrap();
            Vec::from_iter(found.unwrap().into_iter().map(|(id, _)| id))
        };
        assert_eq!(found("depot", &Coverage::default()), commits[old..new]);
        let deleter = (old..new).contains(&turn).then_some(commits[turn]);
        assert_eq!(found("tablet", &keys(turn * 30..turn * 30 + 1)), deleter.as_slice());
    }
}
