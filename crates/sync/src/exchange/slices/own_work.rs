//! Leaving a device's own edits out of its delta. Both ends lay them over the slice that it has, and start from that.

use larch_history::{CommitId, Version};
use larch_store::Session;
use larch_tree::{Edit, KeyRange};

use super::{Ask, Offer};
use crate::Result;
use crate::tables::COMMITS;

/// Beyond this the two compare trees, and the work would be wasted.
const MOST_EDITS: u64 = 100_000;

impl Offer {
    /// At the server: chooses among the merged commits those that the device surely has.
    pub(super) fn choose_own_work(
        &mut self,
        session: &Session,
        is_on_device: impl Fn(CommitId) -> Result<bool>,
    ) -> Result<()> {
        let mut edits = 0u64;
        for (place, (&id, entry)) in (0..).zip(&self.entries) {
            if !entry.is_empty()
                && is_on_device(id)?
                && let Some(held) = COMMITS.if_here(session, &id)?
            {
                edits = edits.saturating_add(held.commit.summary.edits);
                self.own_work.extend((edits <= MOST_EDITS).then_some(place));
            }
        }
        Ok(())
    }

    /// What the delta starts from, for a device that has `held` and has made that `ask`. It is only a guess at the
    /// new slice, and the delta corrects whatever merged otherwise.
    pub fn base(&self, session: &Session, mut held: Version, ask: &Ask) -> Result<Version> {
        let chosen =
            (0..).zip(self.entries.keys()).filter(|(place, _)| self.own_work.binary_search(place).is_ok());
        for (_, id) in chosen {
            let change = COMMITS.if_here(session, id)?.map(|it| it.change).unwrap_or_default();
            let edits = change.before.contents.diff(session, change.after.contents, KeyRange::ALL);
            held.contents = held.contents.apply(session, edits.map(|it| it.map(Edit::from)))?;
        }
        ask.other_keys.as_ref().map_or(Ok(held), |keys| held.slice(session, keys))
    }
}
