//! The other way round: which keys of a range have been written since some ledger.

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::KeyRange;

use super::CommitSet;
use crate::{CommitId, Ledger, Result, Sight, held};

/// Reading one commit costs about as much as passing over this many keys of a tier.
const KEYS_PER_COMMIT: u64 = 256;

/// At least the keys in `range` of the commits that `merged` has and `old` lacks, and of those `others`. They come in
/// no order, and some more than once.
pub fn keys_written<'a>(
    sight: &Sight<'a>,
    (old, merged): (Ledger, Ledger),
    mut others: Vec<CommitId>,
    range: KeyRange,
) -> Result<impl Iterator<Item = Result<Bytes>> + use<'a>> {
    let (session, tiers) = (sight.session, sight.tiers()?);
    let set = CommitSet { old: vec![old], ..CommitSet::none_of(merged) };
    let (mut searches, mut listed_after) = (tiers.meeting(session, &set)?.0, tiers.end());
    let in_range = searches.iter().map(|it| it.tier.lists.by_key.count(session, range.clone()));
    if in_range.sum::<Result<u64, _>>()? >= tiers.end().len().saturating_sub(old.len()) * KEYS_PER_COMMIT {
        (searches, listed_after) = (Vec::new(), old);
    }
    for &id in searches.iter().flat_map(|search| &search.tier.bulk) {
        others.extend(set.contains(sight, id)?.then_some(id));
    }
    let tiered =
        searches.iter().map(|it| it.tier.lists.keys(session, range.clone(), it.lowest)).collect_vec();
    let recent = merged.gained_since(session, listed_after).map_ok(|(id, _)| id);
    let direct = recent.chain(others.into_iter().map(Ok)).map(move |id| {
        let held = held(session, id?)?;
        let changed = held.change.before.diff(session, held.change.after, range.clone()).map_ok(|it| it.key);
        Result::Ok(changed.chain(held.marks.range(session, range.clone()).map(|mark| Ok(mark?.0))))
    });
    Ok(tiered.into_iter().flatten().chain(direct.flatten_ok().map(Result::flatten)))
}
