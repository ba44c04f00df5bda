//! Keeping peers off a restored depot that cannot tell whom it has revoked since its backup.
//!
//! Any caller may be the stolen one, and none can show that it has heard all that the depot said. So the depot takes each
//! caller's facts and nothing else, until an operator confirms the members: journal/what-survives-a-restore.md.

use larch_store::{Batch, Session};

use crate::replica::Lock;
use crate::tables::{HOLD, RESTORED};
use crate::{Error, Replica, Result};

/// Vans try again after this kind of error, and go on to their next depot.
pub fn held_off_by(depot: &str) -> Error {
    Error::Peer(format!(
        "{depot} was restored or moved and cannot rely on its record of revocations, so it serves nobody yet; there, \
         repeat any `larch revoke` or `larch recover` that `larch members` lacks, check `larch recovery` and `larch policy`, \
         and run `larch members --confirm`"
    ))
}

impl Replica {
    /// On a restored depot: says that [`members`](Replica::members) lists every stolen replica as revoked, so that it
    /// may serve its peers. Repeat any [`revoke`](Replica::revoke) that it has missed first.
    pub fn confirm_members(&self) -> Result<()> {
        self.require_depot()?;
        self.recall_revocations()?;
        let _turn = self.lock(Lock::Members)?;
        let mut batch = Batch::default();
        HOLD.remove(&mut batch, &());
        RESTORED.remove(&mut batch, &());
        Ok(self.session()?.commit(batch)?)
    }

    #[doc(hidden)]
    pub fn is_held(&self, session: &Session) -> Result<bool> {
        HOLD.has(session, &())
    }
}
