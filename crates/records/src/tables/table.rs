//! Reading a table, which anyone may do.

use std::marker::PhantomData;

use bytes::Bytes;
use larch_store::{Batch, Record, Session};

use super::stored::from_record;
use super::{Key, Stored};
use crate::{Error, Result};

/// The records whose names share a prefix.
pub struct Table<K, V>(&'static str, PhantomData<fn(K) -> V>);

/// Stands for a value whose type is in a higher crate. Such a table shows only its keys.
pub enum Opaque {}

impl<K: Key, V> Table<K, V> {
    pub const fn named(prefix: &'static str) -> Self {
        Table(prefix, PhantomData)
    }

    pub const fn prefix(&self) -> &'static str {
        self.0
    }

    pub fn name(&self, key: &K) -> Vec<u8> {
        [self.0.as_bytes(), &key.to_name()].concat()
    }

    /// The key of the record of that name, if it is in this table.
    pub fn key_in(&self, name: &[u8]) -> Option<K> {
        K::from_name(name.strip_prefix(self.0.as_bytes())?)
    }

    pub fn has(&self, session: &Session, key: &K) -> Result<bool> {
        Ok(session.get(&self.name(key))?.is_some())
    }

    pub fn keys(&self, session: &Session) -> Result<Vec<K>> {
        session.scan(self.0.as_bytes()).map(|item| key_after(self.0, &item?.0)).collect()
    }

    /// Makes `batch` fail unless the record is still as `session` sees it.
    pub fn expect_unchanged(&self, batch: &mut Batch, session: &Session, key: &K) -> Result<()> {
        let name = self.name(key);
        let record = session.get(&name)?;
        batch.expect(name, record);
        Ok(())
    }
}

impl<K: Key, V: Stored> Table<K, V> {
    pub fn get(&self, session: &Session, key: &K) -> Result<Option<V>> {
        session.get(&self.name(key))?.map(from_record).transpose()
    }

    pub fn all<'a>(&self, session: &'a Session) -> impl Iterator<Item = Result<(K, V)>> + use<'a, K, V> {
        self.starting_with(session, &[])
    }

    pub fn starting_with<'a>(
        &self,
        session: &'a Session,
        start: &[u8],
    ) -> impl Iterator<Item = Result<(K, V)>> + use<'a, K, V> {
        self.decoding(session.scan(&[self.0.as_bytes(), start].concat()))
    }

    /// The record of `first`, and all after it.
    pub fn from<'a>(
        &self,
        session: &'a Session,
        first: &K,
    ) -> impl Iterator<Item = Result<(K, V)>> + use<'a, K, V> {
        self.decoding(session.scan_from(self.0.as_bytes(), &self.name(first)))
    }

    fn decoding<Records: Iterator<Item = larch_store::Result<(Bytes, Record)>>>(
        &self,
        records: Records,
    ) -> impl Iterator<Item = Result<(K, V)>> + use<Records, K, V> {
        let prefix = self.0;
        records.map(move |item| {
            let (name, record): (Bytes, Record) = item?;
            Ok((key_after(prefix, &name)?, from_record(record)?))
        })
    }
}

fn key_after<K: Key>(prefix: &str, name: &[u8]) -> Result<K> {
    K::from_name(&name[prefix.len()..]).ok_or_else(|| Error::Malformed(format!("record name under {prefix}")))
}
