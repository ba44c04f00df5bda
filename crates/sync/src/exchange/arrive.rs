//! Storing a mainline that a depot vouches for, and moving there.

use larch_core::replica::steps::forget_partial_step;
use larch_core::replica::{Lock, current};
use larch_history::Mainline;
use larch_store::Batch;

use super::Exchange;
use super::step::{Step, keep_step};
use crate::tables::IDENTITY;
use crate::{Result, tables};

impl Exchange {
    /// Keeps `new`, which the caller's session holds, and moves mainline there unless that would lose a commit.
    pub fn arrive(&self, base: Mainline, new: Mainline, step: &Step, has_parcel: bool) -> Result<()> {
        let _turn = self.replica.lock(Lock::Mainline)?;
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        // A job of a depot's clone may outlive it, and from then on the depot merges for itself.
        let merges = self.replica.duties().merges && IDENTITY.has(&session, &())?;
        if merges || tables::RETAINED.has(&session, &new.id())? {
            return Ok(());
        }
        let kept = self.replica.retain(&session, &mut batch, base, new)?;
        forget_partial_step(&mut batch);
        if has_parcel {
            keep_step(&mut batch, *step, kept.arrived);
        }
        if new.ledger.succeeds(&session, current(&session)?.mainline.ledger)? {
            self.replica.install(&session, &mut batch, &kept)?;
            step.make_head(&mut batch);
        } else {
            tracing::debug!(mainline = ?new.id(), "a mainline that lacks commits of ours is kept on the side");
        }
        Ok(session.commit(batch)?)
    }

    /// A mainline that was seeded from a disk has no depot's word yet.
    pub fn adopt_head(&self, head: &Step) -> Result<()> {
        let _turn = self.replica.lock(Lock::Mainline)?;
        let (session, mut batch) = (self.replica.session()?, Batch::default());
        if current(&session)?.mainline.id() == head.claim.to {
            head.make_head(&mut batch);
        }
        larch_core::replica::commit_if_any(&session, batch)
    }
}
