//! Sealing saves on a full disk, so that they can be sent.

use itertools::Itertools;

use crate::history::{Change, tables};
use crate::replica::{HeadEdit, Locked};
use crate::{Replica, Result};

impl Replica {
    /// Seals the default branch's saves, under its lock, however little room there is.
    ///
    /// A commit usually stores a copy of its edits. If that does not fit, it keeps the two whole versions, which are
    /// on the disk already. Depots must then keep those for good, so that comes last.
    pub(crate) fn seal_on_full_disk(&self, turn: &Locked) -> Result<()> {
        self.notice_copy()?;
        let Some(copy_bytes) = self.weight_of_saves()?.map(|weight| weight + weight / 4) else {
            return Ok(());
        };
        let has_room = || Ok::<_, crate::Error>(copy_bytes < self.free_bytes()?);
        // A try that failed has left its copy behind.
        if !has_room()?
            && let Err(error) = self.gc()
        {
            tracing::debug!(%error, "no room could be made to seal saves");
        }
        let _room = self.store().borrow_reserve()?;
        let seal = |may_copy| {
            let mut edit = HeadEdit::adopting_under(turn, self, self.default_branch())?;
            edit.may_copy_saves = may_copy;
            edit.seal("")?;
            edit.finish().map(drop)
        };
        if has_room()? {
            return seal(true);
        }
        tracing::debug!("saves are sealed as whole versions, for want of room");
        seal(false)
    }

    /// `None` if the default branch has no saves.
    fn weight_of_saves(&self) -> Result<Option<u64>> {
        let session = self.session()?;
        let head = tables::BRANCHES.get(&session, &self.default_branch().into())?;
        let Some(head) = head.filter(|head| head.has_saves()) else { return Ok(None) };
        let saves = Change { before: head.sealed, after: head.working };
        saves.updates(&session).fold_ok(0, |sum, update| sum + update.weight() as u64).map(Some)
    }
}
