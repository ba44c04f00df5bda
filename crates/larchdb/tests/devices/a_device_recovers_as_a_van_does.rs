//! Refusals, waits, full disks, damage and cut links cost a device no more than they cost a van.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use larch_store::MemoryDisk;
use larchdb::sync::{CloneOptions, clone_over};
use larchdb::{Access, Coverage, Edit, Environment, Replica, Role};

use crate::devices::a_device_holds_only_its_ranges::{assert_is_a_slice, device, keys};
use crate::devices::a_devices_commit_keeps_one_id::{back_up, commits_by, sides};
use crate::support::*;

fn on(disk: &MemoryDisk) -> Environment {
    Environment { disk: Arc::new(disk.clone()), ..Default::default() }
}

/// A fleet whose depot is on `disk`.
pub fn fleet_on(disk: &MemoryDisk, count: usize) -> Fleet {
    let depot = Replica::init_in(on(disk), "/depot".as_ref(), "depot-1").unwrap();
    home(&depot).save((0..count).map(|it| Edit::put(key(it), format!("value {it}")))).unwrap();
    Fleet { served: serve(&depot, &[]), depot, dir: tempfile::tempdir().unwrap() }
}

pub fn limited_on(fleet: &Fleet, disk: &MemoryDisk, only: Coverage) -> Replica {
    let access = Access { only: Some(only), ..Access::default() };
    let invitation = fleet.depot.invite_limited("tablet", &access).unwrap();
    let connect = async |key| Ok(larch_net::dial(&fleet.served.address, &key).await?);
    let cloning = clone_over(on(disk), "/tablet".as_ref(), &invitation, CloneOptions::default(), connect);
    tokio::runtime::Runtime::new().unwrap().block_on(cloning).unwrap()
}

/// Values of 1,000 bytes that do not compress.
pub fn survey(numbers: std::ops::Range<usize>, day: usize) -> impl Iterator<Item = Edit> {
    numbers.map(move |it| Edit::put(key(it), noise(100_000 * day + it, 1000)))
}

/// How many syncs it takes over links that are cut after so many `bytes`, while a colleague goes on editing.
pub fn syncs_over_short_links(fleet: &Fleet, member: &Replica, bytes: u64) -> Option<usize> {
    (1..=20).find(|number| {
        home(&fleet.depot).put(key(0), format!("edit {number}")).unwrap();
        member.sync(&cut_after(&fleet.served.address, [bytes; 2])).is_ok()
    })
}

#[test]
fn it_gets_news_from_a_depot_with_no_room_and_undo_frees_its_other_work() {
    for is_served in [false, true] {
        let disk = MemoryDisk::new();
        let fleet = fleet_on(&disk, 10);
        let tablet = device(&fleet, "tablet", &keys(0..10_000));
        home(&fleet.depot).put(key(2), "news").unwrap();
        home(&tablet).put(key(1), "good work").unwrap();
        home(&tablet).save(survey(10..4000, 1)).unwrap();
        disk.set_capacity(Some(disk.used_bytes() + (8 << 20)));

        let _served = is_served.then(|| serve(&tablet, &[&fleet.served.address]));
        fleet.depot.integrate().unwrap();
        if !is_served {
            assert!(tablet.sync(&fleet.served.address).unwrap_err().to_string().contains("no room"));
        }
        eventually("the news comes", || sides(&tablet, 2) == ["news"]);
        home(&tablet).undo().unwrap();
        if !is_served {
            fleet.sync(&tablet);
        }
        eventually("the good work merges", || sides(&fleet.depot, 1) == ["good work"]);
        assert_eq!(main_of(&fleet.depot).len(), 10);
    }
}

#[test]
fn it_gets_news_though_a_restored_depot_has_written_off_a_commit_that_it_bars() {
    let fleet = Fleet::with_keys(20);
    let invite = |only| fleet.depot.invite_limited("acme", &Access { only: Some(only), ..Access::default() });
    let (address, dir) = (&fleet.served.address, fleet.dir.path().join("acme"));
    let member =
        Replica::clone_from(address, dir, &invite(keys(10..20)).unwrap(), Default::default()).unwrap();
    let restored = back_up(&fleet, &fleet.depot);
    home(&fleet.depot).put(key(30), "lost").unwrap();
    let old = commit_edit(&home(&member), Edit::put(key(11), "old district"));
    fleet.sync(&member);
    fleet.depot.revoke("acme").unwrap();
    let member = member.rekey_from(address, &invite(keys(0..10)).unwrap()).unwrap();
    member.scope().add(&keys(0..10)).unwrap();
    fleet.sync(&member);
    home(&member).put(key(1), "new district").unwrap();

    let served = serve(&restored, &[]);
    assert!(member.sync(&served.address).is_ok_and(|it| it.commits_stuck > 0));
    restored.write_off(&[old]).unwrap();
    home(&restored).put(key(2), "news").unwrap();
    assert_eq!(member.sync(&served.address).unwrap().commits_stuck, 0);
    assert_eq!([sides(&member, 1), sides(&member, 2)], [["new district"], ["news"]]);
}

#[test]
fn its_server_sends_its_commits_though_later_saves_have_no_room_to_be_committed() {
    let (fleet, disk) = (Fleet::with_keys(100), MemoryDisk::new());
    let tablet = limited_on(&fleet, &disk, keys(0..100_000));
    home(&tablet).save((0..5000).map(|it| Edit::put(key(it), noise(it, 200)))).unwrap();
    commit_edit(&home(&tablet), Edit::put(key(1), "morning"));
    home(&tablet).save((2..5000).step_by(2).map(|it| Edit::put(key(it), noise(it, 2000)))).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));

    let _served = serve(&tablet, &[&fleet.served.address]);
    eventually("the commit merges", || sides(&fleet.depot, 1) == ["morning"]);
    assert_eq!(main_of(&fleet.depot).get(key(2)).unwrap().unwrap().len(), 200);
}

#[test]
fn its_server_sends_a_correction_of_unmerged_work_from_a_full_disk() {
    let (fleet, disk) = (Fleet::with_keys(0), MemoryDisk::new());
    let tablet = limited_on(&fleet, &disk, keys(0..1000));
    for day in 1..=2 {
        home(&tablet).save(survey(0..500, day)).unwrap();
        home(&tablet).commit("").unwrap();
    }
    let saved = states(&home(&tablet).snapshot().unwrap());
    tablet.gc().unwrap();
    disk.set_capacity(Some(disk.used_bytes()));

    let _served = serve(&tablet, &[&fleet.served.address]);
    eventually("both commits merge", || commits_by(&fleet.depot, "tablet") == 2);
    assert!(states(&main_of(&fleet.depot)) == saved);
}

#[test]
fn its_download_goes_on_though_mainline_moves_between_links() {
    for adds_a_range in [false, true] {
        let fleet = Fleet::with_keys(10).without_review();
        let tablet = device(&fleet, "tablet", &keys(0..if adds_a_range { 10 } else { 1000 }));
        home(&fleet.depot).save(survey(10..1000, 1)).unwrap();
        tablet.scope().add(&keys(0..1000)).unwrap();
        assert!(syncs_over_short_links(&fleet, &tablet, 300_000).is_some_and(|it| it <= 5));
        assert_eq!(main_of(&tablet).origin().mainline, main_of(&fleet.depot).origin().mainline);
        assert_is_a_slice(&tablet, &fleet.depot);
    }
}

#[test]
fn it_begins_afresh_if_the_depot_has_dropped_that_download() {
    let fleet = Fleet::with_keys(10).without_review();
    let tablet = device(&fleet, "tablet", &keys(0..1000));
    home(&fleet.depot).save(survey(10..1000, 1)).unwrap();
    assert!(tablet.sync(&cut_after(&fleet.served.address, [300_000; 2])).is_err());
    for parcel in fleet.depot.dir().join("parcels").read_dir().unwrap() {
        std::fs::remove_file(parcel.unwrap().path()).ok();
    }
    home(&fleet.depot).put(key(0), "later").unwrap();
    fleet.sync(&tablet);
    assert_eq!(sides(&tablet, 0), ["later"]);
    assert_is_a_slice(&tablet, &fleet.depot);
}

#[test]
fn it_finishes_no_vans_offer_on_a_depots_word() {
    let fleet = Fleet::with_keys(10).without_review();
    let (tablet, van) = (device(&fleet, "tablet", &keys(0..1000)), fleet.van("van"));
    let second = fleet.join("depot-2", Role::Depot);
    home(&fleet.depot).save(survey(10..1000, 1)).unwrap();
    fleet.sync(&van);
    let served = serve(&van, &[]);
    assert!(tablet.sync(&cut_after(&served.address, [300_000; 2])).is_err());
    drop(served);
    // A van can name any parcel that a depot has.
    copy_dir(&van.dir().join("parcels/."), &second.dir().join("parcels"));
    tablet.sync(&serve(&second, &[]).address).unwrap();
    assert_eq!(main_of(&tablet).len(), 10);
}

#[test]
fn after_a_restore_it_takes_its_commits_back_over_several_links() {
    const COMMITS: usize = 400;
    let fleet = Fleet::with_keys(10);
    let tablet = device(&fleet, "tablet", &keys(0..10));
    let restored = back_up(&fleet, &tablet);
    (0..COMMITS).for_each(|it| _ = commit_edit(&home(&tablet), Edit::put(key(1), it.to_string())));
    fleet.sync(&tablet);

    assert!(syncs_over_short_links(&fleet, &restored, 100_000).is_some());
    assert_eq!((commits_by(&restored, "tablet"), sides(&restored, 1)), (COMMITS, vec!["399".into()]));
    let oldest = main_of(&restored).log().unwrap().last().unwrap().unwrap().id;
    assert!(restored.show(&oldest.to_string()).unwrap().base().is_some());
}

#[test]
fn a_backlog_whose_ids_alone_outlast_a_link_crosses_it() {
    const COMMITS: usize = 3000;
    let fleet = fleet_on(&MemoryDisk::new(), 1);
    let tablet = limited_on(&fleet, &MemoryDisk::new(), keys(0..10));
    (0..COMMITS).for_each(|it| _ = commit_edit(&home(&tablet), Edit::put(key(1), it.to_string())));
    assert!(syncs_over_short_links(&fleet, &tablet, 30 * COMMITS as u64).is_some());
    assert_eq!(text(&main_of(&tablet), &key(1)).unwrap(), "2999");
}

#[test]
fn work_that_waits_at_a_depot_is_sent_once() {
    let fleet = Fleet::with_keys(10);
    let (tablet, second) = (device(&fleet, "tablet", &keys(0..1000)), fleet.join("depot-2", Role::Depot));
    home(&fleet.depot).put(key(0), "only at the first depot").unwrap();
    fleet.sync(&tablet);
    home(&tablet).save(survey(10..300, 1)).unwrap();
    let served = serve(&second, &[]);
    assert!(tablet.sync(&served.address).unwrap().traffic.sent > 290_000);
    for number in 0..3 {
        home(&tablet).put(key(1), number.to_string()).unwrap();
        let synced = tablet.sync(&served.address).unwrap();
        assert!(synced.commits_stuck > 0 && synced.traffic.sent < 20_000, "{synced:?}");
    }
    second.revoke(fleet.depot.name()).unwrap();
    assert_eq!(tablet.sync(&served.address).unwrap().commits_stuck, 0);
    assert_eq!((main_of(&second).len(), sides(&second, 1)), (300, vec!["2".into()]));
}

#[test]
fn it_uploads_none_of_the_values_that_it_takes_back_to() {
    for (is_a_wipe, has_merged) in [(true, false), (true, true), (false, true)] {
        let fleet = Fleet::with_keys(0).without_review();
        home(&fleet.depot).save(survey(0..500, 1)).unwrap();
        let tablet = device(&fleet, "tablet", &keys(0..1000));
        let before = states(&main_of(&tablet));
        match is_a_wipe {
            true => home(&tablet).save((0..500).map(|it| Edit::delete(key(it)))).unwrap(),
            false => home(&tablet).save(survey(0..500, 2)).unwrap(),
        };
        let slip = home(&tablet).commit("").unwrap().unwrap();
        if has_merged {
            fleet.sync(&tablet);
            home(&tablet).revert(&slip.short()).unwrap();
        } else {
            home(&tablet).undo().unwrap();
        }
        let sent = fleet.sync(&tablet).traffic.sent;
        assert!(sent < 50_000, "{is_a_wipe} {has_merged}: {sent}");
        assert!(states(&main_of(&fleet.depot)) == before);
    }
}

#[test]
fn a_van_that_lacks_the_commit_which_is_reverted_gets_the_values() {
    let fleet = Fleet::with_keys(0).without_review();
    home(&fleet.depot).save(survey(0..500, 1)).unwrap();
    let tablet = device(&fleet, "tablet", &keys(0..1000));
    home(&tablet).save((0..500).map(|it| Edit::delete(key(it)))).unwrap();
    let wipe = home(&tablet).commit("").unwrap().unwrap();
    fleet.sync(&tablet);
    let van = fleet.van("van");
    home(&tablet).revert(&wipe.short()).unwrap();
    tablet.sync(&serve(&van, &[]).address).unwrap();
    fleet.sync(&van);
    assert_eq!(main_of(&fleet.depot).len(), 500);
}

/// A device with a sound commit, whose damaged slice has since changed at the depot.
fn damaged_device(fleet: &Fleet, only: Option<Coverage>) -> Replica {
    let invitation = fleet.depot.invite_limited("tablet", &Access { only, ..Access::default() }).unwrap();
    let (address, dir) = (&fleet.served.address, fleet.dir.path().join("tablet"));
    home(&fleet.depot).put(key(5), noise(5, 300)).unwrap();
    let tablet = Replica::clone_only(address, &dir, &invitation, &keys(0..2000), Default::default()).unwrap();
    tablet.gc().unwrap();
    // The crew edits the damaged leaf while that is still in the cache.
    main_of(&tablet).get(key(4)).unwrap();
    assert!(damage::ruin_every_copy(&dir, &noise(5, 300)[100..140]) > 0);
    commit_edit(&home(&tablet), Edit::put(key(4), "sound work"));
    home(&tablet).put(key(1999), "a sound save").unwrap();
    drop(tablet);
    home(&fleet.depot).put(key(6), "news").unwrap();
    fleet.depot.integrate().unwrap();
    Replica::open(&dir).unwrap()
}

/// A new depot that keeps no earlier mainline, in place of the first.
fn successor(fleet: &Fleet) -> Replica {
    let depot = fleet.join("depot-2", Role::Depot);
    depot.revoke(fleet.depot.name()).unwrap();
    depot.set_settings(&larchdb::Settings { version_days: 0, ..depot.settings().unwrap() }).unwrap();
    depot.gc().unwrap();
    depot
}

#[test]
fn a_depot_that_never_served_it_mends_its_slice() {
    for only in [None, Some(keys(0..2000))] {
        let fleet = Fleet::with_keys(3000);
        let tablet = damaged_device(&fleet, only);
        let depot = successor(&fleet);
        tablet.sync(&serve(&depot, &[]).address).unwrap();
        assert_eq!(tablet.verify().unwrap().damaged, []);
        assert_eq!([sides(&depot, 4), sides(&depot, 1999)], [["sound work"], ["a sound save"]]);
        assert_is_a_slice(&tablet, &depot);
    }
}

#[test]
fn its_sound_work_goes_though_no_peer_can_mend_its_slice() {
    let fleet = Fleet::with_keys(3000);
    let restored = back_up(&fleet, &fleet.depot);
    let tablet = damaged_device(&fleet, None);
    tablet.sync(&serve(&restored, &[]).address).ok();
    restored.integrate().unwrap();
    assert_eq!([sides(&restored, 4), sides(&restored, 1999)], [["sound work"], ["a sound save"]]);
}
