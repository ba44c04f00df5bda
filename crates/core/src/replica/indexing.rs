//! When a depot works on its index of writers, its packs, its old ledgers and its running totals.

use larch_history::index::{self, Urgency};

use super::{Lock, Replica};
use crate::Result;

/// About the most that a round writes.
const BYTES_PER_ROUND: u64 = 32 << 20;
/// Enough to keep up with a step of any size, and to gain a little on a backlog.
const ROUNDS_PER_STEP: usize = 32;

/// One round, if any is due and there is room. Says whether there was one.
pub fn index_some(depot: &Replica) -> Result<bool> {
    // All can wait, so they leave the last of the disk to merging.
    Ok(!depot.room().is_tight_with(BYTES_PER_ROUND)?
        && (index::tend(&depot.session()?, Urgency::WhenDue)?
            || super::packing::pack_some(depot)?
            || super::abridging::abridge_some(depot)?
            || super::dates::totals::count_some(depot)?))
}

/// A serving van keeps running totals too, so that its first report need not read the night's commits.
pub fn count_on_a_van(van: &Replica) -> Result<()> {
    for _ in 0..ROUNDS_PER_STEP {
        if !super::dates::totals::is_due(&van.session()?)?
            || van.room().is_tight_with(BYTES_PER_ROUND)?
            || !super::dates::totals::count_some(van)?
        {
            break;
        }
    }
    Ok(())
}

/// After a step on a depot that has no server to do it in the background.
pub(super) fn index_unless_served(depot: &Replica) {
    let rounds = || -> Result<()> {
        if Lock::Serve.try_take(depot.store())?.is_none() {
            return Ok(());
        }
        for _ in 0..ROUNDS_PER_STEP {
            if !index_some(depot)? {
                break;
            }
        }
        Ok(())
    };
    // The step is durable, and the next one tries again.
    _ = rounds().inspect_err(|error| tracing::warn!(%error, "cannot index older commits"));
}
