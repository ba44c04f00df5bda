//! Writes that were made before anybody knew of a doubt.

use crate::support;

use support::ends;

/// The original puts `C` back. The copy sends that save too, and then reverts it, to have `C` again.
fn reverted_on_a_copy(meanwhile: &str) -> String {
    let put_back = "v2 set k C; v2 commit; v2 set k A; v2 image; v2 sync d1; v2 restore";
    format!("v1 set k -; {put_back}; v1 sync d1; v2 revert 0; {meanwhile}; v1 set k B")
}

/// Commits to the other key decide whether the last write is lower or higher than the revert.
#[test]
fn a_value_that_a_copy_brings_back_outlives_a_write_that_was_never_shown_it() {
    for meanwhile in ["v1 commit", "v1 set j B; v1 sync d1", "v1 set j B; v1 sync d1; v1 set j C; v1 sync d1"]
    {
        ends("k=A|B|C", &reverted_on_a_copy(meanwhile));
    }
}

/// The image makes `site` and removes it again, and so writes nothing. It only doubts its original's `site`.
#[test]
fn a_deletion_replaces_a_doubted_object_whether_or_not_its_fields_were_edited() {
    let doubted = "fields; d1 set j .~~; v2 sync d1; v2 set j .x.; v2 snapshot; v2 set j .y.; v2 sync d1; \
        v1 sync d1; v2 restore; v2 set j .~~";
    for edit in ["...", ".x.", ".xq"] {
        ends("j=-", &format!("{doubted}; v1 set j {edit}; v1 send d1; v1 set j -"));
    }
    ends("j=Ax_|A~~", &format!("{doubted}; v1 set j .x."));
    ends("j=-|B~~", &format!("{doubted}; v2 set j B..; v1 set j .x.; v1 send d1; v1 set j -"));
}

#[test]
fn so_it_does_a_doubted_record_that_was_made_over_a_text() {
    let doubted = "fields; v3 set j T; v3 commit; v3 set j A..; v3 mirror; v3 set j T; v3+ sync d1";
    ends("j=-", &format!("{doubted}; d1 set j B..; d1 send v2; v2 set j -"));
}

/// `d1` must wait for `v1` before it can merge the word that the merge was made again.
#[test]
fn history_keeps_a_conflict_that_a_doubt_made_for_a_while() {
    let undone = "v1 set j B; v1 send d2; v2 set k -; v2/t set k C; v2 merge t; v2 undo; v2 sync d2";
    ends("k=-", &format!("{undone}; v2 merge t; v2 sync d1; v2 set k -"));
    let undone = "records; v1 set k .~~; v1/t set k ..p; v1 merge t; v1 mirror; v1 undo; v1+ set k .._";
    ends("k=Ax_", &format!("{undone}; v1 send d1; v1 set k -; v1 undo; v1 sync d2; v1 merge t"));
}

/// Word that merging by field is off comes with the sync that seals the last save.
#[test]
fn a_write_of_the_whole_record_settles_the_doubt_of_its_creation() {
    let doubted = "fields; v3/t set j .y.; v3 merge t; v3 image; v3 restore; v3 set j B..; v3 commit";
    ends("j=B~~", &format!("{doubted}; d1 fields off; v3 mirror; v3+ set j .~~"));
}

/// The image's mainline is in conflict over `site`, so each of its edits writes all of that.
#[test]
fn so_does_an_edit_that_restates_a_guessed_object() {
    let guessed =
        "fields; v1 set k .~~; v1 sync d2; v1 set k .y.; v1 image; v1 restore; v1 sync d1; v1 revert 0";
    ends("k=Ayp", &format!("{guessed}; v1 set k Axp; v1 mirror; v1 undo; v1+ send d1; v1+ set k .y."));
}

#[test]
fn a_write_keeps_an_images_side_that_it_never_saw() {
    let reverted = "v1 set k -; v1 commit; v1 set k B; v1 mirror; v1 sync d1; d1 revert 0";
    ends("k=A|B", &format!("{reverted}; v1+ set k A; v1 revert 1; v1 sync d1; d1 set k B"));
}

#[test]
fn a_reverted_value_stays_gone_when_its_put_back_is_doubted() {
    ends(
        "k=Axp",
        "records; v2 save ..q B..; v2 send d2; v2 set k Axp; v2 mirror; v2+ set k B..; v2 revert 0",
    );
}

#[test]
fn beside_a_deletion_a_record_lacks_no_field_that_was_in_dispute() {
    let twins =
        "fields; d3 set k C..; d2 twin; v2 hear d3; d2+ set j .~~; d2+ send v2; v1 set j .x.; v2 send d1";
    let remade = "v1 load d2+; v2 sync d2+; v2 set j Byp; v2 send d2+; v2 set j -";
    let history = format!("{twins}; {remade}; d1 set j B..; v1 set j -");
    assert_eq!(larch_model::play(&history.parse().expect("it is well formed"), true).violation, None);
}

#[test]
fn nor_has_it_one_that_both_parties_had_replaced() {
    let history = "fields; v1 set k .y.; v2 set k .._; d2 set k ..q; v2 send d2; d2 set k .~~";
    assert_eq!(larch_model::play(&history.parse().expect("it is well formed"), true).violation, None);
}

#[test]
fn a_cancelled_put_back_doubts_no_twin() {
    let original = "records; v1 set k B..; v1 sync d1; v1 set k A..; v1 snapshot; v1 set k .~~; v1 set k B..";
    let image = "v1 sync d1; v1 restore; v1 load d2; v1 set k B..; v1 send d1";
    ends("k=Axp|B~~", &format!("{original}; {image}; d1 revert 0"));
}

#[test]
fn a_doubted_put_back_casts_no_doubt_on_a_twin() {
    let twins = "fields; v2 set j .y.; v2 commit; v2 set j .x.; v2 mirror; v2+ set j B..; v2 commit";
    ends("j=-|Bxp", &format!("{twins}; v2 set j -; v2 snapshot; v2 set j A..; v2 send d1; v2 restore"));
}

#[test]
fn going_back_to_a_value_over_a_new_doubt_is_an_ordinary_write() {
    let doubted = "v1 set k -; v1 mirror; v1+ set k A; v1 send d1; v1 load d1; v1+ send d1; v1 set k B";
    ends(
        "k=B",
        &format!(
            "{doubted}; v1 snapshot; v1 set k -; v1 send d1; v1 restore; v2 send v1; v1 set k A; v1 load d1; v1 set k B"
        ),
    );
}

#[test]
fn making_an_inner_object_leaves_a_doubted_record_in_doubt() {
    let put_back =
        "fields; v1 set j .~~; v1 commit; v1 mirror; v1+ set j .y.; d1 set j .~~; v1 set j -; v1 send d1";
    let doubted = "v1 set j .~~; v1 snapshot; v1 set j -; v1 send d1; v1 restore; v1 send d1";
    ends("j=-|Ay_", &format!("{put_back}; {doubted}; d1 set j .y."));
}

#[test]
fn an_edit_of_a_doubted_record_conflicts_with_a_put_back_of_the_deletion_under_it() {
    let remade =
        "fields; v1 set k B..; v1 send d1; v2 load d1; v2 set k -; v2 send d3; v2 set k .y.; v2 set k B..";
    ends(
        "k=Axp|Ayp|Byp",
        &format!("{remade}; v2 mirror; v2 send d1; v2+ set k .x.; v2 undo; v2+ sync d1; d1 revert 1"),
    );
}

#[test]
fn a_save_that_changed_nothing_is_a_side_once_the_put_back_under_it_is_doubted() {
    let copied = "v1 set k -; v1 send d1; v1 set k C; v1 commit; v1 set k A; v1 mirror; v1+ set k C";
    ends("k=-|A|C", &format!("{copied}; v1 set k -; v1 revert 1; v1 set k A"));
}

#[test]
fn so_it_is_whoever_reverted_and_whenever_the_image_is_heard() {
    let put_back =
        "v1 set k -; v1 send d1; v1 set k C; v1 commit; v1 set k A; v1 mirror; v1+ set k C; v1 set k -";
    for reverted in
        ["v1 revert 1; v1 sync d1", "v1 sync d1; v1 revert 2", "v1 sync d1; d1 revert 2; v1 sync d1"]
    {
        ends("k=-|A|C", &format!("{put_back}; {reverted}; v1 set k A"));
        ends("k=-|A|C", &format!("{put_back}; {reverted}"));
    }
}
