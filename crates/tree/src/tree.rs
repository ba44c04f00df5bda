//! The handle on one version.

use serde::{Deserialize, Serialize};

use crate::{Error, Hash, Kind, Link, Result};

/// One immutable version of an ordered map. Two trees are equal when their contents are.
///
/// The serialised form includes the root's [`Place`](crate::Place), so it is for local records only.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tree {
    root: Option<Link>,
}

impl Tree {
    /// The tree with no keys. It has no nodes.
    pub const EMPTY: Tree = Tree { root: None };

    /// The tree below `root`.
    pub fn from_root(root: Link) -> Tree {
        Tree { root: Some(root) }
    }

    /// The root hash. That of the empty tree is the hash of no bytes.
    pub fn hash(&self) -> Hash {
        self.root.map_or_else(|| Hash::of(&[]), |root| root.hash)
    }

    /// How many keys it has.
    pub fn len(&self) -> u64 {
        self.root.map_or(0, |root| root.count)
    }

    /// Whether it has no keys.
    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    /// The link to its root node.
    pub fn root(&self) -> Option<Link> {
        self.root
    }

    /// The root, for a walk that expects keys below it.
    #[inline]
    pub(crate) fn top(&self) -> Result<Option<Link>> {
        match self.root {
            Some(Link { hash, kind: Kind::Value, .. }) => {
                Err(Error::Damaged { hash, reason: "it holds no keys" })
            }
            root => Ok(root),
        }
    }
}

impl PartialEq for Tree {
    fn eq(&self, other: &Tree) -> bool {
        self.root.map(|root| root.hash) == other.root.map(|root| root.hash)
    }
}

impl Eq for Tree {}
