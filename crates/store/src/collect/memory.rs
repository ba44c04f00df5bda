//! What one collection leaves for the next, so that none need read old history again.
//!
//! A node's children never change. So the marks of any trees stay true, and a walk that starts with them goes no further
//! wherever it meets one. Those that are remembered are the marks of *lasting* records, such as packs, where little ever dies.
//! The catalog of that time is remembered too, so that only the lasting records which have changed are read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use itertools::{Either, Itertools};
use larch_tree::{Edit, KeyRange, Tree};
use serde::{Deserialize, Serialize};

use crate::abridged::ABRIDGED;
use crate::catalog::Catalog;
use crate::error::unless_unreadable;
use crate::packs::PACKS;
use crate::record::SetAside;
use crate::segment::{GroupId, SegmentId};
use crate::walk::{Marks, Ordinals, Walk};
use crate::{Batch, Record, Result, Session, Store};

/// It counts as set aside, so its damage stops nothing, and a backup leaves it out.
const MEMORY: &[u8] = b"aside/collected";
/// Whatever dies among remembered nodes stays, and was replaced by about as much. So all is marked afresh each time
/// that they have grown by this share.
const AFRESH_ONE_PART_IN: u64 = 8;

/// What a group's file would keep, for as long as it has that size and so many live nodes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Weighed {
    pub size: u64,
    pub live: u64,
    pub kept: u64,
}

pub(crate) type Weights = BTreeMap<GroupId, Weighed>;

/// All that concerns the segments of one group. Most parts never change again.
#[derive(Default, Serialize, Deserialize)]
struct Part {
    marks: BTreeMap<SegmentId, Ordinals>,
    weighed: Option<Weighed>,
}

/// The data of the record. Its trees are the parts, and the catalog's.
#[derive(Serialize, Deserialize)]
struct Note {
    lasting: Vec<String>,
    when_fresh: u64,
    unmarked: BTreeSet<Bytes>,
}

/// The `marks` cover every lasting record that `catalog` has, but for those that are `unmarked`.
#[derive(Default)]
pub(super) struct Memory {
    pub marks: Marks,
    pub weights: Weights,
    lasting: Vec<String>,
    catalog: Tree,
    /// They were set aside, or had been changed since that tree was written.
    unmarked: BTreeSet<Bytes>,
    /// How many marks there were when all were last made afresh.
    when_fresh: Option<u64>,
}

impl Memory {
    pub fn of(lasting: &[&str]) -> Memory {
        let lasting = [PACKS, ABRIDGED].iter().chain(lasting).map(|prefix| prefix.to_string()).collect();
        Memory { lasting, ..Memory::default() }
    }

    /// It stays empty if the last one cannot be read, or is due to be made afresh.
    pub fn recall(&mut self, session: &Session) -> Result<()> {
        let read = || {
            let Some(Record { trees, data }) = session.get(MEMORY)? else { return Ok(None) };
            let (Note { lasting, when_fresh, unmarked }, &[parts, catalog]) =
                (postcard::from_bytes(&data)?, &trees[..])
            else {
                return Ok(None);
            };
            let mut memory =
                Memory { lasting, catalog, unmarked, when_fresh: Some(when_fresh), ..Memory::default() };
            for entry in parts.range(session, KeyRange::ALL) {
                let (group, Part { marks, weighed }) = postcard::from_bytes(&entry?.1)?;
                memory.marks.0.extend(marks);
                memory.weights.extend(weighed.map(|weighed| (group, weighed)));
            }
            let is_fresh = memory.marks.count() <= when_fresh + when_fresh / AFRESH_ONE_PART_IN;
            Ok((is_fresh && memory.lasting == self.lasting).then_some(memory))
        };
        if let Some(memory) = unless_unreadable(read())?.flatten() {
            *self = memory;
        }
        Ok(())
    }

    /// Adds the marks of the lasting records that `catalog` has gained. Returns those that it left, as they are set aside.
    pub fn mark_lasting(
        &mut self,
        session: &Session,
        catalog: &Catalog,
        gauge: &dyn Fn(u64),
    ) -> Result<Vec<(Bytes, Record)>> {
        let changed = match self.when_fresh {
            Some(_) => unless_unreadable(self.changed_records(session, catalog))?,
            None => None,
        };
        let (mut walk, aside) =
            (Walk::marking(session.core()).after(std::mem::take(&mut self.marks)), SetAside::read(session)?);
        walk.gauge = gauge;
        let all = || self.lasting.iter().flat_map(|prefix| catalog.scan(session, prefix.as_bytes(), b""));
        let mut left = Vec::new();
        for found in changed.map_or_else(|| Either::Left(all()), |it| Either::Right(it.into_iter().map(Ok))) {
            let (name, record) = found?;
            if aside.holds(&name, &record) { left.push((name, record)) } else { walk.mark(&record.trees)? }
        }
        self.marks = walk.into_marks()?;
        let unfolded = catalog.unfolded().filter(|name| self.lasting_prefix(name).is_some());
        self.unmarked = unfolded.chain(left.iter().map(|(name, _)| name)).cloned().collect();
        self.catalog = catalog.fold.tree;
        Ok(left)
    }

    fn changed_records(&self, session: &Session, catalog: &Catalog) -> Result<Vec<(Bytes, Record)>> {
        let mut names = self.unmarked.clone();
        names.extend(catalog.unfolded().filter(|name| self.lasting_prefix(name).is_some()).cloned());
        for prefix in &self.lasting {
            for difference in
                self.catalog.diff(session, catalog.fold.tree, KeyRange::prefix(prefix.as_bytes()))
            {
                names.insert(difference?.key);
            }
        }
        let records =
            names.into_iter().map(|name| Ok(catalog.get(session, &name)?.map(|record| (name, record))));
        records.flatten_ok().collect()
    }

    /// The records that are not lasting. It leaps over the others.
    pub fn other_records<'a>(
        &'a self,
        session: &'a Session,
        catalog: &'a Catalog,
    ) -> impl Iterator<Item = Result<(Bytes, Record)>> {
        let mut records = catalog.scan(session, b"", b"");
        std::iter::from_fn(move || {
            loop {
                let found = records.next()?;
                let Some(prefix) = found.as_ref().ok().and_then(|(name, _)| self.lasting_prefix(name)) else {
                    return Some(found);
                };
                let Bound::Excluded(end) = KeyRange::prefix(prefix.as_bytes()).end else { return None };
                records = catalog.scan(session, b"", &end);
            }
        })
    }

    fn lasting_prefix(&self, name: &[u8]) -> Option<&str> {
        self.lasting.iter().map(String::as_str).find(|prefix| name.starts_with(prefix.as_bytes()))
    }

    /// The caller has held the lock for rewriting since it began to mark.
    pub fn store(self, session: &Session) -> Result<()> {
        let (when_fresh, mut parts) =
            (self.when_fresh.unwrap_or_else(|| self.marks.count()), BTreeMap::<_, Part>::new());
        for (id, ordinals) in self.marks.0 {
            parts.entry(GroupId::of(id)).or_default().marks.insert(id, ordinals);
        }
        for (group, weighed) in self.weights {
            parts.entry(group).or_default().weighed = Some(weighed);
        }
        let mut edits = BTreeMap::new();
        for part in parts {
            edits.insert(Bytes::from(part.0.name()), Some(Bytes::from(postcard::to_stdvec(&part)?)));
        }
        let stored = session.get(MEMORY)?;
        let mut base = stored.iter().flat_map(|it| &it.trees).copied().next().unwrap_or_default();
        match unless_unreadable(
            base.range(session, KeyRange::ALL).map(|it| Ok(it?)).try_collect::<_, Vec<_>, _>(),
        )? {
            None => base = Tree::EMPTY,
            Some(entries) => {
                for (key, old) in entries {
                    if edits.entry(key.clone()).or_default().as_ref() == Some(&old) {
                        edits.remove(&key);
                    }
                }
            }
        }
        let tree = base.apply(session, edits.into_iter().map(|(key, value)| Ok(Edit { key, value })))?;
        let note = Note { lasting: self.lasting, when_fresh, unmarked: self.unmarked };
        let (record, mut batch) = (
            Record { trees: vec![tree, self.catalog], data: postcard::to_stdvec(&note)?.into() },
            Batch::default(),
        );
        if stored.as_ref() == Some(&record) && !base.is_empty() {
            return Ok(());
        }
        batch.set(MEMORY, record);
        session.commit(batch)
    }
}

impl Store {
    /// For a mend, which may give a node's children other places. The caller holds the lock for rewriting.
    pub(crate) fn forget_marks(&self) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        if unless_unreadable(session.get(MEMORY))? == Some(None) {
            return Ok(());
        }
        batch.remove(MEMORY);
        session.commit(batch)
    }
}
