//! A seeded simulator that runs Larch's own storage, merging and sync code for a small fleet.
//!
//! Only the disks, the clocks, the randomness and the wires are simulated. A seed decides the fleet,
//! the crews' work and the faults, and replays exactly. `README.md` lists the checks.

mod arrears;
mod attachments;
mod audit;
mod bundles;
#[cfg(test)]
mod copy_lessons;
mod crew;
mod custody;
#[cfg(test)]
mod deadlines;
mod devices;
mod episodes;
mod errands;
mod faults;
#[cfg(test)]
mod hold_ups;
mod jobs;
#[cfg(test)]
mod key_lessons;
mod keys;
#[cfg(test)]
mod lessons;
mod links;
mod machine;
mod membership;
mod model;
mod nights;
mod outages;
mod restating;
mod review;
mod revoked;
mod salvage;
mod scenario;
mod settle;
mod sick_disks;
mod streams;
mod trace;
mod violation;
mod waits;
mod wire;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};

pub use nights::Cost;
use tokio::runtime::Builder;
use tokio::task::LocalSet;
pub use trace::{Outcome, Verbosity};
pub use violation::{Check, Violation};

/// Runs one seed, on one thread.
pub fn run(seed: u64, verbosity: Verbosity) -> Outcome {
    on_a_new_thread(|| simulate(verbosity, || scenario::play(seed)))
}

/// Runs one seed with retention's limits scaled down, and follows every copy of every commit.
pub fn run_custody(seed: u64, verbosity: Verbosity) -> Outcome {
    on_a_new_thread(|| simulate(verbosity, || custody::play(seed)))
}

/// Runs one seed in which new depots work on while their older history has yet to come.
pub fn run_arrears(seed: u64, verbosity: Verbosity) -> Outcome {
    on_a_new_thread(|| simulate(verbosity, || arrears::play(seed)))
}

/// Runs one seed in which crews attach files.
pub fn run_attachments(seed: u64, verbosity: Verbosity) -> Outcome {
    on_a_new_thread(|| simulate(verbosity, || attachments::play(seed)))
}

/// Runs one seed's night, which must end although a fault lasts.
pub fn run_outage(seed: u64, verbosity: Verbosity) -> Outcome {
    on_a_new_thread(|| simulate(verbosity, || outages::play(seed)))
}

/// Runs one seed of a fleet that has devices.
pub fn run_devices(seed: u64, verbosity: Verbosity) -> Outcome {
    on_a_new_thread(|| simulate(verbosity, || devices::play(seed)))
}

/// Runs one seed's night of slips, which operators accept and reject at depots that are cut off from each other.
pub fn run_review(seed: u64, verbosity: Verbosity) -> Outcome {
    on_a_new_thread(|| simulate(verbosity, || review::play(seed)))
}

/// Runs one seed's bad nights, and weighs each van's bytes.
pub fn run_nights(seed: u64, verbosity: Verbosity) -> Outcome {
    on_a_new_thread(|| simulate(verbosity, || nights::play(seed)))
}

/// Runs one seed's nights with and without a failure at the peak, and compares their times.
pub fn run_peak(seed: u64, verbosity: Verbosity) -> Outcome {
    on_a_new_thread(|| simulate(verbosity, || nights::peak::play(seed)))
}

/// Runs one seed's busy night, in which merging takes time and depots must keep to one chain of steps.
pub fn run_busy(seed: u64, verbosity: Verbosity) -> Outcome {
    on_a_new_thread(|| simulate(verbosity, || nights::busy::play(seed)))
}

fn on_a_new_thread(run: impl FnOnce() -> Outcome + Send) -> Outcome {
    // Larch shares a large save among its pool's threads, whose timing no seed decides.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("one more thread can start");
    pool.install(run)
}

fn simulate<F: Future<Output = ()>>(verbosity: Verbosity, play: impl FnOnce() -> F) -> Outcome {
    trace::begin(verbosity);
    larch_tree::write_ranges_in_turn();
    // The trace's panic hook records a panic, whether it is here or in a task.
    let _ = catch_unwind(AssertUnwindSafe(|| {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime without I/O needs nothing from the system");
        LocalSet::new().block_on(&runtime, play());
    }));
    trace::end()
}
