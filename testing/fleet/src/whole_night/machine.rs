//! Holding a server to its part of this machine.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::{
    fs::{major, minor},
    thread::{CpuSet, sched_getaffinity},
};

use super::{Benchmark, layout::Replica};

const VAN_CORES: usize = 4;
const VAN_MEMORY: u64 = 8 << 30;
const VAN_DISK: [(&str, u64); 3] =
    [("read_iops", 80_000), ("read_bps", 500_000_000), ("write_bps", 500_000_000)];

impl Benchmark {
    /// Vans come first, then the carriers, then the depots. They overlap when the cores run out.
    pub(super) fn cores_of(&self, replica: Replica) -> Result<CpuSet> {
        let allowed = sched_getaffinity(None)?;
        let all = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
        let (of_vans, of_a_depot) = (self.fleet.vans * VAN_CORES, self.depot_cores.unwrap_or(all.len()));
        let (first, count) = match replica {
            Replica::Van(van) => (van * VAN_CORES, VAN_CORES),
            Replica::Carrier(_) => (of_vans, self.carrier_cores),
            Replica::Depot(depot) => (of_vans + self.carrier_cores + depot * of_a_depot, of_a_depot),
        };
        let mut cores = CpuSet::new();
        all.iter().cycle().skip(first).take(count).for_each(|&core| cores.set(core));
        Ok(cores)
    }
}

/// The memory and the disk of one van.
pub struct VanMachine([ControlGroup; 2]);

impl VanMachine {
    /// The limits apply to the disk that holds `folder`.
    pub fn new(folder: &Path) -> Result<VanMachine> {
        let make = || {
            let (memory, disk) = (ControlGroup::new("memory")?, ControlGroup::new("blkio")?);
            fs::write(memory.0.join("memory.limit_in_bytes"), VAN_MEMORY.to_string())?;
            let numbers = disk_of(folder)?;
            for (limit, most) in VAN_DISK {
                fs::write(
                    disk.0.join(format!("blkio.throttle.{limit}_device")),
                    format!("{numbers} {most}"),
                )?;
            }
            anyhow::Ok(VanMachine([memory, disk]))
        };
        make()
            .context("a van's limits need root, cgroup v1 and a real disk; `--van-limits cores` does without")
    }

    pub fn confine(&self, process: i32) -> Result<()> {
        Ok(self
            .0
            .iter()
            .try_for_each(|group| fs::write(group.0.join("cgroup.procs"), process.to_string()))?)
    }
}

/// A group inside this process's own, so that any limits on the benchmark still hold.
struct ControlGroup(PathBuf);

impl ControlGroup {
    fn new(controller: &str) -> Result<ControlGroup> {
        let groups = fs::read_to_string("/proc/self/cgroup")?;
        let own = groups.lines().find_map(|line| line.split_once(&format!(":{controller}:")));
        let (_, own) = own.with_context(|| format!("there is no {controller} controller"))?;
        let parent = format!("/sys/fs/cgroup/{controller}{own}");
        Ok(ControlGroup(tempfile::TempDir::with_prefix_in("larch-night-", parent)?.keep()))
    }
}

impl Drop for ControlGroup {
    fn drop(&mut self) {
        // A process that has just been killed takes a moment to leave.
        for _ in 0..100 {
            if fs::remove_dir(&self.0).is_ok() {
                return;
            }
            thread::sleep(Duration::from_millis(50));
        }
    }
}

/// The major and minor number of the whole disk, since a partition cannot be throttled.
fn disk_of(folder: &Path) -> Result<String> {
    let number = fs::metadata(folder)?.dev();
    let device = PathBuf::from(format!("/sys/dev/block/{}:{}", major(number), minor(number)));
    let file = if device.join("partition").exists() { "../dev" } else { "dev" };
    Ok(fs::read_to_string(device.join(file))?.trim().to_owned())
}
