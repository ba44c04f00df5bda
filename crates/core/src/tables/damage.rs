//! What a rescue has set aside or given up.

use bytes::Bytes;
use larch_store::Scrub;
use larch_tree::Hash;
use larch_trust::{Fact, Identity};

use super::{Table, schema};
use crate::exchange::step;
use crate::history::{BranchHead, CommitId, HeldCommit, MainlineId, Retained};
use crate::replica::{arrivals, rescue};

schema! {
    [replica::unmergeable]
    /// On a depot: the commits that it has failed to merge, until they are tried again.
    UNMERGEABLE = "unmergeable/", crate::CommitId => crate::replica::unmergeable::Unmergeable, Derived;

    [replica::rescue]
    /// Where saves were given up to damage, until someone has been told.
    LOST = "lost/", String => rescue::Lost, Standing;
    /// The same, until reads there may give the earlier values.
    UNSURE = "unsure/", String => rescue::Lost, Standing;
    /// What each of those branches showed after its rescue.
    LEFT_BY_RESCUE = "aside/left/", String => rescue::unsure::Left, Aside;
    /// Edits that a rescue could not read.
    EDITS_ASIDE = "aside/edits/", Hash => rescue::set_aside::Edits, Aside;
    /// The ids of those that have not come back. These stay for good, since a backup may still have the edits.
    LOSSES = "edits-lost/", Hash => (), Standing;
    /// Commits that could not be read, and that no branch needs. Here `arrived` is when each was set aside.
    COMMITS_ASIDE = "aside/commit/", CommitId => HeldCommit, Aside;
    /// Those of them that were bound for mainline.
    INBOX_ASIDE = "aside/inbox/", CommitId => (), Aside;
    /// Branches as salvage found them after a commit that was lost, until they have been taken back.
    HEADS_ASIDE = "aside/head/", String => BranchHead, Aside;
    /// The same for `TAGS`, and the four below for `MAINLINE`, `HEAD`, `FACTS` and `IDENTITY`.
    TAGS_ASIDE = "aside/tag/", String => BranchHead, Aside;
    MAINLINE_ASIDE = "aside/mainline", () => Retained, Aside;
    HEAD_STEP_ASIDE = "aside/step", () => step::Step, Aside;
    FACTS_ASIDE = "aside/fact/", u64 => Fact, Aside;
    IDENTITY_ASIDE = "aside/identity", () => Identity, Aside;
    /// Purges that salvage found there.
    PURGES_ASIDE = "aside/purge/", larch_attachments::Id => larch_attachments::Purge, Aside;
    /// By the name of a record that waits for its reads to succeed. The store knows this prefix.
    UNREAD_RECORDS = "aside/record/", Bytes => rescue::UnreadRecord, Aside;
    /// There from when work is set aside until a depot has been asked for its nodes.
    UNASKED = "aside/unasked", () => (), Aside;
    /// Those of them whose keys could not all be read.
    UNREAD_COMMITS = "aside/unread/", CommitId => rescue::Unread, Aside;
    /// Records of [`REPLACED`] that could not be read.
    REPLACED_ASIDE = "aside/replaced/", CommitId => rescue::Replaced, Aside;
    /// Old mainlines that could not be read whole. Only readers use them. Here `arrived` is when each was set aside.
    RETAINED_ASIDE = "aside/retained/", MainlineId => Retained, Aside;
    /// Commits whose edits are in others too, and that are withdrawn once the default branch has them.
    REPLACED = "replaced/", CommitId => rescue::Replaced, Standing, SetAside;

    [tables::Unowned]
    /// Orders of commits that could not be read, by the last arrival in each.
    ORDERS_ASIDE = "aside/order/", u64 => arrivals::Order, Aside;

    [exchange::scrub]
    /// How far the search for damage has got.
    SCRUB = "scrub", () => Scrub, Derived;
}
