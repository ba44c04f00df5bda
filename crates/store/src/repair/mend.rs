//! Putting a node back at its place. Its parents do not change, so no tree or record does.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{Link, Node, Place};

use super::Damage;
use super::rewriting::Remains;
use crate::catalog::Update;
use crate::processes::Word;
use crate::segment::{Entry, MAX_ORDINALS, MOST_CHILDREN, SegmentId, fingerprint, split};
use crate::{Result, Store};

/// So many nodes have fewer children than a segment has ordinals.
const MEND_BATCH: usize = MAX_ORDINALS / MOST_CHILDREN;

impl Store {
    /// Mends a node durably, given its canonical bytes. Bytes with another hash are refused.
    ///
    /// Verify again afterwards: damage below the node shows only now.
    pub fn mend(&self, damage: &Damage, canonical: Bytes) -> Result<()> {
        self.mend_many([(damage, canonical)])
    }

    /// As [`Store::mend`], but rewrites each segment once for thousands of nodes.
    pub fn mend_many<'a>(&self, repairs: impl IntoIterator<Item = (&'a Damage, Bytes)>) -> Result<()> {
        self.mend_apart_from(&HashSet::new(), repairs)
    }

    /// The same, where no mended node may take a child at one of the `shunned` places.
    pub(super) fn mend_apart_from<'a>(
        &self,
        shunned: &HashSet<u64>,
        repairs: impl IntoIterator<Item = (&'a Damage, Bytes)>,
    ) -> Result<()> {
        let mut nodes = Vec::new();
        for (damage, canonical) in repairs {
            let node = Node::from_canonical(canonical)?;
            node.check_against(&damage.link)?;
            nodes.push((damage.link, node));
        }
        let _rewriting = self.core.rewrite_lock.lock()?;
        if nodes.iter().any(|(link, _)| link.has_children()) {
            self.forget_marks()?;
        }
        self.core.log.appender()?.seal()?;
        self.restore_footers(nodes.iter().map(|(link, _)| *link))?;
        nodes.chunks(MEND_BATCH).try_for_each(|batch| self.mend_batch(batch, shunned))
    }

    /// Writes the footers again that hide entries in the segments of the `damaged` nodes, and says how many of those
    /// nodes they hid. The caller holds the lock for rewriting.
    pub(super) fn restore_footers(&self, damaged: impl Iterator<Item = Link>) -> Result<usize> {
        let (directory, mut refound) = (&self.core.log.directory, 0);
        let log = self.core.log.rows().0;
        let sealed = damaged.filter(|link| !split(link.place).0.is_log() || split(link.place).0 < log);
        for (id, links) in
            sealed.into_group_map_by(|link| split(link.place).0).into_iter().sorted_by_key(|it| it.0)
        {
            let remains = Remains::read(directory, id)?;
            refound += links.iter().filter(|link| remains.has_refound(link)).count();
            if remains.has_refound_any() {
                remains.write_with(directory, &[])?;
                self.core.segments.announce_rewrite();
            }
        }
        Ok(refound)
    }

    fn mend_batch(&self, nodes: &[(Link, Node)], shunned: &HashSet<u64>) -> Result<()> {
        let children =
            self.place_children(nodes.iter().flat_map(|(_, node)| node.children()).collect(), shunned)?;
        let mut segments: BTreeMap<SegmentId, Vec<(Place, Entry)>> = BTreeMap::new();
        for (Link { place, .. }, node) in nodes {
            let places: Vec<Place> =
                node.children().map(|child| children[&fingerprint(child.hash)]).collect();
            let entries = Entry::encode_all(&[node.clone().with_places(places)?.into()])?;
            segments.entry(split(*place).0).or_default().extend([*place].into_iter().zip(entries));
        }
        for (id, entries) in segments {
            let directory = &self.core.log.directory;
            Remains::read(directory, id)?.write_with(directory, &entries)?;
            self.core.segments.announce_rewrite();
        }
        if children.is_empty() {
            return Ok(());
        }
        let log = &self.core.log;
        let appender = log.appender()?;
        let end = appender.append_update(Update::default())?;
        log.shared.advance(Word::Mended, end)?;
        drop(appender);
        log.sync_to(end)
    }
}
