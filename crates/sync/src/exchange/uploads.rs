//! Sending a commit against the same base each time, so that a cut upload resumes although mainline moves.

use larch_core::replica::retained;
use larch_core::replica::steps::uploads::Upload;
use larch_history::{CommitId, HeldCommit, MainlineId};
use larch_store::{Batch, Session};

use super::Exchange;
use super::packing::{Base, restored_from};
use crate::Result;

impl Exchange {
    /// Like [`choose_base`](Exchange::choose_base), but keeps to an earlier choice. Once either end has dropped that
    /// mainline, it takes no other that may go the same way.
    pub fn base_for_peer(
        &self,
        session: &Session,
        held: &HeldCommit,
        peer: &str,
        theirs: &[MainlineId],
    ) -> Result<Base> {
        match Upload::earlier_base(session, held.id, peer)? {
            None => self.choose_base(session, held, theirs),
            Some(base @ Base::Other(id))
                if theirs.contains(&id)
                    && (retained(session, id)?.is_some()
                        || self.packed(session, held.id, base)?.is_some()) =>
            {
                Ok(base)
            }
            Some(_) => {
                let restored = restored_from(session, held)?.filter(|id| theirs.contains(id));
                self.choose_base(session, held, restored.as_slice())
            }
        }
    }

    pub fn note_upload(&self, session: &Session, id: CommitId, peer: &str, base: Base) -> Result<()> {
        if matches!(base, Base::MadeOn | Base::Restoring { .. } | Base::Decoded)
            || Upload::earlier_base(session, id, peer)? == Some(base)
        {
            return Ok(());
        }
        let mut batch = Batch::default();
        Upload { id, base, begun: self.replica.now() }.store(&mut batch, peer);
        Ok(session.commit(batch)?)
    }
}
