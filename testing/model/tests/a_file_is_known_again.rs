//! A file that comes back is compared with the right export, and with what it has brought already.

use crate::support;

use support::ends;

#[test]
fn a_row_that_joins_an_existing_side_outlives_the_undo_of_a_later_save() {
    let joined = "v1 export; d1 set k -; v1 sync d1; v1 reimport k B; v1 reimport k -";
    ends("k=B", &format!("{joined}; v1 set k B; v1 undo; v1 set k B; v1 reimport k -"));
}

#[test]
fn a_rewritten_row_is_not_taken_for_an_addition_to_an_older_export() {
    ends("j=Byp", "records; v1 tabulate; d1 set j ..q; v1 sync d1; v1 tabulate; v1 reimport j Byp");
}

#[test]
fn a_removed_row_conflicts_with_a_value_that_a_table_cannot_hold() {
    ends("j=-|T", "records; v2 put j A..; v2 tabulate; v2 sync d1; d1 set j T; v2 sync d1; v2 reimport j -");
}

#[test]
fn a_row_that_was_added_and_deleted_stays_so_when_the_last_stamp_is_gone() {
    ends("j=-", "records; v1 tabulate; v1 reimport j Cxp; v1 set j -; v1 reimport k -");
}

#[test]
fn a_table_that_has_lost_every_stamp_may_add_a_key_but_not_bring_it_back() {
    let added = "records; v2 tabulate; v2 reimport k -; v2 set k .x.; v2 reimport j ..q";
    ends("j=Axq", added);
    ends("j=-", &format!("{added}; v2 set j -; v2 reimport j Axp"));
}

#[test]
fn removing_an_added_row_is_not_passed_over_once_its_key_holds_a_text() {
    let removed = "records; v1 tabulate; v1 reimport j .y.; d1 set j C..; v1 sync d1; v1 reimport j -";
    ends("j=T", &format!("{removed}; v1 set j T; v1 reimport k B.."));
}
