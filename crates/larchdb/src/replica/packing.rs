//! When a depot packs its old commits.

use larch_store::Batch;

use super::commits::{CommitState, Commits};
use super::rescue::unless_damaged;
use super::{Lock, Replica};
use crate::Result;
use crate::history::packs::{Additions, is_due, next_to_pack};
use crate::tables::{PACKING, UNPACKED};

/// Does one bounded and durable round, and says whether any was due. The room comes back at the next collection.
pub(super) fn pack_some(depot: &Replica) -> Result<bool> {
    if !is_due(&depot.session()?)? {
        return Ok(false);
    }
    let Some(_turn) = Lock::Packs.try_take(depot.store())? else { return Ok(false) };
    let (session, mut batch) = (depot.session()?, Batch::default());
    let Some((ids, packing)) = next_to_pack(&session)? else { return Ok(false) };
    let (commits, mut additions) = (Commits::read(&session)?, Additions::default());
    for id in ids {
        // One that cannot be read stays as it is, for a repair to find.
        if let Some(held) = UNPACKED.get(&session, &id)?
            && matches!(commits.state(id)?, CommitState::Merged { .. })
            && unless_damaged(additions.add(&session, &held))? == Some(true)
        {
            Commits::discard(&mut batch, id);
        }
    }
    additions.store(&session, &mut batch)?;
    PACKING.set(&mut batch, &(), &packing);
    session.commit(batch)?;
    Ok(true)
}
