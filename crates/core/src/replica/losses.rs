//! Which mainlines came just before a large loss. They are kept, so that data that comes back need not travel again.

use larch_history::{Mainline, MainlineId};
use larch_store::{Batch, Session};

use crate::tables::BEFORE_LOSS;
use crate::{Result, tables};

crate::tables::own_tables!();

/// Fewer records than this are quicker to send again than they are worth keeping.
const FEWEST_LOST: u64 = 1000;
/// One key in so many, which is about four ordinary nights of edits.
const DELETED_SHARE: u64 = 64;
/// Crews replace values all the time, so only one commit that replaces one in so many counts as a loss.
const REPLACED_SHARE: u64 = 8;

/// Whether so many edits could lose, or bring back, a large part of `mainline`.
pub fn is_large_for(mainline: Mainline, edits: u64) -> bool {
    edits >= FEWEST_LOST.max(mainline.version.contents.len() / DELETED_SHARE)
}

/// Notes `old` if the `edits` that made `new` of it lost much.
pub fn note_loss(
    session: &Session,
    batch: &mut Batch,
    (old, new): (Mainline, Mainline),
    edits: u64,
    now: u64,
) -> Result<()> {
    if !is_large_for(old, edits) || !tables::RETAINED.has(session, &old.id())? {
        return Ok(());
    }
    let keys = old.version.contents.len();
    let mut is_loss = is_large_for(old, keys.saturating_sub(new.version.contents.len()));
    for gained in new.ledger.gained_since(session, old.ledger) {
        let (_, summary) = gained?;
        let replaced = summary.edits.saturating_sub(summary.tally.map_or(0, |tally| tally.added));
        is_loss |= replaced.min(keys) >= FEWEST_LOST.max(keys / REPLACED_SHARE);
    }
    if is_loss {
        BEFORE_LOSS.set(batch, &old.id(), &now);
    }
    Ok(())
}

/// The mainlines from before large losses that are still here.
pub fn before_losses(session: &Session) -> Result<Vec<Mainline>> {
    let kept = BEFORE_LOSS.keys(session)?.into_iter().map(|id| tables::RETAINED.get(session, &id));
    kept.filter_map(Result::transpose).map(|kept| Ok(kept?.mainline)).collect()
}

/// Makes it an ordinary mainline.
pub fn forget(batch: &mut Batch, id: MainlineId) {
    BEFORE_LOSS.remove(batch, &id);
}

pub fn forget_all(session: &Session, batch: &mut Batch) -> Result<()> {
    BEFORE_LOSS.keys(session)?.into_iter().for_each(|id| forget(batch, id));
    Ok(())
}
