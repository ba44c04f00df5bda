//! What a van kept beside its slips before commits carried their saves. The upgrade empties them all.

use larch_history::CommitId;

use super::schema;
use crate::replica::migration::replaced_saves::{KeptSaves, Layers};

schema! {
    [replica::migration]
    /// By branch: the uncommitted saves that were replaced by moves which its log had lost, or soon would.
    REPLACED_SAVES = "review/replaced-saves/", String => Layers, Derived, Drop;
    /// The saves that each large commit replaced, in case that was rejected.
    KEPT_SAVES = "review/kept-saves/", CommitId => KeptSaves, Derived, Wait;
    /// Which tags those had become, by rejected commit.
    RETURNED_SAVES = "review/returned-saves/", CommitId => (), Derived;
    /// How much the van had committed on its latest date.
    OWN_DAY = "review/own-day", () => (), Derived;
}
