//! The same seed gives the same events at the same times, and the same bytes on every wire.

use std::thread;

use larch_simulator::{Verbosity, run};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use crate::parts::in_parts;

const IN_A_ROW: u64 = 5;

fn keep_to_one_core() {
    let mut cores = CpuSet::new();
    cores.set(sched_getcpu());
    sched_setaffinity(None, &cores).expect("a thread may stay on the core that it runs on");
}

fn play_both_ways(seeds: Vec<u64>) {
    let first: Vec<_> = seeds.iter().map(|&seed| run(seed, Verbosity::Silent)).collect();
    let again = thread::spawn(move || {
        keep_to_one_core();
        Vec::from_iter(seeds.into_iter().rev().map(|seed| run(seed, Verbosity::Silent)))
    });
    for (first, again) in first.iter().zip(again.join().expect("a run catches its own panics").iter().rev()) {
        assert_eq!(first, again);
    }
    assert_ne!(first[0].fingerprint, first[1].fingerprint);
}

fn play_a_row(row: u64) -> Option<String> {
    play_both_ways((0..IN_A_ROW).map(|at| 1000 + row * IN_A_ROW + at).collect());
    None
}

in_parts!(a_seed_gives_one_trace_on_any_thread_and_after_any_other_seed, 0..5, play_a_row, |_| (), a b c d e);

/// One fills a van, and the other streams a step. Outside a simulation, several threads write so much.
#[test]
fn so_does_one_that_writes_megabytes() {
    play_both_ways(vec![62, 67]);
}
