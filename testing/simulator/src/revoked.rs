//! The rule that a key which a replica knows to be revoked has no power there.

use std::collections::BTreeSet;

use larch_trust::PublicKey;
use larchdb::{Member, Replica, Role};

use crate::Check;
use crate::model::Commits;
use crate::violation::Checked;
use crate::world::World;

pub fn revoked_keys(replica: &Replica) -> Checked<BTreeSet<PublicKey>> {
    let key = |member: Member| member.key.parse().expect("a member's key is printed as it is read");
    Ok(replica.members()?.into_iter().filter(|member| member.revoked).map(key).collect())
}

impl World {
    /// Whether the machine at `index` has heard that `key` is out, and no ruling says otherwise.
    pub fn has_shut_out(&self, index: usize, key: PublicKey) -> bool {
        self.machines[index].known.revoked.contains(&key) && self.rulings.iter().all(|out| out.contains(&key))
    }

    /// Follows an audit, with the keys that are `now` out there, and the commits that its mainline had `earlier`.
    pub fn audit_revoked(&mut self, index: usize, now: BTreeSet<PublicKey>, earlier: &Commits) -> Checked {
        let machine = &self.machines[index];
        let back = machine.known.revoked.difference(&now).find(|key| self.has_shut_out(index, **key));
        Check::RevokedStayOut.require(back.is_none(), || format!("{back:?} is back in"))?;

        // A depot may follow one that merged before it heard, but must not be the first.
        for id in machine.known.commits.difference(earlier).filter(|_| machine.role == Role::Depot) {
            let author = &self.history.commits[id].author;
            let is_out = |other: usize| {
                let other = &self.machines[other];
                other.name == *author && other.all_keys.iter().all(|key| self.has_shut_out(index, *key))
            };
            let is_first = self.history.merged_at[id].len() == 1 && !self.accepted.contains(id);
            let is_barred = *author != machine.name && (0..self.machines.len()).any(is_out);
            Check::RevokedStayOut
                .require(!(is_first && is_barred), || format!("it merged {id:?} by the revoked {author}"))?;
        }
        self.machines[index].known.revoked = now;
        Ok(())
    }
}
