//! A few seeds of what `larch-sim --nights` runs at length.

use std::collections::BTreeSet;

use itertools::Itertools;
use larch_simulator::{Verbosity, run_nights};

use crate::parts::in_parts;

/// Seed 2 has a one-way partition and a wipe, and seed 21 has edits to records that were wiped.
const SEEDS: [u64; 4] = [0, 1, 2, 21];

/// A line for each van's night, which begins with its cost in direct deltas.
fn weigh(position: u64) -> Vec<String> {
    let seed = SEEDS[position as usize];
    let outcome = run_nights(seed, Verbosity::Silent);
    assert_eq!(outcome.violation, None, "see `larch-sim --nights --replay {seed}`");
    outcome.costs.iter().for_each(|cost| assert!(cost.ratio() <= 1.5, "seed {seed} costs {cost}"));
    outcome.costs.iter().enumerate().map(|(at, cost)| format!("{} {seed} {at}", cost.ratio())).collect()
}

/// A van cannot do much better than one direct delta, so a figure far below 1 would be the yardstick's fault.
fn check_median(nights: &BTreeSet<String>) {
    let ratios = nights.iter().map(|line| line.split_once(' ')?.0.parse().ok());
    let ratios =
        ratios.map(|it| it.expect("a line begins with a number")).sorted_by(f64::total_cmp).collect_vec();
    assert!((0.7..1.5).contains(&ratios[ratios.len() / 2]), "{ratios:?}");
}

in_parts!(the_fleet_converges_and_no_night_costs_much_over_one_direct_delta, 0..4, weigh, check_median, a b c d);
