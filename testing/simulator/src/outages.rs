//! Nights during which one fault lasts: a disk hangs or fails, or the depots are cut off from each other.
//!
//! Every machine has fixed addresses, as an operator would give them, and they leave each sound van a sound route.
//! So the night must end while the fault lasts, with no operator.

use std::time::Duration;

use itertools::Itertools;
use larch_workload::Random;
use larchdb::{Edit, Role};
use tokio::time::{Instant, sleep};

use crate::crew::Task;
use crate::machine::Machine;
use crate::scenario::{Plan, stage};
use crate::sick_disks::Sickness;
use crate::wire::Break;
use crate::world::{Shared, World};
use crate::{Check, Violation, trace};

/// Several of the product's longest waits in a row, and a day's work over the thinnest link.
const ENDS_WITHIN: Duration = Duration::from_secs(600);
pub const ALL_NIGHT: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug)]
enum Outage {
    Disk(Role, Sickness),
    DepotsApart,
}

pub async fn play(seed: u64) {
    let mut random = Random::new(seed);
    let sickness = random.pick(&Sickness::ALL);
    let [depot, van] = [Role::Depot, Role::Van].map(|role| Outage::Disk(role, sickness));
    let outage = random.pick(&[depot, depot, van, Outage::DepotsApart]);
    let plan = Plan {
        depots: random.pick(&[2, 2, 3]),
        vans: random.pick(&[2, 3, 3, 4, 5]),
        serving_vans_in_four: 4,
        remote_vans_in_three: 2,
        has_fixed_addresses: true,
        imported_keys: 3,
        slow_jobs_in_sixteen: random.pick(&[0, 0, 2]),
        ..Plan::default()
    };
    stage(plan, random, async |world| _ = outage.play(world).await).await;
}

impl Outage {
    async fn play(self, world: &Shared) -> Option<()> {
        let vans = world.borrow().all(|it| it.role == Role::Van);
        until(world, |it| {
            (!it.machines.iter().all(Machine::is_running)).then(|| "a clone has not ended".into())
        })
        .await?;
        // Some vans are in the field, and so fall behind by steps that rewrite the same keys.
        for &van in &vans {
            let world = &mut *world.borrow_mut();
            world.one_in(2).then(|| world.stop(van, Break::Reset));
        }
        work_on(world, None).await;
        let sick = self.begin(&mut world.borrow_mut());
        work_on(world, sick).await;

        let sound = vans.into_iter().filter(|&van| Some(van) != sick).collect_vec();
        for &van in &sound {
            let gap = world.borrow_mut().come_home(van);
            sleep(gap).await;
        }
        // Depots that are apart cannot bring one van another's work.
        let due =
            sound.iter().cartesian_product(&sound).filter(|(van, author)| van == author || sick.is_some());
        until(world, |it| {
            let (&van, &author) = due.clone().find(|(van, author)| !it.has_day_of(**van, **author))?;
            let [van, author] = [van, author].map(|index| &it.machines[index].name);
            Some(format!("{van}'s mainline lacks the work of {author}, in {self:?}"))
        })
        .await?;
        trace::note(&format!("phase: a night ends in {self:?}"), "");
        Some(())
    }

    /// Gives the machine whose disk is sick.
    fn begin(self, world: &mut World) -> Option<usize> {
        let Outage::Disk(role, sickness) = self else {
            world.part_depots(ALL_NIGHT);
            return None;
        };
        let index = world.any(|it| it.role == role)?;
        world.boot(index);
        world.sicken(index, sickness, ALL_NIGHT);
        Some(index)
    }
}

/// Up to three commits. Until the outage a depot makes none, or the only copy of one could be on the sick disk.
async fn work_on(world: &Shared, sick: Option<usize>) {
    let commits = world.borrow_mut().random.below(4);
    for _ in 0..commits {
        let gap = {
            let world = &mut *world.borrow_mut();
            let has_begun = sick.is_some() || world.are_depots_apart();
            let authors = world.all(|it| it.is_running() && (it.role == Role::Van || has_begun));
            world
                .choose(authors.into_iter().filter(|&it| Some(it) != sick))
                .inspect(|&it| world.commit_a_day(it));
            world.some_time(60_000)
        };
        sleep(gap).await;
    }
}

pub async fn until(world: &Shared, unfinished: impl Fn(&World) -> Option<String>) -> Option<()> {
    let started = Instant::now();
    while let Some(detail) = { unfinished(&world.borrow()) } {
        if started.elapsed() > ENDS_WITHIN {
            trace::note("phase: the fleet stalls", world.borrow().describe());
            trace::violate(Violation { check: Check::NightsEnd, detail });
        }
        (!trace::has_failed()).then_some(())?;
        sleep(Duration::from_secs(1)).await;
    }
    Some(())
}

impl World {
    /// For each of the machine's links, the alternatives in order. A van has every depot, or else two earlier vans.
    pub fn addresses(&mut self, index: usize) -> Vec<Vec<usize>> {
        let mut earlier = |role| {
            let found = self
                .all(|it| it.role == role && it.device.is_none())
                .into_iter()
                .filter(|&other| other < index);
            found.sorted_by_cached_key(|_| self.random.bits()).collect_vec()
        };
        let (depots, vans) = (earlier(Role::Depot), earlier(Role::Van));
        let each = |peers: &[usize]| peers.iter().map(|&peer| vec![peer]).collect_vec();
        match &self.machines[index] {
            Machine { role: Role::Depot, .. } => each(&depots),
            Machine { is_remote: true, .. } if vans.len() >= 2 => each(&vans[..2]),
            _ => [depots].into_iter().chain(each(&vans).into_iter().take(self.one_in(3).into())).collect(),
        }
    }

    fn commit_a_day(&mut self, index: usize) {
        let (district, edits) = (self.random.pick(&[0, 0, index]), self.random.pick(&[1, 10, 200, 200]));
        let mut value = || Vec::from_iter((0..40).flat_map(|_| self.random.bits().to_le_bytes()));
        let edits = (0..edits).map(|number| Edit::put(format!("{district}-{number:04}"), value())).collect();
        self.save_on_default_branch(index, edits);
        self.work(index, Task::Commit);
    }

    /// Most vans bring a day's work, and some start again and so may call another depot. Gives the time until the next.
    fn come_home(&mut self, van: usize) -> Duration {
        self.one_in(3).then(|| self.stop(van, Break::Reset));
        self.boot(van);
        (!self.one_in(4)).then(|| self.commit_a_day(van));
        self.some_time(20_000)
    }

    /// Whether the mainline at `index` has every commit that `author` has made.
    pub fn has_day_of(&self, index: usize, author: usize) -> bool {
        let mut made = self.history.commits.iter().filter(|(_, it)| it.author == self.machines[author].name);
        made.all(|(id, _)| self.machines[index].known.commits.contains(id))
    }
}
