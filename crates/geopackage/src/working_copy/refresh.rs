//! Bringing a working copy up to date, once its edits are saved.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use larch_formats::Source;
use larch_formats::feature::Record;
use larch_tree::{Coverage, KeyRange};

use super::age::Writing;
use super::bases::{Base, Bases};
use super::batches::map_in_batches;
use super::unseen::News;
use super::{Conflict, Edits, OWN, Origin, Stashed, WorkingCopy, conflicts, track_edits};
use crate::Result;
use crate::layer::{Writer, quote};
use crate::read::Table;
use crate::schema::{OTHER_SYSTEM, lies_in};

/// What a refresh did.
pub struct Refreshed {
    /// How many features other work has changed.
    pub news: u64,
    /// How many conflicts the file now shows.
    pub conflicts: u64,
    /// The keys whose rows are not up to date.
    pub stale: BTreeMap<String, Staleness>,
}

/// Why a refresh left a key out.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Staleness {
    /// Other work has deleted it, and a program that has the file open may have an unsaved edit of it.
    Deleted,
    /// It needs a new column or a wider one, and a program that has the file open would go on writing the old ones.
    OtherColumns,
    /// It is a feature in another coordinate system than the layer.
    OtherSystem,
    /// The file showed it, and it is no longer a feature.
    NoFeature,
    /// The source does not hold the key.
    NotHeld,
}

/// A row to write afresh, or to remove.
struct Renewal {
    key: String,
    /// Without its value.
    old: Option<Base>,
    value: Option<Stashed>,
    lineage: Vec<String>,
    is_news: bool,
}

impl WorkingCopy {
    /// Makes the file show `source`, in which `edits` have been saved. `changed` are the keys of its range that differ
    /// from its [`origin`](WorkingCopy::origin), if that is known. Only the keys that are `held` are read.
    pub fn refresh(
        mut self,
        edits: Edits,
        (source, origin): (&impl Source, Origin),
        held: &Coverage,
        changed: Option<impl Iterator<Item = larch_tree::Result<Bytes>>>,
        conflicts: impl Iterator<Item = larch_tree::Result<Conflict>>,
    ) -> Result<Refreshed> {
        self.recover(|_| true)?;
        let keys = self.keys_to_compare(&edits, (source, held), changed.filter(|_| edits.is_tracked))?;
        let (keys, not_held): (Vec<_>, Vec<_>) =
            keys.into_iter().partition(|key| held.contains(key.as_bytes()));
        let mut stale = BTreeMap::from_iter(not_held.into_iter().map(|key| (key, Staleness::NotHeld)));
        let renewals = self.renewals(&edits, source, keys, &mut stale)?;
        self.about.lingering = stale.keys().cloned().collect();
        let mut schema = edits.schema.clone();
        for value in renewals.iter().flat_map(|it| &it.value) {
            let value = value.load()?;
            self.allowance.grant(value.len());
            Record::parse(&value).map(|feature| schema.add(&feature)).transpose()?;
        }
        let changed = renewals.iter().filter(|it| it.is_news);
        let news = changed.clone().count();
        let changed = changed.filter_map(|it| {
            Some(News {
                key: &it.key,
                old: it.old.as_ref()?.id,
                value: it.value.as_ref()?,
                lineage: &it.lineage,
            })
        });
        self.note_unseen_work(&edits, &changed.collect_vec())?;
        let keeps_table = edits.is_tracked && schema == self.about.schema && edits.table.srs == schema.srs();
        self.about.generation += i64::from(!renewals.is_empty());
        (self.about.schema, self.about.origin) = (schema, origin);
        self.about.layer.clone_from(&edits.table.name);
        let fresh = self.renew_bases(&edits, &renewals)?;
        match keeps_table {
            true => self.replace_rows(&edits, &renewals, fresh)?,
            false => self.rebuild_layer(&edits.table)?,
        }
        let conflicts = conflicts::show(&self.file, &mut self.about, conflicts, !keeps_table)?;
        self.about.commit_clean(&self.file)?;
        Ok(Refreshed { news: news as u64, conflicts, stale })
    }

    fn keys_to_compare(
        &self,
        edits: &Edits,
        (source, held): (&impl Source, &Coverage),
        changed: Option<impl Iterator<Item = larch_tree::Result<Bytes>>>,
    ) -> Result<BTreeSet<String>> {
        let (bases, range) = (Bases(&self.file), self.range());
        let mut keys = match changed {
            Some(changed) => changed.filter_map_ok(|key| String::from_utf8(key.into()).ok()).try_collect()?,
            None => self.differing_keys(source, held)?,
        };
        // A feature that the crew has added outside its range stays in its file.
        keys.extend(bases.outermost(|key| !range.contains(key.as_bytes()))?);
        keys.extend(edits.dirty.keys().chain(&self.about.lingering).cloned());
        Ok(keys)
    }

    fn renewals(
        &self,
        edits: &Edits,
        source: &impl Source,
        keys: Vec<String>,
        stale: &mut BTreeMap<String, Staleness>,
    ) -> Result<Vec<Renewal>> {
        let (bases, mut renewals) = (Bases(&self.file), Vec::new());
        let is_open = LazyCell::new(|| !larch_os::open_files::programs_with(&self.path).is_empty());
        for key in keys {
            let (mut old, at) = (bases.current(&key)?, Bound::Included(Bytes::from(key.clone())));
            let entry = source.entries(KeyRange { start: at.clone(), end: at }).next().transpose()?;
            let misfit = match entry.as_ref().and_then(|(key, value)| edits.schema.admit(key, value).err()) {
                Some(OTHER_SYSTEM) => Some(Staleness::OtherSystem),
                Some(_) if old.as_ref().is_some_and(|old| old.value.is_some()) => Some(Staleness::NoFeature),
                _ => None,
            };
            stale.extend(misfit.map(|cause| (key.clone(), cause)));
            let value =
                entry.filter(|(key, value)| self.shows(key, value, old.is_some())).map(|(_, value)| value);
            let lineage = source.lineage(&key)?;
            let has_other_lineage =
                old.as_ref().map(|old| bases.lineage(old.id)).transpose()?.is_some_and(|it| it != lineage);
            let is_news = old.as_mut().and_then(|old| old.value.take()) != value;
            let is_own = edits.dirty.contains_key(&key);
            if !is_own && !is_news && !has_other_lineage {
                continue;
            }
            let hindrance = match value.as_deref().and_then(Record::parse) {
                _ if is_own || edits.choices.iter().any(|it| it.key == key) || !*is_open => None,
                None => (self.had_wal || !edits.overruled.contains(&key)).then_some(Staleness::Deleted),
                Some(feature) => (!edits.schema.has_columns_for(&feature)).then_some(Staleness::OtherColumns),
            };
            match hindrance {
                Some(staleness) => _ = stale.entry(key).or_insert(staleness),
                None => {
                    let value = edits.stash.keep(value, edits.of(&key).and_then(|it| it.edited.as_ref()))?;
                    renewals.push(Renewal { key, old, value, lineage, is_news });
                }
            }
        }
        // Rows that were read before this refresh must be known as old, even if it only adds others.
        if !renewals.is_empty() {
            for mut old in [bases.all(|all| all.next())?, bases.last()?].into_iter().flatten() {
                if renewals.iter().all(|it| it.key != old.key) {
                    renewals.push(Renewal {
                        key: old.key.clone(),
                        value: edits.stash.keep(old.value.take(), None)?,
                        is_news: false,
                        lineage: bases.lineage(old.id)?,
                        old: Some(old),
                    });
                }
            }
        }
        Ok(renewals)
    }

    /// A feature that `is_in_file` stays when it moves out of the box.
    fn shows(&self, key: &[u8], value: &[u8], is_in_file: bool) -> bool {
        self.about
            .schema
            .admit(key, value)
            .is_ok_and(|feature| is_in_file || lies_in(&feature, self.about.bbox))
    }

    fn differing_keys(&self, source: &impl Source, held: &Coverage) -> Result<BTreeSet<String>> {
        Ok(Bases(&self.file).all(|bases| {
            let parts = held.intersection(&self.range().into()).ranges();
            parts.flat_map(|part| source.entries(part)).process_results(|entries| {
                let pairs = bases.merge_join_by(entries, |base, (key, _)| base.key.as_bytes().cmp(key));
                let differing = pairs.filter_map(|pair| match pair {
                    EitherOrBoth::Both(base, (_, value)) if base.value.as_ref() == Some(&value) => None,
                    EitherOrBoth::Both(base, _) | EitherOrBoth::Left(base) => Some(base.key),
                    EitherOrBoth::Right((key, value)) => {
                        self.shows(&key, &value, false).then(|| String::from_utf8_lossy(&key).into())
                    }
                });
                differing.collect()
            })
        })??)
    }

    /// Returns the ids of the new bases. A row keeps its number, since an open program knows it by that.
    fn renew_bases(&self, edits: &Edits, renewals: &[Renewal]) -> Result<Vec<i64>> {
        let (bases, generation) = (Bases(&self.file), self.about.generation);
        let mut highest = edits.dirty.values().flatten().copied().fold(bases.highest_fid()?, i64::max);
        renewals.iter().flat_map(|it| &it.old).try_for_each(|old| bases.retire(old.id, generation))?;
        let rows = renewals
            .iter()
            .filter(|it| it.value.is_some())
            .map(|it| (it, edits.fid_of(&it.key, it.old.as_ref())));
        let mut fresh = Vec::new();
        // Those that have a number of their own come first, since a new row may have been written under it.
        for (Renewal { key, value, lineage, .. }, own) in rows.sorted_by_key(|(_, own)| own.is_none()) {
            let fid = Some(match (own, edits.dirty.get(key)) {
                (Some(own), _) => own,
                (None, Some(&Some(written))) if !bases.have_fid(written)? => written,
                (None, _) => {
                    highest = highest.saturating_add(1);
                    highest
                }
            });
            let value = Stashed::read(value)?;
            let id = bases.add(self.first_id, key, value.as_deref(), fid, (generation, None))?;
            bases.note_lineage(id, lineage)?;
            // A script that goes on with its old rows has seen its own split.
            if let Some(edit) = edits.of(key).filter(|_| !lineage.is_empty())
                && let Some(own) = edit.base_id
                && Stashed::read(&edit.edited)? == value
            {
                bases.note_lineage(own, lineage)?;
            }
            fresh.push(id);
        }
        Ok(fresh)
    }

    fn replace_rows(&self, edits: &Edits, renewals: &[Renewal], fresh: Vec<i64>) -> Result<()> {
        let mut delete =
            self.file.prepare(&format!("DELETE FROM {} WHERE fid = ?", quote(&self.about.layer)))?;
        for fid in renewals.iter().filter_map(|it| edits.fid_of(&it.key, it.old.as_ref())) {
            delete.execute([fid])?;
        }
        let writer = Writer::of_existing(&self.about.layer, &self.about.schema, OWN);
        let fresh = fresh.into_iter().map(|id| Bases(&self.file).by_id(id)).flatten_ok();
        fresh.process_results(|mut fresh| self.write_rows(writer, &mut fresh))?
    }

    /// This gives a layer that a program has rewritten its types, its index and its triggers again.
    fn rebuild_layer(&self, earlier: &Table) -> Result<()> {
        let WorkingCopy { file, about, .. } = self;
        let writer = Writer::in_place_of(Some(earlier), file, &about.layer, &about.schema, OWN)?;
        Bases(file).all(|bases| self.write_rows(writer, bases))??;
        // No row that is drawn later may get the number of one that has gone.
        let numbered = (Bases(file).highest_fid()?, &about.layer);
        file.execute("UPDATE sqlite_sequence SET seq = max(seq, ?) WHERE name = ?", numbered)?;
        track_edits(file, &about.layer)
    }

    fn write_rows(&self, mut writer: Writer, bases: &mut dyn Iterator<Item = Base>) -> Result<()> {
        let about = &self.about;
        let row_of = |Base { id, key, fid, value, .. }| {
            Some((fid?, about.schema.row(&Record::parse(&value?)?, about.own_cells(key, id))))
        };
        for (fid, row) in map_in_batches(bases, Base::bytes, row_of).flatten() {
            self.allowance.grant(row.cells.len());
            writer.add(&self.file, fid, row)?;
        }
        writer.finish(&self.file)
    }
}

impl Edits {
    /// A program that rewrites a layer numbers its rows afresh, so they get their old numbers back.
    fn fid_of(&self, key: &str, base: Option<&Base>) -> Option<i64> {
        self.dirty
            .get(key)
            .filter(|_| self.is_tracked || self.age.writing == Writing::InPlace)
            .map_or(base.and_then(|base| base.fid), |found| *found)
    }
}
