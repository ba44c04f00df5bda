//! Where a van can find depots that its operator did not name.

use std::collections::BTreeMap;

use larch_store::Session;
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::Result;
use crate::history::plain_record;
use crate::tables::KNOWN_DEPOTS;

crate::tables::own_tables!();

plain_record!(KnownDepots);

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

impl Replica {
    pub(crate) fn update_known_depots(&self, update: impl FnOnce(&mut KnownDepots)) -> Result<()> {
        self.update_record(KNOWN_DEPOTS.writable(), update).map(drop)
    }
}
