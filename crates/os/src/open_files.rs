//! Which programs have a file open.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use crate::files::Identity;

/// Whether this process has the file open.
pub fn is_open_here(path: &Path) -> bool {
    times_open("/proc/self".as_ref(), path) > 0
}

/// Names each run of a program that has the file open, apart from `larch` and the caller's one handle. Only root
/// sees other users' programs.
pub fn programs_with(path: &Path) -> BTreeSet<String> {
    let (path, own) = (path.canonicalize().unwrap_or_else(|_| path.into()), std::process::id());
    let name_of = |process: fs::DirEntry| {
        let id: u32 = process.file_name().to_str()?.parse().ok()?;
        if times_open(&process.path(), &path) <= usize::from(id == own) {
            return None;
        }
        // proc_pid_stat(5): the command is the second field, and the time of its start is the twenty-second.
        let status = fs::read_to_string(process.path().join("stat")).ok()?;
        let (command, rest) = status.rsplit_once(") ")?;
        let started = rest.split(' ').nth(19)?;
        (!command.ends_with("(larch")).then(|| format!("{id} at {started}"))
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(name_of).collect()
}

fn times_open(process: &Path, path: &Path) -> usize {
    let identity = |path: &Path| Identity::of(path).ok();
    // The name comes first, since asking after a file on a dead server would hang.
    let is_it = |link: &PathBuf| {
        link.read_link().is_ok_and(|target| target.file_name() == path.file_name())
            && identity(link) == identity(path)
    };
    fs::read_dir(process.join("fd")).into_iter().flatten().flatten().map(|it| it.path()).filter(is_it).count()
}
