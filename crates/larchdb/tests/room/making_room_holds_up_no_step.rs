//! A step that may not fit on the disk waits for a collection, which must not stand in its way.
#![allow(clippy::unwrap_used)]

use crate::support;

use larch_store::{Disk, MemoryDisk};
use larchdb::{Branch, Edit, ErrorKind, Role, Settings};
use support::*;

/// It holds all that these tests write, but so little more that every large step is collected for.
fn tight_disk() -> MemoryDisk {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(100 << 20));
    disk
}

fn commit_many(branch: &Branch, count: usize) {
    branch.save((0..count).map(|n| Edit::put(key(n), format!("{n} of {count}")))).unwrap();
    branch.commit("").unwrap();
}

#[test]
fn a_depot_that_cannot_collect_a_damaged_branch_still_merges() {
    let disk = tight_disk();
    let depot = in_memory(&disk);
    commit_many(&depot.create_branch("survey", "main").unwrap(), 200_000);
    depot.gc().unwrap();
    drop(depot);
    let segments = disk.files().into_iter().filter(|path| path.starts_with("/depot/segments"));
    let (size, largest) = segments.map(|path| (disk.file_len(&path).unwrap(), path)).max().unwrap();
    (size / 4..size / 2).step_by(97).for_each(|offset| disk.flip(&largest, offset).unwrap());
    let depot = in_memory(&disk);
    assert_eq!(depot.gc().unwrap_err().kind(), ErrorKind::Damaged);

    commit_many(&home(&depot), 5_000);
    let _served = serve(&depot, &[]);
    eventually("the commit merged", || depot.status().unwrap().inbox.is_empty());
}

#[test]
fn a_van_keeps_the_mainline_where_another_depots_steps_start() {
    let fleet = Fleet::with_keys(1_000);
    let other = fleet.join("depot-2", Role::Depot);
    let van = fleet.van_on("van-1", &tight_disk());
    van.set_settings(&Settings { version_days: 0, ..van.settings().unwrap() }).unwrap();
    commit_many(&home(&van), 1);
    fleet.sync(&van);

    commit_many(&home(&other), 5_000);
    other.integrate().unwrap();
    let served = serve(&other, &[]);
    van.sync(&served.address).unwrap();
    assert_eq!(main_of(&van).root(), main_of(&other).root());
}
