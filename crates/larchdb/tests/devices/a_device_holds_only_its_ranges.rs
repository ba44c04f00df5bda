//! A device equals its ranges of the mainline that it names, works there as a van does, and answers for no other key.
#![allow(clippy::unwrap_used)]

use larchdb::sync::CloneOptions;
use larchdb::{Choice, Coverage, Edit, ErrorKind, Goal, KeyRange, Replica, Role};

use crate::support::*;

pub fn keys(numbers: std::ops::Range<usize>) -> Coverage {
    KeyRange::from(key(numbers.start)..key(numbers.end)).into()
}

pub fn device(fleet: &Fleet, name: &str, only: &Coverage) -> Replica {
    let (invitation, dir) = (fleet.depot.invite(name, Role::Van).unwrap(), fleet.dir.path().join(name));
    Replica::clone_only(&fleet.served.address, dir, &invitation, only, CloneOptions::default()).unwrap()
}

/// Promise 9, for a `full` replica that has the mainline which the device names.
#[track_caller]
pub fn assert_is_a_slice(device: &Replica, full: &Replica) {
    let slice = main_of(device);
    let mut whole = states(&full.snapshot(&slice.origin().mainline.to_string()).unwrap());
    whole.retain(|key, _| slice.coverage().unwrap().contains(key));
    assert!(states(&slice) == whole);
}

#[track_caller]
fn assert_not_held<T>(outcome: larchdb::Result<T>) {
    assert_eq!(outcome.err().map(|error| error.kind()), Some(ErrorKind::NotHeld));
}

fn has(replica: &Replica, number: usize, value: &str) -> bool {
    states(&main_of(replica)).get(key(number).as_bytes()) == Some(&vec![Some(value.to_owned().into())])
}

#[test]
fn its_commits_are_ordinary_and_its_conflicts_resolve() {
    let fleet = Fleet::with_keys(20_000);
    let (tablet, van) =
        (device(&fleet, "tablet", &keys(100..6000).union(&keys(9000..9010))), fleet.van("van"));
    assert_eq!(main_of(&tablet).len(), 5910);
    let long = noise(1, 9000);
    home(&tablet)
        .save([Edit::put(key(100), long.clone()), Edit::delete(key(101)), Edit::put(key(9001), "t")])
        .unwrap();
    home(&van).save([100, 102, 15_000].map(|it| Edit::put(key(it), noise(it, 9000)))).unwrap();
    home(&fleet.depot).put(key(15_000), noise(2, 9000)).unwrap();
    fleet.sync(&van);
    let synced = fleet.sync(&tablet);
    assert!(
        synced.is_same_mainline && synced.commits_waiting == 0 && synced.commits_gained == 3,
        "{synced:?}"
    );
    assert_eq!(synced.mainline, main_of(&fleet.depot).origin().mainline);
    assert_is_a_slice(&tablet, &fleet.depot);
    assert_eq!([&tablet, &fleet.depot].map(|it| main_of(it).conflict_count()), [1, 2]);

    home(&tablet).resolve(KeyRange::ALL, &Choice::Author("tablet".into())).unwrap();
    let mistake = {
        home(&tablet).commit("Resolve").unwrap();
        commit_edit(&home(&tablet), Edit::put(key(9001), "wrong"))
    };
    fleet.sync(&tablet);
    home(&tablet).revert(&mistake.short()).unwrap();
    home(&tablet).put(key(9002), "undone").unwrap();
    home(&tablet).undo().unwrap();
    fleet.sync(&tablet);
    fleet.sync(&van);
    let main = main_of(&van);
    assert_eq!((main.get(key(100)).unwrap().unwrap(), main.conflict_count()), (long.into(), 1));
    assert!(text(&main, &key(101)).is_none() && has(&van, 9001, "t") && has(&van, 9002, "value 9002"));
    assert_is_a_slice(&tablet, &van);
    assert!(main_of(&tablet).log().unwrap().all(|it| it.unwrap().summary.author == "tablet"));
    assert_eq!(main_of(&tablet).history(key(9001)).unwrap().commits_not_here, 3);
    assert_eq!(tablet.history_from(&fleet.served.address, key(9001)).unwrap().writes.len(), 4);
    assert!(tablet.verify().unwrap().damaged.is_empty());
}

#[test]
fn no_key_that_it_lacks_is_called_absent_or_written() {
    let fleet = Fleet::with_keys(100);
    let tablet = device(&fleet, "tablet", &keys(10..20).union(&keys(30..40)));
    let (branch, version) = (home(&tablet), main_of(&tablet));
    let across = || KeyRange::from(key(15)..key(35));
    assert_not_held(version.get(key(20)));
    assert_not_held(version.contains("no such key anywhere"));
    assert_not_held(version.state(key(9)));
    assert_not_held(version.prove(key(9)));
    assert_not_held(version.history(key(9)));
    assert_not_held(version.count(across()));
    assert_not_held(version.range(across()).next().unwrap());
    assert_not_held(version.cursor(across(), true).advance());
    assert_not_held(version.for_each(across(), |_, _| ()));
    assert_not_held(version.conflicts(across()).next().unwrap());
    assert_not_held(version.diff(&version, across()).next().unwrap());
    assert_not_held(branch.save([Edit::put(key(10), "with it"), Edit::put(key(20), "new")]));
    assert_not_held(branch.delete(key(20)));
    assert_not_held(branch.replace([Ok(Edit::put(key(10), "alone"))]));
    assert_not_held(branch.transaction(|it| it.get(key(20)).map(drop)));
    assert_eq!(branch.snapshot().unwrap().root(), version.root());
    let parts = version.split(KeyRange::ALL, 7).unwrap().map(|part| version.count(part.unwrap()).unwrap());
    assert_eq!((version.range(KeyRange::ALL).count(), parts.sum()), (20, 20u64));
}

#[test]
fn no_full_replica_takes_a_slice_for_mainline() {
    let fleet = Fleet::with_keys(100);
    let (van, other) = (fleet.van("van"), device(&fleet, "other", &keys(0..5)));
    home(&fleet.depot).put(key(11), "newer than the van's").unwrap();
    let tablet = device(&fleet, "tablet", &keys(10..20));
    let (served, before) = (serve(&tablet, &[]), main_of(&van).root());
    assert_eq!(van.sync(&served.address).unwrap_err().kind(), ErrorKind::Invalid);
    assert_eq!(other.sync(&served.address).unwrap_err().kind(), ErrorKind::Peer);
    assert_eq!(main_of(&van).root(), before);
    assert_eq!(tablet.apply_bundle(&b""[..]).unwrap_err().kind(), ErrorKind::Invalid);

    let (invitation, dir) =
        (fleet.depot.invite("seeded", Role::Van).unwrap(), fleet.dir.path().join("seeded"));
    let options = CloneOptions { seed: Some(tablet.dir().into()), ..CloneOptions::default() };
    let seeded = Replica::clone_from(&fleet.served.address, dir, &invitation, options).unwrap();
    assert_eq!((main_of(&seeded).root(), main_of(&seeded).coverage()), (main_of(&fleet.depot).root(), None));
}

#[test]
fn a_rewrite_of_all_that_it_holds_touches_nothing_else() {
    let fleet = Fleet::with_keys(100);
    let tablet = device(&fleet, "tablet", &keys(50..200_000));
    home(&tablet).import((50..100_100).map(|number| Ok(Edit::put(key(number), "new")))).unwrap();
    let commit = home(&tablet).commit("").unwrap().unwrap();
    fleet.sync(&tablet);
    assert!(!fleet.depot.show(&commit.short()).unwrap().is_bulk());
    assert!(main_of(&fleet.depot).len() == 100_100 && has(&fleet.depot, 49, "value 49"));
}

#[test]
fn a_dropped_range_loses_no_work_and_frees_its_room() {
    let fleet = Fleet::with_keys(100);
    home(&fleet.depot).save((1000..9000).map(|it| Edit::put(key(it), noise(it, 1000)))).unwrap();
    let tablet = device(&fleet, "tablet", &keys(0..10).union(&keys(1000..9000)));
    let (disk, mut watch) = (|| tablet.status().unwrap().usage.disk_bytes, tablet.watch("main").unwrap());
    let before = disk();
    tablet.create_branch("draft", "main").unwrap().put(key(1001), "drafted").unwrap();
    home(&tablet).put(key(1000), "saved").unwrap();
    tablet.scope().remove(&keys(1000..9000)).unwrap();
    fleet.sync(&tablet);
    assert!(has(&fleet.depot, 1000, "saved") && has(&tablet, 1000, "saved"));
    assert_eq!(watch.poll().unwrap().unwrap().updates(KeyRange::ALL).unwrap().count(), 1);
    drop(watch);

    home(&tablet).merge("draft").unwrap();
    tablet.delete_branch("draft").unwrap();
    fleet.sync(&tablet);
    assert!(has(&fleet.depot, 1001, "drafted") && main_of(&fleet.depot).len() == 8100);
    assert_eq!(tablet.scope().held().unwrap(), keys(0..10));
    assert_not_held(home(&tablet).snapshot().unwrap().get(key(1000)));
    assert!(disk() + 7_000_000 < before, "{} of {before}", disk());

    let (narrow, mut watch) = (main_of(&tablet), tablet.watch("main").unwrap());
    tablet.scope().set(&keys(5..50)).unwrap();
    fleet.sync(&tablet);
    assert_eq!(home(&tablet).snapshot().unwrap().len(), 45);
    assert_eq!(narrow.diff(&main_of(&tablet), KeyRange::ALL).count(), 0);
    assert_eq!(watch.poll().unwrap_err().kind(), ErrorKind::Expired);
    assert_is_a_slice(&tablet, &fleet.depot);
}

#[test]
fn a_local_branch_can_merge_a_later_slice() {
    let fleet = Fleet::with_keys(100);
    let tablet = device(&fleet, "tablet", &keys(0..10));
    let draft = tablet.create_branch("draft", "main").unwrap();
    draft.put(key(1), "drafted").unwrap();
    home(&fleet.depot).put(key(2), "later").unwrap();
    fleet.sync(&tablet);
    let merged = draft.merge("main").unwrap();
    assert_eq!([1, 2].map(|it| text(&merged, &key(it)).unwrap()), ["drafted", "later"]);
}

#[test]
fn its_pin_gives_it_a_delta_and_any_depot_gives_it_one_without() {
    let fleet = Fleet::with_keys(30_000);
    let (tablet, second) = (device(&fleet, "tablet", &keys(0..20_000)), fleet.join("depot-2", Role::Depot));
    let other = serve(&second, &[]);
    let edit = |day: usize| {
        home(&fleet.depot)
            .save((day..30_000).step_by(40).map(|it| Edit::put(key(it), format!("day {day}"))))
            .unwrap();
        fleet.sync(&second);
    };
    edit(1);
    let unpinned = tablet.sync(&other.address).unwrap().traffic.received;
    edit(2);
    second.integrate().unwrap();
    let named = main_of(&tablet).origin().mainline.to_string();
    second.set_settings(&larchdb::Settings { version_days: 0, change_days: 30 }).unwrap();
    eventually("the depot drops that mainline", || second.gc().is_ok() && second.snapshot(&named).is_err());
    let pinned = tablet.sync(&other.address).unwrap().traffic.received;
    assert!(unpinned < 4000 && pinned < 4000, "{unpinned} {pinned}");
    assert_is_a_slice(&tablet, &fleet.depot);
    assert!(has(&tablet, 2, "day 2"));
}

#[test]
fn a_served_device_keeps_up_and_fails_over() {
    let fleet = Fleet::with_keys(100);
    let (tablet, second) = (device(&fleet, "tablet", &keys(0..10)), fleet.join("depot-2", Role::Depot));
    let other = serve(&second, &[&fleet.served.address]);
    let _served = serve(&tablet, &[&format!("{},{}", fleet.served.address, other.address)]);
    let shows =
        |number, value: &str| text(&home(&tablet).snapshot().unwrap(), &key(number)).unwrap() == value;
    let wait = |goal| assert!(tablet.wait(goal, Some(std::time::Duration::from_secs(90))).unwrap());
    home(&fleet.depot).put(key(1), "from the depot").unwrap();
    eventually("the device has it", || shows(1, "from the depot"));
    home(&tablet).put(key(2), "from the device").unwrap();
    wait(Goal::Current);
    assert!(has(&tablet, 2, "from the device"));
    tablet.scope().add(&keys(50..60)).unwrap();
    eventually("the range comes", || home(&tablet).snapshot().unwrap().len() == 20);

    drop(fleet.served);
    home(&tablet).put(key(55), "after the loss").unwrap();
    wait(Goal::Delivered);
    eventually("the other depot merges it", || {
        has(&second, 55, "after the loss") && has(&tablet, 55, "after the loss")
    });
    assert_is_a_slice(&tablet, &second);
    assert!(has(&second, 2, "from the device"));
}

#[test]
fn work_on_a_mainline_that_a_depot_lacks_waits_for_the_depots_to_meet() {
    let fleet = Fleet::with_keys(100);
    let (tablet, second) = (device(&fleet, "tablet", &keys(0..10)), fleet.join("depot-2", Role::Depot));
    home(&tablet).put(key(1), "on a mainline that both had").unwrap();
    home(&fleet.depot).put(key(2), "lost with the depot").unwrap();
    fleet.sync(&tablet);
    home(&tablet).put(key(3), "merged only there").unwrap();
    fleet.sync(&tablet);
    commit_edit(&home(&tablet), Edit::put(key(4), "never sent"));
    let draft = tablet.create_branch("draft", "crew/tablet").unwrap();
    draft.put(key(6), "drafted").unwrap();
    home(&tablet).put(key(5), "the device's").unwrap();
    home(&second).put(key(5), "the depot's").unwrap();

    let other = serve(&second, &[]);
    let shown = home(&tablet).snapshot().unwrap().root();
    assert!(tablet.sync(&other.address).unwrap().commits_stuck > 0);
    assert_eq!(home(&tablet).snapshot().unwrap().root(), shown);
    let delays = tablet.transfers().unwrap().unwrap().delays;
    assert!(delays[0].contains("gets no news from it until depot-2 has synced with depot"), "{delays:?}");
    home(&tablet).merge("draft").unwrap();

    fleet.sync(&second);
    let synced = tablet.sync(&other.address).unwrap();
    assert!(synced.is_same_mainline && synced.commits_waiting == 0, "{synced:?}");
    assert_eq!(tablet.scope().obstacle().unwrap(), None);
    let is_whole = |replica: &Replica| {
        let expected =
            [(1, "on a mainline that both had"), (3, "merged only there"), (4, "never sent"), (6, "drafted")];
        expected.iter().all(|(number, value)| has(replica, *number, value))
            && states(&main_of(replica))[key(5).as_bytes()].len() == 2
    };
    assert!(is_whole(&second));
    assert_is_a_slice(&tablet, &second);

    fleet.sync(&second);
    assert!(fleet.sync(&tablet).is_same_mainline);
    assert!(is_whole(&tablet) && has(&tablet, 2, "lost with the depot"));
    assert_is_a_slice(&tablet, &fleet.depot);
}

#[test]
fn undo_takes_back_none_of_the_edits_that_were_given_a_footing() {
    let fleet = Fleet::with_keys(100);
    let (tablet, second) = (device(&fleet, "tablet", &keys(0..10)), fleet.join("depot-2", Role::Depot));
    home(&fleet.depot).put(key(0), "lost with the depot").unwrap();
    fleet.sync(&tablet);
    commit_edit(&home(&tablet), Edit::put(key(1), "saved"));
    (2..4).for_each(|number| drop(home(&tablet).put(key(number), "saved").unwrap()));
    second.revoke(fleet.depot.name()).unwrap();
    let other = serve(&second, &[]);
    tablet.sync(&other.address).unwrap();
    home(&tablet).put(key(4), "later").unwrap();
    home(&tablet).undo().unwrap();
    assert!(home(&tablet).undo().is_err());
    tablet.sync(&other.address).unwrap();
    assert!((1..4).all(|number| has(&second, number, "saved")) && has(&second, 4, "value 4"));
}

#[test]
fn a_merge_that_has_been_sent_cannot_be_undone() {
    let fleet = Fleet::with_keys(100);
    let (tablet, van) = (device(&fleet, "tablet", &keys(0..10)), fleet.van("van"));
    tablet.create_branch("try", "main").unwrap().put(key(1), "merged").unwrap();
    home(&tablet).merge("try").unwrap();
    tablet.sync(&serve(&van, &[]).address).unwrap();
    assert!(home(&tablet).undo().is_err());
    fleet.sync(&van);
    fleet.sync(&tablet);
    assert!(has(&tablet, 1, "merged"));
}

#[test]
fn a_van_proves_its_slices_and_carries_its_commits() {
    let fleet = Fleet::with_keys(20_000);
    let (tablet, van, stale) =
        (device(&fleet, "tablet", &keys(100..6000)), fleet.van("van"), fleet.van("stale"));
    for (seed, replica) in [&van, &fleet.depot].into_iter().enumerate() {
        home(replica).save([200, 7000].map(|it| Edit::put(key(it), noise(seed, 9000)))).unwrap();
    }
    fleet.sync(&van);
    let (in_the_van, behind) = (serve(&van, &[]), serve(&stale, &[]));
    for value in ["first", "second"] {
        home(&tablet).put(key(100), value).unwrap();
        assert!(tablet.sync(&in_the_van.address).unwrap().is_same_mainline);
    }
    assert_eq!(main_of(&tablet).conflict_count(), 1);
    assert_eq!(tablet.transfers().unwrap().unwrap().work, larchdb::Whereabouts::WithVan);
    fleet.sync(&van);
    assert_eq!(tablet.sync(&in_the_van.address).unwrap().commits_waiting, 0);
    assert!(has(&fleet.depot, 100, "second") && has(&tablet, 100, "second"));

    assert!(!tablet.sync(&behind.address).unwrap().is_same_mainline);
    home(&tablet).put(key(101), "on a mainline that it lacks").unwrap();
    assert_eq!(tablet.sync(&behind.address).unwrap_err().kind(), ErrorKind::Peer);
    assert!(has(&tablet, 100, "second"));
    assert_is_a_slice(&tablet, &fleet.depot);
}

#[test]
fn a_backup_takes_its_place_and_its_key_can_be_replaced() {
    let fleet = Fleet::with_keys(100);
    let tablet = device(&fleet, "tablet", &keys(0..10));
    home(&tablet).put(key(1), "before the backup").unwrap();
    let copy = tablet.back_up_anywhere(fleet.dir.path().join("backup")).unwrap();
    home(&tablet).put(key(1), "after it").unwrap();
    fleet.sync(&tablet);
    home(&copy).put(key(2), "on the copy").unwrap();
    let invitation = fleet.depot.invite_keeping_old_key("tablet", Role::Van).unwrap();
    let copy = copy.rekey_from(&fleet.served.address, &invitation).unwrap();
    assert!(has(&copy, 1, "after it") && has(&copy, 2, "on the copy"));
    assert_is_a_slice(&copy, &fleet.depot);
}

#[test]
fn a_device_can_join_a_fleet_that_has_no_data() {
    let fleet = Fleet::with_keys(0);
    let tablet = device(&fleet, "tablet", &keys(0..10));
    assert_not_held(main_of(&tablet).get(key(10)));
    home(&tablet).put(key(1), noise(1, 300_000)).unwrap();
    fleet.sync(&tablet);
    assert_eq!(main_of(&tablet).len(), 1);
    assert_is_a_slice(&tablet, &fleet.depot);
}

#[test]
fn a_depot_mends_its_keys_and_it_mends_its_own_ledger() {
    let fleet = Fleet::with_keys(100);
    home(&fleet.depot).save((1000..3000).map(|it| Edit::put(key(it), noise(it, 500)))).unwrap();
    let dir = device(&fleet, "tablet", &keys(1100..2900)).dir().to_owned();
    Replica::open(&dir).unwrap().gc().unwrap();
    let named = main_of(&fleet.depot).origin().mainline.0.0;
    let segments = std::collections::BTreeSet::from_iter(
        dir.join("segments").read_dir().unwrap().map(|it| it.unwrap().path()),
    );
    for path in segments {
        let mut bytes = std::fs::read(&path).unwrap();
        if let Some(first) = bytes.windows(32).position(|it| it == named) {
            bytes[first..][..32].fill(0);
            std::fs::write(path, bytes).unwrap();
            break;
        }
    }
    let tablet = Replica::open(&dir).unwrap();
    assert_eq!(tablet.snapshot("main").unwrap_err().kind(), ErrorKind::Damaged);
    fleet.sync(&tablet);
    assert_is_a_slice(&tablet, &fleet.depot);

    tablet.gc().unwrap();
    drop(tablet);
    damage::damage_nodes(&dir);
    let tablet = Replica::open(&dir).unwrap();
    assert!(!tablet.verify().unwrap().damaged.is_empty());
    assert!(tablet.repair(&fleet.served.address).unwrap().damaged.is_empty());
    assert_is_a_slice(&tablet, &fleet.depot);
}

#[test]
fn a_new_van_works_at_once_and_becomes_full() {
    let fleet = Fleet::with_keys(45_000);
    let (invitation, dir) = (fleet.depot.invite("van", Role::Van).unwrap(), fleet.dir.path().join("van"));
    let (neighbour, second) = (fleet.van("neighbour"), fleet.join("depot-2", Role::Depot));
    let van = Replica::clone_first(
        &fleet.served.address,
        dir,
        &invitation,
        &keys(30_000..30_100),
        Default::default(),
    )
    .unwrap();
    assert_eq!(van.scope().remove(&keys(30_000..30_001)).unwrap_err().kind(), ErrorKind::Invalid);
    for value in ["early", "later"] {
        home(&van).put(key(30_000), value).unwrap();
        fleet.sync(&van);
    }
    assert_eq!(main_of(&van).len(), 100);
    van.create_branch("draft", "main").unwrap().put(key(30_001), "drafted").unwrap();
    let served = serve(&van, &[&fleet.served.address]);
    eventually("it holds every key", || van.scope().held().unwrap() == Coverage::all());
    assert_not_held(van.snapshot("draft").unwrap().get(key(1)));
    home(&van).merge("draft").unwrap();
    van.delete_branch("draft").unwrap();
    eventually("it is a full van", || !van.scope().is_partial().unwrap());

    home(&van).put(key(1), "as a full van").unwrap();
    assert!(van.wait(Goal::Current, Some(std::time::Duration::from_secs(90))).unwrap());
    assert!(has(&van, 1, "as a full van") && has(&van, 30_000, "later") && has(&van, 30_001, "drafted"));
    let log = |replica: &Replica| Vec::from_iter(main_of(replica).log().unwrap().map(|it| it.unwrap().id));
    assert_eq!(log(&van), log(&fleet.depot));
    assert!(van.gc().is_ok() && van.verify().unwrap().damaged.is_empty());

    // It serves mainline now, and is the second copy of the commits that it made as a device.
    drop(fleet.served);
    neighbour.sync(&served.address).unwrap();
    drop(served);
    let other = serve(&second, &[]);
    van.sync(&other.address).unwrap();
    assert_eq!([&neighbour, &second].map(|it| main_of(it).root()), [main_of(&van).root(); 2]);
}

#[test]
fn a_new_van_that_has_begun_work_can_finish_from_a_seed() {
    let fleet = Fleet::with_keys(100);
    home(&fleet.depot).save((100..1100).map(|it| Edit::put(key(it), noise(it, 500)))).unwrap();
    let (disk, file) = (fleet.van("disk"), fleet.dir.path().join("bundle"));
    disk.write_bundle(&larchdb::bundle::Scope::Whole, std::fs::File::create(&file).unwrap()).unwrap();
    for (name, seed) in [("from-disk", disk.dir().to_owned()), ("from-file", file)] {
        let (invitation, dir) = (fleet.depot.invite(name, Role::Van).unwrap(), fleet.dir.path().join(name));
        let address = &fleet.served.address;
        let van = Replica::clone_first(address, &dir, &invitation, &keys(0..10), Default::default()).unwrap();
        home(&van).put(key(1), name).unwrap();
        home(&fleet.depot).put(key(50), name).unwrap();
        let finish = |address: &str, seed| {
            Replica::clone_from(address, &dir, &invitation, CloneOptions { seed: Some(seed), observer: None })
        };
        assert!(finish(address, fleet.dir.path().join("nothing")).is_err());
        assert_eq!(van.scope().wanted().unwrap(), keys(0..10));
        // The seed stays though the sync fails.
        van.pause().unwrap();
        assert!(finish(address, seed).is_err());
        van.resume().unwrap();
        let synced = fleet.sync(&van);
        assert!(synced.traffic.received < 50_000, "{synced:?}");
        assert!(has(&van, 1, name) && main_of(&van).root() == main_of(&fleet.depot).root());
        let _served = serve(&van, &[address]);
        eventually("it is a full van", || !van.scope().is_partial().unwrap());
    }
}

#[test]
fn a_commit_comes_back_for_the_van_that_built_on_it() {
    for device_saw_the_fix in [false, true] {
        let fleet = Fleet::with_keys(100);
        let (van, tablet) = (fleet.van("van"), device(&fleet, "tablet", &keys(0..200)));
        let restored = fleet.depot.back_up_anywhere(fleet.dir.path().join("backup")).unwrap();
        van.create_branch("old", "main").unwrap().put(key(9), "late").unwrap();
        home(&van).put(key(1), "the van's").unwrap();
        fleet.sync(&van);
        fleet.sync(&tablet);
        // With a lower commit that the device had not seen, only the van can supply the ledger that it names.
        if device_saw_the_fix {
            home(&van).merge("old").unwrap();
            fleet.sync(&van);
        }
        home(&tablet).save([2, 3, 4, 150].map(|it| Edit::put(key(it), "the device's"))).unwrap();
        fleet.sync(&tablet);
        fleet.sync(&van);
        home(&van).save([Edit::put(key(2), "fixed"), Edit::delete(key(150))]).unwrap();
        fleet.sync(&van);
        if device_saw_the_fix {
            fleet.sync(&tablet);
        }

        drop(fleet.served);
        let served = serve(&restored, &[]);
        tablet.sync(&served.address).unwrap();
        assert!(has(&restored, 150, "the device's") && tablet.tags().unwrap().is_empty());
        home(&tablet).put(key(4), "saved since").unwrap();
        tablet.scope().set(&keys(50..60)).unwrap();
        tablet.sync(&served.address).unwrap();
        eventually("the van's work merges", || {
            tablet.sync(&served.address).unwrap();
            van.sync(&served.address).unwrap().commits_waiting == 0
        });
        assert!(
            has(&restored, 2, "fixed")
                && has(&restored, 3, "the device's")
                && has(&restored, 4, "saved since")
        );
        assert_eq!((text(&main_of(&restored), &key(150)), main_of(&restored).conflict_count()), (None, 0));
        assert_eq!(tablet.scope().held().unwrap(), keys(50..60));
    }
}

#[test]
fn work_merges_though_a_van_shows_the_depot_the_mainline_that_it_has_lost() {
    let fleet = Fleet::with_keys(100);
    let tablet = device(&fleet, "tablet", &keys(0..10));
    let restored = fleet.depot.back_up_anywhere(fleet.dir.path().join("backup")).unwrap();
    // Their commits have one height, so the mainline between them is no lower part of a later one.
    for (crew, number) in [(fleet.van("early"), 2), (fleet.van("late"), 3)] {
        home(&crew).put(key(50 + number), "lost").unwrap();
        fleet.sync(&crew);
        fleet.sync(&tablet);
        home(&tablet).put(key(number), "the device's").unwrap();
    }
    fleet.sync(&tablet);
    // With no seed it might come by steps, and so have that mainline.
    let (invitation, dir) = (fleet.depot.invite("van", Role::Van).unwrap(), fleet.dir.path().join("van"));
    let options = CloneOptions { seed: Some(fleet.depot.dir().into()), ..CloneOptions::default() };
    let van = Replica::clone_from(&fleet.served.address, dir, &invitation, options).unwrap();
    drop(fleet.served);
    let served = serve(&restored, &[]);
    let _linked = serve(&van, &[&served.address]);
    eventually("the van has linked", || restored.members().unwrap().iter().any(|it| it.name == "van"));
    tablet.sync(&served.address).unwrap();
    assert!(has(&restored, 2, "the device's"));
}

#[test]
fn it_resolves_no_split_whose_children_it_lacks() {
    let fleet = Fleet::with_keys(100);
    for (van, child) in [(fleet.van("a"), key(5) + "/east"), (fleet.van("b"), "elsewhere".into())] {
        home(&van).supersede([key(5)], [(child, "part")]).unwrap();
        fleet.sync(&van);
    }
    let tablet = device(&fleet, "tablet", &keys(0..10));
    assert_not_held(home(&tablet).resolve(KeyRange::ALL, &Choice::Author("a".into())));
    home(&fleet.depot).resolve(KeyRange::ALL, &Choice::Author("a".into())).unwrap();
    fleet.sync(&tablet);
    assert!(main_of(&tablet).leftovers().unwrap().is_empty());
}

#[test]
fn a_sync_repeats_neither_its_ranges_nor_its_own_edits() {
    let fleet = Fleet::with_keys(1000);
    let ranges = (0..300).fold(Coverage::default(), |so_far, it| so_far.union(&keys(3 * it..3 * it + 2)));
    let (tablet, second) = (device(&fleet, "tablet", &ranges), fleet.join("depot-2", Role::Depot));
    fleet.sync(&tablet);
    home(&tablet).put(key(0), noise(1, 20_000)).unwrap();
    let traffic = fleet.sync(&tablet).traffic;
    assert!(traffic.sent < 23_000 && traffic.received < 3000, "{traffic:?}");
    assert_is_a_slice(&tablet, &fleet.depot);

    // A depot with no pin has the ranges spelt out.
    fleet.sync(&second);
    home(&tablet).put(key(1), "elsewhere").unwrap();
    tablet.sync(&serve(&second, &[]).address).unwrap();
    assert!(has(&second, 1, "elsewhere") && has(&tablet, 1, "elsewhere"));
}

#[test]
fn edits_that_were_reverted_or_rejected_do_not_return_by_way_of_another_depot() {
    for is_rejected in [false, true] {
        let fleet = Fleet::with_keys(100);
        let (tablet, second) = (device(&fleet, "tablet", &keys(0..10)), fleet.join("depot-2", Role::Depot));
        home(&fleet.depot).put(key(0), "only on the first depot").unwrap();
        fleet.sync(&tablet);
        let hold = |members: &[&str]| {
            let members = members.iter().map(|&name| name.into()).collect();
            fleet.depot.review().set_policy(larchdb::ReviewPolicy { members, ..Default::default() }).unwrap()
        };
        hold(if is_rejected { &["tablet"] } else { &[] });
        home(&tablet).save([1, 2].map(|it| Edit::put(key(it), "slip"))).unwrap();
        let slip = home(&tablet).commit("").unwrap().unwrap();
        fleet.sync(&tablet);
        match is_rejected {
            true => drop(crate::review::a_decision_takes_back_just_what_was_meant::reject_saves(
                &fleet.depot,
                "0",
            )),
            false => drop(home(&fleet.depot).revert(&slip.short()).unwrap()),
        }
        hold(&[]);
        fleet.sync(&tablet);
        home(&tablet).put(key(2), "good").unwrap();
        fleet.sync(&tablet);
        tablet.sync(&serve(&second, &[]).address).unwrap();
        assert!(has(&second, 1, "value 1"));
        fleet.sync(&second);
        second.integrate().unwrap();
        assert!(has(&second, 1, "value 1") && has(&second, 2, "good"), "{is_rejected}");
    }
}
