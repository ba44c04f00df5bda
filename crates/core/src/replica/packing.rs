//! When a depot packs its old commits.

use std::collections::BTreeMap;

use itertools::Itertools;
use larch_history::HeldCommit;
use larch_history::packs::{Additions, is_due, next_to_pack};
use larch_store::{Batch, Session};
use larch_tree::{Hash, KeyRange, Kind, Tree};

use super::commits::{CommitState, Commits};
use super::rescue::unless_damaged;
use super::{Lock, Replica};
use crate::Result;
use crate::tables::{PACKING, UNPACKED};

crate::tables::own_tables!();

/// Does one bounded and durable round, and says whether any was due. The room comes back at the next collection.
pub(super) fn pack_some(depot: &Replica) -> Result<bool> {
    if !is_due(&depot.session()?)? {
        return Ok(false);
    }
    let Some(_turn) = Lock::Packs.try_take(depot.store())? else { return Ok(false) };
    let (session, mut batch) = (depot.session()?, Batch::default());
    let Some((ids, packing)) = next_to_pack(&session)? else { return Ok(false) };
    let (commits, mut additions) = (Commits::read(&session)?, Additions::default());
    let mut conflicts = SharedConflicts::default();
    for id in ids {
        let Some(held) = UNPACKED.get(&session, &id)? else { continue };
        if !matches!(commits.state(id)?, CommitState::Merged { .. }) {
            continue;
        }
        match unless_damaged(additions.add(&session, &held))? {
            Some(true) => Commits::discard(&mut batch, id),
            Some(false) => _ = unless_damaged(conflicts.share(&session, &mut batch, held))?,
            // One that cannot be read stays as it is, for a repair to find.
            None => {}
        }
    }
    additions.store(&session, &mut batch)?;
    PACKING.set(&mut batch, &(), &packing);
    session.commit(batch)?;
    Ok(true)
}

/// Has `batch` keep just one copy of each wide conflict that several commits of a `step` settle.
pub(super) fn share_wide_conflicts(session: &Session, batch: &mut Batch, step: &[HeldCommit]) -> Result<()> {
    let is_wide = |held: &&HeldCommit| {
        held.change.before.conflicts.root().is_some_and(|root| root.kind == Kind::KeysWithLargeValues)
    };
    let wide = step.iter().filter(is_wide).collect_vec();
    let copies = wide.iter().counts_by(|held| held.change.before.conflicts.hash());
    let mut conflicts = SharedConflicts::default();
    for held in wide.into_iter().filter(|held| copies[&held.change.before.conflicts.hash()] > 1) {
        unless_damaged(conflicts.share(session, batch, held.clone()))?;
    }
    Ok(())
}

/// All the commits that settle one conflict have it as their old state, and each has brought its own copy.
#[derive(Default)]
struct SharedConflicts(BTreeMap<Hash, Tree>);

impl SharedConflicts {
    /// Has `batch` give the commit the first copy that could be read.
    fn share(&mut self, session: &Session, batch: &mut Batch, mut held: HeldCommit) -> Result<()> {
        let own = held.change.before.conflicts;
        if own.is_empty() || held.commit.bulk {
            return Ok(());
        }
        if let Some(&first) = self.0.get(&own.hash()) {
            held.change.before.conflicts = first;
            Commits::mend(batch, &held);
        } else {
            own.range(session, KeyRange::ALL).try_for_each(|entry| entry.map(drop))?;
            self.0.insert(own.hash(), own);
        }
        Ok(())
    }
}
