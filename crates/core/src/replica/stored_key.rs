//! A key as it is stored, for serving a value of any size in bounded memory.

use bytes::Bytes;
use larch_records::encoding::digest;
use larch_tree::{Hash, Nodes, Value};

use crate::{Result, Snapshot};

/// A key that is present. Its value has not been read, if it is large.
pub struct StoredKey {
    value: Value,
    conflict: Option<Value>,
}

impl Snapshot {
    #[doc(hidden)]
    pub fn stored(&self, key: &[u8]) -> Result<Option<StoredKey>> {
        self.check_not_lost(key)?;
        let version = self.version();
        let conflict = version.conflicts.get_unloaded(self.nodes(), key)?;
        Ok(version.contents.get_unloaded(self.nodes(), key)?.map(|value| StoredKey { value, conflict }))
    }

    /// The key's value, in pieces of about `size` bytes that are read as they are asked for.
    #[doc(hidden)]
    pub fn pieces(&self, key: StoredKey, size: usize) -> impl Iterator<Item = Result<Bytes>> + use<> {
        let (session, mut rest) = (self.nodes().clone(), vec![key.value]);
        let mut next = move || {
            let mut piece = Vec::new();
            while let Some(part) = rest.pop_if(|_| piece.len() < size) {
                match part {
                    Value::Large(link) if part.len() > size => {
                        let first = rest.len();
                        rest.extend(session.read(&link)?.children().map(Value::Large));
                        rest[first..].reverse();
                    }
                    part => piece.extend_from_slice(&part.load(&session)?),
                }
            }
            Ok((!piece.is_empty()).then(|| piece.into()))
        };
        std::iter::from_fn(move || next().transpose())
    }
}

impl StoredKey {
    pub fn value_bytes(&self) -> usize {
        self.value.len()
    }

    pub fn in_conflict(&self) -> bool {
        self.conflict.is_some()
    }

    /// Changes with the value, and with the sides of a conflict.
    pub fn tag(&self) -> Hash {
        match (&self.conflict, &self.value) {
            (None, Value::Small(value)) => digest("larch value tag", &Hash::of(value)),
            (None, Value::Large(link)) => digest("larch large value tag", &link.hash),
            (Some(Value::Small(entry)), _) => digest("larch conflict tag", &Hash::of(entry)),
            (Some(Value::Large(link)), _) => digest("larch large conflict tag", &link.hash),
        }
    }
}
