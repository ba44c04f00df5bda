//! Histories that a search of 100,000 meets about once.

mod support;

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
    ends("j=Ayp|Cxp", &format!("{exported_twice}; v1 sync d1; v1 reimport j .y."));
}

#[test]
/// The last edit counts as not having seen the creation, so the two conflict once that turns up.
fn a_record_keeps_its_fields_through_two_write_offs() {
    let first = "fields; v1 set j .x.; v1 sync d1; v2 load d1; v2 set j .y.; v2 send d3; d3 write-off";
    ends("j=Ayp|Ayq", &format!("{first}; v2 load d3; v2 set j ..q; v2 send d2; d2 write-off"));
}

#[test]
fn a_put_back_leaves_a_write_that_an_earlier_put_back_hid() {
    let hidden =
        "v2 fork; v2 set k B; v1 meet v2; d2 set k B; v1 sync d2; v2/t set k B; v2 set k A; v1 meet v2";
    ends("k=B", &format!("{hidden}; v2 merge t; v2 set k A"));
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
    ends("j=-|Axq", &format!("{resolved}; d2 revert 1; v1 send d1; d1 write-off; v1 load d1; v1 set j -"));
    let disputed = "fields; v1 set k .y.; d2 set k Byp; v1 sync d2; d2 set k .._; v1 set k ..q; v1 load d2";
    ends("k=Ayp|By_|Byq|Cyq", &format!("{disputed}; v1 send d1; d1 write-off; v1 revert 3; d1 put k C.."));
}
