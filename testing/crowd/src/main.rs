//! `larch-crowd`: many real devices in this process, on disks in memory, against depots that are `larch` programs.
//!
//! The devices join, link, work at each of the given rates, and then save with no link and all connect at once.
//! After each phase, every device and every depot must hold exactly what was saved.
//! A crowd that is too large for one machine runs as [shares](share).

mod areas;
mod crowd;
mod depots;
mod device;
mod meter;
mod share;
mod waits;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Parser;
use larch_fleet::{step, until_interrupted};
use larch_workload::Kind;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::time::sleep;

use self::areas::Areas;
use self::crowd::Crowd;
use self::depots::Depots;
use self::meter::Meter;
use self::share::Share;

/// For the first round on each link to end.
const SETTLING: Duration = Duration::from_secs(2);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures small commits from a crowd of devices, and checks every answer.
#[derive(Parser)]
struct Options {
    /// The depots' program. It must speak the protocol of the library that this benchmark was built with.
    #[arg(required_unless_present_any = ["at", "check"], conflicts_with_all = ["at", "check"])]
    larch: Option<PathBuf>,
    #[arg(long, default_value_t = 1000)]
    devices: usize,
    /// The devices are dealt out among them in turn, so colleagues use different depots.
    #[arg(long, default_value_t = 2)]
    depots: usize,
    #[arg(long, default_value_t = 1_000_000)]
    keys: u64,
    #[arg(long, default_value = "scattered")]
    kind: Kind,
    /// The keys that a device holds. Areas overlap if there are too few keys to keep them apart.
    #[arg(long, default_value_t = 500)]
    area: u64,
    /// An area is made of so many ranges.
    #[arg(long, default_value_t = 1)]
    ranges: u64,
    /// Saves a second, over all devices. Each rate is one phase.
    #[arg(long, value_delimiter = ',', default_value = "150")]
    rates: Vec<u64>,
    /// How long each rate lasts.
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// In each save.
    #[arg(long, default_value_t = 8)]
    edits: usize,
    /// Commit each save at once, and do not leave that to the device's server.
    #[arg(long)]
    commit: bool,
    /// Give each device a link of 2 Mbit/s with this round trip, in ms. The links' processor time counts as the devices'.
    #[arg(long)]
    round_trip: Option<u64>,
    /// The threads that the devices share.
    #[arg(long, default_value_t = 8)]
    threads: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    share: Option<Share>,
    /// After a run on several hosts, check the depot or van in this folder. Give the options of that run's crowd.
    #[arg(long, value_name = "DIR", conflicts_with = "at")]
    check: Option<PathBuf>,
}

fn main() -> ExitCode {
    let files = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files });
    until_interrupted(run(Options::parse())).unwrap_or_else(|error| {
        eprintln!("larch-crowd: {error:#}");
        ExitCode::FAILURE
    })
}

async fn run(options: Options) -> Result<ExitCode> {
    let areas = Areas::new(&options)?;
    match (&options.larch, &options.share, &options.check) {
        (Some(larch), ..) => run_here(&options, larch, areas).await?,
        (_, Some(share), _) => share.run(&options, areas).await?,
        (_, _, Some(dir)) => share::check(&options, areas, dir)?,
        _ => bail!("name the depots' program"),
    }
    Ok(ExitCode::SUCCESS)
}

async fn run_here(options: &Options, larch: &Path, areas: Areas) -> Result<()> {
    let depots = step("founding", Depots::start(larch, options.depots, areas.workload)).await?;
    let addresses = Vec::from_iter(depots.all.iter().map(|it| it.address.to_string()));
    let mut crowd = Crowd::new(options, areas, 0..options.devices)?;

    let invitations = step("inviting", async { depots.invite(options.devices) }).await?;
    let meter = Meter::start(&depots, &crowd).await?;
    step("joining", crowd.join(&addresses, invitations)).await?;
    meter.stop(&depots, &crowd).await?.print("first copies", "a copy", options.devices as f64);

    step("linking", crowd.link()).await?;
    sleep(SETTLING).await;
    let meter = Meter::start(&depots, &crowd).await?;
    sleep(Duration::from_secs(options.seconds) / 4).await;
    let used = meter.stop(&depots, &crowd).await?;
    used.print("idle", "a second", used.time.as_secs_f64());

    for &rate in &options.rates {
        let meter = Meter::start(&depots, &crowd).await?;
        crowd.work(rate, Instant::now()).await?;
        let waits = crowd.until_all_is_seen().await?;
        let (used, phase) = (meter.stop(&depots, &crowd).await?, format!("{rate} saves a second"));
        println!("{phase}: {:.0} commits a second", used.commits as f64 / used.time.as_secs_f64());
        println!("{phase}: a colleague sees a save after {waits}");
        used.print(&phase, "a commit", used.commits as f64);
        step("checking", crowd.check(&depots.all)).await?;
    }

    crowd.unlink().await;
    crowd.save_once_each().await?;
    let meter = Meter::start(&depots, &crowd).await?;
    crowd.link().await?;
    let waits = crowd.until_all_is_seen().await?;
    println!("all at once: a device has its colleague's save after {waits}");
    meter.stop(&depots, &crowd).await?.print("all at once", "a device", options.devices as f64);
    step("checking", crowd.check(&depots.all)).await?;
    crowd.unlink().await;
    println!("every device and depot holds what was saved");
    Ok(())
}
