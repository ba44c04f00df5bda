//! What replicas exchange, apart from how it travels: choosing a base, packing, applying and storing.
//!
//! Nothing here waits for a network. [Links](crate::sync) and [bundles](crate::bundle) both use it.

pub(crate) mod after_losses;
pub mod apply;
mod arrive;
pub mod calls;
mod conflict_blocks;
mod default_branch;
pub mod direct;
pub mod indexes;
mod joined_steps;
pub mod joining;
pub mod ledgers;
pub mod loans;
mod neighbours;
mod net_change;
pub mod offers;
mod one_visit;
mod own_step;
pub mod packing;
mod publish;
pub mod receipt;
pub mod references;
pub mod room;
pub mod route;
pub mod runs;
pub mod safekeeping;
pub(crate) mod scrub;
pub mod sections;
pub mod setbacks;
pub mod sightings;
pub mod slices;
pub mod step;
pub mod stream;
pub mod uploads;

pub use larch_core::replica::steps::{no_delta, parcels};
use larch_transfer::Shelf;
use tracing_mutex::parkinglot::Mutex;

use crate::{Replica, Result};

/// A replica, with the shelf where it keeps encoded changes.
pub struct Exchange {
    pub(crate) replica: Replica,
    pub(crate) shelf: Shelf,
    pub(crate) encodings: one_visit::Encodings,
    pub(crate) streams: std::sync::Arc<stream::making::Streams>,
    direct_steps: direct::DirectSteps,
    coding_alone: Mutex<()>,
}

impl Exchange {
    pub(crate) fn open(replica: &Replica) -> Result<Exchange> {
        // Whatever writes looks again, and damage must not keep out the link that could mend it.
        larch_core::replica::rescue::unless_damaged(replica.notice_copy_once())?;
        replica.recall_revocations()?;
        let shelf = parcels::open_shelf(replica)?;
        Ok(Exchange {
            replica: replica.clone(),
            shelf,
            encodings: Default::default(),
            streams: Default::default(),
            direct_steps: Default::default(),
            coding_alone: Mutex::default(),
        })
    }

    /// For one exchange that the caller waits for. Its own open transaction would block that for ever.
    pub(crate) fn open_briefly(replica: &Replica) -> Result<Exchange> {
        replica.require_no_transaction("exchange work with other replicas")?;
        Exchange::open(replica)
    }

    /// Runs `job`, which encodes or decodes a delta and takes no lock. With large values one such job needs
    /// most of a van's memory, so a van runs one at a time.
    pub(crate) fn code<T>(&self, job: impl FnOnce() -> T) -> T {
        let _alone = (!self.replica.is_depot()).then(|| self.coding_alone.lock());
        job()
    }
}
