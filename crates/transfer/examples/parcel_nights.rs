//! Prints what a night of parcels costs on simulated links.
//!
//! `cargo run --release -p larch-transfer --example parcel_nights -- NIGHT...`
//!
//! A night is `LINKS,VANS,MEGABYTES,MBIT,ROUND_TRIP_MS,LOSS,OUTAGE_S,SEED`, such as `three,9,60,2,600,0.01,0,7`.
//! `LINKS` is `one`, `three`, `radio` or `yard`.

#[path = "../tests/parcels/rig/mod.rs"]
mod rig;

use std::time::Duration;

use anyhow::{Context, Result, bail};
use itertools::Itertools;
use rig::night::{Links, Night, Outcome};

fn main() -> Result<()> {
    for text in std::env::args().skip(1) {
        let Outcome { time, download, upload, seconds, early_use } = run(parse(&text)?);
        println!(
            "{text}: time {time:.3}, download {download:.3}, upload {upload:.3}, first 20 s {early_use:.2}, seconds {:.0}",
            seconds.iter().format(" ")
        );
    }
    Ok(())
}

fn parse(text: &str) -> Result<Night> {
    let (links, vans, megabytes, mbit, round_trip_ms, loss, outage, seed) =
        text.split(',').collect_tuple().context("a night has eight parts")?;
    Ok(Night {
        links: match links {
            "one" => Links::One,
            "three" => Links::Three,
            "radio" => Links::Radio,
            "yard" => Links::Yard,
            other => bail!("no links are called {other}"),
        },
        vans: vans.parse()?,
        bytes: megabytes.parse::<usize>()? * rig::MB,
        mbit: mbit.parse()?,
        round_trip_ms: round_trip_ms.parse()?,
        loss: loss.parse()?,
        outage: Duration::from_secs(outage.parse()?),
        seed: seed.parse()?,
        ..Night::USUAL
    })
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn run(night: Night) -> Outcome {
    night.run().await
}
