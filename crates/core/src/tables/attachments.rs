//! Attachments. Their bytes are files, and each has a record in just one of the first three tables.

use larch_attachments::{Id, Purge};

use super::{Opaque, plain_record, schema};
use crate::replica::attachments::{Holding, PurgeSums, Summary, Uncommitted, Want};

plain_record!(Holding, PurgeSums, Summary, Uncommitted, Want);

schema! {
    [replica::attachments]
    /// Those that must stay here, and be passed on, because too few depots have them.
    OWED_ATTACHMENTS = "attachments/owed/", Id => Holding, Derived;
    /// On a depot: those that another depot has too.
    KEPT_ATTACHMENTS = "attachments/kept/", Id => Holding, Derived;
    /// Those that may be dropped.
    CACHED_ATTACHMENTS = "attachments/cached/", Id => Holding, Derived;
    /// Owed and kept ones whose files are damaged or missing.
    DAMAGED_ATTACHMENTS = "attachments/damaged/", Id => (), Derived;
    /// On a van: its own that no commit of the crew's branch names yet.
    UNCOMMITTED_ATTACHMENTS = "attachments/uncommitted/", Id => Uncommitted, Derived;
    /// What readers have asked the serving process to fetch.
    WANTED_ATTACHMENTS = "attachments/wanted/", Id => Want, Derived;
    PURGES = "attachments/purged/", Id => Purge, Checked(PURGES_ASIDE);
    /// Those that were purged while the volume was away, and may still have files on it.
    UNREMOVED_ATTACHMENTS = "attachments/unremoved/", Id => (), Derived;
    PURGE_SUMS = "attachments/purge-sums", () => PurgeSums, Derived;
    ATTACHMENT_SUMMARY = "attachments/summary", () => Summary, Derived;

    [above]
    /// On a depot: the last that other depots' bundles brought, or vans' replies asked about. Its own bundles say who has them.
    ATTACHMENTS_BY_BUNDLE = "attachments/by-bundle", () => Opaque, Derived;
    /// On a depot: some that the last depot to reply lacked. Its next bundle carries them.
    ATTACHMENTS_TO_HAND_OVER = "attachments/to-hand-over", () => Opaque, Derived;
}
