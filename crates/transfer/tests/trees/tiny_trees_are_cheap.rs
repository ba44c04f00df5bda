use larch_transfer::fetch_tree;
use larch_tree::{Edit, Hash, Tree};

use crate::rig::{NOW, ROUND_TRIP, Replica, Shape, put};

/// The newest commit of each of some crews.
fn ledger(crews: u32, changed: u32) -> impl Iterator<Item = Edit> {
    let commit = move |crew: u32| Hash::of(&(2 * crew + u32::from(crew % 40 < changed)).to_le_bytes());
    (0..crews).map(move |crew| put(format!("crew/van-{crew:04}"), commit(crew).0.to_vec()))
}

#[tokio::test(start_paused = true)]
async fn a_ledger_takes_one_round_trip_and_no_sync_at_either_end() {
    let depot = Replica::with(ledger(1500, 1));
    for van in [Replica::new(), Replica::with(ledger(1500, 0)), Replica::with(ledger(3, 0))] {
        let syncs = (van.disk.syncs(), depot.disk.syncs());
        let (peer, started) = (depot.connect(Shape::default()), tokio::time::Instant::now());
        let (_, tree) =
            fetch_tree(&van.store, &peer, depot.head().hash(), van.head(), NOW, &|_, _| {}).await.unwrap();
        assert_eq!(tree, depot.head());
        assert_eq!(started.elapsed(), ROUND_TRIP);
        assert_eq!((van.disk.syncs(), depot.disk.syncs()), syncs);
    }
}

#[tokio::test(start_paused = true)]
async fn an_equal_or_empty_tree_needs_no_peer() {
    let van = Replica::with(ledger(100, 0));
    let peer = van.connect(Shape::default());
    peer.close();
    for wanted in [van.head(), Tree::EMPTY] {
        let (_, tree) =
            fetch_tree(&van.store, &peer, wanted.hash(), van.head(), NOW, &|_, _| {}).await.unwrap();
        assert_eq!(tree, wanted);
    }
}
