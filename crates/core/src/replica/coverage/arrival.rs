//! Moving a device's `main` to a slice that has come.

use std::collections::BTreeMap;

use bytes::Bytes;
use larch_history::deletions::{DeletionNews, SliceDeletions};
use larch_history::imports::{HeardImports, Notice};
use larch_history::{CommitId, HeldCommit, KeptLedger, Ledger, Mainline, Slice, Version};
use larch_store::{Batch, Session};
use larch_tree::{Coverage, Hash};

use crate::replica::commits::Commits;
use crate::replica::{Lock, current, losses, mainline, overnight};
use crate::tables::{COMMITS, DEPOT_RESTORED, UNRETURNED};
use crate::{Replica, Result};

/// A slice that has been checked. Some session of the caller's keeps its trees.
pub struct SliceArrival {
    /// The device's ledger when it asked.
    pub after: Ledger,
    pub slice: Slice,
    pub version: Version,
    /// What the fleet's ledger says of the device's commits.
    pub entries: BTreeMap<CommitId, Bytes>,
    /// The latest that a commit of the fleet's ledger was sealed.
    pub last_sealed: u64,
    /// When the depot that gave it was last restored.
    pub restored: Option<u64>,
    /// If the new mainline lacks some of the old: the newest ledger of the device's trail that it has all of.
    pub trail_ends: Option<Hash>,
    /// Ledgers from before any in that trail, oldest first.
    pub trail_begins: Vec<Hash>,
    /// The device's own commits that it lacked, since it was restored from before them. They ascend.
    pub returned: Vec<HeldCommit>,
    pub imports: Vec<(CommitId, Vec<Notice>)>,
    pub deletions: Option<DeletionNews>,
}

impl SliceArrival {
    /// Makes it the device's mainline. False if another process has moved that meanwhile.
    pub fn install(self, device: &Replica) -> Result<bool> {
        let _turn = device.lock(Lock::Mainline)?;
        let (session, mut batch) = (device.session()?, Batch::default());
        if self.add_to(device, &session, &mut batch)?.is_none() {
            return Ok(false);
        }
        session.commit(batch)?;
        Ok(true)
    }

    fn add_to(self, device: &Replica, session: &Session, batch: &mut Batch) -> Result<Option<Mainline>> {
        let old = current(session)?.mainline;
        if old.ledger != self.after {
            return Ok(None);
        }
        for (&id, _) in self.entries.iter().filter(|(_, entry)| !entry.is_empty()) {
            let is_known = COMMITS.has(session, &id)? || old.ledger.has_merged(session, id)?;
            if !is_known && self.returned.binary_search_by_key(&id, |it| it.id).is_err() {
                await_return(batch, id, old.ledger);
            }
        }
        let new = Mainline {
            version: self.version,
            ledger: self.slice.ledger_after(
                session,
                old.ledger,
                self.entries,
                (&self.trail_begins, self.trail_ends),
            )?,
        };
        super::twin::update(session, batch, old.ledger, new.ledger)?;
        self.returned.iter().for_each(|held| Commits::store(batch, held));
        HeardImports::store(session, batch, (old.ledger, self.trail_ends), self.imports)?;
        SliceDeletions::store(session, batch, &self.slice.coverage, self.deletions)?;
        if let Some(restored) = self.restored
            && DEPOT_RESTORED.get(session, &())? < Some(restored)
        {
            DEPOT_RESTORED.set(batch, &(), &restored);
        }
        crate::tables::SEALED_IN_FLEET.set(batch, &(), &self.last_sealed);
        let retained = device.retain(session, batch, old, new)?;
        device.install(session, batch, &retained)?;
        // Both go by the ledger, which here lacks everyone else's commits.
        overnight::forget(batch);
        losses::forget(batch, old.id());
        if self.slice.coverage == Coverage::all() {
            crate::replica::likeness::forget(batch);
        }
        if Slice::under(session, old.ledger)?.is_some_and(|old| !self.slice.coverage.covers(&old.coverage)) {
            mainline::release_all(session, batch)?;
        }
        Ok(Some(new))
    }
}

/// Has a device ask a depot for one of its own commits. It is given as a difference from the device's `ledger`.
pub fn await_return(batch: &mut Batch, id: CommitId, ledger: Ledger) {
    UNRETURNED.set(batch, &id, &KeptLedger { ledger });
}

/// Keeps a commit of a restored device's that its server could not give when a slice listed it.
pub fn store_returned(batch: &mut Batch, held: &HeldCommit) {
    Commits::store(batch, held);
    UNRETURNED.remove(batch, &held.id);
}
