//! Indexes of places and fields. They are local, and never travel.

use super::schema;
use crate::replica::indexes::{Built, Wanted};

schema! {
    [replica::indexes]
    /// The indexes that have been asked for, by what they are of.
    INDEXES_WANTED = "search-wanted/", String => Wanted, Standing;
    /// Their entries.
    INDEXES_BUILT = "search-built/", String => Built, Derived, Drop;
}
