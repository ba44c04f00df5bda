//! A range of one version, as the writers of files read it.

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::{Entry, SidesDigest, Source, short_hash};
use larch_tree::{Hash, KeyRange};

use crate::Snapshot;
use crate::encoding::encode;
use crate::history::superseded::parent_of;

/// A range of one version, which all cores can read at once through [`larch_formats::fold_parts`].
pub struct Selection<'a> {
    snapshot: &'a Snapshot,
    range: KeyRange,
    pub(super) has_conflicts: bool,
    pub(super) omits_lineage: bool,
    /// It is told how many more keys have been read.
    pub(super) progress: &'a (dyn Fn(u64) + Sync),
}

impl<'a> Selection<'a> {
    /// The entries in `range`, with none marked as provisional.
    pub fn new(snapshot: &'a Snapshot, range: KeyRange) -> Selection<'a> {
        Selection { snapshot, range, has_conflicts: false, omits_lineage: false, progress: &|_| () }
    }
}

impl Source for Selection<'_> {
    fn parts(&self, keys: u64) -> impl Iterator<Item = larch_tree::Result<KeyRange>> {
        let parts = std::iter::once(self.snapshot.split(self.range.clone(), keys)).flatten_ok();
        parts.map(|part| Ok(part??)).inspect(move |_| (self.progress)(keys))
    }

    fn entries(&self, range: KeyRange) -> impl Iterator<Item = Entry> {
        let entries = self.snapshot.range(range).map(|entry| Ok(entry?));
        entries.filter_ok(|(key, _)| !self.omits_lineage || parent_of(key).is_none())
    }

    fn has_conflicts(&self) -> bool {
        self.has_conflicts
    }

    fn sides(&self, key: &[u8]) -> larch_tree::Result<Option<SidesDigest>> {
        let (version, nodes) = (self.snapshot.version(), self.snapshot.nodes());
        let Some(entry) = version.conflicts.get(nodes, key)? else { return Ok(None) };
        Ok(Some(digest_of_sides(version.conflict(nodes, &entry)?.values())))
    }
}

pub(super) fn digest_of_sides<'a>(sides: impl Iterator<Item = &'a Option<Bytes>>) -> SidesDigest {
    short_hash(&encode(&sides.map(|side| side.as_deref().map(Hash::of)).collect_vec()))
}
