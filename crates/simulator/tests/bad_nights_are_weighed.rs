//! A few seeds of what `larch-sim --nights` runs at length.

use larch_simulator::{Verbosity, run_nights};

/// A van cannot do much better than one direct delta, so a figure far below 1 would be the yardstick's fault.
#[test]
fn the_fleet_converges_and_most_nights_cost_about_one_direct_delta() {
    let mut ratios = Vec::new();
    for seed in [0, 1] {
        let outcome = run_nights(seed, Verbosity::Silent);
        assert_eq!(outcome.violation, None, "see `larch-sim --nights --replay {seed}`");
        ratios.extend(outcome.costs.iter().map(|cost| cost.ratio()));
    }
    ratios.sort_by(f64::total_cmp);
    assert!((0.7..1.5).contains(&ratios[ratios.len() / 2]), "{ratios:?}");
}
