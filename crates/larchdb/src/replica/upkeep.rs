//! Checking a replica, copying it, and getting back into one that does not open.

use std::path::{Path, absolute};

use larch_store::{Damage, OnProgress, Salvaged, Store};
use larch_tree::Hash;

use super::{Replica, copies, rescue};
use crate::tables::{HEADS_ASIDE, IDENTITY, INBOX_ASIDE, TAGS_ASIDE};
use crate::{Environment, Result};

/// What [`Replica::verify`] found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verified {
    /// How many sound nodes were read.
    pub nodes: u64,
    /// Their size, uncompressed.
    pub bytes: u64,
    /// The damaged nodes. What lies below one is checked only once it is mended.
    pub damaged: Vec<Damage>,
    /// Stored deltas that were damaged. They have been set aside, and are made or fetched again when needed.
    pub damaged_deltas: Vec<Hash>,
}

impl Replica {
    /// Reads and rehashes everything that is retained.
    pub fn verify(&self) -> Result<Verified> {
        self.verify_observed(None)
    }

    /// [`verify`](Replica::verify), telling how far it has come.
    pub fn verify_observed(&self, on_progress: OnProgress) -> Result<Verified> {
        let larch_store::Verified { nodes, bytes, damaged, .. } =
            self.store().verify_observed(on_progress)?;
        Ok(Verified { nodes, bytes, damaged, damaged_deltas: crate::sync::set_aside_damaged_parcels(self)? })
    }

    /// Makes the replica in `dir` open again after it has lost the file `head`, or the end of its log.
    /// Nothing may have it open. If commits were lost, it is then like one restored from an older copy.
    pub fn salvage(dir: impl AsRef<Path>) -> Result<Salvaged> {
        super::require_owner(dir.as_ref())?;
        crate::threads::require(crate::threads::FOR_LOCAL_WORK)?;
        Replica::salvage_in(Environment::default(), &absolute(dir)?)
    }

    /// [`salvage`](Replica::salvage), on another disk and clock.
    pub fn salvage_in(environment: Environment, dir: &Path) -> Result<Salvaged> {
        let on_loss = |later| {
            let mut batch = copies::becoming_a_copy();
            rescue::salvage::keep_later(later, &mut batch);
            batch
        };
        let mut salvaged = Store::salvage(environment.disk.clone(), dir, on_loss)?;
        let store = Store::open(environment.disk.clone(), dir)?;
        salvaged.mended_catalog = store.mend_catalog()?;
        if salvaged.lost_commits && IDENTITY.has(&store.session()?, &())? {
            drop(store);
            let replica = Replica::open_in(environment, dir)?;
            replica.take_back_set_aside()?;
            let session = replica.session()?;
            for id in INBOX_ASIDE.keys(&session)? {
                tracing::warn!(commit = %id.short(), "a later commit cannot be read, and waits for a peer that has it");
            }
            for name in [HEADS_ASIDE.keys(&session)?, TAGS_ASIDE.keys(&session)?].concat() {
                tracing::warn!(name, "a later branch or tag cannot be read, and waits for a peer to mend it");
            }
        }
        Ok(salvaged)
    }
}
