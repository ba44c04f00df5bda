//! The machines of one history: how they start, take a step, and bring all their work together at the end.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use itertools::Itertools;
use larchdb::{CommitId, Role};

use crate::actions::Scene;
use crate::history::{Start, Step};
use crate::machine::{Clock, Image, Machine};
use crate::notebook::Notebooks;
use crate::oracle::Commits;
use crate::violation::Checked;
use crate::witness::{Witness, open_notebook, show};
use crate::{Fault, Sides, Violation};

pub const VANS: [&str; 4] = ["v1", "v2", "v3", "v4"];
pub const DEPOTS: [&str; 3] = ["d1", "d2", "d3"];
/// After a machine's name: a copy of it, which is in use too.
pub const TWIN: char = '+';
/// A depot that hears nothing until the end, and so merges everything in steps of its own.
const LATE_DEPOT: &str = "d9";
/// Enough for a lost commit to be missed, sought, written off, and for the result to spread.
const MOST_ROUNDS: usize = 6;

/// The fleet before the first step. Founding it takes longer than playing a history, so histories copy it.
struct Template {
    images: BTreeMap<&'static str, (Image, Notebooks)>,
    witness: Witness,
}

thread_local!(static TEMPLATES: RefCell<[Option<Rc<Template>>; 4]> = RefCell::default());

pub struct Fleet {
    pub start: Start,
    template: Option<Rc<Template>>,
    /// Only those that a step has named.
    pub machines: BTreeMap<String, Machine>,
    pub witness: Witness,
    pub clock: Clock,
    is_verbose: bool,
}

impl Fleet {
    pub fn new(start: Start, is_verbose: bool) -> Fleet {
        let template = TEMPLATES.with_borrow_mut(|all| {
            let found = || Rc::new(Fleet::found(start).expect("a fleet can be founded"));
            all[start as usize].get_or_insert_with(found).clone()
        });
        let fleet = Fleet {
            witness: template.witness.clone(),
            template: Some(template),
            is_verbose,
            start,
            ..Fleet::empty()
        };
        fleet.clock.tick(1000);
        fleet
    }

    fn empty() -> Fleet {
        let (machines, witness, clock) = Default::default();
        Fleet { start: Start::Letters, template: None, machines, witness, clock, is_verbose: false }
    }

    fn found(start: Start) -> Checked<Template> {
        let mut fleet = Fleet::empty();
        let founder = Machine::found(DEPOTS[0], &fleet.clock)?;
        fleet.add(founder)?;
        let steps = match start {
            Start::Letters => &["d1 put k A"][..],
            Start::Records => &["d1 put k Axp"],
            Start::Fields | Start::Spellings => &["d1 fields on", "d1 put k Axp"],
        };
        steps.iter().chain(&["d1 integrate"]).try_for_each(|step| fleet.say(step))?;
        let names = DEPOTS.into_iter().chain([LATE_DEPOT]).chain(VANS);
        for name in names.clone().skip(1) {
            let role = if VANS.contains(&name) { Role::Van } else { Role::Depot };
            fleet.add(fleet.machines[DEPOTS[0]].enlist(name, role, &fleet.clock)?)?;
        }
        // Everybody hears of those who joined later.
        names.clone().skip(1).try_for_each(|name| fleet.say(&format!("{name} sync d1")))?;
        let image = |name| (name, (fleet.machines[name].image(), fleet.machines[name].notebooks.clone()));
        Ok(Template { images: names.map(image).collect(), witness: fleet.witness })
    }

    fn add(&mut self, mut machine: Machine) -> Checked {
        let (replica, home) = (&machine.replica, machine.replica.default_branch());
        machine.notebooks.insert(home.into(), open_notebook(replica, home)?);
        self.machines.insert(replica.name().into(), machine);
        Ok(())
    }

    /// Starts the machine if no step has named it yet. False for a twin that nobody has made.
    pub fn wake(&mut self, name: &str) -> Checked<bool> {
        let image = self.template.as_ref().and_then(|template| template.images.get(name));
        if let Some((image, notebooks)) = image.filter(|_| !self.machines.contains_key(name)) {
            self.machines.insert(name.into(), Machine::open(image, notebooks.clone(), &self.clock)?);
        }
        Ok(self.machines.contains_key(name))
    }

    /// Takes one step, judges the machines that it involves, and says whether it did anything.
    pub fn take(&mut self, step: &Step) -> Checked<bool> {
        self.clock.tick(1);
        let Some(mut scene) = Scene::new(self, step)? else { return Ok(false) };
        let outcome = (step.action.run)(&mut scene)
            .or_else(|refusal| if scene.cannot_restate(&refusal) { Ok(false) } else { Err(refusal) })
            .and_then(|has_acted| scene.observe().map(|()| has_acted));
        let (name, peer, branch) = (scene.name, scene.peer, scene.branch);
        for name in [name, peer].into_iter().filter(|_| outcome.is_ok()) {
            if let Some(depot) = self.machines.get_mut(name).filter(|it| it.is_depot())
                && depot.diary.note(&depot.replica, self.clock.now())?
            {
                let own = depot.replica.name().to_owned();
                let copies =
                    self.machines.iter_mut().filter(|it| *it.0 != name && it.1.replica.name() == own);
                copies.for_each(|(_, copy)| copy.diary.steps_of_copies.push(self.clock.now()));
            }
        }
        if self.is_verbose {
            let shown = self.machines[name].notebooks.get(&branch).map(|it| show(&it.contents()));
            let remark = if outcome == Ok(false) { "(idle)" } else { "" };
            println!("  {:24} {} {remark}", step.to_string(), shown.unwrap_or_default());
        }
        outcome.map_err(|Violation { fault, detail }| fault.with(format_args!("{detail} (at `{step}`)")))
    }

    fn say(&mut self, step: &str) -> Checked {
        self.take(&step.parse().expect("the step is well formed")).map(drop)
    }

    /// Has every machine deliver its work, with an operator who writes off only what nobody holds.
    pub fn finish(&mut self) -> Checked<BTreeMap<String, Sides>> {
        self.wake(DEPOTS[0])?;
        let names = self.machines.keys().cloned().collect_vec();
        let (depots, vans): (Vec<_>, Vec<_>) = names.iter().partition(|name| self.machines[*name].is_depot());
        self.wake(LATE_DEPOT)?;
        self.let_all_back_in(&names)?;
        let entrusted = self.machines.values().flat_map(|machine| &machine.entrusted);
        let mut owed: Commits = entrusted.filter(|id| !self.witness.has_spread(id)).copied().collect();
        let mut behind = names.clone();
        for round in 0..MOST_ROUNDS {
            // A van waits a while before it reports a mainline that no depot has.
            self.clock.tick(3600);
            for van in vans.iter().filter(|van| behind.contains(van)) {
                self.say(&format!("{van} sync d1"))?;
            }
            for depot in depots.iter().chain(depots.iter().rev().skip(1)) {
                self.say(&format!("{depot} sync {LATE_DEPOT}"))?;
                self.say(&format!("{depot} integrate"))?;
            }
            self.say(&format!("{LATE_DEPOT} integrate"))?;
            for machine in self.machines.values() {
                let home = &machine.notebooks[machine.replica.default_branch()];
                owed.extend(home.sight.all().filter(|id| machine.holds(id)));
            }
            behind = self.unsettled(&owed)?;
            if behind.is_empty() {
                let is_open = |it: &Machine| it.notebooks[it.replica.default_branch()].stint.is_open();
                Fault::Stuck.unless(!self.machines.values().any(is_open), || {
                    "no commit tells of work that was taken back".into()
                })?;
                self.machines.values().try_for_each(|it| it.diary.check(&it.replica))?;
                let (_, contents) = self.witness.mainline(&self.machines[DEPOTS[0]])?;
                return Ok(contents.iter().map(|(key, sides)| (key.to_string(), sides.clone())).collect());
            }
            let mut lost = self.machines[DEPOTS[0]].awaited()?;
            lost.retain(|id| self.machines.values().all(|machine| !machine.holds(id)));
            if round > 0 && !lost.is_empty() {
                self.say("d1 write-off")?;
            }
            if round > 0 {
                self.accept_stranded()?;
            }
        }
        Err(Fault::Stuck.with(format_args!("{} never settled", behind.join(", "))))
    }

    /// The operator rules at the one depot whose key no step has touched, and gives a new key to each machine whose
    /// own is spent. From then on nobody may be refused.
    fn let_all_back_in(&mut self, names: &[String]) -> Checked {
        if self.witness.keys.are_untouched() {
            return Ok(());
        }
        // Only a ruling that was made after everybody was heard settles everything, and it takes a round to spread.
        let mut was_calm = false;
        for _ in 0..=MOST_ROUNDS {
            let before = self.machines[LATE_DEPOT].members(|it| !it.revoked)?;
            let mut is_calm = true;
            for name in names {
                if self.witness.keys.spent.contains(&self.machines[name].key()) {
                    self.say(&format!("{name} rekey {LATE_DEPOT}"))?;
                }
                is_calm &= self.take(&format!("{name} sync {LATE_DEPOT}").parse().expect("it is a step"))?;
            }
            let is_calm = is_calm && before == self.machines[LATE_DEPOT].members(|it| !it.revoked)?;
            if is_calm && was_calm {
                self.witness.keys.revoked.clear();
                return Ok(());
            }
            if !self.witness.keys.revoked.is_empty() {
                self.say(&format!("{LATE_DEPOT} recover"))?;
            }
            was_calm = is_calm;
        }
        Err(Fault::Stuck.with("the recovery key and new keys did not let every machine back in"))
    }

    /// Accepts the commits that a spent key signed, unless their author took them along to its new key.
    fn accept_stranded(&mut self) -> Checked {
        let (depot, keys) = (&self.machines[DEPOTS[0]], &self.witness.keys);
        let members = depot.replica.members()?;
        let has_spent_key = |name| {
            members.iter().any(|it| it.name == name && keys.spent.iter().any(|key| key.to_string() == it.key))
        };
        let is_carried = |id| self.machines.values().any(|machine| machine.carried_over.contains(&id));
        let barred = depot.replica.membership()?.barred.into_iter();
        let stranded = barred.filter(|it| has_spent_key(it.author.clone()) && !is_carried(it.id));
        let stranded = stranded.map(|it| it.id).collect_vec();
        if !stranded.is_empty() {
            // A date names one mainline, so no two steps share a second.
            self.clock.tick(1);
            depot.replica.accept(&stranded)?;
            self.say("d1 integrate")?;
        }
        Ok(())
    }

    /// The machines that have work which the first depot lacks, and the depots that differ from it.
    fn unsettled(&self, owed: &Commits) -> Checked<Vec<String>> {
        let (merged, _) = self.witness.mainline(&self.machines[DEPOTS[0]])?;
        let is_done = |id: &CommitId| {
            merged.contains(id) || (self.witness.written_off.contains(id) && !owed.contains(id))
        };
        let mut behind = Vec::new();
        for (name, machine) in &self.machines {
            let home = &machine.notebooks[machine.replica.default_branch()];
            if !home.sight.all().all(is_done)
                || (machine.is_depot() && self.witness.mainline(machine)?.0 != *merged)
            {
                behind.push(name.clone());
            }
        }
        Ok(behind)
    }
}
