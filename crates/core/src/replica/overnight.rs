//! What mainline has gained since the evening. The version of that time is kept, however much the night changes.

use larch_history::{Mainline, MainlineId, Retained};
use larch_store::{Batch, Session};
use larch_tree::Hash;
use serde::{Deserialize, Serialize};

use super::recounts::{self, StepRecounts};
use super::retained;
use crate::tables::{LEDGERS, OVERNIGHT, plain_record};
use crate::{Error, FieldCounts, Result};

crate::tables::own_tables!();

/// The revision that names the evening's mainline.
pub const EVENING: &str = "main@evening";

const HOUR: u64 = 3600;
/// A night begins when mainline moves after a pause, so that a morning's late commits belong to the night before.
const LEAST_PAUSE: u64 = HOUR;
const LEAST_DAY: u64 = 18 * HOUR;
/// A replica whose mainline never pauses still begins one every day.
const LONGEST_DAY: u64 = 24 * HOUR;

/// What mainline has gained on this replica since its last night began. Comparing `main@evening` with `main` gives
/// the keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overnight {
    /// When the night began, in Unix seconds.
    pub since: u64,
    /// The mainline before it.
    pub evening: MainlineId,
    /// How many commits have come.
    pub commits: u64,
    /// Their edits, other than any that have been rejected, reverted or undone since.
    pub edits: u64,
    /// How many of those are deletions.
    pub deleted: u64,
    /// The root of the evening's ledger, which is kept even if its version is not.
    #[doc(hidden)]
    pub ledger: Hash,
}
plain_record!(Overnight);

/// Counts mainline's move from `old` to `new`.
pub fn note_move(session: &Session, batch: &mut Batch, old: &Retained, new: &Retained) -> Result<()> {
    // A first copy is no change.
    if old.mainline.ledger.len() == 0 {
        return Ok(());
    }
    let goes_on = |night: &Overnight| {
        let has_paused = new.arrived.abs_diff(old.arrived) >= LEAST_PAUSE;
        new.arrived.abs_diff(night.since) < if has_paused { LEAST_DAY } else { LONGEST_DAY }
    };
    let begun = Overnight {
        since: new.arrived,
        evening: old.mainline.id(),
        commits: 0,
        edits: 0,
        deleted: 0,
        ledger: old.mainline.ledger.hash(),
    };
    let mut night = OVERNIGHT.get(session, &())?.filter(goes_on).unwrap_or(begun);
    if night.commits == 0 {
        recounts::drop_old(session, batch, new.arrived)?;
    }
    let mut recounts = StepRecounts::new(session, [old.mainline.ledger, new.mainline.ledger], new.arrived);
    for gained in new.mainline.ledger.undone_since(session, old.mainline.ledger) {
        let (id, summary, undone) = gained?;
        night.commits += 1;
        night.edits = night.edits.saturating_add(summary.edits);
        night.deleted = night.deleted.saturating_add(summary.counts().deleted);
        recounts.add(id, &summary, undone)?;
    }
    let evening = LEDGERS.get(session, &night.ledger)?.map(|it| it.ledger);
    let adjustment = recounts.finish(batch, evening, night.since)?;
    night.edits = adjustment.applied_to_part(night.edits, FieldCounts::total);
    night.deleted = adjustment.applied_to_part(night.deleted, |it| it.deleted);
    OVERNIGHT.set(batch, &(), &night);
    Ok(())
}

/// Until a first night, that is the present mainline.
pub fn evening(session: &Session) -> Result<Mainline> {
    if crate::tables::SCOPE.has(session, &())? {
        return Err(Error::Invalid(format!(
            "a device keeps no {EVENING}; tag main to compare with it later"
        )));
    }
    let Some(night) = OVERNIGHT.get(session, &())? else { return Ok(super::current(session)?.mainline) };
    retained(session, night.evening)?.ok_or_else(|| Error::NotRetained("the evening's mainline".into()))
}

/// What mainline has gained so far is no news, so the next move begins a night.
pub fn forget(batch: &mut Batch) {
    OVERNIGHT.remove(batch, &());
}
