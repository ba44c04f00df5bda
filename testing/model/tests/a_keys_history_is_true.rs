//! Each line of a key's history says what mainline held, whatever came later.

use crate::support::ends;

#[test]
fn one_of_two_reverts_of_the_same_write_has_a_line() {
    let steps = "records; v2 set j C..; d3 set j .y.; v2 sync d3; v2 keep j 0; d3 keep j 1; v2 load d3; \
         v2 sync d2; v2 revert 1; v2/t revert 0; v2 revert 0; v2 merge t";
    ends("j=Ayp|Cxp", steps);
}

#[test]
fn a_later_doubt_leaves_older_lines_as_they_were() {
    let steps = "records; v1 rekey d1; v2 set j T; v2 sync d2; v2 set j ..q; v2 mirror; v2 set j -; \
         v2+ sync d2; d1 set j A..";
    ends("j=-|Axp|Axq", steps);
}

#[test]
fn a_revert_with_no_line_still_counts_for_later_ones() {
    let steps = "fields; v1 set j .x.; v1 send d2; d2 set j ..q; d1 set j .y.; v1 set j .~~; v1 sync d2; \
         v1 revert 1; d2 sync d1; v1 sync d2; v2 sync d1; v2 set j -";
    ends("j=-", steps);
}

#[test]
fn a_save_is_no_put_back_once_a_twin_has_changed_what_lay_under_it() {
    let steps = "v2 set k B; v2 sync d2; v2 set k A; v2 snapshot; v2 set k B; v2 sync d2; v2 restore; \
         v2 sync d1; v2 save A B; v1 set k B; d1 sync d2; v2 get d2; v2 put k A";
    ends("k=A|B", steps);
}

#[test]
fn a_join_by_field_has_a_line_with_every_side() {
    let twins = "records; v2 set k ..q; v2 commit; v2 twin; v2+ undo; v2+ set k C..; v2 undo; v2 send d1; v2+ send d1";
    let joined = "d2 set k ..q; d1 sync d2; v1 hear d1; d2 set k A..; d1 fields on; d1 import k .y.";
    ends("j=-", &format!("{twins}; {joined}"));
}

#[test]
fn a_line_gives_the_end_of_its_step_though_that_was_a_revert_with_no_line() {
    let copied =
        "fields; v2 set k .~~; d2 rotate; v2 sync d1; v1 twin; v1+ meet v2; v1+ set k .x.; v1+ send d1";
    let opened = "v1 set k .~~; v2 sync d1; v2 set k .y.; v2 send d1; v1 load d1; v1 set k ..q; v2 set k .~~";
    ends(
        "j=-",
        &format!("{copied}; {opened}; v1+ set k ..p; v2 sync d2; v1+ sync d2; v2 revert 1; v2 sync d2"),
    );
}

#[test]
fn a_depot_refuses_the_times_between_its_twins_steps_and_misreads_none() {
    let parted =
        "records; v1 set k Byp; d2 set k .._; v1 sync d2; d2 sync d1; d1 twin; v1 set j .._; v1 sync d1+";
    let apart =
        "d1 revert 1; v1 sync d1; v1 export; v1 reimport k .x.; v1 sync d1+; d1 set j C..; v1 load d1";
    ends("k=Bxp", &format!("{parted}; {apart}"));
}
