//! Parcels: immutable lists of byte blocks that replicas store, fetch from several peers at once, and relay.
//!
//! A parcel is cut into pieces under a tree of hashes, so any piece can be checked on arrival, whoever sent it.
//! The [`Shelf`] keeps parcels on disk, and the [`Swarm`] moves them.

mod blocks;
mod file;
mod layout;
mod message;
mod pace;
mod parts;
mod plan;
mod push;
mod relaying;
mod shelf;
mod swarm;

pub use blocks::Blocks;
pub use file::Writer;
use larch_tree::Hash;
pub use layout::{Layout, parcel_id};
pub use parts::{PART, PartCutter};
pub use push::is_past_the_start;
use serde::{Deserialize, Serialize};
pub use shelf::{Flaw, Shelf};
pub use swarm::{Fetch, Swarm};

/// The channel on which swarms talk.
pub const PIECES: u8 = 1;
/// The size of a piece: what a cut costs. It fits in two TLS records, with room for small messages.
pub const PIECE: usize = 32_000;
/// The largest parcel.
pub const MAX_PARCEL: u64 = 1 << 40;
/// The largest block in a parcel.
pub const MAX_BLOCK: usize = 256 << 20;

/// Names a parcel, and is all that is needed to fetch and check it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Parcel {
    /// The hash of its size and of the top of its manifest.
    pub id: Hash,
    /// The size of its blocks, with 4 bytes of length for each.
    pub bytes: u64,
}
