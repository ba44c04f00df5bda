//! Exports and imports.

use super::{Table, schema};
use crate::files::layouts;
use crate::files::working_copy::receipts::Tokens;
use crate::history::{deletions, exports, imports};

schema! {
    [history::exports]
    /// What each export showed, by its id.
    EXPORTS = "export/", String => exports::Shown, Standing, Wait;
    /// What exports showed before their rows had stamps. Nothing reads these, and a collection removes them.
    BASELINES = "baseline/", () => (), Derived, Wait;

    [history::imports]
    /// What imports of exports have brought to each branch, in order.
    IMPORTS = "import/", imports::Place => imports::Returned, Derived, Wait;
    /// Word of each branch's imports, for its next commit to carry.
    NOTICES = "import-notices/", String => imports::Waiting, Derived;

    [history::deletions]
    /// On a full replica: the keys that mainline has deleted.
    DELETIONS = "deletions", () => deletions::Deletions, Derived, Drop;
    /// On a device: those of its ranges.
    SLICE_DELETIONS = "deleted-in-slice", () => deletions::SliceDeletions, DeviceDerived, Drop;

    [files::layouts]
    /// The layouts of imported files.
    LAYOUTS = "layout/", u64 => layouts::Kept, Standing;

    [files::working_copy]
    /// The check-ins that each branch has saved lately.
    CHECKINS = "checkins/", String => Tokens, Derived;
}
