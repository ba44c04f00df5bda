//! What travels: steps, parcels and uploads.

use larch_history::{CommitId, MainlineId, Retained};
use larch_tree::Hash;

use super::{Opaque, schema};
use crate::replica::steps::volumes::Volume;
use crate::replica::steps::{no_delta, parcels, partial, step, uploads};

schema! {
    [replica::steps::volumes]
    /// A depot's old steps, under the complement of the commits where each stretch starts.
    VOLUMES = "step-volume/", u64 => Volume, Derived;

    [replica::steps]
    /// Since when a parcel that no record names has not grown. It may be a download that will resume.
    STRAYS = "stray/", Hash => u64, Derived;
    /// How much of it was here then.
    STRAY_BYTES = "stray-bytes/", Hash => u64, Derived;
    /// The times that a van has had to compare trees for want of a delta.
    COMPARISONS = "tree-comparisons", () => no_delta::TreeComparisons, Derived;
    /// The step that vouches for this replica's mainline. On a depot it may lag while the next is encoded.
    HEAD = "head", () => step::Step, Checked(HEAD_STEP_ASIDE);
    /// The stored steps, by their two ends. Format 1 kept one step out of each mainline, and named only its start.
    STEPS = "step/", (MainlineId, Option<MainlineId>) => step::KeptStep, Derived;
    /// The one step that is partly applied. Nothing reads its trees until they match the step's signed roots.
    APPLYING = "applying", () => partial::Applying, Derived, Drop;
    /// The blend that the partly applied step has made of its two versions, if it has two.
    BLEND = "blend", () => Retained, Derived, Drop;
    /// The same as `APPLYING`, for a step that is not published yet.
    STREAMED = "streamed", () => partial::Streamed, Derived, Drop;
    /// By a digest of the commit and the peer's name.
    UPLOADS = "upload/", Hash => uploads::Upload, Derived;
    /// Changes that are encoded already, so that each is encoded once however many peers ask.
    PACKED = "packed/", CommitId => parcels::Packed, Derived;
    /// Versions that peers are comparing trees with. Here `arrived` is when each was last asked for.
    LENT = "lent/", MainlineId => Retained, Derived, Drop;

    [above]
    /// What has failed to take a van on from its mainline.
    SETBACKS = "setbacks", () => Opaque, Derived;
}
