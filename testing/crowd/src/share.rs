//! One host's share of a crowd, against depots that run elsewhere.
//!
//! Hosts do not talk. Each works out the saves of the whole crowd, makes those of its own devices, and keeps to one
//! timetable. Colleagues are on one host, so a wait is read from one clock.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use larch_fleet::step;
use larchdb::{Invitation, Replica};
use tokio::time::sleep_until;

use crate::Options;
use crate::areas::Areas;
use crate::crowd::Crowd;

#[derive(clap::Args)]
#[command(next_help_heading = "On several hosts")]
#[group(requires_all = ["at", "invitations", "start", "waits"])]
pub struct Share {
    /// The addresses of running depots, which hold the workload's base.
    #[arg(long, value_delimiter = ',', required = false)]
    at: Vec<String>,
    /// A line for each device: its number, a space, and an invitation from the depot that it is dealt to.
    #[arg(long, value_name = "FILE", required = false)]
    invitations: PathBuf,
    #[arg(long, default_value_t = 1)]
    hosts: usize,
    /// Which of them this is, from 0.
    #[arg(long, default_value_t = 0)]
    host: usize,
    /// When the first phase begins, in Unix seconds. The time that devices take to join after that counts as waiting.
    #[arg(long, required = false)]
    start: u64,
    /// From the start of one phase to that of the next. A late phase's waits still count from its timetable.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    every: u64,
    /// Write every wait here, as CSV, so that the hosts' waits can be ranked together.
    #[arg(long, value_name = "FILE", required = false)]
    waits: PathBuf,
}

impl Share {
    pub async fn run(&self, options: &Options, areas: Areas) -> Result<()> {
        ensure!(self.host < self.hosts, "--host must be less than --hosts");
        let first_of = |host| options.devices / 2 * host / self.hosts * 2;
        let numbers = first_of(self.host)..first_of(self.host + 1);
        let start = SystemTime::UNIX_EPOCH + Duration::from_secs(self.start);
        let start = Instant::now() + start.duration_since(SystemTime::now()).unwrap_or_default();
        let start_of = |phase: usize| start + Duration::from_secs(self.every * phase as u64);
        let mut record = BufWriter::new(File::create(&self.waits)?);

        let invitations = self.invitations_of(numbers.clone())?;
        let mut crowd = Crowd::new(options, areas, numbers)?;
        step("joining", crowd.join(&self.at, invitations)).await?;
        step("linking", crowd.link()).await?;

        for (phase, &rate) in options.rates.iter().enumerate() {
            warn_if_late(start_of(phase));
            crowd.work(rate, start_of(phase)).await?;
            let waits = crowd.until_all_is_seen().await?;
            println!("{rate} saves a second: a colleague sees a save after {waits}");
            waits.write(&mut record, phase, start_of(phase))?;
            step("checking", crowd.check(&[])).await?;
        }

        let phase = options.rates.len();
        // Other hosts' last saves may still be on their way, and must not find the depots suddenly idle.
        sleep_until((start_of(phase) - Duration::from_secs(self.every) / 8).into()).await;
        crowd.unlink().await;
        crowd.save_once_each().await?;
        warn_if_late(start_of(phase));
        sleep_until(start_of(phase).into()).await;
        crowd.link().await?;
        let waits = crowd.until_all_is_seen().await?;
        println!("all at once: a device has its colleague's save after {waits}");
        waits.write(&mut record, phase, start_of(phase))?;
        step("checking", crowd.check(&[])).await?;
        println!("every device of this host holds what was saved");
        // For the same reason.
        sleep_until(start_of(phase + 1).into()).await;
        crowd.unlink().await;
        Ok(())
    }

    fn invitations_of(&self, devices: impl Iterator<Item = usize>) -> Result<Vec<Invitation>> {
        let text = fs::read_to_string(&self.invitations).context("cannot read the invitations")?;
        let lines: HashMap<_, _> = text.lines().filter_map(|line| line.split_once(' ')).collect();
        let read = |device: usize| {
            let line = lines.get(&*device.to_string());
            Ok(line.with_context(|| format!("there is no invitation for device {device}"))?.parse()?)
        };
        devices.map(read).collect()
    }
}

fn warn_if_late(due: Instant) {
    if !due.elapsed().is_zero() {
        println!("the next phase begins {:.1} s late", due.elapsed().as_secs_f64());
    }
}

/// Compares the mainline in `dir` with what the whole crowd has saved by the end of its last phase.
pub fn check(options: &Options, mut areas: Areas, dir: &Path) -> Result<()> {
    for _ in 0..options.rates.iter().sum::<u64>() * options.seconds {
        let device = areas.next_to_save();
        areas.next_save(device, options.edits);
    }
    for device in 0..options.devices {
        areas.next_save(device, options.edits);
    }
    let replica = Replica::open(dir)?;
    ensure!(
        areas.is_right_on_depot(&replica.snapshot("main")?)?,
        "{} differs from what was saved",
        replica.name()
    );
    println!("{} holds what was saved", replica.name());
    Ok(())
}
