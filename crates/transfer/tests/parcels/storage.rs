//! What is put on a shelf reads back the same, at every size where the layout changes.

use bytes::Bytes;
use larch_store::MemoryDisk;
use larch_transfer::parcels::PIECE;
use larch_transfer::{Error, Parcel};

use crate::rig::{Replica, noise, shelf_on};

#[tokio::test(start_paused = true)]
async fn blocks_survive_storing_and_fetching_at_every_edge() {
    let (depot, van) = (Replica::new("depot"), Replica::new("van"));
    van.dial_at(&depot, 1000.0, 1).await;
    let edges =
        [PIECE, 2 * PIECE, PIECE / 32 * PIECE].into_iter().flat_map(|edge| [vec![edge - 4], vec![edge - 3]]);
    for lengths in edges.chain([vec![], vec![0], vec![0, 1, PIECE - 15, 0, 3 * PIECE, 7]]) {
        let blocks: Vec<Bytes> = lengths.iter().map(|&len| noise(len, 1)).collect();
        let parcel = depot.shelf.put(blocks.iter().cloned().map(Ok)).unwrap();
        assert!(!van.shelf.has(parcel));
        van.swarm.fetch(parcel, "depot").await.unwrap();
        assert!(van.shelf.blocks(parcel).unwrap().map(Result::unwrap).eq(blocks), "{lengths:?}");
        depot.shelf.remove(parcel.id).unwrap();
        van.shelf.remove(parcel.id).unwrap();
    }
    assert_eq!(van.shelf.list().unwrap(), []);
}

#[test]
fn ids_do_not_change_between_releases() {
    let blocks = [Bytes::from_static(b"larch"), vec![7; 100_000].into()];
    let parcel = shelf_on(&MemoryDisk::new()).unwrap().put(blocks.into_iter().map(Ok)).unwrap();
    assert_eq!(
        (parcel.id.to_string().as_str(), parcel.bytes),
        ("3c2275891cb4677d58f47e849f8a977c25d01cd3b12c78d8667560d4d9b2ecf0", 100_013)
    );
}

#[test]
fn a_failed_put_leaves_nothing() {
    let van = Replica::new("van");
    assert!(van.shelf.put([Ok(noise(3 * PIECE, 1)), Err(Error::Other("input".into()))].into_iter()).is_err());
    assert_eq!((van.shelf.list().unwrap(), van.disk.used_bytes()), (vec![], 0));
}

#[test]
fn another_process_may_open_and_put_in_the_middle_of_a_put() {
    let van = Replica::new("van");
    let mut inner = Vec::new();
    let blocks = (0..3).map(|seed| {
        inner.push(Replica::on("van", van.disk.process()).put(PIECE, seed));
        Ok(noise(2 * PIECE, seed))
    });
    let outer = van.shelf.put(blocks).unwrap();
    inner.into_iter().chain([outer]).for_each(|parcel| van.assert_holds(parcel));
}

#[tokio::test(start_paused = true)]
async fn a_false_size_spoils_nothing() {
    let (depot, van) = (Replica::new("depot"), Replica::new("van"));
    van.dial_at(&depot, 2.0, 50).await;
    let parcel = depot.put(100_000, 1);
    let fetch = |bytes| van.swarm.fetch(Parcel { bytes, ..parcel }, "depot");
    assert!(matches!(fetch(u64::MAX).await, Err(Error::TooLarge { .. })));
    let (short, vast, honest) = (fetch(parcel.bytes - 1), fetch(1 << 40), fetch(parcel.bytes));
    honest.await.unwrap();
    assert!(matches!((short.await, vast.await), (Err(Error::Unavailable(_)), Err(Error::Unavailable(_)))));
    van.assert_holds(parcel);
}
