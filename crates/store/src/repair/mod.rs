//! Finding damaged nodes, and mending them with bytes from a peer.

mod mend;
mod placing;
mod rewriting;
mod scrub;
mod unread;
mod verify;
mod within;

use bytes::Bytes;
use larch_tree::{Link, Tree};

pub use scrub::Scrub;
pub(crate) use unread::{find_unread, remove_unread};
pub use verify::Verified;

use crate::walk::Reached;

/// A node that cannot be read, and how to name it to a peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    /// The node.
    pub link: Link,
    /// A tree that reaches it.
    pub root: Tree,
    /// From the root down, the index into `Node::children` at each step.
    pub path: Vec<u32>,
    /// The name of a record that holds the tree. Empty for the catalog of records, which no peer has.
    pub record: Bytes,
}

impl Damage {
    fn at(node: &Reached, root: Tree, record: Bytes) -> Damage {
        Damage { link: node.link, root, path: node.path(), record }
    }
}
