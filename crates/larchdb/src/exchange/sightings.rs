//! How each member stood when it was last linked to a depot.

use std::collections::BTreeMap;

use larch_store::Batch;
use serde::{Deserialize, Serialize};

use crate::history::{MainlineId, plain_record};
use crate::replica::commit_if_any;
use crate::tables::SIGHTINGS;
use crate::{Replica, Result};

plain_record!(Sighting);

#[derive(Clone, Serialize, Deserialize)]
pub struct Sighting {
    pub time: u64,
    pub mainline: MainlineId,
    pub commits: u64,
    /// Bytes sent and received, by the hour since 1970.
    pub hours: BTreeMap<u64, (u64, u64)>,
}

pub fn read_sightings(replica: &Replica) -> Result<BTreeMap<String, Sighting>> {
    SIGHTINGS.all(&replica.session()?).collect()
}

pub fn store_sightings(replica: &Replica, sightings: &[(String, Sighting)]) -> Result<()> {
    let mut batch = Batch::default();
    for (name, sighting) in sightings.iter().filter(|_| replica.is_depot()) {
        SIGHTINGS.set(&mut batch, name, sighting);
    }
    commit_if_any(&replica.session()?, batch)
}
