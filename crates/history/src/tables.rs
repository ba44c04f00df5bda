//! The tables that history reads. `larch-core` declares the rest.

use larch_records::Hold;
pub use larch_records::tables::*;
use larch_tree::Hash;
use larch_trust::{Certificate, Identity};

use crate::imports::HeardImports;
use crate::index::{Tier, TierMerge};
use crate::packs::{HeldCommits, PackRecord, Packing};
use crate::{
    Arrears, BranchHead, CommitId, ForksIndexed, HeldCommit, KeptLedger, KeptLedgers, MainlineId, Pair,
    Retained, Run, SlimJoins, deletions, exports, imports,
};

/// The commits whose changes are here, packed or not.
pub const COMMITS: HeldCommits = HeldCommits;

/// Ledgers by root. They outlive their mainlines, because late commits name them.
pub const LEDGERS: KeptLedgers = KeptLedgers { whole: WHOLE_LEDGERS };

/// The ledgers that packed commits name.
pub const PACKED_LEDGERS: KeptLedgers = KeptLedgers { whole: WHOLE_PACKED_LEDGERS };

schema! {
    [imports]
    /// On a device: what other members' commits say of the files that they imported.
    HEARD_IMPORTS = "heard-imports/", CommitId => HeardImports, DeviceStanding;
    /// Those of these commits that the device's mainline may have lost since.
    LOST_IMPORTS = "lost-imports/", CommitId => (), DeviceStanding;
    /// On a device: the height of the highest commit that was too old to be told of, when a range was new.
    UNHEARD_IMPORTS = "unheard-imports", () => u32, DeviceStanding;
    /// What imports of exports have brought to each branch, in order.
    IMPORTS = "import/", imports::Place => imports::Returned, Derived, Wait;
    /// Word of each branch's imports, for its next commit to carry.
    NOTICES = "import-notices/", String => imports::Waiting, Derived;

    [exports]
    /// What each export showed, by its id.
    EXPORTS = "export/", String => exports::Shown, Standing, Wait;
    /// What exports showed before their rows had stamps. Nothing reads these, and a collection removes them.
    BASELINES = "baseline/", () => (), Derived, Wait;

    [deletions]
    /// On a full replica: the keys that mainline has deleted.
    DELETIONS = "deletions", () => deletions::Deletions, Derived, Drop;
    /// On a device: those of its ranges.
    SLICE_DELETIONS = "deleted-in-slice", () => deletions::SliceDeletions, DeviceDerived, Drop;

    [kept_ledgers]
    /// Read them through [`LEDGERS`].
    WHOLE_LEDGERS = "ledger/", Hash => KeptLedger, Derived, Drop;
    /// Read them through [`PACKED_LEDGERS`].
    WHOLE_PACKED_LEDGERS = "packed-ledger/", Hash => KeptLedger, Derived, SetAside;

    [index]
    /// The same for the commits that Larch 0.2 cloned a depot with, under the first of each run.
    CLONED_RUNS = "cloned-run/", CommitId => Run, Derived, Drop;
    /// The index of older commits, under the root of the ledger that each tier starts from.
    TIERS = "tier/", Hash => Tier, Derived, Drop;
    /// Tiers that are being made from several.
    TIER_MERGES = "tier-merge/", Hash => TierMerge, Derived, Drop;
    /// A depot's index of who wrote each key, under the complement of the mainline's number so
    /// that the newest comes first.
    RUNS = "run/", u64 => Run, Derived, Drop;

    [forks]
    /// On a depot: each commit that another gives a word on, with that other.
    DOUBTERS = "doubter/", Pair => (), Derived;
    /// The same pairs the other way round.
    SUSPECTS = "suspect/", Pair => (), Derived;
    /// The commits that share a stint, under a name for it.
    TWINS = "twins/", (Hash, CommitId) => (), Derived;
    /// The same, by commit.
    TWIN_NAMES = "twin-name/", CommitId => Hash, Derived;
    /// The ledger for which those four are complete. A record that is stale or missing costs only time.
    FORKS_INDEXED = "forks-indexed", () => ForksIndexed, Derived;

    [packs]
    /// The packs, under the complement of where each starts. The store knows this prefix.
    PACKS = "pack/", u64 => PackRecord, Derived, Rescue;
    /// The certificates that packed commits name.
    SIGNERS = "signer/", u64 => Certificate, Derived;

    [arrears]
    /// On a new depot: the commits of mainline that have yet to come.
    ARREARS = "arrears", () => Arrears, Derived, Rescue;
    /// Commits of the inbox that could not merge without one of those, each with that one.
    PUT_OFF = "put-off/", CommitId => CommitId, Derived;

    [above]
    BRANCHES = "branch/", String => BranchHead, Checked(HEADS_ASIDE), Rescue;
    /// The commits that have records of their own. Read them through [`COMMITS`].
    UNPACKED = "commit/", CommitId => HeldCommit, Checked(COMMITS_ASIDE), Rescue;
    /// Held commits whose changes are whole trees.
    BULK = "bulk/", CommitId => (), Derived;
    /// Held commits that are bound for mainline and not yet in this replica's.
    INBOX = "inbox/", CommitId => (), Checked(INBOX_ASIDE);
    /// On a depot: the commits of the inbox that wait for an operator, each with its own hold or the one that it is behind.
    HOLDS = "under-review/", CommitId => Hold, Derived;
    /// Each commit that has been given a footing, with that footing.
    FOOTINGS = "footing/", Pair => (), Derived;
    /// On a depot: the commits that it has failed to merge, until they are tried again.
    UNMERGEABLE = "unmergeable/", crate::CommitId => Opaque, Derived;
    /// Commits that could not be read, and that no branch needs. Here `arrived` is when each was set aside.
    COMMITS_ASIDE = "aside/commit/", CommitId => HeldCommit, Aside;
    /// Those of them that were bound for mainline.
    INBOX_ASIDE = "aside/inbox/", CommitId => (), Aside;
    /// Branches as salvage found them after a commit that was lost, until they have been taken back.
    HEADS_ASIDE = "aside/head/", String => BranchHead, Aside;
    MAINLINE_ASIDE = "aside/mainline", () => Retained, Aside;
    IDENTITY_ASIDE = "aside/identity", () => Identity, Aside;
    /// The ranges that this replica is to hold. Only a device has it, from the start of its clone.
    SCOPE = "scope", () => Opaque, DeviceStanding;
    /// The replica's current mainline.
    MAINLINE = "mainline", () => Retained, Checked(MAINLINE_ASIDE), Fetch;
    /// Recent mainlines, the current one included.
    RETAINED = "retained/", MainlineId => Retained, Derived, SetAside;
    /// What each write added to a wide conflict. A record that is missing costs only time.
    SLIM_JOINS = "slim-joins", () => SlimJoins, Derived, Drop;
    PACKING = "packing", () => Packing, Derived, Drop;
    /// Written last by `init` and `clone`, so a replica without it answers no reads.
    IDENTITY = "identity", () => Identity, Checked(IDENTITY_ASIDE);
}
