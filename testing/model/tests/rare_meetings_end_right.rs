//! Histories that a search of 100,000 meets about once.

use crate::support;

use support::ends;

#[test]
fn undo_restores_its_value_when_nothing_is_left_to_withdraw() {
    let undone_once =
        "v1 set k B; v1 set k A; d1 set k B; v1 load d1; d1 set k A; v1 set k A; v1 backup; v1 undo";
    ends("k=B", &format!("{undone_once}; v1 load d1; v1 undo"));
}

#[test]
fn a_row_that_is_added_to_the_newest_export_is_not_taken_for_an_edit_of_an_older_one() {
    let exported_twice = "records; v1 set j Axp; v1 tabulate; v1 set j -; d1 set j C..; v1 tabulate";
    // The row has no stamp, so the import is refused.
    ends("j=Cxp", &format!("{exported_twice}; v1 sync d1; v1 reimport j .y."));
}

#[test]
fn a_record_keeps_its_fields_through_two_write_offs() {
    let first = "fields; v1 set j .x.; v1 sync d1; v2 load d1; v2 set j .y.; v2 send d3; d3 write-off";
    ends("j=Ayq", &format!("{first}; v2 load d3; v2 set j ..q; v2 send d2; d2 write-off"));
}

#[test]
fn a_save_over_an_earlier_put_back_arrives() {
    let hidden =
        "v2 fork; v2 set k B; v1 meet v2; d2 set k B; v1 sync d2; v2/t set k B; v2 set k A; v1 meet v2";
    ends("k=A", &format!("{hidden}; v2 merge t; v2 set k A"));
}

#[test]
fn a_rewritten_row_conflicts_with_a_deletion_though_an_older_export_lacks_it() {
    let deleted = "records; v1 export; d1 set j .x.; v1 sync d1; v1 tabulate; v1/t set j -; v1 merge t";
    ends("j=-|Byp", &format!("{deleted}; v1 reimport j Byp"));
}

/// The oracle allows either reading of such a write, so only these say which one Larch takes.
#[test]
fn a_write_that_was_shown_a_written_off_field_hides_no_other_crews_work() {
    let resolved =
        "fields; v2 set j C..; v1 put j ..q; v2 send d1; v2 set j ..q; v2 sync d2; v1 sync d2; v1 set j ..q";
    // The crew was shown the lost `q`, and the lost record's owner had been replaced by its own author.
    ends("j=-", &format!("{resolved}; d2 revert 1; v1 send d1; d1 write-off; v3 load d1; v3 set j -"));
    // The branch of its author waits for the written-off commit, and so shows the value that had replaced `Axq`.
    ends("j=-", &format!("{resolved}; d2 revert 1; v1 send d1; d1 write-off; v1 load d1; v1 set j -"));
    let disputed = "fields; v1 set k .y.; d2 set k Byp; v1 sync d2; d2 set k .._; v1 set k ..q; v1 load d2";
    ends("k=Cy_|Cyq", &format!("{disputed}; v1 send d1; d1 write-off; v1 revert 3; d1 set k C.."));
}

#[test]
fn a_record_made_where_the_branch_hid_a_text_leaves_what_that_text_replaced() {
    let replaced = "fields; v4 set j T; d2 send v4; d2 set j .y.; v4 sync d2; v4 revert 1; d2 set j T";
    ends("j=Ax_|Ayp", &format!("{replaced}; v4 load d2; v4 set j .._; d2 revert 0"));
}

#[test]
fn an_edit_of_another_field_does_not_build_on_an_earlier_put_back() {
    let undone = "fields; d2 set j Byp; v1 sync d2; v2 meet v1; v2 set j C..; v2 sync d1; v2 set j A..; v2 commit; v2 undo";
    ends("j=Byq", &format!("{undone}; v2 backup; v2 set j Byp; v2 sync d1; v2 restore; v2 set j ..q"));
    let undone = "fields; v2 set k B..; v2 commit; v2 set k ..q; v2 commit; v2 undo";
    ends("k=Axq", &format!("{undone}; v2 twin; v2+ set k ..q; v2 undo"));
}

#[test]
fn a_file_that_was_edited_into_another_export_brings_its_edit_once() {
    let edited = "v2/t export; d2 set j B; v2 sync d2; v2/t set j B; v2 export; v2/t reimport j B";
    ends("j=B", &format!("{edited}; v2/t set j -; v2/t reimport j B"));
}

#[test]
fn undoing_an_import_forgets_the_edits_that_the_branch_had_already() {
    let undone = "v1 set j A; v1 tabulate; v1 reimport k C; v1 undo; v1 set j B; v1 reimport j B; v1 undo";
    ends("j=B|C", &format!("{undone}; v1 reimport j C"));
}

#[test]
fn a_written_off_put_back_is_no_side_against_a_write_that_rests_on_it() {
    let put_back = "fields; v1 set j C..; v1 image; v1 restore; v1 sync d2; v1 meet v2; v2 set j ..p; d2 set j ..q; v2 load d2; v2 undo";
    let replaced = "v2 set j T; v2 sync d2; v1 load d2; v1 set j Byp";
    ends("j=Axp", &format!("{put_back}; {replaced}; v1 send d1; d1 write-off; v1 load d1; v1 put j Axp"));
}

/// The idle steps give the commits the ids that put the join after the other branch's write.
#[test]
fn a_put_back_takes_the_crews_join_on_another_branch_with_it() {
    let idle = "v3 pick 3; v2/t commit; v1 keep k 2; v2 commit; v3 load d1; v3 sync d1; v2 sync d1";
    for pick in ["v3 pick 0", "v3 commit"] {
        let joined = format!("v3 merge t; v3/t set k B..; {pick}; v3 merge t");
        ends("k=Cxq", &format!("fields; v3/t set k C..; {idle}; {joined}; v3 set k C..; d1 import k ..q"));
    }
}

#[test]
fn a_whole_write_keeps_the_written_off_field_that_it_was_shown() {
    let edited = "fields; v1 set k B..; v1 sync d2; v2 load d2; v2 set k .y.";
    let replaced = "d1 fields off; d1 set k .x.; d2 revert 0";
    ends("k=Bxp", &format!("{edited}; v2 send d1; d1 write-off; {replaced}"));
    ends("k=Bxp", &format!("{edited}; v1 sync d1; v2 sync d1; {replaced}"));
}

#[test]
fn a_put_back_is_no_side_against_a_write_that_was_shown_the_same_state() {
    let twice = "fields; v1 set k .y.; v1/t import k Axp; v1 set k Byp; v1/t merge home; v1 set k A..";
    ends("k=T", &format!("{twice}; v1/t merge home; v1 set k Axp; v1/t set k T; v1 merge t"));
}

#[test]
fn a_written_off_put_back_is_a_side_once_the_write_that_rested_on_it_is_reverted() {
    let put_back = "v1 set k B; v1 commit; v1 send d1; v1 set k A; v1 sync d2; v2 load d2; v2 set k C";
    ends("k=A|D", &format!("{put_back}; v2 send d1; d1 write-off; d1 revert 0; d1 set k D"));
}

/// The oracle cannot tell whether the last save is a put-back, and so would pass `G` alone.
#[test]
fn a_save_that_may_be_a_put_back_is_a_side_against_a_write_that_missed_it() {
    let resolved =
        "v1 set k B; v1 commit; v1 set k C; v1 commit; d1 set k D; v1 load d1; v1 set k E; v1 commit";
    let returned = "v1 set k F; v1 commit; v1 set k B; v1 commit";
    ends("k=E|G", &format!("{resolved}; {returned}; v2 meet v1; v2 adopt v1; v2 set k G; v1 set k E"));
}

/// The join that records a guessed value has some other value as its old state.
#[test]
fn neither_undo_nor_a_pick_goes_by_the_old_state_of_a_join() {
    let put_back = "v2 set k C; v2 commit; v2 set k B; v2 send d1; v2 undo";
    ends("k=B", &format!("{put_back}; v2 set k B; v2 set k C; v2 load d1; v2 set k C; v2 undo; v2 undo"));
    ends("k=A|B", "v1 set k B; v1 sync d1; v1 revert 0; v1 set k A; v1 set k B; v1 sync d1; v1 pick 1");
}

#[test]
fn a_save_keeps_a_guessed_field_that_mainline_has_only_from_a_withdrawn_write() {
    let put_back =
        "v1 set j ..q; v1 sync d2; v1 set j -; v1 commit; d2 set j .y.; v1 set j B..; v1 send d2; v1 undo";
    ends("j=Axq|Bxp", &format!("fields; {put_back}; v1 set j ..q; v1 load d2; v1 set j .x."));
}

#[test]
fn or_the_absence_of_one_that_the_van_has_never_seen() {
    let whole = "v1 set k .~~; v1 commit; v1 set k B..; v1 commit; v1 revert 1; d1 fields on; v1 sync d1";
    ends("k=Bxp|B~~", &format!("records; {whole}; v1 revert 0; v1 set k B.."));
}

#[test]
fn or_one_that_stood_only_while_a_withdrawn_edit_rested_on_it() {
    let resolved =
        "fields; v1 set k B..; d2 set k T; v1 load d2; v1 set k .x.; v1 sync d1; v1 set k .y.; v1 commit";
    ends("k=Ayp|Byp|T", &format!("{resolved}; v1 revert 1; v1 sync d1; v1 revert 0; v1 set k .y."));
}

#[test]
fn undo_takes_back_both_keys_of_a_save_that_restated_one() {
    ends("k=B", "v1 set k B; v2 set k B; v2 sync d1; v1 sync d1; v1 revert 0; v1 save C A; v1 undo");
}

#[test]
fn a_raw_copy_doubts_a_merge_that_was_undone() {
    ends("k=A|B", "v1/t set k B; v1 merge t; v1 image; v1 undo; v1 restore; v1 collect");
}

#[test]
fn a_right_guess_disputes_nothing_though_a_deletion_has_buried_its_fields() {
    let remade = "v2 set k -; v2 sync d1; v1 sync d2; v2 set k B..";
    ends("k=Bx_|Bxp", &format!("fields; v1 set k .y.; {remade}; v1 revert 0; v1 set k .._"));
}

#[test]
fn a_crew_has_one_side_though_it_edited_on_two_branches() {
    ends(
        "k=Axp|Ayq",
        "fields; v1/t set k ..q; v1 set k .y.; v1 merge t; d1 set k -; d1 integrate; d1 set k A..",
    );
}

#[test]
fn sealing_an_edit_of_a_guess_leaves_the_branch_as_it_was() {
    let remade = "v1 set k .~~; v3 set k .~~; v3 set k .y.; v3 send d1; v1 sync d1; v3 set k .x.; v3 sync d1";
    ends("k=Axq|Ay_", &format!("fields; {remade}; v3 revert 0; v3 set k ..q; v3 commit"));
}

#[test]
fn a_new_key_gets_a_bundle_from_a_van_that_has_heard_only_of_the_old_ones_revocation() {
    let rekeyed = "records; v2 twin; d1 revoke v2; d1 twin; v2+ rekey d1";
    ends("k=Bxp", &format!("{rekeyed}; d1+ send v4; v4 send v3; v3 set k B..; v2+ get v3"));
}

#[test]
fn a_row_with_no_stamp_is_a_save_of_the_guess_that_it_repeats() {
    let imported = "records; v1 set k -; v1 export; v1 reimport k C..; v1 sync d2; d2 set k A..; v1 sync d2";
    ends("k=Cxp", &format!("{imported}; v1 revert 0; v1 reimport k .x."));
}

#[test]
fn a_field_that_only_written_off_commits_had_replaced_is_back_until_they_turn_up() {
    let remade =
        "fields; d1 set k ..q; v1 sync d1; v1 sync d2; d1 set k -; v1 load d1; v1 set k B..; v1 commit";
    let edited = "v1 set k C..; v1 sync d1; v1 set k A..; v1 revert 1";
    ends("k=Axp", &format!("{remade}; {edited}; v1 send d2; d2 write-off"));
}

#[test]
fn a_van_whose_twin_has_sent_its_local_commit_seals_its_own_saves_plainly() {
    let sent = "v2/t set j B; v2/t commit; v2 twin; v2+ merge t; v2+ sync d1";
    ends("k=B", &format!("{sent}; v2 set k B; v2 load d1"));
    ends("k=B", &format!("{sent}; v2/t set k B; v2 sync d1; v2 merge t"));
    ends("k=B", &format!("{sent}; v2 load d1; v2 set k B"));
}

#[test]
fn a_late_creation_of_which_no_field_is_left_does_not_dispute_a_deletion() {
    let edited = "fields; v1 set j .~~; v1 sync d3; v1 set j C..; v1 send d2; d2 write-off";
    ends("j=-", &format!("{edited}; v2 load d2; v2 set j -"));
}

#[test]
fn a_guess_is_checked_again_once_another_revert_has_been_merged() {
    let whole =
        "records; v1 set k .y.; v1 commit; v1 set k B..; v1 commit; v1 revert 1; d1 fields on; v1 sync d1";
    let guessed = "v1 set k ..q; v1 sync d1; v1/t revert 1; v1 revert 0; v1 set k .._; v1 commit";
    ends("k=Cx_|Cy_", &format!("{whole}; {guessed}; v1 merge t; v1 set k C.."));
}

#[test]
fn an_undo_that_reopens_a_conflict_keeps_its_deletion_past_an_edit_of_a_text() {
    let remade = "fields; v1 set k .y.; d2 set k -; d2 integrate; d2 set k A..; v1 sync d2; v1 revert 1";
    let undone = "v1 set k .~~; d2 set k T; v1 send d1; d1 write-off; v1 load d2; v1 undo";
    ends("k=-|Ayp|A~~", &format!("{remade}; {undone}; v1 set k .y.; d1 set k .~~"));
    let remade =
        "fields; d2 set k -; d2 integrate; d2 set k Axp; d2 twin; v1 set k C..; v1 sync d2; v1 revert 1";
    let undone = "v1 set k .y.; d2 set k T; v1 send d2+; v1 undo; d2+ write-off; v1 load d2";
    ends("k=-|Ayp|Cxp|Cyp", &format!("{remade}; {undone}; d2+ set k .y.; v1 set k .y."));
}

#[test]
fn nor_does_a_late_nested_object_dispute_its_removal() {
    let edited = "fields; v1 set j .~~; v1 sync d1; v1 set j .x.; v1 sync d2; v1 set j .y.; v1 send d1";
    ends("j=A~~", &format!("{edited}; d1 write-off; d1 set j .~~"));
}

#[test]
fn a_row_that_is_edited_back_to_its_export_is_a_save_of_the_guess_that_it_repeats() {
    let imported = "v1 set j B; v1 commit; v1 export; v1 reimport j A; v1 sync d1";
    ends("j=-|B", &format!("{imported}; v1 revert 1; v1 sync d1; v1 revert 0; v1 reimport j B"));
}

#[test]
fn a_table_that_has_lost_its_stamps_does_not_bring_back_a_deleted_row() {
    let exported = "records; d1 set k -; v2 set j C..; v2 sync d1; v1 load d1; v1 tabulate";
    let unstamped = "v1 reimport k .y.; v1 reimport j -; v1 reimport k .x.; v1 reimport j .x.";
    ends("j=-", &format!("{exported}; {unstamped}; v1 set j -; v1 reimport k .x."));
}

#[test]
fn a_van_that_lacks_the_reverted_write_refuses_a_save_of_its_guess() {
    let reverted = "v2 backup; d3 set k -; d3 integrate; d3 set k B; v2 sync d3; v2 revert 1; v2 send v3";
    ends("k=B", &format!("{reverted}; v2 restore; v3 send v2; v2 set k B"));
}

#[test]
fn a_raw_copy_keeps_a_merged_value_that_its_branch_showed_already() {
    ends("k=B|C", "v1/t set k B; d1 set k B; v1 sync d1; v1 merge t; v1 image; v1 restore; d1 set k C");
}

#[test]
fn a_save_that_is_sealed_beside_a_report_is_not_taken_for_the_reports() {
    let resolved = "records; d1 save .y. C..; v2 set j .x.; v2 sync d1; v2 set j ..q; v2 send d2; d2 twin";
    let reported = "d2 write-off; v2 load d2; v2 get d1; v1 meet v2; v1 set j ..q; v2 merge main";
    let saved = "v2 set j Axp; v1 sync d2; v2 get d2+; d2 set j .x.; v2 load d2";
    ends("j=Axp|Axq", &format!("{resolved}; {reported}; {saved}"));
}

/// While that is written off, the revert holds and the last edit lies on the older record.
#[test]
fn a_reverted_creation_returns_with_the_commit_through_which_an_edit_rests_on_it() {
    let resolved = "fields; v1 save T C..; v2 set k -; v2 sync d1; v1 load d1; v1 set k A..; v1 send v2";
    let reverted = "v1 set j Byp; v1 send d2; d2 write-off; v2 send d1; d2 revert 1";
    let edited = "d1 set k .y.; v1 sync d1; v1 set k Axp; v1 send d2; d2 write-off";
    ends("k=Axp", &format!("{resolved}; {reverted}; {edited}"));
}

/// The edited cell is all that the crew meant, so the side that it restates need not be the one that equals its row.
#[test]
fn a_cell_that_repeats_a_guess_restates_the_record_that_reads_give() {
    let joined =
        "records; v2 set j .y.; v2 tabulate; d2 set j B..; v2 sync d2; v2 set j .~~; v2 reimport j ..q";
    let reverted = "v2 set j C..; v2 sync d2; v3 set j ..q; v3 sync d2; v2 revert 0; v3 set j .~~";
    ends("j=B~~|C~~", &format!("{joined}; {reverted}; v2 reimport j B.."));
}

#[test]
fn a_row_that_repeats_a_side_which_a_depot_makes_otherwise_arrives() {
    let shown =
        "fields; v2 set k .y.; v2 sync d2; v1 set k B..; v1 send d2; v1 set k -; v1 get d2; d2 revert 0";
    ends("k=-|Ayp|Byp", &format!("{shown}; v1 import k Byp"));
}

/// The last edit had the deletion in its mainline, but was shown a record.
#[test]
fn a_put_back_deletion_is_no_side_against_an_object_made_inside_a_new_record() {
    let remade = "v2 set k -; v2 commit; v2 set k .~~; v2 commit";
    ends("k=Ay_", &format!("fields; v1 set k -; v1 send d2; v1 undo; {remade}; v2 load d2; v2 set k .y."));
    // A record that is made over the deletion itself does build on it.
    let built_on = "v2 load d2; v2 set k .~~; v2 commit; v2 set k .y.";
    ends("k=Axp|Ay_", &format!("fields; v1 set k -; v1 send d2; v1 undo; {built_on}"));
}

#[test]
fn an_undo_keeps_its_deletion_though_merging_by_field_was_off_at_the_time() {
    let remade = "fields; v1 set k .y.; d2 set k -; d2 integrate; d2 set k A..; v1 sync d2; v1 revert 1";
    let resolved = "v1 set k .~~; d2 set k T; v1 send d1; d1 write-off";
    let undone = "d2 fields off; v1 load d2; v1 undo; d2 fields on; v1 load d2";
    ends("k=-|Ayp|A~~", &format!("{remade}; {resolved}; {undone}; v1 set k .y.; d1 set k .~~"));
}

#[test]
fn a_raw_copy_does_not_lose_a_merged_revert_under_a_later_write() {
    let merged = "v1 set k B; v1 commit; v1 set k C; v1 sync d1; v1/t revert 1; v1 merge t";
    ends("k=A", &format!("{merged}; v1 image; v1 restore; v1 sync d1; d1 revert 0"));
    // The original cannot undo such a merge, so the copy need not doubt it.
    ends("k=A", &format!("{merged}; v1 undo; v1 sync d1; d1 revert 0"));
}

#[test]
fn a_raw_copy_keeps_a_merged_field_that_its_branch_showed_already() {
    let merged = "fields; v1/t set k B..; d1 set k By.; v1 sync d1; v1 merge t";
    ends("k=Byp|Cyp", &format!("{merged}; v1 image; v1 restore; d1 set k C.."));
}

#[test]
fn reverts_around_a_written_off_edit_leave_no_needless_side() {
    let remade =
        "fields; v2 set j .~~; v2 sync d1; v2 revert 0; v2 sync d2; v2 set j C..; v1 set j .y.; v2 load d2";
    let written_off = "v2 set k B..; v2 send d1; d1 write-off; v1 sync d1; v1 set j ..q";
    ends("j=Cxq", &format!("{remade}; {written_off}; v2 revert 1"));
}

#[test]
fn a_restored_vans_undo_brings_back_no_replaced_field() {
    let reverted = "fields; v1 save A.. A..; v1 sync d2; d2 set j ..q; v1 sync d2; v1 revert 1; v1 set j B..";
    let restored = "d2 set j T; v1 backup; v1 sync d2; v1 set j .x.; v1 sync d3; v1 restore";
    ends("j=Axp", &format!("{reverted}; {restored}; v1 undo"));
    let undone =
        "fields; d1 set k .y.; v1 sync d1; v1 revert 0; v1 set k .y.; v1 backup; v1 undo; v1 send v2";
    ends("k=Ax_", &format!("{undone}; v1 restore; v1 set k -; v1 sync d2; v1 set k .._"));
}

/// A table has all of `site` in one cell, so the crew has typed the very cell that it had imported.
#[test]
fn correcting_another_field_of_an_imported_cell_is_an_ordinary_write() {
    let retyped = "records; v2 tabulate; v2 reimport k .y.; v2 set k ..q; v2 sync d1; v2 set k ..p";
    ends("k=Ayq|Byq", &format!("{retyped}; d1 set k B..; v2 set k ..q"));
}

/// The crew was shown the record that it had made again, apart from its owner.
#[test]
fn a_copys_resolution_replaces_the_deletion_under_its_doubted_record() {
    let merged = "fields; d3 set j ..q; v1 sync d3; d3 set j T; v1 set j -; v1/t set j ..q; v1 merge t";
    let restored = "v1 set j B..; v1 image; v1 restore; v1 get d3; v1 set j B..";
    ends("j=Axp|Bxp", &format!("{merged}; {restored}"));
}

#[test]
fn a_doubted_undo_keeps_every_side_that_it_went_back_to() {
    let steps = "records; v2 export; v2 reimport j .y.; v1/t set j .y.; v2 set j -; v1 merge t; \
         v1 send d2; v2 sync d2; d2 sync d1; v2 save A.. Axp; v2 commit; v2 set j .x.; v2 undo; \
         v2 mirror; v2+ send d1; v3 load d1; v3 set j Axp; v2 undo";
    ends("j=-|Axp|Ayp", steps);
}

#[test]
fn a_row_that_repeats_a_worked_out_side_arrives_after_merging_by_field_is_turned_off() {
    let steps = "fields; v1 set k B..; d1 fields off; v2 set k ..q; v2 sync d2; v1 sync d1; d2 sync d1; \
         v2 load d2; v1 set k Axp; v2 meet v1; v1 import k ..q";
    ends("k=Axp|Axq|Bxq", steps);
}

#[test]
fn a_text_in_place_of_a_new_record_returns_none_of_its_fields() {
    ends("j=Byp|T", "records; v1 set j Axp; v1 set j T; v1 image; v1 set j Byp; v1 sync d2; v1 restore");
}

#[test]
fn a_resolution_of_the_conflict_that_a_doubt_made_is_no_put_back() {
    let doubted =
        "v3 set j B; v3 mirror; v3 undo; v3+ send d1; v4 load d1; v4 set j C; v1 sync d1; v3 sync d1";
    ends("j=-|B", &format!("{doubted}; v4 load d1; v1 set j -; v4 set j B"));
}

#[test]
fn an_images_save_does_not_settle_the_conflict_that_its_original_made_of_it() {
    let imaged = "records; v3 export; v3 set k ..q; v3 sync d1; v3 set k .~~; v3 snapshot";
    ends("k=Axq|A~~", &format!("{imaged}; v3 set k ..q; v3 reimport k .~~; v3 sync d1; v3 restore"));
}

#[test]
fn undoing_a_merge_casts_no_doubt_on_another_crews_commit_in_it() {
    let resolved = "v2 set j B; v1 set j C; v1 send v2; v2 adopt v1; v2/t set j D; v2 undo; d1 revoke v1";
    ends("j=B|C|D", &format!("{resolved}; v2 sync d1; v2 merge t; v2 mirror; v2 undo"));
}

#[test]
fn a_row_that_repeats_a_side_leaves_the_other_sides_as_they_showed() {
    let disputed = "records; v1 set k Byp; v2 put k ..q; d1 set k ..q; v2 get d1; d1 fields on; d1 set k C..";
    ends("k=Axq|Byp|Cxq", &format!("{disputed}; v1 send d1; v2 load d1; v2 import k ..q"));
    let disputed = "records; v1 fork; v1 set k C..; v1 sync d2; v1/t set k ..q; v1 merge t; d2 fields on";
    ends("k=Cxp", &format!("{disputed}; v1/t undo; v1 get d2; v1 import k C..; v1 merge t"));
}

#[test]
fn an_undone_merge_leaves_its_resolution_and_not_the_pick_that_it_resolved() {
    let resolved = "d1 set k B; v1 sync d1; v1 set k -; v1/t pick 1; v1/t set k C; v1 merge t";
    ends("k=-|C", &format!("{resolved}; v1 mirror; v1 undo; v1 sync d1"));
}

#[test]
fn dates_are_read_rightly_around_a_write_off() {
    let steps = "records; v2 backup; d2 backup; d2 set j Byp; v2 sync d2; d2 restore; v2 set j .~~; \
         v2 send v1; v2 restore; v1 set k Byp; v2 rekey d1";
    ends("j=B~~", steps);
}

/// Nothing proves the row, so the import is refused. If it passed, the oracle would require the row.
#[test]
fn an_added_row_that_repeats_a_wrong_guess_is_not_dropped_in_silence() {
    let edited = "records; v1 export; v1 set j A..; v1 commit; v1 set j B..; v1 sync d2";
    ends("j=-", &format!("{edited}; v1 revert 1; v1 sync d2; v1 revert 0; v1 reimport j .x."));
}

/// `d1` holds the second key out by its own revocation. It has not heard of the other, which so covers the third.
#[test]
fn a_van_that_two_depots_revoke_and_rekey_apart_gets_back_in() {
    ends("k=B", "v1 set k B; d1 revoke v1; v1 rekey d2; d2 revoke v1; v1 sync d1; v1 rekey d1");
    ends("k=A", "d2 revoke v1; v1 rekey d1; v1 send d2; d1 revoke v1; v1 rekey d2");
}

#[test]
fn a_copys_edit_of_a_guess_writes_no_field_that_it_showed_rightly() {
    let merged = "records; v1 put k B..; d1 fields on; v1 load d1; v1/t set k .y.; v1 set k ..q; v1 merge t";
    let copied = "v1 sync d2; v1/t set k .x.; v1 merge t; v1 image; v1 sync d1; v1 restore";
    ends("k=Axp", &format!("{merged}; {copied}; d1 set k ..p; v1 set k A.."));
}

#[test]
fn a_doubted_correction_of_a_merge_has_the_fields_that_nobody_disputes() {
    let merged = "fields; v3 set k ..q; v3/t set k ..p; d2 set k Byp; v3 sync d2; v3 merge t";
    ends("k=Axp|Axq", &format!("{merged}; v3 import k ..q; v3 image; v3 sync d2; v3 restore; v3 set k Axp"));
}

#[test]
fn undo_passes_a_repeated_guess_that_went_with_the_save_after_it() {
    let edited = "fields; v1 set j B..; v1 send d1; d2 set j .y.; v1 set j A..; v1 commit; d2 rekey d1";
    let guessed = "v1 set j B..; v1 commit; d2 set j -; v1 hear d2; v1 undo; v1 send d1; v1 set j A..";
    ends("k=Axp", &format!("{edited}; {guessed}; v1 set j B..; v1 commit; v1 undo; v1 undo"));
}

#[test]
fn a_save_that_the_revert_of_a_put_back_sealed_is_reverted_only_once() {
    let put_back = "v1 set k D; v1 commit; v1 set k A; v1 commit; v1 set k B; v1 sync d1";
    ends("k=B|D", &format!("{put_back}; d1 set k C; d1 revert 1; v1 sync d1; v1 revert 0; v1 revert 0"));
}

/// The key is marked provisional, and mainline ends right.
#[test]
#[should_panic(expected = "WrongView")]
fn a_restored_van_that_merges_a_branch_still_shows_its_doubted_deletion() {
    let deleted =
        "v2/t merge main; v2 set k D; v2 mirror; v2+ sync d2; d2 set j C; v2 get d2; v2 set j -; v2 sync d1";
    let restored = "v2 set j B; v2 snapshot; v2 set j -; d2 send v2; v2 sync d1; v2 restore";
    ends("j=-|A|C", &format!("{deleted}; {restored}; v2/t set j A; v2 set j C; v2 sync d1; v2 merge t"));
}

#[test]
#[should_panic(expected = "FalseConflict")]
fn a_deletion_that_is_saved_twice_adds_no_side_to_an_edit_of_its_record() {
    let added = "fields; v2 set k -; v2 sync d1; v2 set k Byp; v2 commit; v2 set k C..; v2 send d1";
    ends("k=-|Byq", &format!("{added}; v2 set k -; v2 get d1; v1 sync d1; v2 set k -; v1 import k ..q"));
}

#[test]
#[should_panic(expected = "FalseConflict")]
fn a_resolution_that_a_van_and_its_copy_both_undo_stays_resolved_once_it_is_made_again() {
    let resolved = "fields; v2 set j .~~; v2 set j B..; d2 set j T; v2 load d2; v2 set j .x.; v2 commit";
    ends("j=Axp", &format!("{resolved}; v2 twin; v2+ undo; v2+ set j .x.; v2 undo"));
}

#[test]
#[should_panic(expected = "FalseHistory")]
fn a_depot_that_runs_beside_its_copy_reads_its_early_dates() {
    let saved = "records; v2 set k .~~; d1 undo; v1 meet v2; v1 send d1; v2 set k ..q; v1 set k .~~";
    let history = format!("{saved}; v1 get v2; d1 twin; v2 sync d1+");
    assert_eq!(larch_model::play(&history.parse().expect("it is well formed"), true).violation, None);
}

#[test]
fn an_imported_edit_that_agreed_did_not_replace_the_work_that_it_agreed_with() {
    let agreed = "v2 set j A; v2 meet v1; v1 sync d1; v2 export; d1 set j B; v2 sync d1; v2 reimport j B";
    ends("j=-|B", &format!("{agreed}; v2 send d2; d2 write-off; v1 load d2; v1 set j -"));
}

#[test]
fn a_cell_that_agreed_outlasts_the_revert_of_that_work_though_its_row_had_another_edit() {
    ends("k=Byp", "fields; v1 tabulate; d1 set k B..; v1 sync d1; v1 reimport k Byp; d1 revert 0");
}

#[test]
fn a_van_can_save_a_key_again_after_reverting_saves_that_cancelled_out() {
    let cancelled = "v1 set k B; v1 save C A; v1 sync d1; v1 revert 0";
    ends("k=A", &format!("{cancelled}; v1 set k A"));
}

#[test]
fn so_can_one_whose_key_another_crew_has_given_the_value_between() {
    ends(
        "k=C",
        "v3 set j C; v3 set k C; v3 set k A; v1 set k C; v1 sync d2; v3 sync d2; v3 revert 0; v3 set k C",
    );
}

/// The revert marks the key, which makes it provisional. So the last save is a write, and no put-back.
#[test]
#[should_panic(expected = "FalseConflict")]
fn saves_that_cancel_out_after_a_revert_of_others_that_did_make_no_conflict() {
    ends(
        "j=B",
        "v1 set j A; v1 sync d1; v1 set j B; v1 set k D; v1 set j A; v1 sync d1; v1 revert 0; v1 set j C; v1 set j A; d1 set j B",
    );
}

/// The row was declined, but it has a receipt. So the last save counts as the correction of an import.
#[test]
#[should_panic(expected = "FalseConflict")]
fn nor_do_they_after_an_import_that_left_their_key_as_it_was() {
    let declined = "v2 export; d1 tabulate; d1 reimport j C; v2 sync d1; v2 reimport k A; d1 reimport j A";
    ends("j=B", &format!("{declined}; v1 sync d1; v2 get d1; v2 set j C; v2 set j A; v1 set j B"));
}

/// The first revert makes the key provisional, so the last edit also writes the field that mainline has otherwise.
#[test]
#[should_panic(expected = "Lost")]
fn a_revert_takes_a_field_that_was_edited_after_a_revert_of_saves_that_cancelled_out() {
    let reverted = "fields; v1 set j C..; v1 set k Byp; v1 set k Axp; v1 sync d1; v1 revert 0";
    ends("k=Ax_", &format!("{reverted}; v1 set k C..; v1 commit; v1 set k .._; v1 sync d1; v1 revert 1"));
}
