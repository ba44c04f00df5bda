//! Several reads and writes as one save.

use std::collections::BTreeMap;

use bytes::Bytes;
use larch_tree::Edit;

use super::locks::InTransaction;
use super::{Branch, Snapshot};
use crate::{Error, Result};

/// The reads and writes of one call to [`Branch::transaction`].
pub struct Transaction {
    start: Snapshot,
    writes: BTreeMap<Bytes, Option<Bytes>>,
}

impl Branch {
    /// Runs `work` while no one else can write the branch, and saves its writes together if it succeeds.
    /// Readers do not wait. Inside `work`, writing this branch any other way is an error, and so is a sync.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let main = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?.branch("main")?;
    /// main.put("parcel/1", "orchard")?;
    /// let after = main.transaction(|moving| {
    ///     let value = moving.get("parcel/1")?.unwrap_or_default();
    ///     moving.delete("parcel/1");
    ///     moving.put("parcel/2", value);
    ///     Ok::<_, larchdb::Error>(())
    /// })?;
    /// assert_eq!(after.get("parcel/2")?.unwrap(), "orchard");
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn transaction<E: From<Error>>(
        &self,
        work: impl FnOnce(&mut Transaction) -> Result<(), E>,
    ) -> Result<Snapshot, E> {
        self.replica.collect_if_filling();
        let mut edit = self.begin()?;
        let start = Snapshot::of_branch(edit.session.clone(), edit.head.clone(), &edit.name)?;
        let mut transaction = Transaction { start, writes: BTreeMap::new() };
        let inside = InTransaction::enter(&self.replica, &self.name);
        work(&mut transaction)?;
        drop(inside);
        let edits = transaction.writes.into_iter().map(|(key, value)| Ok(Edit { key, value }));
        edit.write(edits)?;
        Ok(edit.finish()?)
    }
}

impl Transaction {
    /// The branch as it was before this transaction's writes.
    pub fn start(&self) -> &Snapshot {
        &self.start
    }

    /// The key's value, with this transaction's writes.
    pub fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>> {
        self.writes.get(key.as_ref()).map_or_else(|| self.start.get(key), |written| Ok(written.clone()))
    }

    /// Sets a key.
    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.writes
            .insert(Bytes::copy_from_slice(key.as_ref()), Some(Bytes::copy_from_slice(value.as_ref())));
    }

    /// Deletes a key.
    pub fn delete(&mut self, key: impl AsRef<[u8]>) {
        self.writes.insert(Bytes::copy_from_slice(key.as_ref()), None);
    }
}
