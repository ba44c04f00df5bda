//! Prints what a night of parcels costs on simulated 2 Mbit/s links.
//!
//! `cargo run --release -p larch-transfer --example parcel_nights -- [MEGABYTES] [VANS] [LARGEST_PARCEL_KB]`

#[path = "../tests/parcels/rig/mod.rs"]
mod rig;

use rig::night::{Links, Night, Outcome};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument =
        |position, default| std::env::args().nth(position).map_or(Ok(default), |text| text.parse());
    let (bytes, vans, largest_parcel) =
        (argument(1, 170)? * rig::MB, argument(2, 5)?, argument(3, 8000)? * 1000);
    println!("| Links | Round trip, ms | Loss | Time | Download | Upload |\n|---|---|---|---|---|---|");
    let paths = [(50, 0.0), (50, 0.01), (600, 0.0), (600, 0.01)];
    for links in [Links::One, Links::Three, Links::Radio] {
        let nights = paths.map(|(round_trip_ms, loss)| Night {
            links,
            vans,
            bytes,
            largest_parcel,
            round_trip_ms,
            loss,
        });
        for thread in nights.map(|night| std::thread::spawn(move || row(night))) {
            println!("{}", thread.join().map_err(|_| "a night failed")?);
        }
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn row(night: Night) -> String {
    let Outcome { time, download, upload } = night.run().await;
    let Night { links, round_trip_ms, loss, .. } = night;
    format!("| {links:?} | {round_trip_ms} | {loss} | {time:.3} | {download:.4} | {upload:.4} |")
}
