//! Removing dead segments, and rewriting the emptiest of the rest.

use itertools::Itertools;

use super::{Collected, Room};
use crate::directory::Directory;
use crate::error::unless_damaged;
use crate::load::read_spans;
use crate::segment::{Entry, Rewrite, Segment, SegmentId, footer_bytes};
use crate::store::Core;
use crate::walk::{Marks, Ordinals};
use crate::{Error, OnProgress, Progress, Result, Stage};

/// A collection leaves at most one dead byte for so many live ones.
const LIVE_PER_DEAD: u64 = 8;
/// A segment is rewritten once this share of it is dead, however little that is of the store.
const MIN_GAIN_PERCENT: u64 = 33;
/// Rewriting a segment that other stores share takes more room, until the last of them does it too.
const MIN_SHARED_GAIN_PERCENT: u64 = 75;
const COPIES_PER_READ: usize = 64;

pub(super) fn sweep(
    core: &Core,
    room: &mut Room,
    segments: impl Iterator<Item = SegmentId>,
    marks: &Marks,
    on_progress: OnProgress,
) -> Result<Collected> {
    let directory = &core.log.directory;
    let mut collected = Collected::default();
    let mut plans = Vec::new();
    for id in segments {
        let Some(live) = marks.0.get(&id) else {
            collected.freed_bytes += directory.size(&id.name())?.unwrap_or(0);
            collected.removed_segments += 1;
            directory.remove(&id.name())?;
            continue;
        };
        match unless_damaged(plan(directory, id, live))? {
            Some(plan) => plans.push(plan),
            None => collected.damaged_segments += 1,
        }
    }
    if collected.removed_segments > 0 {
        core.segments.announce_rewrite();
        directory.sync_segments()?;
    }
    // Smallest copies first, so that on a full disk each rewrite makes room for the next.
    let mut sparse = worth_doing(plans);
    sparse.sort_by_key(|plan| plan.kept);
    let total = sparse.iter().map(|plan| plan.kept).sum();
    let mut progress = Progress { stage: Stage::Compacting, done: 0, total };
    for Plan { id, live, kept, freed, .. } in sparse {
        on_progress.inspect(|tell| tell(progress));
        progress.done += kept;
        let copied = match room.run(|| copy_live(core, directory, id, live)) {
            // What has been freed so far stands, and no later copy is smaller.
            Err(Error::Full) => break,
            copied => unless_damaged(copied)?,
        };
        if copied.is_some() {
            collected.freed_bytes += freed;
            collected.rewritten_segments += 1;
        } else {
            collected.damaged_segments += 1;
        }
        core.segments.announce_rewrite();
    }
    Ok(collected)
}

/// The bytes that rewriting a segment would keep and free.
struct Plan<'a> {
    id: SegmentId,
    live: &'a Ordinals,
    kept: u64,
    freed: u64,
    is_shared: bool,
}

impl Plan<'_> {
    fn gain_percent(&self) -> u64 {
        self.freed * 100 / (self.kept + self.freed)
    }
}

fn plan<'a>(directory: &Directory, id: SegmentId, live: &'a Ordinals) -> Result<Plan<'a>> {
    let segment = Segment::open(directory, id)?;
    let mut kept = segment.size;
    if segment.trailer.frames_end != 0 || live.count() != segment.trailer.count {
        kept = footer_bytes(live.count(), live.iter().last().map_or(0, |last| last + 1));
        for ordinal in live.iter() {
            kept += u64::from(segment.row(ordinal)?.len);
        }
    }
    Ok(Plan {
        id,
        live,
        kept,
        freed: segment.size.saturating_sub(kept),
        is_shared: segment.file.links()? > 1,
    })
}

/// The emptiest segments, until the rest hold little enough that is dead. One threshold for each segment would
/// leave more, and in waves: scattered edits take all the segments of an import there on the same night.
fn worth_doing(mut plans: Vec<Plan>) -> Vec<Plan> {
    plans.retain(|plan| !plan.is_shared || plan.gain_percent() >= MIN_SHARED_GAIN_PERCENT);
    plans.sort_by_key(Plan::gain_percent);
    let (allowed, mut left) = (plans.iter().map(|plan| plan.kept).sum::<u64>() / LIVE_PER_DEAD, 0);
    plans.retain(|plan| {
        left += plan.freed;
        left > allowed || plan.gain_percent() >= MIN_GAIN_PERCENT
    });
    plans
}

/// Writes segment `id` in `to`, with only the `live` nodes that it has in `from`. Bytes are copied as they
/// are, so damage stays detectable. Returns whether they were all intact.
pub(crate) fn copy_live(from: &Core, to: &Directory, id: SegmentId, live: &Ordinals) -> Result<bool> {
    let (mut rewrite, mut is_intact) = (Rewrite::begin(to, id)?, true);
    for ordinals in &live.iter().chunks(COPIES_PER_READ) {
        let found: Vec<_> =
            ordinals.map(|ordinal| from.locate(id.place(ordinal)).map(|at| (ordinal, at))).try_collect()?;
        let spans = found.iter().map(|(_, (file, row))| (&**file, row.span())).enumerate().collect_vec();
        let mut entries = vec![None; found.len()];
        read_spans(&spans, |index, stored| entries[index] = Some(stored.to_vec()));
        for ((ordinal, (file, row)), stored) in found.iter().zip(entries) {
            // Any failure is met again, and reported, by reading that entry alone.
            let stored = stored.map_or_else(|| row.read(&**file), Ok)?;
            is_intact &= Entry::is_intact(&stored, row.fingerprint, id.place(*ordinal));
            rewrite.put(*ordinal, row.fingerprint, &stored)?;
        }
    }
    rewrite.finish(0).map(|()| is_intact)
}
