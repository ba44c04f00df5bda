//! An engine's files, seen from outside.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use rustix::fs::{Advice, fadvise};
use walkdir::{DirEntry, WalkDir};

const EVICTION_PERIOD: Duration = Duration::from_millis(200);

/// A file that goes while it is being listed is left out.
fn files(dir: &Path) -> impl Iterator<Item = DirEntry> {
    WalkDir::new(dir).into_iter().flatten().filter(|entry| entry.file_type().is_file())
}

/// The blocks in use, so a file's holes do not count against it.
pub fn megabytes(dir: &Path) -> f64 {
    files(dir).flat_map(|file| file.metadata()).map(|it| it.blocks() * 512).sum::<u64>() as f64 / 1e6
}

fn evict(dir: &Path) {
    for file in files(dir).flat_map(|file| File::open(file.path())) {
        fadvise(&file, 0, None, Advice::DontNeed).expect("a regular file takes advice");
    }
}

/// Runs `work` as if the data were far larger than memory: the files leave the page cache before it
/// starts, and again and again while it runs.
pub fn cold<T>(dir: &Path, work: impl FnOnce() -> T) -> T {
    evict(dir);
    let (_working, ended) = channel::<()>();
    std::thread::scope(|scope| {
        let _working = _working;
        scope.spawn(move || {
            while ended.recv_timeout(EVICTION_PERIOD) == Err(RecvTimeoutError::Timeout) {
                evict(dir);
            }
        });
        work()
    })
}
