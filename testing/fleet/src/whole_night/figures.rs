//! A night's figures, and how they are printed.

use std::fmt;

use itertools::Itertools;
use larch_workload::Kind;
use serde::Serialize;

use super::{
    Benchmark,
    check::Verdict,
    days::Days,
    layout::{LINKS_OF_A_VAN, Replica, VAN_RATE},
    night::{Night, Trace},
    options::{Fleet, VanLimits},
};

/// By then a depot should be far enough ahead to keep its vans' links busy.
const EARLY_SECONDS: f64 = 30.0;
/// See statfs(2).
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

#[derive(Serialize)]
pub struct Figures {
    fleet: Fleet,
    stood_in: Vec<String>,
    night_median: f64,
    night_p99: f64,
    night_worst: f64,
    /// The seconds that the smallest download of any van needs on its three links.
    links_floor: f64,
    /// On the first depot to have it.
    last_edit_in_mainline: f64,
    share_merged_at_30_s: f64,
    /// The mean van's bytes, up and down, over the keys and new values of the day.
    wire_ratio: [f64; 2],
    depots: Vec<Costs>,
    vans: Vec<Costs>,
    /// Of the cores that they share. Near 1, they may have held the depots up.
    carriers_busy: f64,
    worst_packet_lag: f64,
    pub verdict: Verdict,
}

/// One server's, over the whole night unless the name says otherwise.
#[derive(Serialize)]
struct Costs {
    name: String,
    current_at: f64,
    micros_per_edit_until_current: f64,
    micros_per_edit: f64,
    peak_mib: u64,
    kb_read_per_edit: f64,
    kb_written_per_edit: f64,
    bytes_up: u64,
    bytes_down: u64,
    /// When its mainline moved, and the share of the day's commits that it then had.
    steps: Vec<(f64, f64)>,
    /// How full a van's links were in each second, downwards.
    links_filled: Vec<f64>,
}

impl Costs {
    fn new(fleet: &Fleet, night: &Night, replica: Replica) -> Costs {
        let Trace { moves, usage_when_current, usage, link_bytes, downloaded } = &night.traces[&replica];
        let edits = fleet.day_edits() as f64;
        let share =
            |commits: u64| commits.saturating_sub(night.evening.commits) as f64 / fleet.day_commits() as f64;
        Costs {
            name: replica.to_string(),
            current_at: moves.last().map_or(f64::NAN, |(at, _)| *at),
            micros_per_edit_until_current: usage_when_current
                .map_or(f64::NAN, |it| it.cpu_seconds * 1e6 / edits),
            micros_per_edit: usage.cpu_seconds * 1e6 / edits,
            peak_mib: usage.peak_bytes >> 20,
            kb_read_per_edit: usage.read_bytes as f64 / 1e3 / edits,
            kb_written_per_edit: usage.written_bytes as f64 / 1e3 / edits,
            bytes_up: link_bytes[0],
            bytes_down: link_bytes[1],
            links_filled: (std::iter::once(&0).chain(downloaded).tuple_windows())
                .map(|(before, after)| seconds_on_full_links(after - before))
                .collect(),
            steps: moves.iter().map(|(at, mainline)| (*at, share(mainline.commits))).collect(),
        }
    }
}

fn seconds_on_full_links(bytes: u64) -> f64 {
    bytes as f64 * 8.0 / (LINKS_OF_A_VAN as f64 * VAN_RATE * 1e6)
}

impl Figures {
    pub fn new(benchmark: &Benchmark, days: &Days, night: &Night, verdict: Verdict) -> Figures {
        let fleet = &benchmark.fleet;
        let depots = Vec::from_iter((0..fleet.depots).map(|it| Costs::new(fleet, night, Replica::Depot(it))));
        let vans = Vec::from_iter((0..fleet.vans).map(|it| Costs::new(fleet, night, Replica::Van(it))));
        let times = Vec::from_iter(vans.iter().map(|van| van.current_at).sorted_by(f64::total_cmp));
        let percentile = |percent: usize| times[(times.len() * percent).div_ceil(100) - 1];
        let last_edit_in_mainline = depots.iter().map(|depot| depot.current_at).fold(f64::NAN, f64::min);
        let early = depots.iter().flat_map(|depot| &depot.steps).filter(|(at, _)| *at <= EARLY_SECONDS);
        let least_download = vans.iter().map(|van| van.bytes_down).min().unwrap_or_default();
        let raw_bytes = (days.raw_bytes() * vans.len()) as f64;
        let ratio = |bytes: fn(&Costs) -> u64| vans.iter().map(bytes).sum::<u64>() as f64 / raw_bytes;
        let carriers = (0..fleet.carriers()).map(|it| night.traces[&Replica::Carrier(it)].usage.cpu_seconds);
        Figures {
            fleet: fleet.clone(),
            stood_in: benchmark.stand_ins(),
            night_median: percentile(50),
            night_p99: percentile(99),
            night_worst: percentile(100),
            links_floor: seconds_on_full_links(least_download),
            last_edit_in_mainline,
            share_merged_at_30_s: early.map(|(_, share)| *share).fold(0.0, f64::max),
            wire_ratio: [ratio(|van| van.bytes_up), ratio(|van| van.bytes_down)],
            carriers_busy: carriers.sum::<f64>() / last_edit_in_mainline / benchmark.carrier_cores as f64,
            worst_packet_lag: night.worst_lag.as_secs_f64(),
            depots,
            vans,
            verdict,
        }
    }
}

impl Benchmark {
    fn stand_ins(&self) -> Vec<String> {
        let Fleet { crews, vans, workload, .. } = self.fleet;
        let carried = format!(
            "{} carriers upload for {} crews, which download nothing",
            self.fleet.carriers(),
            crews - vans
        );
        let is_in_memory = rustix::fs::statfs(&self.dir).is_ok_and(|it| it.f_type == TMPFS_MAGIC);
        let all = [
            (true, "all replicas share one machine"),
            (crews > vans, &carried),
            (workload == Kind::Lean, "the base's records are all alike, so leaves are small on disk"),
            (is_in_memory, "the depots' disk is memory"),
            (self.van_limits == VanLimits::Cores, "the vans' memory and disk have no limits"),
        ];
        all.into_iter().filter(|(applies, _)| *applies).map(|(_, text)| text.to_owned()).collect()
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:8}{:8.1}{:6}{:8.0}{:7.0}{:6}{:8.1}{:8.1}{:7.1}{:7.1}",
            self.name,
            self.current_at,
            self.steps.len(),
            self.micros_per_edit_until_current,
            self.micros_per_edit,
            self.peak_mib,
            self.kb_read_per_edit,
            self.kb_written_per_edit,
            self.bytes_up as f64 / 1e6,
            self.bytes_down as f64 / 1e6,
        )
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const STEPS_SHOWN: usize = 12;
        const SPANS_SHOWN: usize = 30;
        let Figures { fleet, night_median, night_p99, night_worst, links_floor, .. } = self;
        let Fleet { crews, workload, age, .. } = fleet;
        let (edits, commits, keys) = (fleet.day_edits(), fleet.day_commits(), fleet.keys());
        writeln!(
            f,
            "{crews} crews, {edits} edits in {commits} commits, {keys} keys ({workload}), aged {age} nights"
        )?;
        writeln!(f, "Stood in for: {}", self.stood_in.join("; "))?;
        writeln!(f, "         current steps µs/edit in all   MiB KB read written  MB up   down")?;
        self.depots.iter().chain(&self.vans).try_for_each(|costs| writeln!(f, "{costs}"))?;
        let last_van = self.vans.iter().max_by(|one, other| one.current_at.total_cmp(&other.current_at));
        for Costs { name, steps, .. } in self.depots.first().into_iter().chain(last_van) {
            let shown = steps.iter().rev().step_by(steps.len().div_ceil(STEPS_SHOWN).max(1)).rev();
            let shown = shown.map(|(at, share)| format!("{:.0}%@{at:.0}", share * 100.0)).join(" ");
            writeln!(f, "{name} had, at each second: {shown}")?;
        }
        if let Some(Costs { links_filled, .. }) = last_van {
            let span = links_filled.len().div_ceil(SPANS_SHOWN).max(1);
            let percent =
                |seconds: &[f64]| (100.0 * seconds.iter().sum::<f64>() / seconds.len() as f64).round();
            writeln!(
                f,
                "Its links were full, in % of each {span} s: {}",
                links_filled.chunks(span).map(percent).join(" ")
            )?;
        }
        let ([up, down], busy, lag) =
            (self.wire_ratio, self.carriers_busy * 100.0, self.worst_packet_lag * 1e3);
        writeln!(
            f,
            "Wire ratio {up:.3} up, {down:.3} down. Carriers {busy:.0}% busy. Packets up to {lag:.0} ms late"
        )?;
        let Verdict { changed_keys, conflicts, keys_read, problems } = &self.verdict;
        if !problems.is_empty() {
            return write!(f, "WRONG: {}", problems.join("\nWRONG: "));
        }
        writeln!(
            f,
            "Checked {changed_keys} changed keys, {conflicts} conflicts, and {keys_read} records on each"
        )?;
        let (last, early) = (self.last_edit_in_mainline, self.share_merged_at_30_s * 100.0);
        writeln!(f, "Last edit in mainline at {last:.1} s, with {early:.0}% merged at {EARLY_SECONDS} s")?;
        write!(f, "Night: median {night_median:.1} s, p99 {night_p99:.1} s, worst {night_worst:.1} s. ")?;
        write!(f, "The links' floor is {links_floor:.1} s")
    }
}
