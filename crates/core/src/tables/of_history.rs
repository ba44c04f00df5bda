//! The owners of the tables that history declares, since it reads them.

use larch_history::packs::Packing;
use larch_history::{BranchHead, CommitId, HeldCommit, MainlineId, Pair, Retained, SlimJoins};
use larch_records::Hold;
use larch_trust::Identity;

use super::take_on;
use crate::replica::coverage::Wanted;

take_on! {
    from larch_history;

    [replica::head_edit]
    BRANCHES: String => BranchHead;

    [replica::commits]
    UNPACKED: CommitId => HeldCommit;
    BULK: CommitId => ();
    INBOX: CommitId => ();
    HOLDS: CommitId => Hold;
    FOOTINGS: Pair => ();

    [replica::unmergeable]
    UNMERGEABLE: crate::CommitId => crate::replica::unmergeable::Unmergeable;

    [replica::rescue]
    COMMITS_ASIDE: CommitId => HeldCommit;
    INBOX_ASIDE: CommitId => ();
    HEADS_ASIDE: String => BranchHead;
    MAINLINE_ASIDE: () => Retained;
    IDENTITY_ASIDE: () => Identity;

    [replica::coverage]
    SCOPE: () => Wanted;

    [replica::mainline]
    MAINLINE: () => Retained;
    RETAINED: MainlineId => Retained;

    [replica::advancing]
    SLIM_JOINS: () => SlimJoins;

    [replica::packing]
    PACKING: () => Packing;

    [replica::members]
    IDENTITY: () => Identity;
}
