//! Records, and batches of changes to them.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use larch_tree::{MAX_KEY, MAX_VALUE, Tree};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, Session};

const MAX_BATCH: usize = 256 << 20;
/// So many small changes are far below that.
const LONG_BATCH: usize = 8192;
/// More than any encoded tree, length or sequence number takes.
const FIELD_BYTES: usize = 64;

/// What the names of records start with whose trees are kept in case they can be read again. Collection keeps what
/// it can reach of them, their damage does not count against the store, and a backup leaves them out.
pub const SET_ASIDE: &str = "aside/";

/// A record with this before its name sets aside the record of that name, which stays where it is, for as long as
/// the two have the same trees.
pub const SET_ASIDE_IN_PLACE: &str = "aside/record/";

/// Tells which records are set aside.
#[derive(Default)]
pub(crate) struct SetAside(BTreeMap<Bytes, Vec<Tree>>);

impl SetAside {
    pub fn read(session: &Session) -> Result<SetAside> {
        let found = session.scan(SET_ASIDE_IN_PLACE.as_bytes());
        let by_name = found.map_ok(|(name, record)| (name.slice(SET_ASIDE_IN_PLACE.len()..), record.trees));
        by_name.try_collect().map(SetAside)
    }

    pub fn holds(&self, name: &[u8], record: &Record) -> bool {
        name.starts_with(SET_ASIDE.as_bytes()) || self.0.get(name) == Some(&record.trees)
    }
}

/// What a name holds. Records are the only roots of collection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The trees that it keeps alive.
    pub trees: Vec<Tree>,
    /// Anything else.
    pub data: Bytes,
}

/// An upper bound on the stored size of a change.
pub(crate) fn weight(name: &[u8], record: Option<&Record>) -> usize {
    name.len() + FIELD_BYTES + record.map_or(0, |record| record.data.len() + record.trees.len() * FIELD_BYTES)
}

/// Changes that take effect together, if every expectation holds.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    pub(crate) expected: Vec<(Bytes, Option<Record>)>,
    pub(crate) changes: BTreeMap<Bytes, Option<Record>>,
}

impl Batch {
    /// Commits only if `name` holds `record` at that moment. Trees compare by hash.
    pub fn expect(&mut self, name: impl AsRef<[u8]>, record: Option<Record>) {
        self.expected.push((Bytes::copy_from_slice(name.as_ref()), record));
    }

    /// Makes `name` hold `record`. The last change to a name wins.
    pub fn set(&mut self, name: impl AsRef<[u8]>, record: Record) {
        self.changes.insert(Bytes::copy_from_slice(name.as_ref()), Some(record));
    }

    /// Removes `name`, if it is there.
    pub fn remove(&mut self, name: impl AsRef<[u8]>) {
        self.changes.insert(Bytes::copy_from_slice(name.as_ref()), None);
    }

    /// Whether it changes nothing. It may still have expectations.
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// Takes the changes so far, once they are many. A task that grows with history commits these as it goes, since
    /// one batch has a limit. Its changes then do not take effect together.
    pub fn take_if_long(&mut self) -> Option<Batch> {
        (self.changes.len() >= LONG_BATCH).then(|| std::mem::take(self))
    }

    pub(crate) fn trees(&self) -> impl Iterator<Item = &Tree> {
        self.changes.values().flatten().flat_map(|record| &record.trees)
    }

    pub(crate) fn check_limits(&self) -> Result<()> {
        let within =
            |size, what, limit| if size > limit { Err(Error::TooLarge { what, limit }) } else { Ok(()) };
        let mut total = 0;
        for (name, record) in &self.changes {
            let size = weight(name, record.as_ref());
            within(name.len(), "a record's name", MAX_KEY)?;
            within(size, "a record", MAX_VALUE)?;
            total += size;
        }
        within(total, "a batch of records", MAX_BATCH)
    }
}
