//! A few seeds of what `larch-sim --nights` runs at length.

use larch_simulator::{Verbosity, run_nights};

/// A van cannot do much better than one direct delta, so a figure far below 1 would be the yardstick's fault.
#[test]
fn the_fleet_converges_and_no_night_costs_much_over_one_direct_delta() {
    let mut ratios = Vec::new();
    // Seed 2 has a one-way partition and a wipe, and seed 21 has edits to records that were wiped.
    let runs =
        [0, 1, 2, 21].map(|seed| (seed, std::thread::spawn(move || run_nights(seed, Verbosity::Silent))));
    for (seed, run) in runs {
        let outcome = run.join().unwrap();
        assert_eq!(outcome.violation, None, "see `larch-sim --nights --replay {seed}`");
        outcome.costs.iter().for_each(|cost| assert!(cost.ratio() <= 1.5, "seed {seed} costs {cost}"));
        ratios.extend(outcome.costs.iter().map(|cost| cost.ratio()));
    }
    ratios.sort_by(f64::total_cmp);
    assert!((0.7..1.5).contains(&ratios[ratios.len() / 2]), "{ratios:?}");
}
