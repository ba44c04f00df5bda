//! A depot's packs of old commits.

use larch_history::packs::PackRecord;
use larch_tree::Hash;

use super::schema;
use crate::replica::rescue::packs::Loss;

schema! {
    [replica::rescue]
    /// Packs, and ledgers that packed commits name, that could not be read whole, by their roots.
    PACKS_ASIDE = "aside/pack/", Hash => PackRecord, Aside;
    /// What each of those held. A backup has these too, so that a depot which is restored from it goes on seeking.
    PACK_LOSSES = "pack-loss/", Hash => Loss, Derived;

    [replica::abridging]
    /// Old ledgers as recipes. The store reads and writes these.
    ABRIDGED = "abridged/", Hash => (), Derived, SetAside;
    /// Each ledger of up to this length has been abridged, if it could be.
    ABRIDGED_UP_TO = "abridging", () => u64, Derived;
}
