//! Prints what a night of parcels costs on simulated 2 Mbit/s links.
//!
//! `cargo run --release -p larch-transfer --example parcel_nights -- [MEGABYTES] [VANS] [LARGEST_PARCEL_KB]`

#[path = "../tests/parcels/rig/mod.rs"]
mod rig;

use rig::night::{Links, Night};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument =
        |position, default| std::env::args().nth(position).map_or(Ok(default), |text| text.parse());
    let (bytes, vans, largest_parcel) =
        (argument(1, 170)? * rig::MB, argument(2, 5)?, argument(3, 8000)? * 1000);
    println!("| Links | Round trip, ms | Loss | Time | Download | Upload |\n|---|---|---|---|---|---|");
    for links in [Links::One, Links::Three, Links::Radio] {
        for (round_trip_ms, loss) in [(50, 0.0), (50, 0.01), (600, 0.0), (600, 0.01)] {
            let runtime =
                tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
            let night =
                runtime.block_on(Night { links, vans, bytes, largest_parcel, round_trip_ms, loss }.run());
            let (time, down, up) = (night.time, night.download, night.upload);
            println!("| {links:?} | {round_trip_ms} | {loss} | {time:.3} | {down:.4} | {up:.4} |");
        }
    }
    Ok(())
}
