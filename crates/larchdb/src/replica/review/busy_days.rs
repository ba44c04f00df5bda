//! Sealing a crew's earlier days before its first save of a new date.
//!
//! All of a commit counts for one date. So a van that is out of touch would be held for weeks of ordinary work.

use super::Edition;
use super::limits::Load;
use crate::Result;
use crate::history::Change;
use crate::replica::rescue::unless_damaged;
use crate::replica::{HeadEdit, days};
use crate::tables::SAVE_TIMES;

/// Saves are left unsealed, and so cheap to undo, while they come to no more than this part of a limit.
const PARTS_OF_A_LIMIT: u64 = 4;
/// Sealing more would keep the save waiting, and they are no ordinary day's work.
const MOST_EDITS: usize = 100_000;

impl HeadEdit<'_> {
    /// Whether the unsealed saves are of earlier dates, and would use up much of what the policy allows today.
    pub(in crate::replica) fn follows_busy_days(&self) -> Result<bool> {
        if self.replica.duties().merges || !self.is_home() || !self.head.has_saves() {
            return Ok(false);
        }
        let times = SAVE_TIMES.get(&self.session, &self.name)?;
        let is_new_date = times.is_some_and(|it| it.last / days(1) < self.replica.now() / days(1));
        Ok(is_new_date && unless_damaged(self.are_saves_worth_sealing())? == Some(true))
    }

    fn are_saves_worth_sealing(&self) -> Result<bool> {
        let (policy, before) = (Edition::policy_in(&self.session)?, self.head.sealed);
        if policy.deletes.is_none() && policy.edits.is_none() {
            return Ok(false);
        }
        let (mut load, mut bytes) = (Load::default(), 0);
        for (count, update) in
            (Change { before, after: self.head.working }).updates(&self.session).enumerate()
        {
            let update = update?;
            match (update.old.value(), update.new.value()) {
                _ if count == MOST_EDITS => return Ok(false),
                (None, _) => {}
                (_, None) => load.deleted += PARTS_OF_A_LIMIT,
                _ => load.overwritten += PARTS_OF_A_LIMIT,
            }
            bytes += update.weight() as u64;
        }
        // A hold loses nothing, so the save must not fail for want of room for the commit's copy.
        Ok(policy.may_hold(load, before.contents.len()) && !self.replica.room().is_tight_with(2 * bytes)?)
    }
}
