//! A quick sample of what `larch-sim` runs at length.

use std::collections::BTreeSet;
use std::ops::Range;

use larch_simulator::{Verbosity, run, run_custody};

/// A sample that missed any of these would say little.
const MUST_HAPPEN: [&str; 19] = [
    "fault: power is lost while recovering",
    "fault: power is lost while collecting",
    "fault: a write or fsync fails while syncing",
    "fault: a link is cut at a chosen byte",
    "fault: a van is restored from a copy",
    "fault: a depot is restored from a copy",
    "fault: a depot is revoked",
    "fault: a van alters a message",
    "fault: power is lost while applying a bundle",
    "bundle: does not fit",
    "bundle: seeds a clone",
    "path: a van moves to a better depot",
    "crew: MergeCrew",
    "path: another depot's step is replayed",
    "path: part of a step is applied",
    "path: small steps are joined",
    "path: a step is taken from a van that is still downloading it",
    "path: no steps lead to the mainline, so trees are compared",
    "work: a mainline is made with conflicts",
];

fn sample(seeds: Range<u64>) {
    let mut happened = BTreeSet::new();
    for seed in seeds {
        let outcome = run(seed, Verbosity::Silent);
        assert_eq!(outcome.violation, None, "see `larch-sim --replay {seed}`");
        happened.extend(outcome.counts.into_keys());
    }
    for kind in MUST_HAPPEN {
        assert!(happened.contains(kind), "no seed led to {kind:?}");
    }
}

/// In each, a crew has merged a revoked crew's commit, so its wait can never end.
#[test]
fn a_wait_for_a_barred_commit_lets_the_fleet_go_quiet() {
    for seed in [21967, 22580] {
        assert_eq!(run(seed, Verbosity::Silent).violation, None, "see `larch-sim --replay {seed}`");
    }
}

#[test]
fn no_copy_is_lost_when_small_stores_cross_the_limits_of_retention() {
    let mut happened = BTreeSet::new();
    for seed in 0..100 {
        let outcome = run_custody(seed, Verbosity::Silent);
        assert_eq!(outcome.violation, None, "see `larch-sim --custody --replay {seed}`");
        happened.extend(outcome.counts.into_keys());
    }
    for kind in [
        "custody: a copy is dropped that 2 depots had",
        "fault: a depot is restored from a copy",
        "fault: a van is revoked",
        "bundle: goes there and back",
        "crew: Collect",
    ] {
        assert!(happened.contains(kind), "no seed led to {kind:?}");
    }
}

#[test]
fn the_first_half_passes() {
    sample(0..120);
}

#[test]
fn the_second_half_passes() {
    sample(120..240);
}

/// Expected to fail. A seed's meaning changes with the code, so if it passes, search before calling the bug fixed.
#[test]
#[should_panic(expected = "has commits that are not merged")]
fn bundles_bring_a_bulk_load_to_a_restored_depot() {
    assert_eq!(run_custody(14_000_010, Verbosity::Silent).violation, None);
}

/// Expected to fail, likewise.
#[test]
#[should_panic(expected = "the fleet keeps working")]
fn a_fleet_with_a_newly_cloned_depot_goes_quiet() {
    assert_eq!(run(14_101_699, Verbosity::Silent).violation, None);
}
