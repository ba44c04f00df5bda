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
    /// The packs, under the complement of where each starts. The store knows this prefix.
    PACKS = "pack/", u64 => PackRecord, Rescue;
    /// Packs, and ledgers that packed commits name, that could not be read whole, by their roots.
    PACKS_ASIDE = "aside/pack/", Hash => PackRecord;
    /// What each of those held. A backup has these too, so that a depot which is restored from it goes on seeking.
    PACK_LOSSES = "pack-loss/", Hash => Loss;
    /// Read them through [`PACKED_LEDGERS`].
    WHOLE_PACKED_LEDGERS = "packed-ledger/", Hash => KeptLedger, SetAside;
    /// Old ledgers as recipes. Only the store reads and writes these.
    ABRIDGED = "abridged/", Hash => (), SetAside;
    /// Each ledger of up to this length has been abridged, if it could be.
    ABRIDGED_UP_TO = "abridging", () => u64;
    /// The certificates that packed commits name.
    SIGNERS = "signer/", u64 => Certificate;
    /// The commits of mainline that have yet to come.
    ARREARS = "arrears", () => Arrears, Rescue;
    /// Commits of the inbox that could not merge without one of those.
    PUT_OFF = "put-off/", CommitId => CommitId;
    PACKING = "packing", () => Packing, Drop;
}
