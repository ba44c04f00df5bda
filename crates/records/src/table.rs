//! Typed tables over the store's records.

use std::marker::PhantomData;

use bytes::Bytes;
use larch_store::{Batch, Record, Session};
use larch_tree::{Hash, Tree};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::encoding::{decode, encode};
use crate::history::{CommitId, MainlineId};
use crate::{Error, Result};

/// A value that lives in a record. Its trees are skipped by serde and kept beside the data, where
/// collection sees them.
pub trait Stored: Clone + Serialize + DeserializeOwned {
    fn trees(&mut self) -> Vec<&mut Tree>;
}

/// Implements [`Stored`] for types that hold no trees.
macro_rules! plain_record {
    ($($name:ty),+) => {$(
        impl $crate::tables::Stored for $name {
            fn trees(&mut self) -> Vec<&mut larch_tree::Tree> {
                Vec::new()
            }
        }
    )+};
}
pub(crate) use plain_record;

plain_record!((), u64, Hash, CommitId, MainlineId);

/// What follows a table's prefix in a record's name.
pub trait Key: Sized {
    fn to_name(&self) -> Vec<u8>;
    fn from_name(name: &[u8]) -> Option<Self>;
}

macro_rules! key {
    ($type:ty, |$own:ident| $to:expr, |$name:ident| $from:expr) => {
        impl Key for $type {
            fn to_name(&self) -> Vec<u8> {
                let $own = self;
                $to.into()
            }
            fn from_name($name: &[u8]) -> Option<Self> {
                $from
            }
        }
    };
}

key!((), |_unit| [], |name| name.is_empty().then_some(()));
key!(String, |text| text.as_bytes(), |name| String::from_utf8(name.to_vec()).ok());
key!(Bytes, |name| name.clone(), |name| Some(Bytes::copy_from_slice(name)));
key!(u64, |number| number.to_be_bytes(), |name| name.try_into().ok().map(u64::from_be_bytes));
key!(Hash, |hash| hash.0, |name| name.try_into().ok().map(Hash));
key!(MainlineId, |id| id.0.0, |name| Hash::from_name(name).map(MainlineId));
key!(
    (MainlineId, Option<MainlineId>),
    |pair| [Some(pair.0), pair.1].iter().flatten().flat_map(Key::to_name).collect::<Vec<_>>(),
    |name| {
        let (first, second) = name.split_first_chunk()?;
        Some((
            MainlineId(Hash(*first)),
            if second.is_empty() { None } else { Some(MainlineId::from_name(second)?) },
        ))
    }
);
key!(CommitId, |id| id.to_bytes(), |name| CommitId::from_bytes(name).ok());
key!((CommitId, CommitId), |pair| [pair.0.to_bytes(), pair.1.to_bytes()].concat(), |name| {
    let (first, second) = name.split_at(name.len() / 2);
    CommitId::from_name(first).zip(CommitId::from_name(second))
});
key!((Hash, CommitId), |pair| [&pair.0.0[..], &pair.1.to_bytes()].concat(), |name| {
    let (hash, id) = name.split_first_chunk()?;
    Some((Hash(*hash), CommitId::from_name(id)?))
});
key!((String, u64), |pair| [pair.0.as_bytes(), &[0], &pair.1.to_be_bytes()].concat(), |name| {
    let (text, number) = name.split_last_chunk()?;
    Some((String::from_name(text.strip_suffix(&[0])?)?, u64::from_be_bytes(*number)))
});

/// The records whose names share a prefix. Anyone may read them, and only the module of `Owner` can write them.
pub struct Table<K, V, Owner>(&'static str, PhantomData<fn(K, Owner) -> V>);

/// Stands for the owner in a table that its owner has handed to other code to write.
pub struct Writable;

/// Makes the calling module the owner of the tables that the schema lists under it. The methods that write them are
/// private, so only that module and those inside it can call them.
macro_rules! own_tables {
    () => {
        /// Only this module writes the tables that the schema lists under it.
        pub(crate) struct TableOwner(());

        #[allow(dead_code, reason = "not every owner needs all three")]
        impl<K: $crate::tables::Key, V: $crate::tables::Stored> $crate::tables::Table<K, V, TableOwner> {
            fn writable(&self) -> $crate::tables::Table<K, V, $crate::tables::Writable> {
                self.opened_by(TableOwner(()))
            }

            fn set(&self, batch: &mut larch_store::Batch, key: &K, value: &V) {
                self.writable().set(batch, key, value);
            }

            fn remove(&self, batch: &mut larch_store::Batch, key: &K) {
                self.writable().remove(batch, key);
            }
        }
    };
}
pub(crate) use own_tables;

impl<K: Key, V: Stored, Owner> Table<K, V, Owner> {
    pub(super) const fn new(prefix: &'static str) -> Self {
        Table(prefix, PhantomData)
    }

    pub(super) const fn prefix(&self) -> &'static str {
        self.0
    }

    pub fn name(&self, key: &K) -> Vec<u8> {
        [self.0.as_bytes(), &key.to_name()].concat()
    }

    /// The key of the record of that name, if it is in this table.
    pub fn key_in(&self, name: &[u8]) -> Option<K> {
        K::from_name(name.strip_prefix(self.0.as_bytes())?)
    }

    pub fn get(&self, session: &Session, key: &K) -> Result<Option<V>> {
        session.get(&self.name(key))?.map(from_record).transpose()
    }

    pub fn has(&self, session: &Session, key: &K) -> Result<bool> {
        Ok(session.get(&self.name(key))?.is_some())
    }

    pub fn all<'a>(
        &self,
        session: &'a Session,
    ) -> impl Iterator<Item = Result<(K, V)>> + use<'a, K, V, Owner> {
        self.starting_with(session, &[])
    }

    pub fn starting_with<'a>(
        &self,
        session: &'a Session,
        start: &[u8],
    ) -> impl Iterator<Item = Result<(K, V)>> + use<'a, K, V, Owner> {
        self.decoding(session.scan(&[self.0.as_bytes(), start].concat()))
    }

    /// The record of `first`, and all after it.
    pub fn from<'a>(
        &self,
        session: &'a Session,
        first: &K,
    ) -> impl Iterator<Item = Result<(K, V)>> + use<'a, K, V, Owner> {
        self.decoding(session.scan_from(self.0.as_bytes(), &self.name(first)))
    }

    fn decoding<Records: Iterator<Item = larch_store::Result<(Bytes, Record)>>>(
        &self,
        records: Records,
    ) -> impl Iterator<Item = Result<(K, V)>> + use<Records, K, V, Owner> {
        let prefix = self.0;
        records.map(move |item| {
            let (name, record): (Bytes, Record) = item?;
            let key = K::from_name(&name[prefix.len()..]);
            Ok((
                key.ok_or_else(|| Error::Malformed(format!("record name under {prefix}")))?,
                from_record(record)?,
            ))
        })
    }

    pub fn keys(&self, session: &Session) -> Result<Vec<K>> {
        self.all(session).map(|item| Ok(item?.0)).collect()
    }

    /// The same table, for its owner to write.
    pub fn opened_by(&self, _proof: Owner) -> Table<K, V, Writable> {
        Table::new(self.0)
    }

    /// For a test to store what no owner would.
    #[cfg(test)]
    pub fn forged(&self) -> Table<K, V, Writable> {
        Table::new(self.0)
    }

    /// Makes `batch` fail unless the record is still as `session` sees it.
    pub fn expect_unchanged(&self, batch: &mut Batch, session: &Session, key: &K) -> Result<()> {
        let name = self.name(key);
        let record = session.get(&name)?;
        batch.expect(name, record);
        Ok(())
    }
}

impl<K: Key, V: Stored> Table<K, V, Writable> {
    pub fn set(&self, batch: &mut Batch, key: &K, value: &V) {
        batch.set(self.name(key), to_record(value));
    }

    pub fn remove(&self, batch: &mut Batch, key: &K) {
        batch.remove(self.name(key));
    }
}

fn to_record(value: &impl Stored) -> Record {
    let trees = value.clone().trees().into_iter().map(|tree| *tree).collect();
    Record { trees, data: encode(value) }
}

fn from_record<V: Stored>(record: Record) -> Result<V> {
    let mut value: V = decode(&record.data)?;
    let slots = value.trees();
    if slots.len() != record.trees.len() {
        return Err(Error::Malformed("record: it has the wrong number of trees".into()));
    }
    slots.into_iter().zip(record.trees).for_each(|(slot, tree)| *slot = tree);
    Ok(value)
}
