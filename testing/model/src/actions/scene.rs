//! One step as it is taken: where, with whom, and with what words.

use larchdb::{Branch, CommitId, Replica};

use super::Slot;
use crate::fleet::Fleet;
use crate::history::{Start, Step};
use crate::machine::Machine;
use crate::notebook::{KEYS, Notebook};
use crate::oracle::Deed;
use crate::violation::Checked;
use crate::{Fault, Value, Violation};

pub struct Scene<'f, 's> {
    pub fleet: &'f mut Fleet,
    step: &'s Step,
    /// The machine that acts.
    pub name: &'s str,
    /// The branch that it acts on.
    pub branch: String,
    /// The machine that the step names after its verb, or else the one that acts.
    pub peer: &'s str,
}

impl<'f, 's> Scene<'f, 's> {
    /// `None` if the step names a twin that nobody has made. A local branch is made when it is first named.
    pub fn new(fleet: &'f mut Fleet, step: &'s Step) -> Checked<Option<Scene<'f, 's>>> {
        let (name, local) = step.place.split_once('/').map_or((&step.place[..], None), |(a, b)| (a, Some(b)));
        let names_peer = matches!(step.action.words, [Slot::Van | Slot::Depot | Slot::Machine]);
        let peer = if names_peer { &step.words[0] } else { name };
        if !fleet.wake(name)? || !fleet.wake(peer)? {
            return Ok(None);
        }
        let branch = local.unwrap_or(fleet.machines[name].replica.default_branch()).into();
        let mut scene = Scene { fleet, step, name, branch, peer };
        if !scene.fleet.machines[name].notebooks.contains_key(&scene.branch) {
            super::branches::fork(&mut scene)?;
        }
        // A raw copy seals the saves that it came with at its first write, which may then meet a conflict.
        if step.action.place == Slot::Branch && scene.notebook().is_copied {
            scene.seal_errand(Vec::new())?;
            // An undone merge alone makes no commit yet.
            scene.notebook().is_copied = false;
        }
        if step.action.place == Slot::Branch {
            scene.note_sealed_texts()?;
        }
        Ok(Some(scene))
    }

    /// Any step may save a key, and a later one may take that back.
    fn note_sealed_texts(&mut self) -> Checked {
        let (snapshot, notebook) = (self.handle()?.snapshot()?, self.notebook());
        for key in KEYS {
            if *notebook.shows(key) == notebook.sealed[key] && !notebook.sealed[key].is_conflict() {
                notebook.sealed_texts.insert(key, snapshot.get(key)?);
            }
        }
        Ok(())
    }

    pub fn machine(&mut self) -> &mut Machine {
        self.fleet.machines.get_mut(self.name).expect("the machine is awake")
    }

    pub fn replica(&self) -> Replica {
        self.fleet.machines[self.name].replica.clone()
    }

    pub fn handle(&self) -> Checked<Branch> {
        Ok(self.replica().branch(&self.branch)?)
    }

    pub fn notebook(&mut self) -> &mut Notebook {
        let branch = self.branch.clone();
        self.machine().notebooks.get_mut(&branch).expect("the branch has been made")
    }

    pub fn word(&self, slot: Slot) -> &'s str {
        let position = self.step.action.words.iter().position(|it| *it == slot);
        &self.step.words[position.expect("the action has such a word")]
    }

    pub fn key(&self) -> &'static str {
        known_key(self.word(Slot::Key).as_bytes())
    }

    pub fn value(&mut self) -> Value {
        let (key, word) = (self.key(), self.word(Slot::Value));
        Value::spelled(word, self.notebook().shows(key).last())
    }

    /// The edit that saves the value. A save that changes nothing, or cancels the saves before it, keeps the text too.
    pub fn edit(&mut self, key: &'static str, value: &Value) -> Checked<larchdb::Edit> {
        let state = self.handle()?.snapshot()?.state(key)?;
        let respells = self.fleet.start == Start::Spellings && self.name.contains(['2', '4']);
        let sealed = self.notebook().sealed_texts.get(key).cloned();
        let shown = (!state.is_conflict()).then(|| state.value().cloned());
        let known = shown.into_iter().chain(sealed).find(|text| Value::read(text.as_ref()) == *value);
        let fresh = || if respells { value.respelt() } else { value.stored() };
        Ok(larchdb::Edit { key: key.into(), value: known.unwrap_or_else(fresh) })
    }

    /// A value for each key.
    pub fn values(&mut self) -> Vec<(&'static str, Value)> {
        let step = self.step;
        let notebook = self.notebook();
        KEYS.into_iter()
            .zip(&step.words)
            .map(|(key, word)| (key, Value::spelled(word, notebook.shows(key).last())))
            .collect()
    }

    pub fn number(&self) -> usize {
        self.word(Slot::Number).parse().expect("the step was checked")
    }

    /// The commit that the step's number names, counting back among those of the branch that wrote a value.
    pub fn commit(&self) -> Option<(CommitId, Vec<Deed>)> {
        let (witness, sight) =
            (&self.fleet.witness, &self.fleet.machines[self.name].notebooks[&self.branch].sight);
        let held = witness.commits.iter().rev().filter(|id| sight.holds(id));
        let writers = held.map(|&id| (id, Vec::from_iter(witness.oracle.writes_of(id).cloned())));
        writers.filter(|(_, deeds)| !deeds.is_empty()).nth(self.number())
    }

    /// Seals deeds that do not fold with saves, unless the command has done so itself.
    pub fn seal_errand(&mut self, deeds: Vec<Deed>) -> Checked {
        self.notebook().errand = deeds;
        self.handle()?.commit("")?;
        self.observe()
    }

    /// Whether this is the refusal of a save of a guess, on a van that lacks a withdrawn write to that key. It then
    /// need not know any other value of the key, and cannot record the save.
    pub fn cannot_restate(&self, Violation { fault, detail }: &Violation) -> bool {
        let (machine, oracle) = (&self.fleet.machines[self.name], &self.fleet.witness.oracle);
        let lacks_a_write = |key: &str| {
            let pending = &machine.notebooks[&self.branch].sight.pending;
            oracle.withdrawn_by(pending, key.as_bytes()).iter().any(|id| !machine.holds(id))
        };
        let mut named =
            KEYS.into_iter().filter(|key| detail.contains(&format!("{key:?} is provisional until")));
        *fault == Fault::Failed && !machine.is_depot() && named.any(lacks_a_write)
    }

    /// Reads both machines, and judges them.
    pub fn observe(&mut self) -> Checked {
        let Fleet { machines, witness, .. } = &mut *self.fleet;
        let mut involved =
            Vec::from_iter(machines.iter_mut().filter(|(it, _)| *it == self.name || *it == self.peer));
        involved.iter_mut().try_for_each(|(_, machine)| witness.read_branches(machine))?;
        involved.iter_mut().try_for_each(|(_, machine)| witness.judge(machine))
    }
}

pub fn known_key(key: &[u8]) -> &'static str {
    KEYS.into_iter().find(|it| it.as_bytes() == key).expect("steps name only these keys")
}
