//! The one rule for a commit from elsewhere. Nothing here reads a disk or a clock.
//!
//! A commit that fails a check is barred: it is kept out of the inbox, so that it never merges and its descendants wait
//! for it. It may still be the last copy of an honest day, so it is kept and carried to the depots, which name it.
//! It is let through if an operator accepts it, or if another depot has merged it already. Without the second, a depot
//! that merged it before hearing of a revocation could never agree with the rest.

use larch_trust::{Refusal, Role};

use super::CommitState;

/// A check that a commit has failed.
#[derive(Clone, Debug, PartialEq)]
pub enum Bar {
    /// Its author's key is revoked or has expired, and the member's new key has not adopted it.
    Author(Refusal),
}

impl From<Bar> for crate::Error {
    fn from(Bar::Author(refusal): Bar) -> crate::Error {
        refusal.into()
    }
}

/// What a replica knows of a commit.
#[derive(Clone, Debug)]
pub struct Facts {
    pub state: CommitState,
    pub failed_check: Option<Bar>,
    /// Whether this replica's present key signed it.
    pub is_own: bool,
    /// Whether a depot in good standing has merged it, or its operator has accepted it.
    pub is_accepted: bool,
}

/// What a replica that is offered a commit needs, and has room for.
#[derive(Clone, Copy, Debug)]
pub struct Needs {
    pub role: Role,
    /// Whether a depot lacks the commit and waits for it.
    pub is_sought: bool,
    /// Whether this van should hold a second copy of it.
    pub wants_copy: bool,
    pub has_spare_room: bool,
}

/// Where a shared commit belongs.
#[derive(Clone, Debug, PartialEq)]
pub enum Place {
    Inbox,
    Barred(Bar),
    /// Mainline has it, so it is only a copy.
    History,
}

/// What to do with a commit that is on offer.
#[derive(Clone, Debug, PartialEq)]
pub enum Admission {
    Take(Place),
    /// It is here already, or of no use here.
    Skip,
    Refuse(Bar),
}

pub fn place(facts: Facts) -> Place {
    match facts.failed_check {
        _ if matches!(facts.state, CommitState::Merged { .. }) => Place::History,
        // A replica that is shut out keeps its own work, for when it is let back in.
        Some(bar) if !facts.is_own && !facts.is_accepted => Place::Barred(bar),
        _ => Place::Inbox,
    }
}

/// Whether a replica has a use for the change of a commit that its mainline has merged.
pub fn keeps_history(needs: Needs) -> bool {
    needs.role == Role::Depot || needs.is_sought || needs.wants_copy
}

pub fn decide(facts: Facts, needs: Needs) -> Admission {
    let state = facts.state;
    match place(facts) {
        Place::Inbox if state.is_in_inbox() => Admission::Skip,
        Place::History if state.is_here() || !keeps_history(needs) => Admission::Skip,
        Place::Barred(bar) if !keeps_barred(state, needs) => Admission::Refuse(bar),
        place => Admission::Take(place),
    }
}

/// A barred commit is taken only once, and only into spare room, so that a thief cannot fill a disk. But a van carries
/// any that a depot seeks, since that depot's operator may have accepted it.
fn keeps_barred(state: CommitState, needs: Needs) -> bool {
    let is_carried = needs.role == Role::Van && needs.is_sought;
    match state {
        CommitState::Absent | CommitState::Local | CommitState::Barred { is_here: false } => {
            needs.has_spare_room || is_carried
        }
        CommitState::Barred { is_here: true } | CommitState::WrittenOff { .. } => is_carried,
        CommitState::Inbox | CommitState::Held | CommitState::Merged { .. } => false,
    }
}
