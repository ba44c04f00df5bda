//! Telling a caller how far long work has come.

use crate::Store;
use crate::segment::Segment;

/// Stored bytes, for guessing a group's nodes without opening all its segments.
const USUAL_NODE: u64 = 2000;

/// How far one stage of long work has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// What is being done, which also gives the unit.
    pub stage: Stage,
    /// Never more than `total`.
    pub done: u64,
    /// An upper bound: a stage may end short of it.
    pub total: u64,
}

/// The stages of long work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Rehashing nodes, in estimated bytes on the disk.
    Verifying,
    /// Finding what is still in use, in estimated bytes on the disk.
    Marking,
    /// Copying what is in use out of sparse segments, in bytes.
    Compacting,
    /// Merging commits, in edits.
    Merging,
}

/// Hears of progress on the calling thread, thousands of times a second at most. `None` saves the
/// work of finding totals.
pub type OnProgress<'a> = Option<&'a dyn Fn(Progress)>;

impl Store {
    /// Turns the number of nodes that a walk has reached into their share of the sealed segments.
    pub(crate) fn gauge<'a>(&self, stage: Stage, on_progress: OnProgress<'a>) -> impl Fn(u64) + use<'a> {
        let directory = &self.core.log.directory;
        // A segment that is unsealed or unreadable only makes the estimate worse.
        let files = on_progress.and_then(|_| directory.files_of_segments().ok()).unwrap_or_default();
        let segments = files.ungrouped.into_iter().filter_map(|id| Segment::open(directory, id).ok());
        let groups = files.groups.into_iter().filter_map(|id| directory.size(&id.name()).ok()?);
        let sizes = segments
            .map(|it| (it.trailer.count as u64, it.size))
            .chain(groups.map(|size| (size / USUAL_NODE, size)));
        let (nodes, total) = sizes.fold((1, 0), |(nodes, bytes), it| (nodes + it.0, bytes + it.1));
        move |reached| {
            if let Some(tell) = on_progress {
                let done = u128::from(reached.min(nodes)) * u128::from(total) / u128::from(nodes);
                tell(Progress { stage, done: done as u64, total });
            }
        }
    }
}
