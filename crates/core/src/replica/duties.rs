//! What each role does for the fleet. Code below the links asks for the duty that it depends on.

use larch_trust::Role;

#[derive(Clone, Copy)]
pub struct Duties {
    /// It makes mainline from commits. Others take mainline ready merged, and deliver their inbox.
    pub merges: bool,
    /// It keeps every commit, ledger and step for others, and so holds too many to look through.
    pub keeps_history: bool,
    /// It lists, renews and judges members, and answers for remembering who is revoked.
    pub judges_members: bool,
    /// For how long it keeps old versions, unless its settings say otherwise.
    pub version_days: u32,
}

impl Duties {
    pub const fn of(role: Role) -> Duties {
        match role {
            Role::Depot => {
                Duties { merges: true, keeps_history: true, judges_members: true, version_days: 45 }
            }
            Role::Van => {
                Duties { merges: false, keeps_history: false, judges_members: false, version_days: 2 }
            }
        }
    }
}
