//! Where a van can find depots that its operator did not name.

use std::collections::{BTreeMap, BTreeSet};

use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::Result;
use crate::tables::{HAS_MET_A_DEPOT, KNOWN_DEPOTS, SILENT_ADDRESSES, plain_record};

crate::tables::own_tables!();

plain_record!(KnownDepots);
plain_record!(SilentAddresses);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownDepots {
    /// Each depot's addresses, by their [labels](KnownDepots::label), as a depot last gave them.
    pub told: BTreeMap<String, String>,
    /// The address at which this van last reached each depot, by its name, if the operator gave that address.
    pub given: BTreeMap<String, String>,
}

impl KnownDepots {
    pub fn read(session: &Session) -> Result<KnownDepots> {
        Ok(KNOWN_DEPOTS.get(session, &())?.unwrap_or_default())
    }

    /// Notes that this depot has been linked to another.
    pub fn note_meeting(session: &Session) -> Result<()> {
        let mut batch = Batch::default();
        HAS_MET_A_DEPOT.set(&mut batch, &(), &());
        Ok(session.commit(batch)?)
    }

    /// A depot's first address goes by its name. No name has a space, so 0.2 ignores the labels of the others.
    pub fn label(depot: &str, number: usize) -> String {
        if number == 0 { depot.into() } else { format!("{depot} {number}") }
    }

    pub fn depot_of(label: &str) -> &str {
        label.split_once(' ').map_or(label, |(depot, _)| depot)
    }

    /// The name of the depot at `address`, if one is known to be there.
    pub fn at(&self, address: &str) -> Option<&str> {
        self.given
            .iter()
            .chain(&self.told)
            .find(|(_, known)| *known == address)
            .map(|(label, _)| Self::depot_of(label))
    }
}

/// The addresses that left their last dial unanswered, while another answered.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SilentAddresses(BTreeSet<String>);

impl SilentAddresses {
    pub fn read(replica: &Replica) -> Result<SilentAddresses> {
        Ok(SILENT_ADDRESSES.get(&replica.session()?, &())?.unwrap_or_default())
    }

    pub fn contains(&self, address: &str) -> bool {
        self.0.contains(address)
    }

    /// Each address comes with whether it is silent.
    pub fn note(replica: &Replica, addresses: Vec<(bool, String)>) -> Result<()> {
        let update = |all: &mut SilentAddresses| {
            for (is_silent, address) in addresses {
                _ = if is_silent { all.0.insert(address) } else { all.0.remove(&address) };
            }
        };
        replica.update_record(SILENT_ADDRESSES.writable(), update).map(drop)
    }
}

impl Replica {
    #[doc(hidden)]
    pub fn update_known_depots(&self, update: impl FnOnce(&mut KnownDepots)) -> Result<()> {
        self.update_record(KNOWN_DEPOTS.writable(), update).map(drop)
    }
}
