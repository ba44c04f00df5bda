//! The whole simulated fleet, and the tasks that run on its machines.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::task::{Poll, ready};
use std::time::Duration;

use larch_trust::PublicKey;
use larch_workload::Random;
use larchdb::{CommitId, RecoveryKey, Role};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until};

use crate::bundles::Carried;
use crate::links::Connection;
use crate::machine::Machine;
use crate::model::History;
use crate::scenario::Plan;
use crate::{Check, Violation, jobs, trace};

/// Simulated time stands still while anything can run, so this many turns at one instant is a spin.
const MOST_TURNS_AT_ONCE: u32 = 20_000;

pub type Shared = Rc<RefCell<World>>;

pub struct World {
    this: Weak<RefCell<World>>,
    pub plan: Plan,
    pub random: Random,
    pub machines: Vec<Machine>,
    pub connections: Vec<Connection>,
    pub bundles: Vec<Rc<Carried>>,
    pub history: History,
    /// Each start of a depot: which one, how often its disk had been lost, and the commits of its mainline.
    pub depot_starts: Vec<((usize, u64), crate::model::Commits)>,
    /// In a run with devices, this takes the place of `history`.
    pub among_devices: Option<crate::devices::Record>,
    pub started: Instant,
    /// When a head last moved anywhere.
    pub progressed: Instant,
    /// Until then, machines on different sides cannot reach each other.
    pub split_until: Instant,
    /// Until then, no depot can reach another.
    pub depots_apart_until: Instant,
    pub has_faults: bool,
    /// Whether a depot has been restored, emptied or retired.
    pub has_lost_a_depot: bool,
    /// Whether a key has been replaced, or revoked by a thief. A survivor may then be refused for a while.
    pub has_changed_keys: bool,
    pub recovery_key: Option<RecoveryKey>,
    /// The keys that a thief revoked.
    pub struck: BTreeSet<PublicKey>,
    /// The keys that each ruling left out at its depot. It may let in any other.
    pub rulings: Vec<BTreeSet<PublicKey>>,
    /// Whether a thief has struck since the last ruling.
    pub owes_ruling: bool,
    /// The barred commits that the operator has let in.
    pub accepted: BTreeSet<CommitId>,
    pub attached: Vec<crate::attachments::Attached>,
    turns: (Instant, u32),
}

impl World {
    pub fn new(plan: Plan, random: Random) -> Shared {
        let now = Instant::now();
        Rc::new_cyclic(|this| {
            RefCell::new(World {
                this: this.clone(),
                plan,
                random,
                machines: Vec::new(),
                connections: Vec::new(),
                bundles: Vec::new(),
                history: History::default(),
                depot_starts: Vec::new(),
                among_devices: None,
                started: now,
                progressed: now,
                split_until: now,
                depots_apart_until: now,
                has_faults: false,
                has_lost_a_depot: false,
                has_changed_keys: false,
                recovery_key: None,
                struck: BTreeSet::new(),
                rulings: Vec::new(),
                owes_ruling: false,
                accepted: BTreeSet::new(),
                attached: Vec::new(),
                turns: (now, 0),
            })
        })
    }

    pub fn shared(&self) -> Shared {
        self.this.upgrade().expect("the world is reached only through its handle")
    }

    pub fn one_in(&mut self, count: u64) -> bool {
        self.random.below(count) == 0
    }

    /// Any length up to `most` milliseconds, with short ones as likely as long ones.
    pub fn some_time(&mut self, most: u64) -> Duration {
        let scale = most >> self.random.below(7);
        Duration::from_millis(self.random.below(scale + 1))
    }

    pub fn choose<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let choices = Vec::from_iter(choices);
        let position = self.random.below(choices.len() as u64) as usize;
        choices.into_iter().nth(position)
    }

    pub fn all(&self, test: impl Fn(&Machine) -> bool) -> Vec<usize> {
        (0..self.machines.len()).filter(|&index| test(&self.machines[index])).collect()
    }

    pub fn any(&mut self, test: impl Fn(&Machine) -> bool) -> Option<usize> {
        self.choose(self.all(test))
    }

    pub fn any_working_depot(&mut self) -> Option<usize> {
        self.any(|it| it.role == Role::Depot && !it.has_left && it.is_running())
    }

    pub fn after(&self, delay: Duration, action: impl FnOnce(&mut World) + 'static) {
        let world = self.shared();
        spawn_local(async move {
            sleep(delay).await;
            action(&mut world.borrow_mut());
        });
    }

    /// Runs `task` on a machine. It stops with the machine, and the machine is audited after its every turn.
    pub fn spawn_on(&mut self, index: usize, task: impl Future<Output = ()> + 'static) {
        let world = self.shared();
        let handle = spawn_local(async move {
            let (mut task, mut pause) = (pin!(task), pin!(None));
            let take_turn = poll_fn(|context| {
                let Some(paused_until) = world.borrow_mut().begin_turn(index) else { return Poll::Pending };
                if paused_until > Instant::now() {
                    pause.set(Some(sleep_until(paused_until)));
                    ready!(pause.as_mut().as_pin_mut().map_or(Poll::Ready(()), |it| it.poll(context)));
                }
                let outcome = task.as_mut().poll(context);
                world.borrow_mut().end_turn(index, "syncing");
                trace::speak_as("");
                jobs::set_disk(false, None);
                outcome
            });
            take_turn.await;
        });
        let tasks = &mut self.machines[index].tasks;
        tasks.retain(|task| !task.is_finished());
        tasks.push(handle);
    }

    /// When the machine's pause ends, or `None` if the run is over.
    fn begin_turn(&mut self, index: usize) -> Option<Instant> {
        let (now, machine) = (Instant::now(), &self.machines[index]);
        self.turns = (now, if self.turns.0 == now { self.turns.1 + 1 } else { 0 });
        if self.turns.1 > MOST_TURNS_AT_ONCE {
            trace::violate(Violation { check: Check::GoesQuiet, detail: format!("{} spins", machine.name) });
        }
        trace::speak_as(&machine.name);
        jobs::set_disk(now < machine.slow_until, machine.sick_disk.clone());
        (!trace::has_failed()).then_some(machine.paused_until)
    }
}
