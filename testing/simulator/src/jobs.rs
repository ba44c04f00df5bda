//! How long blocking work takes. While it does, the rest of a node runs, which is where races come from.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use larch_workload::Random;
use tokio::time::sleep;

use crate::sick_disks::SickDisk;

thread_local!(static PACE: RefCell<(Random, u64)> = RefCell::new((Random::new(0), 0)));

thread_local!(static IS_CRAWLING: Cell<bool> = const { Cell::new(false) });

thread_local!(static SICK_DISK: RefCell<Option<Arc<SickDisk>>> = const { RefCell::new(None) });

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
            return Some((Duration::ZERO, Box::pin(hold)));
        }
        let [before, after] = PACE.with_borrow_mut(|(random, slow_in_sixteen)| {
            if IS_CRAWLING.get() {
                return Some([(); 2].map(|()| Duration::from_millis(random.below(6000))));
            }
            let is_slow = random.below(16) < *slow_in_sixteen;
            is_slow
                .then(|| [(); 2].map(|()| Duration::from_millis(random.pick(&[0, 0, 1, 1, 5, 20, 100, 700]))))
        })?;
        Some((before, Box::pin(async move { sleep(after).await })))
    });
}
