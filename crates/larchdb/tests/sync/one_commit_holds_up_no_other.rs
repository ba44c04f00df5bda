//! A commit that a depot cannot merge is set aside and named, and other crews' work goes on.
#![allow(clippy::unwrap_used)]

use larch_store::MemoryDisk;
use larchdb::{Edit, ErrorKind, PolicyChange, Replica};

use crate::support::damage::ruin_every_copy;
use crate::support::*;

#[test]
fn when_its_edits_rewrite_more_than_fits() {
    fill_the_disk_with_one_crews_commit(0, None);
}

/// So it seems if another program has filled the disk for a moment, or a quota or the inodes have run out.
#[test]
fn when_room_comes_back_and_the_free_bytes_hardly_show_it() {
    fill_the_disk_with_one_crews_commit(1 << 40, Some(64 << 20));
}

fn fill_the_disk_with_one_crews_commit(unusable: u64, more_room: Option<u64>) {
    let (disk, dir) = (MemoryDisk::new(), tempfile::tempdir().unwrap());
    let depot = in_memory(&disk);
    home(&depot).save((0..90_000).map(|it| Edit::put(key(it), noise(it, 400)))).unwrap();
    depot.integrate().unwrap();
    let fleet = Fleet { served: serve(&depot, &[]), depot, dir };
    let [wide, other] = ["wide", "other"].map(|name| fleet.van(name));
    fleet.depot.gc().unwrap();
    let capacity = disk.used_bytes() + (24 << 20);
    disk.set_capacity(Some(capacity));
    disk.overstate_free_bytes(unusable);

    home(&wide).save((0..90_000).step_by(9).map(|it| Edit::put(key(it), "resurveyed"))).unwrap();
    assert_eq!(fleet.sync(&wide).commits_stuck, 1);
    home(&other).put("note", "seen").unwrap();
    assert_eq!(fleet.sync(&other).commits_stuck, 0);
    assert_eq!(text(&main_of(&other), "note").unwrap(), "seen");
    assert!(fleet.depot.status().unwrap().waiting[0].failure.as_ref().unwrap().contains("full"));

    disk.set_capacity(more_room.map(|more| capacity + more));
    eventually("it has merged", || main_of(&fleet.depot).get(key(9)).unwrap().unwrap() == "resurveyed");
}

#[test]
fn when_it_needs_something_that_is_damaged() {
    damage_one_crews_commit(|_| {});
}

#[test]
fn when_the_other_crew_has_undone_a_slip() {
    damage_one_crews_commit(|other| {
        home(other).save((0..3).map(|it| Edit::delete(key(it)))).unwrap();
        home(other).commit("").unwrap();
        home(other).undo().unwrap();
    });
}

fn damage_one_crews_commit(others_morning: fn(&Replica)) {
    let fleet = Fleet::with_keys(3);
    fleet.depot.review().set_policy(PolicyChange { deletes: Some(1), ..PolicyChange::default() }).unwrap();
    let vans = ["unlucky", "other"].map(|name| fleet.van(name));
    let Fleet { depot, served, dir: _dir } = fleet;
    drop(served);
    let edits = |it| Edit::put(format!("lot/{it}"), noise(it, 60));
    home(&vans[0]).save((0..3000).map(edits)).unwrap();
    others_morning(&vans[1]);
    home(&vans[1]).put("road", "gravel").unwrap();
    for van in &vans {
        // So the sync leaves the commits in the inbox.
        let _as_if_served = depot.lock_for_serving().unwrap();
        depot.sync(&serve(van, &[]).address).unwrap();
    }
    depot.gc().unwrap();
    let path = depot.dir().to_owned();
    drop(depot);
    assert!(ruin_every_copy(&path, &noise(1500, 60)) > 0);

    let depot = Replica::open(path).unwrap();
    assert_eq!(depot.integrate().unwrap_err().kind(), ErrorKind::Damaged);
    assert_eq!(text(&main_of(&depot), "road").unwrap(), "gravel");
    assert!(depot.status().unwrap().waiting[0].failure.is_some());

    let road = main_of(&depot).log().unwrap().map(Result::unwrap).find(|it| it.summary.author == "other");
    assert_eq!(text(&home(&depot).revert(&road.unwrap().id.to_string()).unwrap(), "road"), None);
}
