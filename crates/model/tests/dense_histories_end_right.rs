//! Copied disks, reverts and write-offs, together on one key.

use crate::support::ends;

#[test]
fn a_doubted_put_back_is_a_side_unless_its_value_came_back_and_was_replaced() {
    let doubted = "v1 set k -; v1 commit; v1 set k B; v1 mirror; v1 sync d1; d1 revert 0; v1+ set k A";
    ends("k=A|B", &format!("{doubted}; d1 set k B"));
    ends("k=B", &format!("{doubted}; v1 revert 1; v1 sync d1; d1 set k B"));
}

#[test]
fn a_revert_passes_over_a_put_back_that_is_doubted_later() {
    ends("k=A|B", "v2 save C B; v2 send d2; v2 set k A; v2 mirror; v2+ set k B; v2 revert 0");
}

#[test]
fn a_written_off_revert_brings_its_value_back_when_it_turns_up() {
    let copied =
        "v1 set k C; v2 set k C; v2 sync d1; v2 set k A; v1 get v2; d3 revoke d1; v1 set k B; v1 mirror";
    let guessed = "v1 sync d1; d1 revert 0; v1+ set k C; v1 set k -; v1 sync d1; v1 revert 0; v1 load d3";
    ends("k=B|C", &format!("{copied}; {guessed}; v1 keep k 1; v1 send d1; v1 send d3; d3 write-off"));
}

#[test]
fn removing_an_object_rests_on_the_reverted_write_that_made_it() {
    ends("k=A~~", "fields; d1 revert 0; v2 set k Ay_; v2 sync d2; v2 set k .~~; v2 send d1; d1 write-off");
}

#[test]
fn a_save_that_changed_nothing_does_not_outlive_a_copys_work() {
    let copied = "v1 set k -; v1 send d1; v1 set k C; v1 commit; v1 set k A; v1 mirror; v1+ set k C";
    ends("k=-|C", &format!("{copied}; v1 set k -; v1 revert 1; v1 set k A"));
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

/// Expected to fail.
#[test]
#[should_panic(expected = "k=-|Axp, though no field is in dispute")]
fn a_record_whose_revert_was_written_off_is_no_side() {
    let remade = "fields; d1 revert 0; v2 load d1; v2 set k .y.; v2 send d2; d2 write-off; v1 load d2";
    ends("k=-", &format!("{remade}; v1 set k .~~; v1 commit; v1 set k -; v2 set k -"));
}
