//! The limits on threads.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Resource, geteuid, getrlimit};

/// Under a higher limit than this, the user's other threads are not worth counting.
pub const PLENTY: usize = 4096;

/// How many more threads this process may start, or `usize::MAX` if no limit is near.
pub fn room_now() -> usize {
    [users_room(), groups_room()].into_iter().flatten().min().unwrap_or(usize::MAX)
}

/// Root is not held to this limit.
fn users_room() -> Option<usize> {
    let (user, limit) = (geteuid(), usize::try_from(getrlimit(Resource::Nproc).current?).ok()?);
    if user.is_root() || limit > PLENTY {
        return None;
    }
    let processes = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let numbered = processes.filter(|it| it.file_name().as_encoded_bytes().iter().all(u8::is_ascii_digit));
    let own = numbered
        .filter_map(|it| it.path().join("task").metadata().ok())
        .filter(|it| it.uid() == user.as_raw());
    // A directory has a link from each one inside it, and two more.
    Some(limit.saturating_sub(own.map(|tasks| tasks.nlink().saturating_sub(2) as usize).sum()))
}

/// The least that this process's control group, or any above it, has left.
fn groups_room() -> Option<usize> {
    let groups = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    let own = groups.lines().filter_map(|line| match line.split_once(':')?.1.split_once(':')? {
        (controller @ ("" | "pids"), path) => Some(format!("/sys/fs/cgroup/{controller}{path}")),
        _ => None,
    });
    let left = |group: &Path| {
        let number = |name| std::fs::read_to_string(group.join(name)).ok()?.trim().parse::<usize>().ok();
        Some(number("pids.max")?.saturating_sub(number("pids.current")?))
    };
    own.filter_map(|group| Path::new(&group).ancestors().filter_map(left).min()).min()
}
