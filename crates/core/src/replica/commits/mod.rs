//! Where each commit stands at this replica, and the only ways in which that changes.
//!
//! [`Commits`] owns the tables. Others may read them, but cannot write them except through its
//! [transitions](transitions). A commit from elsewhere passes the [`Gate`], however it has travelled. That gathers the
//! facts, and [`admission`] decides.

mod admission;
mod barred;
mod gate;
mod transitions;

use larch_history::{CommitId, Ledger};
use larch_store::Session;

pub use self::admission::{Admission, Place};
pub use self::barred::Barred;
pub use self::gate::Gate;
pub(crate) use self::transitions::{Author, OwnedTable};
use super::current;
use crate::Result;
use crate::tables::{BARRED, COMMITS, HOLDS, INBOX};

/// Where a commit stands at one replica. `is_here` says whether the replica holds its change.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CommitState {
    /// Nothing is known of it.
    Absent,
    /// Here, but offered to nobody, as on a local branch or after an undone merge.
    Local,
    /// Here, offered to peers, and on its way into mainline.
    Inbox,
    /// In the inbox of a depot, where it waits for an operator's review or behind a commit that does.
    Held,
    /// Kept out of mainline until someone decides. Its descendants wait for it.
    Barred { is_here: bool },
    /// Mainline has gone on without it. If it turns up and is not barred, it is in the inbox again.
    WrittenOff { is_here: bool },
    /// In this replica's mainline.
    Merged { is_here: bool },
}

impl CommitState {
    pub fn is_here(self) -> bool {
        use CommitState::*;
        match self {
            Absent => false,
            Local | Inbox | Held => true,
            Barred { is_here } | WrittenOff { is_here } | Merged { is_here } => is_here,
        }
    }

    /// Whether it is in the inbox or in mainline.
    pub fn is_admitted(self) -> bool {
        self.is_in_inbox() || matches!(self, CommitState::Merged { .. })
    }

    fn is_in_inbox(self) -> bool {
        matches!(self, CommitState::Inbox | CommitState::Held)
    }
}

/// A replica's commits, as one session sees them.
#[derive(Clone, Copy)]
pub struct Commits<'a> {
    session: &'a Session,
    ledger: Ledger,
}

impl<'a> Commits<'a> {
    pub fn read(session: &'a Session) -> Result<Commits<'a>> {
        Ok(Commits { session, ledger: current(session)?.mainline.ledger })
    }

    pub fn state(self, id: CommitId) -> Result<CommitState> {
        let Commits { session, ledger } = self;
        let is_here = COMMITS.has(session, &id)?;
        Ok(if ledger.has_merged(session, id)? {
            CommitState::Merged { is_here }
        } else if INBOX.has(session, &id)? {
            if HOLDS.has(session, &id)? { CommitState::Held } else { CommitState::Inbox }
        } else if ledger.has_written_off(session, id)? {
            CommitState::WrittenOff { is_here }
        } else if self.has_bar(id)? {
            CommitState::Barred { is_here }
        } else if is_here {
            CommitState::Local
        } else {
            CommitState::Absent
        })
    }

    /// A bar outlasts a write-off. It also stays on a commit that a van has in its inbox because its own work needs it.
    pub fn has_bar(self, id: CommitId) -> Result<bool> {
        BARRED.has(self.session, &id)
    }
}
