//! A sample of what `larch-model --devices` plays at length, and the history that calls for each rule.

use std::collections::BTreeSet;

use larch_model::{invent_devices, play_devices, shrink_devices};

use crate::parts::in_parts;

const MUST_HAPPEN: [&str; 8] = ["add", "drop", "cut", "merge", "restore", "destroy", "flip", "a footing"];

/// Plays the history of that seed, and a harsh one.
fn play_two(seed: u64) -> Vec<String> {
    [seed, seed + 1_000_000].map(play_seed).concat()
}

fn play_seed(seed: u64) -> Vec<String> {
    let history = invent_devices(seed);
    let happened = play_devices(&history, false).map_err(|violation| shrink_devices(&history, violation));
    Vec::from_iter(
        happened.unwrap_or_else(|(short, violation)| panic!("seed {seed}: {short}  => {violation}")),
    )
}

fn all_happened(happened: &BTreeSet<String>) {
    MUST_HAPPEN.iter().for_each(|kind| assert!(happened.contains(*kind), "no seed led to {kind:?}"));
}

in_parts!(a_sample_passes, 0..80, play_two, all_happened, a b c d);

#[track_caller]
fn ends_with_no_needless_side(history: &str) -> BTreeSet<String> {
    let happened = play_devices(history, false).unwrap_or_else(|violation| panic!("{history}: {violation}"));
    assert!(!happened.contains("a needless side"), "{history}");
    happened
}

#[test]
fn a_sync_that_is_cut_after_a_change_of_depots_hides_no_save() {
    let twice = "v1 put c; v1 sync d2; t1 sync d2; t1 put b; t1 post d2; t1 sync d1; d1 sync d2";
    let cut = |bytes| ends_with_no_needless_side(&format!("{twice}; t1 cut d1 {bytes}")).contains("cut");
    assert!((40..).step_by(40).take_while(|&bytes| cut(bytes)).count() > 8);
}

#[test]
fn edits_that_go_to_another_depot_replace_what_they_had_replaced() {
    let apart = "d1 put c; t1 sync d1; v1 put a; v1 sync d2";
    ends_with_no_needless_side(&format!("{apart}; t1 put a; t1 commit; t1 put a; t1 sync d2"));
    ends_with_no_needless_side(&format!("{apart}; t1 oops a; t1 sync d2"));
    ends_with_no_needless_side(
        "v1 put a; v1 sync d1; t1 put a; t1 sync d1; d1 sync d2; d1 put c; t1 sync d1; t1 put a; t1 sync d2",
    );
}

#[test]
fn withdrawing_an_original_does_not_bring_back_the_one_before() {
    ends_with_no_needless_side(
        "d2 put c; t1 sync d2; t1 put b; t1 commit; t1 put b; t1 post d2; t1 sync d1; v1 sync d1; v1 put b; v1 sync d1",
    );
}

#[test]
fn a_deletion_outlasts_a_depot_where_the_key_is_absent() {
    for history in [
        "v1 put b; v1 sync d1; t1 sync d1; t1 delete b; t1 sync d2",
        "t1 delete a; t1 sync d1; v1 sync d1; t1 put a; t1 round v1; t1 delete a; t1 sync d2",
    ] {
        assert_eq!(play_devices(history, false).err(), None, "{history}");
    }
}

#[test]
fn a_revert_outlasts_a_change_of_depots() {
    ends_with_no_needless_side("v1 put b; v1 sync d1; t1 slip d2 b");
    ends_with_no_needless_side(
        "t2 put a; t3 put a; t2 sync d1; t3 sync d2; t2 round d2; t2 slip d2 a; t2 round d1",
    );
    ends_with_no_needless_side("t3 put a; t2 put a; t3 sync d2; t2 sync d1; t3 slip d1 a; t3 sync d2");
}

#[test]
fn a_device_that_goes_back_and_forth_keeps_one_copy_of_its_edit() {
    let apart = "v1 put a; t1 put c; t1 sync d2; v1 sync d2; t1 put a; v1 put b; v1 sync d1";
    ends_with_no_needless_side(&format!("{apart}; t1 sync d1; t1 sync d2; t1 sync d1; t1 sync d2"));
}

#[test]
fn a_slip_stays_reverted_however_often_the_device_changes_depots() {
    let slip = "v1 put c; t1 oops c; t1 sync d1; v1 sync d2; t1 slip d1 a";
    ends_with_no_needless_side(&format!("{slip}; t1 sync d2; t1 sync d1; t1 sync d2; t1 sync d1"));
}

#[test]
fn a_value_that_was_undone_is_no_side_at_another_depot() {
    ends_with_no_needless_side(
        "v1 put a; t1 slip d2 a; t1 delete a; v1 sync d1; t1 oops a; t3 delete a; t3 sync d1",
    );
}

#[test]
fn a_van_offers_no_slice_on_the_word_of_a_revoked_depot() {
    ends_with_no_needless_side("t1 put b; t1 sync d2; v1 sync d2; d2 destroy; v1 sync d1; t2 sync v1");
    ends_with_no_needless_side("v1 put b; v1 sync d2; d2 destroy; t2 sync d1; t2 round v1; t2 sync v1");
}

#[test]
fn a_restored_device_does_not_conflict_with_itself() {
    for route in ["sync", "round"] {
        let typo = "d1 backup; t1 backup; t2 put a; t2 sync d1; t1 sync d1; t1 put b; t1 sync d1; t1 put b";
        let history = format!("{typo}; d1 restore; t1 restore d1 {route}; d1 restore; t1 sync d1");
        assert!(ends_with_no_needless_side(&history).contains("a restored device"));
    }
}

/// The revert's guess shows the van's value, whose commit the device's new mainline lacks.
#[test]
#[should_panic(expected = "FalseConflict")]
fn a_lost_value_that_a_revert_showed_is_no_side_once_it_is_replaced() {
    ends_with_no_needless_side(
        "d1 backup; v1 put a; v1 sync d1; t1 sync d1; d1 restore; t1 slip d1 a; t1 put a",
    );
}

/// Nothing shows that the slip had replaced the lost value, so that outlasts a write which was built on the slip.
#[test]
#[should_panic(expected = "FalseConflict")]
fn a_lost_value_under_a_slip_is_no_side_once_the_slip_is_replaced() {
    ends_with_no_needless_side(
        "d1 backup; t1 put a; t1 sync d1; t2 sync d1; d1 restore; t2 slip d1 a; t3 sync d1; t3 put a",
    );
}
