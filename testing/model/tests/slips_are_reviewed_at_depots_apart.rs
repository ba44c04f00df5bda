//! A sample of what `larch-model --review` plays at length, and the history that calls for each rule.

use std::collections::BTreeSet;

use larch_model::{invent_review, play_review, shrink_review};

use crate::parts::in_parts;

const MUST_HAPPEN: [&str; 8] = [
    "held: deletes",
    "held: edits",
    "held: member",
    "held: follows_rejected",
    "a withdrawal is rejected",
    "work is accepted and rejected",
    "merge",
    "revert-all",
];

fn play_seed(seed: u64) -> Vec<String> {
    let history = invent_review(seed);
    let happened = play_review(&history).map_err(|violation| shrink_review(&history, violation));
    Vec::from_iter(
        happened.unwrap_or_else(|(short, violation)| panic!("seed {seed}: {short}  => {violation}")),
    )
}

fn all_happened(happened: &BTreeSet<String>) {
    MUST_HAPPEN.iter().for_each(|kind| assert!(happened.contains(*kind), "no seed led to {kind:?}"));
}

in_parts!(a_sample_passes, 0..200, play_seed, all_happened, a b c d e);

#[test]
fn saves_under_a_slip_outlast_their_van() {
    for seed in (0..100).chain([2_000_018, 2_000_463]) {
        assert_eq!(larch_model::play_saves_under_a_slip(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn an_untidy_slip_goes_exactly_or_its_span_is_asked_for() {
    for seed in 3_000_000..3_000_100 {
        assert_eq!(larch_model::play_saves_under_a_slip(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn good_work_that_looks_like_the_slip_outlasts_a_blind_rejection() {
    for seed in 0..200 {
        assert_eq!(larch_model::play_lookalikes(seed).err(), None, "seed {seed}");
    }
}

#[test]
fn known_histories_end_right() {
    for history in [
        // A wipe in small commits, which arrive at two depots.
        "v1 wipe; v1 wipe; v1 sync d1; v1 wipe; v1 send d2; d1 sync d2",
        // The crew's own undo waits behind the slip, and frees it.
        "v1 slip a; v1 sync d1; v1 undo; v1 sync d1",
        // A write over a rejected one.
        "v1 blank a; v1 send d1; d1 reject; d1 night; v1 put a; v1 sync d1",
        // A ledger that lists the slip, at a depot which lacks the rejection.
        "v1 slip a; v1 send d1; v1 send d2; d2 reject; v2 sync d2; v2 put j; v2 send d1",
        // Work that was made on a mainline which has the accepted slip.
        "v1 slip a; v1 send d1; v1 send d2; d2 accept; v2 get d2; v2 put j; v2 send d1",
        // A revert that one depot accepts and another rejects, with a write on it meanwhile.
        "d1 put a; d1 sync d2; v3 sync d1; v3 revert 0; v3 send d1; v3 send d2; d1 accept; d1 put a; d2 reject",
        // A second depot must not take a later commit for the accepted one, and start the day's totals there.
        "v1 slip d; v1 blank a; v1 slip c; v1 blank d; v1 send d2; d2 accept",
        "v2 wipe; v2 blank c; v2 undo; v2 blank a; v2 sync d1; d2 sync d1",
        // A depot is restored from before its rejection.
        "v1 slip a; v1 sync d1; d1 back-up; d1 reject; v1 sync d1; d1 restore; v1 sync d1",
        // A key is not new, if a revert on the crew's branch showed another's value there.
        "d2 put a; v2 wipe; v2 put a; v2 sync d2; d2 night; v2 revert 0 a; v2 wipe; v2 wipe; v2 wipe",
        // A good edit between two slips that one rejection names.
        "v1 slip a; d1 night; v1 put e; v1 blank e; v1 send d1; d1 reject",
        // A held member's work and its withdrawal come to nothing at a depot that has not heard of their rejections.
        "v3 wipe; v3 send d2; d2 reject f; v3 revert 0; v3 send d2; d2 reject",
        "v3 put a; v3 send d2; d2 reject; v3 undo; v3 sync d2; d2 reject",
        // Keys that an accepted wipe deleted are new when they are saved again.
        "v1 slip a; v1 blank a; d1 night; v1 blank a; v1 send d1; d1 accept",
        "v1 slip a; v1 blank a; v1 send d2; d2 reject; v1 undo; d2 reject; d2 put a",
        "v1 slip a; v1 sync d2; v1 put b; v1 blank a; d2 reject",
        // An edit of a key that waiting work had added replaces nothing in mainline.
        "v1 wipe; v1 sync d2; v1 put a; d1 night; v1 blank a",
        "v1 wipe; v1 sync d1; v2 get d1; v2 put a; v2 blank a; v2 revert 1 a",
        // A later commit's revert that leaves its key absent does not go with the slip.
        "v1 wipe; d2 sync d1; v3 wipe; v1 sync d1; v3 slip c; v3 sync d1; v3 wipe; v3 revert 2",
        // A hold that rests only on an earlier date's totals ends once that work has merged.
        "v1 wipe; v1 wipe; v1 wipe; d1 night; v1 put c; v1 wipe",
        "v1 slip d; d1 night; v1 put a; v1 undo",
    ] {
        assert_eq!(play_review(history).err(), None, "{history}");
    }
}

#[test]
fn a_depot_that_catches_up_counts_a_day_by_the_steps_that_it_takes() {
    let history = "v1 wipe; v1 wipe; d1 night; v1 slip c; d2 night; v1 blank d; v1 wipe; v1 sync d1; v1 wipe; v1 wipe; v1 put d";
    play_review(history).unwrap();
}

#[test]
fn a_depot_that_catches_up_counts_a_key_that_was_deleted_in_two_steps_twice() {
    play_review("v1 wipe; v1 get d2; d1 put a; v1 sync d1; v1 wipe; v1 wipe").unwrap();
}
