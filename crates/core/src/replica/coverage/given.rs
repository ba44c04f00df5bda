//! The ledgers that devices were last given, and that their next commits will name.
//!
//! Depots that merge apart make different ledgers, and a new depot copies only those that commits name already. So depots
//! that meet hand each other these, and none goes with the disk of a depot that retires.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_store::{Batch, Session};
use larch_tree::Hash;
use larch_trust::PublicKey;

use super::LedgerSearch;
use crate::Result;
use crate::replica::commit_if_any;
use crate::replica::members::calendar::Expired;
use crate::tables::{GIVEN_LEDGERS, SLICE_PINS};

impl LedgerSearch<'_> {
    /// Those of this depot's devices, and those that it has from depots which have left the fleet. Shortest first.
    pub fn given_to_devices(&self) -> Result<Vec<Hash>> {
        let mut ledgers = Vec::new();
        for item in SLICE_PINS.all(self.session) {
            ledgers.extend(item?.1.slices.iter().map(|it| it.trees.ledger));
        }
        let roster = self.depot.roster(self.session)?;
        for (root, giver) in GIVEN_LEDGERS.keys(self.session)? {
            if roster.depots().all(|it| it.key().to_string() != giver) {
                ledgers.extend(self.here(root)?);
            }
        }
        Ok(ledgers
            .into_iter()
            .map(|it| (it.len(), it.hash()))
            .sorted()
            .dedup()
            .map(|(_, root)| root)
            .collect())
    }

    /// Notes all that the depot with that key has named, in place of what it named before.
    pub fn note_given(&self, giver: PublicKey, roots: &[Hash]) -> Result<()> {
        let (giver, mut new, mut batch) = (giver.to_string(), BTreeSet::from_iter(roots), Batch::default());
        for key in GIVEN_LEDGERS.keys(self.session)? {
            if key.1 == giver && !new.remove(&key.0) {
                GIVEN_LEDGERS.remove(&mut batch, &key);
            }
            batch.take_if_long().map_or(Ok(()), |part| self.session.commit(part))?;
        }
        for &root in new {
            GIVEN_LEDGERS.set(&mut batch, &(root, giver.clone()), &self.depot.now());
            batch.take_if_long().map_or(Ok(()), |part| self.session.commit(part))?;
        }
        commit_if_any(self.session, batch)
    }
}

/// They last as long as the slices of this depot's own devices.
pub(super) fn forget(session: &Session, batch: &mut Batch, expired: &Expired) -> Result<()> {
    for item in GIVEN_LEDGERS.all(session) {
        let (key, heard) = item?;
        if expired.contains(&heard) {
            GIVEN_LEDGERS.remove(batch, &key);
        }
        batch.take_if_long().map_or(Ok(()), |part| session.commit(part))?;
    }
    Ok(())
}
