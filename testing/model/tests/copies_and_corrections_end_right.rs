//! Rule 4 and the correction of imported cells, each clause with its exact end.

use crate::support::ends;

/// `v1+` is a snapshot of `v1`'s disk. Either may reach the depot first.
#[track_caller]
fn ends_both_ways(end: &str, history: &str) {
    ends(end, &format!("{history}; v1 sync d1"));
    ends(end, &format!("{history}; v1+ send d1"));
}

#[test]
fn a_snapshots_save_is_no_conflict_unless_it_was_taken_back() {
    ends_both_ways("k=B", "v1 put k B; v1 mirror");
    ends_both_ways("k=B", "v1 put j B; v1 mirror; v1+ put k B");
    ends_both_ways("k=B|C", "v1 put k B; v1 mirror; v1 put k C");
    ends_both_ways("k=A|B", "v1 put k B; v1 mirror; v1 put k A");
    ends_both_ways("k=A|B", "v1 put k B; v1 mirror; v1 undo");
    ends_both_ways("k=Ayp|Byp", "fields; v1 put k By.; v1 mirror; v1 put k A..");
}

#[test]
fn it_may_be_taken_back_by_a_later_commit() {
    ends_both_ways("k=A|B", "v1 put k B; v1 mirror; v1 commit; v1 put k A");
    ends_both_ways("k=A|B", "v1 put k B; v1 mirror; v1 sync d2; d2 revert 0");
}

#[test]
fn a_take_back_that_is_lost_with_its_disk_doubts_only_a_raw_copys_save() {
    ends("k=B", "v1 put k B; v1 snapshot; v1 put k A; v1 restore");
    ends("k=A|B", "v1 put k B; v1 image; v1 put k A; v1 restore");
}

#[test]
fn a_write_over_a_doubted_one_replaces_what_lay_under_it() {
    ends("k=C", "v1 put k B; v1 mirror; v1 put k A; v1+ sync d1; d1 put k C");
    ends("k=Ayp|Byp", "fields; v1 put k B..; v1 mirror; v1 put k A..; v1+ sync d1; d1 put k .y.");
}

#[test]
fn a_doubted_put_back_withdraws_nothing() {
    let forked = "v1 put k B; v1 commit; v1 put k A; v1 mirror; v1 put k B";
    ends_both_ways("k=A|B", forked);
    ends("k=A|B|D", &format!("{forked}; v2 put k C; v2 sync d1; v1+ sync d1; d1 put k D"));
}

#[test]
fn an_undone_merge_leaves_its_last_value_as_a_side_until_it_is_made_again() {
    let undone = "v1/t put k C; v1/t commit; v1/t put k B; v1 merge t; v1 mirror; v1 undo";
    ends_both_ways("k=A|B", undone);
    ends_both_ways("k=B", &format!("{undone}; v1 merge t"));
    ends_both_ways("k=B", &format!("{undone}; v1 sync d2; v1 merge t"));
}

#[test]
fn a_raw_copys_unsent_merge_leaves_all_its_values() {
    ends("k=A|B|C", "v1/t put k C; v1/t commit; v1/t put k B; v1 merge t; v1 image; v1 restore");
    ends("k=B", "v1/t put k B; v1 merge t; v1 send v2; v1 image; v1 restore");
}

#[test]
fn correcting_an_imported_cell_is_an_ordinary_write() {
    for sealing in ["v1 put j B", "v1 commit"] {
        ends("k=A|C", &format!("v1 export; v1 reimport k B; {sealing}; v1 put k A; v2 put k C"));
        ends("k=C", &format!("v1 export; v1 reimport j C; v1 put k B; {sealing}; v1 put k A; v2 put k C"));
    }
    ends("k=C", "v1 export; v1 reimport k B; v1 commit; v1 undo; v2 put k C");
}

#[test]
fn an_object_that_is_removed_and_made_again_counts_as_taken_back() {
    ends_both_ways("k=Ax_|Axp|Ay_", "records; v1 put k .~~; v1 mirror; v1 put k .y.; v1+ put k .x.");
}

#[test]
fn a_put_back_is_in_no_doubt_if_its_twin_reverts_the_same_write() {
    let forked = "v1 put k C; v1 commit; v1 put k A; v1 mirror; v1 put k C";
    ends_both_ways("k=D", &format!("{forked}; v1 revert 0; v1 put k D"));
    ends_both_ways("k=A|D", &format!("{forked}; v1 put j B; v1 commit; v1 revert 1; v1 put k D"));
}

#[test]
fn any_value_counts_as_imported_where_a_files_edit_had_been_made_before() {
    let mistake = "v1 put j -; v1 commit; v2 put j B; v1 put j C; v1 commit; v1 put j -";
    ends("j=-|B", &format!("v1 export; d2 put j A; v1 sync d2; v1 reimport j A; {mistake}; v2 sync d1"));
}

#[test]
fn an_edit_on_a_guess_does_not_settle_a_doubted_field() {
    let forked = "fields; v1 put k ..q; v1/t revert 0; v1 put k .y.; v1 mirror; v1 put k .x.; v1+ send d2";
    ends("k=Bxp|Byp", &format!("{forked}; v1 merge t; v1 load d2; v1 put k B.."));
}

#[test]
fn a_pick_keeps_every_side_that_a_provisional_key_showed_already() {
    let copied = "fields; v2 put k B..; v2 image; v2 sync d1; v2 restore";
    ends("k=Axp|Bxp", &format!("{copied}; v2 set k C..; v2 commit; v2 undo; v2 pick 0"));
}

#[test]
fn an_edit_of_fields_leaves_a_doubted_creation_in_doubt() {
    ends("j=-|Byq", "fields; v1 put j A..; v1 mirror; v1 put j -; v1+ sync d1; d1 put j Byq");
}

#[test]
fn a_raw_copy_that_found_only_an_undone_merge_saves_as_usual() {
    ends("j=C", "v2/t put j B; v2 merge t; v2 undo; v2 image; v2 restore; v2 put j C; v2 commit");
}

#[test]
fn a_twins_revert_of_an_older_write_raises_no_doubt() {
    ends_both_ways("k=D", "v1 put k B; v1 commit; v1 put j C; v1 mirror; v1 put k D; v1+ undo; v1+ revert 0");
}
