//! A conflict that a write-off made, and a crew settled, when the lost commit turns up.

use crate::support;

use support::ends;

const DISPUTED: &str = "fields; v1 set k .y.; v1 sync d2; v1 set k ..q; v1 send d1; d1 write-off; v3 load d1";

#[test]
fn a_lost_field_that_was_chosen_stands_alone() {
    ends("k=Ayq", &format!("{DISPUTED}; v3 keep k 1; v3 sync d1"));
}

#[test]
fn a_lost_field_that_no_edit_carried_is_kept() {
    let lost = "fields; v2 set k B..; v2 sync d2; v1 load d2; v1 set j A..; v1 send d1; d1 write-off";
    let settled = "v3 set k C..; v4 set k D..; v4 sync d1; v3 sync d1; v3 keep k 0; v3 sync d1";
    ends("k=Bxp|Cxp", &format!("{lost}; {settled}"));
    let with_its_value = "v3 set k C..; v4 set k B..; v4 sync d1; v3 sync d1; v3 keep k 1; v3 sync d1";
    ends("k=Bxp|Cxp", &format!("{lost}; {with_its_value}"));
}

#[test]
fn a_lost_field_that_was_refused_does_not_come_back() {
    ends("k=Axq", &format!("{DISPUTED}; v3 keep k 0; v3 sync d1"));
}

#[test]
fn choosing_a_lost_field_conflicts_with_its_put_back() {
    let put_back = "fields; v1 set k B..; v1 send d3; v2 load d3; v2 set k .y.; v1 undo";
    ends("k=Ayp|Byp", &format!("{put_back}; v2 send d2; d2 write-off; d2 keep k 1"));
}

#[test]
fn a_lost_field_that_an_older_side_has_too_does_not_come_back() {
    let twins = "fields; v1 set k ..q; v1 mirror; v1+ set k .._; v1 sync d2; v1+ sync d2";
    ends(
        "k=Byp",
        &format!("{twins}; v1 set k .._; v1 sync d1; v1 set k .y.; v1 send d2; d2 write-off; d2 set k Byp"),
    );
}

#[test]
fn a_lost_field_does_not_come_back_if_a_pending_pick_opened_the_conflict() {
    let lost = "fields; d3 set k B..; v2 set k .y.; d3 sync d2; v1 set k .y.; v1 sync d3; v2 load d3";
    ends("k=Axp", &format!("{lost}; v2 set k A..; v2 send d2; d2 write-off; d2 pick 3; d2 set k .x."));
}

#[test]
fn a_field_of_a_lost_whole_record_does_not_come_back() {
    let lost = "records; d1 set k ..q; v1 set k .y.; v1 sync d1; d2 fields on; v1 set k A..; v1 sync d2";
    let carried = "v2 load d2; v2 set k -; v2 set k A..; v2 send d1; d1 write-off";
    ends("k=Axq", &format!("{lost}; {carried}; d1 keep k 1"));
}

#[test]
fn a_lost_removal_of_an_object_does_not_come_back() {
    let lost =
        "fields; d1 set k -; v1 sync d1; d3 set k .~~; v1 set k A..; v1 sync d3; v1 set k A..; v1 sync d1";
    ends("k=By_", &format!("{lost}; v1 set k B..; v1 send d3; d3 write-off; d3 set k .y."));
}

#[test]
fn nor_does_a_lost_write_that_is_newer_than_every_side() {
    let lost = "fields; v1 set j .~~; v2 set j Axp; v1 sync d2; v1 set j Axp; v1 sync d3; v2 load d3";
    ends("j=B~~", &format!("{lost}; v2 set j B..; v2 send d2; d2 write-off; v2 load d2; v2 set j .~~"));
}
