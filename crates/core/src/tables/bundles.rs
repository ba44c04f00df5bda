//! What earlier rounds of bundles have shown.

use super::{Table, schema};
use crate::bundle::BulkBase;
use crate::history::MainlineId;

schema! {
    [bundle::bulk_base]
    /// The mainline to write bulk commits against, after a recipient has lacked the usual one.
    BULK_BASE = "bulk-base", () => BulkBase, Derived;

    [bundle::overlay]
    /// On a van: the last mainline that an overlay did not fit.
    MISFIT_AT = "misfit-at", () => MainlineId, Derived;
}
