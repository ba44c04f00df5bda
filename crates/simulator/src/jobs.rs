//! How long blocking work takes. While it does, the rest of a node runs, which is where races come from.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use larch_workload::Random;

thread_local!(static PACE: RefCell<(Random, u64)> = RefCell::new((Random::new(0), 0)));

thread_local!(static IS_CRAWLING: Cell<bool> = const { Cell::new(false) });

/// Says whether the machine whose turn it is has a slow disk.
pub fn set_crawling(is_crawling: bool) {
    IS_CRAWLING.set(is_crawling);
}

/// From now on, this many jobs in sixteen take time.
pub fn set_pace(random: Random, slow_in_sixteen: u64) {
    PACE.set((random, slow_in_sixteen));
    larch_net::simulate_work(|| {
        PACE.with_borrow_mut(|(random, slow_in_sixteen)| {
            if IS_CRAWLING.get() {
                return Some([(); 2].map(|()| Duration::from_millis(random.below(6000))));
            }
            let is_slow = random.below(16) < *slow_in_sixteen;
            is_slow
                .then(|| [(); 2].map(|()| Duration::from_millis(random.pick(&[0, 0, 1, 1, 5, 20, 100, 700]))))
        })
    });
}
