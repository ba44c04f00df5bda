//! Several reads and writes as one save.

use std::collections::BTreeMap;

use bytes::Bytes;
use larch_tree::Edit;

use super::locks::InTransaction;
use super::room::Need;
use super::{Branch, HeadEdit, Snapshot};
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
        let edit = self.begin()?;
        let start = Snapshot::of_branch(edit.session.clone(), edit.head.clone(), &edit.name)?;
        let mut transaction = Transaction { start, writes: BTreeMap::new() };
        let inside = InTransaction::enter(&self.replica, &self.name);
        work(&mut transaction)?;
        drop(inside);
        let Transaction { start, writes } = transaction;
        let edits = Vec::from_iter(writes.into_iter().map(|(key, value)| Edit { key, value }));
        let (room, need) = (self.replica.room(), Need::of(&edits));
        let save =
            |mut edit: HeadEdit| edit.write(edits.iter().cloned().map(Ok)).and_then(|()| edit.finish());
        if room.is_ample_for(need) {
            let _room = room.set_aside(need.least);
            return Ok(save(edit)?);
        }
        // An open session would keep whatever gives way. The branch stays locked, so what was read still holds.
        drop(start);
        let turn = edit.into_turn();
        Ok(room.run(need, || {
            let mut edit = HeadEdit::adopting_under(&turn, &self.replica, &self.name)?;
            self.check_expected(&mut edit)?;
            save(edit)
        })?)
    }

    /// Changes some fields of a JSON record by a merge patch (RFC 7386): objects are merged, and null removes a field.
    /// Other fields keep their text. The key must be there.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let main = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?.branch("main")?;
    /// main.put("7", r#"{"area":1.50,"owner":"Ines"}"#)?;
    /// let after = main.patch("7", r#"{"owner":"Omar"}"#)?;
    /// assert_eq!(after.get("7")?.unwrap(), r#"{"area":1.50,"owner":"Omar"}"#);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn patch(&self, key: impl AsRef<[u8]>, patch: impl AsRef<[u8]>) -> Result<Snapshot> {
        let key = key.as_ref();
        self.transaction(|save| {
            let absent = || Error::NotFound { kind: "key", name: String::from_utf8_lossy(key).into() };
            let patched = larch_formats::json::patch(&save.get(key)?.ok_or_else(absent)?, patch.as_ref());
            save.put(key, patched.map_err(Error::Invalid)?);
            Ok(())
        })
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
