//! An unfinished download is kept for as long as it makes progress.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use larch_store::{MemoryDisk, Store};
use larch_transfer::Shelf;
use larch_transfer::parcels::PIECE;
use larchdb::{Environment, Replica};

#[test]
fn a_download_is_removed_only_three_days_after_its_last_piece() {
    let (dir, day) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(20_000)));
    let today = day.clone();
    let environment =
        Environment { clock: Arc::new(move || today.load(Relaxed) * 86_400), ..Default::default() };
    let replica = Replica::init_in(environment.clone(), &dir.path().join("replica"), "depot-1").unwrap();
    let folder = dir.path().join("replica/parcels");
    let shelf = Shelf::open(environment.disk, &folder).unwrap();
    let parcel = shelf.put([Ok(vec![1; 10 * PIECE].into())].into_iter()).unwrap();
    let whole = std::fs::read(folder.join(format!("whole/{}", parcel.id))).unwrap();
    shelf.remove(parcel.id).unwrap();
    let manifest = whole.len() as u64 - parcel.bytes;
    let two_days_pass = || {
        day.fetch_add(2, Relaxed);
        replica.gc().unwrap();
        shelf.held_bytes().unwrap()
    };

    for pieces in 1..6 {
        let mut arrived = whole.clone();
        arrived[pieces * PIECE..parcel.bytes as usize].fill(0);
        std::fs::write(folder.join(format!("partial/{}-{}", parcel.id, parcel.bytes)), arrived).unwrap();
        assert_eq!(two_days_pass(), [(parcel.id, manifest + (pieces * PIECE) as u64)]);
    }
    assert_eq!(two_days_pass().len(), 1);
    assert_eq!(two_days_pass(), []);
}

#[test]
fn beside_a_server_a_whole_download_outlasts_a_moment_with_little_room() {
    let (disk, now) = (MemoryDisk::new(), Arc::new(AtomicU64::new(20_000 * 86_400)));
    let clock = now.clone();
    let environment = Environment {
        disk: Arc::new(disk.clone()),
        clock: Arc::new(move || clock.load(Relaxed)),
        ..Default::default()
    };
    let depot = Replica::init_in(environment.clone(), "/depot".as_ref(), "depot-1").unwrap();
    let shelf = Shelf::open(environment.disk.clone(), "/depot/parcels".as_ref()).unwrap();
    let parcel = shelf.put([Ok(vec![1; 8 << 20].into())].into_iter()).unwrap();
    let server = Store::open(environment.disk, "/depot".as_ref()).unwrap();
    let _minding = server.try_lock("downloads").unwrap().unwrap();
    disk.set_capacity(Some(disk.used_bytes() + (3 << 20)));

    let is_kept_after = |seconds| {
        now.fetch_add(seconds, Relaxed);
        depot.gc().unwrap();
        shelf.has(parcel)
    };
    assert_eq!([0, 10, 60].map(is_kept_after), [true, true, false]);
}
