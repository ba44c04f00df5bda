//! The prolly tree of Larch: an ordered map whose shape, and so whose root hash, depends only on its contents.

mod change;
mod error;
mod hash;
mod key_range;
mod link;
mod node;
mod nodes;
mod tree;

pub use change::{Difference, Edit};
pub use error::{Error, Result};
pub use hash::Hash;
pub use key_range::KeyRange;
pub use link::{Kind, Link, Place};
pub use node::Node;
pub use nodes::{MemoryNodes, Nodes};
pub use tree::Tree;

/// The longest key, in bytes. The empty key is allowed.
pub const MAX_KEY: usize = 1024;
/// The longest value, in bytes. The empty value is allowed.
pub const MAX_VALUE: usize = 64 << 20;
/// The most canonical bytes in a node of any kind.
pub const MAX_NODE: usize = 8192;
