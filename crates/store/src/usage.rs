//! How much room a store takes, and how much of it is new.

use crate::directory::Directory;
use crate::error::unless_unreadable;
use crate::reserve::RESERVE;
use crate::{Access, Result, Store};

/// Holds the size of all segments after the last collection.
pub(crate) const BASELINE: &str = "collected";

/// Sizes in bytes, for deciding when to collect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// All segments, even those that other stores share, and the reserve.
    pub disk_bytes: u64,
    /// What the file system has left.
    pub free_bytes: u64,
    /// By how much the segments have grown since the last collection.
    pub written_since_collection: u64,
    /// The size of the segments just after the last collection, or zero before the first.
    pub live_bytes_at_collection: u64,
}

pub(crate) fn segment_sizes(directory: &Directory) -> Result<Vec<u64>> {
    directory.files_of_segments()?.names().map(|name| Ok(directory.size(&name)?.unwrap_or(0))).collect()
}

fn segment_bytes(directory: &Directory) -> Result<u64> {
    Ok(segment_sizes(directory)?.into_iter().sum())
}

pub(crate) fn record_baseline(directory: &Directory) -> Result<()> {
    directory.overwrite(BASELINE, Access::Create, crate::directory::FORMAT_2, &segment_bytes(directory)?)
}

impl Store {
    /// Measures the store. It looks at every segment's size, but reads none.
    pub fn usage(&self) -> Result<Usage> {
        let directory = &self.core.log.directory;
        let segments = segment_bytes(directory)?;
        // Losing the baseline only brings the next collection forward.
        let baseline = unless_unreadable(directory.load(BASELINE))?.flatten().unwrap_or(0);
        Ok(Usage {
            disk_bytes: segments + directory.size(RESERVE)?.unwrap_or(0),
            free_bytes: directory.disk.free_bytes(&directory.root)?,
            written_since_collection: segments.saturating_sub(baseline),
            live_bytes_at_collection: baseline,
        })
    }
}
