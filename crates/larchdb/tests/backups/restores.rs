//! A replica that comes back with an old disk never overwrites or hides newer work.
#![allow(clippy::unwrap_used)]

use crate::support;

use larchdb::{Replica, State};
use support::*;

#[test]
fn a_restored_van_keeps_both_timelines() {
    let fleet = Fleet::with_keys(100);
    let van = fleet.van("van-1");
    home(&van).put(key(1), "before the copy").unwrap();
    let copy = fleet.dir.path().join("copy");
    van.back_up(&copy).unwrap();
    home(&van).put(key(2), "after the copy").unwrap();
    fleet.sync(&van);
    home(&van).put(key(1), "a night later").unwrap();
    fleet.sync(&van);

    let restored = Replica::open(&copy).unwrap();
    home(&restored).put(key(3), "after the restore").unwrap();
    fleet.sync(&restored);

    for snapshot in [main_of(&fleet.depot), home(&restored).snapshot().unwrap()] {
        assert_eq!(snapshot.state(key(1)).unwrap(), State::Settled(Some("a night later".into())));
        assert_eq!(text(&snapshot, &key(2)).unwrap(), "after the copy");
        assert_eq!(text(&snapshot, &key(3)).unwrap(), "after the restore");
    }
}

#[test]
fn vans_give_a_restored_depot_back_what_it_lost() {
    let fleet = Fleet::with_keys(100);
    let vans = [fleet.van("van-1"), fleet.van("van-2")];
    let Fleet { depot, served, dir } = fleet;
    drop(served);
    copy_dir(depot.dir(), &dir.path().join("copy"));
    let served = serve(&depot, &[]);
    for (n, van) in vans.iter().chain(&vans).enumerate() {
        home(van).put(key(n), "edited").unwrap();
        van.sync(&served.address).unwrap();
    }
    let whole = main_of(&depot).origin().mainline;

    let restored = Replica::open(dir.path().join("copy")).unwrap();
    let served = serve(&restored, &[]);
    for van in &vans {
        let before = main_of(van).log().unwrap().count();
        van.sync(&served.address).unwrap();
        assert!(main_of(van).log().unwrap().count() >= before);
    }
    assert_eq!(main_of(&restored).origin().mainline, whole);
}

#[test]
fn a_commit_that_is_lost_for_good_can_be_written_off() {
    let fleet = Fleet::with_keys(100);
    let (lost, survivor) = (fleet.van("van-1"), fleet.van("van-2"));
    let second = fleet.join("depot-2", larchdb::Role::Depot);
    home(&lost).put(key(1), "lost").unwrap();
    fleet.sync(&lost);
    fleet.sync(&survivor);
    home(&survivor).put(key(2), "built on it").unwrap();

    let served = serve(&second, &[]);
    assert!(!survivor.sync(&served.address).unwrap().is_same_mainline);
    let waiting = second.status().unwrap().waiting;
    assert_eq!(text(&second.write_off(&waiting[0].needs).unwrap().main, &key(2)).unwrap(), "built on it");
    assert!(survivor.sync(&served.address).unwrap().is_same_mainline);

    lost.sync(&served.address).unwrap();
    assert_eq!(text(&main_of(&second), &key(1)).unwrap(), "lost");
}
