//! Rot in a replica that is not open.
#![allow(dead_code)]

use std::path::{Path, PathBuf};

use larch_store::{Disk, MemoryDisk};

/// Spoils nodes all over the largest segment. Collect first: that seals the log, whose frames no peer could mend,
/// and leaves under a quarter of any segment dead, so some of these nodes are live.
pub fn damage_nodes(replica: &Path) {
    let segments = replica.join("segments").read_dir().unwrap().map(|entry| entry.unwrap().path());
    let largest = segments.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = std::fs::read(&largest).unwrap();
    let step = bytes.len() / 32;
    (1..24).for_each(|part| bytes[part * step] ^= 1);
    // A replica corrects one wrong byte by itself, and the run below may fall on dead nodes alone.
    (1..24).step_by(2).for_each(|part| bytes[part * step + 1] ^= 1);
    // A run of bytes also takes out the boundaries between nodes.
    bytes[100_000..103_000].fill(0x55);
    std::fs::write(largest, bytes).unwrap();
}

/// Whether one of the ranges in the text of `Error::EditsLost` holds the key.
pub fn is_named(ranges: &str, key: &str) -> bool {
    ranges.split(", and to ").any(|range| {
        let bound = |word: &str| range.split_once(word)?.1.split('"').next();
        bound("after \"") < Some(key) && bound("up to \"").is_none_or(|last| key <= last)
    })
}

/// A place inside each frame of each of the logs in `/replica`, with whether that frame is a node.
pub fn frames(disk: &MemoryDisk) -> Vec<(PathBuf, u64, bool)> {
    let mut found = Vec::new();
    for path in disk.files().into_iter().filter(|path| path.starts_with("/replica/segments")) {
        let (bytes, mut at) = (disk.read(&path, u64::MAX).unwrap(), 0);
        while let Some(tagged @ 0x4000_0000..) =
            bytes.get(at..).and_then(<[u8]>::first_chunk).copied().map(u32::from_le_bytes)
        {
            at += 24 + (tagged % (1 << 30)) as usize;
            found.extend((at <= bytes.len()).then(|| (path.clone(), at as u64 - 9, tagged >> 30 == 1)));
        }
    }
    found
}

/// Zeroes `bytes` wherever the replica stores them as they are, and says how often that was.
pub fn ruin_every_copy(replica: &Path, bytes: &[u8]) -> usize {
    let mut copies = 0;
    for path in replica.join("segments").read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        let mut stored = std::fs::read(&path).unwrap();
        while let Some(at) = stored.windows(bytes.len()).position(|it| it == bytes) {
            stored[at..][..bytes.len()].fill(0);
            copies += 1;
        }
        std::fs::write(path, stored).unwrap();
    }
    copies
}

/// The log that the replica in `dir` is writing.
pub fn log_of(dir: &Path) -> PathBuf {
    let segments = dir.join("segments").read_dir().unwrap().map(|entry| entry.unwrap().path());
    let is_written = |path: &PathBuf| std::fs::read(path).unwrap().iter().any(|byte| *byte != 0);
    let logs = segments.filter(|path| path.to_str().unwrap().ends_with(['0', '2', '4', '6', '8']));
    logs.filter(is_written).max().unwrap()
}
