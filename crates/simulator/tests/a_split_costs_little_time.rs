//! One night of what `larch-sim timed` runs at length. Its clock is simulated.

use std::time::Duration;

use larch_simulator::{Mishap, Timed, Verbosity, run_timed};

/// Every van has a neighbour on another side.
#[test]
fn vans_at_a_seam_soon_trade_again() {
    let night = Timed { vans: 6, crews: 450, mishap: Some((Mishap::Split, Duration::from_secs(10))) };
    let outcome = run_timed(night, 0, Verbosity::Silent);
    assert_eq!((outcome.violation, outcome.times.len()), (None, night.vans));
    let aim = night.need().mul_f64(1.1) + Duration::from_secs(35);
    assert!(outcome.times.iter().all(|&time| time <= aim), "{:?} against {aim:?}", outcome.times);
}
