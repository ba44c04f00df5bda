//! A depot's packs of old commits.

use larch_tree::Hash;
use larch_trust::Certificate;

use super::{Table, schema};
use crate::history::packs::{PackRecord, Packing};
use crate::history::{Arrears, CommitId, KeptLedger, KeptLedgers};
use crate::replica::rescue::packs::Loss;

/// The ledgers that packed commits name.
pub const PACKED_LEDGERS: KeptLedgers = KeptLedgers { whole: WHOLE_PACKED_LEDGERS };

schema! {
    [history::packs]
    /// The packs, under the complement of where each starts. The store knows this prefix.
    PACKS = "pack/", u64 => PackRecord, Derived, Rescue;
    /// The certificates that packed commits name.
    SIGNERS = "signer/", u64 => Certificate, Derived;

    [replica::rescue]
    /// Packs, and ledgers that packed commits name, that could not be read whole, by their roots.
    PACKS_ASIDE = "aside/pack/", Hash => PackRecord, Aside;
    /// What each of those held. A backup has these too, so that a depot which is restored from it goes on seeking.
    PACK_LOSSES = "pack-loss/", Hash => Loss, Derived;

    [tables::Unowned]
    /// Read them through [`PACKED_LEDGERS`].
    WHOLE_PACKED_LEDGERS = "packed-ledger/", Hash => KeptLedger, Derived, SetAside;

    [replica::abridging]
    /// Old ledgers as recipes. The store reads and writes these.
    ABRIDGED = "abridged/", Hash => (), Derived, SetAside;
    /// Each ledger of up to this length has been abridged, if it could be.
    ABRIDGED_UP_TO = "abridging", () => u64, Derived;

    [history::arrears]
    /// On a new depot: the commits of mainline that have yet to come.
    ARREARS = "arrears", () => Arrears, Derived, Rescue;
    /// Commits of the inbox that could not merge without one of those, each with that one.
    PUT_OFF = "put-off/", CommitId => CommitId, Derived;

    [replica::packing]
    PACKING = "packing", () => Packing, Derived, Drop;
}
