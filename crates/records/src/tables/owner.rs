//! Writing a table, which only its owner may do.

use std::ops::Deref;

use larch_store::Batch;

use super::stored::to_record;
use super::{Key, Stored, Table};

/// A table that its owner has handed to other code to write.
pub struct Writable<K, V>(Table<K, V>);

impl<K: Key, V: Stored> Writable<K, V> {
    /// Only [`own_tables!`](crate::own_tables) calls this, which `clippy.toml` enforces.
    pub const fn named(prefix: &'static str) -> Self {
        Writable(Table::named(prefix))
    }

    pub fn set(&self, batch: &mut Batch, key: &K, value: &V) {
        batch.set(self.name(key), to_record(value));
    }

    pub fn remove(&self, batch: &mut Batch, key: &K) {
        batch.remove(self.name(key));
    }
}

impl<K, V> Deref for Writable<K, V> {
    type Target = Table<K, V>;

    fn deref(&self) -> &Table<K, V> {
        &self.0
    }
}

#[cfg(feature = "testing")]
impl<K: Key, V: Stored> Table<K, V> {
    /// For a test to store what no owner would.
    #[allow(clippy::disallowed_methods)]
    pub fn forged(&self) -> Writable<K, V> {
        Writable::named(self.prefix())
    }
}

/// Makes the calling module the owner of the tables that the schema lists under it. The methods that write them are
/// private, so only that module and those inside it can call them.
#[macro_export]
macro_rules! own_tables {
    () => {
        /// A table that anyone may read, and only this module may write.
        pub struct OwnedTable<K, V>($crate::tables::Table<K, V>);

        impl<K, V> std::ops::Deref for OwnedTable<K, V> {
            type Target = $crate::tables::Table<K, V>;

            fn deref(&self) -> &Self::Target {
                &self.0
            }
        }

        #[allow(dead_code, reason = "not every owner needs them all")]
        impl<K: $crate::tables::Key, V: $crate::tables::Stored> OwnedTable<K, V> {
            pub(crate) const fn named(prefix: &'static str) -> Self {
                OwnedTable($crate::tables::Table::named(prefix))
            }

            pub const fn prefix(&self) -> &'static str {
                self.0.prefix()
            }

            #[allow(clippy::disallowed_methods, reason = "this is the owner")]
            fn writable(&self) -> $crate::tables::Writable<K, V> {
                $crate::tables::Writable::named(self.prefix())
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
