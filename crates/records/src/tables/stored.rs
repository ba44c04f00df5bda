//! What a record can hold.

use std::collections::BTreeSet;
use std::path::PathBuf;

use larch_attachments::{Id, Purge};
use larch_store::{Record, Scrub};
use larch_tree::{Hash, Tree};
use larch_trust::{Certificate, Fact, FactId, Identity, PublicKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::encoding::{decode, encode};
use crate::{CommitId, Error, Hold, MainlineId, Result};

/// A value that lives in a record. Its trees are skipped by serde and kept beside the data, where
/// collection sees them.
pub trait Stored: Clone + Serialize + DeserializeOwned {
    fn trees(&mut self) -> Vec<&mut Tree>;
}

/// Implements [`Stored`] for types that hold no trees.
#[macro_export]
macro_rules! plain_record {
    ($($name:ty),+) => {$(
        impl $crate::tables::Stored for $name {
            fn trees(&mut self) -> Vec<&mut larch_tree::Tree> {
                Vec::new()
            }
        }
    )+};
}

plain_record!((), u32, u64, Hash, CommitId, MainlineId, Hold, PathBuf, Scrub, Purge, Vec<Id>);
plain_record!(Certificate, Fact, BTreeSet<FactId>, Identity, PublicKey);

pub(super) fn to_record(value: &impl Stored) -> Record {
    let trees = value.clone().trees().into_iter().map(|tree| *tree).collect();
    Record { trees, data: encode(value) }
}

pub(super) fn from_record<V: Stored>(record: Record) -> Result<V> {
    let mut value: V = decode(&record.data)?;
    let slots = value.trees();
    if slots.len() != record.trees.len() {
        return Err(Error::Malformed("record: it has the wrong number of trees".into()));
    }
    slots.into_iter().zip(record.trees).for_each(|(slot, tree)| *slot = tree);
    Ok(value)
}
