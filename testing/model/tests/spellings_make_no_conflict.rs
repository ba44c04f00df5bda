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

#[test]
fn going_back_to_a_record_in_another_spelling_is_a_put_back() {
    ends("k=Cxp", "spellings; v2 put k B..; v2 commit; v2 put k A..; v1 put k C..");
    let idle = "v2 set j A..; v2 commit; v2 set j B..; v2 commit; ".repeat(9);
    ends("k=Cxp", &format!("spellings; v2 put k B..; v2 commit; {idle}v2 put k A..; v1 put k C.."));
}

#[test]
fn a_pick_goes_by_the_value_that_it_finds() {
    let agreed = "spellings; v2 set k .y.; v1 set k .y.; v1 sync d1; v2 sync d1";
    ends("k=Byp", &format!("{agreed}; v2 set k B..; d1 pick 0"));
    // A later write is never replaced, even if it set the key to what the commit found.
    ends("k=Axp|Ayp", "spellings; v1 set k .y.; v1 sync d1; v2 sync d1; v2 set k .x.; v2 sync d1; d1 pick 1");
}

#[test]
fn importing_another_spelling_of_a_side_adds_nothing() {
    let disputed = "spellings; d1 set j ..q; v2 set j A..; d2 sync d1; v2 sync d2; v1 load d2";
    ends("j=Byp", &format!("{disputed}; v1 set j Byp; d2 import j ..q"));
}

/// Both writes of the record are reverted, so the van's guess that it is still there is wrong.
#[test]
fn a_save_of_a_wrong_guess_is_a_side_in_any_spelling() {
    let guessed = "d2 set j B..; v3 sync d2; v3 revert 0; d2 set j .y.; v3 sync d2; v3 revert 0";
    for start in ["fields", "spellings"] {
        ends("j=-|Bxp", &format!("{start}; {guessed}; v3 pick 0; v3 set j .x."));
    }
}

#[test]
fn a_pick_of_an_undo_joins_only_what_that_wrote() {
    let opened = "spellings; v2 save .~~ C..; v1 set k -; d1 set k .y.; v1 sync d1; v2 send d1; v2 undo";
    let undone = "v2 set j ..q; v2 load d1; v2 save .~~ .y.; v2 commit; v2 undo; v2 undo";
    ends("k=-|Ayp", &format!("{opened}; {undone}; v2 pick 1"));
}

#[test]
fn a_put_back_in_another_spelling_can_be_undone() {
    ends("k=T", "spellings; v2 set k T; v2 commit; v2 set k .x.; v2 commit; v2 undo");
}
