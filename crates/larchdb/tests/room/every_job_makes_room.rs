//! The cache, garbage and old versions give way to every job that writes, on every kind of replica.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use larch_store::MemoryDisk;
use larchdb::bundle::{Bundle, Scope};
use larchdb::sync::{CloneOptions, clone_only_over, clone_over};
use larchdb::{Choice, Edit, Environment, ErrorKind, KeyRange, Reference, Replica, Role};

use crate::support::*;

const MIB: usize = 1 << 20;

fn leave_free(disk: &MemoryDisk, mib: usize) {
    disk.set_capacity(Some(disk.used_bytes() + (mib * MIB) as u64));
}

fn photos(replica: &Replica, count: usize) -> Vec<Reference> {
    let attach = |seed| home(replica).attach(key(100 + seed), &noise(seed, 4 * MIB)[..]).unwrap().0;
    (0..count).map(attach).collect()
}

fn write_mib(replica: &Replica, seed: usize, mib: usize) {
    home(replica).save((0..mib).map(|n| Edit::put(key(n), noise(seed * 100 + n, MIB)))).unwrap();
}

pub fn device_on(fleet: &Fleet, disk: &MemoryDisk) -> Replica {
    let environment = Environment { disk: Arc::new(disk.clone()), ..Environment::default() };
    let (invitation, only) =
        (fleet.depot.invite("tablet", Role::Van).unwrap(), KeyRange::prefix(b"parcel/").into());
    let connect = async |key| Ok(larch_net::dial(&fleet.served.address, &key).await?);
    let cloning = clone_only_over(
        environment,
        "/tablet".as_ref(),
        &invitation,
        &only,
        CloneOptions::default(),
        connect,
    );
    tokio::runtime::Runtime::new().unwrap().block_on(cloning).unwrap()
}

/// A van whose cache takes 40 MiB, and which has 2 free.
fn crowded_van(fleet: &Fleet, prepare: impl Fn(&Replica)) -> Replica {
    let (disk, cached) = (MemoryDisk::new(), photos(&fleet.depot, 10));
    let van = fleet.van_on("van", &disk);
    prepare(&van);
    van.attachments().fetch(&cached, Some(&fleet.served.address)).unwrap();
    leave_free(&disk, 2);
    van
}

#[test]
fn a_devices_cache_and_old_versions_give_way_to_mainline() {
    let (fleet, disk) = (Fleet::with_keys(3).without_review(), MemoryDisk::new());
    let cached = photos(&fleet.depot, 10);
    let tablet = device_on(&fleet, &disk);
    tablet.attachments().fetch(&cached, Some(&fleet.served.address)).unwrap();
    leave_free(&disk, 2);
    for night in 1..15 {
        write_mib(&fleet.depot, night, 4);
        fleet.sync(&tablet);
        assert!(main_of(&tablet).get(key(0)).unwrap().unwrap() == noise(night * 100, MIB));
    }
}

#[test]
fn the_cache_gives_way_to_a_bundle() {
    let fleet = Fleet::with_keys(3).without_review();
    let (van, mut request, mut reply) = (crowded_van(&fleet, |_| ()), Vec::new(), Vec::new());
    write_mib(&fleet.depot, 1, 8);
    fleet.depot.integrate().unwrap();
    van.write_bundle(&Scope::Commits, &mut request).unwrap();
    fleet
        .depot
        .write_bundle(&Scope::Reply(Box::new(Bundle::read(&request[..]).unwrap())), &mut reply)
        .unwrap();
    van.with_room(|| van.apply_bundle(&reply[..])).unwrap();
    assert_eq!(main_of(&van).root(), main_of(&fleet.depot).root());
}

#[test]
fn the_cache_gives_way_to_a_resolution() {
    let fleet = Fleet::with_keys(3).without_review();
    let van = crowded_van(&fleet, |van| {
        write_mib(van, 1, 8);
        write_mib(&fleet.depot, 2, 8);
        fleet.sync(van);
    });
    assert_eq!(home(&van).resolve(KeyRange::ALL, &Choice::Author("van".into())).unwrap().0, 8);
}

#[test]
fn garbage_gives_way_to_an_attachment() {
    let disk = MemoryDisk::new();
    let depot = in_memory(&disk);
    let failing =
        (0..40).map(|n| Ok(Edit::put(key(n), noise(n, MIB)))).chain([Ok(Edit::put("out of order", ""))]);
    assert!(home(&depot).import(failing).is_err());
    leave_free(&disk, 130);
    photos(&depot, 1);
}

#[test]
fn a_fetch_that_does_not_fit_says_so() {
    let (fleet, disk) = (Fleet::with_keys(3), MemoryDisk::new());
    let (all, from) = (photos(&fleet.depot, 8), Some(&*fleet.served.address));
    let van = fleet.van_on("van", &disk);
    van.attachments().fetch(&all[..7], from).unwrap();
    leave_free(&disk, 18);
    assert_eq!(van.attachments().fetch(&all, from).unwrap_err().kind(), ErrorKind::Disk);
}

#[test]
fn a_depots_cache_gives_way_to_a_commit() {
    let (fleet, disk) = (Fleet::with_keys(3).without_review(), MemoryDisk::new());
    let environment = Environment { disk: Arc::new(disk.clone()), ..Environment::default() };
    let (van, invitation) = (fleet.van("van"), fleet.depot.invite("depot-2", Role::Depot).unwrap());
    let connect = async |key| Ok(larch_net::dial(&fleet.served.address, &key).await?);
    let cloning = clone_over(environment, "/depot".as_ref(), &invitation, CloneOptions::default(), connect);
    let second = tokio::runtime::Runtime::new().unwrap().block_on(cloning).unwrap();
    second.attachments().fetch(&photos(&fleet.depot, 10), Some(&fleet.served.address)).unwrap();
    leave_free(&disk, 6);
    write_mib(&van, 1, 2);
    van.sync(&serve(&second, &[]).address).unwrap();
}

#[test]
fn old_versions_stay_if_their_room_could_not_help() {
    let (fleet, disk) = (Fleet::with_keys(3).without_review(), MemoryDisk::new());
    let van = fleet.van_on("van", &disk);
    for night in 0..3 {
        home(&fleet.depot).put(key(0), night.to_string()).unwrap();
        fleet.sync(&van);
    }
    leave_free(&disk, 40);
    home(&van).put(key(1), "a slip").unwrap();
    let too_much = || (0..120).map(|n| Edit::put(key(n), noise(n, MIB)));
    assert!(home(&van).save(too_much()).is_err());
    van.snapshot("main@evening").unwrap();
    // As an import does.
    assert!(van.with_room(|| home(&van).import(too_much().map(Ok))).is_err());
    van.snapshot("main@evening").unwrap();
    home(&van).undo().unwrap();
    assert_eq!(home(&van).snapshot().unwrap().root(), main_of(&van).root());
}
