//! How long blocking work takes. While it does, the rest of a node runs, which is where races come from.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use larch_store::MemoryDisk;
use larch_workload::Random;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::sick_disks::SickDisk;
use crate::trace;

thread_local!(static PACE: RefCell<(Random, u64)> = RefCell::new((Random::new(0), 0)));

thread_local!(static IS_CRAWLING: Cell<bool> = const { Cell::new(false) });

thread_local!(static SICK_DISK: RefCell<Option<Arc<SickDisk>>> = const { RefCell::new(None) });

thread_local!(static SLOW_MACHINE: RefCell<Option<Arc<SlowMachine>>> = const { RefCell::new(None) });

#[derive(Clone, Copy, Debug)]
pub enum Slowness {
    /// Each call takes this long. Jobs that write take turns, as they do at a store's log.
    OfDisk(Duration),
    /// Each job takes this long, on one of four cores.
    OfProcessor(Duration),
    /// Each merge, and each encoding of a step, keeps all other jobs waiting for this long.
    AtMerging { merge: Duration, encoding: Duration },
}

pub struct SlowMachine {
    disk: MemoryDisk,
    slowness: Slowness,
    busy_until: Mutex<Instant>,
}

impl SlowMachine {
    pub fn new(disk: MemoryDisk, slowness: Slowness) -> Arc<SlowMachine> {
        Arc::new(SlowMachine { disk, slowness, busy_until: Mutex::new(Instant::now()) })
    }

    /// Says that it is this machine's turn, or that of one which is not slow.
    pub fn take_turn(machine: Option<Arc<SlowMachine>>) {
        SLOW_MACHINE.set(machine);
    }

    /// For a job that is about to run: what it must wait for afterwards.
    fn hold(self: Arc<Self>) -> larch_net::AfterJob {
        let before = (self.disk.operations(), self.disk.reads());
        let heavy_jobs = || ["commits are merged", "a step is encoded"].map(|it| trace::count(it) as u32);
        let heavy_before = heavy_jobs();
        Box::new(move || {
            let (writes, reads) = (self.disk.operations() - before.0, self.disk.reads() - before.1);
            let (in_turn, alone) = match self.slowness {
                Slowness::OfDisk(each) => (each * writes as u32, each * reads as u32),
                Slowness::OfProcessor(each) => (each / 4, each * 3 / 4),
                Slowness::AtMerging { merge, encoding } => {
                    let [merges, encodings] = [0, 1].map(|at| heavy_jobs()[at] - heavy_before[at]);
                    (merge * merges + encoding * encodings + Duration::from_micros(1), Duration::ZERO)
                }
            };
            let (mut busy_until, now) = (self.busy_until.lock(), Instant::now());
            *busy_until = now.max(*busy_until) + in_turn;
            Box::pin(sleep(alone + if in_turn.is_zero() { Duration::ZERO } else { *busy_until - now }))
        })
    }
}

/// Says whether the machine whose turn it is has a slow disk, or a sick one.
pub fn set_disk(is_crawling: bool, sick: Option<Arc<SickDisk>>) {
    IS_CRAWLING.set(is_crawling);
    SICK_DISK.set(sick);
}

/// From now on, this many jobs in sixteen take time.
pub fn set_pace(random: Random, slow_in_sixteen: u64) {
    PACE.set((random, slow_in_sixteen));
    larch_net::simulate_work(|| {
        if let Some(hold) = SICK_DISK.with_borrow(|sick| sick.as_ref().map(|it| it.hold())) {
            return Some((Duration::ZERO, Box::new(|| Box::pin(hold))));
        }
        if let Some(slow) = SLOW_MACHINE.with_borrow(Clone::clone) {
            return Some((Duration::ZERO, slow.hold()));
        }
        let [before, after] = PACE.with_borrow_mut(|(random, slow_in_sixteen)| {
            if IS_CRAWLING.get() {
                return Some([(); 2].map(|()| Duration::from_millis(random.below(6000))));
            }
            let is_slow = random.below(16) < *slow_in_sixteen;
            is_slow
                .then(|| [(); 2].map(|()| Duration::from_millis(random.pick(&[0, 0, 1, 1, 5, 20, 100, 700]))))
        })?;
        Some((before, Box::new(move || Box::pin(async move { sleep(after).await }))))
    });
}
