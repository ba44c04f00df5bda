//! Links, and what they have seen of other members.

use super::{Opaque, schema};
use crate::replica::{KnownDepots, LinkSettings, Receipted, Tickets, Underway};

schema! {
    [replica::links]
    /// What an operator has said about the links.
    LINKS = "links", () => LinkSettings, Standing;

    [replica::known_depots]
    /// Where depots take connections.
    KNOWN_DEPOTS = "known-depots", () => KnownDepots, Standing;
    /// Where no depot answered when it was last dialled.
    SILENT_ADDRESSES = "silent-addresses", () => crate::replica::SilentAddresses, Derived;
    /// On a depot: that it has been linked to another.
    HAS_MET_A_DEPOT = "has-met-a-depot", () => (), Derived;

    [replica::underway]
    /// What the links last knew of work on its way.
    UNDERWAY = "underway", () => Underway, Derived;

    [replica::wait]
    /// The waits that have begun and ended.
    TICKETS = "waits", () => Tickets, Derived;
    /// How often the waits that were under way have had to begin again.
    WAIT_RESTARTS = "wait-restarts", () => u64, Derived;
    /// What the last receipt for a wait covered. Larch 0.4.0 may have left `receipted-commits`, which nothing reads.
    RECEIPTED = "last-receipt", () => Receipted, Derived;

    [above]
    /// How each member stood when it was last linked.
    SIGHTINGS = "sighting/", String => Opaque, Derived;
    /// Changes with every write of those, so that a server reads them again only after another process has written.
    SIGHTINGS_EDITION = "sightings-edition", () => Opaque, Derived;
    /// On a depot: what each member last offered, so that a cut upload is remembered.
    OFFERED = "last-offers/", String => Opaque, Derived;
    /// On a depot: each van's last bundle, which may show that those offers are gone.
    BUNDLED = "last-bundle/", String => Opaque, Derived;
    /// On a depot: when it last applied a bundle of each van's.
    BUNDLE_TIMES = "last-bundle-time/", String => Opaque, Derived;
    /// The version of Larch that each member ran when it was last linked.
    VERSIONS = "last-version/", String => Opaque, Derived;
    /// The members that were devices when they were last linked.
    SEEN_AS_DEVICES = "last-was-device/", String => (), Derived;
    /// On a depot: each member's last call to each depot, by the depot's name, a space and the member's.
    CALL_REPORTS = "call-report/", String => Opaque, Derived;
    /// How far each depot's reports are known.
    REPORTERS = "call-reporter/", String => Opaque, Derived;
}
