//! What an operator can tune.

use larch_store::Batch;
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::Result;
use crate::tables::{SETTINGS, plain_record};

crate::tables::own_tables!();

plain_record!(Settings);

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
        let default = || Settings { version_days: self.duties().version_days, change_days: 45 };
        Ok(SETTINGS.get(&self.session()?, &())?.unwrap_or_else(default))
    }

    /// Changes the settings, for a running `serve` too.
    pub fn set_settings(&self, settings: &Settings) -> Result<()> {
        let mut batch = Batch::default();
        SETTINGS.set(&mut batch, &(), settings);
        Ok(self.session()?.commit(batch)?)
    }
}
