//! How long blocking work takes. While it does, the rest of a node runs, which is where races come from.

use std::cell::RefCell;
use std::time::Duration;

use larch_workload::Random;

thread_local!(static PACE: RefCell<(Random, u64)> = RefCell::new((Random::new(0), 0)));

/// From now on, this many jobs in sixteen take time.
pub fn set_pace(random: Random, slow_in_sixteen: u64) {
    PACE.set((random, slow_in_sixteen));
    larch_net::simulate_work(|| {
        PACE.with_borrow_mut(|(random, slow_in_sixteen)| {
            let is_slow = random.below(16) < *slow_in_sixteen;
            is_slow
                .then(|| [(); 2].map(|()| Duration::from_millis(random.pick(&[0, 0, 1, 1, 5, 20, 100, 700]))))
        })
    });
}
