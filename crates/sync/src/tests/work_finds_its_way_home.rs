//! Work reaches mainline by whatever way is left, and a wait for it ends. Time on lasting links is simulated.

use std::sync::Arc;
use std::time::Duration;

use larch_core::replica::Underway;
use larch_store::MemoryDisk;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use super::no_wait_lasts_for_ever::{link_to, running, simulate};
use super::support::*;
use crate::bundle::Scope;
use crate::sync::{Link, Node, Synced};
use crate::tables::{COMMITS, RESENT_TIP};
use crate::{Edit, Goal, Replica, Result, ReviewPolicy, Role, Settings};

pub fn stay_linked(from: &Node, to: &Node) {
    let (from, to) = (from.clone(), to.clone());
    tokio::spawn(async move { from.converse(link_to(from.replica(), &to)).await });
}

/// A link on which answers are slow, and `meanwhile` happens before each part of them arrives.
fn slow_link(from: &Replica, to: &Node, mut meanwhile: impl FnMut() + Send + 'static) -> Link {
    let ((near, near_wire), (far, far_wire)) = (tokio::io::duplex(1 << 16), tokio::io::duplex(1 << 16));
    let (node, far) = (to.clone(), Link::over(far, from.key()));
    tokio::spawn(async move { node.converse(far).await });
    let ((mut up, mut to_near), (mut down, mut to_far)) =
        (tokio::io::split(near_wire), tokio::io::split(far_wire));
    tokio::spawn(async move { tokio::io::copy(&mut up, &mut to_far).await });
    tokio::spawn(async move {
        let mut bytes = vec![0; 1 << 16];
        while let Ok(count @ 1..) = down.read(&mut bytes).await {
            sleep(Duration::from_millis(400)).await;
            meanwhile();
            _ = to_near.write_all(&bytes[..count]).await;
        }
    });
    Link::over(near, to.replica().key())
}

fn sync_slowly(van: &Replica, depot: &Replica, meanwhile: impl FnMut() + Send + 'static) -> Result<Synced> {
    simulate(async {
        let link = slow_link(van, &running(depot), meanwhile);
        Node::brief(van, Arc::new(drop))?.exchange(link).await
    })
}

pub async fn holds_within(seconds: u32, holds: impl Fn() -> bool) -> bool {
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
fn a_served_depot_applies_a_devices_bundle_beside_an_open_transaction() {
    let fleet = Fleet::with_keys(1);
    let invitation = fleet.depot.invite("tablet", Role::Van).unwrap();
    let (dir, only) = (fleet.dir.path().join("tablet"), crate::KeyRange::prefix(b"p/").into());
    let tablet =
        Replica::clone_only(&fleet.served.address, dir, &invitation, &only, Default::default()).unwrap();
    home(&tablet).put("p/1", "meadow").unwrap();
    let (depot, mut bundle, (done, applied)) = (fleet.depot.clone(), Vec::new(), std::sync::mpsc::channel());
    tablet.write_bundle(&Scope::Commits, &mut bundle).unwrap();
    let ended = home(&fleet.depot).transaction(|_| {
        std::thread::spawn(move || _ = done.send(depot.apply_bundle(&bundle[..]).map(drop)));
        applied.recv_timeout(Duration::from_secs(90)).unwrap()
    });
    ended.unwrap();
    eventually("it is on main", || text(&main_of(&fleet.depot), "p/1").is_some());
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
    for _ in 0..8 {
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
fn a_sync_just_after_a_fork_says_that_it_is_stuck() {
    let fleet = Fleet::with_keys(1);
    let [reader, lost] = ["van-1", "van-2"].map(|name| fleet.van(name));
    let survivor = fleet.join("depot-2", Role::Depot);
    home(&lost).put("monday", "1").unwrap();
    fleet.sync(&lost);
    fleet.sync(&reader);
    drop(fleet.served);
    commit_edit(&home(&survivor), Edit::put("tuesday", "1"));
    survivor.integrate().unwrap();
    let served = serve(&survivor, &[]);
    assert_eq!(reader.sync(&served.address).unwrap().commits_stuck, 1);
    lost.sync(&served.address).unwrap();
    assert_eq!(reader.sync(&served.address).unwrap().commits_stuck, 0);
    assert!(["monday", "tuesday"].iter().all(|key| text(&main_of(&reader), key).is_some()));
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
    let has_it = |van: &Replica| COMMITS.has(&van.session().unwrap(), &id).unwrap();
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
            let (node, tracker, mut position) = (running(&van), home(&van), 0);
            let link = slow_link(&van, &running(&fleet.depot), move || {
                position += 1;
                commit_edit(&tracker, Edit::put("position", position.to_string()));
            });
            tokio::spawn(async move { node.converse(link).await });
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

#[test]
fn a_van_gets_its_second_copy_though_it_collects_during_the_sync() {
    let fleet = Fleet::with_keys(1);
    let van = fleet.van("van-1");
    drop(fleet.served);
    van.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    let ids = ["monday", "tuesday"].map(|day| {
        let id = commit_edit(&home(&fleet.depot), Edit::put(day, "note"));
        fleet.depot.integrate().unwrap();
        let collector = van.clone();
        sync_slowly(&van, &fleet.depot, move || _ = collector.gc().unwrap()).unwrap();
        id
    });
    assert!(ids.iter().all(|id| COMMITS.has(&van.session().unwrap(), id).unwrap()));
}

#[test]
fn a_van_with_little_room_takes_a_second_copy_that_fits() {
    let (fleet, disk) = (Fleet::with_keys(1), MemoryDisk::new());
    let van = fleet.van_on("van-1", &disk);
    disk.set_capacity(Some(disk.used_bytes() + 120_000_000));
    let id = commit_edit(&home(&fleet.depot), Edit::put("scan", noise(1, 10_000_000)));
    fleet.sync(&van);
    assert!(COMMITS.has(&van.session().unwrap(), &id).unwrap());
}

#[test]
fn a_commit_is_missing_once_its_sender_lacks_it_or_is_revoked() {
    for news in ["sync", "link", "revocation"] {
        let fleet = Fleet::with_keys(1);
        let (depot, restored) = (fleet.join("depot-2", Role::Depot), fleet.join("depot-3", Role::Depot));
        fleet.sync(&depot);
        let lost = commit_edit(&home(&fleet.depot), Edit::put("lost", "1"));
        let (van, mut bundle) = (fleet.van("van-1"), Vec::new());
        fleet.sync(&van);
        home(&van).put("later", "1").unwrap();
        van.write_bundle(&Scope::Commits, &mut bundle).unwrap();
        depot.apply_bundle(&bundle[..]).unwrap();
        let sending = Underway { senders: [(lost, "depot-3".into())].into(), ..Underway::default() };
        sending.store(&depot.session().unwrap()).unwrap();
        let is_missing = || depot.status().unwrap().waiting[0].missing().eq([lost]);
        assert!(!is_missing());
        match news {
            "sync" => drop(depot.sync(&serve(&restored, &[]).address).unwrap()),
            "link" => simulate(async {
                stay_linked(&running(&depot), &running(&restored));
                holds_within(60, is_missing).await;
            }),
            _ => depot.revoke("depot-3").unwrap(),
        }
        assert!(is_missing(), "{news}");
    }
}

#[test]
fn a_refused_sync_that_is_slow_to_fetch_mainline_leaves_its_commit_free_to_undo() {
    let disk = MemoryDisk::new();
    let depot = in_memory(&disk);
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() };
    let van = fleet.van("van-1");
    drop(fleet.served);
    home(&fleet.depot).put("map", noise(2, 2 << 20)).unwrap();
    fleet.depot.write_bundle(&Scope::Commits, std::io::sink()).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + (1 << 20)));
    let id = commit_edit(&home(&van), Edit::put("scan", noise(1, 2 << 20)));
    let (watched, (tell, was_resent)) = (van.clone(), std::sync::mpsc::channel());
    let look = move || _ = tell.send(RESENT_TIP.has(&watched.session().unwrap(), &()).unwrap());
    let synced = sync_slowly(&van, &fleet.depot, look);
    assert!(matches!(synced, Err(crate::Error::Net(larch_net::Error::Refused(_)))), "{synced:?}");
    assert!(!was_resent.try_iter().any(|it| it));
    assert!(main_of(&van).contains("map").unwrap());
    home(&van).undo().unwrap();
    assert!(van.status().unwrap().inbox.iter().all(|entry| entry.id != id));
}
