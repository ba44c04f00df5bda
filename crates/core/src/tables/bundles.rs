//! What earlier rounds of bundles have shown.

use super::{Opaque, schema};

schema! {
    [above]
    /// The mainline to write bulk commits against, after a recipient has lacked the usual one.
    BULK_BASE = "bulk-base", () => Opaque, Derived;
    /// On a depot: the last bundle that it has applied whole from each other depot.
    APPLIED_BUNDLES = "applied-bundle/", String => Opaque, Derived;
    /// On a van: the last mainline that an overlay did not fit.
    MISFIT_AT = "misfit-at", () => Opaque, Derived;
}
