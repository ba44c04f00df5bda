//! Short histories with exports, new keys and rulings. Most of them once went wrong.

use crate::support;

use support::ends;

#[test]
fn a_file_with_no_row_of_its_export_left_is_still_that_export() {
    ends("k=-|B", "d1 export; d1 set k B; d1 reimport k -");
    ends("j=C", "d1 set j C; v2 export; v2 load d1; v2 reimport k -");
    ends("k=C", "v2 export; v2 reimport k -; v2 reimport k C");
    ends("k=B", "d1 export; d1 set k C; d1 export; d1 reimport k -; d1 reimport k B");
}

#[test]
fn an_export_of_nothing_is_remembered() {
    ends("k=B", "v1 set k -; v1 export; v1 set k B; v1 reimport j C");
}

#[test]
fn a_key_that_the_export_did_not_show_is_not_deleted() {
    ends("k=B", "v1 set j A; v1 set k -; v1 export; v1 set k B; v1 reimport j C");
}

#[test]
fn an_edit_that_the_branch_had_already_counts_as_saved() {
    ends("k=C", "v1 export; v1 set k B; v1 reimport k B; v1 reimport k C");
    ends("k=A", "v1 export; v1 set k -; v1 reimport k -; v1 set k A; v1 reimport j C");
}

#[test]
fn an_import_of_another_replicas_equal_dump_does_not_stand_for_this_ones_edit() {
    ends("k=-", "d1 export; d1 reimport k B; v1 export; d1 set k -; v1 sync d1; v1 reimport k -");
    ends("k=B", "v2 export; v1 export; v1 reimport k D; v1 sync d1; d1 set k B; v2 sync d1; v2 reimport k B");
}

#[test]
fn an_agreeing_edit_writes_only_what_has_changed_since_the_last_import() {
    let imported = "fields; v2 export; v2 reimport k B..; v2 sync d1; v1 set k .y.; v1 sync d1; v2 load d1";
    ends("k=Ayp", &format!("{imported}; v2 reimport k .y.; v1 set k A.."));
}

#[test]
fn it_replaces_the_cell_of_that_import_too() {
    for start in ["fields", "records"] {
        let slipped =
            format!("{start}; v1 tabulate; v1 reimport k B..; v1 sync d1; d1 set k C..; v1 sync d1");
        ends("k=Cxp", &format!("{slipped}; v1 reimport k C..; v1 sync d1; d1 revert 1"));
    }
    ends(
        "k=Cxp",
        "fields; v1 tabulate; v1 reimport k B..; v1 set k C..; v1 commit; v1 reimport k C..; v1 revert 1",
    );
}

#[test]
fn an_older_export_of_the_same_name_does_not_take_the_files_place() {
    let corrected = "v1 export; v1 set k C; v1 export; v1 reimport k B; v1 set k A";
    ends("k=A|D", &format!("{corrected}; v1 reimport k D"));
    // The exported value may be a second copy's, so the import is refused.
    ends("k=A", &format!("{corrected}; v1 reimport k C"));
}

#[test]
fn a_table_keeps_its_types_when_its_last_record_is_gone() {
    ends("k=-", "records; v1 tabulate; v1 set k -; v1 reimport k .x.");
    ends("k=Ayp|T", "records; v2 tabulate; v2 set k T; v2 reimport k .y.");
}

#[test]
fn a_table_saves_only_its_edited_fields() {
    ends("k=Byp", "records; v1 tabulate; d1 set k B..; v1 sync d1; v1 reimport k .y.");
}

#[test]
fn an_undone_import_can_be_made_again() {
    ends("k=B", "v1 export; v1 reimport k B; v1 undo; v1 reimport j C");
}

#[test]
fn unsent_work_outlives_its_key() {
    ends("k=B", "v1 set k B; v1 commit; d1 rotate; v1 rekey d1");
    ends("k=B", "v1 set k B; v1 backup; v1 rekey d1; v1 restore");
    ends("k=B|C", "v1 twin; v1 set k B; v1 rekey d1; v1+ set k C; v1+ sync d1");
}

#[test]
fn a_ruling_brings_back_the_work_of_both_sides_of_a_quarrel() {
    ends("k=B|C", "d1 set k B; d2 set k C; d1 revoke d2; d2 revoke d1; v1 sync d2; v1 sync d1; d1 recover");
}

#[test]
fn a_barred_commit_that_is_offered_again_holds_up_no_sync() {
    ends("k=A", "d2 set k B; v1 sync d2; d1 sync d2; d1 revoke d2; v1 set k A; v1 sync d1");
    let relayed = "d2 set k B; v1 sync d2; d1 set k -; v1 sync d1; v1 set k -; v1 send v2; v2 send d2";
    ends("k=C", &format!("{relayed}; v1 sync d1; v1 set k C; v1 rekey d2"));
}

#[test]
fn a_new_key_answers_for_work_that_a_restored_depot_has_lost() {
    ends("j=A", "v1 set j A; v1 send v2; d1 backup; v1 rekey d1; d1 restore; v1 rekey d1");
    ends("k=B", "v2 set k B; v2 send v1; d1 backup; v2 rekey d1; v2 rekey d1; v1 sync d1; d1 restore");
}
