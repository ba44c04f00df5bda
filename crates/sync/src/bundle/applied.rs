//! Which of another depot's bundles this one last applied. A reply reads only the start of a bundle, and must not speak
//! for one that was cut short or never applied.

use larch_history::MainlineId;
use larch_records::encoding::digest;
use larch_store::{Batch, Session};
use larch_tree::Hash;

use super::header::Bundle;
use crate::tables::APPLIED_BUNDLES;
use crate::{Replica, Result};

crate::tables::own_tables!();

impl Bundle {
    /// Bundles that agree in this carry the same merged commits.
    fn span(&self) -> Hash {
        let newest: Option<&MainlineId> = self.makers_mainlines.first();
        digest("larch bundle span", &(newest, &self.outlook.carries_since))
    }

    pub(super) fn note_applied(&self, depot: &Replica) -> Result<()> {
        let (session, mut batch) = (depot.session()?, Batch::default());
        if !self.was_applied(&session)? {
            APPLIED_BUNDLES.set(&mut batch, &self.maker, &self.span());
        }
        larch_core::replica::commit_if_any(&session, batch)
    }

    pub(super) fn was_applied(&self, session: &Session) -> Result<bool> {
        Ok(APPLIED_BUNDLES.get(session, &self.maker)? == Some(self.span()))
    }
}
