//! The written-off commits of a revoked key, which its member's new key has brought back. They may be a thief's.

use std::collections::BTreeSet;

use larch_store::Session;

use super::evidence::Evidence;
use crate::Result;
use crate::history::{CommitId, HeldCommit, Inbox};
use crate::replica::current;
use crate::tables::{BARRED, COMMITS, INBOX};

const AS_LOST: &str = "Write off lost commits";
const AS_FALSE: &str = "Write off barred commits";

/// The message of the commit that writes off `ids`. If no other work here needs one of them, that can only be meant to
/// keep them out. Otherwise it may be meant only to let that work through.
pub fn write_off_message(session: &Session, ids: &[CommitId]) -> Result<&'static str> {
    let mut others = BTreeSet::from_iter(INBOX.keys(session)?);
    for id in BARRED.keys(session)?.into_iter().filter(|id| !ids.contains(id)) {
        others.extend(COMMITS.has(session, &id)?.then_some(id));
    }
    let waiting = Inbox::sort(session, current(session)?.mainline.ledger, Vec::from_iter(others))?.waiting;
    let is_needed = waiting.iter().flat_map(|(_, needs)| needs).any(|id| ids.contains(id));
    Ok(if is_needed { AS_LOST } else { AS_FALSE })
}

impl Evidence<'_> {
    /// Whether one of the ascending `suspects` was written off to keep it out. They are then held even if review is off.
    pub fn was_any_kept_out(&self, suspects: &[&HeldCommit]) -> Result<bool> {
        let (session, ids) = (self.sight.session, Vec::from_iter(suspects.iter().map(|it| it.id)));
        let Some(first) = suspects.first() else { return Ok(false) };
        for later in self.mainline.ledger.purposes_since(session, first.ledger) {
            let (id, summary, _) = later?;
            if summary.message == AS_FALSE
                && let Some(held) = self.sight.find(id)?
                && held.commit.writes_off.iter().any(|id| ids.contains(id))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
