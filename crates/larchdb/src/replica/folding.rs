//! When a save may not fold into the commit of the saves before it.
//!
//! A commit keeps only each key's last state and counts for one date. So rejecting or reverting a slip would also take
//! the saves that it had replaced, and reverting one date would take others.

use bytes::Bytes;
use itertools::Itertools;

use super::rescue::unless_damaged;
use super::review::Edition;
use super::{HeadEdit, days, undo};
use crate::Result;
use crate::history::{Change, Version};
use crate::streams::batches;
use crate::tables::{SAVE_TIMES, UNCOMMITTED_ATTACHMENTS};

/// Saves to fewer keys than these fold whatever they do, or a program with a few busy keys would commit at every save.
/// If they turn out to begin a slip, they are [unfolded](super::unfolding).
const FEWEST_KEPT_FROM_A_DELETION: u64 = 16;
const FEWEST_KEPT_FROM_AN_OVERWRITE: u64 = 256;
/// A larger lookup would use the caller's rayon pool, and so could run another save while this one has the branch.
const MOST_IN_A_LOOKUP: usize = 512;

/// A key that a save changes.
pub(super) struct Saved {
    pub key: Bytes,
    pub is_deleted: bool,
}

pub(super) fn floor(deletes: bool) -> u64 {
    if deletes { FEWEST_KEPT_FROM_A_DELETION } else { FEWEST_KEPT_FROM_AN_OVERWRITE }
}

/// Whether saves to so many `keys` are sealed before one that `deletes` one of those, or else overwrites it.
pub(super) fn is_worth_keeping(keys: u64, deletes: bool) -> bool {
    keys >= floor(deletes)
}

impl HeadEdit<'_> {
    /// Whether the saves so far need a commit of their own, before the one that makes `after`.
    pub(super) fn must_keep_saves_from(&self, after: Version) -> Result<bool> {
        let save = Change { before: self.head.working, after }.updates(&self.session);
        let saved = save.map_ok(|it| Saved { is_deleted: it.new.value().is_none(), key: it.key });
        Ok(after != self.head.working && self.must_keep_saves(1, saved)?)
    }

    /// The same for so many `saves`, whose keys may come in any order.
    pub(super) fn must_keep_saves(
        &self,
        saves: u64,
        next: impl Iterator<Item = Result<Saved>>,
    ) -> Result<bool> {
        let is_due = || {
            let is_wanted =
                self.is_new_date()? || self.would_replace_saves(next)? || self.must_unfold_before(saves)?;
            Ok(is_wanted && self.has_room_to_seal()?)
        };
        Ok(unless_damaged(is_due())? == Some(true))
    }

    /// Whether the unsealed saves were made on an earlier date.
    pub(super) fn is_new_date(&self) -> Result<bool> {
        let times = SAVE_TIMES.get(&self.session, &self.name)?.filter(|_| self.fresh.is_empty());
        Ok(times.is_some_and(|it| it.last / days(1) < self.replica.now() / days(1)))
    }

    pub(super) fn unsealed(&self) -> Change {
        Change { before: self.head.sealed, after: self.head.working }
    }

    fn would_replace_saves(&self, next: impl Iterator<Item = Result<Saved>>) -> Result<bool> {
        if !self.head.has_saves() {
            return Ok(false);
        }
        let (mut other_keys, mut deletes, mut overwrites) = (0, false, false);
        for batch in batches(next, |it| it.key.len() + size_of::<Saved>()) {
            let batch = batch?.into_iter().sorted_by(|left, right| left.key.cmp(&right.key));
            let (keys, deleted): (Vec<_>, Vec<_>) = batch.map(|it| (it.key, it.is_deleted)).unzip();
            let parts =
                keys.chunks(MOST_IN_A_LOOKUP).map(|part| self.unsealed().touches(&self.session, part));
            let touched: Vec<_> = parts.flatten_ok().try_collect()?;
            // Correcting the last save, counting in one key, or deleting a photo just attached, is no slip.
            if touched == [true]
                && (deleted == [false] || self.has_new_attachment(&keys[0])?)
                && other_keys == 0
                && undo::last_saved_only(self, &keys[0])?
            {
                continue;
            }
            for found in touched.into_iter().zip(deleted) {
                match found {
                    (false, _) => other_keys += 1,
                    (true, true) => deletes = true,
                    (true, false) => overwrites = true,
                }
            }
        }
        if !deletes && !overwrites {
            return Ok(false);
        }
        let floor = floor(deletes);
        let policy = Edition::policy_in(&self.session)?;
        // A fleet with so low a limit takes even a few keys for a slip.
        let is_strict =
            policy.edits.into_iter().chain(policy.deletes.filter(|_| deletes)).any(|it| it < floor);
        let needed = if is_strict { 0 } else { floor.saturating_sub(other_keys) as usize };
        Ok(self.unsealed().updates(&self.session).take(needed).process_results(|all| all.count())? == needed)
    }

    /// Whether `key` names a file that no commit does. Sealing it would send that file to the depots for good.
    fn has_new_attachment(&self, key: &[u8]) -> Result<bool> {
        let state = self.head.working.state(&self.session, key)?;
        let reference = state.value().and_then(|it| crate::Reference::parse(it));
        reference.map_or(Ok(false), |it| UNCOMMITTED_ATTACHMENTS.has(&self.session, &it.id))
    }

    /// A save must not fail for want of room for the commit's copy of the earlier ones.
    pub(super) fn has_room_to_seal(&self) -> Result<bool> {
        let (room, updates) = (self.replica.room(), self.unsealed().updates(&self.session));
        let bytes = || updates.map_ok(|it| it.weight() as u64).sum::<Result<u64>>();
        Ok(!room.is_tight_with(0)? && !room.is_tight_with(2 * bytes()?)?)
    }
}
