//! A device with no room for its next slice still sends its attachments, and its merged commits give way.
#![allow(clippy::unwrap_used)]

use larch_store::MemoryDisk;
use larchdb::{Edit, ErrorKind, Replica};

use super::every_job_makes_room::device_on;
use crate::support::photos::{attach, has};
use crate::support::*;

const MIB: usize = 1 << 20;
const PLAN: &str = "parcel/plan";
const NEWS: &str = "parcel/news";

/// Its 48 commits each replace one value, and the disk has no room for the office's news.
fn device_full_of_its_commits(fleet: &Fleet, news: usize) -> Replica {
    let disk = MemoryDisk::new();
    let device = device_on(fleet, &disk);
    for version in 0..48 {
        commit_edit(&home(&device), Edit::put(PLAN, noise(version, MIB / 4)));
    }
    commit_edit(&home(&fleet.depot), Edit::put(NEWS, noise(100, news)));
    // Undo gives way first, and must not be what makes room later.
    for _ in 0..3 {
        disk.set_capacity(Some(disk.used_bytes()));
        device.gc().unwrap();
    }
    disk.set_capacity(Some(disk.used_bytes()));
    device
}

fn has_all_of_mainline(device: &Replica) -> bool {
    let main = main_of(device);
    main.get(NEWS).unwrap().is_some() && main.get(PLAN).unwrap() == Some(noise(47, MIB / 4).into())
}

fn saves_the_next_day(device: &Replica) -> bool {
    home(device).put("parcel/next day", noise(200, 3 * MIB)).is_ok()
}

#[test]
fn it_sends_its_attachments() {
    let (fleet, disk) = (Fleet::with_keys(1), MemoryDisk::new());
    let device = device_on(&fleet, &disk);
    let photo = attach(&device, "parcel/photo", 1);
    home(&fleet.depot).put(NEWS, noise(2, 24 * MIB)).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + MIB as u64));
    assert_eq!(device.sync(&fleet.served.address).unwrap_err().kind(), ErrorKind::Disk);
    assert!(has(&fleet.depot, &photo));
}

#[test]
fn its_commits_give_way_to_the_slice_that_shows_them_merged() {
    let fleet = Fleet::with_keys(3).without_review();
    let device = device_full_of_its_commits(&fleet, MIB);
    device.sync(&fleet.served.address).unwrap();
    assert!(has_all_of_mainline(&device) && saves_the_next_day(&device));
}

#[test]
fn they_do_so_under_serve() {
    let fleet = Fleet::with_keys(3).without_review();
    let device = device_full_of_its_commits(&fleet, MIB);
    let _served = serve(&device, &[&fleet.served.address]);
    eventually("the slice comes", || has_all_of_mainline(&device));
    eventually("the device has room again", || saves_the_next_day(&device));
}

#[test]
fn a_slice_that_cannot_fit_leaves_the_reserve_for_the_next_try() {
    let fleet = Fleet::with_keys(3).without_review();
    let device = device_full_of_its_commits(&fleet, 12 * MIB);
    let error = device.sync(&fleet.served.address).unwrap_err();
    assert!(error.kind() == ErrorKind::Disk && error.to_string().contains("was delivered"), "{error}");

    home(&fleet.depot).put(NEWS, "shorter").unwrap();
    device.sync(&fleet.served.address).unwrap();
    assert!(has_all_of_mainline(&device) && saves_the_next_day(&device));
}
