//! Drivers who wait until they may switch off, and operators who pause links.

use std::collections::BTreeSet;
use std::time::Duration;

use larchdb::{CommitId, Goal, Replica, Role, Wait};
use tokio::time::{Instant, sleep};

use crate::audit::holds;
use crate::model::Commits;
use crate::violation::{Checked, Problem};
use crate::world::World;
use crate::{Check, trace};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(60);

/// A wait, with how the fleet stood when it began.
struct Driver {
    wait: Wait,
    goal: Goal,
    replica: Replica,
    /// Each depot, how often its disk had been lost, and its mainline's commits.
    depots: Vec<(usize, u64, Commits)>,
    /// The crew's commits, and whether it had saves, at the last look before the wait ended.
    owed: (BTreeSet<CommitId>, bool),
}

impl World {
    pub fn start_wait(&mut self, index: usize, goal: Goal) -> Option<()> {
        let replica = self.machines[index].replica.clone()?;
        trace::speak_as(replica.name());
        trace::note("wait: starts", format_args!("{goal:?}"));
        let wait = self.judge(index, replica.start_wait(goal).map_err(Problem::from));
        self.end_turn(index, "waiting");
        // Crews keep local branches, and the wait is judged by the crew's own.
        let wait = wait.filter(|_| self.machines[index].is_on)?.except_local();
        let depots = self.all(|it| it.role == Role::Depot).into_iter();
        let depots =
            depots.map(|at| (at, self.machines[at].lost_disks, self.machines[at].known.commits.clone()));
        let depots = depots.collect();
        let mut driver = Driver { wait, goal, replica, depots, owed: Default::default() };
        let (world, started) = (self.shared(), Instant::now());
        self.spawn_on(index, async move {
            while started.elapsed() < TIMEOUT {
                // A job may have moved the branch since the machine's last turn.
                world.borrow_mut().end_turn(index, "waiting");
                let looked = driver.look(&world.borrow(), index);
                if world.borrow().judge(index, looked) != Some(false) {
                    return;
                }
                sleep(LOOK_EVERY).await;
            }
            trace::note("wait: times out", "");
        });
        Some(())
    }

    /// Pauses a machine's links, and resumes them after a while.
    pub fn pause_links(&mut self, index: usize) -> Option<()> {
        let replica = self.machines[index].replica.clone()?;
        trace::speak_as(replica.name());
        trace::note("operator: pauses links", "");
        self.judge(index, replica.pause().map_err(Problem::from));
        self.end_turn(index, "pausing");
        self.resume_later(index);
        Some(())
    }

    /// The operator keeps trying for as long as the machine is on.
    pub fn resume_later(&mut self, index: usize) {
        let delay = Duration::from_secs(1) + self.some_time(30_000);
        self.after(delay, move |world| {
            let Some(replica) = world.machines[index].replica.clone() else { return };
            trace::speak_as(replica.name());
            trace::note("operator: resumes links", "");
            let resumed = world.judge(index, replica.resume().map_err(Problem::from));
            world.end_turn(index, "resuming");
            if resumed.is_none() {
                world.resume_later(index);
            }
        });
    }
}

impl Driver {
    /// Whether the van has heard that an operator wrote the commit off, has nothing of it to send, and has tagged its values.
    /// The branch then shows it only until it next follows mainline.
    fn has_given_up(&self, world: &World, index: usize, id: CommitId) -> Checked<bool> {
        let mut is_tagged = false;
        for tag in self.replica.tags()?.iter().filter(|tag| tag.starts_with("before-write-off-")) {
            for entry in self.replica.snapshot(tag)?.log()? {
                is_tagged |= entry?.id == id;
            }
        }
        let has_heard =
            world.history.written_off.contains(&id) && !world.machines[index].known.commits.contains(&id);
        Ok(has_heard && is_tagged && !holds(&self.replica, id))
    }

    /// Says whether the wait is over.
    fn look(&mut self, world: &World, index: usize) -> Checked<bool> {
        let van = &world.machines[index];
        let Some(branch) = van.known.branches.get(self.replica.default_branch()) else { return Ok(false) };
        let is_own = |id: &&CommitId| world.history.commits[id].author == van.name;
        let own = BTreeSet::from_iter(branch.sealed.commits.iter().filter(is_own).copied());
        let has_saves = self.replica.snapshot(self.replica.default_branch())?.origin().has_saves;
        if !self.wait.at_most(Duration::ZERO)? {
            self.owed = (own, has_saves);
            return Ok(false);
        }
        trace::note(&format!("wait: succeeds for {:?}", self.goal), "");
        let is_unchanged = |(at, lost, _): &(usize, u64, _)| world.machines[*at].lost_disks == *lost;
        // The depot that answered may be the one that has been lost since.
        if !self.depots.iter().all(is_unchanged) {
            return Ok(true);
        }
        let is_left_unsealed = self.owed.1 && has_saves && self.owed.0 == own;
        Check::WaitsAreTrue.require(!is_left_unsealed, || "its saves were never sealed".into())?;
        let depots = world.all(|it| it.role == Role::Depot);
        // A depot that is off or failing cannot be read, and may have the commit.
        let is_at = |at: &usize, id: CommitId| {
            let depot = &world.machines[*at];
            depot.is_ailing || depot.replica.as_ref().is_none_or(|replica| holds(replica, id))
        };
        let mut only_here = None;
        for &id in self.owed.0.intersection(&own).filter(|id| !depots.iter().any(|at| is_at(at, **id))) {
            only_here = only_here.or((!self.has_given_up(world, index, id)?).then_some(id));
        }
        Check::WaitsAreTrue.require(only_here.is_none(), || format!("no depot has {only_here:?}"))?;
        let has_all_of = |(.., commits): &(_, _, Commits)| {
            commits.difference(&branch.sealed.commits).all(|id| world.history.written_off.contains(id))
        };
        let is_current = self.depots.len() < depots.len() || self.depots.iter().any(has_all_of);
        Check::WaitsAreTrue.require(self.goal == Goal::Delivered || is_current, || {
            "it lacks some of every depot's mainline".into()
        })?;
        Ok(true)
    }
}
