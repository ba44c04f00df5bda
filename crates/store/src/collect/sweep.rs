//! Removing dead segments, and rewriting the emptiest of the rest.

use itertools::Itertools;

use super::{Collected, Haste, Room, copy_live};
use crate::directory::Directory;
use crate::error::unless_unreadable;
use crate::nodes::map_batch;
use crate::repair::remove_unread;
use crate::segment::{Segment, SegmentId, footer_bytes};
use crate::store::Core;
use crate::walk::{Marks, Ordinals};
use crate::{Error, OnProgress, Progress, Result, Stage};

/// A collection leaves at most one dead byte for so many live ones. Leaving half as many would nearly double its copying.
const LIVE_PER_DEAD: u64 = 4;
/// It leaves no more dead bytes than the disk has free, but goes no further than this.
const LIVE_PER_DEAD_WHEN_FULL: u64 = 16;
/// A segment is rewritten once that frees more than it copies, however little that is of the store.
const MIN_GAIN_PERCENT: u64 = 50;
/// Rewriting a segment that other stores share takes more room, until the last of them does it too.
const MIN_SHARED_GAIN_PERCENT: u64 = 75;
/// Replaced files take room until every process has closed them, and that closes all its other files too. So
/// they are told when such files come to this share of the store, or of the disk's free room if that is less.
const REPLACED_ONE_PART_IN: u64 = 32;

pub(super) fn sweep(
    core: &Core,
    room: &mut Room,
    segments: impl Iterator<Item = SegmentId>,
    marks: &Marks,
    on_progress: OnProgress,
) -> Result<Collected> {
    let directory = &core.log.directory;
    let mut collected = Collected::default();
    let mut in_use = Vec::new();
    for id in segments {
        if let Some(live) = marks.0.get(&id) {
            in_use.push((id, live));
        } else {
            collected.freed_bytes += directory.size(&id.name())?.unwrap_or(0);
            collected.removed_segments += 1;
            directory.remove(&id.name())?;
        }
    }
    if collected.removed_segments > 0 {
        core.segments.announce_rewrite();
        directory.sync_segments()?;
        remove_unread(directory)?;
    }
    let planned = map_batch(&in_use, |(id, live)| unless_unreadable(plan(directory, *id, live)));
    let plans: Vec<Plan> = planned.into_iter().flatten_ok().try_collect()?;
    collected.damaged_segments += (in_use.len() - plans.len()) as u64;
    let (live, free) =
        (plans.iter().map(|plan| plan.kept).sum::<u64>(), directory.disk.free_bytes(&directory.root)?);
    let mut sparse = worth_doing(plans, free);
    // Smallest copies first, so that on a full disk each rewrite makes room for the next.
    sparse.sort_by_key(|plan| plan.kept);
    let total = sparse.iter().map(|plan| plan.kept).sum();
    let mut progress = Progress { stage: Stage::Compacting, done: 0, total };
    for batch in in_batches(&sparse, live.min(free) / REPLACED_ONE_PART_IN) {
        let rewritten = batch.iter().try_for_each(|plan| {
            on_progress.inspect(|tell| tell(progress));
            progress.done += plan.kept;
            let copy = || copy_live(core, directory, plan.id, plan.live, Haste::Gentle);
            if unless_unreadable(room.run(copy))?.is_some() {
                collected.freed_bytes += plan.freed;
                collected.rewritten_segments += 1;
            } else {
                collected.damaged_segments += 1;
            }
            Ok(())
        });
        core.segments.announce_rewrite();
        match rewritten {
            // What has been freed so far stands, and no later copy is smaller.
            Err(Error::Full) => break,
            rewritten => rewritten?,
        }
    }
    Ok(collected)
}

/// Runs of plans whose old files come to at most `bytes`, or single ones that are larger.
fn in_batches<'p, 'a>(mut plans: &'p [Plan<'a>], bytes: u64) -> impl Iterator<Item = &'p [Plan<'a>]> {
    std::iter::from_fn(move || {
        let mut sum = 0;
        let fitting = plans.iter().take_while(|plan| {
            sum += plan.kept + plan.freed;
            sum <= bytes
        });
        let count = fitting.count().max(1);
        plans.split_off(..count)
    })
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
fn worth_doing(mut plans: Vec<Plan>, free_bytes: u64) -> Vec<Plan> {
    plans.retain(|plan| !plan.is_shared || plan.gain_percent() >= MIN_SHARED_GAIN_PERCENT);
    plans.sort_by_key(Plan::gain_percent);
    let (live, mut left) = (plans.iter().map(|plan| plan.kept).sum::<u64>(), 0);
    let allowed = free_bytes.clamp(live / LIVE_PER_DEAD_WHEN_FULL, live / LIVE_PER_DEAD);
    plans.retain(|plan| {
        left += plan.freed;
        left > allowed || plan.gain_percent() >= MIN_GAIN_PERCENT
    });
    plans
}
