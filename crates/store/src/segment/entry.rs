//! A node as it is stored.
//!
//! ```text
//! checksum: u64 | postcard: (codec, places of the children) | canonical bytes, perhaps compressed
//! ```
//!
//! The checksum covers the node's own hash and place too, so a read that passes it needs no rehashing.

use std::cell::RefCell;
use std::io;

use bytes::Bytes;
use larch_tree::{Hash, Link, MAX_NODE, Node, Place};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zstd::bulk::{Compressor, Decompressor};

use crate::Result;

const CHECKSUM: usize = 8;
const LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Option<Compressor<'static>>> = const { RefCell::new(None) };
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Serialize, Deserialize)]
enum Codec {
    Plain,
    Zstd { len: u16 },
}

/// Enough of a hash to find a node by.
pub(crate) fn fingerprint(hash: Hash) -> u64 {
    let [a, b, c, d, e, f, g, h, ..] = hash.0;
    u64::from_le_bytes([a, b, c, d, e, f, g, h])
}

/// An encoded node that has no place yet.
pub(crate) struct Entry {
    pub fingerprint: u64,
    checksum: u64,
    body: Vec<u8>,
}

fn compress(bytes: &[u8]) -> io::Result<Vec<u8>> {
    COMPRESSOR.with_borrow_mut(|slot| match slot {
        Some(compressor) => compressor.compress(bytes),
        None => slot.insert(Compressor::new(LEVEL)?).compress(bytes),
    })
}

impl Entry {
    pub fn encode(node: &Node) -> Result<Entry> {
        let canonical = node.canonical();
        // Inner nodes are mostly hashes, and are the ones that every save rewrites.
        let compressed = (node.level() == 0).then(|| compress(canonical)).transpose()?;
        let (codec, payload) = match &compressed {
            Some(bytes) if bytes.len() < canonical.len() => {
                (Codec::Zstd { len: canonical.len() as u16 }, &bytes[..])
            }
            _ => (Codec::Plain, &canonical[..]),
        };
        let room = Vec::with_capacity(8 + node.places().len() * 6 + payload.len());
        let mut body = postcard::to_extend(&(codec, node.places()), room)?;
        body.extend_from_slice(payload);
        let fingerprint = fingerprint(node.hash());
        Ok(Entry { fingerprint, checksum: xxh3_64_with_seed(&body, fingerprint), body })
    }

    /// Its stored size, which always fits a row.
    pub fn size(&self) -> u16 {
        (CHECKSUM + self.body.len()) as u16
    }

    pub fn write(&self, place: Place, out: &mut Vec<u8>) {
        out.extend((self.checksum ^ place.0).to_le_bytes());
        out.extend_from_slice(&self.body);
    }

    /// Whether `stored` is the intact entry of that node at that place.
    pub fn is_intact(stored: &[u8], fingerprint: u64, place: Place) -> bool {
        (stored.split_first_chunk()).is_some_and(|(sum, body)| {
            u64::from_le_bytes(*sum) == xxh3_64_with_seed(body, fingerprint) ^ place.0
        })
    }

    pub fn decode(stored: &[u8], link: &Link) -> Result<Node> {
        let damaged = |reason| larch_tree::Error::Damaged { hash: link.hash, reason };
        if !Entry::is_intact(stored, fingerprint(link.hash), link.place) {
            return Err(damaged("its checksum is wrong").into());
        }
        let (canonical, places) = unpack(&stored[CHECKSUM..]).ok_or(damaged("it cannot be decoded"))?;
        let node = Node::from_stored(link.hash, canonical, places)?;
        node.check_against(link)?;
        Ok(node)
    }
}

fn unpack(body: &[u8]) -> Option<(Bytes, Vec<Place>)> {
    let ((codec, places), payload) = postcard::take_from_bytes(body).ok()?;
    let canonical = match codec {
        Codec::Plain => payload.to_vec(),
        Codec::Zstd { len } => {
            let mut bytes = Vec::with_capacity(usize::from(len).min(MAX_NODE));
            DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(payload, &mut bytes)).ok()?;
            bytes
        }
    };
    Some((canonical.into(), places))
}
