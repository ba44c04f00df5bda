//! A cut costs about one piece.

use crate::rig::wire::Way;
use crate::rig::{MB, Replica};

#[tokio::test(start_paused = true)]
async fn a_download_cut_every_200_kb_costs_little_more() {
    for round_trip_ms in [50, 600] {
        let (depot, van) = (Replica::new("depot"), Replica::new("van"));
        let parcel = depot.put(6 * MB, 1);
        let up = Way::new(2.0, round_trip_ms);
        let down = Way { cut_after: 200_000, ..Way::new(2.0, round_trip_ms) };
        let mut fetch = van.swarm.fetch(parcel, "depot");
        loop {
            let link = van.dial(&depot, up.clone(), down.clone()).await;
            tokio::select! {
                biased;
                done = &mut fetch => break done.unwrap(),
                () = link.closed() => {}
            }
        }
        van.assert_holds(parcel);
        // This counts what was in the air at each cut too.
        let cost = (up.carried() + down.carried()) as f64 / parcel.bytes as f64;
        println!("{round_trip_ms} ms: {cost:.3}");
        assert!(cost < 1.4, "{cost} at {round_trip_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn another_depot_carries_on_where_the_first_stopped() {
    let (first, second, van) = (Replica::new("depot-1"), Replica::new("depot-2"), Replica::new("van"));
    let (parcel, _) = (first.put(2 * MB, 1), second.put(2 * MB, 1));
    let link = van.dial(&first, Way::new(2.0, 50), Way { cut_after: MB as u64, ..Way::new(2.0, 50) }).await;
    let fetch = van.swarm.fetch(parcel, "depot-1");
    link.closed().await;
    let down = van.dial_at(&second, 2.0, 50).await;
    fetch.await.unwrap();
    assert!(down.carried() < 1_050_000);
}
