//! Nodes, read in place.
//!
//! Every node has one layout, with little-endian numbers:
//!
//! ```text
//! level: u8 | kind: u8 | offsets: [u16; 2n + 1] | n keys | n payloads
//! ```
//!
//! Key `i` lies between offsets `i` and `i + 1`, and its payload between offsets `n + i` and `n + i + 1`. The
//! first offset gives `n`. A payload is a value or, if its end offset has the top bit set, a link. An inner
//! node's keys are the last keys of its children. A piece of a large value has no entries, only bytes.

mod check;
mod compare;
mod draft;
mod entry;
mod guide;
mod prefetch;
mod run;
mod search;
mod tags;
mod words;

use std::{fmt, ops::Range, sync::OnceLock};

use bytes::Bytes;
pub(crate) use draft::Draft;
pub(crate) use entry::{Entry, MAX_ENTRY};
use guide::Guide;
pub(crate) use run::Run;
use tags::Tags;
pub(crate) use words::precedes;

use crate::{Error, Hash, Kind, Link, MAX_NODE, Place, Result, link::LINK_BYTES};

/// The level, the kind and the first offset.
pub(crate) const HEADER: usize = 4;
/// The room for entries, or for a piece's bytes.
pub(crate) const MAX_BODY: usize = MAX_NODE - HEADER;
/// The two offsets of an entry.
const ENTRY_OVERHEAD: usize = 4;
const CACHE_LINE: usize = 64;
const IS_LINK: usize = 0x8000;

/// A leaf, an inner node or a part of a large value: canonical bytes, and the places of its children.
#[derive(Clone)]
// In this order, all that a scan reads of it is in two or three cache lines.
#[repr(C)]
pub struct Node {
    bytes: Bytes,
    entries: u16,
    keys_end: u16,
    /// How many bytes all its keys begin with.
    shared: u16,
    level: u8,
    kind: Kind,
    count: u64,
    hash: Hash,
    places: Box<[Place]>,
    /// These are worked out at the first lookup in an inner node or a leaf, so that bulk work never pays for them.
    guide: OnceLock<Guide>,
    tags: OnceLock<Tags>,
}

impl Node {
    /// Checks and hashes bytes from anywhere. `places` has one item for each child.
    pub fn from_parts(canonical: impl Into<Bytes>, places: impl Into<Box<[Place]>>) -> Result<Node> {
        Node::from_canonical(canonical)?.with_places(places)
    }

    /// Checks and hashes bytes whose children have no places yet. See [`with_places`](Self::with_places).
    pub fn from_canonical(canonical: impl Into<Bytes>) -> Result<Node> {
        let bytes = canonical.into();
        let mut node = Node::frame(Hash::of(&bytes), bytes)?;
        node.places = vec![Place::default(); node.child_count()].into();
        node.check_entries()?;
        Ok(node)
    }

    /// Takes back bytes that a store kept under its own checksum, and trusts that they have this `hash`.
    /// Only the layout is checked.
    pub fn from_stored(
        hash: Hash,
        canonical: impl Into<Bytes>,
        places: impl Into<Box<[Place]>>,
    ) -> Result<Node> {
        Node::frame(hash, canonical.into())?.with_places(places)
    }

    /// The same node with its children at `places`.
    pub fn with_places(mut self, places: impl Into<Box<[Place]>>) -> Result<Node> {
        self.places = places.into();
        if self.places.len() != self.child_count() {
            return Err(self.damaged("it needs one place for each child"));
        }
        Ok(self)
    }

    /// The BLAKE3 hash of the canonical bytes.
    #[inline]
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// The bytes that are the same on every replica.
    #[inline]
    pub fn canonical(&self) -> &Bytes {
        &self.bytes
    }

    /// Where its children are, in order.
    #[inline]
    pub fn places(&self) -> &[Place] {
        &self.places
    }

    /// The memory that it holds once it has been searched, apart from its own fields.
    pub fn heap_size(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.places) + Guide::heap_size_for(self)
    }

    /// Its height: 0 for a leaf, or for a piece of a large value.
    #[inline]
    pub fn level(&self) -> u8 {
        self.level
    }

    /// What lies in and below it.
    #[inline]
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// The link to this node, if it is kept at `place`.
    #[inline]
    pub fn link(&self, place: Place) -> Link {
        Link { hash: self.hash, place, count: self.count, level: self.level, kind: self.kind }
    }

    /// Whether this node is all that `link` says.
    #[inline]
    pub fn is_named_by(&self, link: &Link) -> bool {
        self.link(link.place) == *link
    }

    /// Fails unless this node is all that `link` says: its hash, count, level and kind.
    #[inline]
    pub fn check_against(&self, link: &Link) -> Result<()> {
        if !self.is_named_by(link) {
            return Err(Error::Damaged { hash: link.hash, reason: "it is not what its parent describes" });
        }
        Ok(())
    }

    /// The nodes that it links to, in order. Those of a leaf are its large values.
    pub fn children(&self) -> impl Iterator<Item = Link> + '_ {
        let links = (0..self.entry_count()).filter(|&index| self.is_link(index));
        links.zip(&self.places).map(|(index, &place)| self.link_at(index, place).0)
    }

    /// How many keys are in the node itself.
    #[inline]
    pub fn entry_count(&self) -> usize {
        usize::from(self.entries)
    }

    /// The key of entry `index`, which must be below [`entry_count`](Self::entry_count).
    /// In an inner node it is the last key below child `index`.
    #[inline]
    pub fn key(&self, index: usize) -> &[u8] {
        &self.bytes[self.span(index)]
    }

    /// The value of entry `index`, or else the hashed bytes of its link.
    #[inline]
    pub fn payload(&self, index: usize) -> &[u8] {
        &self.bytes[self.span(self.entry_count() + index)]
    }

    /// The keys and values of some entries of a leaf that has no large values.
    #[inline]
    pub(crate) fn pairs(&self, entries: Range<usize>) -> impl Iterator<Item = (&[u8], &[u8])> {
        let bytes = &self.bytes[..];
        let offsets = bytes[2..].as_chunks().0;
        let strings = |first: usize| {
            let bounds = offsets[first + entries.start..=first + entries.end].array_windows();
            bounds
                .map(|&[start, end]| &bytes[u16::from_le_bytes(start).into()..u16::from_le_bytes(end).into()])
        };
        strings(0).zip(strings(self.entry_count()))
    }

    /// The link of entry `index`: a child, or a large value. `None` for a value inside the leaf.
    #[inline]
    pub fn child(&self, index: usize) -> Option<Link> {
        self.is_link(index).then(|| self.link_at(index, self.places[self.links_before(index)]).0)
    }

    #[inline]
    fn links_before(&self, index: usize) -> usize {
        if self.level > 0 { index } else { (0..index).filter(|&i| self.is_link(i)).count() }
    }

    /// Child `index` of an inner node, and whether the cut after it is firm.
    #[inline]
    pub(crate) fn branch(&self, index: usize) -> (Link, bool) {
        // Links are all of one size, so this need not wait for their offsets.
        let bytes = &self.bytes[usize::from(self.keys_end) + LINK_BYTES * index..][..LINK_BYTES];
        Link::decode(bytes, self.places[index]).expect("links are checked when a node is made")
    }

    #[inline]
    pub(crate) fn shared_key(&self, index: usize) -> Bytes {
        self.bytes.slice(self.span(index))
    }

    #[inline]
    pub(crate) fn shared_payload(&self, index: usize) -> Bytes {
        self.bytes.slice(self.span(self.entry_count() + index))
    }

    #[inline]
    pub(crate) fn is_link(&self, index: usize) -> bool {
        self.offset(self.entry_count() + index + 1) & IS_LINK != 0
    }

    #[inline]
    fn link_at(&self, index: usize, place: Place) -> (Link, bool) {
        Link::decode(self.payload(index), place).expect("links are checked when a node is made")
    }

    fn child_count(&self) -> usize {
        match (self.level, self.kind) {
            (0, Kind::KeysWithLargeValues) => (0..self.entry_count()).filter(|&i| self.is_link(i)).count(),
            (0, _) => 0,
            _ => self.entry_count(),
        }
    }

    #[inline]
    fn offset(&self, slot: usize) -> usize {
        let at = 2 + 2 * slot;
        let pair = &self.bytes[at..at + 2];
        usize::from(u16::from_le_bytes([pair[0], pair[1]]))
    }

    #[inline(always)]
    fn span(&self, slot: usize) -> Range<usize> {
        let at = 2 + 2 * slot;
        let both = &self.bytes[at..at + 4];
        let offset = |at: usize| usize::from(u16::from_le_bytes([both[at], both[at + 1]])) & !IS_LINK;
        offset(0)..offset(2)
    }

    fn damaged(&self, reason: &'static str) -> Error {
        Error::Damaged { hash: self.hash, reason }
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} {:?} at level {}, {} bytes", self.kind, self.hash, self.level, self.bytes.len())
    }
}
