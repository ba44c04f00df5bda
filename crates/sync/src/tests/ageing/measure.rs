//! The measurement behind `benches/age`.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use itertools::Itertools;

use super::{Ager, DAILY_WORK, Job, Shape};
use crate::sync::{CloneOptions, Node, clone_over};
use crate::tests::support::{home, serve};
use crate::{Environment, Limits, Replica, Role, Settings};

/// As in `larch`. With the system's, a clone spends a third of its time allocating.
#[cfg(not(debug_assertions))]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FLEET: Shape = Shape { is_hurried: true, ..Shape::new(2000, 200, 100) };
/// That makes about a million commits a day.
const SECONDS_PER_STEP: u64 = 9;
const STEPS_PER_COLLECTION: u64 = 1000;
const COMMITS_BETWEEN_BACKUPS: u64 = 3000;
const IDLE_TICKS: u64 = 30;
const OWN_COMMITS: u64 = 200;
const REPEATS: usize = 3;

/// The late commit of the daily work is as if from an old copy of a van that has worked ever since.
const BACK_AT_LAST: (&str, Job) =
    ("A late commit from a van that has made none since", |ager, depot, turn| {
        ager.come_late(depot, ager.vans.len() - 1, turn)
    });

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

fn seconds(job: impl FnOnce()) -> String {
    format!("{:.2} s", milliseconds(job) / 1e3)
}

/// What its nodes and stored steps take. A collection leaves up to a quarter as much again that is dead.
fn live_size(replica: &Replica) -> u64 {
    replica.gc().unwrap();
    let (copy, steps) = (tempfile::tempdir().unwrap(), replica.dir().join("parcels"));
    replica.store().back_up(copy.path()).unwrap();
    let steps = if steps.exists() { file_sizes(&steps) } else { Vec::new() };
    file_sizes(&copy.path().join("segments")).into_iter().chain(steps).sum()
}

type Row = (&'static str, String);

/// A first backup, and an update after more commits.
fn backups(ager: &Ager, depot: &Replica, scratch: &Path, clock: &AtomicU64) -> [Row; 3] {
    let dir = scratch.join("backup");
    let first = seconds(|| drop(depot.update_backup(&dir).unwrap()));
    let commits = depot.status().unwrap().mainline_commits + COMMITS_BETWEEN_BACKUPS;
    ager.age(depot, commits, || _ = clock.fetch_add(SECONDS_PER_STEP, Relaxed));
    depot.gc().unwrap();
    let before = bytes_written();
    let update = seconds(|| drop(depot.update_backup(&dir).unwrap()));
    let written = (bytes_written() - before) / 1_000_000;
    fs::remove_dir_all(dir).unwrap();
    [
        ("A first `backup`", first),
        ("`backup --update` after 3,000 more commits", update),
        ("What that writes", format!("{written} MB")),
    ]
}

fn bytes_written() -> u64 {
    let counts = fs::read_to_string("/proc/self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}

/// A new server first joins the steps that the ager has left.
fn wait_until_idle() {
    let ticks = || {
        let stat = fs::read_to_string("/proc/self/stat").unwrap();
        stat.rsplit_once(") ")
            .unwrap()
            .1
            .split(' ')
            .skip(11)
            .take(2)
            .map(|it| it.parse::<u64>().unwrap())
            .sum::<u64>()
    };
    let mut last = 0;
    while std::mem::replace(&mut last, ticks()) + IDLE_TICKS < last {
        std::thread::sleep(Duration::from_secs(3));
    }
}

/// Over loopback, with both ends in this process.
fn clones(depot: &Replica, environment: &Environment, scratch: &Path, turn: usize) -> [Row; 6] {
    let served = serve(depot, &[]);
    wait_until_idle();
    let join = |name: &str, role| {
        let (dir, invitation) = (scratch.join(name), depot.invite(&format!("{name}-{turn}"), role).unwrap());
        let connect = async |key| Ok(larch_net::dial(&served.address, &key).await?);
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap();
        let cloning = clone_over(environment.clone(), &dir, &invitation, CloneOptions::default(), connect);
        runtime.block_on(cloning).unwrap()
    };
    let (mut van, mut second) = (None, None);
    let times = [
        seconds(|| van = Some(join("new-van", Role::Van))),
        seconds(|| second = Some(join("new-depot", Role::Depot))),
    ];
    let ([van_time, depot_time], second) = (times, second.unwrap());
    let step = seconds(|| {
        home(&second).put("first step", turn.to_string()).unwrap();
        assert_eq!(second.integrate().unwrap().commits, 1);
    });
    let history = seconds(|| {
        second.sync(&served.address).unwrap();
        assert_eq!(second.history_to_come().unwrap(), None);
    });
    let van = van.unwrap();
    van.set_settings(&Settings { version_days: 0, ..van.settings().unwrap() }).unwrap();
    let van_size = live_size(&van);
    for number in 0..OWN_COMMITS {
        home(&van).put(FLEET.workload().key(number), format!("a small edit, {turn}")).unwrap();
        home(&van).commit("").unwrap();
    }
    van.sync(&served.address).unwrap();
    [
        ("A van's clone", van_time),
        ("Its live bytes, with the data", format!("{} MB", van_size / 1_000_000)),
        (
            "Each small commit of its own",
            format!("{} B", live_size(&van).saturating_sub(van_size) / OWN_COMMITS),
        ),
        ("A depot's clone, until it merges and serves", depot_time),
        ("Its first step", step),
        ("Its older commits, afterwards", history),
    ]
}

#[test]
#[ignore = "a measurement, which benches/age runs"]
fn print_the_costs_of_age() {
    let sizes = std::env::var("LARCH_AGES").expect("LARCH_AGES lists numbers of commits");
    let sizes = sizes.split_whitespace().map(|it| it.parse::<u64>().unwrap()).collect_vec();
    let setting = |name| std::env::var(name).ok();
    let shape = Shape {
        edits_per_commit: setting("LARCH_EDITS").map_or(FLEET.edits_per_commit, |it| it.parse().unwrap()),
        records: setting("LARCH_RECORDS").map_or(FLEET.records, |it| it.parse().unwrap()),
        commits_per_step: setting("LARCH_STEP").map_or(FLEET.commits_per_step, |it| it.parse().unwrap()),
        ..FLEET
    };
    let packs = setting("LARCH_NO_PACKS").is_none();
    Limits { unpacked_commits: if packs { Limits::REAL.unpacked_commits } else { u64::MAX }, ..Limits::REAL }
        .simulate();
    // It ends before the present, so that a real fleet can go on from there.
    let began = (Environment::default().clock)() - sizes[sizes.len() - 1] / 10 - 3600;
    let (dir, clock) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(began)));
    let (path, time) = (setting("LARCH_KEEP").map_or(dir.path().join("depot"), Into::into), clock.clone());
    let environment = Environment { clock: Arc::new(move || time.load(Relaxed)), ..Environment::default() };
    let open = || Replica::open_in(environment.clone(), &path).unwrap();
    let ager = Ager::new(
        &Replica::init_in(environment.clone(), &path, "depot-1").unwrap(),
        shape,
        sizes.len() * REPEATS,
    );
    let (mut columns, mut last) = (Vec::new(), (0, live_size(&open())));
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
        let again = (0..REPEATS).map(|_| milliseconds(|| _ = depot.gc().unwrap()));
        rows.push(("`gc` again, with nothing new", spread(again)));
        let now = (depot.status().unwrap().mainline_commits, live_size(&depot));
        rows.push((
            "Live bytes for each commit since the last column",
            format!("{} B", (now.1 - last.1) / (now.0 - last.0)),
        ));
        rows.push(("`verify`", seconds(|| assert_eq!(depot.verify().unwrap().damaged, []))));
        drop(depot);
        for (name, job) in DAILY_WORK.iter().chain([&BACK_AT_LAST]) {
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
        let scratch = tempfile::tempdir().unwrap();
        rows.extend(backups(&ager, &open(), scratch.path(), &clock));
        // A server's threads would pack.
        if packs && setting("LARCH_NO_CLONES").is_none() {
            rows.extend(clones(&open(), &environment, scratch.path(), turn));
        }
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        rows.push(("Peak memory of the whole run", peak.trim().into()));
        eprintln!("{size} commits: {rows:?}");
        columns.push(rows);
        last = (open().status().unwrap().mainline_commits, live_size(&open()));
    }
    println!("\n| Commits | {} |\n|---|{}", sizes.iter().join(" | "), "--:|".repeat(sizes.len()));
    for (row, (name, _)) in columns[0].iter().enumerate() {
        println!("| {name} | {} |", columns.iter().map(|rows| &rows[row].1).join(" | "));
    }
}

/// Each van overwrites one key every sixth step.
#[test]
#[ignore = "a measurement, which benches/age runs"]
fn print_the_costs_of_a_hot_key() {
    const WRITES: u64 = 6000;
    let kept = |vans, has_hot_key| {
        Limits::REAL.simulate();
        let dir = tempfile::tempdir().unwrap();
        let depot = Replica::init(dir.path().join("depot"), "depot-1").unwrap();
        let shape = Shape { has_hot_key, edits_per_commit: 1, ..Shape::new(vans, 20, vans / 6) };
        let (ager, empty) = (Ager::new(&depot, shape, 0), live_size(&depot));
        ager.age(&depot, WRITES, || ());
        depot.set_settings(&Settings { version_days: 0, ..depot.settings().unwrap() }).unwrap();
        let recent = live_size(&depot);
        Limits { unpacked_commits: 0, ..Limits::REAL }.simulate();
        while larch_core::replica::indexing::index_some(&depot).unwrap() {}
        [recent, live_size(&depot)].map(|bytes| bytes.saturating_sub(empty) / WRITES)
    };
    for vans in [20, 200, 2000] {
        let ([recent, old], [plain_recent, plain_old]) = (kept(vans, true), kept(vans, false));
        println!(
            "With {vans} vans, a commit that writes a hot key takes {recent} B while it is recent and {old} B once it \
             is old. One that does not takes {plain_recent} B and {plain_old} B"
        );
    }
}
