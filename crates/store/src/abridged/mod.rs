//! Abridged trees: old versions of a growing tree, each kept as a short recipe for cutting down a later version.
//!
//! A version that is stored whole keeps a path of nodes of its own, which every collection visits. An abridged one has
//! none on the disk. As with a packed record, their places say how to make them, so no reader can tell.

mod recipe;

use larch_tree::{Found, Hash, Link, Node, Nodes, Place, Tree, Value};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::recipe::Recipe;
use crate::nodes::OnThisThread;
use crate::store::Core;
use crate::workbench::Workbench;
use crate::{Batch, Record, Result, Session};

/// What the names of their records start with. The root's hash follows.
pub(crate) const ABRIDGED: &str = "abridged/";
/// The upper bit is that of all nodes in memory, and the next is that of packed records.
const MARK: u8 = 0b1010_0000;
/// A place has the mark, so many bytes of the root's hash, and three that keep nodes apart in the cache.
const STEM_BYTES: usize = 4;

pub(crate) fn is_abridged(place: Place) -> bool {
    place.0.to_be_bytes()[0] == MARK
}

fn name(start_of_hash: &[u8]) -> Vec<u8> {
    [ABRIDGED.as_bytes(), start_of_hash].concat()
}

#[derive(Serialize, Deserialize)]
struct Abridged {
    root: Link,
    recipe: Recipe,
    #[serde(skip)]
    fuller: Tree,
}

impl Abridged {
    fn in_record(record: &Record) -> Result<Abridged> {
        let fuller = record.trees.first().copied().unwrap_or_default();
        Ok(Abridged { fuller, ..postcard::from_bytes(&record.data)? })
    }

    /// It depends on where the fuller tree lies, since a cached node names that tree's places.
    fn place_of(&self, node: Hash) -> Place {
        let fuller = self.fuller.root().map_or(0, |root| root.place.0);
        let mut place = xxh3_64_with_seed(&node.0, fuller).to_be_bytes();
        place[0] = MARK;
        place[1..=STEM_BYTES].copy_from_slice(&self.root.hash.0[..STEM_BYTES]);
        Place(u64::from_be_bytes(place))
    }

    fn tree(&self) -> Tree {
        Tree::from_root(Link { place: self.place_of(self.root.hash), ..self.root })
    }

    /// The nodes that the fuller tree does not share, and the root. `None` if they do not have the right hash.
    fn make(&self, stored: &dyn Nodes) -> Result<Option<Vec<std::sync::Arc<Node>>>> {
        let place = |_, node: &Node| self.place_of(node.hash());
        let bench = Workbench::new(&place, Some(stored));
        let root = self.recipe.make(&bench, self.fuller)?.root().filter(|it| it.hash == self.root.hash);
        let root = root.map(|root| bench.read(&root)).transpose()?;
        Ok(root.map(|root| bench.into_nodes().into_iter().map(|(_, node)| node).chain([root]).collect()))
    }
}

impl Session {
    /// Has `batch` keep `tree` as a recipe, and keep the `fuller` one that it is cut from. Says whether it did, which
    /// it does not if they differ much.
    pub fn abridge(&self, batch: &mut Batch, tree: Tree, fuller: Tree) -> Result<bool> {
        let Some((root, recipe)) = tree.root().zip(Recipe::of(self, tree, fuller)?) else { return Ok(false) };
        let abridged = Abridged { root: Link { place: Place::default(), ..root }, recipe, fuller };
        if abridged.make(self)?.is_none() {
            return Ok(false);
        }
        batch.set(
            name(&root.hash.0),
            Record { trees: vec![fuller], data: postcard::to_stdvec(&abridged)?.into() },
        );
        Ok(true)
    }

    /// The abridged tree with that root. It can be read through any session, for as long as its record stays.
    pub fn abridged(&self, root: Hash) -> Result<Option<Tree>> {
        self.get(&name(&root.0))?.map(|record| Ok(Abridged::in_record(&record)?.tree())).transpose()
    }

    /// All of them, in no order.
    pub fn all_abridged(&self) -> impl Iterator<Item = Result<Tree>> {
        self.scan(ABRIDGED.as_bytes()).map(|found| Ok(Abridged::in_record(&found?.1)?.tree()))
    }
}

impl Core {
    /// For a node that is not in the cache. It puts the tree's other nodes there.
    pub fn make_abridged(&self, link: &Link) -> Result<Node> {
        let ((_pin, catalog), stored) = (self.log.snapshot()?, OnThisThread(self));
        let prefix = name(&link.place.0.to_be_bytes()[1..=STEM_BYTES]);
        for found in catalog.scan(&stored, &prefix, &prefix) {
            let abridged = Abridged::in_record(&found?.1)?;
            let made = abridged.make(&stored)?.unwrap_or_default();
            made.iter().for_each(|node| self.cache.insert(abridged.place_of(node.hash()), node.clone()));
            if let Some(node) = made.iter().find(|node| node.is_named_by(link)) {
                return Ok(Node::clone(node));
            }
        }
        Err(larch_tree::Error::Damaged { hash: link.hash, reason: "no abridged tree has it" }.into())
    }

    /// Seeks one key below a `root`, far sooner than its tree could be made. `None` if that is not an abridged tree's root.
    pub fn find_abridged(&self, root: &Link, key: &[u8], value: &mut Vec<u8>) -> Result<Option<Found>> {
        let ((_pin, catalog), stored) = (self.log.snapshot()?, OnThisThread(self));
        let Some(record) = catalog.get(&stored, &name(&root.hash.0))? else { return Ok(None) };
        let Abridged { recipe, fuller, .. } = Abridged::in_record(&record)?;
        Ok(Some(match recipe.get(&stored, fuller, key)? {
            None => Found::Absent,
            Some(Value::Large(link)) => Found::Large(link),
            Some(Value::Small(bytes)) => {
                value.extend_from_slice(&bytes);
                Found::Copied
            }
        }))
    }
}
