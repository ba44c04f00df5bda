//! Putting a node back at its place. Its parents do not change, so no tree or record does.

use std::collections::{BTreeMap, HashMap, HashSet};

use bytes::Bytes;
use larch_tree::{Link, Node, Place};

use super::Damage;
use super::unread::keep_unread;
use crate::catalog::Update;
use crate::directory::read_around_damage;
use crate::error::unless_unreadable;
use crate::processes::Word;
use crate::segment::{
    Entry, MAX_ORDINALS, Rewrite, Row, Segment, SegmentId, fingerprint, split, write_footer,
};
use crate::{Result, Store};

const COPY_BYTES: u32 = 64 << 10;
/// So many nodes have fewer children than a segment has ordinals.
const MEND_BATCH: usize = MAX_ORDINALS / 256;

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
            nodes.push((damage.link.place, node));
        }
        let _rewriting = self.core.rewrite_lock.lock()?;
        self.core.log.appender()?.seal()?;
        nodes.chunks(MEND_BATCH).try_for_each(|batch| self.mend_batch(batch, shunned))
    }

    fn mend_batch(&self, nodes: &[(Place, Node)], shunned: &HashSet<u64>) -> Result<()> {
        let children =
            self.place_children(nodes.iter().flat_map(|(_, node)| node.children()).collect(), shunned)?;
        let mut segments: BTreeMap<SegmentId, Vec<(Place, Entry)>> = BTreeMap::new();
        for (place, node) in nodes {
            let places: Vec<Place> =
                node.children().map(|child| children[&fingerprint(child.hash)]).collect();
            let entries = Entry::encode_all(&[node.clone().with_places(places)?.into()])?;
            segments.entry(split(*place).0).or_default().extend([*place].into_iter().zip(entries));
        }
        for (id, entries) in segments {
            self.replace_entries(id, &entries)?;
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

    /// Looks the children up in the footers. One that is in none gets an empty place, to be mended in turn.
    fn place_children(&self, children: Vec<Link>, shunned: &HashSet<u64>) -> Result<HashMap<u64, Place>> {
        let log = &self.core.log;
        let mut missing: BTreeMap<u64, Link> =
            children.into_iter().map(|link| (fingerprint(link.hash), link)).collect();
        let mut found = HashMap::new();
        // Oldest first: the place that the node named is likely the first that the child ever had.
        for id in log.directory.segments()? {
            if missing.is_empty() {
                break;
            }
            let rows =
                unless_unreadable(Segment::open(&log.directory, id).and_then(|segment| segment.rows()))?;
            for (ordinal, row) in rows.iter().flatten().enumerate() {
                if !shunned.contains(&id.place(ordinal).0) && missing.remove(&row.fingerprint).is_some() {
                    found.insert(row.fingerprint, id.place(ordinal));
                }
            }
        }
        if !missing.is_empty() {
            let (pin, file) = SegmentId::create_bulk(&log.directory, &log.shared, &log.pins)?;
            let rows: Vec<Row> =
                missing.keys().map(|&fingerprint| Row { fingerprint, ..Row::default() }).collect();
            write_footer(&*file, pin.segment, 0, &rows, 0)?;
            log.directory.sync_segments()?;
            found.extend(
                missing.into_keys().enumerate().map(|(ordinal, key)| (key, pin.segment.place(ordinal))),
            );
        }
        Ok(found)
    }

    fn replace_entries(&self, id: SegmentId, entries: &[(Place, Entry)]) -> Result<()> {
        let directory = &self.core.log.directory;
        let mut rewrite = Rewrite::begin(directory, id)?;
        let old = unless_unreadable(Segment::open(directory, id))?;
        let (mut frames_end, mut has_gaps) = (0, old.is_none() && directory.size(&id.name())?.is_some());
        if let Some(old) = old {
            for offset in (0..old.trailer.rows_start).step_by(COPY_BYTES as usize) {
                let length = COPY_BYTES.min(old.trailer.rows_start - offset);
                let (bytes, has_gap) = read_around_damage(&*old.file, offset, length)?;
                has_gaps |= has_gap;
                rewrite.append(&bytes)?;
            }
            for ordinal in 0..old.ordinal_limit() {
                let row = unless_unreadable(old.row(ordinal))?;
                has_gaps |= row.is_none();
                rewrite.rows.push(row.unwrap_or_default());
            }
            frames_end = old.trailer.frames_end;
        }
        if has_gaps {
            keep_unread(directory, id)?;
        }
        for (place, entry) in entries {
            let mut stored = Vec::new();
            entry.write(*place, &mut stored);
            rewrite.put(split(*place).1, entry.fingerprint, &stored)?;
        }
        rewrite.finish(frames_end)
    }
}
