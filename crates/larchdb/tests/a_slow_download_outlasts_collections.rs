//! An unfinished download is kept for as long as it makes progress.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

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
