//! Vans extend the depot's reach.

use std::time::Duration;

use futures::future::try_join_all;
use larch_transfer::Error;
use tokio::time::{Instant, sleep};

use crate::rig::{MB, Replica};

#[tokio::test(start_paused = true)]
async fn a_chain_of_vans_passes_pieces_on_before_the_parcel_is_whole() {
    let chain = ["depot", "van-1", "van-2", "van-3"].map(Replica::new);
    let parcel = chain[0].put(5 * MB, 1);
    for pair in chain.windows(2) {
        pair[1].dial_at(&pair[0], 2.0, 50).await;
    }
    let start = Instant::now();
    // Each wrongly believes that the one before it has the parcel already.
    try_join_all(chain.windows(2).map(|pair| pair[1].swarm.fetch(parcel, &pair[0].name))).await.unwrap();
    chain[3].assert_holds(parcel);
    assert!(start.elapsed() < Duration::from_secs(23), "{:?}; one hop takes 20 s", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_source_is_found_when_the_holder_is_away() {
    let (carrier, depot) = (Replica::new("van-2"), Replica::new("depot"));
    let parcel = carrier.put(1000, 1);
    let fetch = depot.swarm.fetch(parcel, "van-1");
    sleep(Duration::from_secs(5)).await;
    carrier.dial_at(&depot, 2.0, 50).await;
    fetch.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_parcel_is_unavailable_until_its_holder_writes_it() {
    let (depot, van) = (Replica::new("depot"), Replica::new("van"));
    let parcel = Replica::new("depot-2").put(MB, 1);
    van.dial_at(&depot, 2.0, 50).await;
    assert!(matches!(van.swarm.fetch(parcel, "depot").await, Err(Error::Unavailable(_))));
    let fetch = van.swarm.fetch(parcel, "depot");
    sleep(Duration::from_secs(5)).await;
    depot.put(MB, 1);
    fetch.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_depot_that_makes_a_parcel_after_it_was_asked_becomes_a_source() {
    let (follower, van) = (Replica::new("depot-2"), Replica::new("van"));
    let parcel = Replica::new("depot-1").put(MB, 1);
    van.dial_at(&follower, 2.0, 50).await;
    let fetch = van.swarm.fetch(parcel, "depot-1");
    sleep(Duration::from_secs(5)).await;
    follower.swarm.tell_of(follower.put(MB, 1));
    fetch.await.unwrap();
    van.assert_holds(parcel);
}
