//! The devices of a scenario: which keys each holds, what its crew edits, and when it joins.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use larch_workload::Workload;
use serde::{Deserialize, Serialize};

use crate::{
    model::{Source, Span},
    scenario::{Milliseconds, Scenario},
    topology::Member,
};

/// Replicas that hold only their own areas.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(next_help_heading = "Devices")]
pub struct Devices {
    /// How many devices, beside the vans
    #[arg(id = "devices", long, default_value_t = 0)]
    pub count: usize,
    /// The keys in a device's area. Most are near the lower end, and the mean of the default is about 110,000
    #[arg(long, value_name = "FEWEST..MOST", default_value = "20000..1000000", value_parser = parse_range)]
    pub device_keys: (u64, u64),
    /// The most ranges in an area
    #[arg(long, default_value_t = 100)]
    pub device_ranges: u64,
    /// Edits in the day of a device's crew
    #[arg(long, default_value_t = 20)]
    pub device_edits: usize,
    /// The rate of a device's link, each way
    #[arg(long, value_name = "MBIT/S", default_value_t = 2.0)]
    pub device_rate: f64,
    /// Its round trip, or a range
    #[arg(long, value_name = "MS", default_value = "200")]
    pub device_round_trip: Milliseconds,
    /// Only the first so many depots have devices, until those fail over [default: all]
    #[arg(long, value_name = "DEPOTS")]
    pub device_homes: Option<usize>,
    /// So many of the devices are new: they clone from depot-1 over their links, during the first night
    #[arg(long, value_name = "DEVICES", default_value_t = 0)]
    pub joining: usize,
    /// They begin at even gaps over this time
    #[arg(long, value_name = "SECONDS", default_value_t = 60.0)]
    pub join_over: f64,
}

fn parse_range(text: &str) -> Result<(u64, u64)> {
    let (fewest, most) = text.split_once("..").unwrap_or((text, text));
    fewest.parse().ok().zip(most.parse().ok()).context("write it as 20000, or as 20000..1000000")
}

impl Scenario {
    /// The vans and the devices, which the model numbers in this order.
    pub(crate) fn crews(&self) -> Range<usize> {
        0..self.vans + self.devices.count
    }

    pub(crate) fn member_of(&self, crew: usize) -> Member {
        crew.checked_sub(self.vans).map_or(Member::Van(crew), Member::Device)
    }

    /// How many seconds into the first night `member` begins to clone, unless it has its copy by then.
    pub(crate) fn joins_at(&self, member: Member) -> Option<f64> {
        let (Member::Device(device), Devices { count, joining, join_over, .. }) = (member, &self.devices)
        else {
            return None;
        };
        Some(join_over * device.checked_sub(count - joining)? as f64 / *joining as f64)
    }

    /// A device's own depot, and those that it fails over to. Those of one depot spread over all the others.
    pub(crate) fn depots_of(&self, device: usize) -> Vec<usize> {
        let homes = self.devices.device_homes.unwrap_or(self.depots);
        let home = device % homes;
        let other = |next| (home + 1 + (device / homes + next) % (self.depots - 1)) % self.depots;
        [home].into_iter().chain((0..self.van_depots.min(self.depots) - 1).map(other)).collect()
    }

    /// The ranges that a device holds, in order. A full replica has none.
    pub(crate) fn area(&self, member: Member) -> Vec<Span> {
        let key = |index| Some(self.generated().key(index));
        let span = |base: Range<u64>| Span { from: key(base.start), to: key(base.end), base };
        self.indexes_of(member).into_iter().map(span).collect()
    }

    pub(crate) fn day_keys(&self, source: &Source, crew: usize, day: usize) -> Vec<Vec<u8>> {
        match self.member_of(crew) {
            Member::Device(_) if !self.has_edits(source, crew, day) => Vec::new(),
            device @ Member::Device(_) => {
                let (area, edits) = (self.indexes_of(device), self.devices.device_edits);
                self.generated().day_keys_in(&area, crew as u64, day as u64, edits)
            }
            _ => source.day_keys(crew, day),
        }
    }

    /// Whether the day has any keys, without making them.
    pub(crate) fn has_edits(&self, source: &Source, crew: usize, day: usize) -> bool {
        match self.member_of(crew) {
            device @ Member::Device(_) => {
                self.devices.device_edits > 0 && (day > 0 || self.joins_at(device).is_none())
            }
            _ => source.has_edits(crew, day),
        }
    }

    fn indexes_of(&self, member: Member) -> Vec<Range<u64>> {
        let Member::Device(device) = member else { return Vec::new() };
        let (fewest, most) = self.devices.device_keys;
        self.generated().area(device as u64, fewest..=most, self.devices.device_ranges)
    }

    pub(crate) fn generated(&self) -> Workload {
        Workload::new(self.workload, self.keys, self.seed)
    }

    /// Each option with its value, and the least and the most that it may be.
    pub(crate) fn device_limits(&self) -> [(&'static str, f64, f64, f64); 9] {
        let it = &self.devices;
        let Milliseconds(shortest, longest) = it.device_round_trip;
        [
            ("devices", it.count as f64, 0.0, 1e6),
            ("device-keys", it.device_keys.0 as f64, 1.0, it.device_keys.1 as f64),
            ("device-ranges", it.device_ranges as f64, 1.0, 1_000.0),
            ("device-rate", it.device_rate, 0.01, 10_000.0),
            ("device-round-trip", longest as f64, shortest as f64, 10_000.0),
            ("device-homes", it.device_homes.unwrap_or(1) as f64, 1.0, self.depots as f64),
            ("joining", it.joining as f64, 0.0, it.count as f64),
            ("join-over", it.join_over, 0.0, if it.joining > 0 { self.night_limit } else { f64::MAX }),
            ("keys", self.keys as f64, if it.count > 0 { 2.0 } else { 1.0 }, 8e10),
        ]
    }

    pub(crate) fn check_devices(&self) -> Result<()> {
        for (option, is_on) in [
            ("editions", !self.editions.is_empty()),
            ("save-every", self.save_every.is_some()),
            ("kernel-links", self.kernel_links),
        ] {
            ensure!(self.devices.count == 0 || !is_on, "--devices does not work with --{option}");
        }
        Ok(())
    }
}
