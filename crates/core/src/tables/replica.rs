//! This replica: who it is, its settings, and how it joins.

use larch_tree::Hash;

use super::{Opaque, schema};
use crate::replica::{Policy, Settings, copies};

schema! {
    [replica::backup]
    /// In a backup, until it has been verified. It does not open meanwhile.
    UNFINISHED_BACKUP = "unfinished-backup", () => (), Derived;
    /// In a backup: the time of its moment.
    BACKED_UP_AT = "backup/time", () => u64, Derived;
    /// In a backup: the mark of its moment.
    BACKUP_MARK = "backup/mark", () => Hash, Derived;
    /// The marks that this replica's backups have.
    MARKS_OF_BACKUPS = "backup/made/", Hash => (), Derived;
    /// On a depot and in its backup: the height that its next commit would have had at its last backup.
    BACKED_UP_HEIGHT = "backup/height", () => u32, Derived;
    /// In a backup: which of its files the next update reads again.
    REREADING = "backup/rereading", () => crate::replica::backup::rereading::Rereading, Derived;

    [replica::likeness]
    /// Contents that no depot vouches for. They only save a clone fetching the keys that mainline has too.
    LIKENESS = "likeness", () => crate::replica::likeness::Likeness, Derived, Drop;

    [replica::migration]
    /// How far the records have been upgraded. Format 1 has no such record.
    STEPS_DONE = "migrated", () => u64, Derived;

    [replica::copies]
    /// What tells the replica from a copy of it. One of format 1 has none until it is first written.
    LIFE = "life", () => copies::Life, Derived;

    [replica::settings]
    /// How long this replica keeps old versions and changes.
    SETTINGS = "settings", () => Settings, Standing;

    [replica::policy]
    /// Whether records merge by field, by the decisions among the facts.
    MERGING_POLICY = "merging-in-force", () => Policy, Standing;

    [above]
    /// The key of a clone that is under way.
    JOINING = "joining", () => Opaque, Derived;
    /// A mainline of this fleet for a clone to start from.
    SEED = "seed", () => Opaque, Derived, Drop;
    /// A depot's word for that mainline.
    SEED_STEP = "vouched-seed", () => Opaque, Derived;
    /// A digest of the invitation that a finished clone used.
    JOINED_WITH = "joined-with", () => Hash, Derived;
    /// The key that is replacing this replica's.
    NEXT_KEY = "rekeying", () => Opaque, Standing;
}
