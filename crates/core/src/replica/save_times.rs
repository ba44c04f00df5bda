//! When a branch's saves were made, so that a commit sealed days later still has their dates.

use larch_history::{Change, CommitId, HeldCommit, Summary, held};
use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::dates::arrivals::Order;
use super::rescue::unless_damaged;
use super::{HeadEdit, days};
use crate::Result;
use crate::tables::{SAVE_TIMES, SEALED_IN_FLEET, plain_record};

crate::tables::own_tables!();

/// The latest that any commit of the fleet's mainline was sealed.
pub(crate) fn last_sealed(session: &Session) -> Result<u64> {
    Ok(Order::read(session)?.last_sealed.max(SEALED_IN_FLEET.get(session, &())?.unwrap_or(0)))
}

/// Unix seconds.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct SaveTimes {
    pub first: u64,
    pub last: u64,
}
plain_record!(SaveTimes);

impl SaveTimes {
    /// The times once a save at `now` has followed those `so_far`.
    pub fn with(so_far: Option<SaveTimes>, now: u64) -> SaveTimes {
        SaveTimes { first: so_far.map_or(now, |times| times.first.min(now)), last: now }
    }

    /// Stores `new` if it differs, which is once a second at most.
    pub fn store(
        session: &Session,
        batch: &mut Batch,
        branch: &String,
        new: Option<SaveTimes>,
    ) -> Result<()> {
        match new {
            _ if new == SAVE_TIMES.get(session, branch)? => {}
            Some(times) => SAVE_TIMES.set(batch, branch, &times),
            None => SAVE_TIMES.remove(batch, branch),
        }
        Ok(())
    }

    pub fn forget(batch: &mut Batch, branch: &String) {
        SAVE_TIMES.remove(batch, branch);
    }

    /// The dates of a commit of these saves that is made `now`, on `parents`. Some of those may be `fresh`.
    pub fn dates(
        self,
        session: &Session,
        parents: &[CommitId],
        fresh: &[HeldCommit],
        now: u64,
    ) -> Result<Summary> {
        // Whatever the clocks say, a log must not put a commit before one that it saw.
        let mut sealed = now.max(last_sealed(session)?);
        for &id in parents {
            let parent =
                fresh.iter().find(|it| it.id == id).cloned().map_or_else(|| held(session, id), Ok)?;
            sealed = sealed.max(parent.commit.summary.sealed());
        }
        let (span, delay) = (self.last.saturating_sub(self.first), sealed.saturating_sub(self.last));
        Ok(Summary { time: self.last, span, delay, ..Summary::default() })
    }
}

impl HeadEdit<'_> {
    /// Whether the saves so far need a commit before the next, since review counts a commit for one date. A save must not
    /// fail for want of room for that.
    pub(super) fn must_seal_for_the_date(&self) -> Result<bool> {
        let (room, saves) =
            (self.replica.room(), Change { before: self.head.sealed, after: self.head.working });
        let bytes = || saves.updates(&self.session).map(|it| Ok(it?.weight() as u64)).sum::<Result<u64>>();
        let is_due =
            || Ok(self.is_new_date()? && !room.is_tight_with(0)? && !room.is_tight_with(2 * bytes()?)?);
        Ok(unless_damaged(is_due())? == Some(true))
    }

    /// Whether the unsealed saves were made on an earlier date.
    pub(super) fn is_new_date(&self) -> Result<bool> {
        let times = SAVE_TIMES.get(&self.session, &self.name)?.filter(|_| self.fresh.is_empty());
        Ok(times.is_some_and(|it| it.last / days(1) < self.replica.now() / days(1)))
    }
}
