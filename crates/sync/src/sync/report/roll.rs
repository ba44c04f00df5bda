//! The fleet's members by name. A server keeps the list for as long as its roster stays the same.

use std::sync::{Arc, Weak};

use itertools::Itertools;
use larch_trust::{Role, Roster};

pub struct Named {
    pub name: String,
    pub is_revoked: bool,
    pub role: Role,
}

#[derive(Default)]
pub struct Roll {
    /// A roster that changes moves away from its weak references.
    roster: Weak<Roster>,
    members: Arc<[Named]>,
}

impl Roll {
    /// A replica that replaced another has its name, and stands for both.
    pub fn of(&mut self, roster: &Arc<Roster>) -> Arc<[Named]> {
        if !self.roster.ptr_eq(&Arc::downgrade(roster)) {
            let all = roster.members().map(|it| (it.certificate.name(), it.revoked, it.certificate.role()));
            let all = all.sorted_by_key(|&(name, revoked, _)| (name, revoked)).dedup_by(|a, b| a.0 == b.0);
            let members =
                all.map(|(name, is_revoked, role)| Named { name: name.into(), is_revoked, role }).collect();
            *self = Roll { roster: Arc::downgrade(roster), members };
        }
        self.members.clone()
    }
}
