//! One shaped link on its own, so that it can be compared with a real one (see `compare_with_kernel.py`).

use std::{sync::Arc, time::Duration};

use clap::Parser;
use larch_fleet::link::{Congestion, Lane, Relay, Shape, Wire, listen};
use larch_workload::Random;
use tokio::sync::watch;

/// Prints the address of a relay that leads to TARGET.
#[derive(Parser)]
struct Arguments {
    target: String,
    mbit_per_second: f64,
    round_trip_ms: u64,
    loss_percent: f64,
    congestion: Congestion,
    seed: u64,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::io::Result<()> {
    let arguments = Arguments::parse();
    let shape = Shape {
        rate: arguments.mbit_per_second,
        round_trip: Duration::from_millis(arguments.round_trip_ms),
        loss: arguments.loss_percent / 100.0,
        congestion: arguments.congestion,
        queue: Duration::from_millis(60),
    };
    let [forth, back] =
        [(); 2].map(|()| Lane { wire: Arc::new(Wire::new(shape.rate)), bytes: Arc::default() });
    let listener = listen(([127, 0, 0, 1], 0).into(), &shape)?;
    println!("{}", listener.local_addr()?);
    let (target, outages) = (watch::channel(arguments.target).1, watch::channel(0).1);
    Relay { shape, forth, back, target, outages }.serve(listener, Random::new(arguments.seed)).await
}
