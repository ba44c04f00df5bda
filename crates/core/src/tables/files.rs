//! Exports and imports.

use super::schema;
use crate::files::layouts;
use crate::files::working_copy::receipts::Tokens;

schema! {
    [files::layouts]
    /// The layouts of imported files.
    LAYOUTS = "layout/", u64 => layouts::Kept, Standing;

    [files::working_copy]
    /// The check-ins that each branch has saved lately.
    CHECKINS = "checkins/", String => Tokens, Derived;
}
