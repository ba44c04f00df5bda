//! A depot treats 300 vans alike, both ways.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::time::Instant;

use crate::rig::Replica;
use crate::rig::wire::{Channel, Way};

#[tokio::test(start_paused = true)]
async fn three_hundred_vans_upload_and_download_as_fast_as_one() {
    let depot = Replica::new("depot");
    let mainline = depot.put(500_000, 0);
    let vans: Vec<_> = (1..=300).map(|i| Replica::new(&format!("van-{i}"))).collect();
    let (depot_in, depot_out) = (Channel::new(1000.0), Channel::new(1000.0));
    let way =
        |shared: &Channel| Way { channels: vec![Channel::new(2.0), shared.clone()], ..Way::new(2.0, 50) };
    let links = join_all(vans.iter().map(|van| van.dial(&depot, way(&depot_in), way(&depot_out)))).await;

    let start = Instant::now();
    let uploads =
        vans.iter().zip(1..).map(|(van, seed)| depot.swarm.fetch(van.put(200_000, seed), &van.name));
    try_join_all(uploads.chain(vans.iter().map(|van| van.swarm.fetch(mainline, "depot")))).await.unwrap();
    assert!(start.elapsed() < Duration::from_millis(2400), "{:?}; the bytes take 2 s", start.elapsed());
    // No van is asked about the other 299 uploads.
    assert!(links.iter().all(|link| link.traffic().received < 505_000));
}
