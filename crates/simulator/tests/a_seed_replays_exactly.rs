//! The same seed gives the same events at the same times, and the same bytes on every wire.

use std::thread;

use larch_simulator::{Verbosity, run};

#[test]
fn a_seed_gives_one_trace_on_any_thread_and_after_any_other_seed() {
    let seeds = 1000..1025;
    let first: Vec<_> = seeds.clone().map(|seed| run(seed, Verbosity::Silent)).collect();
    let again = thread::spawn(move || Vec::from_iter(seeds.rev().map(|seed| run(seed, Verbosity::Silent))));
    for (first, again) in first.iter().zip(again.join().unwrap().iter().rev()) {
        assert_eq!(first, again);
    }
    assert_ne!(first[0].fingerprint, first[1].fingerprint);
}
