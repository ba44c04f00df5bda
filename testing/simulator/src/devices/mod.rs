//! Fleets with devices, whose ranges change while everything else goes wrong.
//!
//! A device's log lists only its own commits, so the usual audit cannot follow it. Here every value is written once, and
//! [`Writes`] judges the end from what each crew saw. Each device is held to the mainline that it names all along.

mod audit;
mod bundles;
mod crew;
#[cfg(test)]
mod lessons;
mod settle;
mod writes;

use std::collections::BTreeMap;
use std::time::Duration;

use larch_workload::Random;
use larchdb::{Access, Coverage, KeyRange, MainlineId, Role};
use tokio::time::sleep;

use self::writes::{Contents, Writes};
use crate::faults::Fault;
use crate::machine::Machine;
use crate::scenario::Plan;
use crate::world::{Shared, World};
use crate::{jobs, trace};

const DISTRICTS: u64 = 5;

const FAULTS: [Fault; 12] = [
    Fault::Cut,
    Fault::Split,
    Fault::Pause,
    Fault::PausedLinks,
    Fault::Slow,
    Fault::Kill,
    Fault::Power,
    Fault::FailedWrite,
    Fault::FullDisk,
    Fault::Clock,
    Fault::SickDisk,
    Fault::DepotsApart,
];

/// How a machine is cloned, if it is a device.
#[derive(Clone, Debug)]
pub struct Device {
    pub first_keys: Coverage,
    pub access: Access,
    /// Whether it goes on to become a full van.
    pub widens: bool,
}

/// What the run knows, in place of the usual model.
#[derive(Default)]
pub struct Record {
    writes: Writes,
    /// As full replicas have held them.
    mainlines: BTreeMap<MainlineId, Contents>,
    /// How many disks the depots had lost when each was first read.
    losses_before: BTreeMap<MainlineId, u64>,
    /// The depots that were seen with each before any further loss, and how many disks each had lost by then.
    keepers: BTreeMap<MainlineId, BTreeMap<usize, u64>>,
    /// What devices have held of mainlines that have yet to be read.
    unjudged: BTreeMap<MainlineId, Vec<(Coverage, Contents)>>,
}

pub async fn play(seed: u64) {
    let mut random = Random::new(seed);
    // A commit that only a lost depot and a lost device had is lost, so a seed loses one kind of disk at most.
    let losses = random.pick(&[None, Some(Fault::RestoreDepot), Some(Fault::RestoreVan)]);
    let mut faults = Vec::from_iter(FAULTS.into_iter().filter(|_| random.below(2) == 0));
    faults.extend([losses; 2].into_iter().flatten());
    let plan = Plan {
        depots: random.pick(&[1, 2, 2, 3]),
        vans: random.pick(&[0, 1, 1, 2]),
        serving_vans_in_four: 3,
        has_fixed_addresses: true,
        imported_keys: random.pick(&[2, 2, 30]),
        hot_keys: 1 + random.below(3),
        slow_jobs_in_sixteen: random.pick(&[0, 1, 2, 6]),
        actions: 30 + random.below(70),
        longest_gap_ms: random.pick(&[300, 2000, 6000, 20_000]),
        carries_bundles: random.below(2) == 0,
        faults,
        ..Plan::default()
    };
    let (actions, devices) = (plan.actions, 1 + random.below(3));
    let world = form(plan, random).await;
    (0..devices).for_each(|_| world.borrow_mut().enlist_device());
    until_all_have_joined(&world).await;
    world.borrow_mut().has_faults = true;
    for _ in (0..actions).take_while(|_| !trace::has_failed()) {
        let gap = {
            let world = &mut *world.borrow_mut();
            world.act_among_devices();
            world.some_time(world.plan.longest_gap_ms)
        };
        sleep(gap).await;
    }
    world.borrow_mut().heal();
    settle::settle(&world).await;
    trace::note("phase: the run ends", "");
}

/// The depots and the vans.
async fn form(plan: Plan, random: Random) -> Shared {
    trace::note("phase: the fleet forms", format_args!("{plan:?}"));
    jobs::set_pace(random.clone().fork(0), plan.slow_jobs_in_sixteen);
    let world = World::new(plan, random);
    world.borrow_mut().form_without_devices();
    until_all_have_joined(&world).await;
    world
}

async fn until_all_have_joined(world: &Shared) {
    while !trace::has_failed() && !world.borrow().machines.iter().all(|machine| machine.is_member) {
        sleep(Duration::from_millis(300)).await;
    }
}

fn key(district: u64, number: u64) -> String {
    format!("{district}/{number:02}")
}

impl World {
    fn form_without_devices(&mut self) {
        self.among_devices = Some(Record::default());
        self.found();
        self.import_districts();
        (1..self.plan.depots).for_each(|_| self.enlist(Role::Depot));
        (0..self.plan.vans).for_each(|_| self.enlist(Role::Van));
    }

    fn enlist_device(&mut self) {
        let first_keys = self.some_ranges().union(&self.some_ranges());
        let (limit, kind) = (first_keys.union(&self.some_ranges()), self.random.below(6));
        let access = Access { only: (kind == 0).then_some(limit), is_read_only: false };
        let serves = kind == 1 || !self.one_in(3);
        self.add_device(Device { first_keys, access, widens: kind == 1 }, serves, false);
    }

    fn add_device(&mut self, device: Device, serves: bool, is_remote: bool) {
        trace::note("machine: a device is added", format_args!("{device:?}"));
        let name = format!("device-{}", self.all(|it| it.device.is_some()).len() + 1);
        let mut machine = Machine::new(name, Role::Van, serves, is_remote);
        machine.device = Some(device);
        self.machines.push(machine);
        self.boot(self.machines.len() - 1);
    }

    /// A district, or the keys between two that crews fight over.
    fn some_ranges(&mut self) -> Coverage {
        let district = self.random.below(DISTRICTS);
        match self.random.below(3) {
            0 => KeyRange::from(key(district, 1)..key(district + 1, 1)).into(),
            _ => KeyRange::prefix(format!("{district}/").as_bytes()).into(),
        }
    }

    fn act_among_devices(&mut self) -> Option<()> {
        let only_devices = self.one_in(2);
        let index = self.any(|it| it.is_running() && (it.device.is_some() || !only_devices))?;
        match self.random.below(100) {
            0..15 => {
                let fault = self.choose(self.plan.faults.clone())?;
                self.inflict(fault)?;
            }
            15..18 => self.back_up(index),
            18 if self.all(|it| it.device.is_some()).len() < 4 => self.enlist_device(),
            19..40 if !self.machines[index].serves || self.one_in(6) => {
                let peer = self.any(|it| it.serves && it.device.is_none()).filter(|&it| it != index)?;
                self.sync(index, peer);
            }
            40..55 if self.plan.carries_bundles && self.machines[index].device.is_some() => {
                self.begin_round_by_file(index)?
            }
            _ if self.machines[index].role == Role::Van => self.work_among_devices(index),
            _ => self.collect_among_devices(index),
        }
        Some(())
    }
}
