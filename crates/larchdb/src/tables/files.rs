//! Exports and imports.

use larch_tree::Hash;

use super::{Table, schema};
use crate::files::{baselines, layouts, notices, receipts, shown};

schema! {
    /// What each export showed, by its id.
    EXPORTS = "export/", String => shown::Shown, Wait;
    /// What imports of exports have brought to each branch, in order.
    IMPORTS = "import/", (String, u64) => receipts::Returned, Wait;
    /// Word of each branch's imports, for its next commit to carry.
    NOTICES = "import-notices/", String => notices::Waiting;
    /// What exports showed before their rows had stamps.
    BASELINES = "baseline/", Hash => baselines::Baseline, Wait;
    /// The layouts of imported files.
    LAYOUTS = "layout/", u64 => layouts::Kept;
}
