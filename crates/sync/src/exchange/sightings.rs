//! How each member stood when it was last linked to this replica.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_core::replica::commit_if_any;
use larch_core::replica::dates::arrivals::Order;
use larch_history::{CommitId, Ledger, MainlineId};
use larch_records::encoding::digest;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use crate::tables::{
    BUNDLE_TIMES, BUNDLED, OFFERED, SEEN_AS_DEVICES, SIGHTINGS, SIGHTINGS_EDITION, VERSIONS, plain_record,
};
use crate::{Replica, Result, tables};

crate::tables::own_tables!();

plain_record!(Sighting, Offered, Bundled, BundleTime, LarchVersion);

#[derive(Clone, Serialize, Deserialize)]
pub struct Sighting {
    pub time: u64,
    pub mainline: MainlineId,
    pub commits: u64,
    /// Bytes sent and received, by the hour since 1970.
    pub hours: BTreeMap<u64, (u64, u64)>,
    #[serde(skip)]
    pub offered: Offered,
    #[serde(skip)]
    pub version: Option<LarchVersion>,
    #[serde(skip)]
    pub is_device: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct LarchVersion(pub String);

#[derive(Clone, Serialize, Deserialize)]
pub struct BundleTime(pub u64);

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
    BUNDLE_TIMES.set(&mut batch, &van, &BundleTime(depot.now()));
    if BUNDLED.get(&session, &van)?.is_none_or(|known| known.commits < commits) {
        BUNDLED.set(&mut batch, &van, &Bundled { applied: depot.now(), commits });
    }
    commit_if_any(&session, batch)
}

impl Sighting {
    /// The offers of the member `name` that have not come here by any way, unless a later bundle shows that it has
    /// them no more. A bundle is known to be later if its mainline is larger than either end's was on the link.
    ///
    /// It also gives the offers that `ledger` lists, but for the one that is `known` to be there.
    pub fn undelivered(
        &self,
        session: &Session,
        ledger: Ledger,
        name: &str,
        known: Option<CommitId>,
    ) -> Result<[Vec<CommitId>; 2]> {
        let (mut left, mut merged) = (Vec::new(), Vec::new());
        for &id in self.offered.0.iter().filter(|id| Some(**id) != known) {
            if ledger.lists(session, id)? {
                merged.push(id);
            } else if !tables::COMMITS.has(session, &id)? {
                left.push(id);
            }
        }
        if !left.is_empty()
            && let Some(bundle) = BUNDLED.get(session, &name.into())?.filter(|it| it.applied >= self.time)
        {
            let own = ledger.len().saturating_sub(Order::read(session)?.taken_since(session, self.time)?);
            left.retain(|_| bundle.commits <= self.commits.max(own));
        }
        Ok([left, merged])
    }
}

/// Those that are `wanted`, which sees each without its offers and its version.
pub fn read_sightings(
    replica: &Replica,
    mut is_wanted: impl FnMut(&str, &Sighting) -> bool,
) -> Result<BTreeMap<String, Sighting>> {
    let session = replica.session()?;
    let all = SIGHTINGS.all(&session).filter_ok(|(name, sighting)| is_wanted(name, sighting)).map(|stored| {
        let (name, sighting) = stored?;
        let (offered, version) =
            (OFFERED.get(&session, &name)?.unwrap_or_default(), VERSIONS.get(&session, &name)?);
        let is_device = SEEN_AS_DEVICES.has(&session, &name)?;
        Ok((name, Sighting { offered, version, is_device, ..sighting }))
    });
    all.collect()
}

pub fn sightings_edition(session: &Session) -> Result<Hash> {
    Ok(SIGHTINGS_EDITION.get(session, &())?.unwrap_or(Hash::of(&[])))
}

/// Gives the edition before and after.
pub fn store_sightings(replica: &Replica, sightings: &[(String, Sighting)]) -> Result<[Hash; 2]> {
    let (session, mut batch) = (replica.session()?, Batch::default());
    for (name, sighting) in sightings {
        SIGHTINGS.set(&mut batch, name, sighting);
        OFFERED.set(&mut batch, name, &sighting.offered);
        sighting.version.iter().for_each(|version| VERSIONS.set(&mut batch, name, version));
        match (sighting.is_device, SEEN_AS_DEVICES.has(&session, name)?) {
            (true, false) => SEEN_AS_DEVICES.set(&mut batch, name, &()),
            (false, true) => SEEN_AS_DEVICES.remove(&mut batch, name),
            _ => {}
        }
    }
    let before = sightings_edition(&session)?;
    if batch.is_empty() {
        return Ok([before; 2]);
    }
    let after = digest("larch sightings", &(before, sightings));
    SIGHTINGS_EDITION.set(&mut batch, &(), &after);
    session.commit(batch)?;
    Ok([before, after])
}
