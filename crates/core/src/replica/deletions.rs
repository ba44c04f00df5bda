//! When a full replica brings its record of deleted keys up to date.

use larch_history::deletions::Deletions;

use super::{Replica, current};
use crate::Result;
use crate::tables::SCOPE;

/// About the most that a night's deletions write.
const BYTES_TO_FOLD: u64 = 32 << 20;

/// Imports are right without it, so it never fails its caller, and leaves the last of the disk to other work.
pub fn fold_deletions(replica: &Replica) {
    let fold = || -> Result<()> {
        let session = replica.session()?;
        if !SCOPE.has(&session, &())?
            && !replica.room().is_tight_with(BYTES_TO_FOLD)?
            && let Some(batch) = Deletions::fold(&session, current(&session)?.mainline.ledger)?
        {
            session.commit(batch)?;
        }
        Ok(())
    };
    _ = fold().inspect_err(|error| replica.carry_on_after("recording deleted keys", error));
}
