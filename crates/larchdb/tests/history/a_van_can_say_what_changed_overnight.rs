//! The evening's mainline stays readable, however many steps the night has and whatever they delete.
#![allow(clippy::unwrap_used)]

use crate::cli_support;
use crate::http_support;
use crate::support;

use std::sync::Arc;

use cli_support::Scratch;
use larchdb::{Edit, Environment, Error, Replica, Settings};
use support::*;

fn hours_later(van: &Replica, hours: u64) -> Replica {
    let usual = Environment::default();
    let later = (usual.clock)() + hours * 3600;
    Replica::open_in(Environment { clock: Arc::new(move || later), ..usual }, van.dir()).unwrap()
}

fn counts(van: &Replica) -> [u64; 3] {
    let night = van.status().unwrap().overnight.unwrap();
    [night.commits, night.edits, night.deleted]
}

#[test]
fn through_more_steps_than_a_van_keeps_and_a_wipe() {
    let fleet = Fleet::with_keys(2000).without_review();
    let (van, crew) = (fleet.van("van-1"), fleet.van("van-2"));
    let evening = |van: &Replica| van.snapshot("main@evening").map(|it| it.root());
    let work = |van: &Replica, edits: Vec<Edit>| {
        home(&crew).save(edits).unwrap();
        fleet.sync(&crew);
        fleet.sync(van);
        van.gc().unwrap();
    };
    let first = main_of(&van).root();
    assert_eq!((van.status().unwrap().overnight, evening(&van).unwrap()), (None, first));
    (0..70).for_each(|step| work(&van, vec![Edit::put(key(step), "new")]));
    work(&van, (0..1500).map(|n| Edit::delete(key(n))).collect());
    work(&hours_later(&van, 11), vec![Edit::put(key(0), "late")]);
    assert_eq!((counts(&van), evening(&van).unwrap()), ([72, 1571, 1500], first));

    let second = main_of(&van).root();
    work(&hours_later(&van, 23), vec![Edit::put(key(1), "next night")]);
    hours_later(&van, 24 * 7).gc().unwrap();
    assert_eq!((counts(&van), evening(&van).unwrap()), ([1, 1, 0], second));

    van.set_settings(&Settings { version_days: 0, change_days: 0 }).unwrap();
    van.gc().unwrap();
    assert!(matches!(evening(&van), Err(Error::NotRetained(_))));
    assert_eq!(counts(&van), [1, 1, 0]);
}

#[test]
fn on_the_command_line() {
    let larch = Scratch::with_depot();
    larch.ok("put old value");
    let (_server, address) = larch.serve("depot");
    larch.add_van("van-1", &address);
    larch.ok("delete old");
    larch.ok(&format!("-C van-1 sync {address}"));
    assert!(larch.ok("-C van-1 status").contains("1 commit, 1 edit, 1 deletion"));
    assert_eq!(larch.json("-C van-1 status")[0]["mainline"]["overnight"]["deleted"], 1);
    assert!(larch.ok("-C van-1 diff main@evening main").starts_with("- old"));
}

#[test]
fn over_http() {
    let fleet = Fleet::with_keys(3);
    let van = fleet.van("van-1");
    let served = http_support::Served::of(van.clone(), tempfile::tempdir().unwrap());
    let mainline = || served.client.ok("GET /v1/status").json()["mainline"].clone();
    let changed = || served.client.ok("GET /v1/diff?old=main@evening&new=main").column("key");
    let evening = mainline();
    assert!(evening["overnight"].is_null() && changed().is_empty());

    home(&van).save([Edit::put("added", "new"), Edit::delete(key(0))]).unwrap();
    fleet.sync(&van);
    let night = &mainline()["overnight"];
    assert_eq!(["commits", "edits", "deleted"].map(|name| night[name].as_u64()), [1, 2, 1].map(Some));
    assert_eq!(night["evening"], evening["id"]);
    assert_eq!(changed().len(), 2);
    served.client.call("GET /v1/value?key=added&at=main@evening").is(404);
    assert_eq!(served.client.ok("GET /v1/value?key=added&at=main").text(), "new");
}
