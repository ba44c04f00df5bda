//! The commits that are here, and where each stands.

use larch_trust::PublicKey;

use super::{Table, schema};
use crate::history::{CommitId, HeldCommit};
use crate::replica::commits::{Author, Owner};

schema! {
    written by Owner;
    /// The commits whose changes are here.
    COMMITS = "commit/", CommitId => HeldCommit, Rescue;
    /// Held commits whose changes are whole trees.
    BULK = "bulk/", CommitId => ();
    /// Held commits that are bound for mainline and not yet in this replica's.
    INBOX = "inbox/", CommitId => ();
    /// Commits of revoked keys, which stay out of the inbox, with their authors' names. Not all are held.
    BARRED = "barred/", CommitId => Author;
    /// Commits that mainline lacks, with the depot that merged or accepted each.
    ACCEPTED = "accepted/", CommitId => PublicKey;
}
