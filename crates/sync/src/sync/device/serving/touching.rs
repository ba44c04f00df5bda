//! Finding the feeds that a step of mainline touches.

use larch_history::{HeldCommit, Mainline};
use larch_store::Session;
use larch_tree::{Coverage, KeyRange};
use tracing_mutex::parkinglot::Mutex;

use super::feeds::Feeds;
use super::outlook::EDITS_IN_A_DAY;
use crate::Result;
use crate::tables::COMMITS;

/// Looking for a write in one device's ranges costs about as much as looking up so many keys.
const KEYS_FOR_A_FEED: u64 = 16;
/// A step of this size is always read, so that its edits can be pushed.
const SMALL_STEP: u64 = 4096;

pub struct Step<'a, L> {
    pub feeds: &'a Mutex<Feeds<L>>,
    pub session: &'a Session,
    pub old: Mainline,
    pub new: Mainline,
}

impl<L: Clone> Step<'_, L> {
    /// Gives the edits of those of its commits that are crews' days.
    pub fn touch_feeds(&self) -> Result<u64> {
        let Step { feeds, session, old, new } = *self;
        let through = new.ledger.len();
        let moved = old.ledger.difference(session, new.ledger)?;
        let (gained, has_lost) = (moved.gained, !moved.written_off.is_empty() || !moved.lost.is_empty());
        // The ledger does not say whose commit it has written off.
        if has_lost || old.ledger.len() + gained.len() as u64 != through {
            feeds.lock().touch_all();
            return Ok(0);
        }
        let (mut edits, mut in_days) = (0u64, 0u64);
        for &id in &gained {
            let summary = new.ledger.summary(session, id)?.unwrap_or_default();
            feeds.lock().touch_author(through, &summary.author);
            edits = edits.saturating_add(summary.edits);
            in_days = in_days.saturating_add(if summary.edits < EDITS_IN_A_DAY { 0 } else { summary.edits });
        }
        let worth_reading = SMALL_STEP.max(feeds.lock().len() as u64 * KEYS_FOR_A_FEED);
        if edits <= worth_reading {
            for update in old.version.diff(session, new.version, KeyRange::ALL) {
                let update = update?;
                feeds.lock().touch_key(through, &update.key, update.weight().max(1));
            }
        } else if self.touch_each(|keys| old.version.differs_in(session, new.version, keys))? == 0 {
            return Ok(in_days);
        }
        // A write that leaves a value as it was is still news. The device's next edit would otherwise conflict with it.
        for id in gained {
            // A van knows only of the commits that it holds.
            COMMITS.get(session, &id)?.map_or(Ok(()), |held| self.touch_written(&held, worth_reading))?;
        }
        Ok(in_days)
    }

    fn touch_written(&self, held: &HeldCommit, worth_reading: u64) -> Result<()> {
        if held.commit.bulk || held.commit.summary.edits > worth_reading {
            return self
                .touch_each(|keys| held.writes_beyond(self.session, &Coverage::all().without(keys)))
                .map(drop);
        }
        for entry in held.keyed_trees().into_iter().flat_map(|tree| tree.range(self.session, KeyRange::ALL)) {
            let (key, _) = entry?;
            self.feeds.lock().touch_key(self.new.ledger.len(), &key, 0);
        }
        Ok(())
    }

    /// Gives how many are left with no news.
    fn touch_each(&self, writes_in: impl Fn(&Coverage) -> Result<bool>) -> Result<usize> {
        let (all, mut quiet) = (self.feeds.lock().with_keys_if_quiet(), 0);
        for (id, keys) in all {
            match keys.map_or(Ok(true), |keys| writes_in(&keys))? {
                true => self.feeds.lock().touch_widely(self.new.ledger.len(), id),
                false => quiet += 1,
            }
        }
        Ok(quiet)
    }
}
