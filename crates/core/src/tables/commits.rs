//! The commits that are here, and where each stands.

use bytes::Bytes;
use larch_history::CommitId;
use larch_trust::PublicKey;

use super::schema;
use crate::replica::commits::Author;

schema! {
    [replica::commits]
    /// The rejections that have been here, by the member whose work each rejects and then by its id.
    REJECTIONS = "rejection/", Bytes => CommitId, Derived;
    /// Commits of revoked keys, which stay out of the inbox, with their authors' names. Not all are held.
    BARRED = "barred/", CommitId => Author, Standing;
    /// Commits that mainline lacks, with the depot that merged or accepted each.
    ACCEPTED = "accepted/", CommitId => PublicKey, Derived;
}
