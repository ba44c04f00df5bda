//! Second copies of commits, what depots are known to hold, and the room that both take.
//!
//! Larch 0.2 may have left a record named `short-for`, which nothing reads.

use larch_history::{CommitId, KeptLedger};

use super::{Opaque, schema};
use crate::replica::{custody, room, undo};

schema! {
    [replica::custody]
    /// The newest ledger known to be on two depots.
    MIRRORED = "mirrored", () => KeptLedger, Derived, Drop;
    /// The depot's word for that. Larch 0.2 had none, and counted a lone depot as two.
    MIRRORED_WORD = "two-depots", () => custody::Mirrored, Derived;
    /// On a depot: what it has in common with each other depot.
    DEPOTS_AT = "depot-at/", String => custody::InCommon, Derived, Drop;
    /// On a van: the commits that each replica has last said that depots lack.
    SOUGHT = "sought/", String => custody::Sought, Derived;
    /// Those of them that did not fit, with the room for copies that there was.
    TOO_LARGE = "too-large/", CommitId => u64, Derived;
    /// The ledger up to which Larch 0.2 had asked for those. [`UNKEPT`] goes on from there.
    ASKED_UP_TO = "safekept", () => KeptLedger, Derived, Drop;
    /// The second copies that a van has had to drop.
    GIVEN_UP = "given-up", () => custody::GivenUp, Derived;
    /// How many copies it has given up of commits that two depots have.
    LEFT_TO_DEPOTS = "left-to-depots", () => u64, Derived;
    /// How many the others are on a van, and what they take.
    TALLY = "copies-tally", () => custody::Tally, Derived;
    /// On a van: the commits of its mainline that it has yet to take a second copy of.
    UNKEPT = "unkept/", CommitId => (), Derived;
    /// On a van that has yet to get a whole mainline: it will await the depots' commits of this height or more.
    COPIES_FROM = "copies-from", () => u32, Standing;
    /// The commits here that have not yet been seen in mainline.
    UNFILED = "unfiled/", CommitId => (), Derived;
    /// On a depot: set while the last search of the whole disk has found damage.
    KNOWN_DAMAGE = "known-damage", () => (), Derived;

    [replica::room]
    /// The free bytes that the disk should reach once the copies that were last dropped have been collected.
    ROOM_DUE = "room-due", () => u64, Derived;
    /// What each author's commits of the last day have taken of this disk.
    AUTHORS_DAYS = "authors-day/", String => room::Day, Derived;

    [replica::undo]
    /// The last large commit of this van's that a depot could not store, and the last that went into a bundle.
    REFUSED_TIP = "refused-tip", () => undo::Tip, Derived;
    /// That commit, if it has been sent again since, with no answer.
    RESENT_TIP = "resent-tip", () => undo::Tip, Derived;
    BUNDLED_TIP = "bundled-tip", () => undo::Tip, Derived;

    [above]
    /// On a van: where each van stood that has answered its bundles.
    NEIGHBOURS = "neighbour/", String => Opaque, Derived;
}
