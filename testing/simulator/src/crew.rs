//! What crews do at their machines.

use std::collections::BTreeMap;

use itertools::Itertools;
use larch_model::Value;
use larch_model::oracle::Intent;
use larchdb::{Bytes, Choice, CommitId, Edit, Error, KeyRange, Replica, Role, Settings};

use crate::audit::holds;
use crate::machine::Machine;
use crate::model::{Doubt, History, sides};
use crate::violation::Problem;
use crate::world::World;
use crate::{Check, trace};

const LOCAL_BRANCHES: [&str; 2] = ["trial", "survey"];
/// Few values, so that keys keep returning to earlier ones.
const VALUES: [&str; 4] = ["a", "b", "c", ""];
/// A letter for each field of a record, or a dot to leave it.
const FIELD_EDITS: [&str; 7] = ["A..", "B..", ".x.", ".y.", "..p", "..q", "Axp"];
/// Too long for a leaf, for a conflict's entry, and for a change that travels with its commit.
const LARGE_VALUES: [usize; 5] = [2100, 2100, 5000, 5000, 36_000];
/// The simulator keeps no log of moves. The crew model and the review model judge whether such a reason is true.
const LIMITS_OF_UNDO: [&str; 4] = [
    "nothing is left to undo",
    "is in mainline already",
    "other work has changed the key",
    "the last merge on",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Task {
    Save,
    Commit,
    Resolve,
    Undo,
    Revert,
    Pick,
    Import,
    SwitchFields,
    Branch,
    DeleteBranch,
    MergeLocal,
    MergeCrew,
    MergeMain,
    Integrate,
    Collect,
    Attach,
}

impl World {
    /// Does one command, in the serving process or in one of its own.
    pub fn work(&mut self, index: usize, task: Task) {
        trace::speak_as(&self.machines[index].name);
        let Some(mut replica) = self.machines[index].replica.clone() else { return };
        if self.one_in(6) {
            let opened = self.open(index);
            replica = self.judge(index, opened.map_err(Problem::from)).unwrap_or(replica);
            self.end_turn(index, "recovering");
        }
        self.audit(index);
        let names = self.machines[index].known.branches.keys().cloned().collect_vec();
        let Some(any) = self.choose(names).filter(|_| self.machines[index].is_on) else { return };
        let branch = if self.has_faults && self.one_in(2) { any } else { replica.default_branch().into() };

        self.maybe_plan_disk_fault(index);
        let doubts = self.machines[index].known.branches.get(&branch).map_or(0, |it| it.doubts.len());
        match self.attempt(index, &replica, &branch, task) {
            Ok(Some(detail)) => trace::note(&format!("crew: {task:?}"), format_args!("{branch} {detail}")),
            Ok(None) => {}
            Err(error) if is_fair_refusal(task, &error) => trace::note("crew: is told no", error),
            Err(error @ Error::HistoryToCome(_)) if self.machines[index].known.lacks_history => {
                trace::note("crew: is told that history has yet to come", error);
                self.with_branch(index, &branch, |model| model.doubts.truncate(doubts));
            }
            Err(error @ Error::WrittenOff(id)) if self.would_hide(&replica, task, id) => {
                trace::note("crew: is told no", error)
            }
            Err(error) if self.cannot_restate(index, &branch, &error) => {
                trace::note("crew: is told to sync before a save", error);
                self.with_branch(index, &branch, |model| model.doubts.truncate(doubts));
            }
            Err(error) => _ = self.judge::<()>(index, Err(error.into())),
        }
        self.machines[index].known.last_read.remove(&branch);
        self.audit(index);
        let activity = match task {
            Task::Collect => "collecting",
            Task::MergeLocal | Task::MergeCrew | Task::MergeMain | Task::Integrate => "merging",
            _ => "saving",
        };
        self.end_turn(index, activity);
    }

    /// Says what was done, if anything could be.
    fn attempt(
        &mut self,
        index: usize,
        replica: &Replica,
        name: &str,
        task: Task,
    ) -> larchdb::Result<Option<String>> {
        self.seal_if_copy(index, name)?;
        let branch = replica.branch(name)?;
        let known = &self.machines[index].known.branches;
        let is_suitable =
            |local: &&str| known.contains_key(*local) != (task == Task::Branch) && *local != name;
        let local = self.choose(LOCAL_BRANCHES.into_iter().filter(is_suitable).collect_vec());
        let merge = |source: &str| branch.merge(source).map(|_| source.to_owned());
        let detail = match (task, local) {
            (Task::Save, _) => {
                let edits = (0..=self.random.below(3)).map(|_| self.some_edit(index, name)).collect();
                self.save(index, name, edits)?
            }
            (Task::Commit, _) => format!("{:?}", branch.commit("")?),
            (Task::Resolve, _) if branch.snapshot()?.conflict_count() > 0 => {
                let choice = Choice::Side(self.random.below(2) as usize);
                self.unpredicted(index, name, None, || branch.resolve(KeyRange::ALL, &choice))?
            }
            (Task::Undo, _) => self.undo(index, &branch)?,
            (Task::Revert | Task::Pick, _) => {
                let commits = self.machines[index].known.branches[name].sealed.commits.clone();
                let writes = |id: &CommitId| self.history.oracle.writes_of(*id).next().is_some();
                let commits = commits.iter().skip(1).copied().filter(writes).collect_vec();
                let Some(id) = self.choose(commits) else { return Ok(None) };
                if task == Task::Pick {
                    self.pick(index, &branch, id)?
                } else {
                    match self.revert(index, &branch, id) {
                        Err(error @ Error::Invalid(_)) if self.may_have_nothing_standing(id) => {
                            trace::note("crew: is told no", error);
                            return Ok(None);
                        }
                        reverted => reverted?,
                    }
                }
            }
            (Task::Import, _) => {
                let edit = self.some_edit(index, name);
                self.import(index, &branch, edit)?
            }
            (Task::SwitchFields, _) if replica.role() == Role::Depot && self.plan.switches_fields => {
                replica.set_merges_fields(self.one_in(2)).map(|()| String::new())?
            }
            (Task::Branch, Some(local)) => replica.create_branch(local, name).map(|_| local.into())?,
            (Task::DeleteBranch, Some(local)) => {
                self.machines[index].known.branches.entry(local.into()).and_modify(|it| it.may_vanish = true);
                replica.delete_branch(local).map(|_| local.into())?
            }
            (Task::MergeLocal, Some(local)) => merge(local)?,
            (Task::MergeCrew, _) => {
                let offered = replica.status()?.inbox.into_iter().map(|entry| entry.summary.branch);
                match self.choose(offered.filter(|it| it.starts_with("crew/") && it != name)) {
                    Some(crew) => merge(&crew)?,
                    None => return Ok(None),
                }
            }
            (Task::MergeMain, _) if name != "main" => merge("main")?,
            (Task::Integrate, _) if replica.role() == Role::Depot => replica.integrate()?.commits.to_string(),
            (Task::Collect, _) => self.collect(index, replica)?,
            (Task::Attach, _) => self.attach(index, replica, &branch)?,
            _ => return Ok(None),
        };
        Ok(Some(detail))
    }

    /// A machine where the task has something to work on, if there is any.
    pub fn place_for(&mut self, task: Task) -> Option<usize> {
        let suits = |machine: &Machine| match task {
            Task::MergeLocal | Task::DeleteBranch => machine.known.branches.len() > 1,
            Task::Integrate | Task::SwitchFields => machine.role == Role::Depot,
            Task::MergeCrew => machine
                .replica
                .iter()
                .filter_map(|it| it.status().ok())
                .any(|status| status.inbox.iter().any(|entry| entry.summary.author != machine.name)),
            _ => true,
        };
        self.any(|machine| machine.is_running() && suits(machine))
    }

    fn some_edit(&mut self, index: usize, name: &str) -> Edit {
        // The keys that crews fight over lie scattered among those of the first import.
        let key = format!("key-{:03}", self.random.below(self.plan.hot_keys) * 37);
        let value = if self.plan.has_large_values && self.one_in(8) {
            let mut bytes = larch_workload::Random::new(self.random.below(2));
            Some((0..self.random.pick(&LARGE_VALUES)).map(|_| bytes.bits() as u8).collect())
        } else if self.plan.merges_fields && !self.one_in(8) {
            let shown = sides(&self.machines[index].known.branches[name].working, key.as_bytes());
            Value::spelled(self.random.pick(&FIELD_EDITS), shown.last()).stored()
        } else {
            (!self.one_in(5)).then(|| Bytes::from(self.random.pick(&VALUES)))
        };
        Edit { key: key.into(), value }
    }

    /// A raw copy seals the saves that it came with at a branch's next write. Doing that apart keeps the write plain.
    fn seal_if_copy(&mut self, index: usize, name: &str) -> larchdb::Result<()> {
        let Machine { replica: Some(replica), known, .. } = &mut self.machines[index] else { return Ok(()) };
        if known.branches.get(name).is_some_and(|branch| branch.is_copied) {
            replica.branch(name)?.commit("")?;
            known.is_unused_copy &= name != replica.default_branch();
            if self.audit(index) {
                self.with_branch(index, name, |model| model.is_copied = false);
            }
        }
        Ok(())
    }

    pub fn save(&mut self, index: usize, name: &str, edits: Vec<Edit>) -> larchdb::Result<String> {
        self.seal_if_copy(index, name)?;
        if !self.audit(index) {
            return Ok(String::new());
        }
        let Some(replica) = &self.machines[index].replica else { return Ok(String::new()) };
        let branch = replica.branch(name)?;
        let meant: BTreeMap<_, _> =
            edits.iter().map(|it| (it.key.clone(), Value::read(it.value.as_ref()))).collect();
        // Restating seals earlier saves, as does a save to a moved key. One audit cannot follow both that and this save.
        let model = self.machines[index].known.branches.get(name).filter(|it| it.start.is_some());
        let seals = model.is_some_and(|it| {
            meant.len() > 100 || meant.keys().any(|key| it.may_have_moved(&self.history, key))
        });
        if seals || !self.restatable(index, &branch, meant.clone())?.is_empty() {
            branch.commit("")?;
            if !self.audit(index) {
                return Ok(String::new());
            }
        }
        let restated = self.expect_restating(index, &branch, meant)?;
        let machine = &mut self.machines[index];
        let (Some(replica), Some(model)) = (&machine.replica, machine.known.branches.get_mut(name)) else {
            return Ok(String::new());
        };
        let mut expected = model.working.clone();
        for Edit { key, value } in edits.clone() {
            match value {
                Some(value) => expected.insert(key, Value::read(Some(&value)).into()),
                None => expected.remove(&key),
            };
        }
        let one = |edit: &Edit| format!("{}={}", edit.key.escape_ascii(), Value::read(edit.value.as_ref()));
        let detail = edits.iter().take(3).map(one).join(" ");
        model.doubts.push(Doubt::Leaves(expected.clone()));
        let before = branch.snapshot()?.origin().commits;
        if replica.branch(name)?.resolving().save(edits)?.origin().commits == before || !restated.is_empty() {
            model.doubts.pop();
        } else if !self.audit(index) {
            return Ok(detail);
        }
        if let Some(model) = self.machines[index].known.branches.get_mut(name) {
            model.acknowledge(expected);
        }
        self.check_restated(index, name, &restated);
        Ok(detail)
    }

    /// Collects, usually with the least retention.
    fn collect(&mut self, index: usize, replica: &Replica) -> larchdb::Result<String> {
        // Most fleets that follow copies keep the default settings, so that their limits decide.
        if if self.plan.follows_copies { self.one_in(12) } else { !self.one_in(4) } {
            replica.set_settings(&Settings { version_days: 0, change_days: 0 })?;
        }
        let known = &self.machines[index].known;
        let shared = &known.branches[replica.default_branch()].sealed.commits;
        let carried = replica.status()?.inbox.into_iter().map(|entry| entry.id);
        let barred = replica.membership()?.barred.into_iter().map(|it| it.id);
        let all = shared.iter().chain(known.commits.iter()).copied().chain(carried).chain(barred);
        let held = all.unique().filter(|id| holds(replica, *id)).collect_vec();
        let collected = replica.gc()?;

        let needed = self.depots_needed(index, replica)?;
        for id in held.into_iter().filter(|id| !holds(replica, *id)) {
            trace::note("work: a van drops a change", format_args!("{id:?}"));
            self.machines[index].known.copies.collected.insert(id);
            let depots = self.depots_with(id);
            let detail = || format!("it dropped {id:?}, which only {depots} depots had");
            self.judge(index, Check::ChangesAreKept.require(depots >= needed, detail));
        }
        self.audit(index);
        self.verify(index);
        Ok(collected.freed_bytes.to_string())
    }

    /// Whether each of the commit's writes may be a withdrawal, or may have been withdrawn.
    fn may_have_nothing_standing(&self, id: CommitId) -> bool {
        let History { oracle, commits, .. } = &self.history;
        oracle.writes_of(id).all(|write| {
            let is_known = |id| {
                oracle.writes_of(id).any(|it| it.key == write.key && !matches!(it.intent, Intent::Unknown(_)))
            };
            let others = oracle.writers(&write.key, commits.keys().filter(|it| **it != id));
            !is_known(id)
                || others.iter().any(|it| !is_known(*it) || commits[it].author == commits[&id].author)
        })
    }

    /// Whether the task takes in a mainline, and the commit is the replica's own and has been written off.
    fn would_hide(&self, replica: &Replica, task: Task, id: CommitId) -> bool {
        matches!(task, Task::MergeLocal | Task::MergeCrew | Task::MergeMain | Task::Revert)
            && self.history.written_off.contains(&id)
            && self.history.commits.get(&id).is_some_and(|commit| commit.author == replica.name())
    }
}

/// Whether the product may say no to this on a sound replica.
fn is_fair_refusal(task: Task, error: &Error) -> bool {
    if let (Task::Undo, Error::Invalid(reason)) = (task, error) {
        return LIMITS_OF_UNDO.iter().any(|it| reason.contains(it));
    }
    matches!(
        (task, error),
        (Task::Revert | Task::Pick, Error::NotRetained(_))
            | (Task::MergeCrew, Error::MainlineBehind(_) | Error::MissingChange(_))
    )
}
