//! Which of the copies that a van lacks it has room to ask for.

use std::collections::BTreeMap;

use larch_history::CommitId;
use larch_store::{Batch, Session};

use super::Holdings;
use crate::replica::{commit_if_any, current};
use crate::tables::{TOO_LARGE, UNKEPT};
use crate::{Error, Result};

/// A van that is short of room asks only for commits of up to one edit for so many keys.
const KEYS_PER_EDIT: u64 = 64;

/// Whether a copy was stopped at its share of the room. A disk that is really full says nothing of the copy's size.
pub fn is_too_large(error: &Error) -> bool {
    matches!(error, Error::Store(larch_store::Error::TooLarge { .. }))
}

impl Holdings<'_> {
    /// Notes copies that did not fit, each with the room for copies that there was.
    pub fn note_too_large(self, copies: &[(CommitId, u64)]) -> Result<()> {
        let mut batch = Batch::default();
        for (id, room) in copies {
            tracing::warn!(?id, room, "a second copy does not fit, and waits for more room");
            TOO_LARGE.set(&mut batch, id, room);
        }
        commit_if_any(&self.0.session()?, batch)
    }

    /// The copies that a van lacks and has room for.
    pub fn wanted(self, session: &Session) -> Result<Vec<CommitId>> {
        let mut lacking = UNKEPT.keys(session)?;
        if lacking.is_empty() {
            return Ok(lacking);
        }
        let (space, room) = (self.0.room().space()?, self.0.room().for_copies()?);
        // One that did not fit is tried again once the room has grown by a quarter.
        let tried: BTreeMap<_, _> = TOO_LARGE.all(session).collect::<Result<_>>()?;
        lacking.retain(|id| room > tried.get(id).map_or(0, |had| had.saturating_add(had / 4)));
        if space.has_usual_room() {
            return Ok(lacking);
        }
        let (mainline, mut small) = (current(session)?.mainline, Vec::new());
        for id in lacking {
            let edits = mainline.ledger.summary(session, id)?.map_or(0, |it| it.edits);
            small.extend((edits <= mainline.version.contents.len() / KEYS_PER_EDIT).then_some(id));
        }
        Ok(small)
    }
}
