//! Short histories whose right end is plain. Most of them once went wrong.

use crate::support;

use support::ends;

#[test]
fn writes_replace_what_they_saw_and_no_more() {
    ends("k=C", "v1 put k B; v1 sync d1; v2 sync d1; v2 put k C");
    ends("k=B|C", "v1 put k B; v2 put k C");
    ends("k=A|C", "v1 put k C; d1 put k B; d1 integrate; d1 put k A");
    ends("k=Byq", "fields; v1 put k B..; v2 put k .y.; v3 put k ..q");
}

#[test]
fn only_a_write_that_says_so_settles_a_conflict() {
    ends("k=B|C", "v1 put k B; d1 put k C; v1 sync d1; v1 put k D");
    ends("k=D", "v1 put k B; d1 put k C; v1 sync d1; v1 set k D");
}

#[test]
fn a_side_that_the_branch_never_showed_survives() {
    let opposite = "v1 put k B; v2 put k C; v1 sync d1; v2 sync d1; v1 sync d1; v1 keep k 1; v2 keep k 0";
    ends("k=B|D", &format!("{opposite}; v2 sync d1; v1 load d1; v1 set k D"));
    ends("k=A|C", "v1 put k B; v1 commit; d1 put k -; d1 integrate; d1 put k A; v1 get d1; v1 put k C");
}

#[test]
fn rows_and_picks_join_a_conflict() {
    ends("k=B|C|D", "v1 put k B; d1 put k C; v1 sync d1; v1 import k D");
    ends("k=-|A|B", "v1 put k -; d1 put k B; d1 pick 0");
}

#[test]
fn fields_merge_through_relays_and_disputes() {
    ends("k=Byq", "fields; v2 put k .y.; v2 sync d1; v1 put k B..; v1 meet v2; v1 put k ..q");
    ends("k=Byp|Cyp", "fields; v1 put k B..; v2 put k C..; v3 put k .y.");
    ends("k=Cxq", "fields; v1 put k B..; v1 sync d1; v2 put k .y.; v2 sync d1; d1 fields off; d1 put k Cxq");
}

#[test]
fn work_that_is_taken_back_leaves_no_side() {
    ends("k=B", "v1 put k B; v2 put k C; v2 sync d1; d1 revert 0");
    ends("k=Ayp", "fields; d1 put k B..; d1 commit; d1 put k .y.; d1 commit; d1 revert 1");
    ends("k=B", "v1 put k C; v1 commit; v1 put k A; v2 put k B");
    ends("k=B", "v1 put k B; d1 put k B; v1 load d1; v1 undo");
}

#[test]
fn a_save_is_no_put_back_if_only_a_later_merge_hides_mainlines_value() {
    for order in ["v1 set k A; v1 commit; v1/t set k B", "v1/t set k B; v1/t commit; v1 set k A"] {
        let merged = format!("v1 fork; d1 set k B; v1 sync d1; {order}; v1 merge t");
        ends("k=B", &format!("{merged}; d1 set k A; v1 load d1; v1 set k B"));
        ends("k=B", &format!("{merged}; v1 set k A; d1 set k A; v1 load d1; v1 set k B"));
    }
}

#[test]
fn a_pick_that_joins_one_key_still_folds_with_a_save_of_another() {
    let resolved = "v2 set j C; d1 set k B; v3 set j A; v3 sync d1; v2 sync d1; v2 set k A; v2 set j B";
    let picked = "v2 sync d2; v2 set j A; d2 send v2; d1 sync d2; v2 import k B; v2 pick 1";
    ends("k=B", &format!("{resolved}; {picked}; d2 set k B"));
    let deleted = "v2 set j B; v2 set k B; v2 sync d1; v2 set k A; v2 commit; v2 set j -; v2 set k B";
    ends("j=-", &format!("{deleted}; v2 commit; d1 set k -; v2 sync d1; v2 set j B; v2 pick 1; v2 pick 0"));
}

#[test]
fn undoing_a_merge_erases_nothing() {
    ends("k=B", "v2 put k B; v1 meet v2; v1 adopt v2; v1 undo");
    ends("k=B", "v1 fork; d1 put k B; v1 sync d1; v1/t merge main; v1/t undo; v1 merge t");
    ends("k=B", "v1/t put k B; v1 merge t; v1 undo; v1 merge t");
}

#[test]
fn old_disks_drop_nothing_and_bring_nothing_back_unreported() {
    ends("k=B|C", "v1 backup; v1 put k B; v1 sync d1; v1 put k C; v1 sync d1; v1 restore; v1 put k B");
    ends("j=-", "v1 put j A; v1 backup; v1 put j -; v1 put k B; v1 sync d1; v1 restore");
    ends("j=-|A", "v1 put j A; v1 image; v1 put j -; v1 put k B; v1 sync d1; v1 restore");
    ends("k=-", "v1 put k B; v1 backup; v1 sync d1; v1 put k -; v1 sync d1; v1 restore; v1 commit");
    ends("k=B", "d1 backup; d1 put k B; v1 sync d1; d1 restore");
}

#[test]
fn a_commit_that_turns_up_after_its_write_off_stays_replaced() {
    ends("k=D", "d2 put k B; v1 load d2; v1 put k C; v1 send d1; d1 write-off; d1 set k D");
}

#[test]
fn an_edit_outlives_a_creation_that_was_written_off_and_then_reverted() {
    let late = "fields; d2 set j B..; v1 load d2; v1 set j Byp; v1 send d1; d1 write-off; v1 set j .._";
    ends("j=Bxp", &format!("{late}; d1 set j .x.; v1 sync d1; v1 revert 2; d1 revert 0; d1 revert 3"));
}

#[test]
fn a_new_branch_inherits_no_undo_from_a_deleted_one_of_its_name() {
    ends("j=-", "v1/t set j B; v1 fork; v1/t set j B; v1/t undo; v1 merge t");
}

#[test]
fn a_commit_that_is_written_off_can_still_be_reverted() {
    ends("k=Ayp", "fields; d1 set k ..q; v2 load d1; v2 set k .y.; v2 revert 0; v2 send d2; d2 write-off");
}

#[test]
fn a_late_put_back_is_no_side_if_nobody_was_shown_the_mistake() {
    let back = "records; v1 set j ..p; d2 set j .y.; v1 send d1; v1 set j -; v1 sync d2";
    ends("j=Ayp", &format!("{back}; v1 set j -; v1 send d1; d1 write-off; v1 load d1; v1 set j .y."));
}

#[test]
fn a_record_whose_every_field_was_replaced_is_no_side() {
    let edits = "fields; v1 set j .y.; v1 sync d2; v1 set j ..q; v2 load d2; v2 set j C..; v2 set j .x.";
    ends("j=-", &format!("{edits}; v1 send d1; d1 write-off; v2 sync d1; d1 set j -"));
    let clash =
        "fields; d1 set k .._; v2 sync d1; v1 set k T; v2 meet v1; v2 sync d1; v2 set k ..p; d1 set k ..q";
    let hidden = "v1 import k A..; v1 keep k 3; v2 sync d1; v2 meet v1; v1 set k -; v1 import k C..";
    ends("k=Cxp", &format!("{clash}; {hidden}"));
}

#[test]
fn a_deletion_that_was_put_back_is_a_side_where_an_inner_field_was_built_on() {
    let put_back = "fields; v2 put j Axp; v1 set j B..; v2 send d2; v1 backup; v1 set j -; v1 sync d2";
    ends(
        "j=-|Cx_|Cxp",
        &format!("{put_back}; d2 set j T; v1 restore; v2 sync d2; v2 set j C..; v1 set j .._"),
    );
}

#[test]
fn reverting_a_join_that_was_resolved_away_leaves_a_later_record_alone() {
    let resolved = "records; v1 set j C..; v1 image; v1 restore; v1 send d1; d1 keep j 2; d1 integrate";
    ends("j=Cyp", &format!("{resolved}; d1 set j .y.; d1 fields on; v1 load d1; v1 set j C..; v1 revert 2"));
}

#[test]
fn undoing_again_after_a_restore_keeps_the_first_put_back() {
    let built_on = "d2 set k B; v1 set k -; v1 backup; v1 twin; v1+ load d2; v1+ keep k 1";
    ends("k=A|B", &format!("{built_on}; v1 undo; v1 send v2; v1 restore; v2 send v1; v1 undo"));
}

#[test]
fn a_pending_revert_of_a_deletion_hides_no_edit_when_a_text_arrives() {
    let reverted = "fields; d1 set k -; d1 integrate; d1 set k Ayp; v1 sync d1; v1 revert 1";
    ends("k=Axp|T", &format!("{reverted}; v1 set k .x.; d1 set k T; d1 integrate; v1 load d1"));
}

#[test]
fn merging_a_crew_never_leaves_out_a_commit_in_silence() {
    ends("k=C", "v2 set k B; v2 send d1; v2 set k C; v2 get d1; v2 send v1; v1 adopt v2");
}
