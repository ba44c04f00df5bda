//! `larch-sim`: runs a range of seeds, or replays one.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use larch_simulator::{
    Cost, Outcome, Verbosity, run, run_arrears, run_attachments, run_busy, run_custody, run_devices,
    run_nights, run_outage, run_peak, run_review,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Code that loops without yielding never lets simulated time pass, so only the real clock shows it.
const HUNG_AFTER: Duration = Duration::from_secs(30);
/// A seed of nights does much more work.
const NIGHTS_HUNG_AFTER: Duration = Duration::from_secs(600);

/// A van whose night costs more than this many direct deltas is reported.
const COSTLY: f64 = 1.5;

/// Runs a small Larch fleet through seeded faults, and checks it against a model.
#[derive(Parser)]
struct Arguments {
    /// Replays this seed alone, and prints its trace.
    #[arg(long, conflicts_with_all = ["seeds", "from", "threads"])]
    replay: Option<u64>,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many to run at once.
    #[arg(long, default_value_t = thread::available_parallelism().map_or(1, usize::from))]
    threads: usize,
    /// Scales retention's limits down, loses depots often, and follows every copy of every commit.
    #[arg(long, conflicts_with = "nights")]
    custody: bool,
    /// Runs nights that must end while a disk hangs or fails, or the depots are cut off from each other.
    #[arg(long, conflicts_with_all = ["nights", "custody"])]
    outages: bool,
    /// Runs fleets with devices, whose ranges change.
    #[arg(long, conflicts_with_all = ["nights", "custody", "outages"])]
    devices: bool,
    /// Runs nights of slips, which operators accept and reject at depots that are cut off from each other.
    #[arg(long, conflicts_with_all = ["nights", "custody", "outages", "devices"])]
    review: bool,
    /// Runs new depots, which merge before they have their older history.
    #[arg(long, conflicts_with_all = ["nights", "custody", "outages", "devices", "review"])]
    arrears: bool,
    /// Runs nights with a slow, cut-off or lost depot, which may cost only so much time.
    #[arg(long, conflicts_with_all = ["nights", "custody", "outages", "devices", "review"])]
    peak: bool,
    /// Runs busy nights, in which merging takes time and depots must keep to one chain of steps.
    #[arg(long, conflicts_with_all = ["nights", "custody", "outages", "devices", "review", "arrears", "peak", "attachments"])]
    busy: bool,
    /// Runs fleets whose crews attach files.
    #[arg(long, conflicts_with_all = ["nights", "custody", "outages", "devices", "review", "arrears", "peak"])]
    attachments: bool,
    /// Runs bad nights with real amounts of data, and compares each van's bytes with one direct delta.
    #[arg(long)]
    nights: bool,
    /// Fails a seed in which a van's night costs more than this many direct deltas, beyond its handshakes.
    #[arg(long, requires = "nights", value_name = "RATIO")]
    most_over_direct: Option<f64>,
}

impl Arguments {
    fn runner(&self) -> fn(u64, Verbosity) -> Outcome {
        match (self.nights, self.custody) {
            (true, _) => run_nights,
            (_, true) => run_custody,
            _ if self.outages => run_outage,
            _ if self.devices => run_devices,
            _ if self.peak => run_peak,
            _ if self.busy => run_busy,
            _ if self.review => run_review,
            _ if self.arrears => run_arrears,
            _ if self.attachments => run_attachments,
            _ => run,
        }
    }
}

#[derive(Default)]
struct Totals {
    seeds: u64,
    failed: u64,
    /// Of all the traces, whatever order they ended in.
    fingerprint: u64,
    simulated: Duration,
    /// How often each kind of thing happened, and in how many seeds.
    counts: BTreeMap<String, (u64, u64)>,
    /// Of every van's every night.
    ratios: Vec<f64>,
    most_over_direct: Option<f64>,
}

impl Totals {
    fn add(&mut self, seed: u64, outcome: Outcome) {
        self.seeds += 1;
        self.fingerprint ^= outcome.fingerprint;
        self.simulated += outcome.simulated;
        for (kind, count) in outcome.counts {
            let total = self.counts.entry(kind).or_default();
            *total = (total.0 + count, total.1 + 1);
        }
        self.ratios.extend(outcome.costs.iter().map(Cost::ratio));
        let costly = outcome.costs.iter().filter(|it| it.ratio() > self.most_over_direct.unwrap_or(COSTLY));
        let costly = costly.inspect(|cost| println!("seed {seed} costs {cost}")).count();
        outcome.violation.as_ref().inspect(|violation| println!("seed {seed} fails {violation}"));
        self.failed +=
            u64::from(outcome.violation.is_some() || costly > 0 && self.most_over_direct.is_some());
    }

    fn print_costs(&mut self) {
        self.ratios.sort_by(f64::total_cmp);
        let (count, Some(worst)) = (self.ratios.len(), self.ratios.last()) else { return };
        let (median, costly) =
            (self.ratios[count / 2], count - self.ratios.partition_point(|&ratio| ratio <= COSTLY));
        println!(
            "{costly} of {count} vans' nights cost over {COSTLY} times direct; the median is {median:.2}, and the worst {worst:.2}"
        );
    }
}

fn main() -> ExitCode {
    let (arguments, started) = (Arguments::parse(), Instant::now());
    let mut totals = Totals { most_over_direct: arguments.most_over_direct, ..Totals::default() };
    if let Some(seed) = arguments.replay {
        totals.add(seed, arguments.runner()(seed, Verbosity::Trace));
    } else {
        run_all(&arguments, &mut totals);
        println!("{:>10} {:>7}", "times", "seeds");
        totals.counts.iter().for_each(|(kind, (times, seeds))| println!("{times:>10} {seeds:>7}  {kind}"));
    }
    totals.print_costs();
    let (hours, seconds) = (totals.simulated.as_secs_f64() / 3600.0, started.elapsed().as_secs_f64());
    println!(
        "{} of {} seeds failed; {hours:.1} simulated hours in {seconds:.1} s",
        totals.failed, totals.seeds
    );
    println!("fingerprint {:016x}", totals.fingerprint);
    if totals.failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_all(arguments: &Arguments, totals: &mut Totals) {
    let (next, end) =
        (Arc::new(AtomicU64::new(arguments.from)), arguments.from.saturating_add(arguments.seeds));
    let (report, reports) = mpsc::channel();
    for _ in 0..arguments.threads.max(1) {
        let (next, report, run) = (next.clone(), report.clone(), arguments.runner());
        thread::spawn(move || {
            for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&seed| seed < end) {
                let _ = report.send((seed, None));
                let _ = report.send((seed, Some(run(seed, Verbosity::Silent))));
            }
        });
    }
    drop(report);
    let mut running = std::collections::BTreeSet::new();
    let patience =
        if arguments.nights || arguments.peak || arguments.busy { NIGHTS_HUNG_AFTER } else { HUNG_AFTER };
    while let Ok((seed, outcome)) = reports.recv_timeout(patience) {
        running.insert(seed);
        if let Some(outcome) = outcome {
            running.remove(&seed);
            totals.add(seed, outcome);
        }
    }
    for seed in running {
        (totals.seeds, totals.failed) = (totals.seeds + 1, totals.failed + 1);
        println!("seed {seed} hangs");
    }
}
