//! Removing dead segments, and rewriting the emptiest of the rest.

use super::{Collected, Room};
use crate::directory::Directory;
use crate::error::unless_damaged;
use crate::segment::{Rewrite, Segment, SegmentId, footer_bytes};
use crate::store::Core;
use crate::walk::{Marks, Ordinals};
use crate::{OnProgress, Progress, Result, Stage};

/// A segment is rewritten once this share of it is dead, which keeps a store within 4/3 of its live data.
const MIN_GAIN_PERCENT: u64 = 25;
/// Rewriting a segment that other stores share takes more room, until the last of them does it too.
const MIN_SHARED_GAIN_PERCENT: u64 = 75;

pub(super) fn sweep(
    core: &Core,
    room: &mut Room,
    segments: impl Iterator<Item = SegmentId>,
    marks: &Marks,
    on_progress: OnProgress,
) -> Result<Collected> {
    let directory = &core.log.directory;
    let mut collected = Collected::default();
    let mut sparse = Vec::new();
    for id in segments {
        let Some(live) = marks.0.get(&id) else {
            collected.freed_bytes += directory.size(&id.name())?.unwrap_or(0);
            collected.removed_segments += 1;
            directory.remove(&id.name())?;
            continue;
        };
        match unless_damaged(plan(directory, id, live))? {
            Some(plan) => sparse.extend(plan.map(|(kept, freed)| (kept, freed, id, live))),
            None => collected.damaged_segments += 1,
        }
    }
    if collected.removed_segments > 0 {
        core.segments.announce_rewrite();
        directory.sync_segments()?;
    }
    // Smallest copies first, so that on a full disk each rewrite makes room for the next.
    sparse.sort_by_key(|(kept, ..)| *kept);
    let total = sparse.iter().map(|(kept, ..)| kept).sum();
    let mut progress = Progress { stage: Stage::Compacting, done: 0, total };
    for (kept, freed, id, live) in sparse {
        on_progress.inspect(|tell| tell(progress));
        progress.done += kept;
        if unless_damaged(room.run(|| copy_live(core, directory, id, live)))?.is_some() {
            collected.freed_bytes += freed;
            collected.rewritten_segments += 1;
        } else {
            collected.damaged_segments += 1;
        }
        core.segments.announce_rewrite();
    }
    Ok(collected)
}

/// The bytes that a rewrite would keep and free, if it is worth doing.
fn plan(directory: &Directory, id: SegmentId, live: &Ordinals) -> Result<Option<(u64, u64)>> {
    let segment = Segment::open(directory, id)?;
    if segment.trailer.frames_end == 0 && live.count() == segment.trailer.count {
        return Ok(None);
    }
    let mut kept = footer_bytes(live.iter().last().map_or(0, |last| last + 1));
    for ordinal in live.iter() {
        kept += u64::from(segment.row(ordinal)?.len);
    }
    let freed = segment.size.saturating_sub(kept);
    let min_gain = if segment.file.links()? > 1 { MIN_SHARED_GAIN_PERCENT } else { MIN_GAIN_PERCENT };
    Ok((freed * 100 >= segment.size * min_gain).then_some((kept, freed)))
}

/// Writes segment `id` in `to`, with only the `live` nodes that it has in `from`. Bytes are copied as they
/// are, so damage stays detectable.
pub(crate) fn copy_live(from: &Core, to: &Directory, id: SegmentId, live: &Ordinals) -> Result<()> {
    let mut rewrite = Rewrite::begin(to, id)?;
    for ordinal in live.iter() {
        let (file, row) = from.locate(id.place(ordinal))?;
        rewrite.put(ordinal, row.fingerprint, &row.read(&*file)?)?;
    }
    rewrite.finish(0)
}
