//! Damage on a disk is found, is never passed on, and costs only the damaged piece.

use std::path::Path;

use larch_transfer::parcels::PIECE;
use larch_transfer::{Error, Flaw, Parcel};

use crate::rig::{MB, Replica};

fn damage(replica: &Replica, parcel: Parcel, offset: u64) {
    replica
        .disk
        .flip(&Path::new("/parcels/whole").join(parcel.id.to_string()), offset)
        .expect("a whole parcel");
}

#[tokio::test(start_paused = true)]
async fn only_the_damaged_piece_is_fetched_again() {
    // In the first piece, in a later one, and in the manifest.
    for offset in [0, 500_000, MB as u64 + 100] {
        let (depot, van) = (Replica::new("depot"), Replica::new("van"));
        let (parcel, _) = (depot.put(MB, 1), van.put(MB, 1));
        damage(&van, parcel, offset);
        let read: Vec<_> = van.shelf.blocks(parcel).unwrap().collect();
        assert!(matches!(read[..], [Err(Error::DamagedParcel(_))]) && !van.shelf.has(parcel));
        let down = van.dial_at(&depot, 2.0, 50).await;
        van.swarm.fetch(parcel, "depot").await.unwrap();
        van.assert_holds(parcel);
        assert!(down.carried() < 2 * PIECE as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_holder_is_not_taken_for_a_liar() {
    let (depot, neighbour, van) = (Replica::new("depot"), Replica::new("van-2"), Replica::new("van-1"));
    let (parcel, _) = (depot.put(MB, 1), neighbour.put(MB, 1));
    damage(&depot, parcel, 100);
    let way = || crate::rig::wire::Way::new(2.0, 50);
    let link = van.dial(&depot, way(), way()).await;
    van.dial_at(&neighbour, 2.0, 50).await;
    van.swarm.fetch(parcel, "depot").await.unwrap();
    van.assert_holds(parcel);
    assert!(!link.is_closed() && !depot.shelf.has(parcel));
}

#[tokio::test(start_paused = true)]
async fn a_parcel_removed_while_it_is_fetched_starts_again() {
    let (depot, van) = (Replica::new("depot"), Replica::new("van"));
    let parcel = depot.put(MB, 1);
    van.dial_at(&depot, 2.0, 50).await;
    let fetch = van.swarm.fetch(parcel, "depot");
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    van.shelf.remove(parcel.id).unwrap();
    fetch.await.unwrap();
    van.assert_holds(parcel);
}

#[tokio::test(start_paused = true)]
async fn a_bad_sector_is_damage_too() {
    for (offset, is_checked) in
        [0, 500_000, MB as u64 + 100].into_iter().flat_map(|at| [(at, false), (at, true)])
    {
        let (depot, van) = (Replica::new("depot"), Replica::new("van"));
        let (parcel, _) = (depot.put(MB, 1), van.put(MB, 1));
        assert_eq!(van.shelf.check(parcel).unwrap(), None);
        van.disk.spoil(&Path::new("/parcels/whole").join(parcel.id.to_string()), offset).unwrap();
        if is_checked {
            assert_eq!(van.shelf.check(parcel).unwrap(), Some(Flaw::FailedRead));
        } else {
            assert!(matches!(van.shelf.blocks(parcel).unwrap().last(), Some(Err(Error::DamagedParcel(_)))));
        }
        assert!(!van.shelf.has(parcel));
        van.dial_at(&depot, 2.0, 50).await;
        van.swarm.fetch(parcel, "depot").await.unwrap();
        van.assert_holds(parcel);
    }
}
