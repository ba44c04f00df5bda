//! The standing rule of custody: while a surviving disk with room has held a commit, following the manual brings it to
//! mainline with no write-off.
//!
//! It has two halves. Here, no disk lets go of a commit without a reason that the manual gives. As the fleet
//! [settles](crate::settle), all that any survivor holds must merge, and the operator writes off only what none does.

use std::collections::BTreeSet;

use larch_workload::Random;
use larchdb::{Barred, CommitId, Limits, Replica, Role, Status};

use crate::audit::holds;
use crate::crew::Task;
use crate::faults::Fault;
use crate::machine::Machine;
use crate::scenario::{Plan, play_out};
use crate::violation::Checked;
use crate::world::World;
use crate::{Check, trace};

/// A disk that is damaged may lose anything, and a thief's commits are not to be accepted, so those are left out.
const FAULTS: [(Fault, usize); 11] = [
    (Fault::RestoreDepot, 5),
    (Fault::RestoreVan, 1),
    (Fault::EmptyDisk, 1),
    (Fault::Rekey, 2),
    (Fault::Revoke, 1),
    (Fault::Retire, 1),
    (Fault::Split, 2),
    (Fault::Cut, 1),
    (Fault::Kill, 1),
    (Fault::Power, 1),
    (Fault::FullDisk, 1),
];

/// What a disk has held for the fleet.
#[derive(Clone, Default)]
pub struct Copies {
    held: BTreeSet<CommitId>,
    /// Those that it was given, and that a collection has dropped since. Each drop is judged as it happens.
    pub collected: BTreeSet<CommitId>,
    pub has_lacked_room: bool,
}

pub async fn play(seed: u64) {
    let mut random = Random::new(seed);
    let limits = Limits {
        fewest_streamed_edits: Limits::REAL.fewest_streamed_edits,
        small_streams: None,
        keys_per_parent: Limits::REAL.keys_per_parent,
        least_writes_saved: 0,
        undone_at_once: 1,
        small_van: 0,
        small_depot: 0,
        van_mainlines: random.pick(&[0, 1, 3]),
        spare_commits: random.pick(&[0, 1, 3]),
        negligible_copies: if seed.is_multiple_of(2) { Limits::REAL.negligible_copies } else { 0 },
        few_copies: 0,
        edits_in_a_seed: random.pick(&[0, 2]),
        unasked_bytes: random.pick(&[0, 600]),
        copies_in_a_round: random.pick(&[1, 2]),
        offered_again: random.pick(&[1, 3]),
        sought: random.pick(&[2, 4]),
        fewest_bulk_edits: random.pick(&[1, 2, Limits::REAL.fewest_bulk_edits]),
        commits_in_a_tier: 2,
        indexed_in_a_round: 256,
        unpacked_commits: [0, 2, Limits::REAL.unpacked_commits][seed as usize % 3],
        commits_packed_at_once: 2,
        commits_between_totals: Limits::REAL.commits_between_totals,
        placed_commits: 4,
        unbound_steps: [2, Limits::REAL.unbound_steps][seed as usize / 3 % 2],
        ..Limits::REAL
    };
    trace::note("phase: the limits are scaled down", format_args!("{limits:?}"));
    limits.simulate();
    let usual = Plan::new(&mut random);
    let faults = FAULTS.iter().filter(|(fault, _)| *fault == Fault::RestoreDepot || random.below(2) == 0);
    let faults = faults.flat_map(|&(fault, weight)| std::iter::repeat_n(fault, weight)).collect();
    let plan = Plan {
        follows_copies: true,
        drops_copies_at_once: limits.negligible_copies == 0,
        depots: random.pick(&[1, 1, 2, 3]),
        carries_bundles: random.below(3) > 0,
        tasks: [usual.tasks.clone(), vec![Task::Collect; 8]].concat(),
        faults,
        episode: None,
        is_episode_slow: false,
        ..usual
    };
    play_out(plan, random).await;
}

impl World {
    /// Fails if the disk has dropped a commit that was in its mainline, in its inbox or barred, whoever collected.
    pub fn audit_copies(&mut self, index: usize, replica: &Replica) -> Checked {
        if !self.plan.follows_copies {
            return Ok(());
        }
        let known = &self.machines[index].known;
        let needed = self.depots_needed(index, replica)?;
        for &id in known.copies.held.iter().filter(|id| !holds(replica, **id)) {
            let depots = self.depots_with(id);
            trace::note(&format!("custody: a copy is dropped that {} depots had", depots.min(2)), id);
            let is_excused = depots >= needed || self.history.written_off.contains(&id);
            Check::ChangesAreKept
                .require(is_excused, || format!("it has dropped {id:?}, which {depots} depots had"))?;
        }
        let carried = replica.status()?.inbox.into_iter().map(|entry| entry.id);
        let barred = replica.membership()?.barred.into_iter().map(|it| it.id);
        let all = known.commits.iter().copied().chain(carried).chain(barred);
        self.machines[index].known.copies.held = all.filter(|id| holds(replica, *id)).collect();
        Ok(())
    }

    /// A depot's reply, or a sync with it, brings a van a copy of each `new` commit that its mainline gains, if that was
    /// made there, whichever other depots have it.
    pub fn check_second_copies(&self, near: usize, far: usize, new: &BTreeSet<CommitId>) -> Option<()> {
        let (van, depot) = (&self.machines[near], &self.machines[far]);
        let is_due = (van.role, depot.role) == (Role::Van, Role::Depot);
        let Some(replica) = van.replica.as_ref().filter(|_| is_due && !van.is_ailing) else {
            return Some(());
        };
        let is_made_there = |id: &&CommitId| self.history.commits[id].author == depot.name;
        let was_given = |id: &CommitId| holds(replica, *id) || van.known.copies.collected.contains(id);
        let lacking = van.known.commits.intersection(new).filter(is_made_there).find(|id| !was_given(id));
        let detail = || format!("it has been given no copy of {lacking:?}");
        self.judge(near, Check::ChangesAreKept.require(lacking.is_none(), detail))
    }

    /// A van that is linked to the fleet's only depot must get every copy that it awaits. On a thin link that takes minutes.
    pub fn is_taking_copies(&self, van: &Machine, status: &Status) -> bool {
        let depots = self.all(|it| it.role == Role::Depot && !it.has_left);
        let mut peers = van.node.iter().flat_map(|node| node.peer_statuses());
        status.missing_copies.awaited > 0
            && matches!(depots[..], [depot] if peers.any(|it| it.name == self.machines[depot].name))
    }

    /// Whether the machine has a link to a depot that is under 2 Mbit/s.
    pub fn has_thin_link(&self, index: usize) -> bool {
        let is_depot = |&end: &usize| self.machines[end].role == Role::Depot;
        let mut links = self.connections_of(index).filter(|it| it.wire.is_in_use() && !it.wire.is_broken());
        links.any(|it| it.ends.iter().any(is_depot) && it.wire.shape().bytes_per_second < 250_000)
    }

    /// What a van has dropped matters most just before a depot is lost.
    pub fn collect_on_every_van(&mut self) {
        for van in self.all(|it| it.role == Role::Van && it.is_running()) {
            self.work(van, Task::Collect);
        }
    }

    /// How many depots must have had a commit before this replica drops it. Whoever made it, no number is enough
    /// unless the operator has asked to keep no changes, or the disk needs the room.
    pub fn depots_needed(&self, index: usize, replica: &Replica) -> larchdb::Result<usize> {
        // Under the real limits, simulated copies are too small to be given up.
        if self.plan.drops_copies_at_once && self.machines[index].known.copies.has_lacked_room {
            return Ok(0);
        }
        if replica.settings()?.change_days > 0 {
            return Ok(if self.machines[index].known.copies.has_lacked_room { 2 } else { usize::MAX });
        }
        let may_be_alone = self.has_lost_a_depot || self.plan.depots < 2;
        Ok(if may_be_alone { 1 } else { 2 })
    }

    pub fn depots_with(&self, id: CommitId) -> usize {
        self.history.merged_at.get(&id).map_or(0, BTreeSet::len)
    }

    /// Here no revoked member is a thief, so the operator wants all of their work.
    pub fn is_to_be_accepted(&self, barred: &Barred) -> bool {
        self.plan.follows_copies && barred.is_here && !self.history.written_off.contains(&barred.id)
    }
}
