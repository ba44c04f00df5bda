//! Several reads and writes as one save.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::PathBuf;

use bytes::Bytes;
use larch_tree::Edit;

use super::{Branch, Replica, Snapshot};
use crate::{Error, Result};

thread_local! {
    /// The replica and branch of each transaction that this thread is inside, innermost last.
    static INSIDE: RefCell<Vec<(PathBuf, String)>> = const { RefCell::new(Vec::new()) };
}

/// An entry in [`INSIDE`], which goes after a panic too.
struct Inside;

impl Inside {
    fn enter(branch: &Branch) -> Inside {
        INSIDE.with_borrow_mut(|all| all.push((branch.replica.0.dir.clone(), branch.name.clone())));
        Inside
    }
}

impl Drop for Inside {
    fn drop(&mut self) {
        INSIDE.with_borrow_mut(Vec::pop);
    }
}

impl Replica {
    /// Fails if this thread would wait for a lock that its own transaction holds.
    pub(super) fn check_outside_transaction(&self, branch: &str) -> Result<()> {
        if INSIDE.with_borrow(|all| all.iter().any(|(dir, name)| *dir == self.0.dir && name == branch)) {
            return Err(Error::Invalid(format!(
                "this thread is in a transaction on {branch}; write through the transaction, or after it"
            )));
        }
        Ok(())
    }
}

/// The reads and writes of one call to [`Branch::transaction`].
pub struct Transaction {
    start: Snapshot,
    writes: BTreeMap<Bytes, Option<Bytes>>,
}

impl Branch {
    /// Runs `work` while no one else can write the branch, and saves its writes together if it succeeds.
    /// Readers do not wait. Inside `work`, writing this branch any other way is an error.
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
        let mut edit = self.begin()?;
        let start = Snapshot::new(edit.session.clone(), edit.head.clone());
        let mut transaction = Transaction { start, writes: BTreeMap::new() };
        let inside = Inside::enter(self);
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
