//! Second copies of commits, and what depots are known to hold.

use super::{Table, schema};
use crate::history::{CommitId, KeptLedger};
use crate::replica::custody;

schema! {
    /// The newest ledger known to be on two depots.
    MIRRORED = "mirrored", () => KeptLedger, Drop;
    /// The depot's word for that. Larch 0.2 had none, and counted a lone depot as two.
    MIRRORED_WORD = "two-depots", () => custody::Mirrored;
    /// On a depot: what it has in common with each other depot.
    DEPOTS_AT = "depot-at/", String => custody::InCommon, Drop;
    /// On a van: the commits that each replica has last said that depots lack.
    SOUGHT = "sought/", String => custody::Sought;
    /// On a van: the commits of its mainline that it has yet to take a second copy of.
    UNKEPT = "unkept/", CommitId => ();
    /// Those of them that did not fit, with the room for copies that there was.
    TOO_LARGE = "too-large/", CommitId => u64;
    /// The ledger up to which Larch 0.2 had asked for those. [`UNKEPT`] goes on from there.
    ASKED_UP_TO = "safekept", () => KeptLedger, Drop;
    /// On a van: where each van stood that has answered its bundles.
    NEIGHBOURS = "neighbour/", String => crate::bundle::Neighbour;
    /// The second copies that a van has had to drop.
    GIVEN_UP = "given-up", () => custody::GivenUp;
    /// For how long the disk has been short of room at every look.
    SHORT_FOR = "short-for", () => custody::ShortFor;
}
