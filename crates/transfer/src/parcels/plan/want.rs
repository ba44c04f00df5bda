//! One parcel that is being fetched.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::{PeerId, Ticket, Turn};
use crate::Result;
use crate::parcels::layout::Layout;
use crate::parcels::{PIECE, Parcel};

pub struct Want {
    pub parcel: Parcel,
    pub layout: Layout,
    pub waiting: BTreeMap<Ticket, oneshot::Sender<Result<()>>>,
    /// Peers that are believed to have it all.
    pub holders: BTreeSet<String>,
    pub offers: BTreeMap<PeerId, RoaringBitmap>,
    /// Peers that were sent a `Watch`, and when.
    pub watched: BTreeMap<PeerId, Instant>,
    pub held: RoaringBitmap,
    /// Pieces to ask for.
    pub open: RoaringBitmap,
    /// Pieces that have arrived and are not stored yet.
    pub checking: RoaringBitmap,
    /// Those of them whose parent is not stored yet.
    pub early: Vec<Arrival>,
    /// The first bytes of pieces whose links were cut. They cannot be checked until the rest has come.
    pub begun: BTreeMap<u32, Bytes>,
    /// How many of those are on their way to the shelf.
    pub keeping: u32,
    /// Whether the shelf is being looked at. Nothing is asked meanwhile.
    pub settling: bool,
    /// Counts those looks. What arrived before the latest is disregarded.
    pub round: u32,
    pub last_offered: Instant,
    pub unflushed_since: Option<Instant>,
    /// Since the latest look at the shelf, after which the file may be a new one.
    pub has_flushed: bool,
    /// Whether pieces may turn out to be here already, once their hashes have come.
    pub is_seeded: bool,
}

/// A piece on its way from the link to the disk.
pub struct Arrival {
    pub piece: u32,
    pub bytes: Bytes,
    pub(super) turn: Turn,
    pub(super) round: u32,
    pub(super) from: PeerId,
    /// Its first bytes came over another link, so the peer cannot be blamed for it.
    pub(super) is_joined: bool,
    pub(super) _backlog: Arc<()>,
}

impl Want {
    pub fn new(parcel: Parcel, layout: Layout) -> Want {
        Want {
            parcel,
            layout,
            waiting: BTreeMap::new(),
            holders: BTreeSet::new(),
            offers: BTreeMap::new(),
            watched: BTreeMap::new(),
            held: RoaringBitmap::new(),
            open: RoaringBitmap::new(),
            checking: RoaringBitmap::new(),
            early: Vec::new(),
            begun: BTreeMap::new(),
            keeping: 0,
            settling: true,
            round: 0,
            last_offered: Instant::now(),
            unflushed_since: None,
            has_flushed: false,
            is_seeded: false,
        }
    }

    pub fn offer(&mut self, peer: PeerId, run: Range<u32>) {
        self.offers.entry(peer).or_default().insert_range(run.start..run.end.min(self.layout.pieces().end));
    }

    pub fn is_offered_by(&self, peer: PeerId, piece: u32) -> bool {
        self.offers.get(&peer).is_some_and(|offer| offer.contains(piece))
    }

    pub fn can_check(&self, piece: u32) -> bool {
        self.layout.parent(piece).is_none_or(|(parent, _)| self.held.contains(parent))
    }

    /// Whether it is large enough to pay for the messages that finding a second source takes.
    pub fn is_worth_trading(&self) -> bool {
        self.parcel.bytes >= PIECE as u64 / 4
    }

    /// Whether nobody waits for it any more. Nothing further is asked then.
    pub fn is_abandoned(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_storing(&self) -> bool {
        self.checking.len() > self.early.len() as u64 || self.keeping > 0
    }

    pub fn missing(&self) -> u64 {
        self.layout.pieces().len() as u64 - self.held.len()
    }

    pub fn held_prefix(&self) -> u64 {
        let data = self.layout.data();
        let run = self.held.range(data.clone()).next_range().filter(|run| *run.start() == data.start);
        (run.map_or(0, Iterator::count) as u64 * PIECE as u64).min(self.parcel.bytes)
    }

    pub fn held_bytes(&self) -> u64 {
        (self.held.range_cardinality(self.layout.data()) * PIECE as u64).min(self.parcel.bytes)
    }
}
