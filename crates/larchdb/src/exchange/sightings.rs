//! How each member stood when it was last linked to this replica.

use std::collections::{BTreeMap, BTreeSet};

use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use crate::history::{CommitId, MainlineId, plain_record, tables};
use crate::replica::{commit_if_any, current};
use crate::tables::{OFFERED, SIGHTINGS};
use crate::{Replica, Result};

plain_record!(Sighting, Offered);

#[derive(Clone, Serialize, Deserialize)]
pub struct Sighting {
    pub time: u64,
    pub mainline: MainlineId,
    pub commits: u64,
    /// Bytes sent and received, by the hour since 1970.
    pub hours: BTreeMap<u64, (u64, u64)>,
    #[serde(skip)]
    pub offered: Offered,
}

/// The commits that a member offered, on the last link on which it offered any.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Offered(pub BTreeSet<CommitId>);

impl Offered {
    /// Those that have not come here, by any way.
    pub fn undelivered(&self, session: &Session) -> Result<Vec<CommitId>> {
        let (ledger, mut left) = (current(session)?.mainline.ledger, Vec::new());
        for &id in &self.0 {
            if !ledger.lists(session, id)? && !tables::COMMITS.has(session, &id)? {
                left.push(id);
            }
        }
        Ok(left)
    }
}

pub fn read_sightings(replica: &Replica) -> Result<BTreeMap<String, Sighting>> {
    let session = replica.session()?;
    let all = SIGHTINGS.all(&session).map(|stored| {
        let (name, sighting) = stored?;
        let offered = OFFERED.get(&session, &name)?.unwrap_or_default();
        Ok((name, Sighting { offered, ..sighting }))
    });
    all.collect()
}

pub fn store_sightings(replica: &Replica, sightings: &[(String, Sighting)]) -> Result<()> {
    let mut batch = Batch::default();
    for (name, sighting) in sightings {
        SIGHTINGS.set(&mut batch, name, sighting);
        OFFERED.set(&mut batch, name, &sighting.offered);
    }
    commit_if_any(&replica.session()?, batch)
}
