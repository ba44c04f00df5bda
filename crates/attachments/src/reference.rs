//! How attachments are named.

use std::fmt;

use larch_transfer::Parcel;
use larch_transfer::parcels::Layout;
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use crate::{Error, MAX_ATTACHMENT, Result};

const PREFIX: &str = "larch-attachment:";

/// The name of one attachment. The same bytes attached twice have two.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id(pub [u8; 16]);

impl Id {
    /// Reads what `Display` wrote.
    pub fn parse(text: &str) -> Option<Id> {
        hex::FromHex::from_hex(text).ok().map(Id)
    }

    /// The ids of the references anywhere in `value`, such as in a field of a record.
    pub fn all_in(value: &[u8]) -> impl Iterator<Item = Id> {
        let starts = memchr::memmem::find_iter(value, PREFIX).map(|at| at + PREFIX.len());
        starts.filter_map(|at| hex::FromHex::from_hex(value.get(at..at + 2 * size_of::<Id>())?).ok().map(Id))
    }
}

impl fmt::Display for Id {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}

/// What the tree holds in an attachment's place, as the text `larch-attachment:ID:HASH:BYTES`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference {
    /// Its name.
    pub id: Id,
    /// The top of the tree of hashes over its pieces.
    pub hash: Hash,
    /// Its size.
    pub bytes: u64,
}

impl Reference {
    /// The reference that `value` is, if it is one.
    pub fn parse(value: &[u8]) -> Option<Reference> {
        let text = str::from_utf8(value.strip_prefix(PREFIX.as_bytes())?).ok()?;
        let (id, rest) = text.split_once(':')?;
        let (hash, bytes) = rest.split_once(':')?;
        let bytes = bytes.parse().ok().filter(|&bytes| bytes <= MAX_ATTACHMENT)?;
        Some(Reference { id: Id::parse(id)?, hash: Hash(hex::FromHex::from_hex(hash).ok()?), bytes })
    }

    pub(crate) fn parcel(&self) -> Parcel {
        Parcel { id: self.hash, bytes: self.bytes }
    }

    pub(crate) fn layout(&self) -> Result<Layout> {
        if self.bytes > MAX_ATTACHMENT { Err(Error::TooLarge) } else { Ok(Layout::of(self.bytes)?) }
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{PREFIX}{}:{}:{}", self.id, hex::encode(self.hash.0), self.bytes)
    }
}
