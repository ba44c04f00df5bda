//! Nights in which nothing is broken, but something is empty, large or held. Some seeds begin with one.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use larch_store::{Disk, Store};
use larchdb::{Edit, Role};
use tokio::time::{Instant, sleep};

use crate::crew::Task;
use crate::machine::{DIR, Machine};
use crate::violation::Problem;
use crate::world::{Shared, World};
use crate::{Check, Violation, trace};

/// Time for some megabytes to cross several links.
const ENDS_WITHIN: Duration = Duration::from_secs(600);
const MEGABYTE: usize = 1_000_000;
/// No episode saves more.
pub const MOST_BYTES: u64 = 4 * MEGABYTE as u64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Episode {
    /// Every van of a fleet with no mainline uploads much.
    FirstNight,
    /// A van's work is larger than its free room.
    FullVan,
    /// A van has room for a delta, and not for the data that it brings.
    SmallDisk,
    /// A user holds a depot's default branch.
    HeldBranch,
    /// A step is [streamed](crate::streams). Few seeds have it, so it is not among [`Episode::ALL`].
    Stream,
}

impl Episode {
    pub const ALL: [Episode; 4] =
        [Episode::FirstNight, Episode::FullVan, Episode::SmallDisk, Episode::HeldBranch];

    pub async fn play(self, world: &Shared) -> Option<()> {
        world.borrow().machines.iter().all(Machine::is_running).then_some(())?;
        let van = world.borrow_mut().any(|it| it.role == Role::Van && it.serves)?;
        let depot = world.borrow_mut().any_working_depot()?;
        trace::note(&format!("episode: {self:?}"), "");
        match self {
            Episode::FirstNight => first_night(world).await,
            Episode::FullVan => full_van(world, van).await,
            Episode::SmallDisk => small_disk(world, van, depot).await,
            Episode::HeldBranch => held_branch(world, van, depot).await,
            Episode::Stream => crate::streams::begin(world, van, depot).await,
        }
    }
}

async fn first_night(world: &Shared) -> Option<()> {
    let vans = world.borrow().all(|it| it.role == Role::Van);
    for &van in &vans {
        world.borrow_mut().save_photos(van, 1, 300_000)?;
        world.borrow_mut().work(van, Task::Commit);
    }
    let serving = world.borrow().all(|it| it.role == Role::Van && it.serves);
    let has_all = |it: &World, van: usize| serving.iter().all(|&other| it.has_work_of(van, other));
    until(world, "a van has no first mainline", |it| serving.iter().all(|&van| has_all(it, van))).await
}

async fn full_van(world: &Shared, van: usize) -> Option<()> {
    {
        let world = &mut *world.borrow_mut();
        world.save_photos(van, 4, MEGABYTE)?;
        world.one_in(2).then(|| world.work(van, Task::Commit));
        let room = world.random.pick(&[0, 300_000, 2_000_000]);
        world.leave_room(van, Some(room));
    }
    until(world, "a full van's work has not left it", |it| it.has_work_of(0, van)).await?;
    world.borrow_mut().leave_room(van, None);
    Some(())
}

async fn small_disk(world: &Shared, van: usize, depot: usize) -> Option<()> {
    const ROOM: u64 = 2_500_000;
    world.borrow_mut().leave_room(van, Some(ROOM));
    let photos = world.borrow_mut().save_photos(depot, 2, MEGABYTE)?;
    sleep(Duration::from_secs(300)).await;
    {
        let world = &mut *world.borrow_mut();
        world.work(van, Task::Collect);
        let free = world.machines[van].disk.free_bytes(Path::new(DIR)).ok()?;
        let detail = || format!("a download has left it {free} of {ROOM} bytes");
        world.judge(van, Check::NightsEnd.require(free > ROOM / 2, detail))?;
        world.leave_room(van, None);
        world.save_on_default_branch(depot, photos.into_iter().map(Edit::delete).collect())?;
    }
    until(world, "a van has room again, and no mainline", |it| it.has_work_of(van, depot)).await
}

async fn held_branch(world: &Shared, van: usize, depot: usize) -> Option<()> {
    let is_sealed =
        |it: &World| it.all(|it| it.role == Role::Depot).iter().all(|&at| it.has_work_of(depot, at));
    until(world, "a depot lacks the first import", is_sealed).await?;
    let user = Store::open(Arc::new(world.borrow().machines[depot].disk.process()), Path::new(DIR)).ok()?;
    let _transaction = user.try_lock("branch/main").ok()??;
    world.borrow_mut().save_on_default_branch(van, vec![Edit::put("field", "work")])?;
    until(world, "a held branch keeps work from mainline", |it| it.has_work_of(depot, van)).await?;
    world.borrow_mut().sync(van, depot);
    until(world, "a held branch keeps a sync waiting", |it| it.machines[van].syncing_since.is_none()).await?;
    let is_reported = |it: &World| {
        let health = it.machines[depot].node.as_ref().and_then(|node| node.health().ok());
        health.is_some_and(|health| health.problems().contains(&"blocked"))
    };
    until(world, "a held branch is not reported", is_reported).await
}

async fn until(world: &Shared, otherwise: &str, has_ended: impl Fn(&World) -> bool) -> Option<()> {
    let started = Instant::now();
    while !has_ended(&world.borrow()) {
        if started.elapsed() > world.borrow().plan.allowing_for_links(ENDS_WITHIN) {
            trace::violate(Violation { check: Check::NightsEnd, detail: otherwise.into() });
        }
        (!trace::has_failed()).then_some(())?;
        sleep(Duration::from_secs(1)).await;
    }
    Some(())
}

impl World {
    /// Gives their keys.
    pub fn save_photos(&mut self, index: usize, count: usize, bytes: usize) -> Option<Vec<String>> {
        let keys = Vec::from_iter((0..count).map(|number| format!("photo-{index}-{number}")));
        let mut photo = || Vec::from_iter((0..bytes / 8).flat_map(|_| self.random.bits().to_le_bytes()));
        let edits = keys.iter().map(|key| Edit::put(key.clone(), photo())).collect();
        self.save_on_default_branch(index, edits).map(|()| keys)
    }

    pub fn save_on_default_branch(&mut self, index: usize, edits: Vec<Edit>) -> Option<()> {
        let replica = self.machines[index].replica.clone()?;
        trace::speak_as(replica.name());
        let saved = self.save(index, replica.default_branch(), edits);
        self.judge(index, saved.map_err(Problem::from)).map(drop)
    }

    fn leave_room(&mut self, index: usize, room: Option<u64>) {
        let machine = &mut self.machines[index];
        machine.is_ailing = true;
        machine.disk.set_capacity(room.map(|room| machine.disk.used_bytes() + room));
    }

    /// Whether the mainline at `index` has all that `author`'s default branch holds.
    pub fn has_work_of(&self, index: usize, author: usize) -> bool {
        let Machine { replica, known, .. } = &self.machines[author];
        let branch = replica.as_ref().and_then(|replica| known.branches.get(replica.default_branch()));
        branch.is_some_and(|branch| {
            branch.working == branch.sealed.contents
                && branch.sealed.commits.is_subset(&self.machines[index].known.commits)
        })
    }
}

#[test]
fn every_episode_ends() {
    use crate::lessons::{fleet, rehearse};
    for episode in Episode::ALL {
        let plan = || fleet(2, 3, 4).beginning_with(Some(episode));
        rehearse(plan, 0..4, &format!("episode: {episode:?}"), async |_, _| ());
    }
}

#[cfg(test)]
mod full_for_a_while {
    use super::*;
    use crate::lessons::{fleet, rehearse, then};
    use crate::scenario::Plan;

    const VAN: usize = 1;
    const STEP_BYTES: u64 = 4 * MEGABYTE as u64;

    fn plan() -> Plan {
        Plan { is_episode_slow: true, ..fleet(1, 1, 4) }
    }

    fn carried(world: &World) -> u64 {
        world.connections.iter().map(|it| it.wire.carried()).sum()
    }

    /// Fills the van's disk when half of a step has come. Gives what the link had carried before that step.
    async fn fill_in_mid_step(world: &Shared) -> u64 {
        sleep(Duration::from_secs(5)).await;
        world.borrow_mut().leave_room(VAN, Some(100 * STEP_BYTES));
        let before = carried(&world.borrow());
        world.borrow_mut().save_photos(0, 4, MEGABYTE).unwrap();
        while carried(&world.borrow()) < before + STEP_BYTES / 2 {
            sleep(Duration::from_millis(1)).await;
        }
        world.borrow_mut().leave_room(VAN, Some(0));
        before
    }

    #[test]
    fn a_briefly_full_disk_costs_no_download() {
        rehearse(plan, 0..12, "the download goes on", async |world, variation| {
            let before = fill_in_mid_step(world).await;
            for _ in 0..4 {
                then(world, 1.0, |it| (variation % 2 == 0).then(|| it.work(VAN, Task::Collect))).await;
            }
            world.borrow_mut().leave_room(VAN, None);
            until(world, "the step has not come", |it| it.has_work_of(VAN, 0)).await;
            let cost = carried(&world.borrow()) - before;
            assert!(cost < STEP_BYTES / 10 * 11, "{cost} bytes in variation {variation}");
        });
    }

    #[test]
    fn saves_that_cannot_be_sealed_cost_a_download_only_if_the_disk_stays_full() {
        const SAVED: usize = 12;
        for (stays_full, event) in [(false, "the download goes on"), (true, "downloads give way")] {
            rehearse(plan, 0..1, event, async |world, _| {
                fill_in_mid_step(world).await;
                // More than the reserve has room to copy.
                world.borrow_mut().leave_room(VAN, None);
                world.borrow_mut().save_photos(VAN, SAVED, MEGABYTE).unwrap();
                world.borrow_mut().work(VAN, Task::Collect);
                world.borrow_mut().leave_room(VAN, Some(0));
                if stays_full {
                    until(world, "the saves have not left", |it| it.has_work_of(0, VAN)).await;
                } else {
                    sleep(Duration::from_secs(4)).await;
                    assert_eq!(trace::count("path: downloads give way"), 0);
                    assert_eq!(trace::count("path: saves are sealed as whole versions"), 0);
                }
                world.borrow_mut().leave_room(VAN, None);
            });
        }
    }

    #[test]
    fn a_server_frees_its_download_when_the_disk_stays_full() {
        rehearse(plan, 0..6, "downloads give way", async |world, _| {
            fill_in_mid_step(world).await;
            sleep(Duration::from_secs(12)).await;
            let free = world.borrow().machines[VAN].disk.free_bytes(Path::new(DIR)).unwrap();
            assert!(free > STEP_BYTES / 2, "{free} bytes are free");
            world.borrow_mut().leave_room(VAN, None);
        });
    }
}
