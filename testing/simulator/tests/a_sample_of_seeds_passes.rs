//! A quick sample of what `larch-sim` runs at length.

use std::collections::BTreeSet;

use larch_simulator::{
    Outcome, Verbosity, run, run_arrears, run_attachments, run_busy, run_custody, run_devices, run_outage,
    run_peak, run_review,
};

use crate::parts::in_parts;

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

const MUST_HAPPEN_IN_ARREARS: [&str; 1] = ["fault: the sources of history lose power"];

const MUST_HAPPEN_TO_ATTACHMENTS: [&str; 2] =
    ["check: mainline names every attachment", "node: fails at passing attachments on"];

const MUST_HAPPEN_IN_CUSTODY: [&str; 5] = [
    "custody: a copy is dropped that 2 depots had",
    "fault: a depot is restored from a copy",
    "fault: a van is revoked",
    "bundle: goes there and back",
    "crew: Collect",
];

const MUST_HAPPEN_IN_OUTAGES: [&str; 6] = [
    "phase: a night ends in DepotsApart",
    "phase: a night ends in Disk(Depot, Stalls)",
    "phase: a night ends in Disk(Depot, SyncsHang)",
    "phase: a night ends in Disk(Depot, WritesHang)",
    "phase: a night ends in Disk(Depot, WritesFail)",
    "phase: a night ends in Disk(Van, SyncsHang)",
];

const MUST_HAPPEN_TO_DEVICES: [&str; 6] = [
    "check: a device equals its ranges of its mainline",
    "crew: drops a range",
    "crew: is refused a range beyond its limits",
    "bundle: moves a device",
    "fault: a depot is restored from a copy",
    "fault: power is lost while syncing",
];

const MUST_HAPPEN_IN_REVIEW: [&str; 4] = [
    "operator: accepts held work while cut off",
    "operator: rejects held work while cut off",
    "review: one depot accepts what another rejects",
    "review: a crew's work merges while another's is held",
];

const MUST_HAPPEN_AT_THE_PEAK: [&str; 6] = [
    "phase: a night with SlowDisk",
    "phase: a night with SlowProcessor",
    "phase: a night with OneWayCut",
    "phase: a night with Split",
    "phase: the night after LostRegion",
    "path: a device moves to a better depot",
];

const MUST_HAPPEN_WHEN_BUSY: [&str; 2] = [
    "path: commits that other depots merged apart are taken",
    "path: several ticks are replayed in one merge",
];

fn playing(run: fn(u64, Verbosity) -> Outcome, option: &str) -> impl Fn(u64) -> Vec<String> {
    move |seed| {
        let outcome = run(seed, Verbosity::Silent);
        assert_eq!(outcome.violation, None, "see `larch-sim --replay {seed} {option}`");
        outcome.counts.into_keys().collect()
    }
}

fn all_of(kinds: &[&str]) -> impl Fn(&BTreeSet<String>) {
    move |happened| kinds.iter().for_each(|kind| assert!(happened.contains(*kind), "no seed led to {kind:?}"))
}

in_parts!(the_first_half_passes, 0..120, playing(run, ""), all_of(&MUST_HAPPEN), a b c d e f g h);
in_parts!(the_second_half_passes, 120..240, playing(run, ""), all_of(&MUST_HAPPEN), a b c d e f g h);
in_parts!(
    no_copy_is_lost_when_small_stores_cross_the_limits_of_retention,
    0..100, playing(run_custody, "--custody"), all_of(&MUST_HAPPEN_IN_CUSTODY), a b c d e f
);
in_parts!(
    depots_merge_rightly_before_they_have_their_history,
    0..24, playing(run_arrears, "--arrears"), all_of(&MUST_HAPPEN_IN_ARREARS), a b c
);

in_parts!(
    every_attachment_reaches_two_depots,
    0..40, playing(run_attachments, "--attachments"), all_of(&MUST_HAPPEN_TO_ATTACHMENTS), a b c
);

/// A replay was put off and never taken up again, and a wait succeeded on a commit that had yet to come.
#[test]
fn seeds_that_once_failed_in_arrears_pass() {
    for seed in [145, 184, 200, 237, 324, 369] {
        let outcome = run_arrears(seed, Verbosity::Silent);
        assert_eq!(outcome.violation, None, "see `larch-sim --arrears --replay {seed}`");
    }
}

in_parts!(
    a_night_ends_while_a_sound_route_is_left,
    0..48, playing(run_outage, "--outages"), all_of(&MUST_HAPPEN_IN_OUTAGES), a b c d e f
);
in_parts!(busy_depots_keep_to_one_chain, 0..6, playing(run_busy, "--busy"), all_of(&MUST_HAPPEN_WHEN_BUSY), a b c d e f);
in_parts!(a_failure_at_the_peak_costs_little, 0..8, playing(run_peak, "--peak"), all_of(&MUST_HAPPEN_AT_THE_PEAK), a b c d);
in_parts!(
    devices_equal_their_ranges_and_lose_no_write,
    0..40, playing(run_devices, "--devices"), all_of(&MUST_HAPPEN_TO_DEVICES), a b c d
);
in_parts!(
    depots_that_decide_apart_agree_and_lose_no_other_write,
    0..12, playing(run_review, "--review"), all_of(&MUST_HAPPEN_IN_REVIEW), a b
);

/// In each, a crew has merged a revoked crew's commit, so its wait can never end.
#[test]
fn a_wait_for_a_barred_commit_lets_the_fleet_go_quiet() {
    for seed in [21967, 22580] {
        assert_eq!(run(seed, Verbosity::Silent).violation, None, "see `larch-sim --replay {seed}`");
    }
}

/// A depot is fetching megabytes over a thin link when a bundle brings the same commit.
#[test]
fn a_fetch_that_a_bundle_has_outrun_lets_the_fleet_go_quiet() {
    assert_eq!(run(19_001_309, Verbosity::Silent).violation, None, "see `larch-sim --replay 19001309`");
}

/// A thief strikes the last depot just as the faults end, and no work is waiting to show it.
#[test]
fn a_fleet_goes_quiet_once_the_operator_has_ruled() {
    assert_eq!(run(22_006_323, Verbosity::Silent).violation, None, "see `larch-sim --replay 22006323`");
}
