//! What can go wrong.

use crate::{Hash, MAX_KEY, MAX_VALUE};

/// The result of any operation on a tree.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation on a tree failed. Trees are immutable, so a failure changes none of them.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A key is longer than [`MAX_KEY`].
    #[error("a key of {length} bytes is too long: the limit is {MAX_KEY}")]
    KeyTooLong {
        /// The key's length.
        length: usize,
    },
    /// A value is longer than [`MAX_VALUE`].
    #[error("a value of {length} bytes is too long: the limit is {MAX_VALUE}")]
    ValueTooLong {
        /// The value's length.
        length: usize,
    },
    /// Edits, keys or ranks were not in ascending order, or two edits had one key.
    #[error("the input is out of order: sort it, and keep one edit for each key")]
    Unsorted,
    /// A rank is not below the tree's length.
    #[error("there is no key of rank {rank} in a tree of {length} keys")]
    NoSuchRank {
        /// The rank that was asked for.
        rank: u64,
        /// How many keys the tree has.
        length: u64,
    },
    /// A node is missing, malformed, or not what its parent says.
    #[error("node {hash} is damaged: {reason}")]
    Damaged {
        /// The node's hash.
        hash: Hash,
        /// What is wrong with it.
        reason: &'static str,
    },
    /// A proof does not establish anything about this key under this root.
    #[error("the proof is not valid: {0}")]
    BadProof(&'static str),
    /// Text is not a hash.
    #[error("a hash is 64 hexadecimal digits")]
    BadHash,
    /// The store or the input failed.
    #[error(transparent)]
    Other(Box<dyn std::error::Error + Send + Sync>),
}

impl Error {
    /// Wraps an error of the store or of the input.
    pub fn other(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> Error {
        Error::Other(error.into())
    }
}
