//! Where a van can find depots that its operator did not name.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_trust::{PublicKey, Roster};
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::Result;
use crate::tables::{HAS_MET_A_DEPOT, KNOWN_DEPOTS, SILENT_ADDRESSES, plain_record};

crate::tables::own_tables!();

plain_record!(KnownDepots);
plain_record!(SilentAddresses);

/// Ends the label of a given address whose depot has named another since it last answered there.
const MOVED: &str = " moved";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownDepots {
    /// Each depot's addresses, by their [labels](KnownDepots::label), as a depot last gave them.
    told: BTreeMap<String, String>,
    /// Every address that the operator gave and at which a depot has answered, likewise.
    given: BTreeMap<String, String>,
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

    /// The name of the depot at `address`, if one has ever answered there or is said to be there.
    pub fn at(&self, address: &str) -> Option<&str> {
        self.label_at(address).map(Self::depot_of)
    }

    /// Whether `address` leads to `depot`, as far as is known, so that its other addresses would add nothing.
    pub fn leads_to(&self, address: &str, depot: &str) -> bool {
        self.label_at(address).is_some_and(|label| !label.ends_with(MOVED) && Self::depot_of(label) == depot)
    }

    fn label_at(&self, address: &str) -> Option<&str> {
        self.given.iter().chain(&self.told).find(|(_, known)| *known == address).map(|(label, _)| &**label)
    }

    /// The labels and addresses that depots in good standing have named.
    pub fn told<'a>(&'a self, roster: &'a Roster) -> impl Iterator<Item = (&'a String, &'a String)> {
        in_good_standing(&self.told, roster)
    }

    /// Those addresses, after the ones at which the same depots have answered.
    pub fn addresses(&self, roster: &Roster) -> Vec<String> {
        let (moved, given): (Vec<_>, Vec<_>) =
            in_good_standing(&self.given, roster).partition(|(label, _)| label.ends_with(MOVED));
        let all = given.into_iter().chain(self.told(roster)).chain(moved);
        all.map(|(_, address)| address.clone()).unique().collect()
    }

    /// Notes that `depot` has proved itself at an address that the operator gave.
    fn note_answer(&mut self, depot: &str, address: String) {
        if self.given.values().contains(&address) && self.leads_to(&address, depot) {
            return;
        }
        self.given.retain(|_, known| *known != address);
        let is_free =
            |label: &String| ["", MOVED].iter().all(|end| !self.given.contains_key(&(label.clone() + end)));
        let label = (0..).map(|number| Self::label(depot, number)).find(is_free);
        self.given.extend(label.map(|label| (label, address)));
    }

    pub fn hear(&mut self, label: String, address: String) {
        let depot = Self::depot_of(&label).to_owned();
        if self.told.insert(label, address.clone()).is_some_and(|old| old != address) {
            let is_in_doubt = |label: &String, known: &mut String| {
                Self::depot_of(label) == depot && !label.ends_with(MOVED) && *known != address
            };
            let in_doubt = Vec::from_iter(self.given.extract_if(.., is_in_doubt));
            self.given.extend(in_doubt.into_iter().map(|(label, known)| (label + MOVED, known)));
        }
    }
}

fn in_good_standing<'a>(
    addresses: &'a BTreeMap<String, String>,
    roster: &'a Roster,
) -> impl Iterator<Item = (&'a String, &'a String)> {
    addresses.iter().filter(|(label, _)| roster.depots().any(|it| it.name() == KnownDepots::depot_of(label)))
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
    /// Notes whose an address is that the operator gave, so that it is known for a depot's while that is down.
    /// Call it after the greeting, which may bring the depot's new key.
    #[doc(hidden)]
    pub fn note_depot_at(&self, address: &str, key: PublicKey) -> Result<()> {
        let roster = self.roster(&self.session()?)?;
        let depot = roster.depots().find(|depot| depot.key() == key && !self.is_depot());
        depot.map_or(Ok(()), |depot| {
            self.update_known_depots(|it| it.note_answer(depot.name(), address.into()))
        })
    }

    #[doc(hidden)]
    pub fn update_known_depots(&self, update: impl FnOnce(&mut KnownDepots)) -> Result<()> {
        self.update_record(KNOWN_DEPOTS.writable(), update).map(drop)
    }
}
