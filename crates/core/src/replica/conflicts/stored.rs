//! Reading conflicts one side at a time. Each may be as large as any value, and there is one for each crew.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use larch_formats::json::disputed_fields;
use larch_history::HeldCommit;
use larch_history::conflict_entry::{SideValue, Unloaded};
use larch_history::superseded::parent_of;
use larch_tree::{KeyRange, Tree};

use super::dating::Dating;
use crate::{Conflict, Error, Result, Side, Snapshot, State};

/// An open conflict whose long values are read only when they are asked for.
pub struct StoredConflict<'a> {
    /// The key.
    pub key: Bytes,
    pub(super) version: &'a Snapshot,
    entry: Unloaded,
    dating: Arc<Dating>,
}

impl Snapshot {
    /// The open conflicts in `range`, ascending.
    pub fn conflicts(&self, range: KeyRange) -> impl DoubleEndedIterator<Item = Result<Conflict>> + Send {
        let all = |range| StoredConflict::all_in(self, self.version().conflicts, range);
        self.bounds.reading(range, all).map(|conflict| conflict?.whole())
    }

    /// [`conflicts`](Snapshot::conflicts), for those whose sides may not fit in memory together.
    pub fn stored_conflicts(
        &self,
        range: KeyRange,
    ) -> impl Iterator<Item = Result<StoredConflict<'_>>> + Send {
        self.bounds.reading(range, |range| StoredConflict::all_in(self, self.version().conflicts, range))
    }

    /// The key's conflict, if it has one.
    pub fn stored_conflict(&self, key: &[u8]) -> Result<Option<StoredConflict<'_>>> {
        self.bounds.require_key(key)?;
        self.stored_conflicts(KeyRange::from(key..=key)).next().transpose()
    }
}

impl<'a> StoredConflict<'a> {
    /// `conflicts` is the version's tree of them, or a subtree.
    pub(super) fn all_in(
        version: &'a Snapshot,
        conflicts: Tree,
        range: KeyRange,
    ) -> impl DoubleEndedIterator<Item = Result<StoredConflict<'a>>> + Send {
        let dating = Arc::<Dating>::default();
        conflicts.range(version.nodes(), range).map(move |found| {
            let (key, entry) = found?;
            let entry = Unloaded::read(version.nodes(), version.version().long_sides, &entry)?;
            Ok(StoredConflict { key, version, entry, dating: dating.clone() })
        })
    }

    /// In ascending order of value, with a deletion first. Reads return the last.
    pub fn sides(&self) -> impl Iterator<Item = Result<Side>> {
        self.entry.sides.iter().map(|(side, value)| {
            self.dating
                .with_whole_ids(self.version.nodes(), Side { value: self.load(value)?, ..side.clone() })
        })
    }

    /// The replicas that wrote each side, where known.
    pub fn authors(&self) -> impl Iterator<Item = &[String]> {
        self.entry.sides.iter().map(|(side, _)| &side.authors[..])
    }

    /// The [short ids](crate::CommitId::short) of the commits that wrote each side, where known.
    pub fn commits(&self) -> impl Iterator<Item = &[String]> {
        self.entry.sides.iter().map(|(side, _)| &side.commits[..])
    }

    /// When each side was saved: the [time](crate::Summary::time) of the last commit that wrote it. A device does not
    /// know other members' commits, and a conflict of Larch 0.1 names none.
    pub fn times(&self) -> Result<Vec<Option<u64>>> {
        self.commits()
            .map(|commits| Ok(self.dating.last_save(self.version.nodes(), commits)?.map(|it| it.last)))
            .collect()
    }

    /// The position of the side that was saved after all the others, if that is certain. A commit dates only its first
    /// save and its last, so the key may have been saved at any time between.
    pub fn newest(&self) -> Result<Option<usize>> {
        let spans = self.commits().map(|commits| self.dating.last_save(self.version.nodes(), commits));
        let Some(spans) = spans.collect::<Result<Option<Vec<_>>>>()? else { return Ok(None) };
        let latest_start = spans.iter().map(|span| span.first).max();
        Ok(spans.iter().positions(|span| Some(span.last) >= latest_start).exactly_one().ok())
    }

    /// The latest of the sides' [times](StoredConflict::times), if all are known.
    pub fn time(&self) -> Result<Option<u64>> {
        Ok(self.times()?.into_iter().collect::<Option<Vec<_>>>().and_then(|times| times.into_iter().max()))
    }

    /// The fields in which those of its sides that are JSON objects differ.
    pub fn fields(&self) -> Result<BTreeSet<String>> {
        let (mut fields, mut last) = (BTreeSet::new(), None::<Bytes>);
        for (_, value) in &self.entry.sides {
            let Some(value) = self.load(value)? else { continue };
            match last.as_ref().map(|last| (last, disputed_fields(last, &value))) {
                Some((_, Some(changed))) => fields.extend(changed),
                Some((last, None)) if disputed_fields(last, last).is_some() => continue,
                _ => {}
            }
            last = Some(value);
        }
        Ok(fields)
    }

    /// If this is a conflict between [splits or joins](crate::Branch::supersede), the key that they replace.
    pub fn parent(&self) -> Option<&str> {
        parent_of(&self.key)
    }

    /// As [`Sides::base`](crate::Sides::base).
    pub fn base(&self) -> Result<Option<Option<Bytes>>> {
        self.entry.base.as_ref().map(|base| self.load(base)).transpose()
    }

    /// The commits behind all the sides, unless one is not known or not here.
    pub(super) fn writers(&self) -> Result<Option<Vec<HeldCommit>>> {
        if self.commits().any(<[_]>::is_empty) {
            return Ok(None);
        }
        self.commits().flatten().map(|commit| self.dating.commit(self.version.nodes(), commit)).collect()
    }

    /// The conflict with all of its values read.
    pub fn whole(&self) -> Result<Conflict> {
        match State::from_sides(self.sides().collect::<Result<Vec<_>>>()?).with_base(self.base()?) {
            State::Conflict(sides) => Ok(Conflict { key: self.key.clone(), sides }),
            State::Settled(_) => Err(Error::Malformed("conflict: it has only one side".into())),
        }
    }

    #[doc(hidden)]
    pub fn value_of(&self, position: usize) -> Result<Option<Bytes>> {
        self.load(&self.entry.sides[position].1)
    }

    fn load(&self, value: &SideValue) -> Result<Option<Bytes>> {
        value.clone().load(self.version.nodes(), self.version.version().long_sides)
    }
}
