//! The same seed gives the same events at the same times, and the same bytes on every wire.

use std::thread;

use larch_simulator::{Verbosity, run};

use crate::parts::in_parts;

const IN_A_ROW: u64 = 5;

fn play_both_ways(row: u64) -> Option<String> {
    let seeds = (0..IN_A_ROW).map(move |at| 1000 + row * IN_A_ROW + at);
    let first: Vec<_> = seeds.clone().map(|seed| run(seed, Verbosity::Silent)).collect();
    let again = thread::spawn(move || Vec::from_iter(seeds.rev().map(|seed| run(seed, Verbosity::Silent))));
    for (first, again) in first.iter().zip(again.join().expect("a run catches its own panics").iter().rev()) {
        assert_eq!(first, again);
    }
    assert_ne!(first[0].fingerprint, first[1].fingerprint);
    None
}

in_parts!(a_seed_gives_one_trace_on_any_thread_and_after_any_other_seed, 0..5, play_both_ways, |_| (), a b c d e);
