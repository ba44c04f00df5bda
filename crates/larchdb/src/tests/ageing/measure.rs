//! The measurement behind `benches/age`.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use itertools::Itertools;

use super::{Ager, DAILY_WORK, Shape};
use crate::sync::Node;
use crate::{Environment, Replica};

const FLEET: Shape = Shape { vans: 2000, keys_per_van: 200, commits_per_step: 100 };
/// That makes about a million commits a day.
const SECONDS_PER_STEP: u64 = 9;
const STEPS_PER_COLLECTION: u64 = 1000;
const REPEATS: usize = 3;

fn milliseconds(job: impl FnOnce()) -> f64 {
    let started = Instant::now();
    job();
    started.elapsed().as_secs_f64() * 1e3
}

/// The median, and then the worst.
fn spread(times: impl Iterator<Item = f64>) -> String {
    let times = times.sorted_by(f64::total_cmp).collect_vec();
    format!("{:.1} ({:.1}) ms", times[times.len() / 2], times[times.len() - 1])
}

fn file_sizes(dir: &Path) -> Vec<u64> {
    let sizes =
        |path: &Path| if path.is_dir() { file_sizes(path) } else { vec![path.metadata().unwrap().len()] };
    fs::read_dir(dir).unwrap().flat_map(|entry| sizes(&entry.unwrap().path())).collect()
}

#[test]
#[ignore = "a measurement, which benches/age runs"]
fn print_the_costs_of_age() {
    let sizes = std::env::var("LARCH_AGES").expect("LARCH_AGES lists numbers of commits");
    let sizes = sizes.split_whitespace().map(|it| it.parse::<u64>().unwrap()).collect_vec();
    let (dir, clock) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(1_800_000_000)));
    let (path, time) = (dir.path().join("depot"), clock.clone());
    let environment = Environment { clock: Arc::new(move || time.load(Relaxed)), ..Environment::default() };
    let open = || Replica::open_in(environment.clone(), &path).unwrap();
    let ager = Ager::new(
        &Replica::init_in(environment.clone(), &path, "depot-1").unwrap(),
        FLEET,
        sizes.len() * REPEATS,
    );
    let mut columns = Vec::new();
    for (turn, &size) in sizes.iter().enumerate() {
        let (depot, mut rows, mut steps) = (open(), Vec::new(), 0);
        ager.age(&depot, size, || {
            clock.fetch_add(SECONDS_PER_STEP, Relaxed);
            steps += 1;
            if steps % STEPS_PER_COLLECTION == 0 {
                eprintln!("{} commits", depot.status().unwrap().mainline_commits);
                depot.gc().unwrap();
            }
        });
        rows.push(("`gc`", format!("{:.0} ms", milliseconds(|| _ = depot.gc().unwrap()))));
        drop(depot);
        for (name, job) in DAILY_WORK {
            let cold = |again| {
                let depot = open();
                milliseconds(|| job(&ager, &depot, turn * REPEATS + again))
            };
            rows.push((name, spread((0..REPEATS).map(cold))));
        }
        let node = Node::brief(&open(), Arc::new(drop)).unwrap();
        let look = || milliseconds(|| assert!(node.overview().unwrap().recent_commits > 0));
        rows.push(("The figures of `/metrics` and the page: a server's first", format!("{:.1} ms", look())));
        rows.push(("The same, afterwards", spread((0..REPEATS).map(|_| look()))));
        let files = file_sizes(&path);
        rows.push(("Files", files.len().to_string()));
        rows.push(("Disk, with the data", format!("{} MB", files.iter().sum::<u64>() / 1_000_000)));
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        rows.push(("Peak memory of the whole run", peak.trim().into()));
        columns.push(rows);
    }
    println!("\n| Commits | {} |\n|---|{}", sizes.iter().join(" | "), "--:|".repeat(sizes.len()));
    for (row, (name, _)) in columns[0].iter().enumerate() {
        println!("| {name} | {} |", columns.iter().map(|rows| &rows[row].1).join(" | "));
    }
}
