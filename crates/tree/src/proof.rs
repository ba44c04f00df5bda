//! Proofs that a key has a value, or none, under a root hash, and that a tree is a slice of the one with that hash.
//!
//! A proof is the nodes that a lookup reads. Checking it is the same lookup, on those nodes alone.
//! That of a slice is the nodes that a diff reads, to find that the two trees agree in the slice's ranges.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{
    Coverage, Error, Hash, Kind, Link, MAX_NODE, MAX_VALUE, Node, Nodes, Place, Result, Tree,
    boundary::WINDOW,
};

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

    /// Proves that `slice` is this tree's [slice](Tree::slice), to someone who has it and knows only this tree's hash.
    /// The proof shows some of the keys and values beside each range.
    pub fn prove_slice(self, nodes: &dyn Nodes, slice: Tree, coverage: &Coverage) -> Result<Proof> {
        let recorder = Recorder { nodes, seen: Mutex::default() };
        require_agreement(&recorder, self, slice, coverage)?;
        let (mut seen, mut own) = (recorder.seen.into_inner(), BTreeMap::new());
        let mut links = Vec::from_iter(self.root());
        while let Some(link) = links.pop() {
            if let Some(node) = seen.remove(&link.hash) {
                links.extend(node.children());
                own.insert(link.hash, node);
            }
        }
        Ok(Proof { nodes: own })
    }

    /// Proves that `other` has just what this tree has in `coverage`, to someone who knows only the two hashes.
    pub fn prove_agreement(self, nodes: &dyn Nodes, other: Tree, coverage: &Coverage) -> Result<Proof> {
        let recorder = Recorder { nodes, seen: Mutex::default() };
        if self.hash() != other.hash() && !coverage.is_empty() {
            [self, other]
                .iter()
                .filter_map(|tree| tree.root())
                .try_for_each(|root| recorder.read(&root).map(drop))?;
            require_agreement(&recorder, self, other, coverage)?;
        }
        Ok(Proof { nodes: recorder.seen.into_inner() })
    }
}

fn require_agreement(nodes: &dyn Nodes, whole: Tree, slice: Tree, coverage: &Coverage) -> Result<()> {
    match coverage.ranges().flat_map(|range| whole.diff(nodes, slice, range)).next().transpose()? {
        Some(_) => Err(Error::BadProof("the trees differ")),
        None => Ok(()),
    }
}

/// Evidence of what one key holds in one tree, or some ranges do.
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

    /// Fails unless `slice`, which is in `nodes`, has just what the tree whose hash is `root` has in `coverage`.
    pub fn check_slice(&self, root: Hash, nodes: &dyn Nodes, slice: Tree, coverage: &Coverage) -> Result<()> {
        if slice.first_outside(nodes, coverage)?.is_some() {
            return Err(Error::BadProof("the slice has a key outside its ranges"));
        }
        if root == slice.hash() || coverage.is_empty() {
            return Ok(());
        }
        require_agreement(&Beside { evidence: Evidence(self), nodes }, self.tree(root)?, slice, coverage)
    }

    /// Fails unless the trees with those two hashes have the same in `coverage`.
    pub fn check_agreement(&self, [one, other]: [Hash; 2], coverage: &Coverage) -> Result<()> {
        if one == other || coverage.is_empty() {
            return Ok(());
        }
        let nodes = Beside { evidence: Evidence(self), nodes: &Evidence(self) };
        require_agreement(&nodes, self.tree(one)?, self.tree(other)?, coverage)
    }

    fn tree(&self, root: Hash) -> Result<Tree> {
        match self.nodes.get(&root) {
            _ if root == Tree::EMPTY.hash() => Ok(Tree::EMPTY),
            Some(top) if top.kind() != Kind::Value => Ok(Tree::from_root(top.link(IN_PROOF))),
            _ => Err(Error::BadProof("it is for another root")),
        }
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

/// The place of every node that a proof has or names. So one that it lacks is never sought in a store, as if damaged.
const IN_PROOF: Place = Place(u64::MAX);

/// A proof's nodes together with a store's.
struct Beside<'a> {
    evidence: Evidence<'a>,
    nodes: &'a dyn Nodes,
}

impl Nodes for Beside<'_> {
    fn read(&self, link: &Link) -> Result<Arc<Node>> {
        if link.place != IN_PROOF {
            return self.nodes.read(link);
        }
        let node = self.evidence.read(link)?;
        Node::clone(&node).with_places(vec![IN_PROOF; node.places().len()]).map(Arc::new)
    }

    fn write(&self, nodes: &[Arc<Node>]) -> Result<Vec<Place>> {
        self.evidence.write(nodes)
    }
}
