//! Branches by name, with their saves and what can be undone.

use larch_history::{BranchHead, CommitId, FormerStates, Stint, Withdrawals, Word};
use larch_tree::Hash;

use super::schema;
use crate::replica::{migration, open_saves, save_times, undo};

schema! {
    [replica::head_edit]
    /// For each branch that has many pending commits. A record that is stale or missing costs only time.
    FORMER_STATES = "former/", String => FormerStates, Derived, Drop;
    /// For each branch that has pending commits. A record that is stale or missing costs only time.
    WITHDRAWALS = "withdrawals/", String => Withdrawals, Derived, Drop;
    /// For a branch that has followed mainline beneath its saves: the head that they will be committed on. Without it
    /// they are committed on the newer one, which has the same states for their keys.
    STINT_STARTS = "stint-start/", String => BranchHead, Derived, Drop;

    [replica::refs]
    TAGS = "tag/", String => BranchHead, Checked(TAGS_ASIDE), Fetch;

    [replica::save_times]
    /// For each branch that has saves which are not yet a commit.
    SAVE_TIMES = "saved/", String => save_times::SaveTimes, Derived;

    [replica::open_saves]
    /// For each branch that has saved since its last commit. Without it, the saves so far count as one.
    OPEN_SAVES = "open-saves/", String => open_saves::OpenSaves, Derived, Drop;

    [replica::copies]
    /// Branches whose work was unsealed when the replica was found to be a copy.
    DOUBTED = "doubted/", String => (), Derived;

    [replica::undo]
    /// Each branch's moves that can be undone.
    MOVES = "undo/", undo::Place => undo::Move, Derived, Wait;
    /// The commit of joins that a save made as it was saved, which is as much a part of it as the move.
    RESTATED_BY = "undo-restated/", undo::Place => CommitId, Derived;
    /// The commit that holds a move, and the moves below it down to the next entry.
    HELD_BY = "undo-held/", undo::Place => CommitId, Derived;
    /// A merge can be undone only while it has a record here. Sending its commits removes that.
    MERGES = "undo-merge/", undo::Place => undo::merges::Merge, Derived, Wait;

    [replica::stints]
    /// For each branch that has saved since its last commit.
    STINTS = "stint/", String => Stint, Derived;
    /// Local commits whose merge into the default branch is undone, by the last word that a commit gave on them.
    UNMERGED = "unmerged/", CommitId => (), Derived;
    /// The words that the default branch's next commit will give.
    UNTOLD_WORDS = "untold-word/", CommitId => Word, Derived;

    [replica::watch]
    /// Versions that have left that log since the last collection, by branch and the store's sequence.
    PASSED = "passed/", (String, u64) => crate::replica::watch::passed::Passed, Derived, Wait;
    /// Versions of other crews' branches that have been read since the last collection, by stamp.
    CREW_CURSORS = "crew-cursor/", Hash => crate::replica::watch::passed::CrewCursor, Derived;
    /// Versions with provisional keys that have been scanned since then, by stamp.
    SCAN_CURSORS = "scan-cursor/", Hash => crate::replica::watch::scans::ScanCursor, Derived;
    /// The keys that such scans marked, once a collection may have dropped what their cursors need.
    SCANNED_MARKS = "scanned-marks/", Hash => crate::replica::watch::scans::ScannedMarks, Derived, Drop;
}

/// [`MOVES`] as format 1 laid it out, which only migration reads.
pub const MOVES_OF_FORMAT_1: migration::OwnedTable<undo::Place, migration::save_times::Move> =
    migration::OwnedTable::named("undo/");

// Tables of Larch 0.2, which migration empties.
/// The commits of a copy's unsent merges. They are still on its default branch, but out of the inbox.
pub const DOUBTED_MERGES: migration::OwnedTable<CommitId, ()> =
    migration::OwnedTable::named("doubted-merge/");
/// Commits that a disk image made of its old saves, before it knew what it was.
pub const STALE_COMMITS: migration::OwnedTable<CommitId, ()> = migration::OwnedTable::named("stale/");
/// Set if the default branch has undone a merge since its last commit.
pub const UNDID_A_MERGE: migration::OwnedTable<(), ()> = migration::OwnedTable::named("undid-merge");
