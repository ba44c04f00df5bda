//! Sealing the default branch's saves, and keeping it up with mainline.

use larch_history::{BranchHead, CommitId};
use larch_store::Session;

use super::{HeadEdit, Replica, Snapshot, current};
use crate::{Result, tables};

impl Replica {
    /// Whether the crew has done anything on the default branch, whose head is `home`, that is not yet ready to be sent.
    #[doc(hidden)]
    pub fn has_loose_ends(&self, session: &Session, home: &BranchHead) -> Result<bool> {
        Ok(home.has_saves()
            || tables::SAVE_TIMES.has(session, &self.default_branch().into())?
            || super::stints::UntoldWords::exist(session)?)
    }

    #[doc(hidden)]
    pub fn seal_default_branch(&self) -> Result<Option<CommitId>> {
        self.notice_copy()?;
        let session = self.session()?;
        let home = tables::BRANCHES.get(&session, &self.default_branch().into())?;
        if !home.map_or(Ok(false), |home| self.has_loose_ends(&session, &home))? {
            return Ok(None);
        }
        let mut edit = HeadEdit::begin(self, self.default_branch())?;
        let sealed = edit.seal_to_send()?;
        edit.finish().map(|_| sealed)
    }

    /// Merges mainline into the default branch.
    pub(crate) fn follow_mainline(&self) -> Result<Snapshot> {
        let mut edit = HeadEdit::begin(self, self.default_branch())?;
        edit.follow(current(&edit.session)?.mainline, &[])?;
        edit.withdraw_replaced()?;
        edit.keep_sides_against_old_images()?;
        edit.finish()
    }
}
