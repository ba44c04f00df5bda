//! The names of commits and mainlines.

use std::fmt;
use std::str::FromStr;

use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use crate::encoding::digest;
use crate::{Error, Result};

/// The name of a commit, shown as `17-9f3a…`. A commit is higher than every commit that it saw,
/// so ids sort in an order that history agrees with.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommitId {
    /// One more than the height of the highest commit that this one saw.
    pub height: u32,
    /// Covers the commit's change, author, message and ancestry.
    pub hash: Hash,
}

impl CommitId {
    #[doc(hidden)]
    pub fn to_bytes(self) -> Vec<u8> {
        [&self.height.to_be_bytes()[..], &self.hash.0].concat()
    }

    #[doc(hidden)]
    pub fn from_bytes(bytes: &[u8]) -> Result<CommitId> {
        crate::work::note_listed();
        let parts =
            bytes.split_first_chunk().and_then(|(height, hash)| Some((*height, hash.try_into().ok()?)));
        let (height, hash) = parts.ok_or_else(|| Error::Malformed("commit id".into()))?;
        Ok(CommitId { height: u32::from_be_bytes(height), hash: Hash(hash) })
    }

    /// The id with the first 12 digits of its hash, which is enough to name it as a revision.
    pub fn short(&self) -> String {
        format!("{}-{}", self.height, hex::encode(&self.hash.0[..6]))
    }
}

impl fmt::Display for CommitId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}-{}", self.height, self.hash)
    }
}

impl fmt::Debug for CommitId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.short())
    }
}

impl FromStr for CommitId {
    type Err = Error;

    fn from_str(text: &str) -> Result<CommitId> {
        let parse = |(height, hash): (&str, &str)| {
            Some(CommitId { height: height.parse().ok()?, hash: hash.parse().ok()? })
        };
        text.split_once('-')
            .and_then(parse)
            .ok_or_else(|| Error::Invalid(format!("{text:?} is not a full commit id")))
    }
}

/// The name of a mainline. It covers roots alone, so depots that merged the same commits agree on it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MainlineId(pub Hash);

impl MainlineId {
    #[doc(hidden)]
    pub fn of(roots: &[Hash; 4]) -> MainlineId {
        MainlineId(digest("larch mainline", roots))
    }
}

impl fmt::Display for MainlineId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}

impl fmt::Debug for MainlineId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&hex::encode(&self.0.0[..6]))
    }
}
