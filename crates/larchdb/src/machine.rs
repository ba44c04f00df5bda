//! What the machine, and any control group that this process is in, allow it.

use std::path::{Path, PathBuf};

/// For a system that does not say.
const LIKELY_MEMORY: u64 = 2 << 30;

/// The most bytes of memory that this process could have.
pub fn memory() -> u64 {
    let installed = || {
        let report = std::fs::read_to_string("/proc/meminfo").ok()?;
        Some(report.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    };
    let names = ["memory.max", "memory.high", "memory.limit_in_bytes"];
    let limits = groups("memory").into_iter().flat_map(|group| names.map(|name| number_in(&group, name)));
    limits.flatten().fold(installed().unwrap_or(LIKELY_MEMORY), u64::min)
}

/// The folders of this process's control groups for `controller`, and of all above them.
pub fn groups(controller: &str) -> Vec<PathBuf> {
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = groups.lines().filter_map(|line| {
        let (its, path) = line.split_once(':')?.1.split_once(':')?;
        ["", controller].contains(&its).then(|| PathBuf::from(format!("/sys/fs/cgroup/{its}{path}")))
    });
    own.flat_map(|group| Vec::from_iter(group.ancestors().map(Path::to_owned))).collect()
}

pub fn number_in(group: &Path, name: &str) -> Option<u64> {
    std::fs::read_to_string(group.join(name)).ok()?.trim().parse().ok()
}
