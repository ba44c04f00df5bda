//! Timing, and printing figures.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};

/// Rates are taken over about this long at most, so that a slow engine does not hold up the run.
pub const TIME_PER_ROW: Duration = Duration::from_millis(1500);

pub fn report(row: &str, value: f64) {
    println!("{}", serde_json::json!({ "row": row, "value": value }));
}

/// Says whose figures follow, where one run has those of several engines.
pub fn announce(column: &str) {
    println!("{}", serde_json::json!({ "column": column }));
}

pub fn seconds(work: impl FnOnce() -> Result<()>) -> Result<f64> {
    let start = Instant::now();
    work()?;
    Ok(start.elapsed().as_secs_f64())
}

/// The processor time of all threads so far. On a busy machine it varies far less than the clock's.
pub fn processor_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// The sample that this share of the samples does not exceed.
pub fn quantile(samples: &mut [f64], share: f64) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[((samples.len() as f64 * share).ceil() as usize).max(1) - 1]
}

/// Reports how long the slowest of some requests took.
pub fn report_tail(row: &str, mut waits: Vec<f64>) {
    report(&format!("{row}_p999_ms"), quantile(&mut waits, 0.999) * 1e3);
    report(&format!("{row}_worst_ms"), quantile(&mut waits, 1.0) * 1e3);
}

/// One of the system's counts of this process's reads and writes.
pub fn io_count(name: &str) -> Result<u64> {
    let counts = std::fs::read_to_string("/proc/self/io")?;
    let count = counts.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    Ok(count.context("the system does not count reads and writes")?.parse()?)
}
