//! Links stay full across parcels, and relays are used exactly where they add speed.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::rig::night::{Links, Night, Outcome};
use crate::rig::wire::Way;
use crate::rig::{MB, Replica, links};

async fn night(links: Links, round_trip_ms: u64) -> Outcome {
    Night { links, round_trip_ms, ..Night::USUAL }.run().await
}

#[tokio::test(start_paused = true)]
async fn one_link_is_kept_full_for_under_one_percent() {
    for round_trip_ms in [50, 600] {
        let night = night(Links::One, round_trip_ms).await;
        assert!(night.time < 1.03 && night.download + night.upload < 1.01, "{night:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn three_links_take_two_fifths_of_the_time_and_fetch_nothing_twice() {
    for round_trip_ms in [50, 600] {
        let night = night(Links::Three, round_trip_ms).await;
        assert!(night.time < 0.4 && night.download < 1.01, "{night:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn stalls_after_lost_packets_are_not_blamed_on_relays() {
    let night = Night { vans: 12, bytes: 20 * MB, round_trip_ms: 600, loss: 0.01, ..Night::USUAL };
    let night = night.run().await;
    assert!(night.time < 0.5 && night.download < 1.01, "{night:?}");
}

#[tokio::test(start_paused = true)]
async fn neighbours_have_enough_for_each_other_from_the_first_seconds() {
    let night = Night { vans: 9, round_trip_ms: 200, loss: 0.005, ..Night::USUAL }.run().await;
    // The bytes need 53.6 s.
    assert!(night.seconds.iter().all(|&it| it < 56.5) && night.early_use > 0.88, "{night:?}");
}

#[tokio::test(start_paused = true)]
async fn a_van_that_was_cut_off_holds_up_only_its_neighbours() {
    let night = Night { vans: 8, bytes: 60 * MB, outage: Duration::from_secs(30), ..Night::USUAL };
    let Outcome { seconds, download, .. } = night.run().await;
    // With no outage each takes 83 s. A neighbour lacks one of its three links for 30 s.
    let (cut_off, neighbours, others) = (seconds[0], seconds[1].max(seconds[7]), &seconds[3..6]);
    assert!(cut_off < 118.0 && neighbours < 103.0 && others.iter().all(|&it| it < 90.0), "{seconds:?}");
    assert!(download < 1.01, "{download}");
}

#[tokio::test(start_paused = true)]
async fn vans_in_a_yard_split_the_download_between_their_links_to_the_depot() {
    let night = Night { links: Links::Yard, vans: 25, bytes: 15 * MB, ..Night::USUAL }.run().await;
    assert!(night.time < 0.08 && night.download < 1.03, "{night:?}");
}

/// The manifest must come first, since no piece can be kept or relayed without it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pieces_are_asked_for_in_order() {
    let (parcel, van) = (Replica::new("depot").put(MB, 1), Replica::new("van"));
    let (near, mut far) = links(Way::new(1000.0, 1), Way::new(1000.0, 1), 1).await;
    van.attach("depot", near);
    let _fetch = van.swarm.fetch(parcel, "depot");
    let mut requests = Vec::new();
    while requests.len() < 5 {
        requests.extend(far.incoming.recv().await.filter(|message| message.reply.is_some()));
    }
    // A request ends with the number of its piece.
    let pieces = Vec::from_iter(requests.iter().filter_map(|request| request.body.last().copied()));
    assert_eq!(pieces, [0, 1, 2, 3, 4]);
}

#[tokio::test(start_paused = true)]
async fn pushed_pieces_save_a_round_trip_and_are_not_asked_for() {
    let mut seconds = Vec::new();
    for is_pushed in [false, true] {
        let (depot, van, down) = (Replica::new("depot"), Replica::new("van"), Way::new(2.0, 600));
        let (near, far) = links(Way::new(2.0, 600), down.clone(), 1).await;
        let (parcel, to_van) = (depot.put(200_000, 1), depot.attach("van", far));
        van.attach("depot", near);
        sleep(Duration::from_secs(1)).await;
        let start = Instant::now();
        is_pushed.then(|| depot.swarm.push(&to_van, parcel));
        // The message that names it takes this long.
        sleep(Duration::from_millis(310)).await;
        van.swarm.fetch(parcel, "depot").await.unwrap();
        van.assert_holds(parcel);
        assert!(down.carried() < 203_000, "{}", down.carried());
        seconds.push(start.elapsed().as_secs_f64());
    }
    assert!(seconds[1] < seconds[0] - 0.5, "{seconds:?}");
}

#[tokio::test(start_paused = true)]
async fn a_push_that_fails_or_is_cut_holds_up_nothing() {
    for is_cut in [false, true] {
        let (depot, van) = (Replica::new("depot"), Replica::new("van"));
        let parcel = Replica::new("depot-2").put(200_000, 1);
        let cut_after = if is_cut { depot.put(200_000, 1).bytes / 20 } else { u64::MAX };
        let (near, far) = links(Way::new(2.0, 50), Way { cut_after, ..Way::new(2.0, 50) }, 1).await;
        van.attach("depot", near);
        depot.swarm.push(&depot.attach("van", far), parcel);
        sleep(Duration::from_millis(30)).await;
        let fetch = van.swarm.fetch(depot.put(200_000, 1), "depot");
        if is_cut {
            sleep(Duration::from_secs(1)).await;
            van.dial_at(&depot, 2.0, 50).await;
        }
        tokio::time::timeout(Duration::from_secs(2), fetch).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_shared_radio_is_not_spent_on_relaying() {
    for round_trip_ms in [50, 600] {
        let night = night(Links::Radio, round_trip_ms).await;
        assert!(night.time < 1.03 && night.upload < 0.04, "{night:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn fast_links_are_filled_too() {
    for (mbit, round_trip_ms) in [(1000.0, 1), (100.0, 50)] {
        let (depot, van) = (Replica::new("depot"), Replica::new("van"));
        let parcel = depot.put(50 * MB, 1);
        van.dial_at(&depot, mbit, round_trip_ms).await;
        let start = Instant::now();
        van.swarm.fetch(parcel, "depot").await.unwrap();
        assert!(start.elapsed().as_secs_f64() < 1.2 * 400.0 / mbit, "{:?} at {mbit}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn earlier_fetches_go_first_and_a_dropped_one_stops() {
    let (depot, van) = (Replica::new("depot"), Replica::new("van"));
    let down = Way::new(2.0, 50);
    van.dial(&depot, Way::new(2.0, 50), down.clone()).await;
    let [first, second] = [1, 2].map(|seed| van.swarm.fetch(depot.put(2 * MB, seed), "depot"));
    first.await.unwrap();
    let (held, wanted) = van.swarm.progress();
    assert!((2_000_000..2_100_000).contains(&held) && wanted == 4_000_008, "{held} of {wanted}");
    drop(second);
    sleep(Duration::from_secs(20)).await;
    assert!(down.carried() < 2_200_000);
}

#[tokio::test(start_paused = true)]
async fn a_depot_that_stalls_during_their_trial_is_not_blamed_on_relays() {
    let (depot, neighbour, van) = (Replica::new("depot"), Replica::new("van-2"), Replica::new("van-1"));
    let (parcel, _) = (depot.put(20 * MB, 1), neighbour.put(20 * MB, 1));
    let down = Way::new(2.0, 50);
    van.dial(&depot, Way::new(2.0, 50), down.clone()).await;
    van.dial_at(&neighbour, 1.0, 50).await;
    let start = Instant::now();
    let stalling = async {
        sleep(Duration::from_millis(1100)).await;
        down.channels[0].set_rate(0.2);
        sleep(Duration::from_secs(3)).await;
        down.channels[0].set_rate(2.0);
    };
    tokio::join!(van.swarm.fetch(parcel, "depot"), stalling).0.unwrap();
    // Both links need 53 s, and the depot's alone 80.
    assert!(start.elapsed().as_secs() < 62, "{:?}", start.elapsed());
}
