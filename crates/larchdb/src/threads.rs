//! Keeping within a limit on threads, such as a container's. Rayon panics at one, and Tokio waits for ever.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;

use rustix::process::{Resource, geteuid, getrlimit};

use crate::Result;

/// For a pool of one thread, and the stages of an import or an export.
pub const FOR_LOCAL_WORK: usize = 8;
/// For runtimes too, and the jobs that they hand off.
pub const FOR_LINKS: usize = 24;
/// Under a higher limit than this, the user's other threads are not worth counting.
const PLENTY: usize = 4096;

/// How many more threads could be started when this process first asked. The shared pool is made to fit.
static ROOM: LazyLock<usize> = LazyLock::new(|| {
    let room = [users_room(), groups_room()].into_iter().flatten().min().unwrap_or(usize::MAX);
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    // A codec makes a second pool of the same size for each change that it works on.
    if (FOR_LOCAL_WORK..PLENTY).contains(&room) && room / 8 < cores() {
        // If the program has made the pool already, its size is the program's choice.
        _ = rayon::ThreadPoolBuilder::new().num_threads(room / 8).build_global();
    }
    room
});

pub fn room() -> usize {
    *ROOM
}

pub fn require(needed: usize) -> Result<()> {
    if room() >= needed {
        return Ok(());
    }
    let message = format!(
        "this needs room for {needed} more threads, and the system allows {}; raise `ulimit -u`, or the container's \
         or the service's limit on tasks",
        room()
    );
    Err(std::io::Error::other(message).into())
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
