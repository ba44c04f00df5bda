//! What an operator can tune.

use larch_store::{Batch, Session};
use serde::{Deserialize, Serialize};

use super::{Lock, Replica};
use crate::Result;
use crate::history::plain_record;
use crate::tables::{POLICY, SETTINGS};

plain_record!(Settings, Policy);

/// However wrong a clock is, it leaves editions to count on with.
const LATEST_TIME: u32 = u32::MAX - (1 << 24);

/// What the fleet as a whole has chosen. The highest edition wins. It is not signed, so only a depot passes it on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Policy {
    edition: u32,
    // Off by default. With it, edits to different fields of one JSON record merge with no conflict; how many conflicts
    // that saves has not been measured. It is off because Larch cannot know that a record's fields are independent. Turn
    // it on where they are. Merging a key that 800 crews wrote took 53 ms, against 56 ms without:
    // journal/what-a-write-replaces.md.
    pub merges_fields: bool,
}

impl Policy {
    pub fn read(session: &Session) -> Result<Policy> {
        Ok(POLICY.get(session, &())?.unwrap_or_default())
    }
}

/// How long a replica keeps history. Each limit also gives way to a bound on disk use. Tags, open
/// conflicts and work that mainline lacks are never dropped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Days that earlier mainlines stay readable. The default is 2 on a van and 45 on a depot.
    pub version_days: u32,
    /// Days that deltas are kept. The default is 45, and 0 also gives up undo and a van's changes that depots have.
    pub change_days: u32,
}

impl Replica {
    /// The settings in force.
    pub fn settings(&self) -> Result<Settings> {
        let default = || Settings { version_days: if self.is_depot() { 45 } else { 2 }, change_days: 45 };
        Ok(SETTINGS.get(&self.session()?, &())?.unwrap_or_else(default))
    }

    /// Whether this replica's new commits allow JSON objects to merge field by field.
    pub fn merges_fields(&self) -> Result<bool> {
        Ok(Policy::read(&self.session()?)?.merges_fields)
    }

    /// On a depot, opts the fleet in or out of merging JSON objects field by field. Each commit records
    /// the choice that its author knew, so replicas that hear of it at different times still agree.
    pub fn set_merges_fields(&self, merges_fields: bool) -> Result<()> {
        self.require_depot()?;
        // A depot that is cut off or restored may not know the last edition, so the clock says which is later.
        let now = self.now().min(LATEST_TIME.into()) as u32;
        self.update_policy(|old| Policy { edition: old.edition.saturating_add(1).max(now), merges_fields })
    }

    pub(crate) fn update_policy(&self, update: impl FnOnce(Policy) -> Policy) -> Result<()> {
        let _turn = self.lock(Lock::Policy)?;
        let (session, mut batch) = (self.session()?, Batch::default());
        POLICY.set(&mut batch, &(), &update(Policy::read(&session)?));
        Ok(session.commit(batch)?)
    }

    /// Changes the settings, for a running `serve` too.
    pub fn set_settings(&self, settings: &Settings) -> Result<()> {
        let mut batch = Batch::default();
        SETTINGS.set(&mut batch, &(), settings);
        Ok(self.session()?.commit(batch)?)
    }
}
