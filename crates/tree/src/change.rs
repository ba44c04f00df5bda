//! What goes into the writer and what comes out of a diff.

use bytes::Bytes;

use crate::{Error, MAX_KEY, MAX_VALUE, Result};

/// A new value for one key, or its removal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edit {
    /// The key.
    pub key: Bytes,
    /// The new value; `None` deletes the key.
    pub value: Option<Bytes>,
}

impl Edit {
    /// Sets `key` to `value`.
    pub fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Edit {
        Edit { key: key.into(), value: Some(value.into()) }
    }

    /// Removes `key`, if it is there.
    pub fn delete(key: impl Into<Bytes>) -> Edit {
        Edit { key: key.into(), value: None }
    }

    /// Fails if the key or the value is longer than a tree allows.
    #[inline]
    pub fn check(&self) -> Result<()> {
        match &self.value {
            _ if self.key.len() > MAX_KEY => Err(Error::KeyTooLong { length: self.key.len() }),
            Some(value) if value.len() > MAX_VALUE => Err(Error::ValueTooLong { length: value.len() }),
            _ => Ok(()),
        }
    }
}

/// A key whose value differs between two trees.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// The key.
    pub key: Bytes,
    /// Its value in the old tree.
    pub old: Option<Bytes>,
    /// Its value in the new tree.
    pub new: Option<Bytes>,
}

impl From<Difference> for Edit {
    fn from(difference: Difference) -> Edit {
        Edit { key: difference.key, value: difference.new }
    }
}
