//! The messages and their limits. Requests name keys by rank, so a server remembers nothing between them.

use std::ops::Range;

use bytes::Bytes;
use larch_net::Caller;
use larch_tree::Hash;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{TREES, effort::Wish};
use crate::{Error, Result};

/// The most gaps in one request.
pub const MAX_PROBES: usize = 512;
/// The most items that either side lists for one gap. Any two nodes have fewer.
pub const MAX_ITEMS: usize = 4096;
/// The most that one reply may hold once decoded, in bytes.
pub const MAX_BUDGET: u64 = 2 << 20;
/// What an entry or a stretch counts against a budget besides its bytes: about its size in memory.
pub const OVERHEAD: u64 = 64;
/// The longest message, which is room for [`MAX_PROBES`] full lists.
const MAX_MESSAGE: usize = 5 << 20;

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub root: Hash,
    /// The asker expects to resume, so even a tiny tree is worth a pin.
    pub keep: bool,
    pub ask: Ask,
}

#[derive(Serialize, Deserialize)]
pub enum Ask {
    /// Answered by [`Compared`].
    Compare(Compare),
    /// Some bytes of the large value at `rank`, answered by a block from [`pack`](super::shipment::pack).
    Part { rank: u64, bytes: Range<u64> },
    /// Canonical bytes for each path, or nothing where the server lacks the node.
    Nodes(Vec<NodePath>),
    /// As `Nodes`, from a page of all the server's records, with the name at which the next page starts.
    Search { paths: Vec<NodePath>, from: Bytes },
}

/// Asks how some gaps differ at one level: 0 for entries, 1 for links to leaves, and so on.
#[derive(Serialize, Deserialize)]
pub struct Compare {
    /// In the first request, which has one probe for the whole tree: how many keys the asker has.
    pub opening: Option<u64>,
    pub level: u8,
    pub salt: u32,
    pub budget: u64,
    /// The codec for a copy.
    pub wish: Wish,
    pub probes: Vec<Probe>,
}

#[derive(Serialize, Deserialize)]
pub struct Probe {
    /// The server's keys between the previous gap and this one.
    pub skip: u64,
    /// The server's keys in the gap.
    pub keys: u64,
    pub summary: Summary,
}

/// Stands for the asker's items in a gap.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Summary {
    pub items: u16,
    /// Two bytes for each item, or else a shorter sketch.
    pub words: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct Compared {
    pub opened: Option<Opened>,
    /// For as many probes as the budget allowed. `None` where a sketch was too small.
    pub verdicts: Vec<Option<Verdict>>,
    /// At level 0, the first entries of the stretches.
    pub shipment: Shipment,
}

#[derive(Serialize, Deserialize)]
pub struct Opened {
    pub keys: u64,
    /// The root's level, if the level that was asked for suits the server's tree badly. Nothing is shared then.
    pub level: Option<u8>,
    /// The root node, as proof of `keys` when that is far more than the asker has.
    pub root: Option<Bytes>,
    /// For a copy over a thin link: how many keys each parent of leaves has. Those are [shared](super::shared).
    pub parents: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Verdict {
    /// Further bits of the shared items' hashes, which expose a false match.
    pub check: [u8; 2],
    /// Which of the asker's items the server lacks.
    pub unshared: Vec<u8>,
    pub stretches: Vec<Stretch>,
}

/// Consecutive items that only the server has.
#[derive(Serialize, Deserialize)]
pub struct Stretch {
    /// How many shared items come before it in the gap.
    pub position: u16,
    pub keys: u64,
    /// Its last key, if another stretch follows directly.
    pub cut: Option<Bytes>,
}

/// Entries in key order.
#[derive(Default, Serialize, Deserialize)]
pub struct Shipment {
    pub blocks: Vec<Bytes>,
    /// Entries too large to send at once, each with its index among all the entries.
    pub large: Vec<(u32, LargeValue)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct LargeValue {
    pub key: Bytes,
    pub hash: Hash,
    pub length: u64,
}

/// Where to look for a node in any version of a tree.
#[derive(Clone, Serialize, Deserialize)]
pub struct NodePath {
    /// A key below the node, or whose value it is part of.
    pub key: Bytes,
    /// For a part of a large value, the offset of one of its bytes.
    pub offset: Option<u64>,
    pub hash: Hash,
}

/// Whether a server must prove that its tree has this many `keys` to an asker that holds `held`.
pub fn needs_proof(keys: u64, held: u64) -> bool {
    keys > held.saturating_mul(2).saturating_add(super::TINY)
}

pub fn encode(message: &impl Serialize) -> Result<Bytes> {
    Ok(postcard::to_stdvec(message).map_err(|error| Error::Other(error.into()))?.into())
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    require(bytes.len() <= MAX_MESSAGE, "a message is too long")?;
    postcard::from_bytes(bytes).map_err(|_| Error::Protocol("a message cannot be decoded"))
}

pub fn require(holds: bool, otherwise: &'static str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Protocol(otherwise)) }
}

/// The reply to `request`, and the bytes that both took.
pub async fn call<T: DeserializeOwned>(peer: &Caller, request: &Request) -> Result<(T, u64)> {
    let request = encode(request)?;
    let reply = peer.call(TREES, request.clone()).await?;
    Ok((decode(&reply)?, (request.len() + reply.len()) as u64))
}
