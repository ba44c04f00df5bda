//! Giving a backup the nodes that it lacks.

use std::collections::BTreeMap;

use itertools::Itertools;

use crate::collect::{FEWEST_JOINING, Haste, Parts, copy_from, copy_group, joining};
use crate::directory::{Directory, FORMAT};
use crate::error::unless_unreadable;
use crate::log::read_head;
use crate::segment::{Group, GroupId, SegmentId};
use crate::store::Core;
use crate::walk::{Marks, Ordinals};
use crate::{Error, Result};

/// An earlier backup in the same directory, and the nodes that it must go on having.
pub(super) type Earlier<'a> = Option<(&'a Core, &'a Marks)>;

/// Returns the bytes that it wrote. Small segments go straight into groups, if the original has any groups.
pub(super) fn copy_lacking(source: &Core, to: &Directory, lacking: &Marks, earlier: Earlier) -> Result<u64> {
    let parts_of = |id: SegmentId| -> Parts {
        let had = earlier.and_then(|(backup, had)| Some((backup, had.0.get(&id)?)));
        had.into_iter().chain(lacking.0.get(&id).map(|lacking| (source, lacking))).collect()
    };
    let log = source.log.rows().0;
    let may_group = !source.log.directory.files_of_segments()?.groups.is_empty()
        && (earlier.is_none() || read_head(to)?.1 == FORMAT);
    let mut written = 0;
    for (group, ids) in
        &lacking.0.keys().copied().sorted_by_key(|id| (GroupId::of(*id), *id)).chunk_by(|id| GroupId::of(*id))
    {
        let mut alone = BTreeMap::from_iter(ids.map(|id| (id, parts_of(id))));
        if may_group && group.is_behind(log) && alone.len() >= FEWEST_JOINING
            // A group that cannot be read stays as it is, and the segments' own files count in its place.
            && let Some(old) = unless_unreadable(Group::open(to, group))?
        {
            let sizes: Vec<_> =
                alone.iter().map(|(id, parts)| bytes_of(*id, parts).map(|it| (it, *id))).try_collect()?;
            let new = joining(&source.log.options, old.as_ref().map_or(0, |it| it.size), sizes.into_iter());
            if !new.is_empty() {
                let ids = old.iter().flat_map(Group::segments).merge(new).dedup();
                let members =
                    ids.map(|id| (id, parts_of(id))).filter(|(_, parts)| !parts.is_empty()).collect_vec();
                // Rot in any other member waits for its turn to be read again.
                let damaged = copy_group(&members, to, group, Haste::Full)?;
                if let Some(id) = damaged.into_iter().find(|id| lacking.0.contains_key(id)) {
                    return Err(damaged_node(source, id));
                }
                members.iter().for_each(|(id, _)| _ = alone.remove(id));
                written += to.size(&group.name())?.unwrap_or(0);
            }
        }
        for (id, parts) in alone {
            if !copy_from(&parts, to, id, Haste::Full)? {
                return Err(damaged_node(source, id));
            }
            written += to.size(&id.name())?.unwrap_or(0);
        }
    }
    Ok(written)
}

fn bytes_of(id: SegmentId, parts: &[(&Core, &Ordinals)]) -> Result<u64> {
    let rows = parts
        .iter()
        .flat_map(|(from, ordinals)| ordinals.iter().map(|ordinal| from.locate(id.place(ordinal))));
    rows.map_ok(|(_, row)| u64::from(row.len)).sum()
}

fn damaged_node(source: &Core, id: SegmentId) -> Error {
    let reason = "a node fails its checksum, and `larch verify --repair-from` may mend it";
    source.log.directory.corrupt(&id.name(), reason)
}
