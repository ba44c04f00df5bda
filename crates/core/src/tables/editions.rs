//! The numbered policies of earlier releases. The upgrade turns them into decisions, and empties all but the first two.

use larch_history::CommitId;

use super::schema;
use crate::replica::ReviewPolicy;
use crate::replica::migration::editions::{MergingEdition, ReviewEdition, SignedMergingEdition};

schema! {
    [replica::migration]
    /// The policy on merging. It counts until a decision is known.
    MERGING_EDITION = "policy", () => MergingEdition, Standing;
    /// The policy on review. It counts until a decision is known.
    REVIEW_EDITION = "review/policy", () => ReviewEdition, Standing;
    /// On a van: a depot's signature on the policy on merging.
    SIGNED_MERGING_EDITION = "word-for-policy", () => SignedMergingEdition, Standing;
    /// On a depot: the policy under which a commit was held, when word of another came.
    HELD_UNDER = "review/held-under/", CommitId => ReviewPolicy, Standing;
    /// On a depot: each policy that a van's word of another ended.
    FORMER_POLICIES = "review/former-policy/", u64 => ReviewPolicy, Standing;
    /// On a depot: the ranges of editions that it had passed over after a restore.
    OVERTAKEN_EDITIONS = "review/overtaken/", u64 => u64, Standing;
}
