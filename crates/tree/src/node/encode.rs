//! Making nodes from entries.

use super::{ENTRY_OVERHEAD, HEADER, IS_LINK, Node};
use crate::{Hash, Kind, Link, Place};

/// The most that one entry may take of a node. A value that would take more lives outside the leaf.
pub(crate) const MAX_ENTRY: usize = 2048;

/// An entry on its way into a node, borrowed from an old node or from an edit.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub key: &'a [u8],
    pub payload: &'a [u8],
    /// Where the child is, if the payload is a link.
    pub place: Option<Place>,
}

impl Entry<'_> {
    /// Whether a value of this length stays inside the leaf.
    #[inline]
    pub fn fits(key: &[u8], value_length: usize) -> bool {
        ENTRY_OVERHEAD + key.len() + value_length <= MAX_ENTRY
    }

    /// The bytes that it adds to a node.
    #[inline]
    pub fn size(&self) -> usize {
        ENTRY_OVERHEAD + self.key.len() + self.payload.len()
    }
}

impl Node {
    /// Its entries, in order.
    pub(crate) fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let mut places = self.places.iter().copied();
        (0..self.entry_count()).map(move |index| Entry {
            key: self.key(index),
            payload: self.payload(index),
            place: if self.is_link(index) { places.next() } else { None },
        })
    }
}

/// A new node that lacks only its hash, which is cheaper to work out for many at once.
pub(crate) struct Draft(Node);

impl Draft {
    pub fn hash_all(drafts: Vec<Draft>) -> impl Iterator<Item = Node> {
        let hashes = Hash::of_many(&Vec::from_iter(drafts.iter().map(|draft| &draft.0.bytes[..])));
        drafts.into_iter().zip(hashes).map(|(Draft(node), hash)| Node { hash, ..node })
    }

    /// The node of one or more `entries`, which must fit.
    pub fn encode(level: u8, entries: &[Entry<'_>]) -> Draft {
        let mut places = Vec::with_capacity(if level > 0 { entries.len() } else { 0 });
        let (mut kind, mut below) = (Kind::Keys, 0);
        for (link, _) in entries.iter().filter_map(|entry| Link::decode(entry.payload, entry.place?)) {
            places.push(link.place);
            below += link.count;
            if link.kind != Kind::Keys {
                kind = if level > 0 { link.kind } else { Kind::KeysWithLargeValues };
            }
        }

        let mut bytes = Vec::with_capacity(HEADER + entries.iter().map(Entry::size).sum::<usize>());
        let mut end = HEADER + ENTRY_OVERHEAD * entries.len();
        bytes.extend([level, kind as u8]);
        bytes.extend((end as u16).to_le_bytes());
        for entry in entries {
            end += entry.key.len();
            bytes.extend((end as u16).to_le_bytes());
        }
        for entry in entries {
            end += entry.payload.len();
            bytes.extend(((end | entry.place.map_or(0, |_| IS_LINK)) as u16).to_le_bytes());
        }
        entries.iter().for_each(|entry| bytes.extend_from_slice(entry.key));
        entries.iter().for_each(|entry| bytes.extend_from_slice(entry.payload));

        let count = if level > 0 { below } else { entries.len() as u64 };
        let (hash, entries) = (Hash::default(), entries.len() as u16);
        let (keys_end, shared, heads) = Default::default();
        let mut node = Node {
            bytes: bytes.into(),
            entries,
            keys_end,
            shared,
            level,
            kind,
            count,
            places: places.into(),
            heads,
            hash,
        };
        node.prepare_search();
        Draft(node)
    }

    /// A piece of a large value.
    pub fn piece(data: &[u8]) -> Draft {
        let bytes = [&[0, Kind::Value as u8, HEADER as u8, 0], data].concat();
        let (hash, count) = (Hash::default(), data.len() as u64);
        Draft(Node {
            bytes: bytes.into(),
            entries: 0,
            keys_end: 0,
            shared: 0,
            level: 0,
            kind: Kind::Value,
            count,
            places: Box::default(),
            heads: Box::default(),
            hash,
        })
    }
}
