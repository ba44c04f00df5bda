//! Cutting a device's slice from a full replica's mainline, and checking it at the device.

mod asking;
mod cutter;
mod evidence;
mod gains;
mod own_work;
mod placing;
mod recent;
mod returning;

use std::collections::BTreeSet;

use larch_core::replica::coverage::{DeviceStanding, SliceArrival};
use larch_core::replica::review::Notices;
use larch_history::{CommitId, HeldCommit, Slice, Version};
use larch_tree::Coverage;
use larch_trust::{Role, Roster};

pub use self::asking::{Answer, Ask, Held, Leaving, Load, Offer, Push, SliceName};
pub use self::cutter::{Cut, Cutter, Shortcuts};
use self::evidence::unproven;
pub use self::placing::{Placed, Placer, Seen, Witness, is_lacking, sought_among};
pub use self::recent::{RecentCommits, is_of_own_mainline};
pub use self::returning::{Homecoming, Returned};
use crate::{Replica, Result};

impl Offer {
    /// What a device that asked for `keys` holds once it has taken this.
    pub fn held(&self, keys: Coverage) -> Held {
        Held { slice: Slice { of: self.of, coverage: keys }, stamp: larch_core::proof::stamp_of(&self.roots) }
    }

    /// A van can prove that a depot signed for a mainline, but not that it is the newest, nor that the depot is still trusted.
    pub fn may_come_from_a_van(
        &self,
        standing: &DeviceStanding,
        merged: &BTreeSet<CommitId>,
        roster: &Roster,
    ) -> bool {
        standing.slice.as_ref().is_none_or(|held| self.of == held.of || self.of.commits > held.of.commits)
            && merged.iter().all(|id| self.entries.contains_key(id))
            && !self.evidence.as_ref().is_some_and(|it| it.has_lapsed(roster))
    }

    /// Checks the `version` that has come from a server with that role, in answer to `ask`.
    pub fn accept(
        self,
        (device, standing): (&Replica, &DeviceStanding),
        from: Role,
        ask: &Ask,
        version: Version,
        returned: Vec<HeldCommit>,
    ) -> Result<SliceArrival> {
        if from != Role::Depot {
            let (session, evidence) = (device.session()?, self.evidence.as_ref().ok_or_else(unproven)?);
            let held = standing.slice.as_ref().map(|slice| (slice, standing.mainline.version));
            evidence.check(&session, &*device.roster(&session)?, held, version, ask, &self)?;
        }
        Notices::hear(device, self.taken_back)?;
        let slice = Slice { of: self.of, coverage: ask.keys() };
        Ok(SliceArrival {
            after: standing.mainline.ledger,
            slice,
            version,
            entries: self.entries,
            trail_ends: self.trail_ends,
            // A van cannot prove these, and a false one could let a commit replace writes that it never saw.
            trail_begins: if from == Role::Depot { self.trail_begins } else { Vec::new() },
            returned,
            imports: self.imports,
            deletions: self.deletions,
            last_sealed: self.last_sealed,
            restored: self.restored.filter(|_| from == Role::Depot),
        })
    }
}
