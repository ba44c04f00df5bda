//! The fleet's members.

use std::collections::BTreeSet;
use std::path::PathBuf;

use larch_tree::Hash;
use larch_trust::{Fact, FactId};

use super::schema;
use crate::replica::members::{
    doubted, invitations, keepsake, limits, membership, recovery, revocation_record,
};

schema! {
    [replica::members]
    /// Numbered in the order that this replica learned them.
    FACTS = "fact/", u64 => Fact, Checked(FACTS_ASIDE);
    /// By the hash of their secret.
    INVITATIONS = "invitation/", Hash => invitations::Invited, Grant;
    /// Where an invitation's limits came from, unless its name had them.
    INVITED_SOURCE = "invited-source/", Hash => limits::Source, Grant;
    /// A revoked replica is refused before it is told any facts, so it has only a peer's word for it.
    TURNED_AWAY = "turned-away", () => membership::TurnedAway, Derived;
    /// On a depot: its own keys that a peer has refused as retired.
    SAID_RETIRED = "said-retired/", String => (), Derived;
    /// When a depot found that it had been restored.
    RESTORED = "roster-restored", () => u64, Derived;
    /// When any replica last found that. Meeting another depot does not remove it.
    WENT_BACK = "went-back", () => u64, Derived;
    /// What each lately restored depot gave this replica to show it again, by its key.
    KEEPSAKES = "keepsake/", String => keepsake::Keepsake, Derived;
    /// Where a depot keeps its revocations outside its directory. Earlier builds keep none.
    REVOCATION_RECORD = "revocation-record", () => revocation_record::KeptRecord, Derived;
    /// What the depot makes of the rulings in that record.
    RECORDED_RULINGS = "recorded-rulings", () => revocation_record::RecordedRulings, Derived;
    /// On a depot that cannot rely on that record, until an operator confirms its members.
    HOLD = "hold", () => (), Derived;
    /// On a depot: the purges that reached it when their signers were out. Vans bring them again.
    DOUBTED_WORDS = "doubted-word/", String => doubted::Doubted, Derived;
    /// On a depot that was cloned from a restored one, and so may lack honest words too.
    SOURCE_WENT_BACK = "source-went-back", () => (), Standing;
    /// The facts by which revoked depots struck back, and which this replica was ignoring under Larch 0.1.
    VOID_ANSWERS = "void-answers", () => BTreeSet<FactId>, Derived;
    /// The fleet's recovery key. Absent until a replica of format 1 first learns a fact.
    RECOVERY = "recovery", () => recovery::Recovery, Standing;
    /// Where this replica wrote that key's secret, so that it can say while the file is still there.
    KEY_FILE = "key-file", () => PathBuf, Standing;

    [replica::namesakes]
    /// On a van of Larch 0.1: merged commits that the van which it replaced has signed.
    BY_NAMESAKE = "by-namesake/", larch_history::CommitId => (), Derived;
}
