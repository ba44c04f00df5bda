//! A step that travels while its depot is still making it. The run's faults begin in the middle of it.

use std::time::Duration;

use larchdb::{Edit, Limits, Role, SmallStreams};
use tokio::time::{Instant, sleep};

use crate::crew::Task;
use crate::trace;
use crate::wire::Break;
use crate::world::{Shared, World};

/// Three parts, and a little more.
const PHOTOS: usize = 11;
const PHOTO_BYTES: usize = 300_000;
const BEGINS_WITHIN: Duration = Duration::from_secs(90);
const PART_IS_APPLIED: &str = "path: part of a stream is applied";

/// Returns once a van is taking the stream. By then its depot may have died.
pub async fn begin(world: &Shared, van: usize, depot: usize) -> Option<()> {
    {
        let world = &mut *world.borrow_mut();
        let small_streams = Some(SmallStreams {
            edits_in_a_block: world.random.pick(&[1, 2, 5]),
            unfinished_for: Duration::from_secs(world.random.pick(&[2, 10, 10, 40])),
        });
        Limits { small_streams, ..Limits::REAL }.simulate();
        world.save_photos(van, PHOTOS, PHOTO_BYTES)?;
        world.work(van, Task::Commit);
        // A commit that is alone on its mainline would be passed on as it came.
        world.save_on_default_branch(depot, vec![Edit::put("office", "first")])?;
        world.work(depot, Task::Integrate);
    }
    let started = Instant::now();
    while trace::count(PART_IS_APPLIED) == 0 {
        (started.elapsed() < BEGINS_WITHIN && !trace::has_failed()).then_some(())?;
        sleep(Duration::from_millis(100)).await;
    }
    world.borrow_mut().maybe_lose_the_leader(van)
}

impl World {
    fn maybe_lose_the_leader(&mut self, author: usize) -> Option<()> {
        let leader =
            self.all(|it| it.role == Role::Depot).into_iter().find(|&it| self.has_work_of(it, author))?;
        self.one_in(2).then_some(())?;
        trace::speak_as(&self.machines[leader].name);
        trace::note("fault: a leader dies in mid-stream", "");
        let (how, absence) = (self.random.pick(&[Break::Reset, Break::Silence]), self.some_time(120_000));
        self.stop(leader, how);
        self.after(absence, move |world| world.boot(leader));
        Some(())
    }
}

#[test]
fn a_night_ends_though_its_leader_dies_in_mid_stream() {
    use crate::episodes::Episode;
    use crate::lessons::{fleet, rehearse};

    let plan = || fleet(2, 3, 4).beginning_with(Some(Episode::Stream));
    rehearse(plan, 0..4, "a leader dies in mid-stream", async |_, _| ());
}
