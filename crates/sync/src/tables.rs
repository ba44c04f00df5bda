//! The owners of the tables of links and bundles. `larch-core` declares them, since a salvage must know every table.

use larch_attachments::Id;
pub use larch_core::tables::*;
use larch_history::MainlineId;
use larch_store::Scrub;
use larch_tree::Hash;

use crate::bundle::BulkBase;
use crate::exchange::{joining, setbacks, sightings, step};

take_on! {
    from larch_core;

    [bundle::applied]
    APPLIED_BUNDLES: String => Hash;

    [bundle::attachments]
    ATTACHMENTS_BY_BUNDLE: () => Vec<Id>;
    ATTACHMENTS_TO_HAND_OVER: () => Vec<Id>;

    [bundle::bulk_base]
    BULK_BASE: () => BulkBase;

    [bundle::overlay]
    MISFIT_AT: () => MainlineId;

    [bundle::offers]
    NEIGHBOURS: String => crate::bundle::Neighbour;

    [exchange::scrub]
    SCRUB: () => Scrub;

    [sync::device]
    BEGUN_SLICE: () => crate::sync::device::Begun;
    FUTILE_WAIT: () => u64;

    [bundle::ledgers]
    ASKED_LEDGERS: String => crate::bundle::ledgers::Asked;

    [exchange::sightings]
    SIGHTINGS: String => sightings::Sighting;
    SIGHTINGS_EDITION: () => larch_tree::Hash;
    OFFERED: String => sightings::Offered;
    BUNDLED: String => sightings::Bundled;
    BUNDLE_TIMES: String => sightings::BundleTime;
    VERSIONS: String => sightings::LarchVersion;
    SEEN_AS_DEVICES: String => ();

    [exchange::calls]
    CALL_REPORTS: String => crate::exchange::calls::CallReport;
    REPORTERS: String => crate::exchange::calls::Reporter;

    [exchange::joining]
    JOINING: () => joining::Joining;
    SEED: () => joining::Seed;
    SEED_STEP: () => step::Step;
    JOINED_WITH: () => Hash;
    NEXT_KEY: () => joining::NextKey;

    [sync::room]
    SETBACKS: () => setbacks::Setbacks;
}
