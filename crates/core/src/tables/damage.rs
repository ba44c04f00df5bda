//! What a rescue has set aside or given up.

use bytes::Bytes;
use larch_history::{BranchHead, CommitId, MainlineId, Retained};
use larch_tree::Hash;
use larch_trust::Fact;

use super::{Opaque, schema};
use crate::replica::dates::arrivals;
use crate::replica::rescue;
use crate::replica::steps::step;

schema! {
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
    /// The same for `TAGS`, and the four below for `MAINLINE`, `HEAD`, `FACTS` and `IDENTITY`.
    TAGS_ASIDE = "aside/tag/", String => BranchHead, Aside;
    HEAD_STEP_ASIDE = "aside/step", () => step::Step, Aside;
    FACTS_ASIDE = "aside/fact/", u64 => Fact, Aside;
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

    [replica::dates]
    /// Orders of commits that could not be read, by the last arrival in each.
    ORDERS_ASIDE = "aside/order/", u64 => arrivals::Order, Aside;

    [above]
    /// How far the search for damage has got.
    SCRUB = "scrub", () => Opaque, Derived;
}
