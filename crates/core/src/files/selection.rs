//! A range of one version, as the writers of files read it.

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_formats::{Entry, GUESSED, SidesDigest, Source, short_hash};
use larch_history::superseded::parent_of;
use larch_records::encoding::encode;
use larch_tree::{Hash, KeyRange};

use super::overtaken::changes_of;
use crate::{Bounds, Found, Query, Replica, Result, Snapshot};

/// A range of one version, which all cores can read at once through [`larch_formats::fold_parts`].
pub struct Selection<'a> {
    snapshot: &'a Snapshot,
    range: KeyRange,
    /// A search of that range, whose matches are the only entries.
    pub(super) found: Option<Found>,
    pub(super) has_conflicts: bool,
    pub(super) has_guesses: bool,
    pub(super) omits_lineage: bool,
    /// It is told how many more keys have been read, and can fail to call the work off.
    pub(super) progress: &'a (dyn Fn(u64) -> std::io::Result<()> + Sync),
}

impl<'a> Selection<'a> {
    /// The entries in `range`, with none marked as provisional.
    pub fn new(snapshot: &'a Snapshot, range: KeyRange) -> Selection<'a> {
        Selection {
            snapshot,
            range,
            found: None,
            has_conflicts: false,
            has_guesses: false,
            omits_lineage: false,
            progress: &|_| Ok(()),
        }
    }

    /// Only those that touch `area`, if there is one. It gives a note if that takes a scan.
    pub(super) fn keep_within(&mut self, replica: &Replica, area: Option<Bounds>) -> Result<Option<String>> {
        let find = |_| replica.find(self.snapshot, Query { area, ..Query::default() }, self.range.clone());
        self.found = area.map(find).transpose()?;
        Ok(self.found.as_ref().and_then(Found::unindexed).map(|reason| reason.to_string()))
    }
}

impl Source for Selection<'_> {
    fn parts(&self, keys: u64) -> impl Iterator<Item = larch_tree::Result<KeyRange>> {
        let all = || std::iter::once(self.snapshot.split(self.range.clone(), keys)).flatten_ok();
        let parts = match &self.found {
            Some(found) => Either::Left(found.parts(keys)),
            None => Either::Right(all().map(|part| Ok(part??))),
        };
        parts.map(move |part| (self.progress)(keys).map_err(|it| crate::Error::from(it).into()).and(part))
    }

    fn entries(&self, range: KeyRange) -> impl Iterator<Item = Entry> {
        let entries = match &self.found {
            Some(found) => Either::Left(found.entries(range)),
            None => Either::Right(self.snapshot.range(range).map(|entry| Ok(entry?))),
        };
        entries.filter_ok(|(key, _)| !self.omits_lineage || parent_of(key).is_none())
    }

    fn has_conflicts(&self) -> bool {
        self.has_conflicts || self.has_guesses
    }

    fn lineage(&self, key: &str) -> larch_tree::Result<Vec<String>> {
        Ok(changes_of(self.snapshot, key)?)
    }

    fn sides(&self, key: &[u8]) -> larch_tree::Result<Option<SidesDigest>> {
        let (version, nodes) = (self.snapshot.version(), self.snapshot.nodes());
        let Some(entry) = version.conflicts.get(nodes, key)? else {
            return Ok((self.has_guesses && self.snapshot.must_restate(key)?).then_some(GUESSED));
        };
        Ok(Some(digest_of_sides(version.conflict(nodes, &entry)?.values())))
    }
}

pub(super) fn digest_of_sides<'a>(sides: impl Iterator<Item = &'a Option<Bytes>>) -> SidesDigest {
    short_hash(&encode(&sides.map(|side| side.as_deref().map(Hash::of)).collect_vec()))
}
