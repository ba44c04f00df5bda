//! Copying a segment's live nodes, for collection, backups and seeding.

use std::collections::HashMap;

use itertools::Itertools;

use crate::Result;
use crate::directory::Directory;
use crate::load::read_spans;
use crate::nodes::map_batch;
use crate::repair::find_unread;
use crate::segment::{Entry, GroupId, Rewrite, SegmentId};
use crate::store::Core;
use crate::walk::Ordinals;

const SECTOR: u32 = 4096;
const COPIES_PER_READ: usize = 256;
/// How many such reads a copy at full haste has under way.
const READS_AT_ONCE: usize = 16;

/// How much of the disk a copy takes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Haste {
    /// It leaves room for the reads and saves that share the disk.
    Gentle,
    /// Someone is waiting for it.
    Full,
}

/// An entry as it is stored.
struct Copied {
    ordinal: usize,
    fingerprint: u64,
    stored: Vec<u8>,
    is_intact: bool,
}

/// Writes segment `id` in `to`, with only the `live` nodes that it has in `from`, mostly in the order of their ordinals.
/// Bytes are copied as they are, so damage stays detectable. Returns whether they were all intact.
pub(crate) fn copy_live(
    from: &Core,
    to: &Directory,
    id: SegmentId,
    live: &Ordinals,
    haste: Haste,
) -> Result<bool> {
    copy_from(&vec![(from, live)], to, id, haste)
}

/// The nodes of one segment, by the store that gives them.
pub(crate) type Parts<'a> = Vec<(&'a Core, &'a Ordinals)>;

/// The same, where each of several stores gives some of the nodes.
pub(crate) fn copy_from(parts: &Parts, to: &Directory, id: SegmentId, haste: Haste) -> Result<bool> {
    let mut rewrite = Rewrite::begin(to)?;
    let is_intact = copy_into(&mut rewrite, parts, id, haste)?;
    rewrite.finish(id, 0).map(|()| is_intact)
}

/// The same for all the ascending `members` of a group. Returns those that were not intact.
pub(crate) fn copy_group(
    members: &[(SegmentId, Parts)],
    to: &Directory,
    group: GroupId,
    haste: Haste,
) -> Result<Vec<SegmentId>> {
    let (mut rewrite, mut damaged) = (Rewrite::begin_group(to)?, Vec::new());
    for (id, parts) in members {
        let is_intact = copy_into(&mut rewrite, parts, *id, haste)?;
        damaged.extend((!is_intact).then_some(*id));
        rewrite.end_member(*id)?;
    }
    rewrite.finish_group(group).map(|()| damaged)
}

fn copy_into(rewrite: &mut Rewrite, parts: &Parts, id: SegmentId, haste: Haste) -> Result<bool> {
    let mut is_intact = true;
    rewrite.is_gentle = haste == Haste::Gentle;
    let (mut ends, mut twins) = (HashMap::new(), Vec::new());
    let parts = parts.iter().map(|(from, live)| (*from, live.iter().collect_vec())).collect_vec();
    let reads = parts.iter().flat_map(|(from, live)| live.chunks(COPIES_PER_READ).map(|some| (*from, some)));
    let reads = reads.collect_vec();
    for reads in reads.chunks(if haste == Haste::Full { READS_AT_ONCE } else { 1 }) {
        for entry in map_batch(reads, |(from, ordinals)| read(from, id, ordinals)).into_iter().flatten_ok() {
            let entry = entry?;
            is_intact &= entry.is_intact;
            if id.is_log() && ends.contains_key(&entry.fingerprint) {
                twins.push(entry);
                continue;
            }
            rewrite.put(entry.ordinal, entry.fingerprint, &entry.stored)?;
            ends.extend(id.is_log().then(|| (entry.fingerprint, rewrite.size())));
        }
    }
    // With the dead nodes between them gone, one bad sector could take both copies of a part of the catalog.
    for entry in twins {
        let apart = (ends[&entry.fingerprint] + SECTOR).saturating_sub(rewrite.size());
        rewrite.append(&vec![0; apart as usize])?;
        rewrite.put(entry.ordinal, entry.fingerprint, &entry.stored)?;
    }
    Ok(is_intact)
}

fn read(from: &Core, id: SegmentId, ordinals: &[usize]) -> Result<Vec<Copied>> {
    let found: Vec<_> = ordinals.iter().map(|ordinal| from.locate(id.place(*ordinal))).try_collect()?;
    let spans = found.iter().map(|(file, row)| (&**file, row.span())).enumerate().collect_vec();
    let mut entries = vec![None; found.len()];
    read_spans(&spans, |index, stored| entries[index] = Some(stored.to_vec()));
    itertools::izip!(ordinals, &found, entries)
        .map(|(&ordinal, (file, row), stored)| {
            // Any failure is met again, and reported, by reading that entry alone.
            let stored = stored.map_or_else(|| row.read(&**file), Ok)?;
            let is_intact = Entry::is_intact(&stored, row.fingerprint, id.place(ordinal));
            // No read uses the row's fingerprint, so rot there shows only here. The entry gives it back.
            if !is_intact
                && let Some((_, row)) =
                    Entry::identify(&stored).filter(|it| it.0 == id.place(ordinal) && it.1.len == row.len)
            {
                return Ok(Copied { ordinal, fingerprint: row.fingerprint, stored, is_intact: true });
            }
            let unread = (!is_intact)
                .then(|| find_unread(&from.log.directory, id.place(ordinal), row.fingerprint))
                .flatten();
            Ok(match unread {
                Some((row, stored)) => {
                    Copied { ordinal, fingerprint: row.fingerprint, stored, is_intact: true }
                }
                None => Copied { ordinal, fingerprint: row.fingerprint, stored, is_intact },
            })
        })
        .collect()
}
