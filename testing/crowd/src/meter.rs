//! What a phase costs the depots and the devices.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use larch_fleet::Usage;
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::crowd::Crowd;
use crate::depots::Depots;

pub struct Meter {
    before: Reading,
    counters: Vec<Option<SyncCounter>>,
}

struct Reading {
    at: Instant,
    depots: Vec<(Usage, u64)>,
    device_seconds: f64,
    device_syncs: u64,
    bytes: u64,
}

/// A depot's figures are the mean of all.
pub struct Used {
    pub time: Duration,
    pub commits: u64,
    depot_seconds: f64,
    depot_syncs: Option<f64>,
    depot_peak_bytes: u64,
    device_seconds: f64,
    device_syncs: u64,
    bytes: u64,
}

impl Reading {
    async fn of(depots: &Depots, crowd: &Crowd<'_>) -> Result<Reading> {
        let clock = clock_gettime(ClockId::ProcessCPUTime);
        Ok(Reading {
            at: Instant::now(),
            depots: try_join_all(depots.all.iter().map(|it| it.reading())).await?,
            device_seconds: clock.tv_sec as f64 + clock.tv_nsec as f64 / 1e9,
            device_syncs: crowd.syncs(),
            bytes: crowd.bytes(),
        })
    }

    fn depot_seconds(&self) -> f64 {
        self.depots.iter().map(|(it, _)| it.cpu_seconds).sum::<f64>() / self.depots.len() as f64
    }

    fn commits(&self) -> u64 {
        self.depots.iter().map(|(_, commits)| *commits).max().unwrap_or(0)
    }
}

impl Meter {
    pub async fn start(depots: &Depots, crowd: &Crowd<'_>) -> Result<Meter> {
        let counters = join_all(depots.all.iter().map(|it| SyncCounter::attach(it.process))).await;
        Ok(Meter { before: Reading::of(depots, crowd).await?, counters })
    }

    pub async fn stop(self, depots: &Depots, crowd: &Crowd<'_>) -> Result<Used> {
        let (before, after) = (self.before, Reading::of(depots, crowd).await?);
        let syncs = join_all(self.counters.into_iter().map(async |it| it?.count().await)).await;
        Ok(Used {
            time: after.at - before.at,
            commits: after.commits() - before.commits(),
            depot_seconds: after.depot_seconds() - before.depot_seconds(),
            depot_syncs: syncs.into_iter().sum::<Option<u64>>().map(|it| it as f64 / depots.all.len() as f64),
            depot_peak_bytes: after.depots.iter().map(|(it, _)| it.peak_bytes).max().unwrap_or(0),
            device_seconds: after.device_seconds - before.device_seconds,
            device_syncs: after.device_syncs - before.device_syncs,
            bytes: after.bytes - before.bytes,
        })
    }
}

impl Used {
    /// Prints the costs of one `thing`, of which the phase had `count`.
    pub fn print(&self, phase: &str, thing: &str, count: f64) {
        let each = |total: f64| total / count;
        let syncs = self.depot_syncs.map_or("uncounted".into(), |it| format!("{:.2}", each(it)));
        println!(
            "{phase}: {thing} costs each depot {:.2} ms and {syncs} syncs, and the devices {:.2} ms and {:.1} syncs",
            each(self.depot_seconds * 1e3),
            each(self.device_seconds * 1e3),
            each(self.device_syncs as f64),
        );
        if self.bytes > 0 {
            println!("{phase}: {thing} moves {:.0} bytes on the devices' links", each(self.bytes as f64));
        }
        println!(
            "{phase}: {:.1} s in all; a depot has used at most {} MB",
            self.time.as_secs_f64(),
            self.depot_peak_bytes / 1_000_000
        );
    }
}

/// `perf`, counting another process's syncs. It needs the right to trace that process.
struct SyncCounter(Child);

impl SyncCounter {
    async fn attach(process: i32) -> Option<SyncCounter> {
        let mut perf = Command::new("perf");
        perf.args(["stat", "-x,", "-e", "syscalls:sys_enter_fdatasync,syscalls:sys_enter_fsync"]);
        // It counts while this command runs, which is until its input closes.
        perf.args(["-p", &process.to_string(), "--", "sh", "-c", "echo; cat"]);
        perf.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        let mut child = perf.spawn().ok()?;
        BufReader::new(child.stdout.take()?).lines().next_line().await.ok()??;
        Some(SyncCounter(child))
    }

    async fn count(self) -> Option<u64> {
        let report = String::from_utf8(self.0.wait_with_output().await.ok()?.stderr).ok()?;
        let counts = report.lines().filter(|it| it.contains("syscalls:"));
        counts.map(|line| line.split(',').next()?.parse::<u64>().ok()).reduce(|sum, it| Some(sum? + it?))?
    }
}
