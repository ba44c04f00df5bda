//! The deletions in a device's ranges. Its ledger lists no other member's commits, so its server tells it.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::{Coverage, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use super::list::deleted_keys;
use super::{Deletions, KeyList, KnownDeletions, MOST_LISTED, with_keys};
use crate::tables::{COMMITS, SLICE_DELETIONS, Stored};
use crate::{CommitId, Ledger, Result, Summary};

/// What a device has been told.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SliceDeletions {
    /// Where `keys` has every key that its mainline ever deleted.
    pub complete: Coverage,
    #[serde(skip)]
    keys: Tree,
}

impl Stored for SliceDeletions {
    fn trees(&mut self) -> Vec<&mut Tree> {
        vec![&mut self.keys]
    }
}

/// What comes with a slice.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DeletionNews {
    keys: KeyList,
    /// Where those are all that were ever deleted.
    filled: Coverage,
    /// Where they may lack some that were deleted since the device's last slice.
    lost: Coverage,
}

impl DeletionNews {
    /// For a device that holds `keys`, lacks the deletions of the `untold`, and moves to the `new` ledger.
    /// The `gains` must have each commit that comes with that ledger and deletes any of those keys.
    pub fn gather(
        session: &Session,
        new: Ledger,
        gains: Vec<(CommitId, Summary)>,
        keys: &Coverage,
        untold: &Coverage,
    ) -> Result<DeletionNews> {
        let (untold, told, mut found) = (untold.intersection(keys), keys.without(untold), BTreeSet::new());
        let [mut gained, mut all] = [(); 2].map(|()| KnownDeletions::default());
        if !told.is_empty() {
            gained.add_gains(session, &Deletions::read(session)?, gains.into_iter().map(Ok))?;
        }
        if !untold.is_empty() {
            all = KnownDeletions::of(session, new)?;
        }
        let lost = gained.collect(session, &told, &mut found)?;
        let unknown = all.collect(session, &untold, &mut found)?;
        let (keys, next) = KeyList::fitting(found.into_iter().map(Ok))?;
        // The device asks for the rest with its next slice.
        let rest: Coverage = next.map(|key| KeyRange::from(&key[..]..)).into_iter().collect();
        let filled = untold.without(&unknown).without(&rest);
        Ok(DeletionNews { keys, filled, lost: lost.union(&told.intersection(&rest)) })
    }
}

impl KnownDeletions {
    /// Adds the first of the `wanted` keys that were deleted, and says where this replica cannot tell.
    fn collect(
        &self,
        session: &Session,
        wanted: &Coverage,
        found: &mut BTreeSet<bytes::Bytes>,
    ) -> Result<Coverage> {
        // One more than a list takes shows where it ends.
        let mut add = |sorted_keys: &mut dyn Iterator<Item = Result<bytes::Bytes>>| {
            sorted_keys.take(MOST_LISTED + 1).process_results(|keys| found.extend(keys))?;
            while found.len() > MOST_LISTED + 1 {
                found.pop_last();
            }
            Ok::<_, crate::Error>(())
        };
        let mut unknown = Vec::new();
        for (id, span) in &self.unlisted {
            let part = span.intersection(wanted);
            match (!part.is_empty()).then(|| COMMITS.if_here(session, id)).transpose()?.flatten() {
                Some(held) => add(&mut part.ranges().flat_map(|it| deleted_keys(session, held.change, it)))?,
                None => unknown.extend(part.ranges()),
            }
        }
        let unknown = Coverage::from_iter(unknown);
        let folded = wanted
            .intersection(&self.folded_within)
            .without(&unknown)
            .ranges()
            .flat_map(|range| self.folded.range(session, range));
        add(&mut folded.map(|entry| Ok(entry?.0)))?;
        add(&mut self.recent.iter().filter(|key| wanted.contains(key)).cloned().map(Ok))?;
        Ok(unknown)
    }
}

impl SliceDeletions {
    pub fn read(session: &Session) -> Result<SliceDeletions> {
        Ok(SLICE_DELETIONS.get(session, &())?.unwrap_or_default())
    }

    /// For a slice of `coverage`. One from an earlier release's bundle has no `news`.
    pub fn store(
        session: &Session,
        batch: &mut Batch,
        coverage: &Coverage,
        news: Option<DeletionNews>,
    ) -> Result<()> {
        let DeletionNews { keys, filled, lost } =
            news.unwrap_or(DeletionNews { lost: Coverage::all(), ..DeletionNews::default() });
        let old = SliceDeletions::read(session)?;
        let complete = old.complete.without(&lost).union(&filled).intersection(coverage);
        let keys = with_keys(session, old.keys, keys.keys().collect())?.slice(session, coverage)?;
        if (keys, &complete) != (old.keys, &old.complete) {
            SLICE_DELETIONS.set(batch, &(), &SliceDeletions { complete, keys });
        }
        Ok(())
    }
}

impl From<SliceDeletions> for KnownDeletions {
    fn from(SliceDeletions { complete, keys }: SliceDeletions) -> KnownDeletions {
        KnownDeletions {
            folded: keys,
            untold: Coverage::all().without(&complete),
            ..KnownDeletions::default()
        }
    }
}
