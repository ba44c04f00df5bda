//! Sealing saves on a full disk, so that they can be sent.

use itertools::Itertools;
use larch_store::BorrowedRoom;

use super::parcels::give_way_if_full;
use crate::history::{Change, tables};
use crate::replica::{HeadEdit, Locked};
use crate::{Replica, Result};

/// All the room that could be found for sealing a branch's saves.
///
/// A commit usually stores a copy of its edits. If that does not fit, it keeps the two whole versions, which are
/// on the disk already. Depots must then keep those for good, so that comes last.
pub(crate) struct RoomToSeal {
    pub may_copy: bool,
    _reserve: BorrowedRoom,
}

impl Replica {
    /// Seals the default branch's saves, under its lock, however little room there is.
    pub(crate) fn seal_on_full_disk(&self, turn: &Locked) -> Result<()> {
        self.seal_branch_on_full_disk(turn, self.default_branch())
    }

    /// The same for any branch.
    pub(crate) fn seal_branch_on_full_disk(&self, turn: &Locked, branch: &str) -> Result<()> {
        self.notice_copy()?;
        if !tables::BRANCHES.get(&self.session()?, &branch.into())?.is_some_and(|head| head.has_saves()) {
            return Ok(());
        }
        let room = self.room_to_seal(branch)?;
        let mut edit = HeadEdit::adopting_under(turn, self, branch)?;
        edit.may_copy_saves = room.may_copy;
        edit.seal("")?;
        edit.finish().map(drop)
    }

    pub(crate) fn room_to_seal(&self, branch: &str) -> Result<RoomToSeal> {
        let weight = self.weight_of_saves(branch)?;
        let has_room = || Ok::<_, crate::Error>(weight + weight / 4 <= self.free_bytes()?);
        let borrow = || -> Result<_> {
            let _reserve = self.store().borrow_reserve()?;
            Ok(RoomToSeal { may_copy: has_room()?, _reserve })
        };
        let note = |error: crate::Error| tracing::debug!(%error, "no room could be made to seal saves");
        // A try that failed has left its copy behind.
        if !has_room()? {
            _ = self.gc().map_err(note);
        }
        if let Some(room) = Some(borrow()?).filter(|room| room.may_copy) {
            return Ok(room);
        }
        _ = give_way_if_full(self).map_err(note);
        let room = borrow()?;
        if !room.may_copy {
            tracing::debug!("saves are sealed as whole versions, for want of room");
        }
        Ok(room)
    }

    fn weight_of_saves(&self, branch: &str) -> Result<u64> {
        let session = self.session()?;
        let head = tables::BRANCHES.get(&session, &branch.into())?.unwrap_or_default();
        let saves = Change { before: head.sealed, after: head.working };
        saves.updates(&session).fold_ok(0, |sum, update| sum + update.weight() as u64)
    }
}
