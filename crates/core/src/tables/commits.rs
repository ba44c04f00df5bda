//! The commits that are here, and where each stands.

use bytes::Bytes;
use larch_trust::PublicKey;

use super::{Table, schema};
use crate::history::packs::HeldCommits;
use crate::history::{CommitId, HeldCommit, Pair};
use crate::replica::commits::Author;
use crate::replica::review::Hold;

/// The commits whose changes are here, packed or not.
pub const COMMITS: HeldCommits = HeldCommits;

schema! {
    [replica::commits]
    /// The commits that have records of their own. Read them through [`COMMITS`].
    UNPACKED = "commit/", CommitId => HeldCommit, Checked(COMMITS_ASIDE), Rescue;
    /// Held commits whose changes are whole trees.
    BULK = "bulk/", CommitId => (), Derived;
    /// Held commits that are bound for mainline and not yet in this replica's.
    INBOX = "inbox/", CommitId => (), Checked(INBOX_ASIDE);
    /// On a depot: the commits of the inbox that wait for an operator, each with its own hold or the one that it is behind.
    HOLDS = "under-review/", CommitId => Hold, Derived;
    /// The rejections that have been here, by the member whose work each rejects and then by its id.
    REJECTIONS = "rejection/", Bytes => CommitId, Derived;
    /// Each commit that has been given a footing, with that footing.
    FOOTINGS = "footing/", Pair => (), Derived;
    /// Commits of revoked keys, which stay out of the inbox, with their authors' names. Not all are held.
    BARRED = "barred/", CommitId => Author, Standing;
    /// Commits that mainline lacks, with the depot that merged or accepted each.
    ACCEPTED = "accepted/", CommitId => PublicKey, Derived;
}
