//! Saving splits and joins, resolving their conflicts, and finding what those leave over.

mod rulings;
mod taking_back;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use itertools::Itertools;
use larch_history::State;
pub use larch_history::superseded::Land;
use larch_history::superseded::{Entries, Lineage, Succession, Uses, lineage_key, parent_of};
use larch_tree::KeyRange;
use rayon::prelude::*;
pub(super) use rulings::{Ruled, Settled, with_late_sides, with_rulings};
pub(super) use taking_back::{
    Withdrawn, children_of_old_changes, fit_to_splits, has_an_old_change, record_revert, resolves_a_lineage,
    withdrawn_by,
};

use super::{Branch, Snapshot};
use crate::{Error, Result};

const KEYS_PER_PART: u64 = 1 << 16;

impl Branch {
    /// Replaces the `old` keys with the `new` entries, as one save that records their lineage. A new key may be one of
    /// the old. Another change that frees or fills any of those keys conflicts with this one, on that key with
    /// [`LINEAGE_SUFFIX`](crate::LINEAGE_SUFFIX), and resolving that takes the other change back.
    ///
    /// ```
    /// # let dir = tempfile::tempdir()?;
    /// # let main = larchdb::Replica::init(dir.path().join("depot"), "depot-1")?.branch("main")?;
    /// main.put("7", "orchard")?;
    /// let split = main.supersede(["7"], [("7A", "orchard"), ("7B", "house")])?;
    /// assert_eq!((split.get("7")?, split.get("7B")?), (None, Some("house".into())));
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn supersede(
        &self,
        old: impl IntoIterator<Item = impl AsRef<[u8]>>,
        new: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<Snapshot> {
        let new = Vec::from_iter(
            new.into_iter()
                .map(|(key, value)| [key.as_ref(), value.as_ref()].map(Bytes::copy_from_slice).into()),
        );
        self.supersede_with(old, |_| Ok(new))
    }

    /// The same, with records that are made under the branch's lock, from the version that they will be saved on.
    pub(crate) fn supersede_with(
        &self,
        old: impl IntoIterator<Item = impl AsRef<[u8]>>,
        make: impl FnOnce(&Snapshot) -> Result<Vec<(Bytes, Bytes)>>,
    ) -> Result<Snapshot> {
        let old: BTreeSet<_> = old.into_iter().map(|key| as_text(key.as_ref())).try_collect()?;
        self.transaction(|save| {
            let start = save.start().clone();
            let mut new = BTreeMap::new();
            for (key, value) in make(&start)? {
                let key = as_text(&key)?;
                if new.insert(key.clone(), value.clone()).is_some_and(|other| other != value) {
                    return Err(Error::Invalid(format!(
                        "two new records have the key {key:?}; give one of them another"
                    )));
                }
            }
            if old.is_empty() || new.is_empty() {
                return Err(Error::Invalid(
                    "a split or join needs at least one old key and one new record".into(),
                ));
            }
            let settled = |key: Bytes| match start.state(&key)? {
                State::Settled(value) => Ok(value),
                State::Conflict(_) => Err(Error::InConflict { key }),
            };
            let lineage_of = |key: &str| Ok(Lineage::read(settled(lineage_key(key))?.as_ref()));
            let mut from = Entries::default();
            for key in &old {
                let absent = || Error::NotFound { kind: "key", name: key.clone() };
                from.0.insert(key.clone(), settled(key.clone().into())?.ok_or_else(absent)?);
            }
            for key in new.keys().filter(|key| !old.contains(*key)) {
                if start.contains(key)? {
                    return Err(Error::Exists { kind: "key", name: key.clone() });
                }
            }
            let change = Succession::new(from, Entries(new), lineage_of)?;
            old.iter().for_each(|key| save.delete(key));
            for key in change.keys() {
                save.put(lineage_key(key), lineage_of(key)?.then(key, &change).value().unwrap_or_default());
            }
            change.into.0.iter().for_each(|(key, value)| save.put(key, value));
            Ok(())
        })
    }
}

fn as_text(key: &[u8]) -> Result<String> {
    let text = str::from_utf8(key).ok().filter(|_| parent_of(key).is_none());
    text.map(Into::into).ok_or_else(|| {
        Error::Invalid(format!(
            "\"{}\" cannot be in a split or join: it is not text, or is a key of lineage",
            key.escape_ascii()
        ))
    })
}

impl Snapshot {
    /// The leftovers of [`land`](Snapshot::land).
    pub fn leftovers(&self) -> Result<BTreeSet<String>> {
        Ok(self.land()?.leftovers)
    }

    /// Looks for land that is doubled or lost. It reads every key. A device judges only the splits and joins whose
    /// keys it holds.
    pub fn land(&self) -> Result<Land> {
        let parts: Vec<_> = self.split(KeyRange::ALL, KEYS_PER_PART)?.try_collect()?;
        let in_part = |part| {
            let mut keys = Vec::new();
            self.for_each(part, |key, _| keys.extend(parent_of(key).map(String::from)))?;
            Ok(keys)
        };
        let keys = parts.into_par_iter().map(in_part).collect::<Result<Vec<_>>>()?.concat();
        Land::of(keys, |key| self.state(key), &Uses::new(&self.session, &[], &self.head)?)
    }
}
