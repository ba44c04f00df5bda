//! A shaped link takes as long as the path that it stands for. Time is paused, so the figures are exact.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use larch_fleet::link::{Congestion, Lane, Shape, Wire, carry, payload_per_second};
use larch_workload::Random;
use tokio::{io::AsyncWriteExt, time::Instant};

fn shape(round_trip: u64, loss: f64, congestion: Congestion) -> Shape {
    let [round_trip, queue] = [round_trip, 60].map(Duration::from_millis);
    Shape { rate: 2.0, round_trip, loss, congestion, queue }
}

fn lane() -> Lane {
    Lane { wire: Arc::new(Wire::new(2.0)), bytes: Arc::default() }
}

/// Seconds until all of the bytes have arrived, unchanged.
async fn send(bytes: usize, shape: Shape, lane: &Lane) -> f64 {
    let mut random = Random::new(1);
    let sent: Vec<u8> = (0..bytes).map(|_| random.bits() as u8).collect();
    let (start, mut received) = (Instant::now(), Vec::new());
    carry(&sent[..], &mut received, shape, lane, random).await.expect("memory cannot fail");
    assert!(received == sent);
    start.elapsed().as_secs_f64()
}

#[tokio::test(start_paused = true)]
async fn a_clean_link_runs_at_its_rate_and_counts_each_byte_once() {
    let lane = lane();
    let over_need =
        send(5_000_000, shape(50, 0.0, Congestion::Cubic), &lane).await / (5e6 / payload_per_second(2.0));
    assert!((1.0..1.01).contains(&over_need), "{over_need}");
    assert_eq!(lane.bytes.load(Ordering::Relaxed), 5_000_000);
}

#[tokio::test(start_paused = true)]
async fn connections_share_one_radio() {
    let (lane, shape) = (lane(), shape(50, 0.0, Congestion::Cubic));
    let (first, second) = tokio::join!(send(1_000_000, shape, &lane), send(1_000_000, shape, &lane));
    let need = 2e6 / payload_per_second(2.0);
    assert!(first.min(second) > 0.9 * need && first.max(second) < 1.02 * need, "{first} {second}");
}

#[tokio::test(start_paused = true)]
async fn a_long_link_starts_slowly() {
    let shape = shape(600, 0.0, Congestion::Cubic);
    assert!((0.3..0.31).contains(&send(100, shape, &lane()).await));
    // Windows of 10, 20 and 40 segments.
    assert!((1.5..1.9).contains(&send(90_000, shape, &lane()).await));
}

#[tokio::test(start_paused = true)]
async fn loss_costs_resends_and_shrinks_only_a_cubic_window() {
    let (lane, need) = (lane(), 5e6 / payload_per_second(2.0));
    let steady = send(5_000_000, shape(600, 0.01, Congestion::Steady), &lane).await;
    assert!((5_025_000..5_075_000).contains(&lane.bytes.load(Ordering::Relaxed)));
    let cubic = send(5_000_000, shape(600, 0.01, Congestion::Cubic), &lane).await;
    assert!(steady < 1.2 * need && cubic > 3.0 * need, "{steady} {cubic}");
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_stops_reading_stops_the_sender() {
    let ((mut sender, from), (to, _receiver)) = (tokio::io::duplex(4096), tokio::io::duplex(4096));
    let (lane, bytes) = (lane(), vec![0; 1_000_000]);
    tokio::select! {
        _ = carry(from, to, shape(50, 0.0, Congestion::Cubic), &lane, Random::new(1)) => panic!("the link ended"),
        _ = sender.write_all(&bytes) => panic!("the link swallowed everything"),
        () = tokio::time::sleep(Duration::from_secs(60)) => assert!(lane.bytes.load(Ordering::Relaxed) < 150_000),
    }
}
