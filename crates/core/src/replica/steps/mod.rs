//! What a replica stores for its peers and from them: steps, parcels and lent mainlines.

pub mod binding;
pub mod distances;
mod keeping;
pub mod no_delta;
pub mod parcels;
pub mod partial;
pub mod step;
pub mod stored;
pub mod uploads;
pub mod volumes;

use larch_history::{MainlineId, Retained};
use larch_store::{Batch, Session};
pub use partial::forget_partial_step;

use super::commit_if_any;
use crate::tables::{HEAD, LENT, STEPS};
use crate::{Replica, Result};

crate::tables::own_tables!();

/// How long a mainline is lent to a peer, in seconds. It need only last until the largest tree's transfer starts, which
/// has a pin of its own.
pub const LENT_FOR: u64 = 600;

/// Removes the head and every stored step.
pub fn forget_all(session: &Session, batch: &mut Batch) -> Result<()> {
    HEAD.remove(batch, &());
    STEPS.keys(session)?.iter().for_each(|ends| STEPS.remove(batch, ends));
    Ok(())
}

/// Keeps a mainline for [`LENT_FOR`] from its `arrived`, since a peer is comparing trees with it.
pub fn lend(batch: &mut Batch, id: &MainlineId, lent: &Retained) {
    LENT.set(batch, id, lent);
}

fn end_loans(replica: &Replica) -> Result<()> {
    let (session, mut batch) = (replica.session()?, Batch::default());
    for item in LENT.all(&session) {
        let (id, lent) = item?;
        if lent.arrived.abs_diff(replica.now()) > LENT_FOR {
            LENT.remove(&mut batch, &id);
        }
    }
    commit_if_any(&session, batch)
}
