//! The benchmark's command line.

use std::path::{self, PathBuf};

use anyhow::{Result, ensure};
use larch_workload::Kind;
use serde::{Deserialize, Serialize};

/// Times a fleet's whole night on one machine, and checks the result. It needs root and iproute2.
///
/// The defaults are a tenth of the real fleet. The real one is `--crews 800 --workload lean`.
#[derive(clap::Parser)]
#[command(name = "larch-night")]
pub struct Benchmark {
    /// A folder for the prepared fleet and the logs. A later run with the same program and fleet uses it again
    pub(super) dir: PathBuf,
    /// The program under test
    #[arg(long, default_value = "target/release/larch")]
    pub(super) larch: PathBuf,
    /// How many times to run the night, each from the same evening
    #[arg(long, default_value_t = 1)]
    pub(super) nights: usize,
    /// Stop after this stage
    #[arg(long, default_value = "night")]
    pub(super) until: Stage,
    /// Fail a night that has not ended by then
    #[arg(long, value_name = "SECONDS", default_value_t = 900)]
    pub(super) night_limit: u64,
    /// The cores of each depot [default: all]
    #[arg(long)]
    pub(super) depot_cores: Option<usize>,
    /// The cores that all carriers share
    #[arg(long, default_value_t = 3)]
    pub(super) carrier_cores: usize,
    /// What a measured van is held to
    #[arg(long, default_value = "machine")]
    pub(super) van_limits: VanLimits,
    /// How many records of each replica to compare with the model, besides all that the night changed
    #[arg(long, default_value_t = 20_000_000)]
    pub(super) check_keys: u64,
    /// Print each night as a line of JSON
    #[arg(long)]
    pub(super) json: bool,
    #[command(flatten)]
    pub(super) fleet: Fleet,
}

/// All that decides what is prepared.
#[derive(Clone, PartialEq, clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "The fleet")]
pub struct Fleet {
    /// How many crews work, with those of the measured vans
    #[arg(long, default_value_t = 80)]
    pub crews: usize,
    /// Edits in each crew's day
    #[arg(long, default_value_t = 10_000)]
    pub edits: usize,
    /// Edits in each commit. With 8, the real day is a million commits [default: the crew's day]
    #[arg(long)]
    pub commit_edits: Option<usize>,
    /// Keys in the tree for each edit of the day
    #[arg(long, default_value_t = 250)]
    pub keys_per_edit: u64,
    /// The records: scattered for parcels, features for GeoJSON, lean, or another workload of larch-fleet
    #[arg(long, default_value = "scattered")]
    pub workload: Kind,
    /// The edits that fall in popular districts and on hot keys. The rest fall anywhere
    #[arg(long, value_name = "PERCENT", default_value_t = 20, value_parser = clap::value_parser!(u8).range(..=100))]
    pub in_districts: u8,
    /// Earlier nights of the same size that the store has been through, each with a collection
    #[arg(long, value_name = "NIGHTS", default_value_t = 0)]
    pub age: u64,
    /// Measured vans, in a ring
    #[arg(long, default_value_t = 3)]
    pub vans: usize,
    /// Depots, which divide the vans and the crews among them
    #[arg(long, default_value_t = 1)]
    pub depots: usize,
    /// Keep the measured vans in this folder, such as one on another disk [default: DIR]
    #[arg(long)]
    pub van_dir: Option<PathBuf>,
    /// Decides the records, the edits and the lost packets
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Clone, Copy, PartialEq, PartialOrd, clap::ValueEnum, Serialize, Deserialize)]
pub enum Stage {
    /// Import the base, and age it
    Base,
    /// Clone the replicas, and record the crews' commits
    Day,
    /// Run and check the nights
    Night,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum VanLimits {
    /// 4 cores, 8 GiB, 80,000 reads a second and 500 MB/s each way. It needs cgroup v1
    Machine,
    /// Only the 4 cores
    Cores,
}

impl Fleet {
    pub fn day_edits(&self) -> u64 {
        self.crews as u64 * self.edits as u64
    }

    pub fn keys(&self) -> u64 {
        self.day_edits() * self.keys_per_edit
    }

    pub fn edits_per_commit(&self) -> usize {
        self.commit_edits.unwrap_or(self.edits)
    }

    pub fn day_commits(&self) -> u64 {
        (self.crews * self.edits.div_ceil(self.edits_per_commit())) as u64
    }
}

impl Benchmark {
    pub(super) fn validated(mut self) -> Result<Benchmark> {
        let fleet = &self.fleet;
        for (option, value, least, most) in [
            ("vans", fleet.vans, 3, 1_000),
            ("depots", fleet.depots, 1, 100),
            ("crews", fleet.crews, fleet.vans, 100_000),
            ("edits", fleet.edits, 1, 10_000_000),
            ("commit-edits", fleet.edits_per_commit(), 1, fleet.edits),
            ("keys-per-edit", fleet.keys_per_edit as usize, 2, 1_000_000),
            ("depot-cores", self.depot_cores.unwrap_or(1), 1, 1_024),
            ("carrier-cores", self.carrier_cores, 1, 1_024),
        ] {
            ensure!((least..=most).contains(&value), "--{option} must be from {least} to {most}");
        }
        ensure!(
            fleet.workload != Kind::RandomKeys || fleet.in_districts == 0,
            "random keys have no districts: add --in-districts 0"
        );
        (self.dir, self.larch) = (path::absolute(&self.dir)?, path::absolute(&self.larch)?);
        self.fleet.van_dir = self.fleet.van_dir.map(path::absolute).transpose()?;
        Ok(self)
    }
}
