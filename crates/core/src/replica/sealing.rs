//! Sealing saves on a full disk, so that they can be sent.

use itertools::Itertools;
use larch_history::Change;
use larch_store::{BorrowedRoom, Session};

use super::steps::parcels::{give_way_if_full, is_sparing_downloads};
use crate::replica::{HeadEdit, Locked};
use crate::{Replica, Result, tables};

/// Writers top the reserve up by less than this.
const AMPLE_ROOM: u64 = 16 << 20;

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
    #[doc(hidden)]
    pub fn seal_on_full_disk(&self, turn: &Locked) -> Result<()> {
        self.seal_branch_on_full_disk(turn, self.default_branch())
    }

    /// The same for any branch.
    pub(crate) fn seal_branch_on_full_disk(&self, turn: &Locked, branch: &str) -> Result<()> {
        self.notice_copy()?;
        if saves_of(&self.session()?, branch)?.is_none() {
            return Ok(());
        }
        let room = self.room_to_seal(branch)?;
        let mut edit = HeadEdit::adopting_under(turn, self, branch)?;
        edit.may_copy_saves = room.may_copy;
        if !room.may_copy {
            tracing::debug!("saves are sealed as whole versions, for want of room");
        }
        edit.seal("")?;
        edit.finish().map(drop)
    }

    pub(crate) fn room_to_seal(&self, branch: &str) -> Result<RoomToSeal> {
        let copy_bytes = self.room_for_a_copy(branch)?;
        let note = |error: crate::Error| self.carry_on_after("making room for a commit", &error);
        // A try that failed has left its copy behind.
        if !self.room().fits(copy_bytes)? {
            _ = self.gc().map_err(note);
        }
        if let Some(room) = Some(self.with_reserve(copy_bytes)?).filter(|room| room.may_copy) {
            return Ok(room);
        }
        // Within seconds the room is back or the downloads have given way, and whole versions would be kept for good.
        if is_sparing_downloads(self)? {
            return Err(larch_store::Error::Full.into());
        }
        _ = give_way_if_full(self).map_err(note);
        self.with_reserve(copy_bytes)
    }

    /// For a caller that cannot collect. `None` if there is ample room.
    pub(crate) fn room_to_seal_joins(&self, branch: &str) -> Result<Option<RoomToSeal>> {
        // Each value goes into the commit, into a conflict, and perhaps back into the contents.
        let copy_bytes = self.room_for_a_copy(branch)?.saturating_mul(3);
        let is_tight = !self.room().fits(copy_bytes.saturating_add(AMPLE_ROOM))?;
        is_tight.then(|| self.with_reserve(copy_bytes)).transpose()
    }

    fn with_reserve(&self, copy_bytes: u64) -> Result<RoomToSeal> {
        let _reserve = self.store().borrow_reserve()?;
        Ok(RoomToSeal { may_copy: self.room().fits(copy_bytes)?, _reserve })
    }

    fn room_for_a_copy(&self, branch: &str) -> Result<u64> {
        let session = self.session()?;
        let updates = saves_of(&session, branch)?.into_iter().flat_map(|saves| saves.updates(&session));
        let weight = updates.map_ok(|update| update.weight() as u64).sum::<Result<u64>>()?;
        Ok(weight + weight / 4)
    }
}

fn saves_of(session: &Session, branch: &str) -> Result<Option<Change>> {
    let head = tables::BRANCHES.get(session, &branch.into())?.filter(|head| head.has_saves());
    Ok(head.map(|head| Change { before: head.sealed, after: head.working }))
}
