//! Proofs that a key has a value, or none, under a root hash.
//!
//! A proof is the nodes that a lookup reads. Checking it is the same lookup, on those nodes alone.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{Error, Hash, Link, MAX_NODE, MAX_VALUE, Node, Nodes, Place, Result, Tree, boundary::WINDOW};

/// Enough for the pieces of the largest value, the nodes above them and any path.
const MAX_NODES: usize = (MAX_VALUE / WINDOW) * 17 / 16;
const MAX_BYTES: usize = MAX_VALUE + MAX_VALUE / 16;

impl Tree {
    /// Proves the value of `key`, or its absence, to someone who knows only the root hash.
    pub fn prove(self, nodes: &dyn Nodes, key: &[u8]) -> Result<Proof> {
        let recorder = Recorder { nodes, seen: Mutex::default() };
        self.get(&recorder, key)?;
        Ok(Proof { nodes: recorder.seen.into_inner() })
    }
}

/// Evidence of what one key holds in one tree.
#[derive(Clone, Debug)]
pub struct Proof {
    nodes: BTreeMap<Hash, Arc<Node>>,
}

impl Proof {
    /// The value that `key` has in the tree whose hash is `root`. Fails if the proof does not settle that.
    pub fn check(&self, root: Hash, key: &[u8]) -> Result<Option<Bytes>> {
        if root == Tree::EMPTY.hash() {
            return Ok(None);
        }
        let top = self.nodes.get(&root).ok_or(Error::BadProof("it is for another root"))?;
        Tree::from_root(top.link(Place::default())).get(&Evidence(self), key)
    }

    /// Its nodes in the order of their hashes, each after its length as two little-endian bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for node in self.nodes.values() {
            bytes.extend((node.canonical().len() as u16).to_le_bytes());
            bytes.extend_from_slice(node.canonical());
        }
        bytes
    }

    /// Reads what [`to_bytes`](Self::to_bytes) wrote. The bytes may come from anyone.
    pub fn from_bytes(mut bytes: &[u8]) -> Result<Proof> {
        const CUT_SHORT: Error = Error::BadProof("it is cut short");
        let mut nodes = BTreeMap::new();
        while !bytes.is_empty() {
            if bytes.len() > MAX_BYTES || nodes.len() == MAX_NODES {
                return Err(Error::BadProof("it is longer than any proof"));
            }
            let (length, rest) = bytes.split_first_chunk().ok_or(CUT_SHORT)?;
            let (canonical, rest) =
                rest.split_at_checked(u16::from_le_bytes(*length).into()).ok_or(CUT_SHORT)?;
            let node = Node::from_canonical(Bytes::copy_from_slice(canonical))?;
            if nodes.last_key_value().is_some_and(|(last, _)| *last >= node.hash()) {
                return Err(Error::BadProof("its nodes are out of order"));
            }
            nodes.insert(node.hash(), Arc::new(node));
            bytes = rest;
        }
        Ok(Proof { nodes })
    }
}

const _: () = assert!(MAX_NODE <= u16::MAX as usize);

struct Recorder<'a> {
    nodes: &'a dyn Nodes,
    seen: Mutex<BTreeMap<Hash, Arc<Node>>>,
}

impl Nodes for Recorder<'_> {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        self.nodes.read(link).inspect(|node| drop(self.seen.lock().insert(link.hash, node.clone())))
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        self.nodes.write(nodes)
    }
}

struct Evidence<'a>(&'a Proof);

impl Nodes for Evidence<'_> {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        self.0.nodes.get(&link.hash).cloned().ok_or(Error::BadProof("it does not cover this key"))
    }

    fn write(&self, _: &[Arc<Node>]) -> Result<Vec<Place>> {
        Err(Error::BadProof("it cannot be added to"))
    }
}
