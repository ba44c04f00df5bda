//! The last sync of a depot that may be retired.

use crate::{Error, Replica, Result};

impl Replica {
    /// Once serving has stopped, syncs with those in turn until one has all. If none does, it gives the first failure.
    #[doc(hidden)]
    pub fn finish_handover(&self) -> Result<()> {
        let mut outcome = Ok(());
        for address in self.unfinished_handovers()? {
            let handed_over = self.sync(&address).and_then(|synced| {
                if !self.roster(&self.session()?)?.depots().any(|it| it.name() == synced.peer) {
                    return Err(Error::Peer(format!("{} is not a depot", synced.peer)));
                }
                synced.unconfirmed.require_none()
            });
            if handed_over.is_ok() {
                // On a full disk the next stop repeats it, which does no harm.
                _ = self.end_handover();
                return Ok(());
            }
            outcome = outcome.and(handed_over);
        }
        outcome
    }
}
