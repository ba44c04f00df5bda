//! Drivers who wait until they may switch off, and operators who pause links.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larchdb::{CommitId, Error, Goal, Replica, Role, Wait};
use tokio::time::{Instant, sleep};

use crate::audit::holds;
use crate::model::{Commits, Contents};
use crate::violation::{Checked, Problem};
use crate::world::World;
use crate::{Check, trace};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(60);
/// A wait gives up on newer work once that has overtaken so many receipts.
const OVERTAKEN_RECEIPTS: usize = 3;

/// A wait, with how the fleet stood when it began.
struct Driver {
    wait: Wait,
    goal: Goal,
    replica: Replica,
    excuses_local: bool,
    /// Each depot that has run during the wait, how often its disk had been lost, and its mainline's commits at first.
    depots: BTreeMap<(usize, u64), Commits>,
    /// How many of the depots' starts it has noted.
    starts_noted: usize,
    /// The crew's commits and saves, after each time that it worked.
    spells: Vec<(BTreeSet<CommitId>, Contents)>,
}

impl World {
    pub fn start_wait(&mut self, index: usize, goal: Goal) -> Option<()> {
        let replica = self.machines[index].replica.clone()?;
        trace::speak_as(replica.name());
        trace::note("wait: starts", format_args!("{goal:?}"));
        let wait = self.judge(index, replica.start_wait(goal).map_err(Problem::from));
        self.end_turn(index, "waiting");
        let (wait, excuses_local) =
            (wait.filter(|_| self.machines[index].is_on)?, trace::count("wait: starts").is_multiple_of(3));
        let wait = if excuses_local { wait.except_local() } else { wait };
        let (depots, spells) = Default::default();
        let mut driver = Driver {
            wait,
            goal,
            replica,
            excuses_local,
            depots,
            starts_noted: self.depot_starts.len(),
            spells,
        };
        driver.note_depots(self);
        let (world, started) = (self.shared(), Instant::now());
        self.spawn_on(index, async move {
            while started.elapsed() < TIMEOUT {
                // A job may have moved the branch since the machine's last turn.
                world.borrow_mut().end_turn(index, "waiting");
                let looked = driver.look(&world.borrow(), index);
                let is_over = world.borrow().judge(index, looked) != Some(false);
                // A look may have taken another ticket.
                world.borrow_mut().end_turn(index, "waiting");
                if is_over {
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
        self.machines[index].link_pauses += 1;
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

    /// Only these can have given the receipt.
    fn note_depots(&mut self, world: &World) {
        // A depot may start, answer and be lost again between two looks.
        for (depot, commits) in &world.depot_starts[self.starts_noted..] {
            self.depots.entry(*depot).or_insert_with(|| commits.clone());
        }
        self.starts_noted = world.depot_starts.len();
        for at in world.all(|it| it.role == Role::Depot && it.replica.is_some()) {
            let depot = &world.machines[at];
            self.depots.entry((at, depot.lost_disks)).or_insert_with(|| depot.known.commits.clone());
        }
    }

    /// A local branch with saves, or with a commit of edits that has gone neither to the crew's branch nor to a depot.
    fn local_work<'a>(&self, world: &'a World, index: usize) -> Checked<Option<&'a String>> {
        let van = &world.machines[index];
        let home = self.replica.default_branch();
        let inbox = BTreeSet::from_iter(self.replica.status()?.inbox.iter().map(|it| it.id));
        for (name, branch) in van.known.branches.iter().filter(|it| it.0 != home && !it.1.may_vanish) {
            let mut has_work = branch.doubts.is_empty() && branch.working != branch.sealed.contents;
            for id in branch.sealed.commits.difference(&van.known.commits) {
                let is_shared = inbox.contains(id) || world.history.written_off.contains(id);
                has_work |= !is_shared && self.replica.show(&id.to_string())?.entry.summary.edits > 0;
            }
            if has_work {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Whether the crew's branch has reached the goal. By default a wait then fails just if there is local work.
    fn has_ended(&self, world: &World, index: usize) -> Checked<bool> {
        let minds_local = self.goal == Goal::Delivered && !self.excuses_local;
        match self.wait.at_most(Duration::ZERO) {
            Err(Error::Unconfirmed(left)) if !self.excuses_local => {
                trace::note("wait: names local work", &left);
                let (tags, branches) = (self.replica.tags()?, &world.machines[index].known.branches);
                let is_unmodelled = |name: &String| {
                    tags.contains(name)
                        || branches.get(name).is_some_and(|it| it.may_vanish || !it.doubts.is_empty())
                };
                let has_local = self.local_work(world, index)?.is_some()
                    || left.local_work.iter().any(|it| is_unmodelled(&it.name));
                let is_right = minds_local && has_local || self.wait.has_left_newer_work();
                Check::WaitsAreTrue
                    .require(is_right, || format!("it has no local work, but says: {left}"))?;
                Ok(true)
            }
            Ok(true) if !self.excuses_local => {
                let is_whole = !self.wait.has_left_newer_work();
                Check::WaitsAreTrue.require(is_whole, || "it succeeded without the latest saves".into())?;
                let local = if minds_local { self.local_work(world, index)? } else { None };
                Check::WaitsAreTrue.require(local.is_none(), || format!("{local:?} is only on the van"))?;
                Ok(true)
            }
            ended => Ok(ended?),
        }
    }

    /// Says whether the wait is over.
    fn look(&mut self, world: &World, index: usize) -> Checked<bool> {
        self.note_depots(world);
        let van = &world.machines[index];
        let Some(branch) = van.known.branches.get(self.replica.default_branch()) else { return Ok(false) };
        let is_own = |id: &&CommitId| world.history.commits[id].author == van.name;
        let own = BTreeSet::from_iter(branch.sealed.commits.iter().filter(is_own).copied());
        let has_saves = self.replica.snapshot(self.replica.default_branch())?.origin().has_saves;
        let spell = (own.clone(), if has_saves { branch.working.clone() } else { Contents::default() });
        if self.spells.last() != Some(&spell) {
            self.spells.push(spell);
        }
        if !self.has_ended(world, index)? {
            return Ok(false);
        }
        trace::note(&format!("wait: succeeds for {:?}", self.goal), "");
        let owed = if self.wait.has_left_newer_work() {
            // It must have been overtaken that often, and then owes what the crew had before the last time.
            let is_busy = self.spells.len() > OVERTAKEN_RECEIPTS;
            Check::WaitsAreTrue.require(is_busy, || "it gave up on a crew that was not busy".into())?;
            trace::note("wait: ends beside a busy crew", "");
            &self.spells[OVERTAKEN_RECEIPTS - 1].0
        } else {
            Check::WaitsAreTrue.require(!has_saves, || "it has saves that are not sealed".into())?;
            &own
        };
        // The depot that answered may have been lost or switched off since, or be failing.
        let may_be_at = |&(at, lost_disks): &(usize, u64), id: CommitId| {
            let depot = &world.machines[at];
            let may_hold = |replica: &Replica| match replica.show(&id.to_string()) {
                Ok(commit) => commit.base().is_some(),
                Err(error) => depot.excuses(&error),
            };
            depot.lost_disks != lost_disks || depot.replica.as_ref().is_none_or(may_hold)
        };
        let mut only_here = None;
        for &id in owed.intersection(&own).filter(|id| !self.depots.keys().any(|it| may_be_at(it, **id))) {
            only_here = only_here.or((!self.has_given_up(world, index, id)?).then_some(id));
        }
        Check::WaitsAreTrue.require(only_here.is_none(), || format!("no depot has {only_here:?}"))?;
        let has_all_of = |commits: &Commits| {
            commits.difference(&branch.sealed.commits).all(|id| world.history.written_off.contains(id))
        };
        Check::WaitsAreTrue
            .require(self.goal == Goal::Delivered || self.depots.values().any(has_all_of), || {
                "it lacks some of every depot's mainline".into()
            })?;
        Ok(true)
    }
}
