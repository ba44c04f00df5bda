//! What a seed decides, and the order of a run.

use std::time::Duration;

use larch_model::oracle::Grain;
use larch_workload::Random;
use larchdb::Limits;
use larchdb::{Edit, Goal, Role};
use tokio::time::sleep;

use crate::crew::Task;
use crate::episodes::{Episode, MOST_BYTES};
use crate::faults::Fault;
use crate::machine::Machine;
use crate::violation::Problem;
use crate::world::{Shared, World};
use crate::{jobs, settle, trace};

const MOST_DEPOTS: usize = 4;
const MOST_VANS: usize = 7;

/// How often each is chosen, relative to the others.
const TASKS: [(Task, usize); 15] = [
    (Task::Save, 16),
    (Task::Commit, 4),
    (Task::Resolve, 3),
    (Task::Undo, 2),
    (Task::Revert, 2),
    (Task::Pick, 1),
    (Task::Import, 2),
    (Task::SwitchFields, 1),
    (Task::Branch, 2),
    (Task::DeleteBranch, 1),
    (Task::MergeLocal, 4),
    (Task::MergeCrew, 5),
    (Task::MergeMain, 1),
    (Task::Integrate, 3),
    (Task::Collect, 4),
];
const FAULTS: [(Fault, usize); 22] = [
    (Fault::Cut, 3),
    (Fault::Alter, 1),
    (Fault::Split, 3),
    (Fault::Pause, 2),
    (Fault::PausedLinks, 2),
    (Fault::Slow, 2),
    (Fault::Kill, 2),
    (Fault::Power, 3),
    (Fault::FailedWrite, 3),
    (Fault::FullDisk, 2),
    (Fault::Clock, 3),
    (Fault::RestoreVan, 3),
    (Fault::RestoreDepot, 2),
    (Fault::EmptyDisk, 1),
    (Fault::Revoke, 1),
    (Fault::Retire, 1),
    (Fault::Rekey, 3),
    (Fault::Feud, 3),
    (Fault::LoseHead, 1),
    (Fault::HastyWriteOff, 3),
    (Fault::SickDisk, 2),
    (Fault::DepotsApart, 1),
];

/// Each seed leaves out some tasks and faults, because one that is always there hides the bugs of others.
#[derive(Debug, Default)]
pub struct Plan {
    pub depots: u64,
    pub vans: u64,
    pub serving_vans_in_four: u64,
    pub remote_vans_in_three: u64,
    pub most_extra_links: u64,
    /// Whether every van lists all the depots in order, in place of choosing at random.
    pub first_depots_first: bool,
    /// Whether each machine keeps the [addresses](World::addresses) that it starts with.
    pub has_fixed_addresses: bool,
    pub imported_keys: u64,
    pub hot_keys: u64,
    pub has_large_values: bool,
    pub merges_fields: bool,
    /// Whether depots go on to switch that off and on.
    pub switches_fields: bool,
    pub carries_bundles: bool,
    /// Whether every disk is held to the [standing rule of custody](crate::custody).
    pub follows_copies: bool,
    /// Whether a full disk may give copies up without waiting to see if it stays so.
    pub drops_copies_at_once: bool,
    pub slow_jobs_in_sixteen: u64,
    pub episode: Option<Episode>,
    /// Whether its megabytes may meet the thinnest links, which earns the fleet more time.
    pub is_episode_slow: bool,
    pub actions: u64,
    pub longest_gap_ms: u64,
    pub tasks: Vec<Task>,
    pub faults: Vec<Fault>,
}

impl Plan {
    pub fn new(random: &mut Random) -> Plan {
        fn some<T: Copy>(random: &mut Random, all: &[(T, usize)], in_four: u64) -> Vec<T> {
            let kept = all.iter().filter(|_| random.below(4) < in_four);
            kept.flat_map(|&(item, weight)| std::iter::repeat_n(item, weight)).collect()
        }
        let faults_in_four = 1 + random.below(3);
        let merges_fields = random.below(4) == 0;
        let mut plan = Plan {
            has_fixed_addresses: false,
            depots: random.pick(&[1, 2, 2, 3]),
            vans: random.pick(&[2, 2, 2, 3, 3, 4, 5, 6]),
            serving_vans_in_four: random.pick(&[1, 3, 3, 4]),
            remote_vans_in_three: 1,
            most_extra_links: random.below(3),
            first_depots_first: false,
            imported_keys: random.pick(&[0, 0, 3, 3, 3, 3, 3, 120]),
            hot_keys: 1 + random.below(5),
            has_large_values: random.below(8) == 0,
            merges_fields,
            switches_fields: merges_fields && random.below(3) == 0,
            carries_bundles: random.below(3) == 0,
            follows_copies: false,
            drops_copies_at_once: false,
            slow_jobs_in_sixteen: random.pick(&[0, 1, 2, 6]),
            episode: None,
            is_episode_slow: false,
            actions: 20 + random.below(60),
            longest_gap_ms: random.pick(&[300, 2000, 2000, 6000]),
            tasks: [vec![Task::Save; 4], some(random, &TASKS, 3)].concat(),
            faults: some(random, &FAULTS, faults_in_four),
        };
        // The operator here looks after one machine for each key, so twins come only where no key changes.
        let changes_keys = [Fault::EmptyDisk, Fault::Revoke, Fault::Rekey, Fault::Feud];
        if plan.faults.contains(&Fault::RestoreVan) && !changes_keys.iter().any(|it| plan.faults.contains(it))
        {
            plan.faults.extend([Fault::Twin; 3]);
        }
        let mut lot = random.clone().fork(1);
        let draw = lot.below(16);
        plan.is_episode_slow = draw == 1 && lot.below(2) == 0;
        let has_episode = draw == 0 || plan.is_episode_slow;
        let stream = (draw == 2 && lot.below(2) == 0).then_some(Episode::Stream);
        plan.beginning_with(has_episode.then(|| lot.pick(&Episode::ALL)).or(stream))
    }

    /// In bytes a second.
    pub fn thinnest_link(&self) -> u32 {
        if self.episode.is_some() && !self.is_episode_slow { 250_000 } else { 20_000 }
    }

    /// A limit on time, with what a slow episode's work needs to cross the thinnest link twice.
    pub fn allowing_for_links(&self, limit: Duration) -> Duration {
        limit
            + Duration::from_secs(if self.is_episode_slow {
                2 * MOST_BYTES / u64::from(self.thinnest_link())
            } else {
                0
            })
    }

    pub fn beginning_with(self, episode: Option<Episode>) -> Plan {
        let imported_keys = if episode == Some(Episode::FirstNight) { 0 } else { self.imported_keys };
        Plan { episode, imported_keys, ..self }
    }
}

pub async fn play(seed: u64) {
    let mut random = Random::new(seed);
    // In half of the seeds, depots pack nearly every commit, and a new one takes history in batches.
    if seed % 2 == 1 {
        Limits {
            unpacked_commits: seed / 2 % 3,
            commits_packed_at_once: 2,
            undone_at_once: 2,
            ..Limits::REAL
        }
        .simulate();
    }
    play_out(Plan::new(&mut random), random).await;
}

pub async fn play_out(plan: Plan, random: Random) {
    let actions = plan.actions;
    let act = async |world: &Shared| {
        for _ in (0..actions).take_while(|_| !trace::has_failed()) {
            let gap = world.borrow_mut().act();
            sleep(gap).await;
        }
    };
    stage(plan, random, act).await;
}

/// Forms the fleet, lets `act` work on it and harm it, and then heals it and has it settle.
pub async fn stage(plan: Plan, random: Random, act: impl AsyncFnOnce(&Shared)) {
    trace::note("phase: the fleet forms", format_args!("{plan:?}"));
    jobs::set_pace(random.clone().fork(0), plan.slow_jobs_in_sixteen);
    let world = World::new(plan, random);
    world.borrow_mut().form();
    for _ in 0..100 {
        if world.borrow().machines.iter().all(|machine| machine.is_member) {
            break;
        }
        sleep(Duration::from_millis(300)).await;
    }
    let episode = world.borrow().plan.episode;
    if let Some(episode) = episode {
        episode.play(&world).await;
    }
    world.borrow_mut().has_faults = true;
    act(&world).await;
    world.borrow_mut().heal();
    settle::settle(&world).await;
    trace::note("phase: the run ends", "");
}

impl World {
    fn form(&mut self) {
        self.history.grain = match (self.plan.merges_fields, self.plan.switches_fields) {
            (false, _) => Grain::Whole,
            (true, false) => Grain::Fields,
            (true, true) => Grain::Either,
        };
        self.found();
        self.make_recovery_key();
        if let Some(founder) = self.machines[0].replica.as_ref().filter(|_| self.plan.merges_fields) {
            self.judge(0, founder.set_merges_fields(true).map_err(Problem::from));
        }
        let rows = (0..self.plan.imported_keys).map(|n| Edit::put(format!("key-{n:03}"), format!("{n:>90}")));
        let imported = self.save(0, "main", rows.collect());
        self.judge(0, imported.map_err(Problem::from));
        (1..self.plan.depots).for_each(|_| self.enlist(Role::Depot));
        (0..self.plan.vans).for_each(|_| self.enlist(Role::Van));
    }

    /// Does one thing, and says how long to wait before the next.
    pub fn act(&mut self) -> Duration {
        if let Some(index) = self.any(Machine::is_running) {
            self.act_at(index);
        }
        self.some_time(self.plan.longest_gap_ms)
    }

    fn act_at(&mut self, index: usize) -> Option<()> {
        let restores =
            [Fault::RestoreVan, Fault::RestoreDepot].iter().any(|it| self.plan.faults.contains(it));
        match self.random.below(100) {
            0..20 => {
                let fault = self.choose(self.plan.faults.clone())?;
                self.inflict(fault)?;
            }
            20..22 if restores => self.take_backup(index)?,
            22..26 if restores => self.back_up(index),
            26 => {
                let (role, most) = self.random.pick(&[(Role::Depot, MOST_DEPOTS), (Role::Van, MOST_VANS)]);
                (self.all(|it| it.role == role).len() < most).then(|| self.enlist(role))?;
                trace::note(&format!("machine: a {role} is added late"), "");
            }
            50..58 if self.machines[index].role == Role::Van && self.machines[index].serves => {
                let goal = self.random.pick(&[Goal::Delivered, Goal::Delivered, Goal::Current]);
                self.start_wait(index, goal)?;
            }
            27..50 if !self.machines[index].serves || self.one_in(8) => {
                let peer = self.neighbour(index)?;
                self.sync(index, peer);
            }
            75.. if self.plan.carries_bundles => self.carry_bundles(index)?,
            _ => {
                let task = self.choose(self.plan.tasks.clone())?;
                let index = self.place_for(task)?;
                self.work(index, task);
            }
        }
        Some(())
    }
}
