//! Work reaches mainline by whatever way is left, and a wait for it ends. Time on lasting links is simulated.

use std::time::Duration;

use larch_store::MemoryDisk;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use super::no_wait_lasts_for_ever::{link_to, running, simulate};
use super::support::*;
use crate::bundle::Scope;
use crate::sync::{Link, Node};
use crate::{Edit, Goal, Replica, ReviewPolicy, Role};

fn stay_linked(from: &Node, to: &Node) {
    let (from, to) = (from.clone(), to.clone());
    tokio::spawn(async move { from.converse(link_to(from.replica(), &to)).await });
}

async fn holds_within(seconds: u32, holds: impl Fn() -> bool) -> bool {
    for _ in (0..seconds).take_while(|_| !holds()) {
        sleep(Duration::from_secs(1)).await;
    }
    holds()
}

#[test]
fn a_sync_merges_on_a_depot_that_is_not_served() {
    let fleet = Fleet::with_keys(1);
    let (office, van) = (fleet.join("office", Role::Depot), fleet.van("van-1"));
    home(&van).put("first", "1").unwrap();
    fleet.sync(&van);
    let synced = fleet.sync(&office);
    assert_eq!((synced.commits_gained, synced.is_same_mainline), (1, true));
    assert!(text(&main_of(&office), "first").is_some());

    commit_edit(&home(&van), Edit::put("second", "2"));
    office.sync(&serve(&van, &[]).address).unwrap();
    assert!(text(&main_of(&office), "second").is_some());
}

#[test]
fn a_depot_answers_a_vans_bundle_beside_an_open_transaction() {
    let fleet = Fleet::with_keys(1);
    let request = fleet.van("van-1").write_bundle(&Scope::Commits, Vec::new()).unwrap();
    let (depot, (done, reply)) = (fleet.depot.clone(), std::sync::mpsc::channel());
    let answer = move || done.send(depot.write_bundle(&Scope::Reply(request.into()), Vec::new()).map(drop));
    let answered = home(&fleet.depot).transaction(|_| {
        std::thread::spawn(move || _ = answer());
        reply.recv_timeout(Duration::from_secs(90)).unwrap()
    });
    answered.unwrap();
}

#[test]
fn syncs_bring_a_lost_commit_back_through_two_vans_and_then_stop_asking() {
    let fleet = Fleet::with_keys(1);
    let [near, between, far] = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    let (survivor, vans) = (fleet.join("depot-2", Role::Depot), [&far, &between, &near]);
    home(&far).put("lost", "1").unwrap();
    for van in vans {
        fleet.sync(van);
        home(van).put(van.name(), "1").unwrap();
    }
    let meet = |caller: &Replica, peer| _ = caller.sync(&serve(peer, &[]).address).unwrap();
    for _ in 0..10 {
        meet(&far, &between);
        meet(&between, &near);
        meet(&near, &survivor);
        meet(&near, &between);
        meet(&between, &far);
    }
    assert!(["lost", "van-1", "van-2", "van-3"].iter().all(|key| text(&main_of(&survivor), key).is_some()));
    assert!(vans.iter().all(|van| van.sought(&van.session().unwrap()).unwrap().is_empty()));
}

#[test]
fn work_that_a_lost_depot_held_goes_through_a_neighbour() {
    let fleet = Fleet::with_keys(1);
    fleet.depot.review().set_policy(ReviewPolicy { edits: Some(0), ..ReviewPolicy::OFF }).unwrap();
    let (van, neighbour, second) =
        (fleet.van("van-1"), fleet.van("van-2"), fleet.join("depot-2", Role::Depot));
    home(&van).put(key(0), "meadow").unwrap();
    assert_eq!(fleet.sync(&van).held.len(), 1);
    simulate(async {
        let relay = running(&neighbour);
        stay_linked(&running(&van), &relay);
        stay_linked(&relay, &running(&second));
        assert!(holds_within(300, || second.review().holds().unwrap().len() == 1).await);
    });
}

#[test]
fn a_commit_that_the_only_depot_refuses_does_not_spread_through_the_fleet() {
    let disk = MemoryDisk::new();
    let depot = in_memory(&disk);
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() };
    let vans = ["van-1", "van-2", "van-3"].map(|name| fleet.van(name));
    drop(fleet.served);
    disk.set_capacity(Some(disk.used_bytes() + (1 << 20)));
    let id = commit_edit(&home(&vans[0]), Edit::put("scan", noise(1, 2 << 20)));
    let has_it = |van: &Replica| crate::history::tables::COMMITS.has(&van.session().unwrap(), &id).unwrap();
    simulate(async {
        let (depot, nodes) = (running(&fleet.depot), vans.each_ref().map(running));
        nodes.iter().for_each(|van| stay_linked(van, &depot));
        nodes.windows(2).for_each(|pair| stay_linked(&pair[0], &pair[1]));
        assert!(holds_within(300, || has_it(&vans[1])).await);
        assert!(!holds_within(100, || has_it(&vans[2])).await);
    });
}

#[test]
fn a_wait_ends_though_the_crew_commits_while_each_answer_is_on_its_way() {
    for goal in [Goal::Delivered, Goal::Current] {
        let fleet = Fleet::with_keys(1);
        let van = fleet.van("van-1");
        drop(fleet.served);
        simulate(async {
            let (node, depot) = (running(&van), running(&fleet.depot));
            let ((near, near_wire), (far, far_wire)) =
                (tokio::io::duplex(1 << 16), tokio::io::duplex(1 << 16));
            let (near, far) = (Link::over(near, fleet.depot.key()), Link::over(far, van.key()));
            tokio::spawn(async move { node.converse(near).await });
            tokio::spawn(async move { depot.converse(far).await });
            let ((mut up, mut to_van), (mut down, mut to_depot)) =
                (tokio::io::split(near_wire), tokio::io::split(far_wire));
            tokio::spawn(async move { tokio::io::copy(&mut up, &mut to_depot).await });
            let tracker = home(&van);
            tokio::spawn(async move {
                let (mut bytes, mut position) = (vec![0; 1 << 16], 0);
                while let Ok(count @ 1..) = down.read(&mut bytes).await {
                    sleep(Duration::from_millis(400)).await;
                    position += 1;
                    commit_edit(&tracker, Edit::put("position", position.to_string()));
                    _ = to_van.write_all(&bytes[..count]).await;
                }
            });
            home(&van).put("parcel", "meadow").unwrap();
            let wait = van.start_wait(goal).unwrap();
            assert!(holds_within(120, || wait.at_most(Duration::ZERO).unwrap_or(true)).await, "{goal:?}");
            // Another wait changes nothing for the first, at any stage.
            let second = van.start_wait(goal).unwrap();
            let has_ended = || {
                assert!(
                    matches!(wait.at_most(Duration::ZERO), Err(crate::Error::Unconfirmed(_))),
                    "{goal:?}"
                );
                second.at_most(Duration::ZERO).map(|is_reached| assert!(!is_reached)).is_err()
            };
            assert!(holds_within(120, has_ended).await, "{goal:?}");
            assert!(wait.except_local().at_most(Duration::ZERO).unwrap());
        });
        fleet.depot.integrate().unwrap();
        assert!(text(&main_of(&fleet.depot), "parcel").is_some());
    }
}
