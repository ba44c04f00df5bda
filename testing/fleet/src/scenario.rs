//! What a run asks of the fleet. These are the program's options, and the first part of a plan file.

use std::{fmt, path::PathBuf, str::FromStr};

use anyhow::{Context, ensure};
use itertools::Itertools;
use larch_workload::Kind;
use serde::{Deserialize, Serialize};

use crate::{devices::Devices, link::Congestion};

/// The fleet, its work, its links and its faults.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// How many vans
    #[arg(long, default_value_t = 10, help_heading = "Fleet")]
    pub vans: usize,
    /// How many depots
    #[arg(long, default_value_t = 1, help_heading = "Fleet")]
    pub depots: usize,
    /// How many nights, each after a day of edits
    #[arg(long, default_value_t = 1, help_heading = "Fleet")]
    pub nights: usize,
    /// How many of the host's cores a van's server may use
    #[arg(long, default_value_t = 4, help_heading = "Fleet")]
    pub van_cores: usize,
    /// Every Nth van reaches only other vans
    #[arg(long, value_name = "N", help_heading = "Fleet")]
    pub stranded_every: Option<usize>,
    /// Every Nth van works on but misses the first nights
    #[arg(long, value_name = "N", help_heading = "Fleet")]
    pub away_every: Option<usize>,
    /// How many nights those vans miss
    #[arg(long, default_value_t = 2, help_heading = "Fleet")]
    pub away_nights: usize,
    /// The vans are switched on one by one, at even gaps over this time
    #[arg(long, value_name = "SECONDS", help_heading = "Fleet")]
    pub arrive_over: Option<f64>,
    /// A night ends after this long; on one host it ends sooner, once all replicas agree
    #[arg(long, value_name = "SECONDS", default_value_t = 600.0, help_heading = "Fleet")]
    pub night_limit: f64,
    /// Fail a night in which a van's bytes, beyond its handshakes, are over this many direct deltas
    #[arg(long, value_name = "RATIO", help_heading = "Fleet")]
    pub most_over_direct: Option<f64>,

    /// scattered, clustered, opaque, short, random-keys, text, wkb, tiny, large, features or titles
    #[arg(long, default_value_t = Kind::Scattered, help_heading = "Work")]
    pub workload: Kind,
    /// Keys in the base
    #[arg(long, default_value_t = 1_000_000, help_heading = "Work")]
    pub keys: u64,
    /// Edits in each crew's day
    #[arg(long, default_value_t = 400, help_heading = "Work")]
    pub edits: usize,
    /// Decides the records, the edits, and each link's round trip and cuts
    #[arg(long, default_value_t = 1, help_heading = "Work")]
    pub seed: u64,
    /// Real data in place of a workload: the base is OLD, and the crews share the edits that give NEW
    #[arg(long, num_args = 2, value_names = ["OLD", "NEW"], help_heading = "Work")]
    #[arg(conflicts_with_all = ["workload", "keys", "edits", "save_every"])]
    pub editions: Vec<PathBuf>,
    /// An argument that `larch import` needs for those files; may repeat
    #[arg(long, allow_hyphen_values = true, requires = "editions", help_heading = "Work")]
    pub import_arg: Vec<String>,
    /// Each crew keeps saving during the night, this often
    #[arg(long, value_name = "SECONDS", help_heading = "Work")]
    pub save_every: Option<f64>,
    /// For how long they keep saving
    #[arg(long, value_name = "SECONDS", default_value_t = 30.0, help_heading = "Work")]
    pub save_for: f64,
    /// Each replica runs `larch gc` during the night, with this pause between runs
    #[arg(long, value_name = "SECONDS", help_heading = "Work")]
    pub gc_every: Option<f64>,

    /// The rate of a van's link, each way
    #[arg(long, value_name = "MBIT/S", default_value_t = 2.0, help_heading = "Links")]
    pub rate: f64,
    /// The round trip of a van's link, or a range such as 50..600 from which each link draws one
    #[arg(long, value_name = "MS", default_value = "50", help_heading = "Links")]
    pub round_trip: Milliseconds,
    /// Packets lost on vans' links, each way
    #[arg(long, value_name = "PERCENT", default_value_t = 0.0, help_heading = "Links")]
    pub loss: f64,
    /// Round trips and losses for equal runs of vans, such as 50,200:0.5,600:1
    #[arg(long, value_name = "MS[:PERCENT]", value_delimiter = ',', help_heading = "Links")]
    #[arg(conflicts_with_all = ["round_trip", "loss"])]
    pub paths: Vec<Path>,
    /// Carry packets between network namespaces, under the kernel's shaping, in place of relays. Needs root
    #[arg(long, conflicts_with = "congestion", help_heading = "Links")]
    // Off by default, because it needs root and carries every packet through user space: 130,000 a second for 800 vans. It
    // gives the kernel's own TCP, where the relays' steady model is up to 8% faster. Turn it on to check a figure with a
    // few vans: journal/link-shaping.md.
    pub kernel_links: bool,
    /// How the relays' TCP responds to loss
    #[arg(long, value_enum, default_value_t = Congestion::Cubic, help_heading = "Links")]
    pub congestion: Congestion,
    /// How long a packet may queue for a link; also sizes the relays' socket buffers
    #[arg(long, value_name = "MS", default_value_t = 60, help_heading = "Links")]
    pub queue: u64,
    /// How many other vans each van reaches: an even number
    #[arg(long, default_value_t = 0, help_heading = "Links")]
    pub van_links: usize,
    /// Vans stand in yards of this many, in which all reach one another within a millisecond
    #[arg(long, value_name = "VANS", conflicts_with_all = ["van_links", "one_radio"], help_heading = "Links")]
    pub yard: Option<usize>,
    /// The rate within a yard: of each van with kernel links, and of each pair with relays
    #[arg(long, value_name = "MBIT/S", default_value_t = 100.0, help_heading = "Links")]
    pub yard_rate: f64,
    /// All of a van's links share one rate
    #[arg(long, help_heading = "Links")]
    pub one_radio: bool,
    /// How many depots' addresses each van and device has; they always share one rate. It learns the others' own
    /// addresses, which no relay shapes
    #[arg(long, default_value_t = 8, help_heading = "Links")]
    pub van_depots: usize,
    /// The rate between two depots, each way
    #[arg(long, value_name = "MBIT/S", default_value_t = 100.0, help_heading = "Links")]
    pub depot_rate: f64,
    /// The round trip between two depots, or a range
    #[arg(long, value_name = "MS", default_value = "20", help_heading = "Links")]
    pub depot_round_trip: Milliseconds,
    /// Each of a van's links is cut at random, about this often
    #[arg(long, value_name = "SECONDS", help_heading = "Links")]
    pub cut_every: Option<f64>,
    /// How long a cut lasts
    #[arg(long, value_name = "SECONDS", default_value_t = 2.0, help_heading = "Links")]
    pub cut_for: f64,

    /// One fault for each night, in order, separated by commas
    #[arg(long, value_enum, value_delimiter = ',', help_heading = "Faults")]
    pub faults: Vec<Fault>,
    /// When the fault strikes, after the links open. The default is the depots' peak, as uploads end
    #[arg(long, value_name = "SECONDS", default_value_t = 1.0, help_heading = "Faults")]
    pub fault_at: f64,
    /// How long the fault lasts
    #[arg(long, value_name = "SECONDS", default_value_t = 30.0, help_heading = "Faults")]
    pub fault_for: f64,
    /// Draw how slow a slowed depot is from the seed: 1 ms to 4 s for each disk call, or a half to a hundredth of a processor
    #[arg(long, help_heading = "Faults")]
    #[serde(default)]
    pub random_slowness: bool,
    /// Fail a night that its fault has made too much longer than those with none. Use it on an idle machine
    #[arg(long, help_heading = "Faults")]
    #[serde(default)]
    pub limit_lost_time: bool,

    /// Replicas that hold only their own areas
    #[command(flatten)]
    pub devices: Devices,
}

/// What goes wrong in one night.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// Nothing
    None,
    /// The leading depot is killed, and later restarted
    KillLeader,
    /// The leading depot freezes, with its sockets open
    PauseLeader,
    /// The leading depot runs for only a twentieth of each second
    SlowLeader,
    /// The last depot does
    SlowDepot,
    /// Each disk call of the leading depot takes 30 ms more
    SlowDisk,
    /// The leading depot hears the other depots, and they do not hear it
    OneWayCut,
    /// The first three eighths of the depots are killed and their links go silent, and later they return
    LoseRegion,
    /// The last depot is destroyed, and later replaced by one with an empty disk
    ReplaceDepot,
    /// The depots, each with its vans, split three ways and later rejoin
    Split,
    /// A tenth of the vans and of the devices are killed, and later restarted
    KillVans,
    /// The same, and their links go silent meanwhile, as in a loss of power
    UnplugVans,
    /// A tenth of the vans and of the devices freeze, with their sockets open
    PauseVans,
}

/// A range of times, written `50` or `50..600`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Milliseconds(pub u64, pub u64);

impl FromStr for Milliseconds {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Milliseconds> {
        let (least, most) = text.split_once("..").unwrap_or((text, text));
        let parse = |text: &str| text.parse().context("write milliseconds as 50, or as 50..600");
        Ok(Milliseconds(parse(least)?, parse(most)?))
    }
}

/// A round trip in milliseconds and a loss each way in percent, written `50` or `600:1`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Path {
    /// Milliseconds.
    pub round_trip: u64,
    /// Percent.
    pub loss: f64,
}

impl FromStr for Path {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Path> {
        let (round_trip, loss) = text.split_once(':').unwrap_or((text, "0"));
        let parsed = round_trip.parse().ok().zip(loss.parse().ok());
        let (round_trip, loss) = parsed.context("write a path as 50, or with its loss as 600:1")?;
        Ok(Path { round_trip, loss })
    }
}

impl Scenario {
    /// Whether a crew's work could pass a new fleet's limits on review. All the days of a run have one date.
    pub fn may_be_held(&self) -> bool {
        let edits = (self.edits.max(self.devices.device_edits) as u64).saturating_mul(self.nights as u64);
        !self.editions.is_empty() || edits > (self.keys / 5).clamp(900, 50_000)
    }

    /// Refuses a scenario that could not be run, or could not converge.
    pub fn check(&self) -> anyhow::Result<()> {
        const DAY: f64 = 86_400.0;
        let optional = |value: Option<f64>| value.unwrap_or(1.0);
        for (option, value, least, most) in [
            ("vans", self.vans as f64, 1.0, 100_000.0),
            ("depots", self.depots as f64, 1.0, 100.0),
            ("nights", self.nights as f64, 1.0, 10_000.0),
            ("van-cores", self.van_cores as f64, 1.0, 1024.0),
            ("van-depots", self.van_depots as f64, 1.0, 100.0),
            ("van-links", self.van_links as f64, 0.0, self.vans as f64 - 1.0),
            ("stranded-every", self.stranded_every.unwrap_or(2) as f64, 2.0, 100_000.0),
            ("away-every", self.away_every.unwrap_or(2) as f64, 2.0, 100_000.0),
            ("yard", self.yard.unwrap_or(2) as f64, 2.0, 1_000.0),
            ("yard-rate", self.yard_rate, 0.01, 10_000.0),
            ("rate", self.rate, 0.01, 10_000.0),
            ("depot-rate", self.depot_rate, 0.01, 10_000.0),
            ("round-trip", self.round_trip.1 as f64, self.round_trip.0 as f64, 10_000.0),
            ("depot-round-trip", self.depot_round_trip.1 as f64, self.depot_round_trip.0 as f64, 10_000.0),
            ("loss", self.loss, 0.0, 50.0),
            ("queue", self.queue as f64, 1.0, 1_000.0),
            ("most-over-direct", optional(self.most_over_direct), 0.01, 1e6),
            ("night-limit", self.night_limit, 1.0, DAY),
            ("save-every", optional(self.save_every), 0.001, DAY),
            ("save-for", self.save_for, 0.0, DAY),
            ("gc-every", optional(self.gc_every), 0.0, DAY),
            ("cut-every", optional(self.cut_every), 0.1, DAY),
            ("cut-for", self.cut_for, 0.01, DAY),
            ("fault-at", self.fault_at, 0.0, DAY),
            ("fault-for", self.fault_for, 0.01, DAY),
        ]
        .into_iter()
        .chain(self.device_limits())
        {
            ensure!(
                (least..=most).contains(&value),
                "--{option} must be from {least} to {most}, not {value}"
            );
        }
        for Path { round_trip, loss } in &self.paths {
            ensure!(
                *round_trip <= 10_000 && (0.0..=50.0).contains(loss),
                "--paths must be within 10000 ms and 50%"
            );
        }
        let replaces = self.faults.contains(&Fault::ReplaceDepot);
        ensure!(!(replaces && self.kernel_links), "replace-depot does not work with --kernel-links");
        let cuts_one_way = self.faults.contains(&Fault::OneWayCut);
        ensure!(!(cuts_one_way && self.kernel_links), "one-way-cut does not work with --kernel-links");
        let has_sound_night = (0..self.nights).any(|night| self.fault(night) == Fault::None);
        ensure!(has_sound_night || !self.limit_lost_time, "--limit-lost-time needs a night with no fault");
        ensure!(self.van_links.is_multiple_of(2), "--van-links must be even: vans form a ring");
        ensure!(self.faults.len() <= self.nights, "each fault needs a night of its own: raise --nights");
        let needs_depots = self.faults.iter().any(|fault| {
            matches!(fault, Fault::ReplaceDepot | Fault::Split | Fault::OneWayCut | Fault::LoseRegion)
        });
        ensure!(self.depots > 1 || !needs_depots, "that fault needs --depots 2 or more");
        ensure!(self.editions.is_empty() || self.editions.len() == 2, "--editions takes two files, once");
        self.check_devices()?;
        self.check_reach()
    }

    /// How slow a slowed depot is that night, on a scale of doublings from `mildest` to `worst`.
    pub(crate) fn slowness(&self, night: usize, usual: f64, [mildest, worst]: [f64; 2]) -> f64 {
        let degree = larch_workload::Random::new(self.seed).fork(night as u64).fraction();
        if self.random_slowness { mildest * (worst / mildest).powf(degree) } else { usual }
    }

    /// The fault of that night.
    pub fn fault(&self, night: usize) -> Fault {
        self.faults.get(night).copied().unwrap_or(Fault::None)
    }
}

/// The line above the figures. It gives the density of edits, without which they mean little.
impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Scenario { vans, depots, keys, edits, workload, rate, loss, .. } = self;
        let Devices { count: devices, device_edits, .. } = self.devices;
        if devices > 0 {
            write!(f, "devices: {devices}, with {device_edits} edits each; ")?;
        }
        write!(f, "vans: {vans}, depots: {depots}; ")?;
        if self.editions.is_empty() {
            let density =
                100.0 * (*vans as f64 * *edits as f64 + devices as f64 * device_edits as f64) / *keys as f64;
            write!(f, "{keys} keys, {edits} {workload} edits a van ({density:.2}% of the keys a day); ")?;
        }
        write!(f, "{} of {rate} Mbit/s, ", if self.kernel_links { "kernel links" } else { "relays" })?;
        if !self.paths.is_empty() {
            let paths =
                self.paths.iter().map(|path| format!("{} ms with {}% loss", path.round_trip, path.loss));
            return write!(f, "{}", paths.format(", "));
        }
        let Milliseconds(least, most) = self.round_trip;
        let range = if least == most { String::new() } else { format!(" to {most}") };
        write!(f, "round trips of {least}{range} ms, {loss}% loss")
    }
}
