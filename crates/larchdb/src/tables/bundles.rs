//! What earlier rounds of bundles have shown.

use super::{Table, schema};
use crate::bundle::BulkBase;

schema! {
    /// The mainline to write bulk commits against, after a recipient has lacked the usual one.
    BULK_BASE = "bulk-base", () => BulkBase, Derived;
}
