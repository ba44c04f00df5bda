//! How each member stood when it was last linked to this replica.

use std::collections::{BTreeMap, BTreeSet};

use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use crate::history::{CommitId, MainlineId, plain_record, tables};
use crate::replica::arrivals::Order;
use crate::replica::{commit_if_any, current};
use crate::tables::{BUNDLED, OFFERED, SIGHTINGS};
use crate::{Replica, Result};

plain_record!(Sighting, Offered, Bundled);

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

/// A bundle that brought all that its van had to deliver.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bundled {
    applied: u64,
    /// The size of the van's mainline.
    commits: u64,
}

pub fn note_bundle(depot: &Replica, van: &str, commits: u64) -> Result<()> {
    let (session, mut batch, van) = (depot.session()?, Batch::default(), van.to_owned());
    if BUNDLED.get(&session, &van)?.is_none_or(|known| known.commits < commits) {
        BUNDLED.set(&mut batch, &van, &Bundled { applied: depot.now(), commits });
    }
    commit_if_any(&session, batch)
}

impl Sighting {
    /// The offers of the member `name` that have not come here by any way, unless a later bundle shows that it has
    /// them no more. A bundle is known to be later if its mainline is larger than either end's was on the link.
    pub fn undelivered(&self, session: &Session, name: &str) -> Result<Vec<CommitId>> {
        let (ledger, mut left) = (current(session)?.mainline.ledger, Vec::new());
        for &id in &self.offered.0 {
            if !ledger.lists(session, id)? && !tables::COMMITS.has(session, &id)? {
                left.push(id);
            }
        }
        if !left.is_empty()
            && let Some(bundle) = BUNDLED.get(session, &name.into())?.filter(|it| it.applied >= self.time)
        {
            let own = ledger.len().saturating_sub(Order::read(session)?.taken_since(session, self.time)?);
            left.retain(|_| bundle.commits <= self.commits.max(own));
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
