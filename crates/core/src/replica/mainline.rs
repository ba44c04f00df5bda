//! This replica's mainline and its recent ones. What else follows from a move is in [`advancing`](super::advancing).

use larch_history::{BranchHead, CommitId, HeldCommit, Inbox, Mainline, MainlineId, Retained};
use larch_store::{Batch, Session};

use super::Replica;
use super::coverage::is_only_about_footings;
use super::dates::arrivals::Order;
use crate::tables::LAST_NUMBER;
use crate::{Result, tables};

crate::tables::own_tables!();

/// The most edits in a step of mainline, unless it is one commit. Anything larger is a bulk load.
pub const LARGEST_STEP: u64 = 4_000_000;

pub(super) const WRITE_OFF_TAG: &str = "before-write-off-";

pub fn current(session: &Session) -> Result<Retained> {
    Ok(tables::MAINLINE.get(session, &())?.unwrap_or_default())
}

/// The inbox, as it stands to the current mainline.
pub fn inbox(session: &Session) -> Result<Inbox> {
    Inbox::read(session, current(session)?.mainline.ledger)
}

/// The commits of the inbox that the next mainline should take: enough to make `wanted` edits.
pub fn next_step(session: &Session, mainline: Mainline, wanted: u64) -> Result<Vec<HeldCommit>> {
    Ok(first_step(Inbox::read(session, mainline.ledger)?.ready, wanted))
}

pub fn first_step(mut ready: Vec<HeldCommit>, wanted: u64) -> Vec<HeldCommit> {
    let mut taken = 0u64;
    let fitting = ready.iter().take_while(|held| {
        let is_needed = taken < wanted;
        taken = taken.saturating_add(held.commit.summary.edits);
        is_needed && taken <= LARGEST_STEP && !held.commit.bulk
    });
    ready.truncate(fitting.count().max(1));
    ready
}

pub(super) fn write_off_tag(id: CommitId) -> String {
    format!("{WRITE_OFF_TAG}{}", id.short())
}

/// Keeps `version`, which has the values of the written-off commit `id`.
pub(super) fn tag_before_write_off(batch: &mut Batch, id: CommitId, version: &BranchHead) {
    let tag = write_off_tag(id);
    tracing::warn!(tag, "a write-off takes values from mainline, so the version before it is tagged");
    super::refs::add_tag(batch, &tag, version);
}

/// A move of mainline, for those whose records must change in the same batch.
#[must_use]
pub struct Move {
    pub old: Mainline,
    pub new: Mainline,
    /// The commits that `old` had merged, and `new` has written off.
    pub written_off: Vec<CommitId>,
}

/// Makes `new`, which covers the current mainline, the current one.
pub(super) fn move_to(session: &Session, batch: &mut Batch, new: &Retained) -> Result<Move> {
    let old = current(session)?;
    tables::MAINLINE.expect_unchanged(batch, session, &())?;
    tables::MAINLINE.set(batch, &(), new);
    super::overnight::note_move(session, batch, &old, new)?;
    Order::read(session)?.record(session, batch, old.mainline.ledger, std::slice::from_ref(new))?;
    let (old, new) = (old.mainline, new.mainline);
    let written_off = old.ledger.difference(session, new.ledger)?.written_off;
    // Such a commit may never merge again, and the old mainline may be the last place that has its values.
    for &id in written_off.iter().rev() {
        if !old.ledger.summary(session, id)?.is_some_and(|it| is_only_about_footings(&it)) {
            tag_before_write_off(batch, id, &BranchHead::at(old));
            break;
        }
    }
    Ok(Move { old, new, written_off })
}

/// Makes `first` current, as if no mainline had come before it.
pub(super) fn start_at(batch: &mut Batch, first: &Retained) {
    tables::MAINLINE.set(batch, &(), first);
}

/// Leaves the replica with no mainline, current or recent.
pub fn forget_all(session: &Session, batch: &mut Batch) -> Result<()> {
    tables::MAINLINE.remove(batch, &());
    super::losses::forget_all(session, batch)?;
    release_all(session, batch)
}

/// Stops keeping a recent mainline.
pub(super) fn release(batch: &mut Batch, id: MainlineId) {
    tables::RETAINED.remove(batch, &id);
}

pub(super) fn release_all(session: &Session, batch: &mut Batch) -> Result<()> {
    tables::RETAINED.keys(session)?.into_iter().for_each(|id| release(batch, id));
    Ok(())
}

impl Replica {
    /// Keeps `new`, which was made from `base`, among the recent mainlines.
    #[doc(hidden)]
    pub fn retain(
        &self,
        session: &Session,
        batch: &mut Batch,
        base: Mainline,
        new: Mainline,
    ) -> Result<Retained> {
        let edits = base.ledger.edits_until(session, new.ledger)?;
        let number = LAST_NUMBER.get(session, &())?.unwrap_or(0) + 1;
        let retained = Retained { number, arrived: self.now(), edits, mainline: new };
        super::losses::note_loss(session, batch, (base, new), edits, retained.arrived)?;
        LAST_NUMBER.set(batch, &(), &number);
        tables::RETAINED.set(batch, &new.id(), &retained);
        tables::LEDGERS.keep(batch, &new.ledger.hash(), new.ledger);
        Ok(retained)
    }

    /// The tags that keep mainlines from which a write-off took values.
    #[doc(hidden)]
    pub fn write_off_tags(&self) -> Result<Vec<String>> {
        let session = self.session()?;
        tables::TAGS.starting_with(&session, WRITE_OFF_TAG.as_bytes()).map(|item| Ok(item?.0)).collect()
    }
}
