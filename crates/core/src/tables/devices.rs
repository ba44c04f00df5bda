//! Partial replicas, and what a full one keeps for them.

use larch_history::{CommitId, KeptLedger};
use larch_tree::Hash;

use super::{Opaque, schema};
use crate::replica::coverage::{Access, Hitch, Mark, Pin, Sought, StandIn, SureSight, TwinEntry};

schema! {
    [replica::coverage]
    /// On a restored device: its commits that a slice listed and that have yet to come, with its ledger before that.
    UNRETURNED = "unreturned/", CommitId => KeptLedger, DeviceDerived, Drop;
    /// On a device that is to become a full van.
    WIDENING = "widening", () => (), DeviceStanding;
    /// On a device: the commits that Larch 0.3.0 saved again.
    STAND_INS = "stand-in/", CommitId => StandIn, DeviceStanding;
    /// On a device: what it has waited for since its last round with a depot.
    HITCH = "hitch", () => Hitch, DeviceDerived;
    /// A copy of a device's ledger.
    LEDGER_ENTRIES = "twin-entry/", CommitId => TwinEntry, DeviceDerived;
    /// On a device: the latest that any commit of its mainline was sealed. Its own ledger lists only its own.
    SEALED_IN_FLEET = "sealed-in-fleet", () => u64, DeviceDerived;
    /// On a device: the latest that any of its depots was restored.
    DEPOT_RESTORED = "depot-restored", () => u64, DeviceDerived;
    /// Larch 0.3's copy, which stays only while the ledger itself cannot be read.
    LEDGER_TWIN = "ledger-twin", () => KeptLedger, DeviceDerived, Drop;
    /// The last slices of each device that this replica serves, by the device's key.
    SLICE_PINS = "slice-pin/", String => Pin, Derived, Drop;
    /// On a depot: when another named a ledger as one that a device was given, by its root and that depot's key.
    GIVEN_LEDGERS = "given-ledger/", (Hash, String) => u64, Derived;
    /// On a depot: how far it has taken another's ledgers, by that depot's key.
    LEDGERS_TAKEN = "ledgers-taken/", String => Mark, Derived;
    /// On a depot: the ledgers that devices have named and its mainline did not cover.
    SOUGHT_LEDGERS = "sought-ledgers/", Hash => Sought, Derived;
    /// On a depot: what devices have said of their commits that wait here for a ledger.
    SURE_SIGHTS = "sure-sight/", CommitId => SureSight, Derived;

    [replica::members]
    /// Of the invitations that have any, by the hash of their secret.
    INVITED_LIMITS = "invited-limits/", Hash => Access, Grant;

    [above]
    /// On a device: the slice that it is downloading.
    BEGUN_SLICE = "begun-slice", () => Opaque, DeviceDerived;
    /// On a device: the last wait to be current that it cannot end, since it reaches only a van.
    FUTILE_WAIT = "futile-wait", () => u64, DeviceDerived;
    /// On a depot: those that another depot's last bundle asked for, by its name.
    ASKED_LEDGERS = "asked-ledgers/", String => Opaque, Derived;
}
