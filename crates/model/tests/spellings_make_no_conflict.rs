//! Rule 5. `v2` writes JSON with spaces and escapes, and `v1` without.

use crate::support::ends;

#[test]
fn only_the_values_of_fields_count() {
    ends("k=Byp", "spellings; v1 put k B..; v2 put k .y.");
    ends("k=Bxp", "spellings; v1 put k B..; v2 put k B..");
    ends("j=Bxp", "spellings; v1 put j B..; v2 put j B..");
    ends("k=Byp|Cyp", "spellings; v1 put k C..; v2 put k By.");
}

#[test]
fn a_resolution_does_not_write_a_field_that_its_sides_only_spelt_differently() {
    let disputed = "spellings; v2 put k .y.; v1 put k .z.; v2 sync d1; v1 sync d1; v2 sync d1";
    ends("k=Byp", &format!("{disputed}; v1 set k .y.; v2 set k By."));
}

#[test]
fn a_joined_record_is_no_side_beside_another_spelling_of_itself() {
    ends("k=Cyp", "spellings; v2 put k .y.; v2 image; v2 restore; d1 put k .y.; v2 sync d1; d1 put k C..");
}

/// Expected to fail: S87.
#[test]
#[should_panic(expected = "where only B.. can stand")]
fn importing_another_spelling_of_a_side_adds_nothing() {
    let disputed = "spellings; d1 set j ..q; v2 set j A..; d2 sync d1; v2 sync d2; v1 load d2";
    ends("j=Byp", &format!("{disputed}; v1 set j Byp; d2 import j ..q"));
}
