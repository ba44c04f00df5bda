//! Every replica of Larch 0.1 has life 0, so only the key tells a [copy's](super::copies) commits from those of a
//! replica that had the name before.

use larch_history::CommitId;
use larch_store::{Batch, Session};
use larch_trust::PublicKey;

use super::copies::life;
use super::{Replica, commit_if_any};
use crate::Result;
use crate::tables::{BRANCHES, BY_NAMESAKE, COMMITS, NEXT_KEY};

crate::tables::own_tables!();

impl Replica {
    pub(super) fn is_by_namesake(&self, session: &Session, id: CommitId) -> Result<bool> {
        match COMMITS.if_here(session, &id)? {
            Some(held) => self.never_had(session, held.commit.certificate.key()),
            None => BY_NAMESAKE.has(session, &id),
        }
    }

    /// Whether neither this replica nor a copy can have held the key.
    fn never_had(&self, session: &Session, key: PublicKey) -> Result<bool> {
        let roster = self.roster(session)?;
        let may_be_own = key == self.key()
            || roster.is_retired(key)
            || roster.is_revoked(&self.key())
            || NEXT_KEY.has(session, &())?;
        Ok(!may_be_own)
    }

    /// The commits that will make this van take itself for a copy, unless it hears who signed them.
    #[doc(hidden)]
    pub fn perhaps_by_namesake(&self) -> Result<Vec<CommitId>> {
        let session = self.session()?;
        let (0, Some(home)) = (life(&session)?, BRANCHES.get(&session, &self.default_branch().into())?)
        else {
            return Ok(Vec::new());
        };
        Ok(self.commits_elsewhere(&session, &home, 0)?.into_iter().map(|(id, _)| id).collect())
    }

    #[doc(hidden)]
    pub fn hear_of_signer(&self, id: CommitId, signer: PublicKey) -> Result<()> {
        let (session, mut batch) = (self.session()?, Batch::default());
        if self.never_had(&session, signer)? {
            BY_NAMESAKE.set(&mut batch, &id, &());
        }
        commit_if_any(&session, batch)
    }
}
