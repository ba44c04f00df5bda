//! Copied disks, reverts and write-offs, together on one key.

use crate::support::ends;

#[test]
fn a_record_whose_revert_was_written_off_is_no_side() {
    let remade = "fields; d1 revert 0; v2 load d1; v2 set k .y.; v2 send d2; d2 write-off; v1 load d2";
    ends("k=-", &format!("{remade}; v1 set k .~~; v1 commit; v1 set k -; v2 set k -"));
}

#[test]
fn a_van_marks_its_unsent_edit_of_a_reverted_creation_as_a_guess() {
    let remade = "fields; v2 set k -; v2 sync d2; v2 revert 0; d2 set k C..; v3 hear d2; v2 sync d2";
    ends("k=Cxq", &format!("{remade}; v2 revert 0; v2 sync d2; v3 import k ..q; v2 send v3"));
}

#[test]
fn a_save_of_a_record_that_a_van_merged_across_a_revert_arrives() {
    let edited = "fields; v1 set j C..; v1 sync d1; v1 revert 0; v2 hear d1; v2 set j ..q";
    ends("j=Axp|Axq|Cxp|Cxq", &format!("{edited}; v1 set j A..; v1 sync d2; v2 load d2; v2 set j .x."));
}

#[test]
fn a_written_off_revert_brings_its_value_back_when_it_turns_up() {
    let copied =
        "v1 set k C; v2 set k C; v2 sync d1; v2 set k A; v1 get v2; d3 revoke d1; v1 set k B; v1 mirror";
    let guessed = "v1 sync d1; d1 revert 0; v1+ set k C; v1 set k -; v1 sync d1; v1 revert 0; v1 load d3";
    ends("k=B|C", &format!("{copied}; {guessed}; v1 keep k 1; v1 send d1; v1 send d3; d3 write-off"));
}

#[test]
fn removing_an_object_rests_on_the_reverted_write_that_made_it() {
    ends("k=A~~", "fields; d1 revert 0; v2 set k Ay_; v2 sync d2; v2 set k .~~; v2 send d1; d1 write-off");
}

#[test]
fn a_save_stays_open_when_mainline_brings_its_vans_report() {
    let reported = "v1 set k D; v1 sync d1; v1 set k B; v1 send d2; d2 write-off; v1 load d2; v1 get d3";
    ends("j=C", &format!("{reported}; v1 send d2; v1 set j C; v1 hear d2"));
}

#[test]
fn a_row_that_repeats_a_side_of_a_doubt_is_there_once_the_doubt_is() {
    let doubted = "v3 set j B; v3 set j -; v3 mirror; v3 undo; v3+ send d1; v3 sync d3; v3 sync d1";
    ends("j=-|B", &format!("{doubted}; v3 import j -; d3 set k -; v1 hear d3"));
}

#[test]
fn a_row_that_is_kept_though_it_repeats_a_guess_is_saved() {
    let exported = "v1 set k -; v1 set j A; v2 set j B; v1 load d1; v1 export; v2 sync d1; d1 set j A";
    let guessed = "v1 reimport k A; d1 integrate; d1 set k -; v1 revert 0; v1 sync d1; v1 revert 0";
    ends("j=B", &format!("{exported}; {guessed}; v1 reimport j B"));
}

#[test]
fn a_put_back_claims_no_field_that_its_edit_left_alone() {
    let edited = "records; d1 fields on; d2 fields off; v2 load d2; v1 set k Byp; v1 sync d1; v1 set k ..q";
    let deleted = "v1 get v2; v1 mirror; v1+ sync d2; v2 set k .y.; d2 set k -";
    ends("k=-|Ayp", &format!("{edited}; {deleted}; v1 set k Byp"));
}

#[test]
fn a_resolution_for_an_object_ends_the_doubt_over_its_earlier_removal() {
    let remade =
        "fields; v1 set k ..q; v1/t save ..q .~~; v1 set k .~~; v1 merge t; v1 undo; v1 save A.. .y.";
    let copied = "v1/t set k ..q; v1 merge t; v1 save A.. -; v1 image; v1 restore";
    ends("k=Bxq|By_", &format!("{remade}; {copied}; v1 set k B.."));
}

#[test]
fn a_depot_has_not_heard_of_its_copys_revocation() {
    ends("k=A", "d1 twin; d1+ revoke v1; d1 revoke v1; v1 rekey d1");
}

#[test]
fn a_record_beside_a_text_has_the_fields_that_the_text_replaced_during_a_write_off_too() {
    let carried = "fields; d1 put j Axp; v2 load d1; d2 set j .y.; v3 load d2; v3 set j B..; v3 send d1";
    ends("j=Byp|T", &format!("{carried}; v2/t set j ..q; d1 write-off; v2 merge t; v2 set j T"));
}

#[test]
fn joining_a_guess_can_show_the_side_that_it_lacked() {
    let copied = "fields; v1 save B.. C..; v1/t tabulate; v1 set j ..q; v1 fork; v1 set j ..p; v1 commit; v1 set j ..q; v1 mirror";
    let remade = "v1 tabulate; v1 reimport j -; v1 sync d1; d1 set j C..; v1 sync d1; v1 set j A..";
    let guessed = "v1/t save ..p -; v1+ sync d1; v1 get d1; v1 merge t; v1 get d1";
    ends("j=Axp|Axq", &format!("{copied}; {remade}; {guessed}; v1 reimport j .x."));
}

#[test]
fn a_reverted_creation_still_disputes_a_field_of_lost_work() {
    let lost = "fields; d3 revert 0; v1 set k .y.; v1 sync d1; v1 set k Byp; v1 send d3; d3 write-off";
    ends("k=Byp", lost);
}
