//! What one collection leaves for the next, so that none need read old history again.
//!
//! A node's children never change. So the marks of any trees stay true, and a walk that starts with them goes no further
//! wherever it meets one. Those that are remembered are the marks of packs and abridged trees, where little ever dies.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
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

#[derive(Default)]
pub(super) struct Memory {
    pub marks: Marks,
    pub weights: Weights,
    /// How many marks there were when all were last made afresh.
    when_fresh: Option<u64>,
}

impl Memory {
    /// It is empty if it cannot be read, or is due to be made afresh.
    pub fn recall(session: &Session) -> Result<Memory> {
        let read = || {
            let Some(Record { trees, data }) = session.get(MEMORY)? else { return Ok(None) };
            let (when_fresh, mut memory): (u64, _) = (postcard::from_bytes(&data)?, Memory::default());
            for entry in trees.iter().flat_map(|tree| tree.range(session, KeyRange::ALL)) {
                let (group, Part { marks, weighed }) = postcard::from_bytes(&entry?.1)?;
                memory.marks.0.extend(marks);
                memory.weights.extend(weighed.map(|weighed| (group, weighed)));
            }
            let is_fresh = memory.marks.count() <= when_fresh + when_fresh / AFRESH_ONE_PART_IN;
            Ok(is_fresh.then_some(Memory { when_fresh: Some(when_fresh), ..memory }))
        };
        Ok(unless_unreadable(read())?.flatten().unwrap_or_default())
    }

    /// Adds the marks of the history that `catalog` has gained.
    pub fn mark_history(&mut self, session: &Session, catalog: &Catalog, gauge: &dyn Fn(u64)) -> Result<()> {
        let (mut walk, aside) =
            (Walk::marking(session.core()).after(std::mem::take(&mut self.marks)), SetAside::read(session)?);
        walk.gauge = gauge;
        for found in
            [PACKS, ABRIDGED].into_iter().flat_map(|prefix| catalog.scan(session, prefix.as_bytes(), b""))
        {
            let (name, record) = found?;
            if !aside.holds(&name, &record) {
                walk.mark(&record.trees)?;
            }
        }
        self.marks = walk.into_marks()?;
        Ok(())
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
        let (record, mut batch) =
            (Record { trees: vec![tree], data: postcard::to_stdvec(&when_fresh)?.into() }, Batch::default());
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
